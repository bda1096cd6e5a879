package io.willow.coordinator.state;

import io.willow.api.BackupOperation;
import io.willow.api.BackupRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change of the {@link BackupTable} that concerns one operation. */
public sealed interface BackupCommand {
  /** Has no effect while an operation runs, or if the request's id is known. */
  record Start(BackupRequest request) implements BackupCommand {}

  /**
   * Gives the operation to a coordinator process, if it is at {@code attempt - 1}. For a backup, it
   * retains all table versions instead of those of the previous attempt.
   */
  record Claim(String operationId, int attempt, long sessionId) implements BackupCommand {}

  record Cancel(String operationId) implements BackupCommand {}

  /** Applies {@code update} if {@code attempt} is the current one of a running operation. */
  record Apply(String operationId, int attempt, Update update) implements BackupCommand {}

  sealed interface Update {}

  record SaveProgress(BackupOperation.Progress progress) implements Update {}

  /** Ends the operation, successfully if {@code error} is null. */
  record End(BackupOperation.Progress progress, @Nullable String error) implements Update {}

  /** Makes an unused cluster refuse jobs, and take the job ids of the backup as used. */
  record BeginRestore(BackupPart.Summary backup) implements Update {}

  /** Has an effect only if {@code partIndex} is the number of parts that have been loaded. */
  record LoadRecords(int partIndex, BackupPart.Records records) implements Update {}

  /**
   * Installs the backup's snapshot, which is the concatenation of {@code blobIds}, and ends the
   * operation. It has no effect if one of the blobs has expired.
   */
  record FinishRestore(
      List<String> blobIds, BackupPart.UnfinishedJobs jobs, BackupOperation.Progress progress)
      implements Update {}
}
