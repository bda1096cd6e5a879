package io.willow.spi;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One kind of table. Thread-safe. */
public interface Connector {
  /**
   * Returns the current state of a table, or null if it does not exist.
   *
   * @param record the table's entry in Willow's catalog; null for a name in an outside catalog
   */
  @Nullable TableSnapshot loadTable(String name, @Nullable TableRecord record, JobContext job);

  /** Creates a table, or replaces one of that name, with the files that the job writes. */
  Transaction beginCreate(String name, TableSpec spec, boolean mayReplace, JobContext job);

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
