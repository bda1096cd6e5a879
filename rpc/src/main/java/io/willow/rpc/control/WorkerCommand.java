package io.willow.rpc.control;

import io.willow.columnar.Since;
import io.willow.rpc.BlockId;
import io.willow.rpc.CoordinatorMember;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** A message from a coordinator to a worker. */
public sealed interface WorkerCommand {
  /**
   * A command from a job's driver. The worker ignores it if it has seen a higher {@code epoch} for
   * the job. Otherwise the job's events go to this command's channel from now on.
   */
  sealed interface JobCommand extends WorkerCommand {
    long jobId();

    long epoch();
  }

  /**
   * Precedes the first {@link StartTasks} of a stage on each channel.
   *
   * @param encodedStage the plan's stage, which the driver encodes once with {@code RecordCodec}
   * @param partitionCount the number of output partitions; 1 unless the output is hash or range
   * @param mayBePushed whether blocks must be readable without the dictionary of their worker
   * @param isOutputLarge whether the output would crowd the pools unless it is compressed
   * @param driverState opaque to the worker, which returns it to a driver that adopts the job
   * @param readerHostCount about how many hosts will read the output: 1 if only the writer's is
   *     expected to, and 0 until feature level 9 is active
   */
  record DefineStage(
      long jobId,
      long epoch,
      int stageId,
      byte[] encodedStage,
      int partitionCount,
      boolean mayBePushed,
      boolean isOutputLarge,
      byte[] driverState,
      @Since(9) int readerHostCount)
      implements JobCommand {}

  /**
   * Says where the output of the finished stage {@code stageId} is. It precedes the first task that
   * reads the stage on each channel, and is sent again after a map task was rerun. A task uses the
   * locations that were current when its {@link StartTasks} arrived.
   */
  record SetMapLocations(long jobId, long epoch, int stageId, byte[] encodedLocations)
      implements JobCommand {
    public MapLocations locations() {
      return MapLocations.decode(encodedLocations);
    }
  }

  /**
   * Follows a {@link DefineStage}. Until the stage's {@link SetMapLocations}, the worker copies the
   * partitions of each finished map to their targets, and keeps such copies from other workers.
   */
  record ForwardOutputs(long jobId, long epoch, int stageId, List<ForwardTarget> targets)
      implements JobCommand {}

  /** Queues tasks. Each ends in one {@link WorkerEvent.TaskEnded}, unless it is cancelled. */
  record StartTasks(long jobId, long epoch, List<TaskAssignment> tasks) implements JobCommand {}

  /**
   * Prepares for one push from each of {@code sourceCount} workers. The worker answers with {@link
   * WorkerEvent.MergeStarted}, and after the last push with {@link WorkerEvent.MergeEnded}.
   */
  record StartMerge(
      long jobId, long epoch, TaskAttemptId outputId, int partitionCount, int sourceCount)
      implements JobCommand {}

  /**
   * Pushes the listed map outputs to each target. Each failure is a {@link WorkerEvent.MergeEnded}.
   *
   * @param attempts the attempt of each task in {@code taskIndexes}
   */
  record PushOutputs(
      long jobId,
      long epoch,
      int sourceIndex,
      int[] taskIndexes,
      long[] attempts,
      List<MergeTarget> targets)
      implements JobCommand {}

  /**
   * Stops attempts or merges without an event, and frees their shuffle or result output. Blocks
   * remain.
   */
  record CancelTasks(long jobId, long epoch, List<TaskAttemptId> attempts) implements JobCommand {}

  /**
   * Asks an attempt to end early and return a continuation. It declines without an event if it has
   * less than {@code minRemainingMillis} of work left, or if its continuation would repeat too
   * much.
   */
  record EndTaskEarly(long jobId, long epoch, TaskAttemptId attemptId, long minRemainingMillis)
      implements JobCommand {}

  /**
   * Follows a {@link DefineStage}. The worker fetches a finished attempt's shuffle output from
   * {@code source}, holds it like one of its own, and answers with {@link
   * WorkerEvent.OutputCopied}.
   */
  record CopyOutput(long jobId, long epoch, TaskAttemptId attemptId, WorkerAddress source)
      implements JobCommand {}

  /**
   * Frees parts of the stage's outputs, also of those that finish before the job is next adopted. A
   * later read of them finds the output missing.
   *
   * @param partitions the words of a {@link java.util.BitSet}
   */
  record FreePartitions(long jobId, long epoch, int stageId, long[] partitions)
      implements JobCommand {}

