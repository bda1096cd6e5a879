package io.willow.exec.function;

import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Int128;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.TypeKind;
import io.willow.memory.NativeMemory;
import io.willow.plan.ScalarFunction;
import io.willow.plan.TypeCoercion;
import java.math.BigDecimal;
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

  private Casts() {}

  /** Returns whether a cast leaves every value's bytes unchanged. */
  public static boolean isReinterpretation(DataType source, DataType target) {
    if (source.physicalType() != target.physicalType()) {
      return false;
    }
    return switch (source.kind()) {
      case TINYINT, SMALLINT -> target.isInteger() && source.kind().compareTo(target.kind()) <= 0;
      case DECIMAL -> target.scale() == source.scale() && target.precision() >= source.precision();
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

  static Kernel create(BoundCall cast) {
    DataType source = cast.getArgumentType(0);
    DataType target = cast.resultType();
    TypeCoercion.checkCast(source, target);
    Kernel loop = findLoop(source, target);
    if (loop != null) {
      return loop;
    }
    Conversion conversion = createConversion(source, target);
    return (RowFunction)
        call -> {
          if (!conversion.tryConvert(
              call.getAddress(0), call.getResultAddress(), call.getBuffer())) {
            if (cast.function() == ScalarFunction.CAST) {
              throw newCastError(source, target, call.getRow());
            }
            call.setNull();
          }
        };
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

  private static Conversion createConversion(DataType source, DataType target) {
    if (isReinterpretation(source, target)) {
      return (input, output, _) -> {
        NativeMemory.copy(input, output, source.physicalType().byteWidth());
        return true;
      };
    }
    if (target.kind() == TypeKind.VARCHAR) {
      return (input, output, buffer) -> {
        ValueText.write(source, input, buffer.getWriter(), buffer.next());
        buffer.getWriter().finish(output);
        return true;
      };
    }
    if (source.isNested()) {
      return convertNested(source, target);
    }
    if (source.kind() == TypeKind.VARCHAR) {
      TextScanner scanner = new TextScanner();
      return (input, output, _) -> scanner.tryParse(input, target, output);
    }
    if (source.kind() == TypeKind.DATE || target.kind() == TypeKind.DATE) {
      return convertDate(source, target);
    }

    return source.isFloatingPoint()
        ? convertFloatingPoint(source, target)
        : convertExact(source, target);
  }

  private static Conversion convertDate(DataType source, DataType target) {
    if (source.isTimestamp()) {
      return (input, output, _) ->
          Numbers.tryWriteInteger(target, output, Dates.toEpochDay(NativeMemory.getLong(input)));
    }

    return (input, output, _) -> {
      long epochDay = NativeMemory.getInt(input);
      NativeMemory.putLong(output, epochDay * Dates.MICROS_PER_DAY);
      return Math.abs(epochDay) <= Long.MAX_VALUE / Dates.MICROS_PER_DAY;
    };
  }

  /** As a number, a timestamp is in seconds. */
  private static int getScale(DataType type) {
    return type.isTimestamp() ? TIMESTAMP_SCALE : type.scale();
  }

  /** Converts from a boolean, an integer, a decimal or a timestamp. */
  private static Conversion convertExact(DataType source, DataType target) {
    if (source.isTimestamp() && target.isInteger()) {
      return (input, output, _) ->
          Numbers.tryWriteInteger(
              target, output, Math.floorDiv(NativeMemory.getLong(input), Dates.MICROS_PER_SECOND));
    }
    PhysicalType sourceType = source.physicalType();
    int scale = getScale(source);
    int exponent = getScale(target) - scale;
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
          return Numbers.tryWriteExact(target, output, value);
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

  private static Conversion convertFloatingPoint(DataType source, DataType target) {
    double factor = (double) Decimals.getPowerOfTen(target.isDecimal() ? 0 : getScale(target));
    return (input, output, _) ->
        tryWriteDouble(target, output, Numbers.readFloatingPoint(source, input) * factor);
  }

  /** Stores {@code value} as a boolean or a number; returns false if it is out of range. */
  static boolean tryWriteDouble(DataType target, long output, double value) {
    switch (target.kind()) {
      case BOOLEAN -> NativeMemory.putByte(output, (byte) (value == 0 ? 0 : 1));
      case FLOAT, DOUBLE -> Numbers.writeFloatingPoint(target, output, value);
      case DECIMAL -> {
        return Double.isFinite(value)
            && Decimals.tryWrite(target, output, BigDecimal.valueOf(value));
      }
      default -> {
        return value >= -0x1p63
            && value < 0x1p63
            && Numbers.tryWriteInteger(target, output, (long) value);
      }
    }
    return true;
  }

  private static Conversion convertNested(DataType source, DataType target) {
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
        } else {

          return false;
        }
      }
      buffer.getWriter().finish(output);
      return true;
    };
  }
}
