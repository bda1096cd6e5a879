package io.willow.coordinator.driver;

import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WrittenBlock;
import io.willow.scheduler.TaskSlice;
import java.util.Arrays;

/** Totals over the first successful attempt of each task of a stage. */
final class StageStatistics {
  /** The assumed cost until a task of the stage has finished. */
  private static final double DEFAULT_NANOS_PER_BYTE = 4;

  /** The fixed cost of a task, expressed as input size. */
  private static final long TASK_OVERHEAD_BYTES = 256 << 10;

  /** Summed over map tasks, so that the driver's state grows with maps + reducers. */
  long[] partitionBytes = new long[0];

  int taskCount;
  long inputBytes;
  long outputRows;
  long outputBytes;
  long maxRowBytes;
  long cpuNanos;
  long activeNanos;
  long maxActiveNanos;
  long peakTaskBytes;
  long pauseCount;

  void addTask(TaskSlice slice, WorkerEvent.TaskSucceeded result) {
    long[] sizes = result.partitionBytes();
    if (partitionBytes.length < sizes.length) {
      partitionBytes = Arrays.copyOf(partitionBytes, sizes.length);
    }
    for (int partition = 0; partition < sizes.length; partition++) {
      partitionBytes[partition] += sizes[partition];
      outputBytes += sizes[partition];
    }
    for (WrittenBlock block : result.blocks()) {
      outputBytes += block.sizeBytes();
    }
    var task = result.statistics();
    long taskActiveNanos = task.cpuNanos() + task.diskWaitNanos() + task.inputWaitNanos();
    taskCount++;
    inputBytes += slice.inputBytes() + TASK_OVERHEAD_BYTES;
    outputRows += result.rowCount();
    maxRowBytes = Math.max(maxRowBytes, result.maxRowBytes());
    cpuNanos += task.cpuNanos();
    activeNanos += taskActiveNanos;
    maxActiveNanos = Math.max(maxActiveNanos, taskActiveNanos);
    peakTaskBytes = Math.max(peakTaskBytes, task.peakBytes());
    pauseCount += task.pauseCount();
  }

  long predictCpuNanos(TaskSlice slice) {
    return scaleToSlice(cpuNanos, slice);
  }

  /** Predicts the time on a core or waiting for I/O, which excludes queueing and pauses. */
  long predictActiveNanos(TaskSlice slice) {
    return scaleToSlice(activeNanos, slice);
  }

  private long scaleToSlice(long totalNanos, TaskSlice slice) {
    double nanosPerByte =
        taskCount == 0 ? DEFAULT_NANOS_PER_BYTE : (double) totalNanos / inputBytes;
    return Math.max(1, (long) (nanosPerByte * (slice.inputBytes() + TASK_OVERHEAD_BYTES)));
  }
}
