package io.willow.scheduler;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Decides which shuffles are pushed to mergers. Pulling takes sources x readers transfers. Pushing
 * arranges the workers as a grid, in which each has about twice the square root of their number as
 * peers, but it copies each byte once more. See journal/push-merging.md.
 *
 * @param minSourceCount the fewest source workers for which pushing is considered; {@link
 *     Integer#MAX_VALUE} turns it off
 * @param maxFetchBytes a reader pulls if its mean decoded bytes per source exceed this
 * @param minForwardingHostCount the fewest hosts on which maps forward their output
 */
public record PushMergePolicy(int minSourceCount, long maxFetchBytes, int minForwardingHostCount) {
  /** With fewer sources, a reader mostly has a connection to each of them already. */
  public static final int DEFAULT_MIN_SOURCE_COUNT = 65;

  public static final int DEFAULT_MIN_FORWARDING_HOST_COUNT = 2;

  /**
   * Above this pool size, {@code minSourceCount} grows in proportion, as do a worker's idle
   * connections. A stage that may be pushed has no symbol tables, which can double its bytes.
   */
  private static final long SMALL_POOL_BYTES = 768L << 20;

  /** A reader whose partitions belong to two workers finds no copy. */
  private static final int MIN_FORWARDED_PARTITIONS_PER_WORKER = 8;

  /** A small worker keeps 128 idle connections, for its group and for one peer in each other. */
  private static final int MAX_HOST_GROUP_SIZE = 64;

  /** A fetch of 512 KB takes about as long to process as a TLS connection takes to open. */
  public PushMergePolicy(int minSourceCount, int minForwardingHostCount) {
    this(minSourceCount, 512 << 10, minForwardingHostCount);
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
    double poolFactor = (double) capacity.poolBytes() / capacity.workerCount() / SMALL_POOL_BYTES;
    return Math.min(shape.tasks().size(), workerCount) >= minSourceCount
        && workerCount >= minSourceCount * poolFactor;
  }

  /**
   * Divides workers into the groups within which they push. A group ends with a host if it can, so
   * that pushes stay off the network.
   *
   * @param workers ordered by host
   */
  public static <W> List<List<W>> groupWorkers(List<W> workers, Function<W, String> hostGetter) {
    int squareSize = (int) Math.ceil(Math.sqrt(workers.size()));
    List<List<W>> groups = new ArrayList<>();
    for (int first = 0, end = 1; end <= workers.size(); end++) {
      if (end == workers.size()
          || end - first >= Math.max(MAX_HOST_GROUP_SIZE, squareSize)
          || (4 * (end - first) >= 3 * squareSize
              && !hostGetter
                  .apply(workers.get(end))
                  .equals(hostGetter.apply(workers.get(end - 1))))) {
        groups.add(workers.subList(first, end));
        first = end;
      }
    }
    return groups;
  }

  /**
   * Returns the partition ranges that each group merges, or none if the readers should pull. Ranges
   * consist of whole readers, and exclude partitions that are split by map task.
   *
   * @param partitionBytes the decoded size of each partition of the producer
   */
  public List<TaskSlice.Partitions> chooseRanges(
      int sourceCount,
      int groupCount,
      int groupSize,
      long[] partitionBytes,
      List<TaskSlice> readers) {
    // A range has a reader for each of its mergers, which then share a column of the grid.
    int readersPerRange = Math.max(groupCount, Math.ceilDiv(readers.size(), groupSize));
    List<TaskSlice.Partitions> ranges = new ArrayList<>();
    int lastRangeIndex = -1;
    for (int index = 0; index < readers.size() && sourceCount >= minSourceCount; index++) {
      if (!(readers.get(index) instanceof TaskSlice.Partitions reader)
          || reader.end() > partitionBytes.length) {
        continue;
      }
      long bytes = Arrays.stream(partitionBytes, reader.first(), reader.end()).sum();
      if (bytes > maxFetchBytes * sourceCount) {
        continue;
      }
      if (index / readersPerRange == lastRangeIndex && ranges.getLast().end() == reader.first()) {
        TaskSlice.Partitions last = ranges.removeLast();
        ranges.add(new TaskSlice.Partitions(last.first(), reader.end(), last.inputBytes() + bytes));
      } else {
        ranges.add(new TaskSlice.Partitions(reader.first(), reader.end(), bytes));
      }
      lastRangeIndex = index / readersPerRange;
    }
    return ranges;
  }
}
