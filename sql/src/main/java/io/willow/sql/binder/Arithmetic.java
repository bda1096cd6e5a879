package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.Literal;
import io.willow.plan.ScalarFunction;
import io.willow.plan.TypeCoercion;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import java.math.BigDecimal;
import java.util.List;

/** Types arithmetic by the rules of Spark SQL in ANSI mode. */
final class Arithmetic {
  /** A result wider than 38 digits gives up fractional digits, but keeps at least this many. */
  private static final int MIN_ADJUSTED_SCALE = 6;

  private Arithmetic() {}

  static Expression createOperation(ScalarFunction function, Expression left, Expression right) {
    if (DateArithmetic.findOperation(function, left, right) instanceof Expression operation) {
      return operation;
    }
    DataType commonType = Expressions.findCommonType(List.of(left, right));
    if (!commonType.isNumeric()) {
      throw Errors.createInvalid("Cannot apply " + function + " to " + commonType);
    }
    if (commonType.isDecimal()) {
      List<Expression> operands = List.of(castToDecimal(left), castToDecimal(right));
      return Expressions.createTypedCall(
          function,
          operands,
          getDecimalResultType(function, operands.getFirst().type(), operands.getLast().type()));
    }
    DataType type = function == ScalarFunction.DIVIDE ? DataType.DOUBLE : commonType;
    return Expressions.createTypedCall(
        function, List.of(createCast(left, type), createCast(right, type)), type);
  }

  static Expression createNullOnOverflow(
      ScalarFunction function, Expression left, Expression right) {
    Expression operation = createOperation(function, left, right);
    DataType type = operation.type();

    if (type.isInteger()) {
      List<Expression> operands = List.of(createCast(left, type), createCast(right, type));
      return new Call(
          ScalarFunction.TRY_CAST,
          List.of(
              new Call(function, operands, DataType.decimal(DataType.MAX_DECIMAL_PRECISION, 0))),
          type);
    }
    if (!type.isNumeric() || type.precision() == DataType.MAX_DECIMAL_PRECISION) {
      throw Errors.createUnsupported("TRY_" + function + " with a result of type " + type);
    }
    return operation;
  }

  /** Binds {@code pmod}, which has the type of {@code %}. */
  static Expression createPositiveModulo(Expression left, Expression right) {
    List<Expression> operands = List.of(left, right);
    DataType commonType = Expressions.findCommonType(operands);
    Expression result =
        createCall(
            ScalarFunction.PMOD, Lists.map(operands, operand -> createCast(operand, commonType)));
    return createCast(result, createOperation(ScalarFunction.MODULO, left, right).type());
  }

  /** {@code function} is DIVIDE or MODULO. An overflow also gives NULL. */
  static Expression createNullOnZeroDivisor(
      ScalarFunction function, Expression left, Expression right) {
    Expression divisor =
        right.type().isNumeric()
            ? right
            : createCast(
                right,
                Interval.find(left) == null
                    ? Expressions.findCommonType(List.of(left, right))
                    : DataType.DOUBLE);
    Expression operation =
        createOperation(
            function, left, createCall(ScalarFunction.NULLIF, divisor, createInteger(0)));
    return operation instanceof Call division
            && division.function() == ScalarFunction.DIVIDE
            && division.type().isDecimal()
        ? new Call(ScalarFunction.TRY_DIVIDE, division.arguments(), division.type())
        : operation;
  }

  static Expression createIntegerDivision(Expression left, Expression right) {
    if (Interval.find(left) != null && Interval.find(right) != null) {
      List<Expression> amounts = Interval.toComparables(List.of(left, right));
      return createIntegerDivision(amounts.getFirst(), amounts.getLast());
    }
    DataType commonType = Expressions.findCommonType(List.of(left, right));
    if (commonType.isDecimal()) {
      return createCast(
          createOperation(
              ScalarFunction.DIVIDE,
              createOperation(
                  ScalarFunction.SUBTRACT,
                  left,
                  createOperation(ScalarFunction.MODULO, left, right)),
              right),
          DataType.BIGINT);
    }
    if (!commonType.isInteger()) {
      throw Errors.createInvalid("DIV needs integers or decimals, got " + commonType);
    }
    return Expressions.createTypedCall(
        ScalarFunction.DIVIDE,
        List.of(createCast(left, DataType.BIGINT), createCast(right, DataType.BIGINT)),
        DataType.BIGINT);
  }

  static Expression createRounding(ScalarFunction function, List<Expression> arguments) {
    Errors.checkArgumentCount(function.name(), arguments, 1, 2);
    Expression value =
        arguments.getFirst().type().isNumeric()
            ? arguments.getFirst()
            : createCast(arguments.getFirst(), DataType.DOUBLE);
    int digitCount =
        arguments.size() == 1
            ? 0
            : Math.clamp(FunctionCalls.requireConstantLong(arguments.getLast()), -400, 400);
    DataType type = value.type();
    if (type.isDecimal()) {
      int scale = Math.clamp(digitCount, 0, type.scale());
      type =
          DataType.decimal(
              Math.min(
                  DataType.MAX_DECIMAL_PRECISION,
                  Math.max(type.precision() - type.scale(), -digitCount) + 1 + scale),
              scale);
    }
    Expression rounded = new Call(function, List.of(value, createInteger(digitCount)), type);
    boolean returnsInteger =
        (function == ScalarFunction.FLOOR || function == ScalarFunction.CEIL)
            && arguments.size() == 1
            && !type.isDecimal();
    return returnsInteger ? createCast(rounded, DataType.BIGINT) : rounded;
  }

  /**
   * Beside a decimal, an integer that is written as a literal has only the digits of its value. Any
   * other integer, also a folded one, has those of its type.
   */
  static Expression narrowLiteral(Expression operand, Expression other) {
    return other.type().isDecimal()
            && operand.type().isInteger()
            && operand.type().kind() != TypeKind.TINYINT
            && operand instanceof Literal(Number number, _)
        ? createCast(
            operand, DataType.decimal(BigDecimal.valueOf(number.longValue()).precision(), 0))
        : operand;
  }

  private static Expression castToDecimal(Expression operand) {
    return createCast(operand, TypeCoercion.toDecimalType(requireValue(operand).type()));
  }

  private static DataType getDecimalResultType(
      ScalarFunction function, DataType left, DataType right) {
    int leftDigits = left.precision() - left.scale();
    int rightDigits = right.precision() - right.scale();
    int integerDigits =
        switch (function) {
          case MULTIPLY -> leftDigits + rightDigits + 1;
          case DIVIDE -> leftDigits + right.scale();
          case MODULO -> Math.min(leftDigits, rightDigits);
          default -> Math.max(leftDigits, rightDigits) + 1;
        };
    int scale =
        switch (function) {
          case MULTIPLY -> left.scale() + right.scale();
          case DIVIDE -> Math.max(MIN_ADJUSTED_SCALE, left.scale() + right.precision() + 1);
          default -> Math.max(left.scale(), right.scale());
        };
    return DataType.decimal(
        Math.min(integerDigits + scale, DataType.MAX_DECIMAL_PRECISION),
        Math.min(
            scale, Math.max(DataType.MAX_DECIMAL_PRECISION - integerDigits, MIN_ADJUSTED_SCALE)));
  }
}
