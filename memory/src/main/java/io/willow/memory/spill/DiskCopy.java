package io.willow.memory.spill;

import io.willow.memory.RangeChecksum;

/**
 * Where a page is stored. Spill files have no headers and do not outlive their process.
 *
 * @param diskIndex the disk
 * @param offset the block-aligned position in the disk's spill file
 * @param storedBytes the stored length; less than the page's used bytes if and only if compressed
 * @param checksum the CRC-32C of the stored bytes
 */
public record DiskCopy(int diskIndex, long offset, int storedBytes, int checksum) {
  /** The alignment that O_DIRECT requires of addresses, offsets and lengths. */
  static final int BLOCK_BYTES = 4096;

  /** Returns the disk space that {@code bytes} take: at least one block. */
  public static int alignToBlock(int bytes) {
    return Math.max(BLOCK_BYTES, (bytes + BLOCK_BYTES - 1) & -BLOCK_BYTES);
  }

  public static int computeChecksum(long address, int bytes) {
    return new RangeChecksum().computeChecksum(address, bytes);
  }

  int getExtentBytes() {
    return alignToBlock(storedBytes);
  }
}
