package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createTypedCall;
import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.TypeCoercion;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import java.math.BigDecimal;
import java.util.List;

/** Types arithmetic by the rules of Spark SQL. */
final class Arithmetic {
  /** A result wider than 38 digits gives up fractional digits, but keeps at least this many. */
  private static final int MIN_ADJUSTED_SCALE = 6;

  private Arithmetic() {}

  static Expression createOperation(ScalarFunction function, Expression left, Expression right) {
    return DateArithmetic.findOperation(function, left, right) instanceof Expression operation
        ? operation
        : createNumericOperation(function, convertString(left), convertString(right));
  }

  /** In ANSI mode, a string takes the type of the other operand instead. */
  private static Expression convertString(Expression operand) {
    return operand.type().equals(DataType.VARCHAR) && !Dialect.getCurrent().isAnsi()
        ? createCast(operand, DataType.DOUBLE)
        : operand;
  }

  private static Expression createNumericOperation(
      ScalarFunction function, Expression left, Expression right) {
    // One order makes a + b and b + a the same grouping key.
    if ((function == ScalarFunction.ADD || function == ScalarFunction.MULTIPLY)
        && right instanceof ColumnReference second
        && (left instanceof ColumnReference first
            ? first.index() > second.index()
            : left instanceof Literal)) {
      return createNumericOperation(function, /* left= */ right, /* right= */ left);
    }
    DataType commonType = findOperandType(left, right, DataType.DOUBLE);
    if (!commonType.isNumeric()) {
      throw Errors.createInvalid("Cannot apply " + function + " to " + commonType);
    }
    // In Spark, an untyped NULL as the dividend makes the quotient a DOUBLE.
    if (commonType.isDecimal()
        && !(function == ScalarFunction.DIVIDE && Expressions.isVoid(left))) {
      List<Expression> operands =
          Lists.map(
              List.of(left, right),
              operand ->
                  Expressions.isVoid(operand)
                      ? createCast(operand, commonType)
                      : castToDecimal(operand));
      return Expressions.createTypedCall(
          function,
          operands,
          getDecimalResultType(function, operands.getFirst().type(), operands.getLast().type()));
    }
    DataType type = function == ScalarFunction.DIVIDE ? DataType.DOUBLE : commonType;
    return Expressions.createTypedCall(
        function,
        Lists.map(
            List.of(left, right),
            operand ->
                createCast(
                    operand.type().isNumeric() ? operand : createCast(operand, commonType), type)),
        type);
  }

  private static DataType findOperandType(Expression left, Expression right, DataType typeOfNulls) {
    DataType type = Expressions.findCommonType(List.of(left, right));
    return type.equals(DataType.VOID) ? typeOfNulls : type;
  }

  /** Binds {@code try_add} and the like. */
  static Expression createNullOnError(ScalarFunction function, Expression left, Expression right) {
    Expression operation = createOperation(function, left, right);
    // Adding a zero interval gives the other operand itself, which may have no kernel.
    return operation.type().isNested() || operation.equals(left) || operation.equals(right)
        ? operation
        : Expressions.returnNullOnError(operation);
  }

  /** Binds {@code pmod}, which has the type of {@code %}. */
  static Expression createPositiveModulo(Expression left, Expression right) {
    Expression remainder = createOperation(ScalarFunction.MODULO, left, right);
    DataType type = remainder.type();
    Expression divisor = type.isDecimal() ? castToDecimal(right) : createCast(right, type);
    if (type.isDecimal() || type.kind().compareTo(TypeKind.INTEGER) < 0) {
      // The sum lies between the operands only if the divisor is positive.
      return Operators.createCase(
          List.of(
              createCall(
                  ScalarFunction.AND,
                  isNegative(remainder),
                  createCall(ScalarFunction.GREATER_THAN, divisor, createInteger(0)))),
          List.of(
              createTypedCall(ScalarFunction.ADD, List.of(remainder, divisor), type), remainder));
    }
    Expression sum =
        EvaluationMode.DEFAULT
            .withErrorMode(EvaluationMode.ErrorMode.LEGACY)
            .configureCall(new Call(ScalarFunction.ADD, List.of(remainder, divisor), type));
    return Operators.createCase(
        List.of(isNegative(remainder)),
        List.of(createOperation(ScalarFunction.MODULO, sum, divisor), remainder));
  }

