package io.willow.spi;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One kind of table. Thread-safe. */
public interface Connector {
  /**
   * Returns the current state of a table, or null if it does not exist.
   *
   * @param record the table's entry in Willow's catalog; null for a name in an outside catalog
   */
  @Nullable TableSnapshot loadTable(String name, @Nullable TableRecord record, JobContext job);

  /**
   * Like {@link #loadTable(String, TableRecord, JobContext)}, for a job that pins {@code listings}.
   */
  default @Nullable TableSnapshot loadTable(
      String name, TableRecord record, JobContext job, PinnedListings listings) {
    return loadTable(name, record, job);
  }

  /** Returns whether this connector creates the table {@code spec} in Willow's own catalog. */
  boolean acceptsTable(TableSpec spec);

  default Set<TableCapability> getCapabilities() {
    return Set.of();
  }

  /** Returns the external catalogs that the connector's factory has accepted. */
  default List<ExternalCatalog> listCatalogs() {
    return List.of();
  }

  /** Creates a table that has no entry in Willow's catalog. */
  default Transaction beginCreate(String name, TableSpec spec, boolean mayReplace, JobContext job) {
    return beginCreate(name, spec, mayReplace, null, job);
  }

  /**
   * Creates a table, or replaces the entry {@code replaced}, with the files that the job writes.
   */
  Transaction beginCreate(
      String name,
      TableSpec spec,
      boolean mayReplace,
      @Nullable TableRecord replaced,
      JobContext job);

  /** Drops a table without loading it, so that one with missing files can be dropped too. */
  Transaction beginDrop(String name, JobContext job);

  /**
   * Settles the attempts that {@link CommitLog#beginAttempt} logged, after the loss of their driver
   * or of their reply. Returns true if the job's change is complete. After false, none of those
   * attempts can take effect any more, and the job is planned again; but see {@link
   * CommitLog#UNFENCED}. Throws {@code COMMIT_OUTCOME_UNKNOWN} if waiting is unlikely to settle
   * them.
   */
  boolean recoverCommit(Map<String, String> intent, JobContext job, CommitLog log);
}
