package io.willow.worker.shuffle;

import io.willow.memory.NativeMemory;
import io.willow.worker.network.ResponseStream;
import java.io.IOException;

/** The blocks of one {@link ShuffleSource}, as bytes. Failures are {@link InputLostException}. */
sealed interface SourceStream extends AutoCloseable {
  ShuffleSource source();

  /** Reads 1 to {@code maxBytes} bytes and returns their number, or -1 at the end. */
  int read(long address, int maxBytes) throws IOException;

  @Override
  void close();

  /** Output of this worker, read from its pages without a request. */
  record Local(ShuffleSource source, SliceCursor cursor) implements SourceStream {
    @Override
    public int read(long address, int maxBytes) throws IOException {
      int total = 0;
      while (total < maxBytes && cursor.fillLookahead() > 0) {
        int offset = total;
        total +=
            cursor.consumeSlice(
                (slice, length) -> {
                  int count = Math.min(length, maxBytes - offset);
                  NativeMemory.copy(slice, address + offset, count);
                  return count;
                });
      }
      return total == 0 ? -1 : total;
    }

    @Override
    public void close() {}
  }

  record Remote(ShuffleSource source, ResponseStream response) implements SourceStream {
    @Override
    public int read(long address, int maxBytes) throws IOException {
      return response.read(address, maxBytes);
    }

    @Override
    public void close() {
      response.close();
    }
  }
}
