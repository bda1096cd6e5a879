package io.willow.coordinator.driver.preparation;

import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.CatalogChange;
import io.willow.sql.DatabaseTargets;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the tables of the catalog, which every coordinator holds on its heap, and twice while it
 * installs a snapshot. Only a job that adds to them is refused. A job that creates a recently
 * dropped table again is not, since the drop has committed and a refusal would lose the table.
 */
record CatalogLimit(Catalog catalog, long maxBytes, Predicate<String> isExternalName) {
  static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** Returns why {@code job} may not change {@code target}, or null if it may. */
  @Nullable String findRefusal(String target, PreparedJob job) {
    if (catalog.isRecentlyRemoved(target)) {
      return null;
    }
    long addedBytes =
        switch (job.change()) {
          case CatalogChange.Put put -> catalog.estimateAddedBytes(target, put.definition());
          case CatalogChange.Alter alter -> catalog.estimateAddedBytes(target, alter.definition());
          // A connector creates its record only in the commit.
          default -> job.committer() != null && isNewEntry(target) ? 1 : 0;
        };
    // A snapshot omits the dropped names, so this margin admits their creation after a restore.
    long allowedBytes = Math.max(maxBytes, catalog.getRestoredTableBytes() + maxBytes / 32);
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
