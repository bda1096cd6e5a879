package io.willow.exec.stream;

import static io.willow.columnar.DataType.BOOLEAN;
import static io.willow.columnar.DataType.INTEGER;
import static io.willow.columnar.DataType.VARCHAR;
import static io.willow.exec.expression.TestExpressions.call;
import static io.willow.exec.expression.TestExpressions.column;
import static io.willow.exec.expression.TestExpressions.literal;
import static java.util.Arrays.asList;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.DataType;
import io.willow.columnar.testing.TestBatches;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.expression.Expression;
import io.willow.plan.function.ScalarFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamOperatorsTest {
  private static final Expression NUMBER = column(0, INTEGER);
  private static final Expression LONG_STRING =
      call(ScalarFunction.REPEAT, VARCHAR, literal("x", VARCHAR), NUMBER);

  /** Runs an operator with 256 KB of scratch. */
  private static List<List<Object>> collectRows(Function<OperatorContext, Operator> factory) {
    List<List<Object>> rows = new ArrayList<>();
    TaskHarness.ample()
        .scratchBytes(256 << 10)
        .run(
            task -> {
              factory
                  .apply(new OperatorContext(task))
                  .produce(batch -> rows.addAll(TestBatches.toRows(batch)));
              assertThat(task.scratch().isEmpty()).isTrue();
            });
    return rows;
  }

  private static Operator createRange(OperatorContext context, int rowCount) {
    return new ValuesOperator(
        context,
        List.of(INTEGER),
        IntStream.range(0, rowCount).mapToObj(value -> List.of(literal(value, INTEGER))).toList());
  }

  @Test
  void projectSlicesResultsThatExceedScratch() {
    assertThat(
            collectRows(
                context ->
                    new ProjectOperator(
                        context, createRange(context, 3000), List.of(NUMBER, LONG_STRING))))
        .isEqualTo(
            IntStream.range(0, 3000).mapToObj(value -> List.of(value, "x".repeat(value))).toList());
  }

  @Test
  void filterSlicesIntermediateResultsThatExceedScratch() {
    Expression remainder =
        call(
            ScalarFunction.MODULO,
            INTEGER,
            call(ScalarFunction.LENGTH, INTEGER, LONG_STRING),
            literal(1000, INTEGER));
    Expression predicate = call(ScalarFunction.EQUAL, BOOLEAN, remainder, literal(999, INTEGER));
    assertThat(
            collectRows(
                context -> new FilterOperator(context, createRange(context, 3000), predicate)))
        .containsExactly(List.of(999), List.of(1999), List.of(2999));
  }

  @Test
  void limitStopsOnlyItsOwnInput() {
    List<List<Object>> rows =
        collectRows(
            context -> {
              Operator first = new LimitOperator(context, createRange(context, 5000), 2047, 2);
              Operator second = new LimitOperator(context, createRange(context, 5000), 0, 5);
              Operator unreached =
                  _ -> {
                    throw new AssertionError("The limit did not stop its input");
                  };
              return new LimitOperator(
                  context, new UnionOperator(List.of(first, second, unreached)), 1, 3);
            });
    assertThat(rows).containsExactly(List.of(2048), List.of(0), List.of(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void explodeSpreadsAnArrayOverBatches(boolean outer) {
    Expression start = call(ScalarFunction.NULLIF, INTEGER, NUMBER, literal(0, INTEGER));
    Expression array =
        call(ScalarFunction.SEQUENCE, DataType.array(INTEGER), start, literal(2999, INTEGER));
    List<List<Object>> expected =
        new ArrayList<>(outer ? List.of(asList(0, null, null)) : List.of());
    for (int number = 1; number < 3; number++) {
      for (int element = number; element < 3000; element++) {
        expected.add(List.of(number, element - number, element));
      }
    }
    List<List<Object>> rows =
        collectRows(
            context -> {
              Operator arrays =
                  new ProjectOperator(context, createRange(context, 3), List.of(NUMBER, array));
              return sink ->
                  new ExplodeOperator(context, arrays, 1, outer)
                      .produce(batch -> sink.push(batch.project(0, 2, 3)));
            });
    assertThat(rows).isEqualTo(expected);
  }
}
