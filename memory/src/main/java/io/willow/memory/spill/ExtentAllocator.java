package io.willow.memory.spill;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Allocates ranges of a file of bounded size: the best-fitting hole, or the end. Not thread-safe.
 */
final class ExtentAllocator {
  static final long NONE = -1;

  private record Hole(long offset, long bytes) {}

  private final TreeMap<Long, Hole> holesByOffset = new TreeMap<>();
  private final TreeSet<Hole> holesBySize =
      new TreeSet<>(Comparator.comparingLong(Hole::bytes).thenComparingLong(Hole::offset));
  private final long budgetBytes;
  private long endOffset;
  private long usedBytes;

  ExtentAllocator(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Returns the offset of a range of {@code bytes}, or {@link #NONE}. */
  long allocate(long bytes) {
    Hole hole = holesBySize.ceiling(new Hole(0, bytes));
    if (hole == null && bytes > budgetBytes - endOffset) {
      return NONE;
    }
    usedBytes += bytes;
    if (hole == null) {
      endOffset += bytes;
      return endOffset - bytes;
    }
    removeHole(hole);
    if (hole.bytes > bytes) {
      addHole(new Hole(hole.offset + bytes, hole.bytes - bytes));
    }
    return hole.offset;
  }

  /** Frees an allocated range or any part of one. */
  void free(long offset, long bytes) {
    usedBytes -= bytes;
    long start = offset;
    long end = offset + bytes;
    Map.Entry<Long, Hole> previous = holesByOffset.lowerEntry(offset);
    if (previous != null && previous.getKey() + previous.getValue().bytes == offset) {
      start = previous.getKey();
      removeHole(previous.getValue());
    }
    Hole next = holesByOffset.get(end);
    if (next != null) {
      end += next.bytes;
      removeHole(next);
    }
    if (end == endOffset) {
      endOffset = start;
    } else {
      addHole(new Hole(start, end - start));
    }
  }

  long usedBytes() {
    return usedBytes;
  }

  /** Returns the end of the last allocated range. */
  long endOffset() {
    return endOffset;
  }

  private void addHole(Hole hole) {
    holesByOffset.put(hole.offset, hole);
    holesBySize.add(hole);
  }

  private void removeHole(Hole hole) {
    holesByOffset.remove(hole.offset);
    holesBySize.remove(hole);
  }
}
