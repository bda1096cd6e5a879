package io.willow.exec.function.cast;

import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Int128;
import io.willow.columnar.IntervalField;
import io.willow.columnar.IntervalUnits;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.StringView;
import io.willow.columnar.TypeKind;
import io.willow.columnar.ZoneConverter;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Dates;
import io.willow.exec.function.runtime.ElementCursor;
import io.willow.exec.function.runtime.Kernel;
import io.willow.exec.function.runtime.Numbers;
import io.willow.exec.function.runtime.RowException;
import io.willow.exec.function.runtime.RowFunction;
import io.willow.exec.function.runtime.UnaryKernel;
import io.willow.exec.function.runtime.ValueBuffer;
import io.willow.exec.function.runtime.ValueText;
import io.willow.memory.NativeMemory;
import io.willow.plan.expression.EvaluationMode.ErrorMode;
import io.willow.plan.function.TypeCoercion;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** CAST and TRY_CAST. A fraction is truncated in a cast to an integer and rounded to a decimal. */
public final class Casts {
  private static final int TIMESTAMP_SCALE = 6;

  /** Converts the non-null value at {@code input}; returns false if it has no counterpart. */
  @FunctionalInterface
  private interface Conversion {
    boolean tryConvert(long input, long output, ValueBuffer buffer);
  }

  private final BoundCall cast;
  private final boolean isLegacy;

  private Casts(BoundCall cast) {
    this.cast = cast;
    isLegacy = cast.errorMode() == ErrorMode.LEGACY;
  }

  /** Returns whether a cast in the default mode leaves every value's bytes unchanged. */
  public static boolean isReinterpretation(DataType source, DataType target) {
    if (source.physicalType() != target.physicalType()) {
      return false;
    }
    return switch (source.kind()) {
      case TINYINT, SMALLINT -> target.isInteger() && source.kind().compareTo(target.kind()) <= 0;
      case DECIMAL ->
          target.isDecimal()
              && target.scale() == source.scale()
              && target.precision() >= source.precision();
      case VARCHAR, BINARY -> !target.isNested();
      case ARRAY, STRUCT, MAP ->
          hasSameShape(source, target)
              && IntStream.range(0, source.children().size())
                  .allMatch(
                      index ->
                          isReinterpretation(source.childType(index), target.childType(index)));
      case TIMESTAMP, TIMESTAMP_NTZ -> target.isTimestamp();
      default -> source.equals(target);
    };
  }

  private static boolean hasSameShape(DataType source, DataType target) {
    return source.kind() == target.kind() && source.children().size() == target.children().size();
  }

  public static Kernel create(BoundCall cast) {
    DataType source = cast.getArgumentType(0);
    DataType target = cast.resultType();
    Kernel loop = cast.isZoned(source) ? null : findLoop(source, target);
    if (loop != null) {
      return loop;
    }
    Conversion conversion = new Casts(cast).createConversion(source, target);
    return (RowFunction)
        call -> {
          if (!conversion.tryConvert(
              call.getAddress(0), call.getResultAddress(), call.getBuffer())) {
            if (cast.errorMode() == ErrorMode.ANSI
                && !isAlwaysNullable(source, target, call.getAddress(0))) {
              throw newCastError(source, target, call.getRow());
            }
            call.setNull();
          }
        };
  }

  /** Returns whether a value without a counterpart is NULL in ANSI mode too. */
  private static boolean isAlwaysNullable(DataType source, DataType target, long value) {
    return target.equals(TypeCoercion.CALENDAR_INTERVAL)
        || (source.isFloatingPoint()
            && target.isDecimal()
            && !Double.isFinite(Numbers.readFloatingPoint(source, value)));
  }

  private static RowException newCastError(DataType source, DataType target, int row) {
    String cast = "cast from " + source + " to " + target;
    return source.physicalType() == PhysicalType.VIEW
        ? new RowException(ErrorCode.INVALID_CAST, row, "Invalid input for a " + cast)
        : new RowException(ErrorCode.ARITHMETIC_OVERFLOW, row, "Arithmetic overflow in a " + cast);
  }

  private static @Nullable Kernel findLoop(DataType source, DataType target) {
    boolean toDouble = target.kind() == TypeKind.DOUBLE;
    return switch (source.kind()) {
      case TINYINT, SMALLINT, INTEGER -> {
        if (target.kind() == TypeKind.BIGINT) {
          yield UnaryKernel.INT_TO_LONG;
        }
        yield toDouble ? UnaryKernel.INT_TO_DOUBLE : null;
      }
      case BIGINT -> toDouble ? UnaryKernel.LONG_TO_DOUBLE : null;
      case FLOAT -> toDouble ? UnaryKernel.FLOAT_TO_DOUBLE : null;
      case TIMESTAMP, TIMESTAMP_NTZ ->
          target.kind() == TypeKind.DATE ? UnaryKernel.TIMESTAMP_TO_DATE : null;
      default -> null;
    };
  }

