package io.willow.coordinator.service;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * An input stream fed by a producer on its own virtual thread, through a bounded queue. Unlike a
 * piped stream, it reports the producer's failure to the reader instead of a normal end.
 */
final class ProducerStream extends InputStream {
  private static final int MAX_QUEUED_CHUNKS = 8;
  private static final int MAX_CHUNK_BYTES = 32 << 10;

  interface Producer {
    void writeTo(OutputStream target) throws IOException;
  }

  /** An empty chunk marks the end. */
  private final BlockingQueue<byte[]> chunks = new LinkedBlockingQueue<>(MAX_QUEUED_CHUNKS);

  private final Thread thread;
  private volatile @Nullable Exception failure;
  private ByteBuffer current = ByteBuffer.allocate(0);
  private boolean hasEnded;

  ProducerStream(Producer producer) {
    thread = Thread.startVirtualThread(() -> runProducer(producer));
  }

  private void runProducer(Producer producer) {
    try {
      producer.writeTo(
          new OutputStream() {
            @Override
            public void write(int value) throws IOException {
              write(new byte[] {(byte) value});
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
              for (int start = offset; start < offset + length; start += MAX_CHUNK_BYTES) {
                int end = Math.min(start + MAX_CHUNK_BYTES, offset + length);
                if (!putChunk(Arrays.copyOfRange(bytes, start, end))) {
                  throw new InterruptedIOException("The reader closed the stream");
                }
              }
            }
          });
    } catch (IOException | RuntimeException e) {
      failure = e;
    }
    putChunk(new byte[0]);
  }

  private boolean putChunk(byte[] chunk) {
    try {
      chunks.put(chunk);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (!current.hasRemaining() && !hasEnded) {
      try {
        current = ByteBuffer.wrap(chunks.take());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
      hasEnded = !current.hasRemaining();
    }
    if (hasEnded) {
      Exception cause = failure;
      if (cause != null) {
        throw new IOException(cause.getMessage(), cause);
      }
      return -1;
    }
    int count = Math.min(length, current.remaining());
    current.get(target, offset, count);
    return count;
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
