package io.willow.format.buffer;

/** Random access to bytes, wherever they are stored. */
@FunctionalInterface
public interface RangeCopier {
  /** Copies the {@code bytes} at {@code offset} to the address {@code target}. */
  void copyRange(long offset, long target, long bytes);
}
