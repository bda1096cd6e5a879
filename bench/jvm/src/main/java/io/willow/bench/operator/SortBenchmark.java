package io.willow.bench.operator;

import io.willow.bench.EventColumns;
import io.willow.bench.RowBenchmark;
import io.willow.exec.sort.PartitionTopNOperator;
import io.willow.exec.sort.RankLimit;
import io.willow.exec.sort.SortOperator;
import io.willow.exec.sort.TopNOperator;
import org.openjdk.jmh.annotations.Benchmark;

/** Nanoseconds per input row of sort and per-partition top-N, from batches to batches. */
public class SortBenchmark extends RowBenchmark {

  @Benchmark
  public long sortRows() {
    return countOutputRows(
        (context, source) ->
            new SortOperator(context, source, events.getTypes(), EventColumns.KEY_AND_TIME));
  }

  @Benchmark
  public long keepTopThousand() {
    return countOutputRows(
        (context, source) ->
            new TopNOperator(
                context, source, events.getTypes(), EventColumns.KEY_AND_TIME, 1000, 0));
  }

  @Benchmark
  public long keepFirstOfEachPartition() {
    RankLimit rankLimit = new RankLimit(RankLimit.Kind.ROW_NUMBER, 1, 1);
    return countOutputRows(
        (context, source) ->
            new PartitionTopNOperator(
                context, source, events.getTypes(), EventColumns.KEY_AND_TIME, rankLimit, false));
  }
}
