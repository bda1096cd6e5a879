package io.willow.scheduler.simulation;

import io.willow.memory.MemoryCurve;
import io.willow.memory.TaskDemand;
import io.willow.scheduler.StageSizing;
import io.willow.scheduler.TaskSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * What a stage needed in a run with ample memory.
 *
 * @param inputIndexes the earlier stages of the job that it reads
 * @param meanDemand the real demand of a task with {@code meanInputBytes}
 * @param broadcastBytes the size of the join tables that a scan's tasks share, at any scale
 * @param tableBytes the size of the table files that the stage wrote
 */
public record StageModel(
    List<Integer> inputIndexes,
    Source source,
    int taskCount,
    long meanInputBytes,
    long maxInputBytes,
    TaskDemand meanDemand,
    long minimumBytes,
    long tableBytes,
    long broadcastBytes) {
  private static final long SPLIT_BYTES = 8L << 20;
  private static final int MAX_SPLIT_COUNT = 100_000;

  /** Merged partitions differ by up to this factor even without a hot key. */
  private static final double MIN_HOT_TASK_RATIO = 1.5;

  /** What the tasks divide among themselves. */
  public enum Source {
    SCAN,
    PARTITIONS,
    /** One task combines partial results, whose size does not grow with the data. */
    GATHER
  }

  long getInputBytes(double scale) {
    return (long) (meanInputBytes * taskCount * (source == Source.GATHER ? 1 : scale));
  }

  /** Returns the stage's tasks, largest first. A hot key keeps its share of the scaled data. */
  List<TaskSlice> createSlices(double scale, StageSizing sizing, int partitionCount) {
    long inputBytes = getInputBytes(scale);
    List<TaskSlice> slices =
        new ArrayList<>(
            switch (source) {
              case SCAN ->
                  sizing.groupSplits(
                      divideEvenly(
                          inputBytes, Math.clamp(inputBytes / SPLIT_BYTES, 1, MAX_SPLIT_COUNT)));
              case PARTITIONS -> {
                long hotKeyBytes = (long) (getHotKeyBytes() * scale);
                long[] partitionBytes = divideEvenly(inputBytes - hotKeyBytes, partitionCount);
                partitionBytes[0] += hotKeyBytes;
                yield sizing.mergePartitions(partitionBytes);
              }
              case GATHER -> List.of(new TaskSlice.Partitions(0, 1, inputBytes));
            });
    slices.sort(Comparator.comparingLong(TaskSlice::inputBytes).reversed());
    return slices;
  }

  private long getHotKeyBytes() {
    long excessBytes = maxInputBytes - meanInputBytes;
    long hotKeyBytes = excessBytes * taskCount / Math.max(1, taskCount - 1);
    return maxInputBytes > MIN_HOT_TASK_RATIO * meanInputBytes ? hotKeyBytes : 0;
  }

  private static long[] divideEvenly(long bytes, int count) {
    long[] parts = new long[count];
    Arrays.fill(parts, bytes / count);
    return parts;
  }

  /** Returns the size of {@code slice} relative to the mean measured task. */
  double getSizeRatio(TaskSlice slice) {
    return (slice.inputBytes() + 1.0) / (meanInputBytes + 1);
  }

  /** A reducer's memory grows with its input. A scan's buffers do not. */
  TaskDemand computeDemand(TaskSlice slice) {
    double ratio = getSizeRatio(slice);
    double memoryRatio = source == Source.SCAN ? 1 : ratio;
    MemoryCurve memory =
        MemoryCurve.ofPhases(
            phase ->
                minimumBytes
                    + (long)
                        (Math.max(0, meanDemand.memory().getBytes(phase) - minimumBytes)
                            * memoryRatio));
    return new TaskDemand(
        (long) (meanDemand.cpuNanos() * ratio) + 1,
        memory,
        meanDemand.spillSlowdown(),
        (long) (meanDemand.outputBytes() * ratio));
  }
}
