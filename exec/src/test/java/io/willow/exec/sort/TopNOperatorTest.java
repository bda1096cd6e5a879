package io.willow.exec.sort;

import static io.willow.exec.sort.SortTestData.PAGE_BYTES;
import static io.willow.exec.sort.SortTestData.assertSameRows;
import static io.willow.exec.sort.SortTestData.chooseKeys;
import static io.willow.exec.sort.SortTestData.chooseTypes;
import static io.willow.exec.sort.SortTestData.createKeyComparator;
import static io.willow.exec.sort.SortTestData.generateRows;
import static io.willow.exec.sort.SortTestData.runOperator;
import static io.willow.exec.sort.SortTestData.sortRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.DataType;
import io.willow.columnar.Hashing;
import io.willow.columnar.sort.SortColumn;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.sizing.SortMinimums;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TopNOperatorTest {
  private static final long MINIMUM_BYTES =
      new SortMinimums(PAGE_BYTES, PAGE_BYTES)
          .getTopNBytes(List.of(DataType.VARCHAR), List.of(SortColumn.ascending(0)));

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("willow.sort.seeds", 18));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void appliesLimitAndOffset(int seed) {
    Random random = new Random(Hashing.hashLong(seed));
    List<DataType> types = chooseTypes(random);
    List<SortColumn> keys = chooseKeys(types.size(), random);
    List<List<?>> rows = generateRows(types, 20_000, random);
    long limit = new long[] {0, 1, 100, 3000, 15_000, Long.MAX_VALUE}[seed % 6];
    long offset = random.nextBoolean() ? 0 : random.nextInt(3000);

    List<List<?>> actual =
        runOperator(
            chooseHarness(random),
            types,
            rows,
            (context, input) -> new TopNOperator(context, input, types, keys, limit, offset));

    assertSameRows(actual, sortRows(rows, keys).stream().skip(offset).limit(limit).toList());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void limitsEachPartitionWithAndWithoutAPartialStep(int seed) {
    Random random = new Random(Hashing.hashLong(seed));
    List<DataType> types = chooseTypes(random);
    List<SortColumn> keys = chooseKeys(types.size(), random);
    List<List<?>> rows = generateRows(types, 20_000, random);
    RankLimit rankLimit =
        new RankLimit(
            RankLimit.Kind.values()[seed % 4],
            random.nextInt(keys.size() + 1),
            1 + random.nextInt(16));
    List<List<?>> expected = filterByRank(sortRows(rows, keys), keys, rankLimit);

    List<List<?>> reduced =
        runOperator(
            chooseHarness(random),
            types,
            rows,
            (context, input) ->
                new PartitionTopNOperator(context, input, types, keys, rankLimit, true));
    for (List<List<?>> inputRows : List.of(rows, reduced)) {
      assertSameRows(
          runOperator(
              chooseHarness(random),
              types,
              inputRows,
              (context, input) ->
                  new PartitionTopNOperator(context, input, types, keys, rankLimit, false)),
          expected);
    }
  }

  @Test
  void smallLimitDoesNotSpillALargeInput() {
    List<DataType> types = List.of(DataType.INTEGER, DataType.VARCHAR);
    List<SortColumn> keys = List.of(SortColumn.ascending(0));
    String text = "t".repeat(100);
    List<List<?>> rows = generateRows(200_000, index -> List.of(-index, text));
    TaskHarness harness = TaskHarness.withBudget(MINIMUM_BYTES, 2 << 20);

    List<List<?>> actual =
        runOperator(
            harness,
            types,
            rows,
            (context, input) -> new TopNOperator(context, input, types, keys, 10, 0));

    assertSameRows(actual, rows.reversed().subList(0, 10));
    assertThat(harness.getStatistics().spill().spilledBytes()).isZero();
  }

  private static TaskHarness chooseHarness(Random random) {
    return switch (random.nextInt(4)) {
      case 0 -> TaskHarness.withBudget(MINIMUM_BYTES, MINIMUM_BYTES << random.nextInt(6));
      case 1 -> TaskHarness.withBudget(MINIMUM_BYTES, 1 << 20).stress();
      default -> TaskHarness.ample();
    };
  }

  private static List<List<?>> filterByRank(
      List<List<?>> sortedRows, List<SortColumn> keys, RankLimit rankLimit) {
    Comparator<List<?>> partitions =
        createKeyComparator(keys.subList(0, rankLimit.partitionKeyCount()));
    Comparator<List<?>> peers = createKeyComparator(keys);
    List<List<?>> result = new ArrayList<>();
    int partitionStart = 0;
    int peerStart = 0;
    int denseRank = 1;
    for (int index = 0; index < sortedRows.size(); index++) {
      List<?> row = sortedRows.get(index);
      if (peers.compare(sortedRows.get(peerStart), row) != 0) {
        peerStart = index;
        denseRank++;
      }
      if (partitions.compare(sortedRows.get(partitionStart), row) != 0) {
        partitionStart = index;
        denseRank = 1;
      }
      int rank =
          switch (rankLimit.kind()) {
            case ROW_NUMBER -> index - partitionStart + 1;
            case RANK -> peerStart - partitionStart + 1;
            case DENSE_RANK -> denseRank;
            case DISTINCT -> index == peerStart ? denseRank : Integer.MAX_VALUE;
          };
      if (rank <= rankLimit.limit()) {
        result.add(row);
      }
    }
    return result;
  }
}
