package io.willow.exec.hash;

import static io.willow.memory.NativeMemory.getInt;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.testing.TestBatches;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.sort.SortTestData;
import io.willow.memory.Scratch;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.node.PlanNode;
import io.willow.plan.sizing.HashMinimums;
import java.lang.foreign.Arena;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs hash operators with small pages, so that small inputs reach every spilling path. */
public final class HashTestRunner {
  public static final int PAGE_BYTES = 4096;
  public static final long MINIMUM_BYTES = new HashMinimums(PAGE_BYTES, PAGE_BYTES).getJoinBytes();

  private HashTestRunner() {}

  /** Returns the seeds of a randomized test. The property {@code willow.seeds} sets their count. */
  public static IntStream getSeeds(int defaultCount) {
    return IntStream.range(0, Integer.getInteger("willow.seeds", defaultCount));
  }

  /** Returns a generator whose first values differ between consecutive seeds. */
  public static Random createRandom(int seed) {
    return new Random(new SplittableRandom(seed).nextLong());
  }

  /** Runs with ample memory, the minimum, a random budget, and random and constant revocation. */
  public static void assertSameRowsUnderPressure(
      long minimumBytes,
      Random random,
      Function<OperatorContext, Operator> factory,
      List<List<?>> expected) {
    for (long grant : new long[] {256 << 20, 0, random.nextInt(200_000)}) {
      SortTestData.assertSameRows(
          run(TaskHarness.withBudget(minimumBytes, minimumBytes + grant), factory), expected);
    }
    SortTestData.assertSameRows(runWithRandomRevocation(minimumBytes, random, factory), expected);
    SortTestData.assertSameRows(
        run(TaskHarness.withBudget(minimumBytes, 16 << 20).stress(), factory), expected);
  }

  /** Runs once for each safe point of an undisturbed run, revoking all memory only there. */
  public static void assertRevocableAtEverySafePoint(
      long minimumBytes, Function<OperatorContext, Operator> factory, List<List<?>> expected) {
    TaskHarness.withBudget(minimumBytes, 16 << 20)
        .pageBytes(PAGE_BYTES)
        .run(
            task -> {
              RevokingTask undisturbed = new RevokingTask(task, _ -> false);
              factory.apply(new OperatorContext(undisturbed, PAGE_BYTES)).produce(_ -> {});
              assertThat(undisturbed.getSafePointCount()).isGreaterThan(5);
              for (int target : IntStream.range(0, undisturbed.getSafePointCount()).toArray()) {
                OperatorContext context =
                    new OperatorContext(
                        new RevokingTask(task, number -> number == target), PAGE_BYTES);
                SortTestData.assertSameRows(collectSorted(factory.apply(context)), expected);
              }
            });
  }

  /** Returns the operator's output in a canonical order. */
  public static List<List<?>> run(
      TaskHarness harness, Function<OperatorContext, Operator> factory) {
    return harness
        .pageBytes(PAGE_BYTES)
        .call(task -> collectSorted(factory.apply(new OperatorContext(task, PAGE_BYTES))));
  }

  /** Like {@link #run}, revoking all memory at a random few of the safe points. */
  private static List<List<?>> runWithRandomRevocation(
      long minimumBytes, Random random, Function<OperatorContext, Operator> factory) {
    int interval = 2 << random.nextInt(7);
    return run(
        TaskHarness.withBudget(minimumBytes, minimumBytes + (8192 << random.nextInt(10))),
        context ->
            factory.apply(
                new OperatorContext(
                    new RevokingTask(context.task(), _ -> random.nextInt(interval) == 0),
                    PAGE_BYTES)));
  }

  public static List<List<?>> collectSorted(Operator operator) {
    return sortRows(SortTestData.collectRows(operator));
  }

  public static List<List<?>> sortRows(List<List<?>> rows) {
    return SortTestData.sortRows(rows, List.of());
  }

  public static Operator createSource(
      OperatorContext context, List<DataType> types, List<List<?>> rows) {
    return SortTestData.createSource(context.task(), types, rows, 700);
  }

  public static PlanNode createLeaf(List<DataType> types) {
    return new PlanNode.Values(types, List.of());
  }

  public static List<Integer> listColumns(int start, int end) {
    return IntStream.range(start, end).boxed().toList();
  }

  /** Returns two BIGINT keys that are far apart and have the same {@link KeyHashes} hash. */
  public static List<Long> findCollidingKeys() {
    try (Arena arena = Arena.ofConfined()) {
      Scratch scratch = TestBatches.newScratch(arena, 4096);
      Map<Integer, Long> keysByHash = new HashMap<>();
      for (Random random = new Random(1); ; scratch.release(0)) {
        long key = random.nextLong();
        Batch keys = new Batch(new Vector[] {Values.constant(DataType.BIGINT, key, scratch)}, 1);
        Long other = keysByHash.put(getInt(KeyHashes.compute(keys, scratch).values()), key);
        if (other != null) {
          return List.of(other, key);
        }
      }
    }
  }
}
