package io.willow.format.orc.stream;

import io.willow.filesystem.InputFile;
import io.willow.filesystem.Prefetcher.Range;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.RangeCopier;
import io.willow.format.codec.BlockCodec;
import io.willow.format.codec.BlockDecompressor;

/** Opens the streams of one file, which share the decompressor and its buffers. */
public final class ChunkReader {
  final BlockCodec codec;
  final int blockBytes;
  final RangeCopier file;
  private final BufferAllocator allocator;
  private final BlockDecompressor decompressor;
  private final Buffer compressed;
  private final Buffer staging;

  /** {@code blockBytes} is the largest decompressed size of a chunk. */
  public ChunkReader(InputFile file, BlockCodec codec, int blockBytes, BufferAllocator allocator) {
    this.file = RangeCopier.ofFile(file);
    this.codec = codec;
    this.blockBytes = blockBytes;
    this.allocator = allocator;
    decompressor = new BlockDecompressor(allocator);
    compressed = allocator.newBuffer();
    staging = allocator.newBuffer();
  }

  /** Returns a stream that takes memory only when it is read. */
  public OrcStream openStream(Range range) {
    return new OrcStream(this, range, newBuffer());
  }

  public Buffer newBuffer() {
    return allocator.newBuffer();
  }

  /** Returns the address of the stored bytes, which are valid until the next call. */
  long readStoredBytes(long offset, int bytes) {
    long address = compressed.ensureCapacity(Math.max(bytes, blockBytes + OrcStream.HEADER_BYTES));
    file.copyRange(offset, address, bytes);
    return address;
  }

  /** Returns the address of a block's worth of memory, for a chunk that is likely much smaller. */
  long getStagingAddress() {
    return staging.ensureCapacity(blockBytes);
  }

  int decompress(long source, int bytes, long target) {
    return decompressor.decompress(codec, source, bytes, target, blockBytes);
  }
}
