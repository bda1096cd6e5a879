package io.willow.exec.aggregate;

import static io.willow.columnar.DataType.BIGINT;
import static io.willow.columnar.DataType.BOOLEAN;
import static io.willow.columnar.DataType.DOUBLE;
import static io.willow.columnar.DataType.INTEGER;
import static io.willow.columnar.DataType.VARCHAR;
import static io.willow.exec.aggregate.AggregateCase.createCall;
import static io.willow.exec.hash.HashTestRunner.run;
import static io.willow.exec.sort.SortTestData.assertSameRows;
import static io.willow.exec.sort.SortTestData.generateRows;
import static io.willow.plan.expression.AggregateCall.NO_FILTER;
import static io.willow.plan.function.AggregateFunction.APPROX_COUNT_DISTINCT;
import static io.willow.plan.function.AggregateFunction.AVG;
import static io.willow.plan.function.AggregateFunction.BIT_AND;
import static io.willow.plan.function.AggregateFunction.BIT_OR;
import static io.willow.plan.function.AggregateFunction.BIT_XOR;
import static io.willow.plan.function.AggregateFunction.BOOL_AND;
import static io.willow.plan.function.AggregateFunction.BOOL_OR;
import static io.willow.plan.function.AggregateFunction.COLLECT_LIST;
import static io.willow.plan.function.AggregateFunction.COLLECT_SET;
import static io.willow.plan.function.AggregateFunction.CORR;
import static io.willow.plan.function.AggregateFunction.COUNT_IF;
import static io.willow.plan.function.AggregateFunction.COVAR_POP;
import static io.willow.plan.function.AggregateFunction.COVAR_SAMP;
import static io.willow.plan.function.AggregateFunction.MAX_BY;
import static io.willow.plan.function.AggregateFunction.MEDIAN;
import static io.willow.plan.function.AggregateFunction.MIN_BY;
import static io.willow.plan.function.AggregateFunction.PERCENTILE;
import static io.willow.plan.function.AggregateFunction.PERCENTILE_APPROX;
import static io.willow.plan.function.AggregateFunction.SINGLE_VALUE;
import static io.willow.plan.function.AggregateFunction.STDDEV_POP;
import static io.willow.plan.function.AggregateFunction.STDDEV_SAMP;
import static io.willow.plan.function.AggregateFunction.STRING_AGG;
import static io.willow.plan.function.AggregateFunction.SUM;
import static io.willow.plan.function.AggregateFunction.VAR_POP;
import static io.willow.plan.function.AggregateFunction.VAR_SAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.willow.columnar.DataType;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.function.AggregateFunction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks each function's values and errors, in one step and in two. */
class AggregateFunctionsTest {
  @Test
  void exactSumsOverflowOnlyIfResultDoes() {
    long max = Long.MAX_VALUE;
    assertThat(aggregate(SUM, BIGINT, max, max, max, -max, -max, -5L)).isEqualTo(max - 5);
    assertThat(aggregate(AVG, BIGINT, max, max, max)).isEqualTo((double) max);
    assertThatThrownBy(() -> aggregate(SUM, BIGINT, max, 1L))
        .hasMessageContaining("SUM does not fit in BIGINT");
    DataType type = DataType.decimal(38, 0);
    BigDecimal nines = new BigDecimal("9".repeat(38));
    assertThat(aggregate(SUM, type, nines, nines, nines, nines.negate(), nines.negate()))
        .isEqualTo(nines);
    assertThatThrownBy(() -> aggregate(SUM, type, nines, nines, nines))
        .hasMessageContaining("SUM does not fit in DECIMAL(38,0)");
  }

  @Test
  void decimalAverageRoundsHalfUp() {
    assertThat(aggregate(AVG, DataType.decimal(5, 1), -1, -1, 0, null))
        .isEqualTo(new BigDecimal("-0.66667"));
  }

