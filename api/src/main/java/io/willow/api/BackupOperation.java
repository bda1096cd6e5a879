package io.willow.api;

import org.jspecify.annotations.Nullable;

/**
 * The status of a {@link BackupRequest}.
 *
 * @param attempt the number of leaders that have worked on the operation
 * @param endedAtMillis 0 while it runs
 */
public record BackupOperation(
    BackupRequest request,
    State state,
    int attempt,
    long startedAtMillis,
    long endedAtMillis,
    Progress progress,
    @Nullable String error) {
  public enum State {
    RUNNING,
    SUCCEEDED,
    FAILED,
    CANCELLED
  }

  /**
   * The counters of the latest attempt.
   *
   * @param backupId the backup that is written or restored, or 0
   * @param fileCount the table files that are done, of {@code totalFileCount}
   * @param copiedFileCount those of them that were not present yet
   * @param damagedFileCount the files of the backup that were damaged, or for a restore missing
   */
  public record Progress(
      long backupId,
      long totalFileCount,
      long fileCount,
      long copiedFileCount,
      long copiedBytes,
      long damagedFileCount,
      long expiredBackupCount,
      long deletedFileCount) {
    public static final Progress NONE = new Progress(0, 0, 0, 0, 0, 0, 0, 0);
  }
}
