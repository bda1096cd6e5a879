package io.willow.exec.join;

import static io.willow.columnar.DataType.INTEGER;
import static io.willow.columnar.DataType.VARCHAR;
import static io.willow.exec.hash.HashTestRunner.MINIMUM_BYTES;
import static io.willow.exec.hash.HashTestRunner.PAGE_BYTES;
import static io.willow.exec.hash.HashTestRunner.createRandom;
import static io.willow.exec.hash.HashTestRunner.createSource;
import static io.willow.exec.hash.HashTestRunner.findCollidingKeys;
import static io.willow.exec.hash.HashTestRunner.getSeeds;
import static io.willow.exec.hash.HashTestRunner.run;
import static io.willow.exec.sort.SortTestData.ALL_TYPES;
import static io.willow.exec.sort.SortTestData.assertSameRows;
import static io.willow.exec.sort.SortTestData.generateRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.testing.TestBatches;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.RuntimeFilter;
import io.willow.exec.hash.HashTestRunner;
import io.willow.exec.hash.RevokingTask;
import io.willow.memory.Scratch;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.node.ExchangeSize;
import io.willow.plan.node.JoinType;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import io.willow.plan.node.StageOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares hash joins with nested loops, under every kind of memory pressure. */
class HashJoinOperatorTest {
  static IntStream listSeeds() {
    return getSeeds(45);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesNestedLoopsOnRandomInputs(int seed) {
    Random random = createRandom(seed);
    List<DataType> types = new ArrayList<>();
    List<Boolean> nullSafeKeys = new ArrayList<>();
    for (int key = new int[] {0, 1, 1, 1, 2, 3}[random.nextInt(6)]; key > 0; key--) {
      types.add(ALL_TYPES.get(random.nextInt(ALL_TYPES.size())));
      nullSafeKeys.add(random.nextInt(4) == 0);
    }
    Collections.addAll(types, INTEGER, VARCHAR, ALL_TYPES.get(random.nextInt(ALL_TYPES.size())));
    List<List<?>> rows = generateRows(types, 1200, random);
    int smallCount = random.nextInt(8) == 0 ? 0 : random.nextInt(20);
    int probeCount = random.nextInt(4) == 0 ? rows.size() - smallCount : smallCount;
    assertCorrectUnderPressure(
        new JoinCase(
            JoinType.values()[seed % JoinType.values().length],
            types,
            nullSafeKeys,
            random.nextBoolean(),
            rows.subList(0, probeCount),
            rows.subList(probeCount, rows.size())),
        random);
  }

  @ParameterizedTest
  @EnumSource
  void partitionsManyKeysRecursively(JoinType type) {
    Random random = createRandom(type.ordinal());
    long stride = random.nextBoolean() ? 1 : 1_000_003;
    IntFunction<Long> key = _ -> random.nextInt(50) == 0 ? null : stride * random.nextInt(6000);
    assertCorrectUnderPressure(
        JoinCase.create(type, random.nextBoolean(), 4000, key, 4000, key), random);
  }

  /** The hot key's rows are over 20 times the table's minimum, and no hash can divide them. */
  @ParameterizedTest
  @EnumSource
  void joinsKeyFarLargerThanMemoryOnEitherSideOrBoth(JoinType type) {
    Random random = createRandom(type.ordinal());
    IntFunction<Long> hot = row -> row % 10 == 0 ? row : 7L;
    IntFunction<Long> uniform = row -> row % 200L;
    assertCorrectUnderPressure(JoinCase.create(type, true, 400, uniform, 4000, hot), random);
    assertCorrectUnderPressure(JoinCase.create(type, false, 4000, hot, 400, uniform), random);
    assertCorrectUnderPressure(JoinCase.create(type, true, 160, hot, 1000, hot), random);
  }

  /** Two keys each have enough probe rows of one batch for a {@link HotChain}. */
  @ParameterizedTest
  @EnumSource
  void joinsKeysThatAreFrequentInOneBatch(JoinType type) {
    Random random = createRandom(type.ordinal());
    for (boolean hasResidual : List.of(true, false)) {
      JoinCase join = createHotChainCase(type, hasResidual, 2500);
      HashTestRunner.assertSameRowsUnderPressure(
          MINIMUM_BYTES,
          random,
          context -> createWithLargeBatches(join, context),
          join.computeExpectedRows());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"INNER", "PROBE_OUTER"})
  void givesSameRowsAfterRevocationInsideHotChain(JoinType type) {
    JoinCase join = createHotChainCase(type, true, 900);
    HashTestRunner.assertRevocableAtEverySafePoint(
        MINIMUM_BYTES,
        context -> createWithLargeBatches(join, context),
        join.computeExpectedRows());
  }

  @Test
  void emitsBuildColumnsOfHotChainAsConstants() {
    JoinCase join = createHotChainCase(JoinType.INNER, false, 900);
    AtomicLong constantRowCount = new AtomicLong();
    TaskHarness.withBudget(MINIMUM_BYTES, 64 << 20)
        .pageBytes(PAGE_BYTES)
        .run(
            task ->
                createWithLargeBatches(join, new OperatorContext(task, PAGE_BYTES))
                    .produce(
                        batch ->
                            constantRowCount.addAndGet(
                                batch.column(4).isConstant() ? batch.rowCount() : 0)));
    assertThat(constantRowCount.get()).isGreaterThanOrEqualTo(2 * 256 * 8);
  }

  /** The probe rows come in batches of 900. */
  private static Operator createWithLargeBatches(JoinCase join, OperatorContext context) {
    Operator probe =
        sink -> {
          Scratch scratch = context.getScratch();
          List<List<?>> rows = join.probeRows();
          for (int start = 0; start < rows.size(); start += 900) {
            long mark = scratch.mark();
            List<List<?>> slice = rows.subList(start, Math.min(rows.size(), start + 900));
            sink.push(TestBatches.fromRows(join.types(), slice, scratch, new Random(start)));
            scratch.release(mark);
            context.task().safePoint();
          }
        };
    Operator build = createSource(context, join.types(), join.buildRows());
    return new HashJoinOperator(context, probe, build, join.createNode(), null);
  }

  /** Keys 0 and 1 have 40% of the probe rows each, and 8 build rows, one with NULL values. */
  private static JoinCase createHotChainCase(JoinType type, boolean hasResidual, int probeCount) {
    IntFunction<List<?>> probeRow =
        row ->
            Arrays.asList(
                row % 97 == 0 ? null : row % 5 < 4 ? row % 5 / 2L : row % 300L,
                row % 11 == 0 ? null : row % 700,
                "probe payload " + row);
    IntFunction<List<?>> buildRow =
        row ->
            Arrays.asList(
                row % 50 < 2 ? row % 50L : row,
                row / 2 == 25 ? null : row + 100,
                row / 2 == 25 ? null : "build payload ".repeat(4) + row % (hasResidual ? 400 : 9));
    return new JoinCase(
        type,
        List.of(DataType.BIGINT, INTEGER, VARCHAR),
        List.of(false),
        hasResidual,
        IntStream.range(0, probeCount).mapToObj(probeRow).toList(),
        IntStream.range(0, 400).mapToObj(buildRow).toList());
  }

  @Test
  void givesSameRowsAtEveryBudget() {
    JoinCase join = createSkewedCase(JoinType.FULL_OUTER);
    List<List<?>> expected = join.computeExpectedRows();
    for (long grant = 0; grant < 128 << 10; grant += PAGE_BYTES) {
      TaskHarness harness = TaskHarness.withBudget(MINIMUM_BYTES, MINIMUM_BYTES + grant);
      assertSameRows(run(harness, join::createOperator), expected);
    }
  }

  /** One run for each safe point of the build, the index, the probe and the unmatched rows. */
  @ParameterizedTest
  @EnumSource(names = {"FULL_OUTER", "BUILD_SEMI", "MARK"})
  void givesSameRowsAfterRevocationAtAnySafePoint(JoinType type) {
    JoinCase join = createSkewedCase(type);
    HashTestRunner.assertRevocableAtEverySafePoint(
        MINIMUM_BYTES, join::createOperator, join.computeExpectedRows());
  }

  @Test
  void releasesMemoryInsideFanOutOfOneBatch() {
    JoinCase join = JoinCase.create(JoinType.INNER, false, 1, _ -> 7L, 40_000, _ -> 7L);
    TaskHarness.withBudget(MINIMUM_BYTES, 64 << 20)
        .pageBytes(PAGE_BYTES)
        .run(
            plainTask -> {
              RevokingTask task = new RevokingTask(plainTask, _ -> false);
              List<Long> revocableBytes = new ArrayList<>();
              AtomicLong rowCount = new AtomicLong();
              join.createOperator(new OperatorContext(task, PAGE_BYTES))
                  .produce(
                      batch -> {
                        revocableBytes.add(task.getRevocableBytes());
                        rowCount.addAndGet(batch.rowCount());
                        task.requestRevocation();
                      });
              assertThat(revocableBytes.getFirst()).isGreaterThan(1 << 20);
              assertThat(revocableBytes.subList(5, revocableBytes.size())).containsOnly(0L);
              assertThat(rowCount).hasValue(40_000);
            });
  }

  @Test
  void reloadsBuildRowsWhenMemoryReturnsDuringProbe() {
    JoinCase join =
        JoinCase.create(
            JoinType.FULL_OUTER, false, 30_000, row -> row % 900L, 1000, row -> row + 0L);
    AtomicLong finalRevocableBytes = new AtomicLong();
    List<List<?>> actual =
        run(
            TaskHarness.withBudget(MINIMUM_BYTES, 64 << 20),
            plain -> {
              RevokingTask task = new RevokingTask(plain.task(), _ -> false);
              Operator probe =
                  sink -> {
                    task.requestRevocation();
                    createSource(plain, join.types(), join.probeRows()).produce(sink);
                    finalRevocableBytes.set(task.getRevocableBytes());
                  };
              Operator build = createSource(plain, join.types(), join.buildRows());
              return new HashJoinOperator(
                  new OperatorContext(task, PAGE_BYTES), probe, build, join.createNode(), null);
            });
    assertSameRows(actual, join.computeExpectedRows());
    assertThat(finalRevocableBytes).hasPositiveValue();
  }

  /** The budget drops to the minimum while the table is large, so spilling gets no grant. */
  @Test
  void finishesWhenEveryFreedByteIsTakenAway() {
    JoinCase join =
        JoinCase.create(JoinType.FULL_OUTER, false, 9000, row -> row * 2L, 9000, row -> row * 3L);
    TaskHarness harness = TaskHarness.withBudget(MINIMUM_BYTES, 64 << 20);
    List<List<?>> actual =
        run(
            harness,
            plain -> {
              RevokingTask task = new RevokingTask(plain.task(), _ -> false);
              Operator operator = join.createOperator(new OperatorContext(task, PAGE_BYTES));
              return sink ->
                  operator.produce(
                      batch -> {
                        harness.getManager().setBudgetBytes(MINIMUM_BYTES);
                        task.requestRevocation();
                        sink.push(batch);
                      });
            });
    assertSameRows(actual, join.computeExpectedRows());
  }

  @ParameterizedTest
  @EnumSource
  void runtimeFilterRejectsOnlyRowsThatJoinDiscards(JoinType type) {
    JoinCase join = JoinCase.create(type, false, 3000, row -> row + 0L, 500, row -> row * 7L);
    AtomicLong rejectedCount = new AtomicLong();
    HashTestRunner.assertSameRowsUnderPressure(
        MINIMUM_BYTES,
        createRandom(type.ordinal()),
        context ->
            new HashJoinOperator(
                context,
                new FilteringSource(
                    createSource(context, join.types(), join.probeRows()),
                    new ArrayList<>(),
                    rejectedCount),
                createSource(context, join.types(), join.buildRows()),
                join.createNode(),
                null),
        join.computeExpectedRows());
    assertThat(rejectedCount.get() == 0)
        .isEqualTo(
            Set.of(JoinType.PROBE_OUTER, JoinType.FULL_OUTER, JoinType.PROBE_ANTI, JoinType.MARK)
                .contains(type));
  }

  /** Applies runtime filters on column 0, as a scan does. */
  private record FilteringSource(
      Operator input, List<RuntimeFilter> filters, AtomicLong rejectedCount) implements Operator {
    @Override
    public void addRuntimeFilter(RuntimeFilter filter) {
      filters.add(filter);
    }

    @Override
    public void produce(BatchSink sink) {
      input.produce(
          batch -> {
            Batch keys =
                filters.isEmpty() ? batch : filters.getFirst().selector().apply(batch.project(0));
            rejectedCount.addAndGet(batch.rowCount() - keys.rowCount());
            if (keys.rowCount() > 0) {
              sink.push(keys.withColumns(batch.columns()));
            }
          });
    }
  }

  /** With unique build keys, such a join needs only the key bitmap. */
  @ParameterizedTest
  @ValueSource(ints = {500, 400})
  void innerJoinWithoutBuildColumnsRepeatsProbeRowsPerMatch(int buildKeyCount) {
    JoinCase join =
        JoinCase.create(
            JoinType.INNER,
            false,
            3000,
            row -> row % 5 == 0 ? null : row - 900L,
            500,
            row -> row % buildKeyCount * 3L - 300);
    PlanNode leaf = HashTestRunner.createLeaf(join.types());
    PlanNode.Join node =
        new PlanNode.Join(
            JoinType.INNER,
            leaf,
            leaf,
            List.of(0),
            List.of(0),
            List.of(false),
            null,
            List.of(0, 1));
    HashTestRunner.assertSameRowsUnderPressure(
        MINIMUM_BYTES,
        new Random(1),
        context ->
            new HashJoinOperator(
                context,
                createSource(context, join.types(), join.probeRows()),
                createSource(context, join.types(), join.buildRows()),
                node,
                null),
        HashTestRunner.sortRows(
            join.computeExpectedRows().stream().<List<?>>map(row -> row.subList(0, 2)).toList()));
  }

  @ParameterizedTest
  @EnumSource
  void buildsFromSmallerPartitionWithSameRows(JoinType type) {
    JoinCase join = JoinCase.create(type, false, 300, row -> row * 5L, 900, row -> row / 2L);
    PlanNode.Join planned = join.createNode();
    PlanNode.Exchange small = new PlanNode.Exchange(1, 0, join.types(), false);
    PlanNode.Exchange large = new PlanNode.Exchange(2, 1, join.types(), false);
    Iterator<PlanNode.Exchange> inputs = List.of(small, large).iterator();
    Stage stage = new Stage(2, planned.mapInputs(_ -> inputs.next()), new StageOutput.Single());

    PlanNode.Join chosen =
        (PlanNode.Join)
            new BuildSideChooser(
                    exchange ->
                        exchange.equals(small) ? new ExchangeSize(3, 30) : new ExchangeSize(9, 90),
                    PAGE_BYTES)
                .chooseBuildSides(stage);

    assertThat(chosen.build()).isEqualTo(type == JoinType.MARK ? large : small);
    Function<PlanNode, List<List<?>>> rows =
        input -> input.equals(small) ? join.probeRows() : join.buildRows();
    assertSameRows(
        run(
            TaskHarness.ample(),
            context ->
                new HashJoinOperator(
                    context,
                    createSource(context, join.types(), rows.apply(chosen.probe())),
                    createSource(context, join.types(), rows.apply(chosen.build())),
                    chosen,
                    null)),
        join.computeExpectedRows());
  }

  @Test
  void stackedJoinsShareOneSmallBudget() {
    JoinCase join =
        JoinCase.create(JoinType.PROBE_SEMI, false, 3000, row -> row * 2L, 3000, row -> row * 3L);
    Function<OperatorContext, Operator> factory =
        context -> {
          Operator operator = createSource(context, join.types(), join.probeRows());
          for (int depth = 0; depth < 4; depth++) {
            Operator build = createSource(context, join.types(), join.buildRows());
            operator = new HashJoinOperator(context, operator, build, join.createNode(), null);
          }
          return operator;
        };
    HashTestRunner.assertSameRowsUnderPressure(
        4 * MINIMUM_BYTES, new Random(1), factory, join.computeExpectedRows());
  }

  @Test
  void distinguishesKeysWithEqualHashes() {
    List<Long> keys = findCollidingKeys();
    IntFunction<Long> key = row -> keys.get(row % 2);
    assertCorrectUnderPressure(
        JoinCase.create(JoinType.FULL_OUTER, false, 3, key, 500, key), new Random(1));
    assertCorrectUnderPressure(
        JoinCase.create(JoinType.FULL_OUTER, false, 3, key, 500, _ -> keys.getFirst()),
        new Random(1));
  }

  @Test
  void joinsKeysAtBothEndsOfBigintRange() {
    IntFunction<Long> probeKey = row -> Long.MAX_VALUE - 5 + row;
    for (long start : new long[] {Long.MIN_VALUE, Long.MAX_VALUE - 2, Long.MAX_VALUE}) {
      assertCorrectUnderPressure(
          JoinCase.create(JoinType.FULL_OUTER, false, 12, probeKey, 3, row -> start + row),
          new Random(1));
    }
  }

  private static JoinCase createSkewedCase(JoinType type) {
    return JoinCase.create(
        type,
        true,
        1500,
        row -> row % 25 == 0 && row < 700 ? 7L : row,
        600,
        row -> row % 2 == 0 ? 7L : row * 3L);
  }

  private static void assertCorrectUnderPressure(JoinCase join, Random random) {
    HashTestRunner.assertSameRowsUnderPressure(
        MINIMUM_BYTES, random, join::createOperator, join.computeExpectedRows());
  }
}
