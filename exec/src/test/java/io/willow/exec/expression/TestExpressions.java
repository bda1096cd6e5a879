package io.willow.exec.expression;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import java.util.List;

/** Shorthand for building expressions. */
public final class TestExpressions {
  private TestExpressions() {}

  public static Expression column(int index, DataType type) {
    return new ColumnReference(index, type);
  }

  public static Literal literal(Object value, DataType type) {
    return new Literal(value, type);
  }

  public static Expression call(ScalarFunction function, DataType type, Expression... arguments) {
    return new Call(function, List.of(arguments), type);
  }
}
