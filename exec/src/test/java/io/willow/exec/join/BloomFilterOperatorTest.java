package io.willow.exec.join;

import static io.willow.exec.hash.HashTestRunner.createSource;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.DataType;
import io.willow.exec.hash.HashTestRunner;
import io.willow.memory.testing.TaskHarness;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BloomFilterOperatorTest {
  private static final int WORD_COUNT = 4096;
  private static final int FILTER_BYTES = WORD_COUNT * Long.BYTES;

  @Test
  void keepsEveryMatchAndFewOtherRowsAtItsMinimum() {
    List<DataType> types = List.of(DataType.VARCHAR);
    List<List<?>> rows =
        IntStream.range(0, 100_000)
            .<List<?>>mapToObj(index -> List.of("a long session key " + index))
            .toList();
    List<List<?>> keys = rows.subList(0, 10_000);
    List<List<?>> kept =
        HashTestRunner.run(
            TaskHarness.withBudget(2 * FILTER_BYTES, 2 * FILTER_BYTES),
            context ->
                new BloomFilterOperator(
                    context,
                    createSource(context, types, rows),
                    List.of(0),
                    new BloomBuildOperator(context, createSource(context, types, keys), WORD_COUNT),
                    WORD_COUNT));
    assertThat(Set.copyOf(kept).containsAll(keys)).isTrue();
    assertThat(kept.size()).isLessThan(10_900);
  }
}
