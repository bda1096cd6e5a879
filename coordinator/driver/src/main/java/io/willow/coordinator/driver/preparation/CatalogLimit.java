package io.willow.coordinator.driver.preparation;

import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.CatalogChange;
import io.willow.sql.DatabaseTargets;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the tables of the catalog, which every coordinator holds on its heap, and twice while it
 * installs a snapshot. Only a job that adds to their definitions is refused, and no write of rows.
 *
 * <p>A script may have renamed or dropped the table that a job creates, and a refusal would leave
 * it without one. So renamed names have a reserve above the limit, and dropped names a second one.
 * Histories or an earlier release may have used up both, so an ordinary dropped table needs none.
 *
 * @param ordinaryTableBytes the most that such a table adds
 */
record CatalogLimit(
    Catalog catalog,
    long maxBytes,
    long reserveBytes,
    long ordinaryTableBytes,
    Predicate<String> isExternalName) {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 4;

  CatalogLimit(Catalog catalog, Predicate<String> isExternalName) {
    this(catalog, MAX_BYTES, MAX_BYTES / 16, MAX_BYTES / 1_024, isExternalName);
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
    long allowedBytes =
        switch (catalog.findRecentRemoval(target)) {
          case null -> maxBytes;
          case RENAME -> maxBytes + reserveBytes;
          case DROP ->
              addedBytes <= ordinaryTableBytes ? Long.MAX_VALUE : maxBytes + 2 * reserveBytes;
        };
    return addedBytes > 0 && catalog.estimateTableBytes() + addedBytes > allowedBytes
        ? ("The catalog's tables and views take %,d bytes of each coordinator's heap, and %s would"
                + " exceed their limit of %,d, a quarter of --coordinator-heap. Drop tables, lower"
                + " their willow.history.versions, or raise that option")
            .formatted(catalog.estimateTableBytes(), target, maxBytes)
        : null;
  }

  private boolean isNewEntry(String target) {
    return catalog.findTable(target) == null
        && !target.contains("/")
        && !DatabaseTargets.isCreateTarget(target)
        && !DatabaseTargets.isDropTarget(target)
        && !isExternalName.test(target);
  }
}
