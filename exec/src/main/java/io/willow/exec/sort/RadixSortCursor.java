package io.willow.exec.sort;

import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.LongBounds;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowPrefetcher;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.columnar.sort.InCacheSorter;
import io.willow.columnar.sort.KeyPosition;
import io.willow.columnar.sort.KeyPrefixEncoder;
import io.willow.columnar.sort.RowOrder;
import io.willow.memory.Loops;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Reads a pinned buffer in sorted order, sorting on demand.
 *
 * <p>Each row has one 64-bit entry: a key prefix above a row reference (page index and offset).
 * Most-significant-digit passes partition the entries, without touching the rows, until a range
 * fits the {@link InCacheSorter}. A range is sorted only when it is read, so the sort and the
 * reader share one cache miss per row. A large range whose prefixes are all equal gets new prefixes
 * from the next part of the key.
 */
final class RadixSortCursor {
  private static final int MAX_DIGIT_BITS = 10;

  /** The mean bucket size that a pass aims at; adjacent buckets are combined into ranges. */
  private static final int TARGET_BUCKET_ROWS = 64;

  /** A range's rows should stay in the L2 cache from its sort until the consumer has read them. */
  private static final int TARGET_RANGE_BYTES = 256 << 10;

  private static final int MIN_RANGE_ROWS = 512;

  private final TaskContext task;
  private final Scratch scratch;
  private final SpillableRowBuffer buffer;
  private final RowOrder order;
  private final InCacheSorter inCacheSorter;
  private final RowPrefetcher prefetcher = new RowPrefetcher();
  private final KeyPrefixEncoder rangeEncoder;
  private final EntryArray primaryEntries;
  private final EntryArray secondaryEntries;
  private final long[] pageAddresses;
  private final int offsetBits;
  private final int referenceBits;
  private final int prefixBits;
  private final int maxRangeRows;

  /** Unsorted ranges, in output order. */
  private final Deque<Range> pendingRanges = new ArrayDeque<>();

  /** Null once the entries are built. */
  private @Nullable KeyPrefixEncoder initialEncoder;

  /** The unread part of the last sorted range, whose entries are row addresses. */
  private EntryArray sortedEntries;

  private boolean isAbandoned;
  private int sortedStart;
  private int sortedEnd;

  /**
   * Entries {@code [start, end)}, whose rows are equal before {@code keyPosition} and whose
   * prefixes determine the key up to {@code prefixEndPosition}.
   */
  private record Range(
      EntryArray entries, int start, int end, long keyPosition, long prefixEndPosition) {
    int size() {
      return end - start;
    }
  }

  private interface ChunkAction {
    void apply(long entries, int count);
  }

