package io.willow.bench.operator;

import io.willow.bench.EventColumns;
import io.willow.columnar.DataType;
import io.willow.exec.Operator;
import io.willow.exec.aggregate.HashAggregateOperator;
import io.willow.exec.join.HashJoinOperator;
import io.willow.plan.AggregateCall;
import io.willow.plan.AggregateFunction;
import io.willow.plan.Expression;
import io.willow.plan.JoinType;
import io.willow.plan.PlanNode;
import io.willow.plan.PlanNode.Aggregate.Step;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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

/** Nanoseconds per input row of hash aggregation, and per probe row of hash join with its build. */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
@OperationsPerInvocation(HashBenchmark.ROW_COUNT)
@SuppressWarnings("NullAway.Init")
public class HashBenchmark {
  static final int ROW_COUNT = 2_000_000;

  private static final int USER_COLUMN = 0;
  private static final int TIME_COLUMN = 1;
  private static final int ID_COLUMN = 2;

  /** The smaller budget forces partitioning. */
  @Param({"2048", "16"})
  public int budgetMegabytes;

  private Arena arena;
  private EventColumns events;
  private OperatorRunner runner;

  @Setup
  @SuppressWarnings("MustBeClosedChecker") // The teardown method closes the arena.
  public void setUp() throws IOException {
    arena = Arena.ofShared();
    events = new EventColumns(arena, ROW_COUNT, /* skewed= */ true, /* withStrings= */ true);
    runner = new OperatorRunner((long) budgetMegabytes << 20);
  }

  @TearDown
  public void tearDown() throws IOException {
    runner.close();
    arena.close();
  }

  @Benchmark
  public long aggregateWithoutKeys() {
    return aggregateRows(List.of(), Step.SINGLE);
  }

  @Benchmark
  public long aggregateByUser() {
    return aggregateRows(List.of(USER_COLUMN), Step.SINGLE);
  }

  @Benchmark
  public long aggregateByUrl() {
    return aggregateRows(List.of(EventColumns.PAYLOAD_COLUMN), Step.SINGLE);
  }

  @Benchmark
  public long aggregateUniqueKeysPartially() {
    return aggregateRows(List.of(TIME_COLUMN), Step.PARTIAL);
  }

  @Benchmark
  public long joinOnDenseKey() {
    return joinWithSelf(ID_COLUMN);
  }

  @Benchmark
  public long joinOnSparseKey() {
    return joinWithSelf(TIME_COLUMN);
  }

  private long aggregateRows(List<Integer> keys, Step step) {
    List<Expression.ColumnReference> id =
        List.of(new Expression.ColumnReference(ID_COLUMN, DataType.BIGINT));
    List<AggregateCall> calls =
        Stream.of(AggregateFunction.COUNT, AggregateFunction.SUM, AggregateFunction.MAX)
            .map(function -> new AggregateCall(function, id, AggregateCall.NO_FILTER))
            .toList();
    PlanNode.Aggregate node =
        new PlanNode.Aggregate(
            new PlanNode.Values(events.getTypes(), List.of()), keys, calls, step);
    return runner.countOutputRows(
        context -> new HashAggregateOperator(context, events.createSource(context.task()), node));
  }

  private long joinWithSelf(int keyColumn) {
    List<DataType> types = List.of(events.getTypes().get(keyColumn), DataType.BIGINT);
    PlanNode leaf = new PlanNode.Values(types, List.of());
    PlanNode.Join node =
        new PlanNode.Join(
            JoinType.INNER,
            leaf,
            leaf,
            List.of(0),
            List.of(0),
            List.of(false),
            null,
            List.of(1, 3));
    return runner.countOutputRows(
        context -> {
          Operator source = events.createSource(context.task());
          Operator side =
              sink -> source.produce(batch -> sink.push(batch.project(keyColumn, USER_COLUMN)));
          return new HashJoinOperator(context, side, side, node, null);
        });
  }
}