  private Conversion createConversion(DataType source, DataType target) {
    if (source.equals(DataType.VOID)) {
      return (_, _, _) -> false;
    }
    if (source.equals(target)
        || (isReinterpretation(source, target)
            && !source.containsType(cast::isZoned)
            && !target.containsType(cast::isZoned))) {
      return (input, output, _) -> {
        NativeMemory.copy(input, output, source.physicalType().byteWidth());
        return true;
      };
    }
    if (target.kind() == TypeKind.VARCHAR) {
      ValueText text =
          new ValueText(cast.createZone(), !isLegacy, cast.mode().usesLegacyPatterns());
      return (input, output, buffer) -> {
        text.write(source, input, buffer.getWriter(), buffer.next());
        buffer.getWriter().finish(output);
        return true;
      };
    }
    if (source.isNested()) {
      return convertNested(source, target);
    }
    if (target.equals(TypeCoercion.CALENDAR_INTERVAL)) {
      return Casts::tryParseCalendarInterval;
    }
    if (source.kind() == TypeKind.VARCHAR) {
      TextScanner scanner =
          new TextScanner(
              cast.mode(), isLegacy ? TextScanner.Syntax.LEGACY : TextScanner.Syntax.ANSI);
      return (input, output, _) -> scanner.tryParse(input, target, output);
    }
    if (source.isDatetime() && target.isDatetime()) {
      return convertDatetime(source, target);
    }
    if (source.isInterval() || target.isInterval()) {
      return convertInterval(source, target);
    }
    if (source.kind() == TypeKind.DATE) {
      // Outside ANSI mode, a date can be cast to a number or a boolean, which is NULL.
      return (_, _, _) -> false;
    }
    if (target.kind() == TypeKind.BINARY) {
      return convertToBigEndian(source);
    }
    if (source.isTimestamp() && target.isNumeric()) {
      return convertTimestamp(target);
    }
    return source.isFloatingPoint()
        ? convertFloatingPoint(source, target)
        : convertExact(source, target);
  }

  private Conversion convertDatetime(DataType source, DataType target) {
    ZoneConverter sourceZone = cast.createZone(source);
    ZoneConverter targetZone = cast.createZone(target);
    return (input, output, _) -> {
      try {
        long local =
            source.isTimestamp()
                ? sourceZone.toLocal(NativeMemory.getLong(input))
                : Math.multiplyExact(Dates.MICROS_PER_DAY, NativeMemory.getInt(input));
        return Numbers.tryWriteInteger(
            target,
            output,
            target.isTimestamp() ? targetZone.toUtc(local) : Dates.toEpochDay(local));
      } catch (ArithmeticException overflow) {
        return false;
      }
    };
  }

  /** As a number, an interval counts its smallest field. */
  private static Conversion convertInterval(DataType source, DataType target) {
    DataType interval = target.isInterval() ? target : source;
    long unit = interval.endField().getLength();
    boolean hasFraction = interval.endField() == IntervalField.SECOND;
    if (source.isInterval()) {
      return (input, output, _) -> {
        long amount = Numbers.readInteger(source.physicalType(), input);
        if (target.isDecimal()) {
          return Decimals.tryWrite(
              target,
              output,
              hasFraction
                  ? BigDecimal.valueOf(amount, TIMESTAMP_SCALE)
                  : BigDecimal.valueOf(amount / unit));
        }
        return Numbers.tryWriteInteger(
            target,
            output,
            target.isInteger() ? amount / unit : hasFraction ? amount : amount - amount % unit);
      };
    }
    Int128 value = new Int128();
    return (input, output, _) -> {
      Numbers.readExact(source.physicalType(), input, value);
      BigInteger amount =
          new BigDecimal(value.toBigInteger(), source.scale())
              .multiply(BigDecimal.valueOf(unit))
              .setScale(0, RoundingMode.HALF_UP)
              .toBigInteger();
      return amount.bitLength() < Long.SIZE
          && Numbers.tryWriteInteger(target, output, amount.longValue());
    };
  }

  private static boolean tryParseCalendarInterval(long input, long output, ValueBuffer buffer) {
    try {
      String text =
          ValueText.decode(
              StringView.dataAddress(input),
              Math.min(StringView.length(input), TextScanner.MAX_LENGTH));
      for (long part : IntervalUnits.parseAmounts(text).listParts()) {
        NativeMemory.putLong(output, part);
        NestedEncoding.writeElement(DataType.BIGINT, output, buffer.getWriter());
      }
      buffer.getWriter().finish(output);
      return true;
    } catch (IllegalArgumentException | ArithmeticException malformed) {
      return false;
    }
  }

  private static Conversion convertToBigEndian(DataType source) {
    int bitCount = Long.bitCount(Numbers.getMaxInteger(source)) + 1;
    return (input, output, buffer) -> {
      for (int shift = bitCount - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
        buffer
            .getWriter()
            .writeByte((int) (Numbers.readInteger(source.physicalType(), input) >> shift));
      }
      buffer.getWriter().finish(output);
      return true;
    };
  }

