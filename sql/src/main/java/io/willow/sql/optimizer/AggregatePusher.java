package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.findColumns;

import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.JoinType;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.MeasureSplit;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates the input of a join that supplies all measures, by its join and grouping columns. The
 * join then processes groups instead of rows, and a hot key is one row.
 */
record AggregatePusher(ColumnAllocator allocator, Estimator estimator) {
  private static final double MIN_ROWS_PER_GROUP = 4;

  /** Probing a smaller table, which stays in the CPU cache, is cheaper than aggregating. */
  private static final double MIN_OPPOSITE_ROWS = 50_000;

  Relation pushAggregates(Relation relation) {
    if (relation instanceof Aggregate aggregate
        && MeasureSplit.canSplit(aggregate.measures().values())) {
      Project project =
          aggregate.input() instanceof Project below
              ? below
              : Project.create(aggregate.input(), aggregate.input().columns(), Map.of());
      if (project.input() instanceof Join join
          && (join.type() == JoinType.INNER || join.type() == JoinType.PROBE_OUTER)) {
        for (JoinInput input : JoinInput.listInputs(join)) {
          if (pushIntoInput(aggregate, project, input) instanceof Relation rewritten) {
            return rewritten;
          }
        }
      }
    }
    return relation.mapInputs(this::pushAggregates);
  }

  private @Nullable Relation pushIntoInput(Aggregate aggregate, Project project, JoinInput input) {
    Relation source = input.getRelation();
    Relation opposite = input.getOpposite().getRelation();
    SequencedMap<ColumnReference, Expression> arguments =
        selectAssignments(
            project, aggregate.measures().values().stream().flatMap(Measure::streamColumns));
    SequencedMap<ColumnReference, Expression> upperValues =
        selectAssignments(project, aggregate.keys().stream());
    List<ColumnReference> keys =
        Lists.filter(
            source.columns(),
            findColumns(
                    Stream.concat(input.join().streamExpressions(), upperValues.values().stream()))
                ::contains);
    if (keys.isEmpty()
        || !arguments.values().stream().allMatch(input::canEvaluate)
        || estimator.estimateRows(opposite) < MIN_OPPOSITE_ROWS
        || Math.min(estimator.estimateRows(source), estimator.estimateRows(input.join()))
            < MIN_ROWS_PER_GROUP * estimator.estimateDistinctCount(source, keys)) {
      return null;
    }
    MeasureSplit split = MeasureSplit.create(aggregate.measures(), allocator);
    // A row that the join pads with NULLs counts once in COUNT(*).
    split
        .lower()
        .forEach(
            (partial, measure) ->
                upperValues.put(
                    partial,
                    input.isNullPadded() && measure.streamColumns().findAny().isEmpty()
                        ? createCall(ScalarFunction.COALESCE, partial, Expressions.createLong(1))
                        : partial));
    Join join =
        input.replaceRelation(split.aggregateParts(Project.create(source, keys, arguments), keys));
    return split.combineResults(
        new Project(join.mapInputs(this::pushAggregates), upperValues), aggregate.keys());
  }

  private static SequencedMap<ColumnReference, Expression> selectAssignments(
      Project project, Stream<ColumnReference> columns) {
    SequencedMap<ColumnReference, Expression> assignments =
        new LinkedHashMap<>(project.assignments());
    assignments.keySet().retainAll(findColumns(columns));
    return assignments;
  }
}