  private static Expression isNegative(Expression number) {
    return createCall(ScalarFunction.LESS_THAN, number, createInteger(0));
  }

  static Expression createIntegerDivision(Expression left, Expression right) {
    if (left.type().isInterval() && left.type().kind() == right.type().kind()) {
      return createIntegerDivision(Intervals.getAmount(left), Intervals.getAmount(right));
    }
    DataType commonType = findOperandType(left, right, DataType.BIGINT);
    if (commonType.isDecimal()) {
      return createTypedCall(
          ScalarFunction.DIVIDE,
          List.of(castToDecimal(left), castToDecimal(right)),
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
    boolean isDirected = function == ScalarFunction.FLOOR || function == ScalarFunction.CEIL;
    Expression value = arguments.getFirst();
    if (isDirected && arguments.size() == 2) {
      value = FunctionCalls.createImplicitCast(value, getImplicitDecimalType(value.type()));
    } else if (!value.type().isNumeric()) {
      value = FunctionCalls.createImplicitCast(value, DataType.DOUBLE);
    }
    if (arguments.size() == 2
        && arguments.getLast() instanceof Literal digits
        && digits.value() == null) {
      return new Literal(null, value.type());
    }
    int digitCount =
        arguments.size() == 1
            ? 0
            : Math.clamp(FunctionCalls.requireConstantLong(arguments.getLast()), -400, 400);
    DataType type = value.type();
    if (type.isDecimal() && !(isDirected && arguments.size() == 1 && type.scale() == 0)) {
      int scale = Math.clamp(digitCount, 0, type.scale());
      type =
          DataType.decimal(
              Math.min(
                  DataType.MAX_DECIMAL_PRECISION,
                  Math.max(type.precision() - type.scale(), -digitCount) + 1 + scale),
              scale);
    }
    Expression rounded = createTypedCall(function, List.of(value, createInteger(digitCount)), type);
    if (!isDirected || type.isDecimal()) {
      return rounded;
    }
    // The conversion saturates in both ANSI modes.
    return type.isInteger()
        ? createCast(value, DataType.BIGINT)
        : EvaluationMode.DEFAULT
            .withErrorMode(EvaluationMode.ErrorMode.LEGACY)
            .configureCall(new Call(ScalarFunction.CAST, List.of(rounded), DataType.BIGINT));
  }

  static DataType getImplicitDecimalType(DataType type) {
    return switch (type.kind()) {
      case FLOAT -> DataType.decimal(14, 7);
      case DOUBLE -> DataType.decimal(30, 15);
      default -> type.isNumeric() ? TypeCoercion.toDecimalType(type) : DataType.decimal(38, 18);
    };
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
    if (!Dialect.getCurrent().allowsPrecisionLoss()) {
      int maxDigits = DataType.MAX_DECIMAL_PRECISION;
      int boundedScale = Math.min(scale, maxDigits);
      int excess = Math.min(integerDigits, maxDigits) + boundedScale - maxDigits;
      return DataType.decimal(
          Math.min(integerDigits + scale, maxDigits),
          function == ScalarFunction.DIVIDE && excess > 0
              ? boundedScale - excess / 2 - 1
              : boundedScale);
    }
    return DataType.decimal(
        Math.min(integerDigits + scale, DataType.MAX_DECIMAL_PRECISION),
        Math.min(
            scale, Math.max(DataType.MAX_DECIMAL_PRECISION - integerDigits, MIN_ADJUSTED_SCALE)));
  }
}
