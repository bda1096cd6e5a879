package io.willow.memory.spill;

/** A range of a spill file, aligned as O_DIRECT requires. */
public record Extent(long offset, int bytes) {
  /** Returns the smallest extent that contains {@code length} bytes at {@code offset}. */
  public static Extent enclose(long offset, int length) {
    long startOffset = offset & -DiskCopy.BLOCK_BYTES;
    return new Extent(startOffset, DiskCopy.alignToBlock((int) (offset - startOffset) + length));
  }
}
