package io.willow.format.text;

import io.airlift.compress.v3.Decompressor;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Decodes Hadoop's framing: each block has its decoded length, and then chunks with their encoded
 * lengths. Unlike the codec library's streams, it checks each length before allocating it.
 */
final class HadoopBlockInputStream extends InputStream {
  /** Sixteen times Hadoop's default buffer. */
  private static final int MAX_CHUNK_BYTES = 4 << 20;

  private final InputStream input;
  private final Decompressor decompressor;
  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private int remainingBlockBytes;

  HadoopBlockInputStream(InputStream input, Decompressor decompressor) {
    this.input = input;
    this.decompressor = decompressor;
  }

  @Override
  public int read() throws IOException {
    return tryFillChunk() ? chunk.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !tryFillChunk()) {
      return -1;
    }
    int count = Math.min(length, chunk.remaining());
    chunk.get(target, offset, count);
    return count;
  }

  private boolean tryFillChunk() throws IOException {
    while (!chunk.hasRemaining()) {
      byte[] header = input.readNBytes(Integer.BYTES);
      if (header.length == 0 && remainingBlockBytes == 0) {
        return false;
      }
      if (header.length < Integer.BYTES) {
        throw new EOFException();
      }
      int length = ByteBuffer.wrap(header).getInt();
      if (length < 0 || (remainingBlockBytes > 0 && length > MAX_CHUNK_BYTES)) {
        throw new IOException(
            "Expected Hadoop's framing with chunks of at most %,d bytes, but found the length %,d"
                .formatted(MAX_CHUNK_BYTES, length));
      }
      if (remainingBlockBytes == 0) {
        remainingBlockBytes = length;
      } else {
        decodeChunk(length);
      }
    }
    return true;
  }

  private void decodeChunk(int encodedLength) throws IOException {
    byte[] encoded = input.readNBytes(encodedLength);
    if (encoded.length < encodedLength) {
      throw new EOFException();
    }
    int maxLength = Math.min(remainingBlockBytes, MAX_CHUNK_BYTES);
    if (chunk.capacity() < maxLength) {
      chunk = ByteBuffer.allocate(maxLength);
    }
    chunk
        .clear()
        .limit(decompressor.decompress(encoded, 0, encodedLength, chunk.array(), 0, maxLength));
    remainingBlockBytes -= chunk.limit();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