  @Test
  void floatSumsAreCorrectlyRoundedAtEveryMagnitude() {
    Random random = new Random(1);
    List<DataType> types = List.of(INTEGER, DOUBLE);
    List<List<?>> rows = new ArrayList<>();
    for (int exponent = -1074; exponent < 1010; exponent++) {
      for (int index = 0; index < 8; index++) {
        double mantissa = (1 + random.nextDouble()) * (random.nextBoolean() ? 1 : -1);
        rows.add(List.of(exponent, Math.scalb(mantissa, exponent + random.nextInt(10))));
      }
    }
    AggregateCase input =
        new AggregateCase(types, rows, 1, List.of(createCall(SUM, types, NO_FILTER, 1)));
    assertSameRows(run(TaskHarness.ample(), input::createTwoSteps), input.computeExpectedRows());
  }

  @Test
  void floatSumsHandleExtremeValues() {
    double max = Double.MAX_VALUE;
    double infinity = Double.POSITIVE_INFINITY;
    assertThat(aggregate(SUM, DOUBLE, max, max, -max)).isEqualTo(max);
    assertThat(aggregate(SUM, DOUBLE, max, max)).isEqualTo(infinity);
    assertThat(aggregate(SUM, DOUBLE, 1.0, -infinity, 1e300)).isEqualTo(-infinity);
    assertThat(aggregate(SUM, DOUBLE, infinity, -infinity)).isEqualTo(Double.NaN);
    assertThat(aggregate(SUM, DOUBLE, 1e16, 1.0, -1e16)).isEqualTo(1.0);
  }

