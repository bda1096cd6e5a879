package io.willow.coordinator.driver.stage;

import io.willow.api.StageActivity;
import io.willow.api.StageUsage;
import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.memory.MemoryCurve;
import io.willow.memory.TaskStatistics;
import io.willow.plan.node.InputRange;
import io.willow.rpc.control.HotKey;
import io.willow.rpc.control.PartitionSizes;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WrittenBlock;
import io.willow.scheduler.StageProfile;
import io.willow.scheduler.TaskObservation;
import io.willow.scheduler.TaskSlice;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Totals over the first successful attempt of each task of a stage. */
public final class StageStatistics {
  private static final int MAX_HOT_KEYS = 8;

  /** The estimated rows of the keys that were the most frequent in some task. */
  private final Map<String, Long> hotKeyRowCounts = new HashMap<>();

  /** Summed over map tasks, so that the driver's state grows with maps + reducers. */
  public long[] partitionBytes = new long[0];

  public StageProfile profile = StageProfile.EMPTY;
  long predictionErrorBytes;
  long inputBytes;
  long scanBytes;
  long maxTaskInputBytes;
  public long outputRows;
  public long outputBytes;

  /** The shuffle output as it is stored, whereas {@code outputBytes} is its decoded size. */
  public long encodedBytes;

  public long maxRowBytes;
  private long intermediateCpuNanos;
  private long wholeTaskNanos;
  private int wholeTaskCount;
  long activeNanos;
  public long maxActiveNanos;
  public long pauseCount;
  public long shrinkCount;

  /** Spilled while the tasks ran; output that is written out later is not included. */
  public long spilledBytes;

  // The Boyer-Moore vote for the partition that is the largest of most tasks.
  private int hotPartition;
  private int hotPartitionLead;
  private int nextPolledTaskCount = 32;

  /** Returns true, at most once per doubling of the finished tasks, if most agree on a hot key. */
  boolean pollHotPartition() {
    if (profile.taskCount() < nextPolledTaskCount) {
      return false;
    }
    nextPolledTaskCount = 2 * profile.taskCount();
    return 2 * hotPartitionLead > profile.taskCount();
  }

  private void addPartitionSizes(PartitionSizes sizes) {
    if (partitionBytes.length < sizes.partitionCount()) {
      partitionBytes = Arrays.copyOf(partitionBytes, sizes.partitionCount());
    }
    int largest = 0;
    for (int index = 0; index < sizes.bytes().length; index++) {
      partitionBytes[sizes.partitions()[index]] += sizes.bytes()[index];
      outputBytes += sizes.bytes()[index];
      largest = sizes.bytes()[index] > sizes.bytes()[largest] ? index : largest;
    }
    if (sizes.bytes().length > 0) {
      hotPartition = hotPartitionLead == 0 ? sizes.partitions()[largest] : hotPartition;
      hotPartitionLead += sizes.partitions()[largest] == hotPartition ? 1 : -1;
    }
  }

  public void addTask(TaskSlice slice, long predictedPeakBytes, WorkerEvent.TaskSucceeded result) {
    addPartitionSizes(result.partitionSizes());
    for (WrittenBlock block : result.blocks()) {
      outputBytes += block.sizeBytes();
    }
    var task = result.statistics();
    long taskActiveNanos = task.getActiveNanos();
    boolean wasShort = task.shrinkCount() > 0;
    long peakBytes = TaskObservation.estimateNeededBytes(slice, task.peakBytes(), wasShort);
    profile =
        profile.addTask(
            new TaskObservation(
                slice.inputBytes(),
                task.cpuNanos(),
                task.cpuNanos() + task.diskWaitNanos(),
                task.memoryCurve().scaleToPeak(peakBytes),
                wasShort,
                result.encodedBytes()));
    predictionErrorBytes += Math.abs(predictedPeakBytes - peakBytes);
    inputBytes += slice.inputBytes();
    scanBytes += slice instanceof TaskSlice.Splits ? slice.inputBytes() : 0;
    maxTaskInputBytes = Math.max(maxTaskInputBytes, slice.inputBytes());
    encodedBytes += result.encodedBytes();
    outputRows += result.rowCount();
    maxRowBytes = Math.max(maxRowBytes, result.maxRowBytes());
    activeNanos += taskActiveNanos;
    if (result.coverage().range().equals(InputRange.ALL)) {
      wholeTaskNanos += taskActiveNanos;
      wholeTaskCount++;
    }
    maxActiveNanos = Math.max(maxActiveNanos, taskActiveNanos);
    pauseCount += task.pauseCount();
    shrinkCount += task.shrinkCount();
    if (result.hotKey() instanceof HotKey key) {
      hotKeyRowCounts.merge(key.text(), key.rowCount(), Long::sum);
      if (hotKeyRowCounts.size() > MAX_HOT_KEYS) {
        hotKeyRowCounts.remove(
            Collections.min(hotKeyRowCounts.entrySet(), Map.Entry.comparingByValue()).getKey());
      }
    }
    spilledBytes += task.spilledBytes();
  }

  /** Counts the time of a part whose output only its own task reads. */
  public void addIntermediatePart(TaskStatistics task) {
    intermediateCpuNanos += task.cpuNanos();
    pauseCount += task.pauseCount();
    shrinkCount += task.shrinkCount();
    spilledBytes += task.spilledBytes();
  }

  /** Returns the mean active time of the tasks that were not divided. */
  public long getMeanWholeTaskNanos() {
    return wholeTaskNanos / Math.max(1, wholeTaskCount);
  }

  public long getCpuNanos() {
    return profile.cpuNanos() + intermediateCpuNanos;
  }

  /** Returns the most frequent key of the output, if it has a twentieth of the rows. */
  StageActivity.@Nullable FrequentKey findHotKey() {
    return hotKeyRowCounts.entrySet().stream()
        .filter(key -> 20 * key.getValue() >= outputRows)
        .max(Map.Entry.comparingByValue())
        .map(
            key ->
                new StageActivity.FrequentKey(
                    key.getKey(), Math.min(1, (double) key.getValue() / Math.max(1, outputRows))))
        .orElse(null);
  }

  StageUsage getUsage(long minimumBytes, List<PreparedStage.Exchange> exchanges) {
    long[] sortedBytes = Arrays.copyOf(partitionBytes, Math.max(1, partitionBytes.length));
    Arrays.sort(sortedBytes);
    MemoryCurve memory = profile.totalMemory();
    return new StageUsage(
        inputBytes,
        scanBytes,
        maxTaskInputBytes,
        profile.outputBytes(),
        minimumBytes,
        LongStream.range(0, MemoryCurve.PHASE_COUNT)
            .mapToObj(phase -> memory.getBytes(phase) / Math.max(1, profile.taskCount()))
            .toList(),
        profile.sensitivity().shortGrant().taskCount(),
        sortedBytes[(sortedBytes.length - 1) / 2],
        sortedBytes[sortedBytes.length - 1],
        exchanges.stream()
            .map(
                exchange ->
                    exchange.isBroadcast() ? StageUsage.BROADCAST : exchange.divisibility().name())
            .toList());
  }

  /** Predicts the time on a core or waiting for I/O, which excludes queueing and pauses. */
  public long predictActiveNanos(TaskSlice slice) {
    return profile.scaleNanos(activeNanos, slice.inputBytes());
  }
}
