package io.willow.coordinator.driver;

import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WrittenBlock;
import io.willow.scheduler.StageProfile;
import io.willow.scheduler.TaskDemand;
import io.willow.scheduler.TaskSlice;
import java.util.Arrays;

/** Totals over the first successful attempt of each task of a stage. */
final class StageStatistics {
  /** Summed over map tasks, so that the driver's state grows with maps + reducers. */
  long[] partitionBytes = new long[0];

  StageProfile profile = StageProfile.EMPTY;
  long predictionErrorBytes;
  long outputRows;
  long outputBytes;
  long maxRowBytes;
  long activeNanos;
  long maxActiveNanos;
  long pauseCount;

  /** Spilled while the tasks ran; output that is written out later is not included. */
  long spilledBytes;

  void addTask(TaskSlice slice, long predictedPeakBytes, WorkerEvent.TaskSucceeded result) {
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
    // A reducer that had to shrink would have held about its whole input.
    long peakBytes =
        task.shrinkCount() > 0 && slice instanceof TaskSlice.Partitions
            ? Math.max(task.peakBytes(), slice.inputBytes())
            : task.peakBytes();
    profile = profile.addTask(slice.inputBytes(), new TaskDemand(task.cpuNanos(), peakBytes));
    predictionErrorBytes += Math.abs(predictedPeakBytes - peakBytes);
    outputRows += result.rowCount();
    maxRowBytes = Math.max(maxRowBytes, result.maxRowBytes());
    activeNanos += taskActiveNanos;
    maxActiveNanos = Math.max(maxActiveNanos, taskActiveNanos);
    pauseCount += task.pauseCount();
    spilledBytes += task.spilledBytes();
  }

  /** Predicts the time on a core or waiting for I/O, which excludes queueing and pauses. */
  long predictActiveNanos(TaskSlice slice) {
    return profile.scaleNanos(activeNanos, slice.inputBytes());
  }
}
