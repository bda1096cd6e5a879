package io.willow.scheduler;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Decides which shuffles are pushed to mergers. Pulling takes sources x readers transfers. Pushing
 * takes sources x mergers + readers, but moves each byte twice. See journal/push-merging.md.
 *
 * @param minSourceCount the fewest source workers for which pushing is considered; {@link
 *     Integer#MAX_VALUE} turns it off
 * @param maxFetchBytes a reader pulls if its mean decoded bytes per source exceed this
 * @param minForwardingHostCount the fewest hosts on which maps forward their output
 */
public record PushMergePolicy(
    int minSourceCount, long maxFetchBytes, int minReadersPerMerger, int minForwardingHostCount) {
  /** With fewer sources, a reader mostly has a connection to each of them already. */
  public static final int DEFAULT_MIN_SOURCE_COUNT = 65;

  public static final int DEFAULT_MIN_FORWARDING_HOST_COUNT = 2;

  /** A worker with this much pool for each other worker keeps connections to all of them. */
  private static final long POOL_BYTES_PER_PEER = 64L << 20;

  /** A reader whose partitions belong to two workers finds no copy. */
  private static final int MIN_FORWARDED_PARTITIONS_PER_WORKER = 8;

  private static final long BYTES_PER_MERGER = 128L << 20;

  /** A fetch of 512 KB takes about as long to process as a TLS connection takes to open. */
  public PushMergePolicy(int minSourceCount, int minForwardingHostCount) {
    this(minSourceCount, 512 << 10, 8, minForwardingHostCount);
  }

  /**
   * Returns whether a stage's maps should forward their output to its expected readers. With one
   * wave of maps there is nothing to overlap, and within one host no link to keep busy.
   */
  public boolean shouldForward(
      StageShape shape, ClusterCapacity capacity, LongSupplier hostCounter) {
    return shape.tasks().size() > capacity.coreCount()
        && shape.partitionCount() >= MIN_FORWARDED_PARTITIONS_PER_WORKER * capacity.workerCount()
        && hostCounter.getAsLong() >= minForwardingHostCount;
  }

  /** Returns whether a stage with this shape may be pushed, before its output size is known. */
  public boolean mayPush(StageShape shape, int workerCount, ClusterCapacity capacity) {
    return Math.min(shape.tasks().size(), workerCount) >= minSourceCount
        && capacity.poolBytes() / capacity.workerCount() < workerCount * POOL_BYTES_PER_PEER
        && shape.partitionCount() >= minReadersPerMerger;
  }

  /**
   * Returns the partition range of each merger, or none if the readers should pull. Ranges consist
   * of whole readers, and exclude partitions that are split by map task.
   *
   * @param partitionBytes the decoded size of each partition of the producer
   */
  public List<TaskSlice.Partitions> chooseRanges(
      int sourceCount, long[] partitionBytes, List<TaskSlice> readers) {
    List<TaskSlice.Partitions> ranges = new ArrayList<>();
    int readerCount = 0;
    for (TaskSlice slice : readers) {
      if (sourceCount < minSourceCount
          || !(slice instanceof TaskSlice.Partitions reader)
          || reader.end() > partitionBytes.length) {
        continue;
      }
      long bytes = Arrays.stream(partitionBytes, reader.first(), reader.end()).sum();
      if (bytes > maxFetchBytes * sourceCount) {
        continue;
      }
      TaskSlice.Partitions last = ranges.isEmpty() ? null : ranges.getLast();
      if (last != null
          && last.end() == reader.first()
          && (readerCount < minReadersPerMerger || last.inputBytes() < BYTES_PER_MERGER)) {
        ranges.set(
            ranges.size() - 1,
            new TaskSlice.Partitions(last.first(), reader.end(), last.inputBytes() + bytes));
        readerCount++;
      } else {
        ranges.add(new TaskSlice.Partitions(reader.first(), reader.end(), bytes));
        readerCount = 1;
      }
    }
    return readers.size() < minReadersPerMerger ? List.of() : ranges;
  }
}
