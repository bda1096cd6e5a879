package io.willow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StageSizingTest {
  private final StageSizing sizing = new StageSizing(new ClusterCapacity(4, 16, 8L << 30));

  @Test
  void mergesSmallPartitionsAndIsolatesHotOne() {
    assertThat(sizing.mergePartitions(new long[] {10, 0, 20, 1L << 30, 5, 0}, 1))
        .containsExactly(
            new TaskSlice.Partitions(0, 3, 30),
            new TaskSlice.Partitions(3, 4, 1L << 30),
            new TaskSlice.Partitions(4, 6, 5));
  }

  @Test
  void smallStageHasOneTaskOnlyWhileJobsSaturateManyWorkers() {
    ClusterCapacity cluster = new ClusterCapacity(25, 100, 200L << 30);
    long[] splitBytes = LongStream.generate(() -> 8 << 20).limit(12).toArray();

    assertThat(cluster.isSaturatedBy(128)).isTrue();
    assertThat(new StageSizing(cluster.getSaturatedShare(128)).groupSplits(splitBytes)).hasSize(1);
    assertThat(cluster.isSaturatedBy(50)).isFalse();
    assertThat(new ClusterCapacity(1, 32, 64L << 30).isSaturatedBy(128)).isFalse();
  }

  @Test
  void givesEachCoreOneScanTask() {
    assertThat(sizing.groupSplits(LongStream.generate(() -> 4 << 20).limit(64).toArray()))
        .hasSize(16)
        .allMatch(slice -> slice.inputBytes() == 16 << 20);
  }

  @Test
  void scansOfOneJobHaveNoMoreOutputsThanASmallWorkersHeapHolds() {
    long[] splitBytes = LongStream.generate(() -> 128L << 20).limit(16_000).toArray();
    StageSizing small = new StageSizing(new ClusterCapacity(1, 4, 100L << 20), 1);

    assertThat(small.withJobScanBytes(16_000 * (128L << 20)).groupSplits(splitBytes))
        .hasSize(16_000);
    assertThat(small.withJobScanBytes(160_000 * (128L << 20)).groupSplits(splitBytes))
        .hasSizeBetween(2_000, 3_000);
  }

  @Test
  void shufflesOfOneJobHaveNoMoreOutputsThanASmallWorkersHeapHolds() {
    long[] partitionBytes = LongStream.generate(() -> 1L << 20).limit(4_000).toArray();
    StageSizing small = new StageSizing(new ClusterCapacity(1, 4, 100L << 20), 1);

    assertThat(small.withShuffleBytes(4_000L << 20, 3).mergePartitions(partitionBytes, 1))
        .hasSize(4_000);
    assertThat(small.withShuffleBytes(4_000L << 20, 30).mergePartitions(partitionBytes, 1))
        .hasSizeBetween(300, 500);
  }

  @Test
  void largeTableIsWrittenByFewerTasks() {
    long[] splitBytes = LongStream.generate(() -> 64L << 20).limit(1600).toArray();

    assertThat(sizing.groupSplits(splitBytes)).hasSize(800);
    assertThat(sizing.withTableOutput().groupSplits(splitBytes)).hasSize(200);
    assertThat(sizing.withMaxScanTaskBytes(64L << 20).withTableOutput().groupSplits(splitBytes))
        .hasSize(1600);
  }

  @Test
  void tasksAreAsLargeAsABroadcastThatCannotBeShared() {
    long[] splitBytes = LongStream.generate(() -> 64L << 20).limit(160).toArray();

    assertThat(sizing.withBroadcastBytes(100L << 20).groupSplits(splitBytes))
        .isEqualTo(sizing.groupSplits(splitBytes));
    assertThat(sizing.withBroadcastBytes(1L << 30).groupSplits(splitBytes)).hasSize(10);
  }
}
