package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.findColumns;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Relation;
import io.willow.sql.syntax.ExpressionNode;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the columns that derive from the job's start time. That time is bound as a literal, so only
 * the text of a select item reveals it.
 */
final class ClockColumns {
  private static final Pattern CLOCK_FUNCTION =
      Pattern.compile("(?i)now|curdate|current_date|(current_|local|unix_)timestamp");

  private static final Pattern CLOCK_KEYWORD = Pattern.compile("(?i)current_(date|timestamp)");

  private ClockColumns() {}

  static boolean readsClock(ExpressionNode item) {
    return item.streamOwnNodes()
        .anyMatch(
            node ->
                switch (node) {
                  case ExpressionNode.FunctionCall call ->
                      call.arguments().isEmpty() && CLOCK_FUNCTION.matcher(call.name()).matches();
                  case ExpressionNode.ColumnName name ->
                      name.isSimple() && CLOCK_KEYWORD.matcher(name.parts().getFirst()).matches();
                  default -> false;
                });
  }

  /** Returns the marked columns, and those that {@code relation} computes from them. */
  static Set<ColumnReference> listColumns(Relation relation, ColumnAllocator allocator) {
    Set<ColumnReference> columns = new HashSet<>(allocator.getClockColumns());
    if (!columns.isEmpty()) {
      addDerivedColumns(relation, columns);
    }
    return columns;
  }

  private static void addDerivedColumns(Relation relation, Set<ColumnReference> columns) {
    relation.inputs().forEach(input -> addDerivedColumns(input, columns));
    switch (relation) {
      case Relation.Project project ->
          project
              .assignments()
              .forEach((output, value) -> addOutput(output, Stream.of(value), columns));
      case Relation.Aggregate aggregate ->
          aggregate
              .measures()
              .forEach((output, measure) -> addOutput(output, measure.streamColumns(), columns));
      case Relation.Window window ->
          addOutput(window.output(), window.operands().stream(), columns);
      case Relation.Explode explode ->
          explode
              .outputs()
              .forEach(output -> addOutput(output, Stream.of(explode.collection()), columns));
      case Relation.Expand expand -> {
        for (List<Expression> projection : expand.projections()) {
          for (int index = 0; index < projection.size(); index++) {
            addOutput(expand.columns().get(index), Stream.of(projection.get(index)), columns);
          }
        }
      }
      default -> {}
    }
  }

  private static void addOutput(
      ColumnReference output, Stream<? extends Expression> inputs, Set<ColumnReference> columns) {
    if (!Collections.disjoint(columns, findColumns(inputs))) {
      columns.add(output);
    }
  }
}
