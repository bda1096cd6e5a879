package io.willow.bench.operator;

import static io.willow.bench.EventColumns.ID_COLUMN;
import static io.willow.bench.EventColumns.KEY_COLUMN;
import static io.willow.bench.EventColumns.TIME_COLUMN;

import io.willow.bench.RowBenchmark;
import io.willow.columnar.DataType;
import io.willow.exec.Operator;
import io.willow.exec.aggregate.HashAggregateOperator;
import io.willow.exec.join.HashJoinOperator;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.node.JoinType;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.PlanNode.Aggregate.Step;
import java.util.List;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;

/** Nanoseconds per input row of hash aggregation, and per probe row of hash join with its build. */
public class HashBenchmark extends RowBenchmark {

  @Benchmark
  public long aggregateWithoutKeys() {
    return aggregateRows(List.of(), Step.SINGLE);
  }

  @Benchmark
  public long aggregateByKey() {
    return aggregateRows(List.of(KEY_COLUMN), Step.SINGLE);
  }

  @Benchmark
  public long aggregateUniqueKeysPartially() {
    return aggregateRows(List.of(TIME_COLUMN), Step.PARTIAL);
  }

  @Benchmark
  public long joinOnDenseKey() {
    return joinWithSelf(ID_COLUMN, JoinType.INNER, List.of(1, 3));
  }

  @Benchmark
  public long joinOnSparseKey() {
    return joinWithSelf(TIME_COLUMN, JoinType.INNER, List.of(1, 3));
  }

  /** An inner join would be quadratic in the hot key. */
  @Benchmark
  public long semiJoinOnKey() {
    return joinWithSelf(KEY_COLUMN, JoinType.PROBE_SEMI, List.of(1));
  }

  private long aggregateRows(List<Integer> keys, Step step) {
    List<Expression.ColumnReference> id =
        List.of(new Expression.ColumnReference(ID_COLUMN, DataType.BIGINT));
    List<AggregateCall> calls =
        Stream.of(AggregateFunction.COUNT, AggregateFunction.SUM, AggregateFunction.MAX)
            .map(function -> new AggregateCall(function, id, AggregateCall.NO_FILTER))
            .toList();
    PlanNode.Aggregate node = new PlanNode.Aggregate(createInputNode(), keys, calls, step);
    return countOutputRows((context, source) -> new HashAggregateOperator(context, source, node));
  }

  private long joinWithSelf(int keyColumn, JoinType type, List<Integer> outputColumns) {
    List<DataType> types = List.of(events.getTypes().get(keyColumn), DataType.BIGINT);
    PlanNode leaf = new PlanNode.Values(types, List.of());
    PlanNode.Join node =
        new PlanNode.Join(
            type, leaf, leaf, List.of(0), List.of(0), List.of(false), null, outputColumns);
    return countOutputRows(
        (context, source) -> {
          Operator side =
              sink -> source.produce(batch -> sink.push(batch.project(keyColumn, ID_COLUMN)));
          return new HashJoinOperator(context, side, side, node, null);
        });
  }
}
