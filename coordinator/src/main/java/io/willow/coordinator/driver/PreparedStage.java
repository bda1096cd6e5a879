package io.willow.coordinator.driver;

import io.willow.plan.ScanSplit;
import io.willow.rpc.control.WorkerInfo;
import io.willow.scheduler.AdaptiveSlicing;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;

/**
 * What a driver needs to know about a stage. The operator tree is opaque to it.
 *
 * @param minimumBytes a task's minimum reservation as a function of the worker's page size
 */
public record PreparedStage(
    int id,
    byte[] encodedStage,
    String description,
    Output output,
    List<Scan> scans,
    List<Exchange> exchanges,
    IntToLongFunction minimumBytes) {
  /** Where a stage's rows go. */
  public enum Output {
    /** Hash or range partitions. */
    PARTITIONED,
    /** One partition: a gather, a broadcast or a query result. */
    SINGLE,
    /** Blocks of the replicated store. */
    TABLE
  }

  /** A scan leaf, whose splits are divided among the tasks. */
  public record Scan(int nodeId, List<ScanSplit> splits) {}

  /** A leaf that reads the output of stage {@code stageId}. */
  public record Exchange(
      int nodeId, int stageId, boolean isBroadcast, AdaptiveSlicing.Divisibility divisibility) {}

  boolean fitsWorker(WorkerInfo worker) {
    return minimumBytes.applyAsLong(worker.pageBytes()) <= worker.maxMinimumBytes();
  }

  /** Returns the estimated decoded size of each split, scan after scan. */
  LongStream getSplitBytes() {
    return scans.stream()
        .flatMap(scan -> scan.splits().stream())
        .mapToLong(ScanSplit::estimatedBytes);
  }
}
