package io.willow.format.avro;

import io.willow.format.MalformedDataException;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.ByteWindow;
import io.willow.format.codec.BlockDecompressor;
import io.willow.format.codec.SnappyStream;
import io.willow.format.codec.ZstdStream;
import io.willow.memory.NativeMemory;
import io.willow.plan.file.ScanSplit;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses blocks within {@link ScanSplit#MAX_WORKSPACE_BYTES}: those of the usual sizes whole,
 * and others incrementally.
 */
final class BlockOpener implements AutoCloseable {
  private static final int MAX_WHOLE_BYTES = 2 << 20;

  /** The limit on the stored size of a block whose codec cannot be incremental. */
  static final int MAX_HEAP_CODEC_BYTES = 1536 << 10;

  private static final int CHECKSUM_BYTES = 4;

  private final AvroCodec codec;
  private final BlockCursor blocks;
  private final BlockDecompressor decompressor;

  /** A whole block, or the state of an incremental decompression. */
  private final Buffer workspace;

  private final Buffer storedWindow;
  private final Buffer valueWindow;
  private final CRC32 checksum = new CRC32();
  private @Nullable Inflater inflater;

  BlockOpener(AvroCodec codec, BlockCursor blocks, BufferAllocator allocator) {
    this.codec = codec;
    this.blocks = blocks;
    decompressor = new BlockDecompressor(allocator);
    workspace = allocator.newBuffer();
    storedWindow = allocator.newBuffer();
    valueWindow = allocator.newBuffer();
  }

  /** Points {@code input} at the records of the cursor's current block. */
  void openBlock(AvroInput input) {
    int bytes = blocks.getDataBytes();
    checksum.reset();
    if (codec == AvroCodec.SNAPPY && bytes < CHECKSUM_BYTES) {
      throw new MalformedDataException("a Snappy block has no checksum");
    }
    // A stream of zstd needs the stated window, which a high level makes larger than the block.
    int maxStoredBytes =
        codec == AvroCodec.ZSTANDARD ? MAX_HEAP_CODEC_BYTES : BlockCursor.WINDOW_BYTES;
    if (codec.usesHeap()) {
      decompressOnHeap(input, bytes);
    } else if (bytes > maxStoredBytes || !tryDecompressWhole(input, bytes)) {
      workspace.free();
      if (codec == AvroCodec.ZSTANDARD) {
        storedWindow.free();
      }
      input.setSource(openSource(bytes), valueWindow.ensureCapacity(AvroInput.WINDOW_BYTES));
    }
  }

  private void decompressOnHeap(AvroInput input, int bytes) {
    if (bytes > MAX_HEAP_CODEC_BYTES) {
      throw new MalformedDataException(
          "a block of %s has %d bytes; the limit is %d"
              .formatted(codec.getName(), bytes, MAX_HEAP_CODEC_BYTES));
    }
    long source = readStoredBytes(bytes);
    long target = workspace.ensureCapacity(MAX_WHOLE_BYTES);
    input.setBytes(target, codec.decompressOnHeap(source, bytes, target, MAX_WHOLE_BYTES));
  }

  private long readStoredBytes(int bytes) {
    if (storedWindow.getCapacity() < MAX_HEAP_CODEC_BYTES) {
      storedWindow.free();
      workspace.free();
    }
    long source = storedWindow.ensureCapacity(MAX_HEAP_CODEC_BYTES);
    blocks.openData(0, bytes, valueWindow).readFully(source, bytes);
    return source;
  }

  /** The libraries do not tell a large block from a corrupt one, but the incremental path does. */
  private boolean tryDecompressWhole(AvroInput input, int bytes) {
    long source = bytes > BlockCursor.WINDOW_BYTES ? readStoredBytes(bytes) : blocks.peekData();
    if (codec == AvroCodec.NULL) {
      input.setBytes(source, bytes);
      return true;
    }
    int storedBytes = codec == AvroCodec.SNAPPY ? bytes - CHECKSUM_BYTES : bytes;
    if (workspace.getCapacity() < MAX_WHOLE_BYTES) {
      workspace.free();
    }
    long target = workspace.ensureCapacity(MAX_WHOLE_BYTES);
    int length;
    try {
      length =
          decompressor.decompress(codec.blockCodec, source, storedBytes, target, MAX_WHOLE_BYTES);
    } catch (MalformedDataException _) {
      return false;
    }
    if (codec == AvroCodec.SNAPPY) {
      checksum.update(NativeMemory.asByteBuffer(target, length));
      verifyChecksum(NativeMemory.getInt(source + storedBytes));
    }
    input.setBytes(target, length);
    return true;
  }

  private void verifyChecksum(int storedChecksum) {
    if (Integer.reverseBytes(storedChecksum) != (int) checksum.getValue()) {
      throw new MalformedDataException(
          "the block at byte " + blocks.getBlockOffset() + " has a wrong checksum");
    }
  }

  private AvroInput.Source openSource(int bytes) {
    ByteWindow stored = blocks.openData(0, bytes, storedWindow);
    return switch (codec) {
      case NULL ->
          (target, maxBytes) -> {
            int count = (int) Math.min(maxBytes, stored.getRemainingBytes());
            stored.readFully(target, count);
            return count;
          };
      case DEFLATE -> openDeflate(stored);
      case SNAPPY -> openSnappy(stored.readVarLong(), bytes - CHECKSUM_BYTES);
      case ZSTANDARD -> new ZstdStream(stored, workspace)::read;
      case BZIP2, XZ -> throw new IllegalStateException(codec + " is not incremental");
    };
  }

  private AvroInput.Source openDeflate(ByteWindow stored) {
    close();
    Inflater stream = new Inflater(/* nowrap= */ true);
    inflater = stream;
    return (target, maxBytes) -> {
      int count = 0;
      try {
        while (!stream.finished()
            && (count = stream.inflate(NativeMemory.asByteBuffer(target, maxBytes))) == 0
            && !stream.finished()) {
          stored.peek(1);
          int length = (int) stored.getBufferedBytes();
          stream.setInput(NativeMemory.asByteBuffer(stored.take(length), length));
        }
      } catch (DataFormatException e) {
        throw new MalformedDataException("cannot decompress a block: " + e.getMessage(), e);
      }
      return count;
    };
  }

  private AvroInput.Source openSnappy(long totalBytes, int storedBytes) {
    if (totalBytes < 0) {
      throw new MalformedDataException("a Snappy block has the length " + totalBytes);
    }
    int storedChecksum = blocks.openData(storedBytes, CHECKSUM_BYTES, storedWindow).readInt();
    SnappyStream stream =
        new SnappyStream(
            () -> blocks.openData(0, storedBytes, storedWindow), totalBytes, workspace);
    return new AvroInput.Source() {
      private long remainingBytes = totalBytes;

      @Override
      public int read(long target, int maxBytes) {
        int count = (int) Math.min(maxBytes, remainingBytes);
        stream.readFully(target, count);
        checksum.update(NativeMemory.asByteBuffer(target, count));
        remainingBytes -= count;
        if (remainingBytes == 0) {
          verifyChecksum(storedChecksum);
        }
        return count;
      }
    };
  }

  @Override
  public void close() {
    if (inflater != null) {
      inflater.end();
    }
  }
}
