package io.willow.bench.operator;

import io.willow.bench.EventColumns;
import io.willow.bench.RowBenchmark;
import io.willow.columnar.DataType;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.window.WindowOperator;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.WindowCall;
import io.willow.plan.expression.WindowCall.Bound;
import io.willow.plan.expression.WindowCall.BoundKind;
import io.willow.plan.expression.WindowCall.Frame;
import io.willow.plan.expression.WindowCall.Function;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.node.PlanNode;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** Nanoseconds per row of one window function over partitions that are already sorted. */
@SuppressWarnings("NullAway.Init")
public class WindowBenchmark extends RowBenchmark {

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

  @Setup
  public void sortEvents() {
    events.sortKeys();
  }

  @Benchmark
  public long evaluateCall() {
    PlanNode.Window node =
        new PlanNode.Window(
            createInputNode(), List.of(0), List.of(SortColumn.ascending(2)), List.of(createCall()));
    return countOutputRows((context, source) -> new WindowOperator(context, source, node));
  }

  private WindowCall createCall() {
    Frame running = createFrame(BoundKind.UNBOUNDED_PRECEDING, 0, BoundKind.CURRENT_ROW);
    return switch (call) {
      case LAG, LEAD ->
          new WindowCall(
              Function.valueOf(call.name()),
              List.of(EventColumns.ID_COLUMN),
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
            List.of(new Expression.ColumnReference(EventColumns.ID_COLUMN, DataType.BIGINT)),
            AggregateCall.NO_FILTER);
    return new WindowCall(
        Function.AGGREGATE, List.of(), 0, aggregate, false, frame, aggregate.type());
  }

  private static Frame createFrame(BoundKind start, long offset, BoundKind end) {
    return new Frame(true, new Bound(start, offset, -1), new Bound(end, 0, -1));
  }
}
