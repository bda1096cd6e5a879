package io.willow.coordinator.driver.preparation;

import io.willow.rpc.BlockId;
import io.willow.rpc.control.WorkerInfo;
import io.willow.scheduler.AdaptiveSlicing;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.TaskSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a driver needs to know about a stage. The operator tree is opaque to it.
 *
 * @param phaseInputs for each phase of a divided task, the indexes of those that it reads
 * @param minimumBytes a task's minimum reservation as a function of the worker's page size
 * @param isNondeterministic whether a task's rows may differ between its runs
 * @param needsWholeKeys whether one task may get all rows of a hot key
 * @param sharingKey equal for stages of any jobs that have the same rows; null if it is not shared
 */
public record PreparedStage(
    int id,
    byte[] encodedStage,
    String description,
    Output output,
    List<Scan> scans,
    List<Exchange> exchanges,
    List<List<Integer>> phaseInputs,
    IntToLongFunction minimumBytes,
    boolean callsUserCode,
    boolean isNondeterministic,
    boolean needsWholeKeys,
    @Nullable String sharingKey,
    String descriptionWithoutLiterals) {

  /** Bounds the splits in a task's message and on its worker's heap. */
  private static final long MAX_ASSIGNMENT_BYTES = 48 << 10;

  /** Where a stage's rows go. */
  public enum Output {
    /** Hash or range partitions. */
    PARTITIONED,
    /** One partition: a gather, a broadcast or a query result. */
    SINGLE,
    /** Blocks of the replicated store. */
    TABLE
  }

  /** A scan leaf, whose splits are divided among the tasks. */
  public record Scan(int nodeId, SplitList splits) {}

  /** A leaf that reads the output of stage {@code stageId}. */
  public record Exchange(
      int nodeId, int stageId, boolean isBroadcast, AdaptiveSlicing.Divisibility divisibility) {}

  /** Removes the literals here, on a planner's thread, because it would delay the event loop. */
  public PreparedStage(
      int id,
      byte[] encodedStage,
      String description,
      Output output,
      List<Scan> scans,
      List<Exchange> exchanges,
      List<List<Integer>> phaseInputs,
      IntToLongFunction minimumBytes,
      boolean callsUserCode,
      boolean isNondeterministic,
      boolean needsWholeKeys,
      @Nullable String sharingKey) {
    this(
        id,
        encodedStage,
        description,
        output,
        scans,
        exchanges,
        phaseInputs,
        minimumBytes,
        callsUserCode,
        isNondeterministic,
        needsWholeKeys,
        sharingKey,
        removeLiterals(description));
  }

  /** Removes the literals of a plan's text, and the digits in table names, but no column index. */
  private static String removeLiterals(String description) {
    StringBuilder kept = new StringBuilder(description.length());
    boolean isColumnIndex = false;
    for (int offset = 0; offset < description.length(); offset++) {
      char character = description.charAt(offset);
      boolean isDigit = character >= '0' && character <= '9';
      isColumnIndex = character == '#' || (isColumnIndex && isDigit);
      int closingOffset = character == '\'' ? description.indexOf('\'', offset + 1) : -1;
      if (closingOffset >= 0) {
        offset = closingOffset;
      } else if (isColumnIndex || !isDigit) {
        kept.append(character);
      }
    }
    return kept.toString();
  }

  public long getMinimumBytes(WorkerInfo worker) {
    return minimumBytes.applyAsLong(worker.pageBytes());
  }

  public boolean fitsWorker(WorkerInfo worker) {
    return getMinimumBytes(worker) <= worker.maxMinimumBytes();
  }

  /** Returns the estimated decoded size of all splits. */
  public long getScanBytes() {
    return scans.stream().mapToLong(scan -> scan.splits().getDecodedBytes()).sum();
  }

  /** Returns the {@link SplitList#getCostBytes} of each group of splits, scan after scan. */
  public long[] listGroupCosts() {
    return mapGroups(splits -> splits::getCostBytes);
  }

  /** Returns whether several workers cache pages, and their pools can hold the scanned input. */
  public boolean benefitsFromCacheLocality(ClusterCapacity capacity) {
    return capacity.hasSeveralPageCaches()
        && scans.stream().anyMatch(scan -> scan.splits().hasParquetFiles())
        && getScanBytes() <= capacity.poolBytes() / 2;
  }

  /**
   * Returns the {@link SplitList#getRangeId} of the middle of {@code slice}, or 0 if it is empty.
   */
  public int findRangeId(TaskSlice.Splits slice) {
    int groupIndex = (slice.first() + slice.end()) / 2;
    for (Scan scan : scans) {
      if (groupIndex < scan.splits().getGroupCount()) {
        return scan.splits().getRangeId(groupIndex);
      }
      groupIndex -= scan.splits().getGroupCount();
    }
    return 0;
  }

  private long[] mapGroups(Function<SplitList, IntToLongFunction> measure) {
    return scans.stream()
        .map(Scan::splits)
        .flatMapToLong(
            splits -> IntStream.range(0, splits.getGroupCount()).mapToLong(measure.apply(splits)))
        .toArray();
  }

  /**
   * Returns the groups that start a stored file which a task can read locally with the last one.
   */
  public BitSet findColocatedStarts(Function<BlockId, List<String>> holderFinder) {
    BitSet starts = new BitSet();
    int firstGroup = 0;
    for (Scan scan : scans) {
      int offset = firstGroup;
      BlockAlignment.findColocatedStarts(scan.splits().getLargeBlockIds(), holderFinder).stream()
          .forEach(group -> starts.set(offset + group));
      firstGroup += scan.splits().getGroupCount();
    }
    return starts;
  }

  /**
   * Aligns {@code slices} with the stored files and the cached ranges, and divides those that have
   * too many splits for one assignment.
   *
   * @param colocatedStarts from {@link #findColocatedStarts}, or empty
   */
  public List<TaskSlice> limitAssignments(
      List<TaskSlice> slices, ClusterCapacity capacity, BitSet colocatedStarts) {
    long[] costBytes = listGroupCosts();
    long[] encodedBytes = mapGroups(splits -> splits::getEncodedBytes);
    long[] startFlags = mapGroups(splits -> group -> splits.startsLargeBlock(group) ? 1 : 0);
    BitSet blockStarts = new BitSet();
    IntStream.range(0, startFlags.length)
        .filter(group -> startFlags[group] != 0)
        .forEach(blockStarts::set);
    blockStarts.andNot(colocatedStarts);
    if (benefitsFromCacheLocality(capacity)) {
      long[] rangeIds = mapGroups(splits -> splits::getRangeId);
      blockStarts.or(BlockAlignment.findLargeRanges(slices, costBytes, rangeIds));
    }
    List<TaskSlice> limited = new ArrayList<>();
    for (TaskSlice slice : BlockAlignment.alignSlices(slices, costBytes, blockStarts)) {
      if (!(slice instanceof TaskSlice.Splits(int first, int end, long _)) || first == end) {
        limited.add(slice);
        continue;
      }
      long totalBytes = Arrays.stream(encodedBytes, first, end).sum();
      long partBytes = Math.ceilDiv(totalBytes, Math.ceilDiv(totalBytes, MAX_ASSIGNMENT_BYTES));
      for (int partFirst = first, partEnd = first; partEnd < end; partFirst = partEnd) {
        for (long bytes = 0; partEnd < end && bytes < partBytes; partEnd++) {
          bytes += encodedBytes[partEnd];
        }
        limited.add(
            new TaskSlice.Splits(
                partFirst, partEnd, Arrays.stream(costBytes, partFirst, partEnd).sum()));
      }
    }
    return limited;
  }
}