  @Test
  void varianceDoesNotSufferFromCancellation() {
    assertThat(aggregate(VAR_SAMP, DOUBLE, 1e15 + 4, 1e15 + 7, 1e15 + 13, 1e15 + 16))
        .isEqualTo(30.0);
    assertThat(aggregate(VAR_POP, DOUBLE, 0.1, 0.1, 0.1)).isEqualTo(0.0);
    assertThat(aggregate(STDDEV_POP, DOUBLE, 1.0, 5.0, null)).isEqualTo(2.0);
    assertThat(aggregate(STDDEV_SAMP, DOUBLE, 1.0)).isNull();
    assertThat(aggregate(VAR_POP, DOUBLE, 1.0, Double.NaN)).isEqualTo(Double.NaN);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 3e5, 2e7, 1e9})
  void varianceOfIntegersIsExactAtEveryMagnitude(double unit) {
    assertThat(aggregate(VAR_POP, DOUBLE, unit, -unit, 0.0, 3 * unit, -3 * unit))
        .isEqualTo(4 * unit * unit);
    assertThat(
            aggregateRows(
                COVAR_POP, List.of(DOUBLE, DOUBLE), List.of(), 3 * unit, -unit, unit, unit))
        .isEqualTo(-unit * unit);
  }

  @Test
  void covarianceAndCorrelationIgnoreIncompletePairs() {
    List<DataType> types = List.of(DOUBLE, DOUBLE);
    Object[] pairs = {1.0, 8.0, 2.0, 6.0, 3.0, 4.0, 9.0, null};
    assertThat(aggregateRows(COVAR_SAMP, types, List.of(), pairs)).isEqualTo(-2.0);
    assertThat(aggregateRows(COVAR_POP, types, List.of(), pairs)).isEqualTo(-4.0 / 3);
    assertThat(aggregateRows(CORR, types, List.of(), pairs)).isEqualTo(-1.0);
    assertThat(aggregateRows(CORR, types, List.of(), 1.0, 2.0, 1.0, 3.0)).isNull();
  }

  @Test
  void computesLogicalAndBitwiseFunctions() {
    assertThat(aggregate(BOOL_AND, BOOLEAN, true, null, false)).isEqualTo(false);
    assertThat(aggregate(BOOL_OR, BOOLEAN, true, null, false)).isEqualTo(true);
    assertThat(aggregate(COUNT_IF, BOOLEAN, true, null, false, true)).isEqualTo(2L);
    assertThat(aggregate(BIT_AND, INTEGER, 7, -2, null)).isEqualTo(6);
    assertThat(aggregate(BIT_OR, BIGINT, 1L, 1L << 40)).isEqualTo(1 + (1L << 40));
    assertThat(aggregate(BIT_XOR, INTEGER, 3, 5)).isEqualTo(6);
  }

  @Test
  void extremumByBreaksTiesByValueAndIgnoresNullKeys() {
    List<DataType> types = List.of(VARCHAR, INTEGER);
    Object[] rows = {"b", -1, "a", -1, "c", null, null, 9};
    assertThat(aggregateRows(MIN_BY, types, List.of(), rows)).isEqualTo("a");
    assertThat(aggregateRows(MAX_BY, types, List.of(), rows)).isNull();
  }

  @Test
  void singleValueRejectsSecondRow() {
    assertThat(aggregate(SINGLE_VALUE, INTEGER, 4)).isEqualTo(4);
    assertThat(aggregate(SINGLE_VALUE, INTEGER)).isNull();
    assertThatThrownBy(() -> aggregate(SINGLE_VALUE, INTEGER, 4, null))
        .hasMessageContaining("more than one row");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10, 300, 3000, 100_000})
  void approximateDistinctCountIsWithinTenPercent(int count) {
    Object[] values =
        IntStream.range(0, 2 * count)
            .mapToObj(row -> new SplittableRandom(row / 2).nextLong())
            .toArray();
    assertThat((Long) aggregate(APPROX_COUNT_DISTINCT, DataType.BIGINT, values))
        .isCloseTo(count, withinPercentage(10));
  }

  @Test
  void collectsValuesInDefinedOrder() {
    assertThat(aggregate(COLLECT_LIST, INTEGER, 3, null, -1, 3)).isEqualTo(List.of(-1, 3, 3));
    assertThat(aggregate(COLLECT_SET, VARCHAR, "b", "a\0", "b")).isEqualTo(List.of("a\0", "b"));
    assertThat(aggregate(COLLECT_LIST, INTEGER)).isEqualTo(List.of());
    assertThat(aggregate(STRING_AGG, VARCHAR)).isNull();
    List<AggregateCall.Ordering> descending = List.of(new AggregateCall.Ordering(true, false));
    Object[] rows = {"x", ", ", "a", "y", ", ", null, "z", ", ", "ab", null, ", ", "b"};
    assertThat(aggregateRows(STRING_AGG, List.of(VARCHAR, VARCHAR, VARCHAR), descending, rows))
        .isEqualTo("z, x, y");
  }

  @Test
  void computesPercentiles() {
    assertThat(aggregate(MEDIAN, DOUBLE, 10.0, 1.0, null, 2.0, 4.0)).isEqualTo(3.0);
    List<Double> fractions = List.of(0.0, 0.5, 1.0);
    List<DataType> types = List.of(INTEGER, DataType.array(DOUBLE));
    assertThat(aggregateRows(PERCENTILE_APPROX, types, List.of(), 5, fractions, 1, fractions))
        .isEqualTo(List.of(1, 1, 5));
    assertThatThrownBy(
            () -> aggregateRows(PERCENTILE, List.of(DOUBLE, DOUBLE), List.of(), 1.0, 1.5))
        .hasMessageContaining("between 0 and 1, but is 1.5");
  }

  private static Object aggregate(AggregateFunction function, DataType type, Object... values) {
    return aggregateRows(function, List.of(type), List.of(), values);
  }

  /** Takes the {@code values} of all rows, one row after another. */
  private static Object aggregateRows(
      AggregateFunction function,
      List<DataType> types,
      List<AggregateCall.Ordering> orderings,
      Object... values) {
    int width = types.size();
    List<List<?>> rows =
        generateRows(
            values.length / width,
            row -> Arrays.asList(values).subList(row * width, (row + 1) * width));
    AggregateCall unordered =
        createCall(function, types, NO_FILTER, IntStream.range(0, width).toArray());
    AggregateCall call = new AggregateCall(function, unordered.arguments(), NO_FILTER, orderings);
    AggregateCase input = new AggregateCase(types, rows, 0, List.of(call));
    List<List<?>> output = run(TaskHarness.ample(), input::createSingleStep);
    assertSameRows(run(TaskHarness.ample(), input::createTwoSteps), output);
    return output.getFirst().getFirst();
  }
}
