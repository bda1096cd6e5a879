package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import java.util.List;

/**
 * Binds comparisons, whose implicit casts differ from those of other functions outside ANSI mode.
 */
public final class Comparisons {
  private Comparisons() {}

  static Expression createComparison(ScalarFunction function, Expression left, Expression right) {
    return createCall(
        function,
        normalizeKey(convertOperand(Arithmetic.narrowLiteral(left, right), right.type())),
        normalizeKey(convertOperand(Arithmetic.narrowLiteral(right, left), left.type())));
  }

  /** Like {@link #createComparison}, but a CHAR column ignores trailing spaces. */
  static Expression createPaddedComparison(
      ScalarFunction function, List<Expression> values, Environment environment) {
    List<Expression> operands = ColumnValues.padComparands(values, environment.allocator());
    return createComparison(function, operands.getFirst(), operands.getLast());
  }

  /**
   * Prepares a value to be compared, grouped or sorted: operators compare nested values as bytes.
   */
  public static Expression normalizeKey(Expression value) {
    boolean isNormalized =
        value instanceof Call call && call.function() == ScalarFunction.NORMALIZE_ZEROS;
    return !isNormalized
            && value.type().isNested()
            && value.type().containsType(DataType::isFloatingPoint)
        ? createCall(ScalarFunction.NORMALIZE_ZEROS, value)
        : value;
  }

  private static Expression convertOperand(Expression operand, DataType otherType) {
    boolean isString = operand.type().equals(DataType.VARCHAR);
    if (isString && otherType.isInterval()) {
      return createCast(operand, otherType);
    }
    if (Dialect.getCurrent().isAnsi() || otherType.isNested()) {
      return operand;
    }
    if (isString || (operand.type().equals(DataType.BOOLEAN) && otherType.isNumeric())) {
      return createCast(operand, otherType.scale() > 0 ? DataType.DOUBLE : otherType);
    }
    return operand;
  }

  static Expression createNullIf(List<Expression> arguments) {
    Errors.checkArgumentCount("nullif", arguments, 2, 2);
    Expression value = arguments.getFirst();
    return Operators.createCase(
        List.of(createComparison(ScalarFunction.EQUAL, value, arguments.getLast())),
        List.of(Expressions.UNTYPED_NULL, value));
  }
}
