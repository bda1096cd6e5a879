package io.willow.format.buffer;

/** A sequential producer of bytes. */
@FunctionalInterface
public interface ByteSource {
  /** Writes exactly the next {@code length} bytes to {@code target}, or throws. */
  void readFully(long target, int length);
}
