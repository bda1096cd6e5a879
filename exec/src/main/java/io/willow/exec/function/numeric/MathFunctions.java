package io.willow.exec.function.numeric;

import io.willow.columnar.DataType;
import io.willow.columnar.Int128;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.Numbers;
import io.willow.exec.function.runtime.RowFunction;
import java.math.RoundingMode;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntBinaryOperator;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** Numeric functions. {@link StrictMath} makes results identical on every machine. */
public final class MathFunctions {
  private MathFunctions() {}

  public static @Nullable RowFunction create(BoundCall bound) {
    DataType type = bound.resultType();
    return switch (bound.function()) {
      case NEGATE -> changeSign(bound, false);
      case ABS -> changeSign(bound, true);
      case ROUND -> new Rounding(RoundingMode.HALF_UP, bound.errorMode());
      case BROUND -> new Rounding(RoundingMode.HALF_EVEN, bound.errorMode());
      case TRUNCATE -> new Rounding(RoundingMode.DOWN, bound.errorMode());
      case FLOOR -> new Rounding(RoundingMode.FLOOR, bound.errorMode());
      case CEIL -> new Rounding(RoundingMode.CEILING, bound.errorMode());
      case SIGN -> mapDouble(Math::signum);
      case SQRT -> mapDouble(Math::sqrt);
      case RINT -> mapDouble(Math::rint);
      case DEGREES -> mapDouble(Math::toDegrees);
      case RADIANS -> mapDouble(Math::toRadians);
      case CBRT -> mapDouble(StrictMath::cbrt);
      case EXP -> mapDouble(StrictMath::exp);
      case EXPM1 -> mapDouble(StrictMath::expm1);
      case SIN -> mapDouble(StrictMath::sin);
      case COS -> mapDouble(StrictMath::cos);
      case TAN -> mapDouble(StrictMath::tan);
      case COT -> mapDouble(value -> 1 / StrictMath.tan(value));
      case ASIN -> mapDouble(StrictMath::asin);
      case ACOS -> mapDouble(StrictMath::acos);
      case ATAN -> mapDouble(StrictMath::atan);
      case SINH -> mapDouble(StrictMath::sinh);
      case COSH -> mapDouble(StrictMath::cosh);
      case TANH -> mapDouble(StrictMath::tanh);
      case LN -> mapDoubleAbove(0, StrictMath::log);
      case LOG2 -> mapDoubleAbove(0, value -> StrictMath.log(value) / StrictMath.log(2));
      case LOG10 -> mapDoubleAbove(0, StrictMath::log10);
      case LOG1P -> mapDoubleAbove(-1, StrictMath::log1p);
      case LOG ->
          bound.argumentTypes().size() == 1
              ? mapDoubleAbove(0, StrictMath::log)
              : MathFunctions::computeLogarithm;
      case POWER -> combineDoubles(StrictMath::pow);
      case ATAN2 -> combineDoubles((y, x) -> StrictMath.atan2(y + 0.0, x + 0.0));
      case HYPOT -> combineDoubles(StrictMath::hypot);
      case PI -> call -> call.setDouble(Math.PI);
      case IS_NAN ->
          RowFunction.nullAware(
              call -> call.setBoolean(!call.isNull(0) && Double.isNaN(call.getDouble(0))));
      case WIDTH_BUCKET -> MathFunctions::computeWidthBucket;
      case BITWISE_AND -> combineIntegers((left, right) -> left & right);
      case BITWISE_OR -> combineIntegers((left, right) -> left | right);
      case BITWISE_XOR -> combineIntegers((left, right) -> left ^ right);
      case BITWISE_NOT -> call -> call.setInteger(~call.getLong(0));
      case BIT_COUNT -> call -> call.setInteger(Long.bitCount(call.getLong(0)));
      case SHIFT_LEFT ->
          shiftBits(type, (value, count) -> value << count, (value, count) -> value << count);
      case SHIFT_RIGHT ->
          shiftBits(type, (value, count) -> value >> count, (value, count) -> value >> count);
      case SHIFT_RIGHT_UNSIGNED ->
          shiftBits(type, (value, count) -> value >>> count, (value, count) -> value >>> count);
      default -> null;
    };
  }

  private static RowFunction mapDouble(DoubleUnaryOperator operator) {
    return call ->
        call.setDouble(
            operator.applyAsDouble(Numbers.readFloatingPoint(call.getType(0), call.getAddress(0))));
  }

  /** Like {@link #mapDouble}, but yields NULL for values up to {@code bound}. */
  private static RowFunction mapDoubleAbove(double bound, DoubleUnaryOperator operator) {
    return call -> {
      if (call.getDouble(0) <= bound) {
        call.setNull();
      } else {
        call.setDouble(operator.applyAsDouble(call.getDouble(0)));
      }
    };
  }

  private static RowFunction combineDoubles(DoubleBinaryOperator operator) {
    return call -> call.setDouble(operator.applyAsDouble(call.getDouble(0), call.getDouble(1)));
  }

  private static RowFunction combineIntegers(LongBinaryOperator operator) {
    return call -> call.setInteger(operator.applyAsLong(call.getLong(0), call.getLong(1)));
  }

  private static RowFunction shiftBits(
      DataType type, IntBinaryOperator narrow, LongBinaryOperator wide) {
    return type.equals(DataType.BIGINT)
        ? combineIntegers(wide)
        : call -> call.setInteger(narrow.applyAsInt(call.getInt(0), call.getInt(1)));
  }

  private static RowFunction changeSign(BoundCall bound, boolean onlyIfNegative) {
    if (bound.resultType().isFloatingPoint()) {
      return mapDouble(onlyIfNegative ? Math::abs : value -> -value);
    }
    Int128 value = new Int128();
    return call -> {
      Numbers.readExact(call.getArgument(0).physicalType(), call.getAddress(0), value);
      if (value.isNegative() || !onlyIfNegative) {
        value.negate();
      }
      Numbers.setExactResult(call, value, bound.errorMode());
    };
  }

  private static void computeLogarithm(Invocation call) {
    double base = call.getDouble(0);
    double value = call.getDouble(1);
    if (base <= 0 || value <= 0) {
      call.setNull();
    } else {
      call.setDouble(StrictMath.log(value) / StrictMath.log(base));
    }
  }

  private static void computeWidthBucket(Invocation call) {
    // Mirroring a descending range makes it ascending.
    double direction = Math.signum(call.getDouble(2) - call.getDouble(1));
    double value = direction * call.getDouble(0);
    double lower = direction * call.getDouble(1);
    double upper = direction * call.getDouble(2);
    long bucketCount = call.getLong(3);
    boolean validRange = direction != 0 && Double.isFinite(lower) && Double.isFinite(upper);
    if (!validRange || bucketCount <= 0 || bucketCount == Long.MAX_VALUE || Double.isNaN(value)) {
      call.setNull();
    } else if (value < lower || value >= upper) {
      call.setInteger(value < lower ? 0 : bucketCount + 1);
    } else {
      call.setInteger((long) ((double) bucketCount * (value - lower) / (upper - lower)) + 1);
    }
  }
}
