package io.willow.rpc.control;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The decoded size of each partition of one task's output, in a message of bounded size.
 *
 * <p>Many partitions are reported by a systematic sample of the output's bytes. A large partition
 * is then nearly exact, and the errors of small ones cancel over a stage's tasks. Sizes only guide
 * task sizing, so no result depends on them.
 *
 * @param partitions ascending; those that are not listed count as empty
 */
public record PartitionSizes(int partitionCount, int[] partitions, long[] bytes) {
  public static final PartitionSizes NONE = new PartitionSizes(0, new int[0], new long[0]);

  static final int MAX_ENTRY_COUNT = 2048;

  /** Its multiples spread evenly over the unit interval. */
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  /** Each {@code taskIndex} samples other positions. */
  public static PartitionSizes summarize(long[] partitionBytes, int taskIndex) {
    int[] nonEmpty =
        IntStream.range(0, partitionBytes.length)
            .filter(index -> partitionBytes[index] > 0)
            .toArray();
    if (nonEmpty.length <= MAX_ENTRY_COUNT) {
      return new PartitionSizes(
          partitionBytes.length,
          nonEmpty,
          Arrays.stream(nonEmpty).mapToLong(index -> partitionBytes[index]).toArray());
    }
    long stepBytes = Math.ceilDiv(Arrays.stream(partitionBytes).sum(), MAX_ENTRY_COUNT);
    long distance = (long) (taskIndex * GOLDEN_RATIO % 1 * stepBytes);
    IntStream.Builder partitions = IntStream.builder();
    LongStream.Builder bytes = LongStream.builder();
    for (int partition : nonEmpty) {
      distance -= partitionBytes[partition];
      if (distance < 0) {
        long sampledBytes = Math.ceilDiv(-distance, stepBytes) * stepBytes;
        partitions.add(partition);
        bytes.add(sampledBytes);
        distance += sampledBytes;
      }
    }
    return new PartitionSizes(
        partitionBytes.length, partitions.build().toArray(), bytes.build().toArray());
  }
}
