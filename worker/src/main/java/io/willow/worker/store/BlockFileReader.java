package io.willow.worker.store;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Reads verified ranges of a file in the {@link BlockFileFormat}. Its methods block. */
final class BlockFileReader implements AutoCloseable {
  private static final int EDGE_BUFFER_BYTES = 8 << 10;

  /** One read fetches the checksums of at least this many chunks. */
  private static final int MIN_CHECKSUM_COUNT = 64;

  private final Path file;
  private final FileChannel channel;
  private final long dataBytes;
  private final int blockChecksum;

  /** The checksums of the chunks from {@link #firstCachedChunk} on. */
  private ByteBuffer cachedChecksums = ByteBuffer.allocate(0);

  private long firstCachedChunk;

  BlockFileReader(Path file) throws IOException {
    this.file = file;
    this.channel = FileChannel.open(file);
    try {
      long fileBytes = channel.size();
      ByteBuffer footer =
          readFully(
              ByteBuffer.allocate(BlockFileFormat.FOOTER_BYTES),
              Math.max(0, fileBytes - BlockFileFormat.FOOTER_BYTES));
      dataBytes = footer.getLong();
      blockChecksum = footer.getInt();
      if (footer.getInt() != BlockFileFormat.MAGIC
          || dataBytes < 0
          || BlockFileFormat.getFileBytes(dataBytes) != fileBytes) {
        throw new CorruptBlockException(file, "the footer is invalid");
      }
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  long getDataBytes() {
    return dataBytes;
  }

  /** Returns the block checksum, after verifying everything that follows the data. */
  int readBlockChecksum() throws IOException {
    CRC32C checksum = new CRC32C();
    updateFromFile(
        checksum,
        BlockFileFormat.getChecksumOffset(dataBytes, 0),
        BlockFileFormat.getFileBytes(dataBytes) - BlockFileFormat.FOOTER_BYTES);
    if ((int) checksum.getValue() != blockChecksum) {
      throw new CorruptBlockException(file, "the chunk checksums fail the block checksum");
    }
    verifyPadding();
    return blockChecksum;
  }

  /** Throws unless every byte of the file passes its checksum. */
  void verifyFile() throws IOException {
    readBlockChecksum();
    ByteBuffer buffer = ByteBuffer.allocate(BlockFileFormat.CHUNK_BYTES);
    for (long offset = 0; offset < dataBytes; offset += buffer.capacity()) {
      read(offset, buffer.limit((int) Math.min(buffer.capacity(), dataBytes - offset)));
    }
  }

  /** No read depends on the padding, but damage there shows that the disk is failing. */
  private void verifyPadding() throws IOException {
    int length = (int) (BlockFileFormat.alignUp(dataBytes) - dataBytes);
    if (!readFully(ByteBuffer.allocate(length), dataBytes).equals(ByteBuffer.allocate(length))) {
      throw new CorruptBlockException(file, "the padding is not zero");
    }
  }

  void checkRange(long offset, int length) throws EOFException {
    if (offset < 0 || length < 0 || offset > dataBytes - length) {
      throw new EOFException(
          "offset=%d, length=%d is outside the %d bytes of %s"
              .formatted(offset, length, dataBytes, file));
    }
  }

  /** Fills {@code target} from {@code offset}, verifying every chunk. Keeps its position. */
  void read(long offset, ByteBuffer target) throws IOException {
    int length = target.remaining();
    checkRange(offset, length);
    long end = offset + length;
    long firstChunk = offset / BlockFileFormat.CHUNK_BYTES;
    int chunkCount = (int) (Math.ceilDiv(end, BlockFileFormat.CHUNK_BYTES) - firstChunk);
    ByteBuffer data = readFully(target.slice(), offset);
    ByteBuffer expected = readChecksums(firstChunk, chunkCount);
    CRC32C checksum = new CRC32C();
    for (long chunkStart = firstChunk * BlockFileFormat.CHUNK_BYTES;
        chunkStart < end;
        chunkStart += BlockFileFormat.CHUNK_BYTES) {
      long chunkEnd = Math.min(chunkStart + BlockFileFormat.CHUNK_BYTES, dataBytes);
      checksum.reset();
      updateFromFile(checksum, chunkStart, offset);
      checksum.update(data.limit((int) (Math.min(chunkEnd, end) - offset)));
      updateFromFile(checksum, end, chunkEnd);
      if ((int) checksum.getValue() != expected.getInt()) {
        throw new CorruptBlockException(
            file, "the chunk at offset " + chunkStart + " fails its checksum");
      }
    }
  }

  private ByteBuffer readChecksums(long firstChunk, int chunkCount) throws IOException {
    if (firstChunk < firstCachedChunk
        || firstChunk + chunkCount > firstCachedChunk + cachedChecksums.limit() / Integer.BYTES) {
      long remainingCount = Math.ceilDiv(dataBytes, BlockFileFormat.CHUNK_BYTES) - firstChunk;
      int count = (int) Math.min(Math.max(chunkCount, MIN_CHECKSUM_COUNT), remainingCount);
      cachedChecksums =
          readFully(
              ByteBuffer.allocate(Integer.BYTES * count),
              BlockFileFormat.getChecksumOffset(dataBytes, firstChunk));
      firstCachedChunk = firstChunk;
    }
    return cachedChecksums.position(Integer.BYTES * (int) (firstChunk - firstCachedChunk));
  }

  private void updateFromFile(CRC32C checksum, long start, long end) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(end - start, 0, EDGE_BUFFER_BYTES));
    for (long position = start; position < end; position += EDGE_BUFFER_BYTES) {
      checksum.update(
          readFully(
              buffer.clear().limit((int) Math.min(EDGE_BUFFER_BYTES, end - position)), position));
    }
  }

  private ByteBuffer readFully(ByteBuffer target, long position) throws IOException {
    while (target.hasRemaining()) {
      if (channel.read(target, position + target.position()) < 0) {
        throw new CorruptBlockException(file, "the file is truncated");
      }
    }
    return target.flip();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
