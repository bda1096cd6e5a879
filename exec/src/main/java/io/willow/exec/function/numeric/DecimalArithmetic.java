package io.willow.exec.function.numeric;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.Int128;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Kernel;
import io.willow.exec.function.runtime.Numbers;
import io.willow.exec.function.runtime.RowException;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.function.ScalarFunction;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * A binary operator with a decimal result and decimal or integer operands of any scale. The exact
 * result is rounded once, half away from zero. Rows are computed in 64 or 128 bits without
 * allocation; only a row whose intermediate result needs more uses {@link BigDecimal}.
 */
public final class DecimalArithmetic implements Kernel {
  private final ScalarFunction operator;
  private final boolean givesNullOnError;
  private final int leftScale;
  private final int rightScale;
  private final DataType resultType;
  private final int leftExponent;
  private final int rightExponent;
  private final int resultExponent;
  private final Int128 left = new Int128();
  private final Int128 right = new Int128();

  private DecimalArithmetic(BoundCall call) {
    givesNullOnError = call.errorMode() != EvaluationMode.ErrorMode.ANSI;
    operator = call.function();
    leftScale = call.getArgumentType(0).scale();
    rightScale = call.getArgumentType(1).scale();
    resultType = call.resultType();
    if (operator == ScalarFunction.MULTIPLY) {
      leftExponent = 0;
      rightExponent = 0;
      resultExponent = resultType.scale() - leftScale - rightScale;
    } else if (operator == ScalarFunction.DIVIDE) {
      int exponent = resultType.scale() - leftScale + rightScale;
      leftExponent = Math.max(exponent, 0);
      rightExponent = Math.max(-exponent, 0);
      resultExponent = 0;
    } else {
      int commonScale = Math.max(leftScale, rightScale);
      leftExponent = commonScale - leftScale;
      rightExponent = commonScale - rightScale;
      resultExponent = resultType.scale() - commonScale;
    }
  }

  public static Kernel create(BoundCall call) {
    DecimalArithmetic kernel = new DecimalArithmetic(call);
    return kernel.isIntegerArithmetic(call.getArgumentType(0), call.getArgumentType(1))
        ? new PrimitiveArithmetic(call.function(), call.errorMode())
        : kernel;
  }

  /** Returns whether 64-bit arithmetic is enough, without rescaling or a precision check. */
  private boolean isIntegerArithmetic(DataType leftType, DataType rightType) {
    int exactPrecision =
        operator == ScalarFunction.MULTIPLY
            ? leftType.precision() + rightType.precision()
            : Math.max(leftType.precision(), rightType.precision()) + 1;
    return operator != ScalarFunction.DIVIDE
        && (leftExponent | rightExponent | resultExponent) == 0
        && leftType.isDecimal()
        && rightType.isDecimal()
        && resultType.physicalType() == PhysicalType.INT64
        && exactPrecision <= resultType.precision();
  }

  @Override
  public void apply(Batch arguments, Vector result, Scratch scratch) {
    Batch wideRows = hasNarrowLoop() ? computeNarrowRows(arguments, result, scratch) : arguments;
    for (int index = 0; index < wideRows.rowCount(); index++) {
      int row = wideRows.rowAt(index);
      long target = result.valueAddress(row);
      loadOperands(arguments, row);
      if (!tryCompute() || !Decimals.tryStore(resultType, target, left)) {
        loadOperands(arguments, row);
        boolean dividesByZero =
            right.isZero()
                && (operator == ScalarFunction.DIVIDE || operator == ScalarFunction.MODULO);
        if (dividesByZero || !Decimals.tryWrite(resultType, target, computeUnbounded())) {
          if (!givesNullOnError) {
            throw dividesByZero
                ? RowException.newDivisionByZero(row)
                : RowException.overflow(row, resultType);
          }
          Validity.setNull(result.validity(), row);
        }
      }
    }
  }

  private boolean hasNarrowLoop() {
    return operator != ScalarFunction.DIVIDE
        && operator != ScalarFunction.MODULO
        && resultExponent == 0
        && Math.max(leftExponent, rightExponent) <= DataType.MAX_SHORT_DECIMAL_PRECISION;
  }

  /** Values are usually far narrower than their types. Returns the rows that need over 64 bits. */
  private Batch computeNarrowRows(Batch arguments, Vector result, Scratch scratch) {
    long wideRows = scratch.allocate(4L * arguments.rowCount());
    long leftIndexes = Vectors.valueIndexes(arguments.column(0), arguments, scratch);
    long rightIndexes = Vectors.valueIndexes(arguments.column(1), arguments, scratch);
    return arguments.withSelection(
        wideRows, runNarrowLoop(arguments, leftIndexes, rightIndexes, result.values(), wideRows));
  }

