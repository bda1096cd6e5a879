package io.willow.sql.logical;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.ScalarFunction;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A join condition that compares an expression over the left input with one over the right. */
public record Equality(Expression left, Expression right, boolean nullSafe) {
  public static Optional<Equality> match(
      Expression conjunct, Collection<ColumnReference> leftColumns) {
    if (conjunct instanceof Call call
        && (call.function() == ScalarFunction.EQUAL
            || call.function() == ScalarFunction.IS_NOT_DISTINCT_FROM)) {
      for (List<Expression> sides : List.of(call.arguments(), call.arguments().reversed())) {
        Set<ColumnReference> first = Expressions.findColumns(sides.getFirst());
        Set<ColumnReference> second = Expressions.findColumns(sides.getLast());
        if (!first.isEmpty()
            && !second.isEmpty()
            && leftColumns.containsAll(first)
            && second.stream().noneMatch(leftColumns::contains)) {
          return Optional.of(
              new Equality(
                  sides.getFirst(), sides.getLast(), call.function() != ScalarFunction.EQUAL));
        }
      }
    }
    return Optional.empty();
  }

  /** Returns a null-safe equality of each new column in {@code copies} with its value. */
  public static List<Expression> equateCopies(Map<ColumnReference, Expression> copies) {
    return Lists.map(
        copies.entrySet(),
        copy -> new Equality(copy.getValue(), copy.getKey(), true).toExpression());
  }

  public Expression toExpression() {
    return Expressions.createCall(
        nullSafe ? ScalarFunction.IS_NOT_DISTINCT_FROM : ScalarFunction.EQUAL, left, right);
  }
}
