package io.willow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Eight cores with 1,200 MB, of which 600 are for shuffle output. */
class ShuffleBudgetTest {
  private static final long MEGABYTE = 1 << 20;
  private static final long SECOND_NANOS = 1_000_000_000;

  static ShuffleBudget createBudget(long diskMegabytesPerSecond) {
    return new ShuffleBudget(
        new ClusterCapacity(2, 8, 1200 * MEGABYTE), diskMegabytesPerSecond * MEGABYTE);
  }

  @ParameterizedTest
  @CsvSource({
    "600, 100, 1",
    "650, 100, 1",
    "1200, 100, 2",
    "4000, 100, 5",
    "3000, 4000, 1",
    "3000, 0, 1"
  })
  void mapsRunAgainOnlyIfThatIsFasterThanTheDisks(
      long outputMegabytes, long diskRate, int expected) {
    assertThat(
            createBudget(diskRate).choosePassCount(outputMegabytes * MEGABYTE, 10 * SECOND_NANOS))
        .isEqualTo(expected);
  }
}
