package io.willow.bench.operator;

import io.willow.bench.EventColumns;
import io.willow.columnar.DataType;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.window.WindowOperator;
import io.willow.plan.AggregateCall;
import io.willow.plan.AggregateFunction;
import io.willow.plan.Expression;
import io.willow.plan.PlanNode;
import io.willow.plan.WindowCall;
import io.willow.plan.WindowCall.Bound;
import io.willow.plan.WindowCall.BoundKind;
import io.willow.plan.WindowCall.Frame;
import io.willow.plan.WindowCall.Function;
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

/** Nanoseconds per row of one window function over skewed partitions that are already sorted. */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
@OperationsPerInvocation(WindowBenchmark.ROW_COUNT)
@SuppressWarnings("NullAway.Init")
public class WindowBenchmark {
  static final int ROW_COUNT = 2_000_000;

  public enum Call {
    LAG,
    LEAD,
    RUNNING_SUM,
    RUNNING_MAX,
    PARTITION_SUM,
    SLIDING_SUM_7,
    SLIDING_MAX_1000
  }

  @Param public Call call;

  private Arena arena;
  private EventColumns events;
  private OperatorRunner runner;

  @Setup
  @SuppressWarnings("MustBeClosedChecker") // The teardown method closes the arena.
  public void setUp() throws IOException {
    arena = Arena.ofShared();
    events = new EventColumns(arena, ROW_COUNT, true, false);
    events.sortUsers();
    runner = new OperatorRunner(1L << 30);
  }

  @Benchmark
  public long evaluateCall() {
    PlanNode.Window node =
        new PlanNode.Window(
            new PlanNode.Values(events.getTypes(), List.of()),
            List.of(0),
            List.of(SortColumn.ascending(2)),
            List.of(createCall()));
    return runner.countOutputRows(
        context -> new WindowOperator(context, events.createSource(context.task()), node));
  }

  @TearDown
  public void tearDown() throws IOException {
    runner.close();
    arena.close();
  }

  private WindowCall createCall() {
    Frame running = createFrame(BoundKind.UNBOUNDED_PRECEDING, 0, BoundKind.CURRENT_ROW);
    return switch (call) {
      case LAG, LEAD ->
          new WindowCall(
              Function.valueOf(call.name()),
              List.of(EventColumns.PAYLOAD_COLUMN),
              1,
              null,
              false,
              running,
              DataType.BIGINT);
      case RUNNING_SUM -> createAggregate(AggregateFunction.SUM, running);
      case RUNNING_MAX -> createAggregate(AggregateFunction.MAX, running);
      case PARTITION_SUM ->
          createAggregate(
              AggregateFunction.SUM,
              createFrame(BoundKind.UNBOUNDED_PRECEDING, 0, BoundKind.UNBOUNDED_FOLLOWING));
      case SLIDING_SUM_7 ->
          createAggregate(
              AggregateFunction.SUM, createFrame(BoundKind.PRECEDING, 6, BoundKind.CURRENT_ROW));
      case SLIDING_MAX_1000 ->
          createAggregate(
              AggregateFunction.MAX, createFrame(BoundKind.PRECEDING, 999, BoundKind.CURRENT_ROW));
    };
  }

  private static WindowCall createAggregate(AggregateFunction function, Frame frame) {
    AggregateCall aggregate =
        new AggregateCall(
            function,
            List.of(new Expression.ColumnReference(EventColumns.PAYLOAD_COLUMN, DataType.BIGINT)),
            AggregateCall.NO_FILTER);
    return new WindowCall(
        Function.AGGREGATE, List.of(), 0, aggregate, false, frame, aggregate.type());
  }

  private static Frame createFrame(BoundKind start, long offset, BoundKind end) {
    return new Frame(true, new Bound(start, offset, -1), new Bound(end, 0, -1));
  }
}
