package io.willow.exec.function;

import io.willow.columnar.DataType;
import io.willow.exec.function.cast.Casts;
import io.willow.exec.function.collection.ArrayFunctions;
import io.willow.exec.function.collection.HyperLogLogFunctions;
import io.willow.exec.function.collection.MapFunctions;
import io.willow.exec.function.comparison.Comparison;
import io.willow.exec.function.datetime.DateFunctions;
import io.willow.exec.function.datetime.IntervalScaling;
import io.willow.exec.function.datetime.TimestampAddition;
import io.willow.exec.function.encoding.AesFunctions;
import io.willow.exec.function.encoding.EncodingFunctions;
import io.willow.exec.function.json.JsonFunctions;
import io.willow.exec.function.json.JsonWriter;
import io.willow.exec.function.numeric.DecimalArithmetic;
import io.willow.exec.function.numeric.DecimalQuotient;
import io.willow.exec.function.numeric.MathFunctions;
import io.willow.exec.function.numeric.NumericKernel;
import io.willow.exec.function.numeric.PrimitiveArithmetic;
import io.willow.exec.function.regex.RegexFunctions;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.Kernel;
import io.willow.exec.function.runtime.RowFunction;
import io.willow.exec.function.runtime.UnaryKernel;
import io.willow.exec.function.string.StringFunctions;
import io.willow.exec.function.string.TextFormatFunctions;
import io.willow.exec.function.string.XmlFunctions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the kernel of a call. */
public final class Functions {
  /** Returns a new kernel for a call, or null if the function belongs to another family. */
  @FunctionalInterface
  private interface Family {
    @Nullable Kernel create(BoundCall call);
  }

  private static final List<Family> FAMILIES =
      List.of(
          Functions::createOperator,
          StringFunctions::create,
          DateFunctions::create,
          MathFunctions::create,
          ArrayFunctions::create,
          MapFunctions::create,
          EncodingFunctions::create,
          JsonFunctions::create,
          TextFormatFunctions::create,
          HyperLogLogFunctions::create,
          XmlFunctions::create,
          AesFunctions::create,
          RegexFunctions::create);

  private Functions() {}

  public static Kernel createKernel(BoundCall call) {
    for (Family family : FAMILIES) {
      Kernel kernel = family.create(call);
      if (kernel != null) {
        return NumericKernel.accelerate(call, kernel);
      }
    }
    throw new IllegalArgumentException("No kernel implements " + call);
  }

  private static @Nullable Kernel createOperator(BoundCall call) {
    return switch (call.function()) {
      case CAST, TRY_CAST -> Casts.create(call);
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO -> createArithmetic(call);
      case YEAR, QUARTER, MONTH, DAY, WEEKDAY, DAY_OF_WEEK, HOUR, MINUTE, SECOND ->
          call.isZoned(call.getArgumentType(0))
              ? null
              : UnaryKernel.valueOf(call.function().name());
      case OCTET_LENGTH -> UnaryKernel.BYTE_COUNT;
      case LENGTH ->
          call.getArgumentType(0).equals(DataType.BINARY)
              ? UnaryKernel.BYTE_COUNT
              : UnaryKernel.CHARACTER_COUNT;
      case TIMESTAMP_ADD -> new TimestampAddition(call);
      case GREATEST -> RowFunction.nullAware(row -> chooseExtreme(row, 1));
      case LEAST -> RowFunction.nullAware(row -> chooseExtreme(row, -1));
      case IS_NOT_DISTINCT_FROM -> RowFunction.nullAware(row -> row.setBoolean(!isDistinct(row)));
      case IS_DISTINCT_FROM -> RowFunction.nullAware(row -> row.setBoolean(isDistinct(row)));
      case JSON_ROW -> RowFunction.nullAware(JsonWriter.createForResults(call)::writeRow);
      case REFLECT, TRY_REFLECT -> new JavaMethodCall(call);
      case RAISE_ERROR ->
          RowFunction.nullAware(
              row -> {
                throw new IllegalArgumentException(
                    row.isNull(0) ? "raise_error(NULL)" : row.getString(0));
              });
      default -> null;
    };
  }

  private static Kernel createArithmetic(BoundCall call) {
    if (call.resultType().isDecimal()) {
      return DecimalArithmetic.create(call);
    }
    if (call.getArgumentType(0).isDecimal()) {
      return new DecimalQuotient().applyErrorMode(call);
    }
    return call.resultType().isInterval() && call.getArgumentType(1).isNumeric()
        ? new IntervalScaling(call).applyErrorMode(call)
        : new PrimitiveArithmetic(call.function(), call.errorMode());
  }

  private static boolean isDistinct(Invocation call) {
    return (call.isNull(0) || call.isNull(1))
        ? call.isNull(0) != call.isNull(1)
        : compareArguments(call, 0, 1) != 0;
  }

  private static void chooseExtreme(Invocation call, int sign) {
    int best = -1;
    for (int index = 0; index < call.getArgumentCount(); index++) {
      if (!call.isNull(index)
          && (best < 0 || Integer.signum(compareArguments(call, index, best)) == sign)) {
        best = index;
      }
    }
    if (best < 0) {
      call.setNull();
    } else {
      call.setToArgument(best);
    }
  }

  private static int compareArguments(Invocation call, int left, int right) {
    return Comparison.compareValues(
        call.getArgument(left).physicalType(), call.getAddress(left), call.getAddress(right));
  }
}
