package io.willow.exec.function.numeric;

import static io.willow.columnar.DataType.BIGINT;
import static io.willow.columnar.DataType.DATE;
import static io.willow.columnar.DataType.DOUBLE;
import static io.willow.columnar.DataType.INTEGER;
import static io.willow.columnar.DataType.TIMESTAMP;
import static io.willow.columnar.DataType.TINYINT;
import static io.willow.columnar.DataType.decimal;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.testing.TestBatches;
import io.willow.exec.function.Functions;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Kernel;
import io.willow.exec.function.runtime.Numbers;
import io.willow.exec.function.runtime.RowException;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.function.ScalarFunction;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NumericKernelTest {
  private static final List<DataType> TYPES =
      List.of(
          TINYINT,
          INTEGER,
          BIGINT,
          DOUBLE,
          decimal(5, 2),
          decimal(18, 0),
          decimal(18, 17),
          decimal(25, 4));
  private static final double[] SPECIAL_DOUBLES = {
    0.0,
    -0.0,
    Double.NaN,
    Double.NEGATIVE_INFINITY,
    1.005,
    -2.5,
    127.9,
    -128.5,
    0x1p31,
    0x1p53,
    0x1p63,
    999.995
  };

  @AutoClose private final Arena arena = Arena.ofShared();
  private final Scratch scratch = TestBatches.newScratch(arena, 1 << 16);
  private final Random random = new Random(1);

  @Test
  void eachLoopAgreesWithTheGeneralKernel() {
    Set<NumericLoop> testedLoops = EnumSet.noneOf(NumericLoop.class);
    for (BoundCall call : listCalls()) {
      if (Functions.createKernel(call) instanceof NumericKernel kernel) {
        testedLoops.add(kernel.loop());
        for (int trial = 0; trial < 2000; trial++) {
          scratch.release(0);
          Batch batch =
              new Batch(
                  call.argumentTypes().stream().map(this::nextValue).toArray(Vector[]::new), 1);
          assertThat(evaluate(kernel, batch, call))
              .as(() -> call + " of " + Values.read(batch.column(0), 0))
              .isEqualTo(evaluate(kernel.general(), batch, call));
        }
      }
    }
    assertThat(testedLoops).containsExactly(NumericLoop.values());
  }

  private static List<BoundCall> listCalls() {
    List<BoundCall> calls = new ArrayList<>();
    for (DataType type : TYPES) {
      TYPES.forEach(target -> calls.add(bindCall(ScalarFunction.CAST, target, type)));
      calls.add(bindCall(ScalarFunction.ABS, type, type));
      calls.add(bindCall(ScalarFunction.NEGATE, type, type));
      calls.add(bindCall(ScalarFunction.GREATEST, type, type, type));
      calls.add(bindCall(ScalarFunction.LEAST, type, type, type));
      if (type.isInteger()) {
        calls.add(bindCall(ScalarFunction.BITWISE_AND, type, type, type));
      }
    }
    calls.addAll(
        List.of(
            bindCall(ScalarFunction.CAST, TIMESTAMP, DATE),
            bindCall(ScalarFunction.CAST, BIGINT, TIMESTAMP),
            bindCall(ScalarFunction.ROUND, DOUBLE, DOUBLE),
            bindCall(ScalarFunction.ROUND, DOUBLE, DOUBLE, TINYINT),
            bindCall(ScalarFunction.BROUND, DOUBLE, DOUBLE, TINYINT),
            bindCall(ScalarFunction.ROUND, decimal(4, 1), decimal(5, 2), TINYINT),
            bindCall(ScalarFunction.ROUND, decimal(4, 0), decimal(5, 2)),
            bindCall(ScalarFunction.FLOOR, DOUBLE, DOUBLE),
            bindCall(ScalarFunction.CEIL, DOUBLE, DOUBLE, TINYINT),
            bindCall(ScalarFunction.SQRT, DOUBLE, DOUBLE),
            bindCall(ScalarFunction.LN, DOUBLE, DOUBLE),
            bindCall(ScalarFunction.DATE_ADD, DATE, DATE, INTEGER),
            bindCall(ScalarFunction.DATE_DIFF, INTEGER, DATE, DATE)));
    return calls;
  }

  private static BoundCall bindCall(ScalarFunction function, DataType type, DataType... arguments) {
    return new BoundCall(function, List.of(arguments), type, EvaluationMode.DEFAULT);
  }

  private Vector nextValue(DataType type) {
    Vector vector = Vector.allocate(type, 1, scratch);
    long bits = random.nextLong() >> random.nextInt(Long.SIZE);
    if (type.equals(DOUBLE)) {
      NativeMemory.putDouble(
          vector.values(),
          random.nextBoolean()
              ? SPECIAL_DOUBLES[random.nextInt(SPECIAL_DOUBLES.length)]
              : (double) bits / Math.pow(10, random.nextInt(20)));
    } else if (type.isDecimal()) {
      NativeMemory.putLong(vector.values(), bits % Decimals.getPowerOfTen(type.precision()));
    } else {
      long max = Numbers.getMaxInteger(type);
      Numbers.writeWrapped(type, vector.values(), random.nextInt(8) == 0 ? max + (bits & 1) : bits);
    }
    return vector;
  }

  private String evaluate(Kernel kernel, Batch arguments, BoundCall call) {
    Vector result = Vector.allocateNullable(call.resultType(), 1, scratch);
    try {
      kernel.apply(arguments, result, scratch);
      return String.valueOf(Values.read(result, 0));
    } catch (RowException failure) {
      return failure.getCode().name();
    }
  }
}
