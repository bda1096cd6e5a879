package io.willow.spi;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A committing driver's access to the replicated log. Each method waits for the log, and throws
 * {@link java.util.concurrent.CancellationException} once the job has another driver or has ended.
 */
public interface CommitLog {
  /**
   * The key of an intent whose request only a later, successful attempt can invalidate. The job may
   * try again, but the attempt stays pending meanwhile.
   */
  String UNFENCED = "unfenced";

  /**
   * The key of an intent that is one atomic request, so that a cancelled job may leave it
   * unsettled.
   */
  String ATOMIC = "atomic";

  /**
   * The key of an intent with the longest time for which a new query waits for the commit. {@link
   * #excludeReaders} sets it.
   */
  String EXCLUSION_MILLIS = "exclusion-millis";

  /**
   * The key of an intent whose incomplete commit a reader cannot detect. A query of its rows fails
   * once it has waited for {@link #EXCLUSION_MILLIS}.
   */
  String VISIBLE_STEPS = "visible-steps";

  /**
   * The key of an intent whose commit removes no file, so that its exclusion covers only the
   * readers of the written rows. Other partitions may share files with those, but see one step.
   */
  String KEEPS_FILES = "keeps-files";

  /**
   * The key of an intent with the UUID of an outside catalog's table, with which its pinned
   * versions start.
   */
  String TABLE_UUID = "uuid";

  /**
   * Logs that the job may change something outside the cluster from now on. It can then no longer
   * be cancelled, and a later driver first passes {@code intent}, which must be small, to {@link
   * Connector#recoverCommit}. Calling it again confirms that this is still the job's driver.
   */
  void beginAttempt(String connector, Map<String, String> intent);

  /** Returns the intent of the pending attempt, or an empty one. It does not wait for the log. */
  default Map<String, String> readIntent() {
    return Map.of();
  }

  /** Logs that the last attempt was refused for certain, so that it needs no recovery. */
  void clearAttempt();

  /** Returns the current entry of the job's target, which concurrent writers may have changed. */
  @Nullable TableRecord readRecord();

  /**
   * Replaces the entry of the job's target if {@link #readRecord} still returns {@code expected}.
   * That commits the job, whatever happens to its driver. A null {@code replacement} drops it.
   */
  boolean trySwapRecord(@Nullable TableRecord expected, @Nullable TableRecord replacement);

  /**
   * Waits for the running jobs that may read files of the target which this job removes, or until
   * {@link #isCancelled}.
   */
  void awaitReaders();

  /**
   * Like {@link #awaitReaders}, for files that a later query would still list. Such a query waits
   * until the attempt, which must have begun, has ended.
   */
  default void excludeReaders() {
    awaitReaders();
  }

  /**
   * Like {@link #excludeReaders}, for a commit that removes no file. A reader then needs only to
   * finish its planning, so this waits for it a few seconds at most. It then restarts the queries
   * that are still unplanned.
   */
  default void delayQueries() {}

  /**
   * Returns whether an attempt that begins now would probably wait for another job. It does not
   * wait for the log.
   */
  default boolean mayWaitForReaders(boolean removesFiles) {
    return removesFiles;
  }

  /**
   * Returns those of {@code jobIds}, as in {@link JobContext#id}, that are known to need no
   * recovery.
   */
  default Set<String> selectSettledJobs(Set<String> jobIds) {
    return Set.of();
  }

  /** Returns the current entries of Willow's catalog, except that of the job's target. */
  default List<TableRecord> listOtherRecords() {
    return List.of();
  }

  /**
   * Returns the resolved directories at, above and below the resolved {@code location} that have
   * files of other tables in outside catalogs.
   */
  default Set<String> listExternalDirectories(String location) {
    return Set.of();
  }

  /**
   * The cluster's backups.
   *
   * @param locations those of the recent backups, each of which lists the metadata files it needs
   * @param runningRecords the entries in a running backup, which may not have listed them yet
   */
  record Backups(List<String> locations, List<TableRecord> runningRecords) {}

  default Backups describeBackups() {
    return new Backups(List.of(), List.of());
  }

  /** Returns the entries that the other running jobs have pinned. */
  default List<TableRecord> listPinnedRecords() {
    return List.of();
  }

  /**
   * Returns whether another cluster may have a copy of the entry of the job's target, and so may
   * need any file of that table: this one was restored, and its original may still run.
   */
  default boolean mayShareRecord() {
    return false;
  }

  /** Returns whether the job was cancelled during its pending commit. */
  default boolean isCancelled() {
    return false;
  }
}
