package io.willow.sql.physical;

import io.willow.plan.AggregateCall;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.PlanNode;
import io.willow.plan.PlanNode.Aggregate.Step;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Aggregates in place if the input's partitioning allows it, and else on both sides of a shuffle.
 */
final class AggregatePlanner {
  private static final int MIN_DEDUPLICATED_PROJECTION_COUNT = 3;

  private final FragmentPlanner planner;
  private final Relation input;
  private final List<ColumnReference> keys;
  private final List<ColumnReference> results;
  private final List<Measure> measures;

  AggregatePlanner(FragmentPlanner planner, Aggregate aggregate, Set<ColumnReference> required) {
    this.planner = planner;
    this.input = aggregate.input();
    this.keys = aggregate.keys();
    this.results = Lists.filter(aggregate.measures().keySet(), required::contains);
    this.measures = Lists.map(results, aggregate.measures()::get);
  }

  Fragment planAggregate() {
    List<ColumnReference> outputs = Lists.concat(keys, results);
    if (outputs.isEmpty()) {
      return planner.planRelation(Relation.Values.SINGLE_ROW, Set.of());
    }
    if (measures.stream().anyMatch(measure -> measure.function().isCollection())) {
      return new SortedAggregatePlanner(planner, input, keys, results, measures).planAggregate();
    }
    List<ColumnReference> layout =
        Stream.concat(keys.stream(), measures.stream().flatMap(Measure::streamColumns))
            .distinct()
            .toList();
    List<Integer> keyIndexes = IntStream.range(0, keys.size()).boxed().toList();
    List<AggregateCall> calls = Lists.map(measures, measure -> measure.toCall(layout));
    List<Fragment> branches = planner.planBranches(input, layout);
    if (calls.isEmpty()) {
      branches =
          Lists.map(
              branches,
              branch -> branch.withNode(deduplicateBeforeExpand(branch.node()), List.of()));
    }
    if (branches.size() == 1 && branches.getFirst().distribution().colocates(keys)) {
      return new Fragment(
          new PlanNode.Aggregate(branches.getFirst().node(), keyIndexes, calls, Step.SINGLE),
          outputs,
          branches.getFirst().distribution());
    }
    List<ColumnReference> partialColumns =
        Lists.concat(
            keys,
            calls.stream()
                .flatMap(call -> call.getIntermediateTypes().stream())
                .map(planner.allocator()::createColumn)
                .toList());
    Fragment partials =
        FragmentPlanner.createUnion(
            Lists.map(
                branches,
                branch ->
                    planner
                        .stages()
                        .partitionRows(
                            new Fragment(
                                new PlanNode.Aggregate(
                                    branch.node(), keyIndexes, calls, Step.PARTIAL),
                                partialColumns,
                                branch.distribution()),
                            keys)));
    return new Fragment(
        new PlanNode.Aggregate(partials.node(), keyIndexes, calls, Step.FINAL),
        outputs,
        partials.distribution());
  }

  /** Duplicates that a task removes before grouping sets multiply them are looked up only once. */
  private static PlanNode deduplicateBeforeExpand(PlanNode node) {
    return switch (node) {
      case PlanNode.Project _ -> node.mapInputs(AggregatePlanner::deduplicateBeforeExpand);
      case PlanNode.Expand expand
          when expand.projections().size() >= MIN_DEDUPLICATED_PROJECTION_COUNT
              && !expand.input().types().isEmpty()
              && expand.input().types().stream()
                  .noneMatch(type -> type.isFloatingPoint() || type.isNested()) ->
          expand.mapInputs(
              rows ->
                  new PlanNode.Aggregate(
                      rows,
                      IntStream.range(0, rows.types().size()).boxed().toList(),
                      List.of(),
                      Step.PARTIAL));
      default -> node;
    };
  }
}
