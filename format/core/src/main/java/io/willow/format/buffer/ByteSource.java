package io.willow.format.buffer;

/** A sequential producer of bytes. */
@FunctionalInterface
public interface ByteSource {
  /** Writes exactly the next {@code length} bytes to {@code target}, or throws. */
  void readFully(long target, int length);

  /** Returns the bytes of {@code bytes} from {@code offset} on. */
  static ByteSource startingAt(RangeCopier bytes, long offset) {
    return new ByteSource() {
      private long position = offset;

      @Override
      public void readFully(long target, int length) {
        bytes.copyRange(position, target, length);
        position += length;
      }
    };
  }
}
