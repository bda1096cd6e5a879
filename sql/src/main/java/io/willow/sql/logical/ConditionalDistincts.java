package io.willow.sql.logical;

import static java.util.Objects.requireNonNull;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites {@code count(DISTINCT CASE WHEN c THEN x END)} as {@code count(DISTINCT x) FILTER (WHERE
 * c)} where several measures have the same {@code x}. They then share one removal of duplicates.
 */
final class ConditionalDistincts {
  /** {@code condition} is null for an argument that is just {@code value}. */
  private record Argument(@Nullable Expression condition, Expression value) {}

  private ConditionalDistincts() {}

  static Aggregate shareArguments(Aggregate aggregate, ColumnAllocator allocator) {
    if (!(aggregate.input() instanceof Project project)) {
      return aggregate;
    }
    Map<ColumnReference, Argument> arguments = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (output, measure) -> {
              if (measure.distinct()
                  && measure.filter() == null
                  && measure.arguments().size() == 1) {
                arguments.put(
                    output,
                    splitArgument(
                        requireNonNull(project.assignments().get(measure.arguments().getFirst()))));
              }
            });
    List<Expression> values = Lists.map(arguments.values(), Argument::value);
    SequencedMap<ColumnReference, Expression> assignments =
        new LinkedHashMap<>(project.assignments());
    SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>(aggregate.measures());
    Map<Expression, ColumnReference> columns = new HashMap<>();
    assignments.forEach((column, value) -> columns.putIfAbsent(value, column));
    Function<Expression, ColumnReference> assign =
        value -> {
          ColumnReference column =
              columns.computeIfAbsent(value, _ -> allocator.createColumn(value.type()));
          assignments.put(column, value);
          return column;
        };
    arguments.forEach(
        (output, argument) -> {
          if (argument.condition != null && Collections.frequency(values, argument.value) > 1) {
            measures.put(
                output,
                new Measure(
                    requireNonNull(measures.get(output)).function(),
                    List.of(assign.apply(argument.value)),
                    assign.apply(argument.condition),
                    true,
                    List.of()));
          }
        });
    return new Aggregate(new Project(project.input(), assignments), aggregate.keys(), measures);
  }

  private static Argument splitArgument(Expression expression) {
    if (expression instanceof Call(ScalarFunction function, List<Expression> operands, _)
        && (function == ScalarFunction.CASE || function == ScalarFunction.IF)
        && operands.size() == 3
        // Another value could fail in the rows that the condition excludes.
        && operands.get(1) instanceof ColumnReference
        && operands.getLast() instanceof Literal otherwise
        && otherwise.value() == null) {
      return new Argument(operands.getFirst(), operands.get(1));
    }
    return new Argument(null, expression);
  }
}
