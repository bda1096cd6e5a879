package io.willow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WideSizingTest {
  private static final long TERABYTE = 1L << 40;

  @Test
  void tenTerabytesOccupyEveryCoreWithReducersThatFitTheirMemory() {
    int coreCount = 400 * 48;
    StageSizing sizing = new StageSizing(new ClusterCapacity(400, coreCount, 400 * (120L << 30)));

    assertThat(sizing.choosePartitionCount(10 * TERABYTE)).isBetween(2 * coreCount, 3 * coreCount);
    assertThat(sizing.chooseShuffleTaskBytes(1000 * TERABYTE))
        .isLessThanOrEqualTo((120L << 30) / 48 / 2);
  }

  @Test
  void smallWorkersKeepThePartitionCountThatTheirHeapAllows() {
    StageSizing sizing = new StageSizing(new ClusterCapacity(1000, 1000, 1000 * (120L << 20)));

    assertThat(sizing.choosePartitionCount(10 * TERABYTE)).isEqualTo(4096);
  }
}
