package io.willow.coordinator.driver.preparation;

import io.willow.rpc.BlockId;
import io.willow.scheduler.TaskSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;

/** Moves the bounds of scan tasks to those of stored files, so that a task has a local replica. */
final class BlockAlignment {
  /**
   * A file with this many decoded bytes is worth a task of its own, however large the others are.
   */
  private static final long MIN_SEPARATE_BYTES = 16 << 20;

  /** A task may exceed the usual size by this much instead of becoming two. */
  private static final double MAX_EXCESS_FRACTION = 0.4;

  /** A task that is local to only one worker would wait for it too often. */
  private static final int MIN_COMMON_HOLDER_COUNT = 2;

  private BlockAlignment() {}

  /**
   * Returns the keys of those {@code blockIds} that need no cut, because some workers hold both the
   * file and all those since the last cut.
   */
  static BitSet findColocatedStarts(
      SortedMap<Integer, BlockId> blockIds, Function<BlockId, List<String>> holderFinder) {
    BitSet starts = new BitSet();
    Set<String> commonHolders = new HashSet<>();
    for (Map.Entry<Integer, BlockId> block : blockIds.entrySet()) {
      List<String> holders = holderFinder.apply(block.getValue());
      commonHolders.retainAll(holders);
      if (commonHolders.size() >= MIN_COMMON_HOLDER_COUNT) {
        starts.set(block.getKey());
      } else {
        commonHolders.addAll(holders);
      }
    }
    return starts;
  }

  /**
   * Returns the scan tasks cut at each large file, and evenly within it, followed by the others.
   *
   * @param costBytes by split group
   * @param blockStarts the groups in which a stored file starts
   */
  static List<TaskSlice> alignSlices(List<TaskSlice> slices, long[] costBytes, BitSet blockStarts) {
    long taskBytes = getMeanScanBytes(slices);
    BitSet cuts = findCuts(costBytes, blockStarts, Math.min(MIN_SEPARATE_BYTES, taskBytes / 2));
    if (cuts.isEmpty()) {
      return slices;
    }
    List<TaskSlice> aligned = new ArrayList<>();
    cuts.set(costBytes.length);
    for (int first = 0, end; first < costBytes.length; first = end) {
      end = cuts.nextSetBit(first + 1);
      divideEvenly(costBytes, first, end, taskBytes, aligned);
    }
    slices.stream().filter(slice -> !(slice instanceof TaskSlice.Splits)).forEach(aligned::add);
    return aligned;
  }

  /**
   * Returns the groups that start a run of equal {@code rangeIds} with at least half a task's cost,
   * so that cutting there at most doubles the task count.
   */
  static BitSet findLargeRanges(List<TaskSlice> slices, long[] costBytes, long[] rangeIds) {
    BitSet starts = new BitSet();
    for (int group = 1; group < rangeIds.length; group++) {
      starts.set(group, rangeIds[group] != rangeIds[group - 1]);
    }
    return findCuts(costBytes, starts, getMeanScanBytes(slices) / 2);
  }

  private static long getMeanScanBytes(List<TaskSlice> slices) {
    return TaskSlice.getMeanInputBytes(
        slices.stream().filter(TaskSlice.Splits.class::isInstance).toList());
  }

  private static BitSet findCuts(long[] costBytes, BitSet blockStarts, long minBlockBytes) {
    BitSet cuts = new BitSet();
    for (int start = blockStarts.nextSetBit(1), next; start >= 0; start = next) {
      next = blockStarts.nextSetBit(start + 1);
      cuts.set(
          start, sumCosts(costBytes, start, next < 0 ? costBytes.length : next) >= minBlockBytes);
    }
    return cuts;
  }

  private static void divideEvenly(
      long[] costBytes, int first, int end, long taskBytes, List<TaskSlice> slices) {
    long remainingBytes = sumCosts(costBytes, first, end);
    long partCount =
        (long) Math.ceil((double) remainingBytes / Math.max(1, taskBytes) - MAX_EXCESS_FRACTION);
    while (first < end) {
      long targetBytes = partCount <= 1 ? Long.MAX_VALUE : remainingBytes / partCount--;
      long bytes = costBytes[first];
      int partEnd = first + 1;
      while (partEnd < end && bytes + costBytes[partEnd] / 2 <= targetBytes) {
        bytes += costBytes[partEnd++];
      }
      slices.add(new TaskSlice.Splits(first, partEnd, bytes));
      remainingBytes -= bytes;
      first = partEnd;
    }
  }

  private static long sumCosts(long[] costBytes, int first, int end) {
    return Arrays.stream(costBytes, first, end).sum();
  }
}
