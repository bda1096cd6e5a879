package io.willow.scheduler.simulation;

import io.willow.memory.MemoryCurve;
import io.willow.memory.TaskDemand;
import io.willow.scheduler.AdaptiveSlicing;
import io.willow.scheduler.AdaptiveSlicing.Divisibility;
import io.willow.scheduler.StageSizing;
import io.willow.scheduler.TaskSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * What a stage needed in a run with ample memory.
 *
 * @param scanBytes the decoded size of what it read from tables
 * @param meanTask the mean over its tasks
 * @param memorySpread the fraction by which the memory of tasks with equal input differed at most
 * @param minimumBytes the minimum reservation of each task
 * @param hasWindow whether it computes a window, whose hot partition a fallback plan can split
 */
public record StageModel(
    long scanBytes,
    List<ExchangeModel> exchanges,
    MeasuredTask meanTask,
    double memorySpread,
    long minimumBytes,
    boolean hasWindow) {
  private static final long SPLIT_BYTES = 4L << 20;
  private static final int MAX_SPLIT_COUNT = 100_000;

  // A run with ample memory does not compress. These are typical of the workloads in bench/.
  private static final double NUMERIC_ROW_BYTES = 12;
  private static final double SYMBOL_COMPRESSED_FRACTION = 0.3;
  private static final double MIN_TEXT_ROW_BYTES = 256;
  private static final double TEXT_COMPRESSED_FRACTION = 0.17;

  /** Bounds the fixed costs that are subtracted from the CPU time of very short measured tasks. */
  private static final double MAX_FIXED_FRACTION = 0.75;

  /**
   * A task of the measured run.
   *
   * @param segmentCount the number of map tasks from which it read
   * @param tableBytes the size of the table files that it wrote
   * @param encodedRowBytes the mean size of a row of its shuffle output, without compression
   */
  public record MeasuredTask(
      long inputBytes,
      int segmentCount,
      TaskDemand demand,
      long tableBytes,
      double encodedRowBytes) {
    boolean hasTextOutput() {
      return encodedRowBytes > MIN_TEXT_ROW_BYTES;
    }

    /** Returns the part of the output that compression keeps. The row size stands for its kind. */
    double getCompressedFraction(boolean compressesText, boolean usesSymbolTables) {
      if (hasTextOutput()) {
        return compressesText ? TEXT_COMPRESSED_FRACTION : 1;
      }
      return usesSymbolTables && encodedRowBytes > NUMERIC_ROW_BYTES
          ? 1 - (1 - SYMBOL_COMPRESSED_FRACTION) * (1 - NUMERIC_ROW_BYTES / encodedRowBytes)
          : 1;
    }
  }

  public StageModel scaleCpuTime(double factor) {
    MeasuredTask task =
        new MeasuredTask(
            meanTask.inputBytes,
            meanTask.segmentCount,
            meanTask.demand.scaleBy(factor, 1),
            meanTask.tableBytes,
            meanTask.encodedRowBytes);
    return new StageModel(scanBytes, exchanges, task, memorySpread, minimumBytes, hasWindow);
  }

  /** Returns the partitioned inputs. {@code mapCounts} maps a stage index to its task count. */
  List<AdaptiveSlicing.Input> createInputs(
      DataScale scale, int partitionCount, IntUnaryOperator mapCounts) {
    List<AdaptiveSlicing.Input> inputs = new ArrayList<>();
    for (int index = 0; index < exchanges.size(); index++) {
      ExchangeModel exchange = exchanges.get(index);
      int mapCount = mapCounts.applyAsInt(exchange.stageIndex());
      switch (exchange) {
        case ExchangeModel.Broadcast _ -> {}
        case ExchangeModel.Gather gather ->
            inputs.add(
                new AdaptiveSlicing.Input(
                    index, Divisibility.NONE, mapCount, new long[] {gather.bytes()}));
        case ExchangeModel.Shuffle shuffle -> {
          long keyBytes = scale.scaleKeyBytes(shuffle.hotKeyBytes());
          long[] sizes = divideEvenly(scale.scaleBytes(shuffle.bytes()) - keyBytes, partitionCount);
          sizes[0] += keyBytes;
          inputs.add(new AdaptiveSlicing.Input(index, shuffle.divisibility(), mapCount, sizes));
        }
      }
    }
    return inputs;
  }

  /** Cuts the stage as a driver would. */
  List<TaskSlice> createSlices(
      DataScale scale, List<AdaptiveSlicing.Input> inputs, StageSizing sizing) {
    long broadcastBytes =
        exchanges.stream()
            .filter(ExchangeModel.Broadcast.class::isInstance)
            .mapToLong(ExchangeModel::bytes)
            .max()
            .orElse(0);
    long bytes = scale.scaleBytes(scanBytes);
    int splitCount = (int) Math.min(Math.ceilDiv(bytes, SPLIT_BYTES), MAX_SPLIT_COUNT);
    return AdaptiveSlicing.sliceStage(
        divideEvenly(bytes, splitCount), inputs, sizing.withBroadcastBytes(broadcastBytes));
  }

  private static long[] divideEvenly(long bytes, int count) {
    long[] parts = new long[count];
    Arrays.fill(parts, bytes / Math.max(1, count));
    return parts;
  }

  /** Returns the size of {@code slice} relative to the mean measured task. */
  double getSizeRatio(TaskSlice slice) {
    return (slice.inputBytes() + 1.0) / (meanTask.inputBytes + 1);
  }

  /**
   * A reducer's memory grows with its input. A scan's does not, and its partial aggregate and its
   * buffers stay within a fair share of the pool.
   */
  TaskDemand computeDemand(TaskSlice slice, int segmentCount, ClusterModel cluster) {
    TaskDemand measured = meanTask.demand;
    double ratio = getSizeRatio(slice);
    boolean isScan = slice instanceof TaskSlice.Splits;
    MemoryCurve memory =
        MemoryCurve.ofPhases(
            phase -> {
              long stateBytes = Math.max(0, measured.memory().getBytes(phase) - minimumBytes);
              return minimumBytes
                  + (isScan
                      ? Math.min(stateBytes, cluster.getFairShareBytes())
                      : (long) (stateBytes * ratio));
            });
    CostModel costs = cluster.costs();
    double inputNanos =
        measured.cpuNanos()
            - Math.min(
                costs.computeFixedNanos(meanTask.segmentCount),
                MAX_FIXED_FRACTION * measured.cpuNanos());
    return new TaskDemand(
        (long) (inputNanos * ratio * cluster.getCpuFactor() + costs.computeFixedNanos(segmentCount))
            + 1,
        memory,
        measured.spillSlowdown(),
        (long) (measured.outputBytes() * ratio));
  }
}
