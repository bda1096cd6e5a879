package io.willow.format.buffer;

/** Random access to bytes, wherever they are stored. */
@FunctionalInterface
public interface RangeCopier {
  /**
   * Copies the {@code bytes} at {@code offset} to {@code address}, or from there if it stores them.
   */
  void copyRange(long offset, long address, long bytes);
}
