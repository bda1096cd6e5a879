package io.willow.rpc.control;

import io.willow.columnar.Since;
import io.willow.memory.Forecast;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.TaskStatistics;
import io.willow.plan.node.InputCoverage;
import io.willow.plan.node.InputRange;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message from a worker to a coordinator. */
public sealed interface WorkerEvent {
  /**
   * The first message on each channel.
   *
   * @param jobEpochs the highest driver epoch of each job for which the worker holds state
   * @param diskMarks one for each usable data directory
   * @param isRestored whether an operator has confirmed that the catalog may be behind the disks
   * @param hasCopiedDisk whether a disk is from a backup, whose files the catalog may have dropped
   * @param allowedPaths the locations that its tasks may read and write
   * @param conflict the reason of an earlier {@link WorkerCommand.RecordConflict}
   */
  record Register(
      WorkerInfo worker,
      Map<Long, Long> jobEpochs,
      List<DiskMark> diskMarks,
      boolean isRestored,
      boolean hasCopiedDisk,
      List<String> allowedPaths,
      @Nullable String conflict)
      implements WorkerEvent {}

  /**
   * Sent every second, or as {@link WorkerCommand.SetHeartbeatInterval} says while the worker has
   * tasks.
   *
   * @param memory the worker's memory, executor and spill counters since it started
   * @param freeDiskBytes the usable space in the data directories
   * @param disks the state of each data directory
   * @param storedBytes the total size of the worker's blocks
   * @param hasTaskState whether stopping the worker would lose an attempt or a shuffle output
   * @param storedJobIds the jobs that have written blocks here, until {@link
   *     WorkerCommand.ForgetJobs}
   * @param forecast the predicted demand of the tasks of all drivers
   * @param isHostOverloaded whether processes on the host may get no CPU time for seconds
   * @param idleDelayMillis how much later than usual the next heartbeat may come
   */
  record Heartbeat(
      MemoryStatistics memory,
      long freeDiskBytes,
      List<DiskReport> disks,
      long storedBytes,
      boolean hasTaskState,
      List<Long> storedJobIds,
      Forecast forecast,
      boolean isHostOverloaded,
      int idleDelayMillis)
      implements WorkerEvent {}

  /**
   * The rates of the worker's transfers that wait for other hosts nearly all the time. Sent to all
   * coordinators once or twice a second while there are any.
   */
  @Since(9)
  record TransfersStalled(Map<String, Long> bytesPerSecondByHost) implements WorkerEvent {}

  /** The processors that the workers of the host share. Sent once, after the registration. */
  @Since(9)
  record HostProcessors(int count) implements WorkerEvent {}

  /** The outcome of an attempt, sent as soon as it is known. */
  sealed interface TaskEnded extends WorkerEvent {
    TaskAttemptId attemptId();
  }

  /**
   * An attempt's output is complete, and every file in {@code blocks} is synced on its replicas.
   *
   * @param partitionSizes of the shuffle output or the query result
   * @param encodedBytes the size of all partitions in memory or on disk
   * @param maxRowBytes an upper bound on the size of an output row
   * @param blocks the table files, in row order
   * @param coverage the input that the output stands for, and the continuation if it ended early
   */
  record TaskSucceeded(
      TaskAttemptId attemptId,
      long rowCount,
      PartitionSizes partitionSizes,
      long encodedBytes,
      long maxRowBytes,
      List<WrittenBlock> blocks,
      TaskStatistics statistics,
      InputCoverage coverage,
      @Nullable HotKey hotKey)
      implements TaskEnded {}

  /** {@code workMillis} excludes queueing and pauses. */
  record TaskFailed(TaskAttemptId attemptId, TaskFailure failure, long workMillis)
      implements TaskEnded {
    public TaskFailed(TaskAttemptId attemptId, TaskFailure failure) {
      this(attemptId, failure, 0);
    }
  }

  /**
   * The attempt was running when the worker's previous process crashed. Follows {@link Register}.
   *
   * @param wasIsolated whether it was the only task; see {@link TaskResources#isIsolated}
   */
  record TaskCrashed(TaskAttemptId attemptId, boolean wasIsolated, String cause)
      implements WorkerEvent {}

  /** The worker holds the output of a {@link WorkerCommand.CopyOutput} if {@code error} is null. */
  record OutputCopied(TaskAttemptId attemptId, @Nullable String error) implements WorkerEvent {}

  /** The progress of a {@link WorkerCommand.StartMerge}. */
  sealed interface MergeEvent extends WorkerEvent {
    TaskAttemptId outputId();
  }

  record MergeStarted(TaskAttemptId outputId) implements MergeEvent {}

  /** The merged output is readable if {@code error} is null. */
  record MergeEnded(TaskAttemptId outputId, @Nullable String error) implements MergeEvent {}

  /** Returns the values of a {@link WorkerCommand.DefineStage} to the driver with {@code epoch}. */
  record StageHeld(long jobId, long epoch, int stageId, int partitionCount, byte[] driverState)
      implements WorkerEvent {}

  /**
   * Ends the answer to {@link WorkerCommand.AdoptJob}. An attempt that is neither in {@code
   * unfinishedAttempts} nor reported as succeeded does not exist on this worker.
   */
  record JobAdopted(long jobId, long epoch, Map<TaskAttemptId, InputRange> unfinishedAttempts)
      implements WorkerEvent {}

  /** The epochs of jobs whose driver's channel is closed. Sent to all coordinators every 5 s. */
  record OrphanedJobs(Map<Long, Long> jobEpochs) implements WorkerEvent {}

  /** Damaged copies that a worker keeps. It sends them with each listing that has digests. */
  record QuarantinedBlocks(long requestId, List<BlockId> blockIds) implements WorkerEvent {}

  /**
   * One page of the answer to {@link WorkerCommand.ListBlocks}.
   *
   * @param disk where {@code blockIds} are, or null for a page that is about no single disk
   * @param omittedRanges on the last page, a bit for each range that has the expected digest
   */
  record BlockList(
      long requestId,
      @Nullable DiskId disk,
      List<BlockId> blockIds,
      boolean isLast,
      long[] omittedRanges)
      implements WorkerEvent {
    public BlockList(
        long requestId, @Nullable DiskId disk, List<BlockId> blockIds, boolean isLast) {
      this(requestId, disk, blockIds, isLast, new long[0]);
    }
  }

  /** The copy on {@code targetWorkerId} is synced if {@code error} is null. */
  record BlockReplicated(BlockId blockId, String targetWorkerId, @Nullable String error)
      implements WorkerEvent {}

  /** This worker's copy failed its checksum and is no longer listed. Sent to all coordinators. */
  record BlockCorrupt(BlockId blockId) implements WorkerEvent {}

  /** What each unfinished attempt is doing or waiting for. */
  record TaskList(long requestId, Map<TaskAttemptId, TaskStatistics> tasks)
      implements WorkerEvent {}
}
