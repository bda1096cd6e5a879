package io.willow.format.codec;

import io.willow.format.MalformedDataException;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.ByteSource;
import io.willow.format.buffer.ByteWindow;
import io.willow.memory.NativeMemory;

/** Incremental zstd decompression. Its workspace has the size of the frame's window. */
public final class ZstdStream implements ByteSource {
  private static final int MAX_FRAME_HEADER_BYTES = 18;
  private static final int POSITIONS_BYTES = 64;

  private final ByteWindow input;
  private final Buffer workspace;

  /** Zero between frames. */
  private long context;

  public ZstdStream(ByteWindow input, Buffer workspace) {
    this.input = input;
    this.workspace = workspace;
  }

  @Override
  public void readFully(long target, int length) {
    for (int done = 0; done < length; ) {
      int count = read(target + done, length - done);
      if (count == 0) {
        throw new MalformedDataException("zstd: the frame is truncated");
      }
      done += count;
    }
  }

  /** Writes 1 to {@code maxBytes} bytes and returns their count, or 0 after the last frame. */
  public int read(long target, int maxBytes) {
    while (context != 0 || input.getRemainingBytes() > 0) {
      if (context == 0) {
        input.fill(MAX_FRAME_HEADER_BYTES);
        long bytes =
            Zstd.estimateStreamWorkspaceBytes(input.getPosition(), input.getBufferedBytes());
        long address = workspace.ensureCapacity(POSITIONS_BYTES + bytes);
        context = Zstd.initDecompressor(address + POSITIONS_BYTES, bytes);
      }
      input.fill(1);
      long positions = workspace.getAddress();
      NativeMemory.putLong(positions, 0);
      NativeMemory.putLong(positions + Long.BYTES, 0);
      if (Zstd.decompressStream(
          context, input.getPosition(), input.getBufferedBytes(), target, maxBytes, positions)) {
        context = 0;
      }
      long consumedBytes = NativeMemory.getLong(positions);
      long producedBytes = NativeMemory.getLong(positions + Long.BYTES);
      if (consumedBytes == 0 && producedBytes == 0) {
        throw new MalformedDataException("zstd: the frame is truncated");
      }
      input.take(consumedBytes);
      if (producedBytes > 0) {
        return (int) producedBytes;
      }
    }
    return 0;
  }
}
