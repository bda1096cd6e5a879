package io.willow.exec.function.numeric;

import static io.willow.columnar.DataType.MAX_SHORT_DECIMAL_PRECISION;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Dates;
import io.willow.exec.function.runtime.Kernel;
import io.willow.exec.function.runtime.Numbers;
import io.willow.exec.function.runtime.RowFunction;
import io.willow.memory.Scratch;
import io.willow.plan.function.ScalarFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link NumericLoop}, and then {@code general} on the rows that it leaves. A call per row
 * costs five to ten times as much as the loop.
 */
public record NumericKernel(NumericLoop loop, long factor, long limit, Kernel general)
    implements Kernel {
  /** Returns a faster equivalent of {@code general}, the kernel of {@code call}, or that itself. */
  public static Kernel accelerate(BoundCall call, Kernel general) {
    int argumentCount = call.argumentTypes().size();
    if (!(general instanceof RowFunction) || argumentCount == 0 || argumentCount > 2) {
      return general;
    }
    DataType source = call.getArgumentType(0);
    DataType target = call.resultType();
    int exponent = Math.abs(source.scale() - target.scale());
    NumericLoop loop = exponent > MAX_SHORT_DECIMAL_PRECISION ? null : findLoop(call);
    if (loop == null) {
      return general;
    }
    long factor =
        source.equals(DataType.DATE) ? Dates.MICROS_PER_DAY : Decimals.getPowerOfTen(exponent);
    long limit =
        target.isDecimal()
            ? Decimals.getPowerOfTen(Math.min(target.precision(), MAX_SHORT_DECIMAL_PRECISION)) - 1
            : Numbers.getMaxInteger(target);
    return new NumericKernel(loop, factor, limit, general);
  }

  private static @Nullable NumericLoop findLoop(BoundCall call) {
    DataType source = call.getArgumentType(0);
    DataType target = call.resultType();
    PhysicalType last = call.argumentTypes().getLast().physicalType();
    boolean isUnary = call.argumentTypes().size() == 1;
    boolean isDouble = source.equals(DataType.DOUBLE);
    boolean hasDigits = isUnary || last == PhysicalType.INT32;
    boolean roundsDouble = hasDigits && isDouble && target.equals(source);
    return switch (call.function()) {
      case CAST, TRY_CAST -> findCastLoop(call, source, target);
      case ABS, NEGATE -> findLoopByWord(call);
      case GREATEST, LEAST, BITWISE_AND -> isUnary ? null : findLoopByWord(call);
      case ROUND, BROUND ->
          switch (source.kind()) {
            case DOUBLE -> roundsDouble ? NumericLoop.ROUND_DOUBLE : null;
            case DECIMAL ->
                hasDigits
                        && call.function() == ScalarFunction.ROUND
                        && isShortDecimal(source)
                        && isShortDecimal(target)
                        && target.scale() <= source.scale()
                    ? NumericLoop.ROUND_DECIMAL
                    : null;
            default -> null;
          };
      case FLOOR -> roundsDouble ? NumericLoop.FLOOR_DOUBLE : null;
      case CEIL -> roundsDouble ? NumericLoop.CEIL_DOUBLE : null;
      case SQRT -> isDouble ? NumericLoop.SQRT : null;
      case LN, LOG -> isDouble && isUnary ? NumericLoop.LN : null;
      case DATE_ADD -> last == PhysicalType.INT32 ? NumericLoop.DATE_ADD : null;
      case DATE_SUB, DATE_DIFF ->
          last == PhysicalType.INT32 && target.physicalType() == last ? NumericLoop.DATE_SUB : null;
      default -> null;
    };
  }

  /** Finds the loop of a function whose arguments have its result's type. */
  private static @Nullable NumericLoop findLoopByWord(BoundCall call) {
    if (!call.argumentTypes().stream().allMatch(call.resultType()::equals)) {
      return null;
    }
    return switch (call.resultType().physicalType()) {
      case INT32 -> NumericLoop.valueOf(call.function().name() + "_INT");
      case INT64 -> NumericLoop.valueOf(call.function().name() + "_LONG");
      case DOUBLE -> NumericLoop.valueOf(call.function().name() + "_DOUBLE");
      default -> null;
    };
  }

  private static @Nullable NumericLoop findCastLoop(
      BoundCall call, DataType source, DataType target) {
    boolean isInt = source.physicalType() == PhysicalType.INT32;
    boolean toInt = target.physicalType() == PhysicalType.INT32;
    if (source.equals(DataType.DOUBLE)) {
      if (target.isInteger()) {
        return toInt ? NumericLoop.DOUBLE_TO_INT : NumericLoop.DOUBLE_TO_LONG;
      }
      return isShortDecimal(target) ? NumericLoop.DOUBLE_TO_DECIMAL : null;
    }
    if (source.equals(DataType.DATE)) {
      return target.isTimestamp() && !call.isZoned(target) ? NumericLoop.MULTIPLY_INT : null;
    }
    if (source.isTimestamp()) {
      return target.equals(DataType.BIGINT) ? NumericLoop.TIMESTAMP_TO_SECONDS : null;
    }
    if (!source.isInteger() && !isShortDecimal(source)) {
      return null;
    }
    if (!target.isDecimal()) {
      if (source.isInteger()) {
        return !isInt && toInt && target.isInteger() ? NumericLoop.LONG_TO_INT : null;
      }
      return switch (target.kind()) {
        case DOUBLE -> NumericLoop.DECIMAL_TO_DOUBLE;
        case BIGINT -> NumericLoop.DIVIDE_DECIMAL;
        default -> null;
      };
    }
    if (target.scale() < source.scale()) {
      return isShortDecimal(target) ? NumericLoop.RESCALE_DECIMAL : null;
    }
    if (isShortDecimal(target)) {
      return isInt ? NumericLoop.MULTIPLY_INT : NumericLoop.MULTIPLY_LONG;
    }
    return isInt ? NumericLoop.MULTIPLY_INT_WIDELY : NumericLoop.MULTIPLY_LONG_WIDELY;
  }

  private static boolean isShortDecimal(DataType type) {
    return type.isDecimal() && type.physicalType() == PhysicalType.INT64;
  }

  @Override
  public boolean acceptsNulls() {
    return general.acceptsNulls();
  }

  @Override
  public void apply(Batch arguments, Vector result, Scratch scratch) {
    Vector left = arguments.column(0);
    Vector right = arguments.columnCount() > 1 ? arguments.column(1) : null;
    if (acceptsNulls() && (left.mayHaveNulls() || (right != null && right.mayHaveNulls()))) {
      general.apply(arguments, result, scratch);
      return;
    }
    int scale = result.type().scale();
    long unitRatio = factor;
    if (loop == NumericLoop.ROUND_DOUBLE && right != null && arguments.rowCount() > 0) {
      // The type has no scale, so the loop serves the rows that have the first row's digit count.
      scale = Math.clamp(right.getInt(arguments.rowAt(0)), 0, MAX_SHORT_DECIMAL_PRECISION);
      unitRatio = Decimals.getPowerOfTen(scale);
    }
    long remainingRows = scratch.allocate(4L * arguments.rowCount());
    int remainingCount =
        loop.map(
            left.values(),
            Vectors.valueIndexes(left, arguments, scratch),
            // An omitted digit count is 0.
            right == null ? Selection.ZEROS : right.values(),
            right == null ? Selection.ZEROS : Vectors.valueIndexes(right, arguments, scratch),
            Selection.toArray(arguments.selection()),
            arguments.rowCount(),
            result.values(),
            unitRatio,
            limit,
            scale,
            remainingRows);
    if (remainingCount > 0) {
      general.apply(arguments.withSelection(remainingRows, remainingCount), result, scratch);
    }
  }
}
