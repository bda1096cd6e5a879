package io.willow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.scheduler.AdaptiveSlicing.Divisibility;
import io.willow.scheduler.AdaptiveSlicing.Input;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdaptiveSlicingTest {
  private static final long MEGABYTE = 1 << 20;
  private static final StageSizing SIZING =
      new StageSizing(new ClusterCapacity(4, 16, 8_192 * MEGABYTE));
  private static final long[] SKEWED = {40 * MEGABYTE, 900 * MEGABYTE, 40 * MEGABYTE};
  private static final Input LARGE_BUILD =
      new Input(1, Divisibility.NONE, 4, new long[] {20 * MEGABYTE, 20 * MEGABYTE, 20 * MEGABYTE});

  @Test
  void otherWorkHidesOnlyAStragglerThatEndsBeforeItAndFitsAPool() {
    long coreMinute = 60_000_000_000L;
    ClusterCapacity large = new ClusterCapacity(1, 32, 64L << 30);
    assertThat(AdaptiveSlicing.computeHiddenStragglerBytes(0, large)).isZero();
    assertThat(AdaptiveSlicing.computeHiddenStragglerBytes(16 * coreMinute, large))
        .isBetween(1L << 30, 2L << 30);
    assertThat(AdaptiveSlicing.computeHiddenStragglerBytes(9000 * coreMinute, large))
        .isEqualTo(4L << 30);
    ClusterCapacity small = new ClusterCapacity(4, 32, 2L << 30);
    assertThat(AdaptiveSlicing.computeHiddenStragglerBytes(9000 * coreMinute, small))
        .isEqualTo(64L << 20);
  }

  @Test
  void hotPartitionIsSplitSoThatEachMapIsReadOnce() {
    List<TaskSlice> slices =
        AdaptiveSlicing.sliceInputs(
            List.of(new Input(0, Divisibility.PROBE, 37, SKEWED), LARGE_BUILD), SIZING);
    assertThat(slices).allMatch(slice -> slice.inputBytes() < 300 * MEGABYTE);
    assertThat(
            slices.stream()
                .flatMap(
                    slice ->
                        slice instanceof TaskSlice.Maps maps
                            ? IntStream.range(maps.firstMap(), maps.endMap()).boxed()
                            : Stream.empty()))
        .containsExactlyElementsOf(IntStream.range(0, 37).boxed().toList());
  }

  @Test
  void mapRangesDoNotOverflowWithManyMaps() {
    int mapCount = 70_000;
    long[] partitionBytes = {64 * MEGABYTE * mapCount, 0};
    List<TaskSlice> slices =
        AdaptiveSlicing.sliceInputs(
            List.of(new Input(0, Divisibility.PROBE, mapCount, partitionBytes)), SIZING);
    TaskSlice.Maps last = (TaskSlice.Maps) slices.getLast();
    assertThat(List.of(last.firstMap(), last.endMap())).containsExactly(mapCount - 1, mapCount);
  }

  @Test
  void indivisibleExchangeKeepsWholePartitions() {
    assertThat(
            AdaptiveSlicing.sliceInputs(
                List.of(new Input(0, Divisibility.NONE, 37, SKEWED), LARGE_BUILD), SIZING))
        .hasOnlyElementsOfType(TaskSlice.Partitions.class);
  }

  @Test
  void streamedInputGetsLargerTasksThanHeldInput() {
    StageSizing smallPool = new StageSizing(new ClusterCapacity(1, 4, 96 * MEGABYTE));
    long[] partitionBytes = IntStream.range(0, 80).mapToLong(_ -> 6 * MEGABYTE).toArray();
    assertThat(
            AdaptiveSlicing.sliceInputs(
                List.of(new Input(0, Divisibility.NONE, 1, partitionBytes)), smallPool))
        .hasSize(40);
    assertThat(
            AdaptiveSlicing.sliceInputs(
                List.of(new Input(0, Divisibility.PROBE, 1, partitionBytes)), smallPool))
        .hasSize(10);
  }

  @Test
  void readersOfManyWorkersGrowAsFarAsTheirMemoryAndTheCoresAllow() {
    ClusterCapacity share = new ClusterCapacity(2, 4, 16_384 * MEGABYTE);
    assertThat(countReaders(share, 25)).isEqualTo(256);
    assertThat(countReaders(share, 128)).isEqualTo(64);
    assertThat(countReaders(new ClusterCapacity(2, 4, 4_096 * MEGABYTE), 128)).isEqualTo(128);
    assertThat(countReaders(new ClusterCapacity(32, 64, 262_144 * MEGABYTE), 128)).isEqualTo(128);
  }

  private static int countReaders(ClusterCapacity capacity, int sourceCount) {
    long[] partitionBytes = IntStream.range(0, 512).mapToLong(_ -> 32 * MEGABYTE).toArray();
    return AdaptiveSlicing.sliceInputs(
            List.of(new Input(0, Divisibility.NONE, 200, sourceCount, partitionBytes)),
            new StageSizing(capacity))
        .size();
  }

  @Test
  void smallBuildInputIsBroadcast() {
    assertThat(
            AdaptiveSlicing.sliceInputs(
                List.of(
                    new Input(0, Divisibility.PROBE, 20, SKEWED),
                    new Input(1, Divisibility.NONE, 4, new long[] {10, 10, 10})),
                SIZING))
        .hasSize(20)
        .allMatch(slice -> slice instanceof TaskSlice.Maps maps && maps.broadcastsOthers());
  }
}
