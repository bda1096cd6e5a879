package io.willow.exec.sort;

import static io.willow.exec.sort.SortTestData.PAGE_BYTES;
import static io.willow.exec.sort.SortTestData.assertSameRows;
import static io.willow.exec.sort.SortTestData.chooseKeys;
import static io.willow.exec.sort.SortTestData.chooseTypes;
import static io.willow.exec.sort.SortTestData.createKeyComparator;
import static io.willow.exec.sort.SortTestData.createSource;
import static io.willow.exec.sort.SortTestData.generateRows;
import static io.willow.exec.sort.SortTestData.runOperator;
import static io.willow.exec.sort.SortTestData.sortRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.DataType;
import io.willow.columnar.Hashing;
import io.willow.columnar.Selection;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.OperatorContext;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.sizing.SortMinimums;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RangePartitionerTest {
  private static final long MINIMUM_BYTES =
      new SortMinimums(PAGE_BYTES, PAGE_BYTES).getKeySampleBytes(false);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("willow.sort.seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void partitionsFollowKeyOrderAndKeepPeersTogether(int seed) {
    Random random = new Random(Hashing.hashLong(seed));
    List<DataType> types = chooseTypes(random);
    List<SortColumn> keys = chooseKeys(types.size(), random);
    List<List<?>> rows = generateRows(types, 5000, random);
    List<List<?>> quantiles =
        sampleKeys(TaskHarness.ample(), types, rows.subList(0, seed * 100 % 5000), keys, false);
    int partitionCount = new int[] {7, 1, 64, 4096, 20_000}[seed % 5];
    List<List<?>> sortedRows = sortRows(rows, keys);

    List<Integer> partitions = partitionRows(types, sortedRows, keys, quantiles, partitionCount);

    assertThat(partitions)
        .isSorted()
        .allMatch(partition -> partition >= 0 && partition < partitionCount);
    for (int index = 1; index < rows.size(); index++) {
      if (createKeyComparator(keys).compare(sortedRows.get(index - 1), sortedRows.get(index))
          == 0) {
        assertThat(partitions.get(index)).isEqualTo(partitions.get(index - 1));
      }
    }
    assertThat(partitionRows(types, sortedRows.reversed(), keys, quantiles, partitionCount))
        .isEqualTo(partitions.reversed());
  }

  @Test
  void sampleIsIndependentOfOrderAndBalancesAHotKey() {
    Random random = new Random(1);
    List<DataType> types = List.of(DataType.INTEGER, DataType.BIGINT);
    List<SortColumn> keys = List.of(SortColumn.ascending(0), SortColumn.ascending(1));
    List<List<?>> rows =
        generateRows(
            80_000,
            _ ->
                List.of(
                    random.nextBoolean() ? 5 : random.nextInt(1000), random.nextLong(1_000_000)));

    List<List<?>> quantiles = sampleKeys(TaskHarness.ample(), types, rows, keys, false);
    TaskHarness constrained = TaskHarness.withBudget(MINIMUM_BYTES, MINIMUM_BYTES);
    List<List<?>> partialSamples =
        new ArrayList<>(
            sampleKeys(constrained, types, rows.subList(30_000, 80_000).reversed(), keys, true));
    partialSamples.addAll(
        sampleKeys(TaskHarness.ample(), types, rows.subList(0, 30_000), keys, true));

    assertThat(quantiles).hasSize(KeySampleOperator.QUANTILE_COUNT);
    assertSameRows(sampleKeys(constrained, types, partialSamples, keys, false), quantiles);
    List<Integer> partitions = partitionRows(types, rows, keys, quantiles, 16);
    for (int partition = 0; partition < 16; partition++) {
      assertThat(Collections.frequency(partitions, partition)).isBetween(4400, 5600);
    }
  }

  private static List<List<?>> sampleKeys(
      TaskHarness harness,
      List<DataType> types,
      List<List<?>> rows,
      List<SortColumn> keys,
      boolean partial) {
    return runOperator(
        harness,
        types,
        rows,
        (context, input) -> new KeySampleOperator(context, input, types, keys, partial));
  }

  private static List<Integer> partitionRows(
      List<DataType> types,
      List<List<?>> rows,
      List<SortColumn> keys,
      List<List<?>> quantiles,
      int partitionCount) {
    List<DataType> keyTypes = keys.stream().map(key -> types.get(key.column())).toList();
    List<Integer> partitions = new ArrayList<>();
    TaskHarness.withBudget(SortMinimums.RANGE_PARTITIONER_BYTES, 0)
        .run(
            task -> {
              try (RangePartitioner partitioner =
                  RangePartitioner.create(
                      new OperatorContext(task),
                      createSource(task, keyTypes, quantiles, 700),
                      types,
                      keys,
                      partitionCount)) {
                createSource(task, types, rows, 700)
                    .produce(
                        batch -> {
                          long output = task.scratch().allocate(4L * batch.rowCount());
                          partitioner.partition(batch, output);
                          IntStream.range(0, batch.rowCount())
                              .forEach(index -> partitions.add(Selection.get(output, index)));
                        });
              }
            });
    return partitions;
  }
}
