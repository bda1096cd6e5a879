package io.willow.worker.store;

/**
 * The layout of a block file. Integers are big-endian, and checksums are CRC32C.
 *
 * <pre>
 * file   = data | zeros up to a multiple of 4 KB | checksum of each 32 KB of data (4)... | footer
 * footer = data length (8) | block checksum (4) | version and magic (4)
 * </pre>
 *
 * The block checksum covers the chunk checksums, so it identifies the whole content.
 */
final class BlockFileFormat {
  /** The alignment of O_DIRECT writes. */
  static final int ALIGNMENT = 4096;

  static final int CHUNK_BYTES = 32 << 10;
  static final int FOOTER_BYTES = 16;

  /** "WLB" and format version 1. */
  static final int MAGIC = 0x574C4201;

  private BlockFileFormat() {}

  static long alignUp(long bytes) {
    return (bytes + ALIGNMENT - 1) & -ALIGNMENT;
  }

  /** Returns the file offset of the checksum of chunk {@code chunkIndex}. */
  static long getChecksumOffset(long dataBytes, long chunkIndex) {
    return alignUp(dataBytes) + Integer.BYTES * chunkIndex;
  }

  static long getFileBytes(long dataBytes) {
    return getChecksumOffset(dataBytes, Math.ceilDiv(dataBytes, CHUNK_BYTES)) + FOOTER_BYTES;
  }
}
