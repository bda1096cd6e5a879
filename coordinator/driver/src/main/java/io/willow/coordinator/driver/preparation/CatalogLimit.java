package io.willow.coordinator.driver.preparation;

import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.CatalogChange;
import io.willow.sql.DatabaseTargets;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the tables of the catalog, which every coordinator holds on its heap, and twice while it
 * installs a snapshot. Only a job that adds to the estimate is refused, which no write of rows
 * does.
 *
 * <p>A script may have renamed or dropped the table that a job creates, and a refusal would leave
 * it without one. So renamed names have a reserve above the limit, and dropped names a second one.
 *
 * @param marginBytes what a catalog above {@code maxBytes} may add after a restart, and half of
 *     each reserve
 */
record CatalogLimit(
    Catalog catalog, long maxBytes, long marginBytes, Predicate<String> isExternalName) {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 4;

  CatalogLimit(Catalog catalog, Predicate<String> isExternalName) {
    this(catalog, MAX_BYTES, MAX_BYTES / 32, isExternalName);
  }

  /** Returns why {@code job} may not change {@code target}, or null if it may. */
  @Nullable String findRefusal(String target, PreparedJob job) {
    long addedBytes =
        switch (job.change()) {
          case CatalogChange.Put put -> catalog.estimateAddedBytes(target, put.definition());
          case CatalogChange.Alter alter -> catalog.estimateAddedBytes(target, alter.definition());
          // A connector creates its record only in the commit.
          default -> job.committer() != null && isNewEntry(target) ? 1 : 0;
        };
    // A snapshot omits the dropped names, so the margin admits their creation after a restore.
    long allowedBytes =
        Math.max(maxBytes, catalog.getInitialTableBytes() + marginBytes) + getReserveBytes(target);
    return addedBytes > 0 && catalog.estimateTableBytes() + addedBytes > allowedBytes
        ? ("The catalog's tables and views take %,d bytes of each coordinator's heap once their"
                + " histories are full, and %s would exceed their limit of %,d, a quarter of"
                + " --coordinator-heap. Drop tables, lower their willow.history.versions, or raise"
                + " that option")
            .formatted(catalog.estimateTableBytes(), target, maxBytes)
        : null;
  }

  private long getReserveBytes(String target) {
    return switch (catalog.findRecentRemoval(target)) {
      case null -> 0;
      case RENAME -> 2 * marginBytes;
      case DROP -> 4 * marginBytes;
    };
  }

  private boolean isNewEntry(String target) {
    return catalog.findTable(target) == null
        && !target.contains("/")
        && !DatabaseTargets.isCreateTarget(target)
        && !DatabaseTargets.isDropTarget(target)
        && !isExternalName.test(target);
  }
}
