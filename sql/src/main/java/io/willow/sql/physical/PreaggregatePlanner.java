package io.willow.sql.physical;

import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.substitute;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.PhysicalType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.PlanNode.Aggregate.Step;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation.Preaggregate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Plans a preaggregation as partial steps only, also after its shuffle. So it never spills, and the
 * hot partition of a join above it can still be divided among tasks.
 */
record PreaggregatePlanner(FragmentPlanner planner, Preaggregate groups) {
  Fragment planGroups(Set<ColumnReference> required) {
    List<Measure> measures =
        Lists.filter(
            groups.intermediates().keySet(),
            measure -> listIntermediates(measure).stream().anyMatch(required::contains));
    List<ColumnReference> outputs =
        Lists.concat(
            groups.keys(),
            measures.stream().flatMap(measure -> listIntermediates(measure).stream()).toList());
    Fragment parts =
        addPartialStep(
            planner.planRelation(
                groups.input(),
                findColumns(
                    Stream.concat(
                        groups.keys().stream(),
                        measures.stream().flatMap(Measure::streamColumns)))),
            measures,
            outputs);
    if (groups.partitionKeys().isEmpty() || parts.distribution().colocates(groups.keys())) {
      return parts;
    }
    return addPartialStep(
        planner.stages().partitionRows(parts, groups.partitionKeys()),
        Lists.map(measures, measure -> measure.createMerger(listIntermediates(measure))),
        outputs);
  }

  private List<ColumnReference> listIntermediates(Measure measure) {
    return requireNonNull(groups.intermediates().get(measure));
  }

  private Fragment addPartialStep(
      Fragment input, List<Measure> measures, List<ColumnReference> outputs) {
    Fragment parts =
        new Fragment(
            new PlanNode.Aggregate(
                input.node(),
                input.getIndexes(groups.keys()),
                Lists.map(measures, measure -> measure.toCall(input.columns())),
                Step.PARTIAL),
            outputs,
            input.distribution().renameColumns(groups.keys(), groups.keys()));
    return parts.addProjection(outputs, completeMaximums(measures, outputs));
  }

  /** Beside a MIN of the same strings, a partial step may leave the intermediate of MAX NULL. */
  private List<Expression> completeMaximums(List<Measure> measures, List<ColumnReference> outputs) {
    Map<Expression, Expression> replacements = new HashMap<>();
    for (Measure measure : measures) {
      Measure minimum =
          new Measure(
              AggregateFunction.MIN, measure.arguments(), measure.filter(), false, List.of());
      if (measure.function() == AggregateFunction.MAX
          && measure.getType().physicalType() == PhysicalType.VIEW
          && measures.contains(minimum)) {
        ColumnReference maximum = listIntermediates(measure).getFirst();
        replacements.put(
            maximum,
            Expressions.createOperation(
                ScalarFunction.COALESCE, maximum, listIntermediates(minimum).getFirst()));
      }
    }
    return Lists.map(outputs, output -> substitute(output, replacements));
  }
}
