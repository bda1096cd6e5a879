package io.willow.exec.aggregate;

import io.willow.columnar.DataType;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.node.PlanNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One pass of an aggregation: over the operator's input, or over a spilled partition. */
record Aggregation(
    PlanNode.Aggregate.Step step,
    List<Integer> keyColumns,
    List<DataType> keyTypes,
    List<AggregateCall> calls) {
  static Aggregation of(PlanNode.Aggregate node) {
    List<DataType> keyTypes = node.types().subList(0, node.keys().size());
    return new Aggregation(node.step(), node.keys(), keyTypes, node.calls());
  }

  /** Returns the pass that turns this aggregation's intermediates into results. */
  Aggregation toFinalStep() {
    List<Integer> leadingColumns = IntStream.range(0, keyTypes.size()).boxed().toList();
    return new Aggregation(PlanNode.Aggregate.Step.FINAL, leadingColumns, keyTypes, calls);
  }

  boolean isPartial() {
    return step == PlanNode.Aggregate.Step.PARTIAL;
  }

  boolean isInputIntermediate() {
    return step == PlanNode.Aggregate.Step.FINAL;
  }

  /** Returns the key types followed by each call's intermediate types. */
  List<DataType> getIntermediateTypes() {
    return Stream.concat(
            keyTypes.stream(), calls.stream().flatMap(call -> call.getIntermediateTypes().stream()))
        .toList();
  }
}
