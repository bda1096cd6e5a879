package io.willow.exec.sort;

import static io.willow.exec.sort.SortTestData.ALL_TYPES;
import static io.willow.exec.sort.SortTestData.PAGE_BYTES;
import static io.willow.exec.sort.SortTestData.assertSameRows;
import static io.willow.exec.sort.SortTestData.chooseKeys;
import static io.willow.exec.sort.SortTestData.chooseTypes;
import static io.willow.exec.sort.SortTestData.collectRows;
import static io.willow.exec.sort.SortTestData.createSource;
import static io.willow.exec.sort.SortTestData.generateRows;
import static io.willow.exec.sort.SortTestData.runOperator;
import static io.willow.exec.sort.SortTestData.sortRows;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.columnar.DataType;
import io.willow.columnar.Hashing;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.sort.SortColumn;
import io.willow.columnar.testing.TestBatches;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.MinimumTooSmallException;
import io.willow.memory.TaskContext;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.node.PlanNode;
import io.willow.plan.sizing.SortMinimums;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SortOperatorTest {
  private static final long MINIMUM_BYTES = new SortMinimums(PAGE_BYTES, PAGE_BYTES).getSortBytes();
  private static final List<SortColumn> FIRST_COLUMN = List.of(SortColumn.ascending(0));
  private static final long LARGE_BUDGET_BYTES = 128 << 20;
  private static final List<DataType> KEY_AND_TEXT = List.of(DataType.INTEGER, DataType.VARCHAR);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("willow.sort.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void sortsRandomRowsInMemoryAndUnderRevocation(int seed) {
    Random random = new Random(Hashing.hashLong(seed));
    List<DataType> types = chooseTypes(random);
    List<SortColumn> keys = chooseKeys(types.size(), random);
    List<List<?>> rows = generateRows(types, seed < 3 ? seed : random.nextInt(12_000), random);
    List<List<?>> expected = sortRows(rows, keys);

    assertSameRows(runSort(TaskHarness.ample(), types, rows, keys), expected);
    long budgetBytes = MINIMUM_BYTES << random.nextInt(6);
    assertSameRows(
        runSort(TaskHarness.withBudget(MINIMUM_BYTES, budgetBytes).stress(), types, rows, keys),
        expected);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void sortsRowsThatArePresortedByLeadingKeys(int seed) {
    Random random = new Random(Hashing.hashLong(seed));
    List<DataType> types = chooseTypes(random);
    List<SortColumn> keys = chooseKeys(types.size(), random);
    int presortedKeyCount = Math.min(keys.size(), 1 + random.nextInt(3));
    List<List<?>> expected = sortRows(generateRows(types, 20_000, random), keys);
    List<List<?>> rows = sortRows(expected, keys.subList(0, presortedKeyCount));
    PlanNode.Sort node =
        new PlanNode.Sort(new PlanNode.Values(types, List.of()), keys, presortedKeyCount, true);
    for (TaskHarness harness :
        List.of(TaskHarness.ample(), TaskHarness.withBudget(MINIMUM_BYTES, 1 << 20).stress())) {
      assertSameRows(
          runOperator(
              harness, types, rows, (context, input) -> new SortOperator(context, input, node)),
          expected);
    }
  }

  @Test
  void breaksTheTiesOfPresortedRowsAcrossBatches() {
    List<List<?>> rows =
        generateRows(50_000, row -> List.of(row - (row % 997 == 1 ? 1 : 0), "t" + (99_999 - row)));
    PlanNode.Sort node =
        new PlanNode.Sort(new PlanNode.Values(KEY_AND_TEXT, List.of()), FIRST_COLUMN, 1, true);
    List<List<?>> actual =
        TaskHarness.ample()
            .call(
                task -> {
                  // Each batch has distinct keys, and ends between two peers.
                  Operator source =
                      sink -> {
                        for (int start = 1; start < rows.size(); start += 997) {
                          long mark = task.scratch().mark();
                          List<List<?>> part =
                              rows.subList(start, Math.min(rows.size(), start + 997));
                          sink.push(
                              TestBatches.fromRows(
                                  KEY_AND_TEXT, part, task.scratch(), new Random(start)));
                          task.scratch().release(mark);
                        }
                      };
                  return collectRows(new SortOperator(new OperatorContext(task), source, node));
                });
    assertSameRows(actual, sortRows(rows.subList(1, rows.size()), FIRST_COLUMN));
  }

  @Test
  void sortsStringsWithFewAndThenManyDistinctValues() {
    Random random = new Random(6);
    List<DataType> types = List.of(DataType.VARCHAR, DataType.VARCHAR);
    List<List<?>> rows =
        generateRows(
            40_000,
            row ->
                List.of(
                    "regional-depot-" + random.nextInt(1 + row / 1000),
                    Integer.toHexString(random.nextInt(1 + row / 100) * 0x9E3779B9)));
    List<SortColumn> keys = List.of(new SortColumn(0, true, true));
    for (long budgetBytes : new long[] {MINIMUM_BYTES, 16 << 20}) {
      assertSameRows(
          runSort(TaskHarness.withBudget(MINIMUM_BYTES, budgetBytes), types, rows, keys),
          sortRows(rows, keys));
    }
  }

  @Test
  void revocationEndsTheFirstPassesOverALargeBuffer() {
    Random random = new Random(7);
    List<List<?>> rows = generateRows(100_000, row -> List.of(random.nextInt(), "row " + row));
    TaskHarness harness = TaskHarness.withBudget(MINIMUM_BYTES, 16 << 20);
    assertSortsAfterInput(
        harness,
        rows,
        (task, sorter, sink) -> {
          harness.getManager().setBudgetBytes(task.getReservedBytes() / 2);
          sorter.emit(sink);
          // Finishing the passes would have written the whole buffer as one run.
          assertThat(sorter.getWrittenRunCount()).isGreaterThan(1);
        });
  }

  @Test
  void givesTheSameOutputAtEveryBudget() {
    List<List<?>> rows = generateRows(ALL_TYPES, 4000, new Random(1));
    List<List<?>> expected = sortRows(rows, FIRST_COLUMN);
    for (long budgetBytes = MINIMUM_BYTES;
        budgetBytes < 1 << 20;
        budgetBytes += Math.max(PAGE_BYTES, budgetBytes / 8)) {
      assertSameRows(
          runSort(
              TaskHarness.withBudget(MINIMUM_BYTES, budgetBytes), ALL_TYPES, rows, FIRST_COLUMN),
          expected);
    }
  }

  @Test
  void mergesThousandsOfRunsAtTheMinimumWithBoundedAmplification() {
    Random random = new Random(2);
    String text = "t".repeat(1000);
    List<List<?>> rows = generateRows(30_000, _ -> List.of(random.nextInt(), text));
    TaskHarness harness = TaskHarness.withBudget(MINIMUM_BYTES, MINIMUM_BYTES);

    assertSortsAfterInput(
        harness,
        rows,
        (task, sorter, sink) -> {
          assertThat(sorter.getWrittenRunCount()).isGreaterThan(1400);
          sorter.emit(sink);
        });
    // With these pages the merge width is 4, so 1,500 runs write a row log4(1500) = 5.3 times.
    assertThat(harness.getStatistics().spill().spilledBytes())
        .isBetween(1L, 6L * rows.size() * 1024);
  }

  @Test
  void spillsTheUnreadRowsWhenRevokedDuringOutput() {
    List<List<?>> rows = generateNumberedRows(new Random(3));
    TaskHarness harness = TaskHarness.withBudget(MINIMUM_BYTES, 16 << 20);

    assertSortsAfterInput(
        harness,
        rows,
        (task, sorter, sink) -> {
          assertThat(sorter.getWrittenRunCount()).isZero();
          sorter.emit(
              batch -> {
                harness.getManager().setBudgetBytes(MINIMUM_BYTES);
                task.safePoint();
                sink.push(batch);
              });
          assertThat(sorter.getWrittenRunCount()).isEqualTo(1);
        });
  }

  @Test
  void revocationDuringInputWritesNoRunIfTheMemoryReturns() {
    List<List<?>> rows = generateNumberedRows(new Random(5));
    TaskHarness harness = TaskHarness.withBudget(MINIMUM_BYTES, 16 << 20);

    assertSortsAfterInput(
        harness,
        rows,
        (task, sorter, sink) -> {
          harness.getManager().setBudgetBytes(MINIMUM_BYTES);
          task.safePoint();
          assertThat(harness.getManager().getStatistics().pages().pinnedBytes())
              .isLessThanOrEqualTo(MINIMUM_BYTES);
          harness.getManager().setBudgetBytes(16 << 20);
          sorter.emit(sink);
          assertThat(sorter.getWrittenRunCount()).isZero();
        });
  }

  @Test
  void revocationDuringOutputFreesOnlyPartOfALargeBuffer() {
    TaskHarness harness = TaskHarness.withBudget(MINIMUM_BYTES, LARGE_BUDGET_BYTES);
    List<Long> pinnedBytes = new ArrayList<>();

    assertSortsAfterInput(
        harness,
        generateWideRows(new Random(8)),
        (task, sorter, sink) -> {
          long budgetBytes = task.getReservedBytes() - (4 << 20);
          sorter.emit(
              batch -> {
                pinnedBytes.add(harness.getManager().getStatistics().pages().pinnedBytes());
                harness.getManager().setBudgetBytes(budgetBytes);
                sink.push(batch);
              });
          // One run has the rest of the buffer, and the other has the evicted rows.
          assertThat(sorter.getWrittenRunCount()).isEqualTo(2);
        });
    assertThat(pinnedBytes.get(1)).isLessThan(pinnedBytes.getFirst() / 2);
  }

  /** Revocations then arrive during input, the first passes, output, runs and merges. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void sortsALargeBufferWhileAnotherThreadChangesTheBudget(int seed) {
    Random random = new Random(seed);
    TaskHarness harness = TaskHarness.withBudget(MINIMUM_BYTES, LARGE_BUDGET_BYTES);

    assertSortsAfterInput(
        harness,
        generateWideRows(random),
        (task, sorter, sink) -> {
          Runnable changeBudget =
              () -> harness.getManager().setBudgetBytes(random.nextLong(24 << 20, 96 << 20));
          try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
            var _ = executor.scheduleWithFixedDelay(changeBudget, 10L * seed, 5, MILLISECONDS);
            sorter.emit(sink);
          }
        });
  }

  /** A merge reserves each run's largest page, and pins less until it reaches the wide rows. */
  @Test
  void mergeSurvivesTheRevocationOfOnlyItsUnpinnedGrant() {
    int maxRowBytes = 8 * PAGE_BYTES;
    long minimumBytes = new SortMinimums(PAGE_BYTES, maxRowBytes).getSortBytes();
    List<List<?>> rows =
        generateRows(
            8_000,
            index ->
                index % 200 == 0
                    ? List.of(Integer.MAX_VALUE, "w".repeat(maxRowBytes - 100))
                    : List.of(index * 7919 % 8_000, "narrow"));
    TaskHarness harness = TaskHarness.withBudget(minimumBytes, 16 << 20).pageBytes(PAGE_BYTES);
    List<List<?>> actual = new ArrayList<>();

    harness.run(
        task -> {
          try (ExternalSorter sorter =
              new ExternalSorter(
                  new OperatorContext(task, maxRowBytes),
                  new RowLayout(KEY_AND_TEXT),
                  FIRST_COLUMN)) {
            harness.getManager().setBudgetBytes(minimumBytes);
            createSource(task, KEY_AND_TEXT, rows, 100).produce(sorter::add);
            harness.getManager().setBudgetBytes(16 << 20);
            sorter.emit(
                batch -> {
                  if (actual.isEmpty()) {
                    harness.getManager().setBudgetBytes(task.getReservedBytes() - PAGE_BYTES);
                  }
                  actual.addAll(TestBatches.toRows(batch));
                });
          }
        });

    assertSameRows(actual, sortRows(rows, FIRST_COLUMN));
  }

  @Test
  void sortsStringsThatArePrefixesOfEachOther() {
    List<DataType> types = List.of(DataType.VARCHAR);
    List<List<?>> rows = generateRows(6000, index -> List.of("a".repeat(index * 7919 % 1500)));
    List<SortColumn> keys = List.of(new SortColumn(0, true, false));

    assertSameRows(runSort(TaskHarness.ample(), types, rows, keys), sortRows(rows, keys));
  }

  @Test
  void sortsEightMegabyteKeysAtTheMinimum() {
    String prefix = "x".repeat(8 << 20);
    List<List<?>> rows = generateRows(8, index -> List.of(prefix + (index * 5 % 8)));

    assertSortsAtMinimum(List.of(DataType.VARCHAR), rows, 9 << 20, 1);
  }

  @Test
  void sortsAThousandColumnsAtTheMinimum() {
    List<DataType> types =
        IntStream.range(0, 1000)
            .mapToObj(index -> ALL_TYPES.get(index % ALL_TYPES.size()))
            .toList();

    assertSortsAtMinimum(types, generateRows(types, 200, new Random(4)), 32 << 10, 8);
  }

  @Test
  void requestsALargerMinimumForAWideRow() {
    List<List<?>> rows = List.of(List.of(1, "x".repeat(100_000)));

    assertThatThrownBy(
            () ->
                runSort(
                    TaskHarness.withBudget(MINIMUM_BYTES, MINIMUM_BYTES),
                    KEY_AND_TEXT,
                    rows,
                    FIRST_COLUMN))
        .isInstanceOfSatisfying(
            MinimumTooSmallException.class,
            e -> assertThat(e.requiredRowBytes()).isGreaterThan(100_000));
  }

  private interface OutputPhase {
    void emitRows(TaskContext task, ExternalSorter sorter, BatchSink sink);
  }

  private static void assertSortsAfterInput(
      TaskHarness harness, List<List<?>> rows, OutputPhase outputPhase) {
    List<List<?>> actual =
        runOperator(
            harness,
            KEY_AND_TEXT,
            rows,
            (context, input) ->
                sink -> {
                  try (ExternalSorter sorter =
                      new ExternalSorter(context, new RowLayout(KEY_AND_TEXT), FIRST_COLUMN)) {
                    input.produce(sorter::add);
                    outputPhase.emitRows(context.task(), sorter, sink);
                  }
                });
    assertSameRows(actual, sortRows(rows, FIRST_COLUMN));
  }

  private static void assertSortsAtMinimum(
      List<DataType> types, List<List<?>> rows, int maxRowBytes, int maxBatchRows) {
    long minimumBytes = new SortMinimums(PAGE_BYTES, maxRowBytes).getSortBytes();
    List<List<?>> actual =
        TaskHarness.withBudget(minimumBytes, minimumBytes)
            .pageBytes(PAGE_BYTES)
            .scratchBytes(Math.max(4 << 20, maxRowBytes))
            .call(
                task ->
                    collectRows(
                        new SortOperator(
                            new OperatorContext(task, maxRowBytes),
                            createSource(task, types, rows, maxBatchRows),
                            types,
                            FIRST_COLUMN)));
    assertSameRows(actual, sortRows(rows, FIRST_COLUMN));
  }

  /** Returns 72 MB of rows, half of which share three keys. */
  private static List<List<?>> generateWideRows(Random random) {
    List<String> texts =
        IntStream.range(0, 50).mapToObj(i -> i + "w".repeat(300 + 60 * i)).toList();
    return generateRows(
        40_000,
        index ->
            List.of(
                index % 2 == 0 ? random.nextInt(3) : random.nextInt(),
                texts.get(random.nextInt(texts.size()))));
  }

  private static List<List<?>> generateNumberedRows(Random random) {
    return generateRows(20_000, index -> List.of(random.nextInt(), "row number " + index));
  }

  private static List<List<?>> runSort(
      TaskHarness harness, List<DataType> types, List<List<?>> rows, List<SortColumn> keys) {
    return runOperator(
        harness, types, rows, (context, input) -> new SortOperator(context, input, types, keys));
  }
}
