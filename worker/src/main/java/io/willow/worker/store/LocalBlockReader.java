package io.willow.worker.store;

import io.willow.rpc.BlockId;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads ranges of one of this worker's blocks, and remembers its disk. Thread-safe. */
final class LocalBlockReader {
  private static final int BUFFER_BYTES = 2 * BlockFileFormat.CHUNK_BYTES;

  private final BlockDirectories directories;
  private final BlockId blockId;
  private volatile @Nullable BlockDirectory lastDirectory;

  LocalBlockReader(BlockDirectories directories, BlockId blockId) {
    this.directories = directories;
    this.blockId = blockId;
    this.lastDirectory = directories.findOnlyDirectory();
  }

  /** Fills {@code target} from {@code offset}, and keeps its position. */
  void readRange(long offset, ByteBuffer target) throws IOException {
    try (RangeCopy copy = new RangeCopy(offset, target.slice())) {
      if (lastDirectory instanceof BlockDirectory directory && directory.getDisk().isUsable()) {
        try {
          directory.readBlock(blockId, copy);
          return;
        } catch (NoSuchFileException _) {
          // The block may have moved to another disk.
        }
      }
      BlockDirectory directory = directories.findDirectory(blockId);
      lastDirectory = directory;
      directory.readBlock(blockId, copy);
    }
  }

  /** See {@link io.willow.filesystem.InputFile#tryStartRead}. The disk must be known. */
  @Nullable CompletableFuture<Boolean> tryStartRead(long offset, ByteBuffer target) {
    BlockDirectory directory = lastDirectory;
    if (directory == null || !directory.getDisk().isUsable()) {
      return null;
    }
    RangeCopy copy = new RangeCopy(offset, target.slice());
    CompletableFuture<?> read = directory.startRead(blockId, copy);
    return directory
        .getDisk()
        .watchOperation(read)
        .thenApply(
            hasEnded -> {
              copy.close();
              return hasEnded && !read.isCompletedExceptionally();
            });
  }

  /**
   * Reads through a buffer of its own, because a read from a hung disk can complete after it was
   * abandoned, when {@code target} has another owner.
   */
  private static final class RangeCopy
      implements BlockDirectory.BlockRead<ByteBuffer>, AutoCloseable {
    private final long offset;
    private final ByteBuffer target;
    private boolean isClosed;

    RangeCopy(long offset, ByteBuffer target) {
      this.offset = offset;
      this.target = target;
    }

    @Override
    public ByteBuffer apply(BlockFileReader reader) throws IOException {
      reader.checkRange(offset, target.capacity());
      long end = offset + target.capacity();
      // A checksum covers a whole chunk, whose other bytes would otherwise take further reads.
      long firstStart = offset - offset % BlockFileFormat.CHUNK_BYTES;
      long lastEnd =
          Math.min(end + Math.floorMod(-end, BlockFileFormat.CHUNK_BYTES), reader.getDataBytes());
      try (Arena arena = Arena.ofConfined()) {
        ByteBuffer buffer =
            arena.allocate(Math.min(BUFFER_BYTES, lastEnd - firstStart)).asByteBuffer();
        for (long start = firstStart; start < lastEnd; start += BUFFER_BYTES) {
          reader.read(start, buffer.limit((int) Math.min(BUFFER_BYTES, lastEnd - start)));
          long copyStart = Math.max(start, offset);
          long copyEnd = Math.min(start + BUFFER_BYTES, end);
          copyUnlessClosed(
              (int) (copyStart - offset),
              buffer.slice((int) (copyStart - start), (int) (copyEnd - copyStart)));
        }
        return target;
      }
    }

    private synchronized void copyUnlessClosed(int index, ByteBuffer source) {
      if (!isClosed) {
        target.put(index, source, 0, source.limit());
      }
    }

    @Override
    public synchronized void close() {
      isClosed = true;
    }
  }
}
