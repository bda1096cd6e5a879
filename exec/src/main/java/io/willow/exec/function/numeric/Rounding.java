package io.willow.exec.function.numeric;

import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.Int128;
import io.willow.exec.function.cast.Casts;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.Numbers;
import io.willow.exec.function.runtime.RowException;
import io.willow.exec.function.runtime.RowFunction;
import io.willow.plan.expression.EvaluationMode;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Rounds a number to an optional count of fractional digits, which may be negative. */
final class Rounding implements RowFunction {
  /** No double has a nonzero digit this far from the decimal point. */
  private static final int MAX_DIGITS = 400;

  /** Below this magnitude, a scaled double is within {@link #MARGIN} of its decimal value. */
  private static final double MAX_FAST_MAGNITUDE = 0x1p40;

  private static final double MARGIN = 0x1p-8;

  private final RoundingMode mode;
  private final EvaluationMode.ErrorMode errorMode;
  private final Int128 value = new Int128();

  Rounding(RoundingMode mode, EvaluationMode.ErrorMode errorMode) {
    this.errorMode = errorMode;
    this.mode = mode;
  }

  /** Returns whether the nearest integer is also that of the decimal for which this stands. */
  static boolean isFarFromTie(double scaled) {
    return Math.abs(scaled) < MAX_FAST_MAGNITUDE
        && Math.abs(scaled - Math.rint(scaled)) < 0.5 - MARGIN;
  }

  @Override
  public void compute(Invocation call) {
    DataType type = call.getType(0);
    int digits = Math.clamp(call.getInt(1, 0), -MAX_DIGITS, MAX_DIGITS);
    boolean fits;
    if (type.isFloatingPoint()) {
      double rounded = roundDouble(Numbers.readFloatingPoint(type, call.getAddress(0)), digits);
      fits = Casts.tryWriteDouble(call.getResultType(), call.getResultAddress(), rounded);
    } else {
      Numbers.readExact(call.getArgument(0).physicalType(), call.getAddress(0), value);
      if (digits < type.scale()) {
        roundOffDigits(type.scale() - digits);
      }
      fits =
          Decimals.tryRescale(value, call.getResultType().scale() - Math.min(digits, type.scale()));
      if (fits) {
        Numbers.setExactResult(call, value, errorMode);
      }
    }
    if (!fits) {
      throw RowException.overflow(call.getRow(), call.getResultType());
    }
  }

  private void roundOffDigits(int digitCount) {
    boolean negative = value.removeSign();
    boolean inexact = Numbers.dropDigits(value, digitCount - 1);
    long digit = value.divide(10);
    boolean awayFromZero =
        switch (mode) {
          case HALF_UP -> digit >= 5;
          case HALF_EVEN -> digit > 5 || (digit == 5 && (inexact || (value.low() & 1) == 1));
          case FLOOR -> negative && (inexact || digit != 0);
          case CEILING -> !negative && (inexact || digit != 0);
          default -> false;
        };
    value.tryAdd(0, awayFromZero ? 1 : 0);
    if (negative) {
      value.negate();
    }
  }

  /** Rounds the shortest decimal that identifies {@code number}, so that 1.005 becomes 1.01. */
  private double roundDouble(double number, int digits) {
    if (!Double.isFinite(number) || (digits >= 0 && number == Math.rint(number))) {
      return number + 0.0;
    }
    if (digits >= 0 && digits <= DataType.MAX_SHORT_DECIMAL_PRECISION) {
      double factor = (double) Decimals.getPowerOfTen(digits);
      double scaled = number * factor;
      double lower = roundToInteger(scaled - MARGIN);
      if (Math.abs(scaled) < MAX_FAST_MAGNITUDE && lower == roundToInteger(scaled + MARGIN)) {
        return lower / factor + 0.0;
      }
    }
    return BigDecimal.valueOf(number).setScale(digits, mode).doubleValue();
  }

  private double roundToInteger(double number) {
    return switch (mode) {
      case FLOOR -> Math.floor(number);
      case CEILING -> Math.ceil(number);
      case DOWN -> (double) (long) number;
      default -> Math.rint(number);
    };
  }
}
