package io.willow.coordinator.driver.stage;

import io.willow.coordinator.membership.WorkerSession;
import io.willow.memory.TaskDemand;
import io.willow.plan.node.InputRange;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.PartitionSizes;
import io.willow.rpc.control.WrittenBlock;
import io.willow.scheduler.TaskSlice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A driver's record of one task, or of one part of a task that was divided. It has an output, or
 * running attempts, or is waiting to start.
 */
public final class Task {
  /** An attempt that has been sent to a worker and has not ended. */
  public record Attempt(
      TaskAttemptId id,
      WorkerSession worker,
      long startedAtMillis,
      TaskDemand demand,
      boolean isAdopted,
      boolean isIsolated) {}

  /** The one successful attempt that consumers read or the commit names. */
  public record Output(
      TaskAttemptId id,
      WorkerSession worker,
      List<WrittenBlock> blocks,
      long startPosition,
      long fingerprint) {
    public Output withBlocks(WorkerSession holder, List<WrittenBlock> newBlocks) {
      return new Output(id, holder, newBlocks, startPosition, fingerprint);
    }

    public boolean dependsOn(String workerId) {
      for (WrittenBlock block : blocks) {
        if (block.workerIds().contains(workerId)) {
          return true;
        }
      }
      return worker.getId().equals(workerId);
    }
  }

  public final int index;
  public final TaskSlice slice;

  /** The ranges of the parts with one {@code index} tile the positions of each phase. */
  public final InputRange range;

  /** The estimated fraction of the slice's input in {@code range}. */
  public final double share;

  public final List<Attempt> attempts = new ArrayList<>(1);
  public @Nullable Output output;

  // The size of an intermediate part's output.
  public PartitionSizes outputSizes = PartitionSizes.NONE;
  public long outputRowCount;

  /** How long the attempt of {@code output} worked. */
  public long outputMillis;

  public boolean isOutputAdopted;

  public int startCount;
  public int failureCount;
  public int internalFailureCount;
  public boolean isBackingOff;

  /** The worker that the next attempt avoids if it can. */
  public @Nullable String failedWorkerId;

  /** Whether the stage's statistics include this task. A rerun is not counted again. */
  public boolean isCounted;

  /** Whether other parts have taken over the range. */
  boolean isReplaced;

  /** A bound on the time of this part, as the attempt before it predicted. */
  public long predictedMillis;

  /** When the running attempt may next be asked to end early. */
  public long nextEndRequestMillis;

  Task(int index, TaskSlice slice, InputRange range, double share) {
    this.index = index;
    this.slice = slice;
    this.range = range;
    this.share = share;
  }

  /** Returns a task without attempts for a part of this one's range. */
  public Task createPart(long start, long end, double partShare) {
    Task part = new Task(index, slice, new InputRange(start, end), partShare);
    part.isCounted = isCounted;
    return part;
  }

  public boolean isPart() {
    return !range.equals(InputRange.ALL);
  }

  /** Returns the slice with the size of this part. */
  public TaskSlice getSizedSlice() {
    return share == 1 ? slice : slice.withInputBytes((long) (slice.inputBytes() * share));
  }

  /** Sets the bits of the partitions that the task reads. */
  public void addPartitions(BitSet partitions) {
    switch (slice) {
      case TaskSlice.Partitions read -> partitions.set(read.first(), read.end());
      case TaskSlice.Maps maps -> partitions.set(maps.firstPartition(), maps.endPartition());
      case TaskSlice.Splits _ -> {}
    }
  }

  public @Nullable Attempt findAttempt(TaskAttemptId id) {
    for (Attempt attempt : attempts) {
      if (attempt.id().equals(id)) {
        return attempt;
      }
    }
    return null;
  }
}
