package io.willow.memory.pool;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Free blocks whose sizes are powers of two, each aligned to its size. Not thread-safe. */
final class BuddyFreeList {
  static final long NONE = -1;

  private final List<TreeSet<Long>> offsetsByOrder =
      Stream.generate(TreeSet<Long>::new).limit(Long.SIZE).toList();

  /** The bitwise OR of the sizes of all free blocks. */
  private long sizeMask;

  /** Adds a block, merging it with its free buddies. */
  void add(long offset, long bytes) {
    while (removeBlock(offset ^ bytes, bytes)) {
      offset &= ~bytes;
      bytes <<= 1;
    }
    insertBlock(offset, bytes);
  }

  /**
   * Removes {@code bytes} from the smallest block that fits, and returns its offset or {@link
   * #NONE}. Preferring low offsets keeps high blocks free to merge.
   */
  long take(long bytes) {
    long blockBytes = Long.lowestOneBit(sizeMask & -bytes);
    if (blockBytes == 0) {
      return NONE;
    }
    long offset = getOffsets(blockBytes).first();
    removeBlock(offset, blockBytes);
    for (long half = blockBytes >> 1; half >= bytes; half >>= 1) {
      insertBlock(offset + half, half);
    }
    return offset;
  }

  long getLargestBlockBytes() {
    return Long.highestOneBit(sizeMask);
  }

  private void insertBlock(long offset, long bytes) {
    getOffsets(bytes).add(offset);
    sizeMask |= bytes;
  }

  private boolean removeBlock(long offset, long bytes) {
    NavigableSet<Long> offsets = getOffsets(bytes);
    boolean removed = offsets.remove(offset);
    if (offsets.isEmpty()) {
      sizeMask &= ~bytes;
    }
    return removed;
  }

  private NavigableSet<Long> getOffsets(long bytes) {
    return offsetsByOrder.get(Long.numberOfTrailingZeros(bytes));
  }
}