  /** Cancels all attempts of a stage, and drops its definition and map locations. */
  record ReleaseStage(long jobId, long epoch, int stageId) implements JobCommand {}

  /** Releases all stages of a job. */
  record EndJob(long jobId, long epoch) implements JobCommand {}

  /**
   * Fences older drivers. The worker answers with a {@link WorkerEvent.StageHeld} for each stage in
   * ascending order, each followed by a {@link WorkerEvent.TaskSucceeded} for every output that it
   * holds, and then with one {@link WorkerEvent.JobAdopted}.
   */
  record AdoptJob(long jobId, long epoch) implements JobCommand {}

  /**
   * Asks for {@link WorkerEvent.BlockList} messages that name every block on the worker, except in
   * the ranges that have the {@code expectedDigests}; see {@link BlockDigests}.
   */
  record ListBlocks(long requestId, long[] expectedDigests) implements WorkerCommand {
    public ListBlocks(long requestId) {
      this(requestId, new long[0]);
    }
  }

  /** Copies a local block to {@code target}; answered by {@link WorkerEvent.BlockReplicated}. */
  record ReplicateBlock(BlockId blockId, WorkerAddress target) implements WorkerCommand {}

  record DeleteBlocks(List<BlockId> blockIds) implements WorkerCommand {}

  /**
   * Deletes the blocks of {@code attempts}, and of the stage's attempts under drivers before that
   * of {@code epoch}. No commit can name them any more.
   */
  record DeleteAttemptBlocks(long jobId, long epoch, int stageId, List<TaskAttemptId> attempts)
      implements WorkerCommand {
    public Predicate<TaskAttemptId> createWriterFilter() {
      Set<TaskAttemptId> listed = Set.copyOf(attempts);
      return writer ->
          writer.jobId() == jobId
              && writer.stageId() == stageId
              && (writer.precedesEpoch(epoch) || listed.contains(writer));
    }
  }

  /** Moves those of {@code blockIds} that are on {@code source} to another disk of the worker. */
  record MoveBlocks(DiskId source, List<BlockId> blockIds) implements WorkerCommand {}

  /**
   * Accepts the worker's registration, and precedes the commands for the jobs of each new epoch.
   */
  record SetHistory(CatalogHistory history) implements WorkerCommand {}

  /** Moves blocks that a restored catalog does not know out of reach of garbage collection. */
  record PreserveBlocks(List<BlockId> blockIds) implements WorkerCommand {}

  /**
   * Follows the last {@link PreserveBlocks} for a listing. The worker binds its disks to {@code
   * history}, and registers again.
   */
  record AdoptDisks(CatalogHistory history) implements WorkerCommand {}

  /** The worker repeats {@code reason} in each registration, so no coordinator accepts it later. */
  record RecordConflict(String reason) implements WorkerCommand {}

  /** Removes ended jobs from {@link WorkerEvent.Heartbeat#storedJobIds}. */
  record ForgetJobs(List<Long> jobIds) implements WorkerCommand {}

  /** Sets the time between the heartbeats of a worker that has tasks. */
  record SetHeartbeatInterval(int busyMillis) implements WorkerCommand {
    public static final int INITIAL_MILLIS = 100;
  }

  /** The coordinators that the sender knows, which the worker merges with those that it knows. */
  record UpdateCoordinators(List<CoordinatorMember> members) implements WorkerCommand {}

  /** Verifies every local block now, instead of at the next periodic scrub. */
  record ScrubBlocks() implements WorkerCommand {}

  /** Supplies the credentials for the file system of {@code scheme}. */
  record SetStoreCredentials(String scheme, Map<String, String> values, long expiresAtMillis)
      implements WorkerCommand {
    /** Omits the secrets. */
    @Override
    public String toString() {
      return "SetStoreCredentials[" + scheme + "]";
    }
  }

  /** Asks for one {@link WorkerEvent.TaskList}. */
  record ListTasks(long requestId) implements WorkerCommand {}

  /** For 2 s, fails transfers with unresponsive workers at once instead of at their timeout. */
  record AbortTransfers(List<String> workerIds) implements WorkerCommand {}

  /** Limits the worker's grants to {@code budgetBytes}, or to its pool if that is smaller. */
  record SetMemoryBudget(long budgetBytes) implements WorkerCommand {}
}
