package io.willow.exec.aggregate;

import static io.willow.columnar.DataType.BIGINT;
import static io.willow.columnar.DataType.BOOLEAN;
import static io.willow.columnar.DataType.DOUBLE;
import static io.willow.columnar.DataType.INTEGER;
import static io.willow.columnar.DataType.VARCHAR;
import static io.willow.exec.aggregate.AggregateCase.TWO_STEP_MINIMUM_BYTES;
import static io.willow.exec.aggregate.AggregateCase.createCall;
import static io.willow.exec.hash.HashTestRunner.MINIMUM_BYTES;
import static io.willow.exec.hash.HashTestRunner.PAGE_BYTES;
import static io.willow.exec.hash.HashTestRunner.createLeaf;
import static io.willow.exec.hash.HashTestRunner.createRandom;
import static io.willow.exec.hash.HashTestRunner.createSource;
import static io.willow.exec.hash.HashTestRunner.findCollidingKeys;
import static io.willow.exec.hash.HashTestRunner.getSeeds;
import static io.willow.exec.hash.HashTestRunner.run;
import static io.willow.exec.sort.SortTestData.ALL_TYPES;
import static io.willow.exec.sort.SortTestData.assertSameRows;
import static io.willow.exec.sort.SortTestData.generateRows;
import static io.willow.plan.expression.AggregateCall.NO_FILTER;
import static io.willow.plan.function.AggregateFunction.AVG;
import static io.willow.plan.function.AggregateFunction.COUNT;
import static io.willow.plan.function.AggregateFunction.COUNT_DISTINCT;
import static io.willow.plan.function.AggregateFunction.MAX;
import static io.willow.plan.function.AggregateFunction.MIN;
import static io.willow.plan.function.AggregateFunction.SUM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.columnar.DataType;
import io.willow.columnar.testing.TestBatches;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.RuntimeFilter;
import io.willow.exec.hash.HashTestRunner;
import io.willow.exec.hash.RevokingTask;
import io.willow.exec.sort.SortTestData;
import io.willow.memory.MinimumTooSmallException;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.PlanNode.Aggregate.Step;
import io.willow.plan.sizing.HashMinimums;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares hash aggregation with a model, under every kind of memory pressure. */
class HashAggregateOperatorTest {
  private static final List<DataType> TYPES = List.of(BIGINT, DOUBLE, VARCHAR);

