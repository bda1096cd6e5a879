package io.willow.bench.operator;

import io.willow.bench.EventColumns;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.sort.PartitionTopNOperator;
import io.willow.exec.sort.RankLimit;
import io.willow.exec.sort.SortOperator;
import io.willow.exec.sort.TopNOperator;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** Nanoseconds per input row of sort and per-partition top-N, from batches to batches. */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
@OperationsPerInvocation(SortBenchmark.ROW_COUNT)
@SuppressWarnings("NullAway.Init")
public class SortBenchmark {
  static final int ROW_COUNT = 2_000_000;

  /** Narrow rows have 33 bytes and wide rows about 170. */
  public enum Shape {
    NARROW_UNIFORM,
    NARROW_SKEWED,
    WIDE_SKEWED,
    WIDE_STRING_KEY
  }

  @Param public Shape shape;

  /** The smaller budget forces runs and a merge. */
  @Param({"2048", "16"})
  public int budgetMegabytes;

  private Arena arena;
  private EventColumns events;
  private OperatorRunner runner;

  @Setup
  @SuppressWarnings("MustBeClosedChecker") // The teardown method closes the arena.
  public void setUp() throws IOException {
    arena = Arena.ofShared();
    events =
        new EventColumns(
            arena,
            ROW_COUNT,
            shape != Shape.NARROW_UNIFORM,
            shape == Shape.WIDE_SKEWED || shape == Shape.WIDE_STRING_KEY);
    runner = new OperatorRunner((long) budgetMegabytes << 20);
  }

  @TearDown
  public void tearDown() throws IOException {
    runner.close();
    arena.close();
  }

  @Benchmark
  public long sortRows() {
    return runner.countOutputRows(
        context ->
            new SortOperator(
                context, events.createSource(context.task()), events.getTypes(), getKeys()));
  }

  @Benchmark
  public long keepTopThousand() {
    return runner.countOutputRows(
        context ->
            new TopNOperator(
                context,
                events.createSource(context.task()),
                events.getTypes(),
                getKeys(),
                1000,
                0));
  }

  @Benchmark
  public long keepFirstOfEachPartition() {
    RankLimit rankLimit = new RankLimit(RankLimit.Kind.ROW_NUMBER, 1, 1);
    return runner.countOutputRows(
        context ->
            new PartitionTopNOperator(
                context,
                events.createSource(context.task()),
                events.getTypes(),
                getKeys(),
                rankLimit,
                false));
  }

  private List<SortColumn> getKeys() {
    return shape == Shape.WIDE_STRING_KEY
        ? List.of(SortColumn.ascending(EventColumns.PAYLOAD_COLUMN))
        : EventColumns.USER_AND_TIME;
  }
}