  /** As a number, a timestamp is in seconds. */
  private static Conversion convertTimestamp(DataType target) {
    return target.isInteger()
        ? (input, output, _) ->
            Numbers.tryWriteInteger(
                target, output, Math.floorDiv(NativeMemory.getLong(input), Dates.MICROS_PER_SECOND))
        : (input, output, _) ->
            tryWriteDouble(target, output, (double) NativeMemory.getLong(input) / 1e6);
  }

  /** Converts from a boolean, an integer or a decimal, or from a timestamp to a boolean. */
  private Conversion convertExact(DataType source, DataType target) {
    PhysicalType sourceType = source.physicalType();
    if (source.isInteger() && target.isTimestamp()) {
      return (input, output, _) ->
          Numbers.tryWriteInteger(
              target, output, TimeUnit.SECONDS.toMicros(Numbers.readInteger(sourceType, input)));
    }
    int scale = source.scale();
    int exponent =
        (target.isTimestamp() && source.isDecimal() ? TIMESTAMP_SCALE : target.scale()) - scale;
    boolean wraps = target.isTimestamp() || (isLegacy && target.isInteger());
    Int128 value = new Int128();
    return (input, output, _) -> {
      Numbers.readExact(sourceType, input, value);
      switch (target.kind()) {
        case BOOLEAN -> NativeMemory.putByte(output, (byte) (value.isZero() ? 0 : 1));
        case FLOAT -> NativeMemory.putFloat(output, toFloat(value, scale));
        case DOUBLE -> NativeMemory.putDouble(output, Decimals.toDouble(value, scale));
        default -> {
          if (exponent < 0 && !target.isDecimal()) {
            Numbers.dropDigits(value, -exponent);
          } else if (!Decimals.tryRescale(value, exponent)) {
            return false;
          }
          if (!wraps) {
            return Numbers.tryWriteExact(target, output, value);
          }
          Numbers.writeWrapped(target, output, value.low());
        }
      }
      return true;
    };
  }

  private static float toFloat(Int128 value, int scale) {
    return scale == 0 && value.fitsInLong()
        ? (float) value.low()
        : new BigDecimal(value.toBigInteger(), scale).floatValue();
  }

  private Conversion convertFloatingPoint(DataType source, DataType target) {
    if (isLegacy && target.isInteger()) {
      // The JVM's conversions saturate at 32 or 64 bits, and then drop the high bits.
      return (input, output, _) -> {
        double value = Numbers.readFloatingPoint(source, input);
        Numbers.writeWrapped(
            target, output, target.kind() == TypeKind.BIGINT ? (long) value : (int) value);
        return true;
      };
    }
    if (target.isTimestamp()) {
      return (input, output, _) -> {
        double seconds = Numbers.readFloatingPoint(source, input);
        NativeMemory.putLong(output, (long) (seconds * 1e6));
        return Double.isFinite(seconds) && (isLegacy || Math.abs(seconds * 1e6) <= 0x1p63);
      };
    }
    return (input, output, _) ->
        tryWriteDouble(target, output, Numbers.readFloatingPoint(source, input));
  }

  /** Stores {@code value} as a boolean or a number; returns false if it is out of range. */
  public static boolean tryWriteDouble(DataType target, long output, double value) {
    switch (target.kind()) {
      case BOOLEAN -> NativeMemory.putByte(output, (byte) (value == 0 ? 0 : 1));
      case FLOAT, DOUBLE -> Numbers.writeFloatingPoint(target, output, value);
      case DECIMAL -> {
        return Double.isFinite(value)
            && Decimals.tryWrite(target, output, BigDecimal.valueOf(value));
      }
      default -> {
        return value >= -0x1p63
            && value <= 0x1p63
            && Numbers.tryWriteInteger(target, output, (long) value);
      }
    }
    return true;
  }

  private Conversion convertNested(DataType source, DataType target) {
    Conversion[] conversions = new Conversion[source.children().size()];
    for (int index = 0; index < conversions.length; index++) {
      conversions[index] = createConversion(source.childType(index), target.childType(index));
    }
    return (input, output, buffer) -> {
      ValueBuffer converted = buffer.next().next();
      for (ElementCursor cursor = new ElementCursor(source, input, buffer.next());
          cursor.advance(); ) {
        int child = cursor.index() % conversions.length;
        if (cursor.isNull()) {
          buffer.getWriter().writeByte(NestedEncoding.NULL);
        } else if (conversions[child].tryConvert(
            cursor.getValue(), converted.getSlot(), converted)) {
          NestedEncoding.writeElement(
              target.childType(child), converted.getSlot(), buffer.getWriter());
        } else if (cast.errorMode() == ErrorMode.ANSI
            || (source.kind() == TypeKind.MAP && child == 0)) {
          buffer.discardUnfinished();
          return false;
        } else {
          buffer.getWriter().writeByte(NestedEncoding.NULL);
        }
      }
      buffer.getWriter().finish(output);
      return true;
    };
  }
}
