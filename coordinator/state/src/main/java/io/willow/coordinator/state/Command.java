package io.willow.coordinator.state;

import io.willow.columnar.Since;
import io.willow.rpc.BlockId;
import io.willow.rpc.CoordinatorMember;
import io.willow.rpc.control.WorkerInfo;
import io.willow.rpc.control.WrittenBlock;
import io.willow.scheduler.StageProfile;
import io.willow.spi.TableRecord;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A change of the {@link ClusterState}. A command whose precondition fails has no effect. */
public sealed interface Command {
  /** Has no effect. Once it is applied locally, every earlier commit is visible. */
  record Barrier() implements Command {}

  /** Makes {@code coordinator} the current process of its coordinator id. */
  record RegisterCoordinator(Members.Coordinator coordinator) implements Command {}

  record RegisterWorker(WorkerInfo worker) implements Command {}

  record SetDraining(String workerId, boolean draining) implements Command {}

  /** Starts a drain, unless {@link Members#findDrainRejection} has a reason against it. */
  record TryDrain(String workerId) implements Command {}

  /** Appends an epoch to the catalog's history. {@code epochId} is random and not 0. */
  record StartEpoch(long epochId) implements Command {}

  /** Queues an attempt of a run. */
  interface Submission {
    RunSpec run();

    List<JobSpec> jobs();

    /**
     * The {@link FinishedJob#hashText} of each job, which would hold up the event loop of every
     * replica. Empty below feature level 8.
     */
    List<Long> textHashes();
  }

  /** Queues {@code jobs}, which take effect as if they ran one at a time in list order. */
  record SubmitRun(RunSpec run, List<JobSpec> jobs, @Since(8) List<Long> textHashes)
      implements Command, Submission {
    public SubmitRun(RunSpec run, List<JobSpec> jobs) {
      this(run, jobs, FinishedJob.hashTexts(jobs));
    }
  }

  /**
   * Like {@link SubmitRun}, for jobs that were ordered against a replica that may have lagged. It
   * is ignored if a job since {@code observedNextJobId} writes a name that they use.
   */
  record TrySubmitRun(
      RunSpec run, List<JobSpec> jobs, long observedNextJobId, @Since(8) List<Long> textHashes)
      implements Command, Submission {
    public TrySubmitRun(RunSpec run, List<JobSpec> jobs, long observedNextJobId) {
      this(run, jobs, observedNextJobId, FinishedJob.hashTexts(jobs));
    }
  }

  /**
   * Applies {@code command} unless a job since {@code observedNextJobId} may have defined one of
   * {@code names}, or any name if that is null.
   */
  @Since(9)
  record IfNotRedefined(long observedNextJobId, @Nullable List<String> names, Command command)
      implements Command {}

  /** Adds a blob to the {@link BlobTable}. {@code id} is the SHA-256 of {@code content}. */
  @Since(8)
  record PutBlob(String id, byte[] content) implements Command {}

  /**
   * Like {@link SubmitRun} ({@code attempt} 1) or {@link RetryRun}, for jobs that are in blobs. It
   * has no effect if one of those has expired.
   *
   * @param pageIds the blobs of the {@link JobPage}s, in order; at least one, and none is empty
   * @param textIds the blobs that the jobs' {@link JobSpec.StoredSql} refer to
   */
  @Since(8)
  record SealRun(RunSpec run, int attempt, int jobCount, List<String> pageIds, List<String> textIds)
      implements Command {}

  /** Admits the first job of a run if at most {@code maxJobCount} jobs are unfinished. */
  record AdmitIfIdle(String runId, long sessionId, int maxJobCount) implements Command {}

  /**
   * Starts the next attempt of a finished run. Its committed jobs stay, and {@code jobs} replace
   * the others.
   */
  record RetryRun(RunSpec run, int attempt, List<JobSpec> jobs, @Since(8) List<Long> textHashes)
      implements Command, Submission {
    public RetryRun(RunSpec run, int attempt, List<JobSpec> jobs) {
      this(run, attempt, jobs, FinishedJob.hashTexts(jobs));
    }
  }

  /** Cancels every unfinished job of one attempt of a run. */
  record CancelRun(String runId, int attempt, String reason) implements Command {}

  /**
   * Cancels the current attempt of the run {@code requestId}, or the runs of that script.
   *
   * @param owner unless it is null, the runs of other users go on
   */
  record CancelRequest(String requestId, String reason, @Since(9) @Nullable Identity owner)
      implements Command {}

  /**
   * Writes {@code updates} to the {@link FenceTable} and applies {@code commands}, if its registers
   * have the {@code expected} values.
   */
  record CompareAndSet(
      Map<String, Long> expected, Map<String, Long> updates, List<Command> commands)
      implements Command {}

  /** Follows the replica updates from a worker's first listing since its start or disk fault. */
  record ConfirmInventory(String workerId, long incarnation) implements Command {}