  /** Unwinds the pass in whose safe point the cursor was abandoned. */
  private static final class AbandonedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    AbandonedException() {
      super(null, null, false, false);
    }
  }

  /** {@code encoder} has observed every row of {@code buffer}. */
  RadixSortCursor(
      TaskContext task,
      SpillableRowBuffer buffer,
      RowOrder order,
      KeyPrefixEncoder encoder,
      EntryArray primaryEntries,
      EntryArray secondaryEntries) {
    this.task = task;
    this.buffer = buffer;
    this.initialEncoder = encoder;
    this.scratch = task.scratch();
    this.order = order;
    this.inCacheSorter = new InCacheSorter(order, scratch);
    this.rangeEncoder = new KeyPrefixEncoder(order);
    this.primaryEntries = primaryEntries;
    this.secondaryEntries = secondaryEntries;
    this.sortedEntries = primaryEntries;
    this.pageAddresses = buffer.getPageAddresses();
    this.offsetBits = getBitLength(buffer.getMaxPageBytes() - 1L);
    this.referenceBits = offsetBits + getBitLength(pageAddresses.length - 1L);
    this.prefixBits = Long.SIZE - 1 - referenceBits;
    this.maxRangeRows =
        Math.clamp(
            TARGET_RANGE_BYTES * buffer.getRowCount() / buffer.getAllocatedBytes(),
            MIN_RANGE_ROWS,
            InCacheSorter.MAX_ROWS);
  }

  /** Ends the {@link #prepareRead} whose safe point calls this. Its memory may be freed at once. */
  void abandon() {
    isAbandoned = true;
  }

  private void buildEntries(KeyPrefixEncoder encoder) {
    int rowCount = Math.toIntExact(buffer.getRowCount());
    Range all =
        new Range(
            primaryEntries, 0, rowCount, KeyPosition.START, encoder.getEndPosition(prefixBits));
    try (RowBufferReader reader = buffer.openReader()) {
      forEachChunk(
          all,
          (entries, count) -> {
            loadReferences(buffer, reader, entries, count);
            encodePrefixes(encoder, entries, count);
          });
    }
    pendingRanges.push(all);
  }

  /** Writes the addresses of the next rows and returns their count. Contains safe points. */
  int read(long rows, int maxRows) {
    if (sortedStart == sortedEnd && !sortNextRange()) {
      return 0;
    }
    int count = Math.min(maxRows, sortedEnd - sortedStart);
    sortedEntries.copyTo(sortedStart, sortedStart + count, rows);
    sortedStart += count;
    // Rows are read in random order, so only these pages become free during the output.
    primaryEntries.freeBefore(sortedStart);
    secondaryEntries.freeBefore(sortedStart);
    return count;
  }

  /** Does the partitioning that the next {@link #read} needs, holding no scratch at safe points. */
  void prepareRead() {
    try {
      if (initialEncoder != null) {
        buildEntries(initialEncoder);
        initialEncoder = null;
      }
      while (!pendingRanges.isEmpty() && pendingRanges.getFirst().size() > maxRangeRows) {
        splitRange(pendingRanges.pop());
      }
    } catch (AbandonedException _) {
      pendingRanges.clear();
    }
  }

  /**
   * Moves to {@code target} the unread rows of all pages from {@code firstPageIndex} on, and those
   * of the range that is being read. Only between reads. Contains safe points.
   */
  void removeUnreadRows(int firstPageIndex, SpillableRowBuffer target) {
    forEachChunk(
        new Range(sortedEntries, sortedStart, sortedEnd, KeyPosition.START, KeyPosition.START),
        target::appendRows);
    sortedStart = sortedEnd;
    for (int remainingCount = pendingRanges.size(); remainingCount > 0; remainingCount--) {
      Range range = removeRows(pendingRanges.removeFirst(), firstPageIndex, target);
      if (range.size() > 0) {
        pendingRanges.addLast(range);
      }
    }
  }

  /** Returns {@code range} without the removed rows' entries. */
  private Range removeRows(Range range, int firstPageIndex, SpillableRowBuffer target) {
    int[] end = {range.start()};
    forEachChunk(
        range,
        (entries, count) -> {
          long removedEntries = LongArrays.allocate(count, scratch);
          int keptCount = separateEntries(entries, count, firstPageIndex, removedEntries);
          range.entries().copyFrom(entries, end[0], end[0] + keptCount);
          end[0] += keptCount;
          target.appendRows(resolveRows(removedEntries, count - keptCount), count - keptCount);
        });
    return new Range(
        range.entries(), range.start(), end[0], range.keyPosition(), range.prefixEndPosition());
  }

  /** Compacts the entries of pages before {@code firstPageIndex}, and returns their count. */
  private int separateEntries(long entries, int count, int firstPageIndex, long removedEntries) {
    long referenceMask = ~(-1L << referenceBits);
    long firstRemovedReference = (long) firstPageIndex << offsetBits;
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      long entry = LongArrays.get(entries, index);
      LongArrays.set(removedEntries, index - keptCount, entry);
      LongArrays.set(entries, keptCount, entry);
      keptCount += (int) (((entry & referenceMask) - firstRemovedReference) >>> 63);
    }
    return keptCount;
  }

  private boolean sortNextRange() {
    prepareRead();
    Range range = pendingRanges.poll();
    if (range == null) {
      return false;
    }
    long mark = scratch.mark();
    long entries = LongArrays.allocate(range.size(), scratch);
    range.entries().copyTo(range.start(), range.end(), entries);
    long rows = prefetchRows(entries, range.size());
    inCacheSorter.sort(rows, range.size(), range.keyPosition());
    range.entries().copyFrom(rows, range.start(), range.end());
    scratch.release(mark);
    sortedEntries = range.entries();
    sortedStart = range.start();
    sortedEnd = range.end();
    return true;
  }

  private void splitRange(Range range) {
    if (order.isEnd(range.keyPosition())) {
      int middle = range.start() + maxRangeRows;
      pushRange(range, range.entries(), middle, range.end());
      pushRange(range, range.entries(), range.start(), middle);
      return;
    }
    LongBounds bounds = new LongBounds();
    forEachChunk(range, bounds::observe);
    long minimumEntry = bounds.getMinimum();
    long prefixSpan = (bounds.getMaximum() >>> referenceBits) - (minimumEntry >>> referenceBits);
    if (prefixSpan == 0) {
      reloadPrefixes(range);
    } else {
      partitionRange(range, minimumEntry & (-1L << referenceBits), getBitLength(prefixSpan));
    }
  }

  private void reloadPrefixes(Range range) {
    long position = range.prefixEndPosition();
    long endPosition = position;
    if (!order.isEnd(position)) {
      rangeEncoder.reset(position, prefixBits);
      forEachChunk(
          range,
          (entries, count) -> rangeEncoder.observe(resolveRows(entries, count), count, scratch));
      forEachChunk(range, (entries, count) -> encodePrefixes(rangeEncoder, entries, count));
      endPosition = rangeEncoder.getEndPosition(prefixBits);
    }
    pendingRanges.push(
        new Range(range.entries(), range.start(), range.end(), position, endPosition));
  }

  private void partitionRange(Range range, long base, int spanBits) {
    int digitBits =
        Math.min(
            spanBits, Math.min(MAX_DIGIT_BITS, getBitLength(range.size() / TARGET_BUCKET_ROWS)));
    int shift = referenceBits + spanBits - digitBits;
    int[] bucketStarts = new int[(1 << digitBits) + 1];
    forEachChunk(range, (entries, count) -> countDigits(entries, count, base, shift, bucketStarts));
    bucketStarts[0] = range.start();
    for (int digit = 1; digit < bucketStarts.length; digit++) {
      bucketStarts[digit] += bucketStarts[digit - 1];
    }
    int[] offsets = Arrays.copyOf(bucketStarts, 1 << digitBits);
    EntryArray target = range.entries() == primaryEntries ? secondaryEntries : primaryEntries;
    forEachChunk(
        range, (entries, count) -> distributeEntries(entries, count, base, shift, offsets, target));
    pushBuckets(range, target, bucketStarts);
  }

  /** Pushes the buckets from last to first, combining neighbors that fit in one range. */
  private void pushBuckets(Range parent, EntryArray entries, int[] bucketStarts) {
    int end = parent.end();
    for (int digit = bucketStarts.length - 2; digit >= 0; digit--) {
      if (end - bucketStarts[digit] > maxRangeRows) {
        pushRange(parent, entries, bucketStarts[digit + 1], end);
        end = bucketStarts[digit + 1];
      }
    }
    pushRange(parent, entries, parent.start(), end);
  }

  private void pushRange(Range parent, EntryArray entries, int start, int end) {
    if (start < end) {
      pendingRanges.push(
          new Range(entries, start, end, parent.keyPosition(), parent.prefixEndPosition()));
    }
  }

  private void forEachChunk(Range range, ChunkAction action) {
    int start = range.start();
    while (start < range.end()) {
      int count = range.entries().getChunkSize(start, range.end());
      long mark = scratch.mark();
      action.apply(range.entries().getAddress(start), count);
      scratch.release(mark);
      task.safePoint();
      if (isAbandoned) {
        throw new AbandonedException();
      }
      start += count;
    }
  }

  private void loadReferences(
      SpillableRowBuffer buffer, RowBufferReader reader, long entries, int count) {
    int start = 0;
    while (start < count) {
      int pageIndex = buffer.findPageIndex(reader.getPosition());
      long rows = LongArrays.slice(entries, start);
      int rowCount = reader.read(rows, count - start);
      addToEach(rows, rowCount, ((long) pageIndex << offsetBits) - pageAddresses[pageIndex]);
      start += rowCount;
    }
  }

  private static void addToEach(long values, int count, long addend) {
    for (int index = 0, end = Loops.boundCount(count); index < end; index++) {
      LongArrays.set(values, index, LongArrays.get(values, index) + addend);
    }
  }

  private void encodePrefixes(KeyPrefixEncoder encoder, long entries, int count) {
    long prefixes = LongArrays.allocate(count, scratch);
    encoder.encode(resolveRows(entries, count), count, prefixBits, prefixes, scratch);
    replacePrefixes(entries, count, prefixes, referenceBits);
  }

  private static void replacePrefixes(long entries, int count, long prefixes, int referenceBits) {
    for (int index = 0; index < count; index++) {
      long reference = LongArrays.get(entries, index) & ~(-1L << referenceBits);
      LongArrays.set(
          entries, index, (LongArrays.get(prefixes, index) << referenceBits) | reference);
    }
  }

  private long prefetchRows(long entries, int count) {
    long rows = resolveRows(entries, count);
    prefetcher.prefetchRows(order.getLayout(), rows, count);
    return rows;
  }

  /** Returns a scratch array of the addresses of the entries' rows. */
  private long resolveRows(long entries, int count) {
    long rows = LongArrays.allocate(count, scratch);
    long[] addresses = pageAddresses;
    int shift = offsetBits;
    long referenceMask = ~(-1L << referenceBits);
    for (int index = 0; index < count; index++) {
      long reference = LongArrays.get(entries, index) & referenceMask;
      LongArrays.set(
          rows, index, addresses[(int) (reference >>> shift)] + (reference & ~(-1L << shift)));
    }
    return rows;
  }

  /** Counts digit {@code d} in {@code counts[d + 1]}. */
  private static void countDigits(long entries, int count, long base, int shift, int[] counts) {
    for (int index = 0; index < count; index++) {
      counts[(int) ((LongArrays.get(entries, index) - base) >>> shift) + 1]++;
    }
  }

  private static void distributeEntries(
      long entries, int count, long base, int shift, int[] offsets, EntryArray target) {
    for (int index = 0; index < count; index++) {
      long entry = LongArrays.get(entries, index);
      NativeMemory.putLong(target.getAddress(offsets[(int) ((entry - base) >>> shift)]++), entry);
    }
  }

  private static int getBitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
