package io.willow.exec.expression;

import static io.willow.exec.expression.TestExpressions.call;
import static io.willow.exec.expression.TestExpressions.column;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.WillowException;
import io.willow.columnar.testing.TestBatches;
import io.willow.memory.Scratch;
import io.willow.memory.ScratchExhaustedException;
import io.willow.plan.expression.Expression;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.Signature;
import io.willow.plan.function.TypeCoercion;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Calls every function with extreme numbers, malformed UTF-8 and NULLs. A row gives a value or a
 * user error, and the same value in a batch as alone, so no state leaks between rows.
 */
class ExtremeArgumentsTest {
  private static final List<Object> STRINGS =
      List.of(
          "",
          " ",
          "a",
          "é😀 a,b:c,é😀 a",
          "(a|)*",
          "%_\\",
          "$1",
          "$.a[*]",
          "{\"a\":[1,{}]}",
          "[1,",
          "day",
          "MONTH",
          "UTC",
          "yyyy",
          "2024",
          "-12",
          "%s%d",
          "http://a/b?c=d",
          new byte[] {-128, 'a', -16},
          new byte[] {0, 1, -1, -65, -65, -65, -65, -65});

  @AutoClose private final Arena arena = Arena.ofShared();
  private final Scratch scratch = TestBatches.newScratch(arena, 1 << 20);
  private final Random random = new Random(1);

  static Stream<ScalarFunction> listFunctions() {
    return Stream.of(ScalarFunction.values())
        .filter(function -> !function.getSignatures().isEmpty());
  }

  @ParameterizedTest
  @MethodSource("listFunctions")
  void rowsAreIndependentAndFailOnlyWithUserErrors(ScalarFunction function) {
    for (Signature signature : function.getSignatures()) {
      int minCount = signature.minArgumentCount();
      for (int count = minCount;
          count <= Math.min(minCount + 2, signature.maxArgumentCount());
          count++) {
        // An unconstrained parameter is VOID, which has no values to try.
        List<DataType> types =
            function.bind(Collections.nCopies(count, null), true).parameterTypes();
        checkCall(
            function,
            function.bind(
                TypeCoercion.toStoredType(
                        DataType.struct(types.stream().map(type -> new Field("", type)).toList()))
                    .children()
                    .stream()
                    .map(Field::type)
                    .toList(),
                true));
      }
    }
  }

  private void checkCall(ScalarFunction function, Signature.Binding binding) {
    List<DataType> types = binding.parameterTypes();
    Expression[] columns =
        IntStream.range(0, types.size())
            .mapToObj(index -> column(index, types.get(index)))
            .toArray(Expression[]::new);
    Expression json =
        call(
            ScalarFunction.JSON_ROW,
            DataType.VARCHAR,
            call(function, binding.returnType(), columns));
    ExpressionEvaluator evaluator = new ExpressionEvaluator(List.of(json), scratch);
    List<List<Object>> rows = new ArrayList<>();
    List<List<Object>> expected = new ArrayList<>();
    for (int trial = 0; trial < 300; trial++) {
      List<Object> row = types.stream().map(this::generateValue).toList();
      try {
        expected.addAll(
            TestBatches.toRows(
                evaluator.evaluate(TestBatches.fromRows(types, List.of(row), scratch))));
        rows.add(row);
      } catch (RuntimeException e) {
        assertThat(e)
            .as("%s%s", function, row)
            .isInstanceOfAny(WillowException.class, ScratchExhaustedException.class);
      }
      scratch.release(0);
    }
    if (!rows.isEmpty()) {
      assertThat(
              TestBatches.toRows(
                  evaluator.evaluate(TestBatches.fromRows(types, rows, scratch, random))))
          .as("%s", function)
          .isEqualTo(expected);
    }
  }

  private Object generateValue(DataType type) {
    List<?> candidates =
        switch (type.kind()) {
          case BOOLEAN -> List.of(true, false);
          case INTEGER, DATE -> List.of(0, 1, -1, 2, 16, -5, Integer.MIN_VALUE, Integer.MAX_VALUE);
          case BIGINT, TIMESTAMP, TIMESTAMP_NTZ ->
              List.of(0L, 1L, -1L, 70L, 1L << 50, Long.MIN_VALUE, Long.MAX_VALUE);
          case DOUBLE -> List.of(-0.0, 1.5, -1e308, Double.NaN, Double.POSITIVE_INFINITY);
          case ARRAY ->
              List.of(
                  Stream.generate(() -> generateValue(type.elementType()))
                      .limit(random.nextInt(5))
                      .toList());
          case MAP ->
              List.of(Map.of(), Collections.singletonMap("a", generateValue(type.valueType())));
          default -> STRINGS;
        };
    return random.nextInt(12) == 0 ? null : candidates.get(random.nextInt(candidates.size()));
  }
}