  static IntStream listSeeds() {
    return getSeeds(30);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelOnRandomInputs(int seed) {
    Random random = createRandom(seed);
    int keyCount = random.nextInt(4);
    List<DataType> types = new ArrayList<>();
    random.ints(keyCount + 4L, 0, ALL_TYPES.size()).forEach(type -> types.add(ALL_TYPES.get(type)));
    types.add(BOOLEAN);
    List<AggregateCall> calls = new ArrayList<>();
    for (int remaining = random.nextInt(8) + (keyCount == 0 ? 1 : 0); remaining > 0; remaining--) {
      calls.add(chooseCall(types, random));
    }
    List<List<?>> rows = generateRows(types, random.nextInt(10) == 0 ? 0 : 4000, random);
    AggregateCase input = new AggregateCase(types, rows, keyCount, calls);
    HashTestRunner.assertSameRowsUnderPressure(
        TWO_STEP_MINIMUM_BYTES,
        random,
        random.nextBoolean() ? input::createSingleStep : input::createTwoSteps,
        input.computeExpectedRows());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void distinctCountsMatchModelOnRandomInputs(int seed) {
    Random random = createRandom(seed);
    int keyCount = 1 + random.nextInt(2);
    List<DataType> types = new ArrayList<>();
    random.ints(keyCount + 4L, 0, ALL_TYPES.size()).forEach(type -> types.add(ALL_TYPES.get(type)));
    types.add(BOOLEAN);
    List<AggregateCall> calls = new ArrayList<>();
    for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
      calls.add(createCall(COUNT_DISTINCT, types, NO_FILTER, random.nextInt(types.size())));
      calls.add(chooseCall(types, random));
    }
    Collections.shuffle(calls, random);
    AggregateCase input =
        new AggregateCase(types, generateRows(types, 4000, random), keyCount, calls);
    HashTestRunner.assertSameRowsUnderPressure(
        TWO_STEP_MINIMUM_BYTES + MINIMUM_BYTES,
        random,
        random.nextBoolean() ? input::createSingleStep : input::createTwoSteps,
        input.computeExpectedRows());
  }

  /** The values of group 0 alone are several times the minimum. */
  @Test
  void distinctCountsOfHotGroupSurviveRevocationAtAnySafePoint() {
    AggregateCase input =
        new AggregateCase(
            TYPES,
            generateRows(
                9000,
                row ->
                    List.of(
                        row % 3 > 0 ? 0 : row % 2000L,
                        row % 7 / 8.0,
                        "a long prefix " + row % 7001)),
            1,
            List.of(
                createCall(COUNT_DISTINCT, TYPES, NO_FILTER, 2),
                createCall(COUNT, TYPES, NO_FILTER),
                createCall(COUNT_DISTINCT, TYPES, NO_FILTER, 1)));
    List<List<?>> expected = input.computeExpectedRows();
    HashTestRunner.assertRevocableAtEverySafePoint(
        2 * MINIMUM_BYTES, input::createSingleStep, expected);
    HashTestRunner.assertSameRowsUnderPressure(
        2 * MINIMUM_BYTES, new Random(1), input::createSingleStep, expected);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelOnRunsOfEqualKeys(int seed) {
    Random random = createRandom(seed);
    List<DataType> types =
        List.of(ALL_TYPES.get(seed % ALL_TYPES.size()), seed % 2 == 0 ? BIGINT : INTEGER, VARCHAR);
    List<List<?>> rows = new ArrayList<>();
    for (List<?> row : generateRows(types, 700, random)) {
      rows.addAll(Collections.nCopies(1 + random.nextInt(9), row));
    }
    AggregateCase input =
        new AggregateCase(
            types, rows, 1 + random.nextInt(2), List.of(createCall(COUNT, types, NO_FILTER, 2)));
    HashTestRunner.assertSameRowsUnderPressure(
        TWO_STEP_MINIMUM_BYTES, random, input::createTwoSteps, input.computeExpectedRows());
  }

  private static AggregateCall chooseCall(List<DataType> types, Random random) {
    int column = random.nextInt(types.size());
    int filterColumn = random.nextInt(4) == 0 ? types.size() - 1 : NO_FILTER;
    List<AggregateFunction> functions = new ArrayList<>(List.of(COUNT, MIN, MAX));
    if (types.get(column).isNumeric()) {
      // The sum of random BIGINT values overflows, but their average does not.
      Collections.addAll(functions, AVG, types.get(column).equals(BIGINT) ? AVG : SUM);
    }
    return random.nextInt(8) == 0
        ? createCall(COUNT, types, filterColumn)
        : createCall(functions.get(random.nextInt(functions.size())), types, filterColumn, column);
  }

  /** The doubles span 60 decimal orders of magnitude, so a plain sum would depend on the order. */
  @Test
  void everyFunctionGivesIdenticalBitsInAnyOrderAndAtAnyBudget() {
    Random random = new Random(1);
    List<DataType> types = List.of(BIGINT, DOUBLE, DOUBLE, VARCHAR, BOOLEAN, INTEGER, BIGINT);
    List<List<?>> rows = new ArrayList<>();
    for (int row = 0; row < 3000; row++) {
      double real = random.nextGaussian() * Math.pow(10, random.nextInt(60) - 30);
      String text = row % 9 == 0 ? null : "a long prefix " + random.nextInt(20);
      long hash = row * 0x9E3779B97F4A7C15L;
      rows.add(Arrays.asList(row % 400L, real, random.nextDouble(), text, real > 0, row, hash));
    }
    List<AggregateFunction> functions = new ArrayList<>(List.of(AggregateFunction.values()));
    functions.removeIf(
        function -> function == AggregateFunction.SINGLE_VALUE || function.getSqlNames().isEmpty());
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateFunction function : functions) {
      int[] columns =
          switch (function) {
            case COUNT_IF, BOOL_AND, BOOL_OR -> new int[] {4};
            case BIT_AND, BIT_OR, BIT_XOR -> new int[] {5};
            case MAX, FIRST, COLLECT_SET, STRING_AGG -> new int[] {3};
            case MIN_BY, MAX_BY -> new int[] {3, 4};
            case APPROX_COUNT_DISTINCT -> new int[] {6};
            case COVAR_POP, COVAR_SAMP, CORR, PERCENTILE, PERCENTILE_APPROX -> new int[] {1, 2};
            default -> new int[] {1};
          };
      calls.add(createCall(function, types, NO_FILTER, columns));
    }
    for (List<AggregateCall> half :
        List.of(calls.subList(0, 20), calls.subList(20, calls.size()))) {
      AggregateCase input = new AggregateCase(types, rows, 1, half);
      List<List<?>> expected = run(TaskHarness.ample(), input::createSingleStep);
      Collections.shuffle(rows, random);
      HashTestRunner.assertSameRowsUnderPressure(
          TWO_STEP_MINIMUM_BYTES, random, input::createTwoSteps, expected);
    }
  }

  /** Rows that bypass a full table carry one intermediate for a MIN and a MAX of the same rows. */
  @Test
  void computesMinAndMaxOfSameStringsWithAndWithoutFilter() {
    Random random = new Random(1);
    List<DataType> types = List.of(BIGINT, VARCHAR, BOOLEAN);
    List<List<?>> rows = new ArrayList<>();
    for (int row = 0; row < 6000; row++) {
      String text = row % 9 == 0 ? null : "a long prefix " + random.nextInt();
      rows.add(Arrays.asList(random.nextLong(3000), text, random.nextBoolean()));
    }
    List<AggregateCall> calls =
        List.of(
            createCall(MAX, types, 2, 1),
            createCall(MIN, types, NO_FILTER, 1),
            createCall(MAX, types, NO_FILTER, 1),
            createCall(MIN, types, 2, 1));
    AggregateCase input = new AggregateCase(types, rows, 1, calls);
    HashTestRunner.assertSameRowsUnderPressure(
        TWO_STEP_MINIMUM_BYTES, random, input::createTwoSteps, input.computeExpectedRows());
  }

  @Test
  void givesSameRowsAtEveryBudget() {
    AggregateCase input = createCase(2000, row -> row % 3 == 0 ? 0 : row % 800L);
    List<List<?>> expected = input.computeExpectedRows();
    for (long grant = 0; grant < 160 << 10; grant += PAGE_BYTES) {
      TaskHarness harness = TaskHarness.withBudget(MINIMUM_BYTES, MINIMUM_BYTES + grant);
      assertSameRows(run(harness, input::createSingleStep), expected);
    }
  }

  @Test
  void givesSameRowsAfterRevocationAtAnySafePoint() {
    AggregateCase input = createCase(9000, row -> row % 5000L);
    HashTestRunner.assertRevocableAtEverySafePoint(
        TWO_STEP_MINIMUM_BYTES, input::createTwoSteps, input.computeExpectedRows());
  }

  @Test
  void givesSameRowsIfEveryLargeRehashIsRevoked() {
    AggregateCase input = createCase(120_000, row -> row % 80_000 * 1_000_003L);

    List<List<?>> output =
        run(
            TaskHarness.withBudget(MINIMUM_BYTES, 64 << 20),
            plain ->
                input.createSingleStep(
                    // Scratch is in use at the safe points of a rehash, but not between batches.
                    new OperatorContext(
                        new RevokingTask(plain.task(), _ -> !plain.getScratch().isEmpty()),
                        plain.maxRowBytes())));

    assertSameRows(output, run(TaskHarness.ample(), input::createSingleStep));
  }

  @Test
  void distinguishesKeysWithEqualHashes() {
    List<Long> keys = findCollidingKeys();
    AggregateCase input = createCase(2000, row -> keys.get(row % 2));
    assertSameRows(run(TaskHarness.ample(), input::createSingleStep), input.computeExpectedRows());
  }

  @ParameterizedTest
  @EnumSource(names = {"COUNT", "COUNT_DISTINCT"})
  void aggregatesInputThatIsClusteredByWindowPartition(AggregateFunction function) {
    List<DataType> types = List.of(BIGINT, BIGINT);
    // The partition in the middle has more groups than the smaller budgets hold.
    List<List<?>> rows =
        generateRows(40_000, row -> List.of(row / 5000 == 3 ? -1L : row / 7L, row % 3000 / 2L));
    AggregateCase input =
        new AggregateCase(types, rows, 2, List.of(createCall(function, types, NO_FILTER, 1)));
    PlanNode window = new PlanNode.Window(createLeaf(types), List.of(0), List.of(), List.of());
    HashTestRunner.assertSameRowsUnderPressure(
        function == COUNT ? MINIMUM_BYTES : 2 * MINIMUM_BYTES,
        new Random(1),
        context ->
            new HashAggregateOperator(
                context, createSource(context, types, rows), input.createNode(window, Step.SINGLE)),
        input.computeExpectedRows());
  }

  @Test
  void distinguishesNullFromIntegerWithSameHash() {
    List<DataType> types = List.of(INTEGER);
    List<List<?>> rows =
        generateRows(10, row -> Collections.singletonList(row < 4 ? null : Integer.MIN_VALUE));
    AggregateCase input =
        new AggregateCase(types, rows, 1, List.of(createCall(COUNT, types, NO_FILTER)));
    assertSameRows(run(TaskHarness.ample(), input::createSingleStep), input.computeExpectedRows());
  }

  /** DISTINCT is planned as two stacked aggregations. */
  @Test
  void orderedDistinctListsSurviveRevocationAtAnySafePoint() {
    List<DataType> types = List.of(BIGINT, BIGINT);
    AggregateCase distinct =
        new AggregateCase(
            types, generateRows(8000, row -> List.of(row % 1000L, row / 1000 % 3L)), 2, List.of());
    AggregateCall descending =
        new AggregateCall(
            AggregateFunction.COLLECT_LIST,
            Collections.nCopies(2, new Expression.ColumnReference(1, BIGINT)),
            NO_FILTER,
            List.of(new AggregateCall.Ordering(true, false)));
    PlanNode.Aggregate lists =
        new PlanNode.Aggregate(createLeaf(types), List.of(0), List.of(descending), Step.SINGLE);
    HashTestRunner.assertRevocableAtEverySafePoint(
        2 * MINIMUM_BYTES,
        context -> new HashAggregateOperator(context, distinct.createSingleStep(context), lists),
        generateRows(1000, key -> List.of((long) key, List.of(2L, 1L, 0L))));
  }

  /** A sum of BIGINT values can overflow, so all of its groups must be computed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finalStepSkipsRejectedGroupsUnlessTheyCanFail(boolean canFail) {
    List<DataType> types = List.of(BIGINT, canFail ? BIGINT : INTEGER);
    IntFunction<List<?>> createRow =
        row -> List.of(row % 3000L, canFail ? (Object) (long) row : (Object) row);
    AggregateCase input =
        new AggregateCase(
            types,
            generateRows(9000, createRow),
            1,
            List.of(createCall(AggregateFunction.SUM, types, NO_FILTER, 1)));
    HashTestRunner.assertSameRowsUnderPressure(
        TWO_STEP_MINIMUM_BYTES,
        new Random(1),
        context -> {
          Operator operator = input.createTwoSteps(context);
          operator.addRuntimeFilter(
              new RuntimeFilter(List.of(0), keys -> keys.slice(0, 0), List.of()));
          return operator;
        },
        canFail ? input.computeExpectedRows() : List.of());
  }

  @Test
  void partialStepCombinesHotKeyAmongUniqueKeys() {
    AggregateCase input = createCase(200_000, row -> row % 10 == 0 ? 0L : row);
    List<List<?>> output =
        TaskHarness.withBudget(1 << 20, 1 << 20)
            .call(
                task ->
                    SortTestData.collectRows(input.createPartialStep(new OperatorContext(task))));
    assertThat(output.size()).isBetween(180_001, 180_300);
  }

  @Test
  void partialStepCombinesHotKeyWithFewOfTheRows() {
    assertThat(countPartialRows(createCase(400_000, row -> row % 50 == 0 ? 0L : row)))
        .isBetween(392_001, 392_300);
  }

  private static int countPartialRows(AggregateCase input) {
    return TaskHarness.withBudget(1 << 20, 128 << 20)
        .call(task -> SortTestData.collectRows(input.createPartialStep(new OperatorContext(task))))
        .size();
  }

  @Test
  void partialStepForgetsKeysThatRepeatOnlyInRuns() {
    // Each key has two runs of 3 rows, which only a table of all 200,000 keys would combine.
    assertThat(countPartialRows(createCase(1_200_000, row -> row / 3L % 200_000)))
        .isBetween(400_000, 410_000);
  }

  @Test
  void partialStepCombinesRunsThatRecurInAShortCycle() {
    // The first table is flushed early, and the second holds the 30,000 keys of all five cycles.
    assertThat(countPartialRows(createCase(600_000, row -> row / 4L % 30_000)))
        .isBetween(30_000, 60_000);
  }

  /**
   * 4,000 states are 10 times the budget, and need one pass. {@code -Dwillow.groups=1000000} needs
   * 11 GB of disk.
   */
  static IntStream listWideGroupCounts() {
    return IntStream.of(4000, Integer.getInteger("willow.groups", 20_000));
  }

  @ParameterizedTest
  @MethodSource("listWideGroupCounts")
  void spillsWideStringStatesWithBoundedAmplification(int groupCount) {
    int valueBytes = 10_000;
    IntFunction<String> value = row -> "%010d".formatted(row).repeat(valueBytes / 10);
    List<List<?>> lazyRows =
        new AbstractList<>() {
          @Override
          public List<?> get(int row) {
            return List.of((long) row, 0.0, value.apply(row));
          }

          @Override
          public int size() {
            return groupCount;
          }
        };
    BitSet seenKeys = new BitSet();
    BatchSink verifier =
        batch -> {
          for (List<?> row : TestBatches.toRows(batch)) {
            int key = Math.toIntExact((Long) row.getFirst());
            assertThat(seenKeys.get(key)).isFalse();
            assertThat(row.getLast()).isEqualTo(value.apply(key));
            seenKeys.set(key);
          }
        };
    AggregateCase input =
        new AggregateCase(TYPES, lazyRows, 1, List.of(createCall(MAX, TYPES, NO_FILTER, 2)));
    long minimumBytes = new HashMinimums(64 << 10, valueBytes).getAggregationBytes(Step.SINGLE);
    TaskHarness harness = TaskHarness.withBudget(minimumBytes, 4 << 20);
    harness.run(
        task ->
            new HashAggregateOperator(
                    new OperatorContext(task),
                    SortTestData.createSource(task, TYPES, input.rows(), 20),
                    input.createNode(createLeaf(TYPES), Step.SINGLE))
                .produce(verifier));
    assertThat(seenKeys.cardinality()).isEqualTo(groupCount);
    double inputBytes = (double) groupCount * valueBytes;
    double passCount =
        Math.ceil(Math.log(inputBytes / (4 << 20)) / Math.log(HashMinimums.PARTITION_COUNT));
    // States outside the pool would not be spilled.
    assertThat((double) harness.getStatistics().spill().spilledBytes())
        .isPositive()
        .isBetween(
            inputBytes - harness.getStatistics().grants().poolBytes(),
            (passCount + 0.5) * inputBytes);
  }

  @Test
  void asksForLargerMinimumIfOneGroupDoesNotFit() {
    AggregateCase input =
        new AggregateCase(
            TYPES,
            List.of(List.of(1L, 0.0, "x".repeat(200_000))),
            1,
            List.of(createCall(MAX, TYPES, NO_FILTER, 2)));
    assertThatThrownBy(() -> run(TaskHarness.withBudget(MINIMUM_BYTES, 0), input::createSingleStep))
        .isInstanceOfSatisfying(
            MinimumTooSmallException.class,
            error -> assertThat(error.requiredRowBytes()).isGreaterThanOrEqualTo(200_000));
  }

  private static AggregateCase createCase(int rowCount, IntFunction<Long> key) {
    return new AggregateCase(
        TYPES,
        generateRows(rowCount, row -> List.of(key.apply(row), row / 8.0, "a long prefix " + row)),
        1,
        List.of(createCall(AVG, TYPES, NO_FILTER, 1), createCall(MAX, TYPES, NO_FILTER, 2)));
  }
}
