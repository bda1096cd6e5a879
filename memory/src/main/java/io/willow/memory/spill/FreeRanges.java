package io.willow.memory.spill;

import io.willow.memory.spill.SortedPairs.Pair;
import org.jspecify.annotations.Nullable;

/** The free ranges of a file or an address space: coalescing and best-fit. Not thread-safe. */
public final class FreeRanges {
  public record Range(long offset, long bytes) {
    public long endOffset() {
      return offset + bytes;
    }
  }

  /** Pairs of a range's end offset and size. */
  private final SortedPairs rangesByEnd = new SortedPairs();

  /** Pairs of a range's size and offset. */
  private final SortedPairs rangesBySize = new SortedPairs();

  private long totalBytes;

  public long getTotalBytes() {
    return totalBytes;
  }

  /** Adds a range, merging it with its neighbors. */
  public void add(long offset, long bytes) {
    if (bytes == 0) {
      return;
    }
    long startOffset = offset;
    long endOffset = offset + bytes;
    Range previous = findRangeEndingAt(offset);
    if (previous != null) {
      startOffset = previous.offset;
      remove(previous);
    }
    Range next = findFirstRangeEndingFrom(endOffset);
    if (next != null && next.offset == endOffset) {
      endOffset = next.endOffset();
      remove(next);
    }
    insert(new Range(startOffset, endOffset - startOffset));
  }

  /** Returns whether {@link #take} can provide {@code bytes}. */
  public boolean canTake(long bytes) {
    return totalBytes > 0 && rangesBySize.getLast().first() >= bytes;
  }

  /** Removes the first {@code bytes} of the smallest range that fits, and returns their offset. */
  public long take(long bytes) {
    Pair smallest = rangesBySize.findCeiling(bytes, 0);
    if (smallest == null) {
      throw new IllegalStateException("No free range has bytes=" + bytes);
    }
    Range range = new Range(smallest.second(), smallest.first());
    remove(range);
    if (range.bytes > bytes) {
      insert(new Range(range.offset + bytes, range.bytes - bytes));
    }
    return range.offset;
  }

  public Range takeLargestRange() {
    Pair largest = rangesBySize.getLast();
    Range range = new Range(largest.second(), largest.first());
    remove(range);
    return range;
  }

  @Nullable Range findRangeEndingAt(long endOffset) {
    Range range = findFirstRangeEndingFrom(endOffset);
    return range != null && range.endOffset() == endOffset ? range : null;
  }

  @Nullable Range findFirstRangeEndingFrom(long minEndOffset) {
    Pair pair = rangesByEnd.findCeiling(minEndOffset, 0);
    return pair == null ? null : new Range(pair.first() - pair.second(), pair.second());
  }

  private void insert(Range range) {
    rangesByEnd.add(range.endOffset(), range.bytes);
    rangesBySize.add(range.bytes, range.offset);
    totalBytes += range.bytes;
  }

  private void remove(Range range) {
    rangesByEnd.remove(range.endOffset(), range.bytes);
    rangesBySize.remove(range.bytes, range.offset);
    totalBytes -= range.bytes;
  }
}
