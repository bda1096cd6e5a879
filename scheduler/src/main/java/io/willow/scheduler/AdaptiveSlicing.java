package io.willow.scheduler;

import io.willow.plan.node.JoinType;
import io.willow.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/** Uses exact shuffle sizes to switch a join to a broadcast, or to split its hot partitions. */
public final class AdaptiveSlicing {
  private static final long MAX_BROADCAST_BYTES = 8L << 20;
  private static final int MIN_BROADCAST_RATIO = 16;

  /** Splitting a window partition repeats the shuffle, and sorts its rows two or three times. */
  private static final int MIN_STRAGGLER_RATIO = 8;

  /** Such a task may outlast the other jobs, which then leave it the whole cluster. */
  private static final long LONG_TASK_BYTES = 1L << 30;

  /** Sorting and windows take about 10, and the other jobs' work may be overestimated. */
  private static final int STRAGGLER_NANOS_PER_BYTE = 16;

  /** A larger task would be divided into phases for its checkpoints. */
  private static final long MAX_HIDDEN_STRAGGLER_BYTES = 4L << 30;

  private static final int STRAGGLER_POOL_DIVISOR = 8;

  /** One core sorts this much, or builds its join table, in about a second. */
  public static final long MIN_FALLBACK_BYTES = 128L << 20;

  /** How a stage's result stays the same if the rows of one exchange are divided arbitrarily. */
  public enum Divisibility {
    NONE,
    /** Every part is joined with the whole partition of each other exchange. */
    SPLITTABLE,
    /** Also with one shared copy of all partitions of the others: the exchange is only probed. */
    PROBE
  }

  /**
   * One partitioned exchange.
   *
   * @param exchangeIndex counts all exchanges of the stage
   * @param sourceCount the number of workers that hold the outputs of its maps
   */
  public record Input(
      int exchangeIndex,
      Divisibility divisibility,
      int mapCount,
      int sourceCount,
      long[] partitionBytes) {
    public Input(
        int exchangeIndex, Divisibility divisibility, int mapCount, long[] partitionBytes) {
      this(exchangeIndex, divisibility, mapCount, 1, partitionBytes);
    }

    long sumBytes(int first, int end) {
      return Arrays.stream(
              partitionBytes,
              Math.min(first, partitionBytes.length),
              Math.min(end, partitionBytes.length))
          .sum();
    }
  }

  private AdaptiveSlicing() {}

  /** Returns the tasks of a stage that scans {@code splitBytes} and reads {@code inputs}. */
  public static List<TaskSlice> sliceStage(
      long[] splitBytes, List<Input> inputs, StageSizing sizing) {
    List<TaskSlice> slices = new ArrayList<>(sizing.groupSplits(splitBytes));
    slices.addAll(sliceInputs(inputs, sizing));
    if (slices.isEmpty()) {
      // Constant rows and global aggregates produce output without any input.
      slices.add(new TaskSlice.Splits(0, 0, 0));
    }
    return slices;
  }

  public static List<TaskSlice> sliceInputs(List<Input> inputs, StageSizing stageSizing) {
    long[] totals =
        new long[inputs.stream().mapToInt(input -> input.partitionBytes.length).max().orElse(0)];
    Arrays.setAll(
        totals,
        partition ->
            inputs.stream().mapToLong(input -> input.sumBytes(partition, partition + 1)).sum());
    long totalBytes = Arrays.stream(totals).sum();
    long heldBytes =
        inputs.stream()
            .filter(input -> input.divisibility != Divisibility.PROBE)
            .mapToLong(input -> input.sumBytes(0, totals.length))
            .sum();
    StageSizing sizing = stageSizing.withHeldFraction((double) heldBytes / Math.max(1, totalBytes));
    long taskBytes = sizing.chooseShuffleTaskBytes(totalBytes);
    for (Input input : inputs) {
      long inputBytes = input.sumBytes(0, totals.length);
      // One task per map reads its input from the worker that wrote it, whatever the key skew.
      if (input.divisibility == Divisibility.PROBE
          && totals.length > 1
          && totalBytes - inputBytes
              <= Math.min(MAX_BROADCAST_BYTES, inputBytes / MIN_BROADCAST_RATIO)
          && inputBytes / input.mapCount >= Math.max(taskBytes / 8, sizing.getMinTaskBytes())
          && inputBytes / input.mapCount <= taskBytes * 2) {
        return splitByMaps(
            input, new TaskSlice.Partitions(0, totals.length, inputBytes), input.mapCount, 0, true);
      }
    }
    List<TaskSlice> slices = new ArrayList<>();
    int sourceCount = inputs.stream().mapToInt(Input::sourceCount).sum();
    long readerBytes = sizing.chooseShuffleTaskBytes(totalBytes, sourceCount);
    for (TaskSlice slice : sizing.mergePartitions(totals, sourceCount)) {
      slices.addAll(
          totals.length > 1
              ? splitIfHot((TaskSlice.Partitions) slice, inputs, readerBytes)
              : List.of(slice));
    }
    return slices;
  }