  private int runNarrowLoop(
      Batch arguments, long leftIndexes, long rightIndexes, long results, long wideRows) {
    long leftValues = arguments.column(0).values();
    long rightValues = arguments.column(1).values();
    int leftWidth = arguments.column(0).physicalType().byteWidth();
    int rightWidth = arguments.column(1).physicalType().byteWidth();
    boolean multiplies = operator == ScalarFunction.MULTIPLY;
    long leftFactor = Decimals.getPowerOfTen(leftExponent);
    long rightFactor =
        (operator == ScalarFunction.SUBTRACT ? -1 : 1) * Decimals.getPowerOfTen(rightExponent);
    boolean isShort = resultType.physicalType() == PhysicalType.INT64;
    long limit = isShort ? Decimals.getPowerOfTen(resultType.precision()) : Long.MAX_VALUE;
    long rows = Selection.toArray(arguments.selection());
    int wideCount = 0;
    for (int i = 0, count = arguments.rowCount(); i < count; i++) {
      long first = readSaturated(leftValues, leftWidth, Selection.get(leftIndexes, i));
      long second = readSaturated(rightValues, rightWidth, Selection.get(rightIndexes, i));
      long value = multiplies ? first * second : first * leftFactor + second * rightFactor;
      boolean exact =
          multiplies
              ? hasNarrowProduct(first, second)
              : (hasNarrowProduct(first, leftFactor) && hasNarrowProduct(second, rightFactor));
      int row = Selection.get(rows, i);
      if (!exact || Math.abs(value) >= limit) {
        Selection.set(wideRows, wideCount++, row);
      } else if (isShort) {
        NativeMemory.putLong(results + 8L * row, value);
      } else {
        NativeMemory.putLong(results + 16L * row, value);
        NativeMemory.putLong(results + 16L * row + 8, value >> 63);
      }
    }
    return wideCount;
  }

  /** Returns Long.MAX_VALUE, whose only narrow product is the one with 0, for a wider value. */
  private static long readSaturated(long values, int width, int index) {
    long address = values + (long) width * index;
    long low = width == 4 ? NativeMemory.getInt(address) : NativeMemory.getLong(address);
    return (width == 16 && NativeMemory.getLong(address + 8) != low >> 63) ? Long.MAX_VALUE : low;
  }

  /** Returns whether the product has at most 62 bits, so that two such products can be added. */
  private static boolean hasNarrowProduct(long first, long second) {
    long product = first * second;
    return Math.multiplyHigh(first, second) == product >> 63 && product >> 61 == product >> 63;
  }

  private void loadOperands(Batch arguments, int row) {
    Vector leftVector = arguments.column(0);
    Vector rightVector = arguments.column(1);
    Numbers.readExact(leftVector.physicalType(), leftVector.valueAddress(row), left);
    Numbers.readExact(rightVector.physicalType(), rightVector.valueAddress(row), right);
  }

  /** Leaves the result in {@link #left}. */
  private boolean tryCompute() {
    return (leftExponent == 0 || Decimals.tryRescale(left, leftExponent))
        && (rightExponent == 0 || Decimals.tryRescale(right, rightExponent))
        && tryApplyOperator()
        && (resultExponent == 0 || Decimals.tryRescale(left, resultExponent));
  }

  private boolean tryApplyOperator() {
    if (operator == ScalarFunction.MULTIPLY) {
      return right.fitsInLong() && left.tryMultiply(right.low());
    }
    if (operator == ScalarFunction.ADD || operator == ScalarFunction.SUBTRACT) {
      if (operator == ScalarFunction.SUBTRACT) {
        right.negate();
      }
      return left.tryAdd(right.high(), right.low());
    }
    if (right.isZero() || !right.fitsInLong()) {
      return false;
    }
    if (operator == ScalarFunction.DIVIDE) {
      left.divideRounded(right.low());
    } else {
      left.set(left.divide(right.low()));
    }
    return true;
  }

  private BigDecimal computeUnbounded() {
    BigDecimal leftValue = new BigDecimal(left.toBigInteger(), leftScale);
    BigDecimal rightValue = new BigDecimal(right.toBigInteger(), rightScale);
    return switch (operator) {
      case ADD -> leftValue.add(rightValue);
      case SUBTRACT -> leftValue.subtract(rightValue);
      case MULTIPLY -> leftValue.multiply(rightValue);
      case DIVIDE -> leftValue.divide(rightValue, resultType.scale(), RoundingMode.HALF_UP);
      default -> leftValue.remainder(rightValue);
    };
  }
}
