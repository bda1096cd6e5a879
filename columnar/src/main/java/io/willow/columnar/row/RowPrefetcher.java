package io.willow.columnar.row;

import io.willow.memory.NativeMemory;

/**
 * Loads rows into the CPU cache. The JVM has no prefetch instruction, so these are ordinary loads
 * in loops that do nothing else, which keeps many cache misses in flight at once.
 */
public final class RowPrefetcher {
  private static final int LINE_BYTES = 64;

  /** Receives the loaded bytes, so that the compiler cannot remove the loads. */
  @SuppressWarnings("unused")
  private int checksum;

  /** Loads the fixed part of each row, and about the first 256 bytes of its strings. */
  public void prefetchRows(RowLayout layout, long rows, int count) {
    loadFixedParts(rows, count, layout.getFixedBytes() - 1);
    if (!layout.isFixedWidth()) {
      loadStrings(rows, count, layout.getFixedBytes());
    }
  }

  /** Loads a range whose rows will be found one from another, which overlaps no misses. */
  public void prefetchRange(long address, int bytes) {
    int sum = 0;
    for (int offset = 0; offset < bytes; offset += LINE_BYTES) {
      sum += NativeMemory.getByte(address + offset);
    }
    checksum = sum;
  }

  private void loadFixedParts(long rows, int count, int lastOffset) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      long row = LongArrays.get(rows, index);
      sum += NativeMemory.getByte(row) + NativeMemory.getByte(row + lastOffset);
    }
    checksum = sum;
  }

  private void loadStrings(long rows, int count, int fixedBytes) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      long row = LongArrays.get(rows, index);
      int rowBytes = NativeMemory.getInt(row + fixedBytes - Integer.BYTES);
      for (int line = 1; line <= 4; line++) {
        sum += NativeMemory.getByte(row + Math.min(fixedBytes + line * LINE_BYTES, rowBytes) - 1);
      }
    }
    checksum = sum;
  }
}
