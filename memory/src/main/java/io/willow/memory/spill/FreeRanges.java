package io.willow.memory.spill;

import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The free ranges of a file or an address space: coalescing and best-fit. Not thread-safe. */
public final class FreeRanges {
  /** A range. Ranges are ordered by size, and then by offset. */
  public record Range(long offset, long bytes) implements Comparable<Range> {
    public long endOffset() {
      return offset + bytes;
    }

    @Override
    public int compareTo(Range other) {
      return bytes != other.bytes
          ? Long.compare(bytes, other.bytes)
          : Long.compare(offset, other.offset);
    }
  }

  private final TreeMap<Long, Range> rangesByOffset = new TreeMap<>();
  private final TreeSet<Range> rangesBySize = new TreeSet<>();
  private long totalBytes;

  public long totalBytes() {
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
    Range next = rangesByOffset.get(endOffset);
    if (next != null) {
      endOffset = next.endOffset();
      remove(next);
    }
    insert(new Range(startOffset, endOffset - startOffset));
  }

  /** Returns whether {@link #take} can provide {@code bytes}. */
  public boolean canTake(long bytes) {
    return !rangesBySize.isEmpty() && rangesBySize.last().bytes >= bytes;
  }

  /** Removes the first {@code bytes} of the smallest range that fits, and returns their offset. */
  public long take(long bytes) {
    Range range = rangesBySize.ceiling(new Range(0, bytes));
    if (range == null) {
      throw new IllegalStateException("No free range has bytes=" + bytes);
    }
    remove(range);
    if (range.bytes > bytes) {
      insert(new Range(range.offset + bytes, range.bytes - bytes));
    }
    return range.offset;
  }

  public Range takeLargestRange() {
    Range range = rangesBySize.last();
    remove(range);
    return range;
  }

  @Nullable Range findRangeEndingAt(long endOffset) {
    Map.Entry<Long, Range> entry = rangesByOffset.lowerEntry(endOffset);
    return entry != null && entry.getValue().endOffset() == endOffset ? entry.getValue() : null;
  }

  private void insert(Range range) {
    rangesByOffset.put(range.offset, range);
    rangesBySize.add(range);
    totalBytes += range.bytes;
  }

  private void remove(Range range) {
    rangesByOffset.remove(range.offset);
    rangesBySize.remove(range);
    totalBytes -= range.bytes;
  }
}