  /**
   * Returns the size of an indivisible partition that would far outlast the rest of its stage, or
   * 0.
   */
  public static long findStragglerBytes(
      List<Input> inputs, int jobCoreCount, int clusterCoreCount) {
    long bytes = findStragglerBytes(inputs, clusterCoreCount);
    return bytes > LONG_TASK_BYTES ? bytes : findStragglerBytes(inputs, jobCoreCount);
  }

  /**
   * Returns the size of the largest straggler that ends before {@code otherWorkNanos} of other jobs
   * do. Splitting it would about double its job's CPU time, and so lengthen the makespan.
   */
  public static long computeHiddenStragglerBytes(long otherWorkNanos, ClusterCapacity capacity) {
    return Math.min(
        otherWorkNanos / Math.max(1, capacity.coreCount()) / STRAGGLER_NANOS_PER_BYTE,
        Math.min(
            MAX_HIDDEN_STRAGGLER_BYTES,
            capacity.poolBytes() / Math.max(1, capacity.workerCount()) / STRAGGLER_POOL_DIVISOR));
  }

  private static long findStragglerBytes(List<Input> inputs, int coreCount) {
    return inputs.stream()
        .filter(input -> input.divisibility == Divisibility.NONE)
        .map(input -> Arrays.stream(input.partitionBytes).summaryStatistics())
        .filter(
            sizes ->
                sizes.getMax()
                        * (sizes.getCount() == 1
                            ? coreCount
                            : Math.min(coreCount, sizes.getCount()))
                    >= MIN_STRAGGLER_RATIO * sizes.getSum())
        .mapToLong(LongSummaryStatistics::getMax)
        .max()
        .orElse(0);
  }

  private static List<TaskSlice> splitIfHot(
      TaskSlice.Partitions slice, List<Input> inputs, long taskBytes) {
    Input largest =
        Collections.max(
            inputs, Comparator.comparingLong(input -> input.sumBytes(slice.first(), slice.end())));
    long splitBytes = largest.sumBytes(slice.first(), slice.end());
    long repeatedBytes = slice.inputBytes() - splitBytes;
    // Every part reads the other inputs again, which at most doubles the work.
    int partCount =
        (int) Math.min(largest.mapCount, splitBytes / Math.max(taskBytes, repeatedBytes));
    return largest.divisibility == Divisibility.NONE || partCount < 2
        ? List.of(slice)
        : splitByMaps(
            largest,
            new TaskSlice.Partitions(slice.first(), slice.end(), splitBytes),
            partCount,
            repeatedBytes,
            false);
  }

  private static List<TaskSlice> splitByMaps(
      Input input,
      TaskSlice.Partitions partitions,
      int partCount,
      long repeatedBytes,
      boolean broadcastsOthers) {
    return IntStream.range(0, partCount)
        .<TaskSlice>mapToObj(
            part ->
                new TaskSlice.Maps(
                    partitions.first(),
                    partitions.end(),
                    input.exchangeIndex,
                    (int) ((long) part * input.mapCount / partCount),
                    (int) ((part + 1L) * input.mapCount / partCount),
                    broadcastsOthers,
                    partitions.inputBytes() / partCount + repeatedBytes))
        .toList();
  }

  /** Returns the divisibility of {@code exchange} within the operator tree {@code node}. */
  public static Divisibility findDivisibility(PlanNode node, PlanNode.Exchange exchange) {
    return switch (node) {
      case PlanNode.Exchange leaf when leaf.equals(exchange) -> Divisibility.PROBE;
      case PlanNode.Filter _,
          PlanNode.Project _,
          PlanNode.Expand _,
          PlanNode.Explode _,
          PlanNode.UserCall _ ->
          findDivisibility(node.inputs().getFirst(), exchange);
      case PlanNode.Aggregate aggregate when aggregate.step() == PlanNode.Aggregate.Step.PARTIAL ->
          findDivisibility(aggregate.input(), exchange);
      case PlanNode.PartitionTopN top when top.partial() -> findDivisibility(top.input(), exchange);
      case PlanNode.Join join -> {
        boolean splitsBuild =
            join.joinType() != JoinType.MARK
                && join.joinType().swapInputs().allowsBroadcast()
                && findDivisibility(join.build(), exchange) != Divisibility.NONE;
        yield splitsBuild
            ? Divisibility.SPLITTABLE
            : join.joinType().allowsBroadcast()
                ? findDivisibility(join.probe(), exchange)
                : Divisibility.NONE;
      }
      default -> Divisibility.NONE;
    };
  }
}
