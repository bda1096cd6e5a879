package io.willow.rpc.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.willow.rpc.WorkerAddress;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WideStageMessagesTest {
  @Test
  void sampledSizesAddUpToTheRealOnes() {
    int partitionCount = 20_000;
    long[] expected = new long[partitionCount];
    long[] estimated = new long[partitionCount];
    Random random = new Random(1);
    for (int task = 0; task < 4_000; task++) {
      long[] sizes = random.longs(partitionCount, 0, 2000).toArray();
      sizes[7] = 2_000_000;
      sizes[8] = 0;
      Arrays.setAll(expected, partition -> expected[partition] + sizes[partition]);
      PartitionSizes summary = PartitionSizes.summarize(sizes, task);
      assertThat(summary.partitions().length).isLessThanOrEqualTo(PartitionSizes.MAX_ENTRY_COUNT);
      for (int index = 0; index < summary.partitions().length; index++) {
        estimated[summary.partitions()[index]] += summary.bytes()[index];
      }
    }

    assertThat(estimated[7]).isCloseTo(expected[7], withinPercentage(0.1));
    for (int partition = 0; partition < partitionCount; partition++) {
      assertThat(estimated[partition]).isCloseTo(expected[partition], withinPercentage(25));
    }
  }

  @Test
  void locationsTakeAboutFourBytesPerMap() {
    Random random = new Random(1);
    int outputCount = 100_000;
    MapLocations locations =
        new MapLocations(
            IntStream.range(0, 400)
                .mapToObj(index -> new WorkerAddress("worker-" + index, "host", 1))
                .toList(),
            IntStream.range(0, outputCount).map(index -> index - index / 1000).toArray(),
            random.ints(outputCount, 0, 400).toArray(),
            LongStream.range(0, outputCount)
                .map(index -> (Long.MAX_VALUE >>> (index / 60_000)) - (index % 500 == 0 ? 1 : 0))
                .toArray());

    byte[] encoded = locations.encode();

    assertThat(encoded.length).isLessThan(42 * outputCount / 10);
    MapLocations decoded = MapLocations.decode(encoded);
    assertThat(decoded.workers()).isEqualTo(locations.workers());
    assertThat(decoded.taskIndexes()).isEqualTo(locations.taskIndexes());
    assertThat(decoded.workerIndexes()).isEqualTo(locations.workerIndexes());
    assertThat(decoded.attempts()).isEqualTo(locations.attempts());
  }
}
