package io.willow.format.buffer;

import io.willow.filesystem.InputFile;
import io.willow.memory.NativeMemory;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Random access to bytes, wherever they are stored. */
@FunctionalInterface
public interface RangeCopier {
  /**
   * Copies the {@code bytes} at {@code offset} to {@code address}, or from there if it stores them.
   */
  void copyRange(long offset, long address, long bytes);

  /** Failures of {@code file} are unchecked, so that no codec reports them as malformed input. */
  static RangeCopier ofFile(InputFile file) {
    return (offset, address, bytes) -> {
      try {
        if (!file.tryReadCached(offset, address, (int) bytes)) {
          file.read(offset, NativeMemory.asByteBuffer(address, (int) bytes));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }
}
