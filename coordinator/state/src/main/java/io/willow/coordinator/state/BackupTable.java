package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.willow.api.BackupOperation;
import io.willow.api.BackupRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent backup operations, the table versions that a running backup retains, and the progress
 * of a restore. At most the newest operation runs.
 */
public final class BackupTable {
  private static final int MAX_OPERATIONS = 32;

  /** A restore that has begun. It outlives a failed operation, so that another can complete it. */
  public record Restore(BackupPart.Summary backup, int loadedPartCount) {}

  public record Snapshot(
      List<BackupOperation> operations,
      long sessionId,
      List<Long> retainedVersionIds,
      @Nullable Restore restore) {
    static final Snapshot EMPTY = new Snapshot(List.of(), 0, List.of(), null);
  }

  private final ClusterState state;
  private final ApplySteps steps;
  private final StateListener listener;

  /** The oldest comes first. */
  private final SequencedMap<String, BackupOperation> operations = new LinkedHashMap<>();

  /** The coordinator process of the current attempt. */
  private long sessionId;

  private List<Long> retainedVersionIds = List.of();
  private @Nullable Restore restore;

  BackupTable(ClusterState state, ApplySteps steps, StateListener listener) {
    this.state = state;
    this.steps = steps;
    this.listener = listener;
  }

  public @Nullable BackupOperation findOperation(String id) {
    return operations.get(id);
  }

  /** Returns the newest first. */
  public List<BackupOperation> listOperations() {
    return List.copyOf(operations.reversed().values());
  }

  public @Nullable BackupOperation findRunning() {
    return !operations.isEmpty()
            && operations.lastEntry().getValue().state() == BackupOperation.State.RUNNING
        ? operations.lastEntry().getValue()
        : null;
  }

  private @Nullable BackupOperation findRunning(String id) {
    return findRunning() instanceof BackupOperation running && running.request().id().equals(id)
        ? running
        : null;
  }

  public boolean isCurrentAttempt(String operationId, int attempt) {
    return findRunning(operationId) instanceof BackupOperation running
        && running.attempt() == attempt;
  }

  /** Returns the table versions of the running backup. */
  public List<Long> getRetainedVersionIds() {
    return retainedVersionIds;
  }

  public long getSessionId() {
    return sessionId;
  }

  public @Nullable Restore findRestore() {
    return restore;
  }

  /** Returns whether the cluster has never had a job, and so has neither tables nor blocks. */
  public boolean isClusterUnused() {
    return state.getJobs().getNextJobId() == 1 && restore == null;
  }

  void applyCommand(BackupCommand command, long timeMillis) {
    switch (command) {
      case BackupCommand.Start(BackupRequest request) -> {
        if (findRunning() == null && !operations.containsKey(request.id())) {
          putOperation(
              new BackupOperation(
                  request,
                  BackupOperation.State.RUNNING,
                  0,
                  timeMillis,
                  0,
                  BackupOperation.Progress.NONE,
                  null));
        }
      }
      case BackupCommand.Claim claim -> {
        if (findRunning(claim.operationId()) instanceof BackupOperation running
            && running.attempt() + 1 == claim.attempt()) {
          claimOperation(running, claim);
        }
      }
      case BackupCommand.Cancel(String id) -> {
        if (findRunning(id) instanceof BackupOperation running) {
          endOperation(
              running, BackupOperation.State.CANCELLED, running.progress(), null, timeMillis);
        }
      }
      case BackupCommand.Apply apply -> {
        if (isCurrentAttempt(apply.operationId(), apply.attempt())) {
          applyUpdate(requireNonNull(findRunning()), apply.update(), timeMillis);
        }
      }
    }
  }

  private void putOperation(BackupOperation operation) {
    operations.put(operation.request().id(), operation);
    if (operations.size() > MAX_OPERATIONS) {
      operations.pollFirstEntry();
    }
  }

  private void putRunning(BackupOperation running, int attempt, BackupOperation.Progress progress) {
    putOperation(
        new BackupOperation(
            running.request(),
            running.state(),
            attempt,
            running.startedAtMillis(),
            0,
            progress,
            null));
  }

  private void claimOperation(BackupOperation running, BackupCommand.Claim claim) {
    releaseVersions();
    // After the steps of the release, so that only the retained versions reference files.
    steps.deferStep(
        () -> {
          putRunning(running, claim.attempt(), BackupOperation.Progress.NONE);
          sessionId = claim.sessionId();
          listener.onBackupOperationClaimed();
          if (running.request().kind() == BackupRequest.Kind.BACKUP) {
            retainedVersionIds = state.getCatalog().retainAllVersions();
          }
        });
  }

  private void releaseVersions() {
    steps.deferForEach(retainedVersionIds.iterator(), state.getCatalog()::releaseVersion);
    retainedVersionIds = List.of();
  }

  private void endOperation(
      BackupOperation running,
      BackupOperation.State outcome,
      BackupOperation.Progress progress,
      @Nullable String error,
      long timeMillis) {
    putOperation(
        new BackupOperation(
            running.request(),
            outcome,
            running.attempt(),
            running.startedAtMillis(),
            timeMillis,
            progress,
            error));
    releaseVersions();
  }

  private void applyUpdate(BackupOperation running, BackupCommand.Update update, long timeMillis) {
    switch (update) {
      case BackupCommand.SaveProgress save ->
          putRunning(running, running.attempt(), save.progress());
      case BackupCommand.End end ->
          endOperation(
              running,
              end.error() == null ? BackupOperation.State.SUCCEEDED : BackupOperation.State.FAILED,
              end.progress(),
              end.error(),
              timeMillis);
      case BackupCommand.BeginRestore(BackupPart.Summary backup) -> {
        if (isClusterUnused()) {
          restore = new Restore(backup, 0);
          state.getJobs().skipJobIds(backup.nextJobId());
          state.getMembers().addCatalogNames(backup.catalogNames());
        }
      }
      case BackupCommand.LoadRecords load -> {
        if (restore != null && restore.loadedPartCount() == load.partIndex()) {
          restore = new Restore(restore.backup(), load.partIndex() + 1);
          state.getCatalog().loadRecords(load.records(), steps);
        }
      }
      case BackupCommand.FinishRestore finish -> {
        BlobTable blobs = state.getJobs().getBlobs();
        if (restore != null
            && restore.loadedPartCount() == restore.backup().recordPartCount()
            && blobs.containsAll(finish.blobIds())) {
          restore = null;
          state.installBackup(
              blobs.readSnapshot(finish.blobIds()), finish.jobs().failure(), timeMillis);
          steps.deferStep(
              () ->
                  endOperation(
                      running,
                      BackupOperation.State.SUCCEEDED,
                      finish.progress(),
                      null,
                      timeMillis));
        }
      }
    }
  }

  Snapshot createSnapshot() {
    return new Snapshot(List.copyOf(operations.values()), sessionId, retainedVersionIds, restore);
  }

  void restoreSnapshot(Snapshot snapshot) {
    operations.clear();
    snapshot.operations().forEach(this::putOperation);
    sessionId = snapshot.sessionId();
    retainedVersionIds = snapshot.retainedVersionIds();
    restore = snapshot.restore();
  }
}
