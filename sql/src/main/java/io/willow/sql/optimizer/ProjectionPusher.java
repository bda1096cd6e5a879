package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.substitute;

import io.willow.columnar.PhysicalType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** Evaluates expressions such as {@code length(url)} below joins, which then move no strings. */
record ProjectionPusher(ColumnAllocator allocator, Estimator estimator) {
  /** Below a join that keeps fewer rows, most evaluations would be wasted. */
  private static final double MIN_KEPT_FRACTION = 0.1;

  Relation pushProjections(Relation relation) {
    Relation rewritten = relation;
    for (boolean isLeft : List.of(true, false)) {
      if (rewritten instanceof Project project && project.input() instanceof Join join) {
        rewritten = pushIntoInput(project, new JoinInput(join, isLeft));
      }
    }
    return rewritten.mapInputs(this::pushProjections);
  }

  private Relation pushIntoInput(Project project, JoinInput input) {
    List<Expression> calls =
        project
            .streamExpressions()
            .flatMap(value -> findNarrowingCalls(value, input))
            .distinct()
            .toList();
    if (calls.isEmpty()
        || estimator.estimateRows(input.join())
            < MIN_KEPT_FRACTION * estimator.estimateRows(input.getRelation())) {
      return project;
    }
    Map<ColumnReference, Expression> pushed = new LinkedHashMap<>();
    Map<Expression, ColumnReference> replacements = new HashMap<>();
    calls.forEach(call -> replacements.put(call, allocator.assignColumn(call, pushed)));
    SequencedMap<ColumnReference, Expression> assignments =
        new LinkedHashMap<>(project.assignments());
    assignments.replaceAll((_, value) -> substitute(value, replacements));
    return new Project(
        input.replaceRelation(Project.appendColumns(input.getRelation(), pushed)), assignments);
  }

  private static Stream<Expression> findNarrowingCalls(Expression expression, JoinInput input) {
    if (!(expression instanceof Call call)
        || findColumns(call).stream().noneMatch(ProjectionPusher::isVariableWidth)) {
      return Stream.empty();
    }
    return !isVariableWidth(call) && input.canEvaluate(call)
        ? Stream.of(call)
        : call.arguments().stream().flatMap(argument -> findNarrowingCalls(argument, input));
  }

  private static boolean isVariableWidth(Expression expression) {
    return expression.type().physicalType() == PhysicalType.VIEW;
  }
}