  record SaveDiskCheck(Members.DiskCheck check) implements Command {}

  record SetQueueWeight(String queue, int weight) implements Command {}

  /** A {@code maxCoreCount} of 0 removes the cap. */
  @Since(8)
  record SetQueueCap(String queue, int maxCoreCount) implements Command {}

  /** Admits a ready job ({@code epoch} 1) or replaces the driver of {@code epoch - 1}. */
  record AssignDriver(long jobId, long epoch, long sessionId) implements Command {}

  /** Fixes a stage's layout. A new {@code planFingerprint} discards all earlier layouts. */
  record FixLayout(long jobId, long planFingerprint, int stageId, StageLayout layout)
      implements Command {}

  /** Records what the job's plan uses outside the cluster, if {@code epoch} is the job's epoch. */
  record SetExternalUse(long jobId, long epoch, ExternalUse use) implements Command {}

  /**
   * Logs a part of the {@link ExternalUse#DIRECTORY_LISTINGS} of the next {@link SetExternalUse} of
   * the same {@code epoch}, for which they are too large. The parts take effect only with it.
   */
  @Since(8)
  record StageListings(long jobId, long epoch, String part) implements Command {}

  /** Keeps later drivers from adopting the tasks of a stage that no other stage reads. */
  record DiscardLayout(long jobId, long epoch, int stageId) implements Command {}

  /** Atomically ends a job and applies {@code change}, if {@code epoch} is the job's epoch. */
  record EndJob(
      long jobId, long epoch, JobOutcome outcome, CatalogChange change, List<WrittenBlock> blocks)
      implements Command {}

  /** Logs files that precede those of the {@link EndJob} of the same {@code epoch}. */
  record StageFiles(long jobId, long epoch, List<WrittenBlock> blocks) implements Command {}

  /** Sets the job's pending commit, or clears it, if {@code epoch} is the job's epoch. */
  record SetPendingCommit(long jobId, long epoch, @Nullable PendingCommit commit)
      implements Command {}

  /**
   * Replaces or drops the job's target, and marks its commit as applied, if {@code epoch} is the
   * job's epoch and the target's record is {@code expected}.
   */
  record SwapRecord(
      long jobId, long epoch, @Nullable TableRecord expected, @Nullable TableRecord replacement)
      implements Command {}

  /** Saves what the stages of a finished job needed, by stage fingerprint. */
  record SaveProfiles(Map<Long, StageProfile> profiles) implements Command {}

  record CancelJob(long jobId, String reason) implements Command {}

  /**
   * Ends a backup's unfinished jobs from the first that uses data outside the cluster. The original
   * cluster may since have committed the writers of such data, and changed the inputs of its
   * readers.
   */
  record FailRestoredJobs(List<Long> writerIds, List<Long> otherIds) implements Command {}

  /** Adds what only its driver knows to the outcome of a job that has been cancelled. */
  record SaveCounters(long jobId, JobOutcome.Counters counters) implements Command {}

  /** Records that a worker has gained and lost copies of blocks. */
  record UpdateReplicas(String workerId, List<BlockId> added, List<BlockId> removed)
      implements Command {}

  /** Raises the feature level, if {@link Members#canActivateLevel}. */
  @Since(8)
  record ActivateFeatureLevel(int level) implements Command {}

  /** Advances the phase of a coordinator, unless {@link Members#findPhaseRejection} objects. */
  @Since(8)
  record SetCoordinatorPhase(CoordinatorMember member) implements Command {}

  /** Removes the name of an external catalog, unless a coordinator's latest process has it. */
  @Since(8)
  record ForgetCatalog(String name) implements Command {}

  /** Sets or clears a flag of those {@code jobIds} that are running. A job's end clears it too. */
  @Since(8)
  record SetJobsHeld(List<Long> jobIds, boolean isHeld) implements Command {}

  /** Tells the leader how many workers a coordinator process reaches. It changes no state. */
  record ReportReachableWorkers(long sessionId, int workerCount) implements Command {}

  /** Stores the state of a client's session, or deletes it if {@code state} is empty. */
  @Since(8)
  record SaveClientSession(String id, String state) implements Command {}

  /** Postpones the expiry of a client's session. */
  @Since(8)
  record RenewClientSession(String id) implements Command {}

  /** Has no effect if {@link AccessControl#isNameUsed}. */
  @Since(8)
  record CreateUser(String name) implements Command {}

  /** Removes a user with its tokens and grants, and cancels its unfinished runs. */
  @Since(8)
  record DropUser(String name) implements Command {}

  /** {@code hash} is as in {@link UserTable.Token}. */
  @Since(8)
  record AddToken(String userName, String hash) implements Command {}

  @Since(8)
  record RemoveToken(String hash) implements Command {}

  @Since(8)
  record ChangeBackups(BackupCommand change) implements Command {}
}
