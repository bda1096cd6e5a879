package io.willow.scheduler;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Decides which shuffles are pushed to mergers. Pulling takes sources x readers transfers. Pushing
 * takes sources x mergers + readers, but moves each byte twice. See journal/push-merging.md.
 *
 * @param minSourceCount the fewest source workers for which pushing is considered; {@link
 *     Integer#MAX_VALUE} turns it off
 * @param maxFetchBytes a reader pulls if its mean decoded bytes per source exceed this
 */
public record PushMergePolicy(int minSourceCount, long maxFetchBytes, int minReadersPerMerger) {
  /** With fewer sources, a reader mostly has a connection to each of them already. */
  public static final int DEFAULT_MIN_SOURCE_COUNT = 65;

  private static final long BYTES_PER_MERGER = 128L << 20;

  /** A fetch of 512 KB takes about as long to process as a TLS connection takes to open. */
  public PushMergePolicy(int minSourceCount) {
    this(minSourceCount, 512 << 10, 8);
  }

  /** Returns whether a stage with this shape may be pushed, before its output size is known. */
  public boolean mayPush(StageShape shape, int workerCount) {
    return Math.min(shape.tasks().size(), workerCount) >= minSourceCount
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
