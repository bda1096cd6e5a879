package io.willow.format.codec;

import io.willow.format.MalformedDataException;
import io.willow.format.buffer.ByteSource;
import io.willow.format.buffer.ByteWindow;
import io.willow.memory.NativeMemory;
import java.io.IOException;
import java.io.InputStream;

/** Adapts a codec library that decompresses between heap streams. */
public final class InputStreamSource implements ByteSource {
  public static final int TRANSFER_BYTES = 8 << 10;

  /** Wraps a stream of compressed bytes. */
  @FunctionalInterface
  public interface StreamCodec {
    InputStream open(InputStream compressed) throws IOException;
  }

  private final byte[] transfer = new byte[TRANSFER_BYTES];
  private final InputStream stream;
  private long remainingBytes;

  public InputStreamSource(StreamCodec codec, ByteWindow input, long totalBytes) {
    remainingBytes = totalBytes;
    try {
      stream = codec.open(input.asInputStream());
    } catch (IOException e) {
      throw newCodecError(e);
    }
  }

  @Override
  public void readFully(long target, int length) {
    try {
      for (int done = 0; done < length; ) {
        int count = stream.read(transfer, 0, Math.min(transfer.length, length - done));
        if (count <= 0) {
          throw new MalformedDataException("a compressed page is shorter than its header says");
        }
        NativeMemory.copyFromArray(transfer, 0, target + done, count);
        done += count;
      }
      remainingBytes -= length;
      if (remainingBytes == 0) {
        // Reading the end makes the codec verify its checksum.
        try (stream) {
          if (stream.read() >= 0) {
            throw new MalformedDataException("a compressed page is longer than its header says");
          }
        }
      }
    } catch (IOException e) {
      throw newCodecError(e);
    }
  }

  /**
   * Decompresses all of {@code input}, and returns the length, which is at most {@code capacity}.
   */
  public static int readAll(StreamCodec codec, ByteWindow input, long target, int capacity) {
    byte[] transfer = new byte[TRANSFER_BYTES];
    int length = 0;
    try (InputStream stream = codec.open(input.asInputStream())) {
      for (int count; (count = stream.read(transfer)) > 0; length += count) {
        if (count > capacity - length) {
          throw new MalformedDataException(
              "a block decompresses to more than the limit of " + capacity + " bytes");
        }
        NativeMemory.copyFromArray(transfer, 0, target + length, count);
      }
    } catch (IOException e) {
      throw newCodecError(e);
    }
    return length;
  }

  /** Failures of the file itself are unchecked, so a checked one comes from the codec. */
  private static MalformedDataException newCodecError(IOException cause) {
    return new MalformedDataException("cannot decompress a page: " + cause.getMessage(), cause);
  }
}
