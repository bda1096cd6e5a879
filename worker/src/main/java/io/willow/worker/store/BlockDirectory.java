package io.willow.worker.store;

import io.willow.rpc.BlockId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The block files on this worker's disk. Thread-safe; its methods block. */
final class BlockDirectory {
  private final Path blockDirectory;
  private final Path temporaryDirectory;
  private final Path corruptDirectory;
  private final Consumer<BlockId> corruptionListener;
  private final AtomicLong storedBytes = new AtomicLong();
  private final AtomicLong temporaryFileCount = new AtomicLong();

  BlockDirectory(Path dataDirectory, Consumer<BlockId> corruptionListener) throws IOException {
    this.blockDirectory = Files.createDirectories(dataDirectory.resolve("blocks"));
    this.temporaryDirectory = Files.createDirectories(dataDirectory.resolve("blocks-temporary"));
    this.corruptDirectory = Files.createDirectories(dataDirectory.resolve("blocks-corrupt"));
    this.corruptionListener = corruptionListener;
    syncDirectory(dataDirectory);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(temporaryDirectory)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
    visitBlocks(blockId -> storedBytes.addAndGet(Files.size(getFile(blockId))));
  }

  private Path getFile(BlockId blockId) {
    return blockDirectory.resolve(blockId.toString());
  }

  long getStoredBytes() {
    return storedBytes.get();
  }

  BlockFileWriter createWriter() throws IOException {
    return new BlockFileWriter(
        temporaryDirectory.resolve(Long.toString(temporaryFileCount.incrementAndGet())));
  }

  /** Durably makes the file of {@code writer} the block {@code blockId}. */
  void publishBlock(BlockFileWriter writer, BlockId blockId) throws IOException {
    writer.sync();
    synchronized (this) {
      long addedBytes = Files.size(writer.getFile()) - getFile(blockId).toFile().length();
      Files.move(writer.getFile(), getFile(blockId), StandardCopyOption.ATOMIC_MOVE);
      storedBytes.addAndGet(addedBytes);
    }
    syncDirectory(blockDirectory);
    Files.deleteIfExists(corruptDirectory.resolve(blockId.toString()));
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  @FunctionalInterface
  interface BlockRead<T> {
    T apply(BlockFileReader reader) throws IOException;
  }

  /** Runs {@code read} on a block. A corrupt block is quarantined and reported before the throw. */
  <T> T readBlock(BlockId blockId, BlockRead<T> read) throws IOException {
    try (BlockFileReader reader = new BlockFileReader(getFile(blockId))) {
      return read.apply(reader);
    } catch (IOException e) {
      // The JDK reports EIO, as from an unreadable sector, only as text.
      if (e instanceof CorruptBlockException
          || String.valueOf(e.getMessage()).contains("Input/output error")) {
        try {
          quarantineBlock(blockId);
        } finally {
          corruptionListener.accept(blockId);
        }
      }
      throw e;
    }
  }

  /** Fills {@code target} from a block, and keeps its position. */
  void readRange(BlockId blockId, long offset, ByteBuffer target) throws IOException {
    readBlock(
        blockId,
        reader -> {
          reader.read(offset, target);
          return target;
        });
  }

  /** Keeps the file for an operator, in case it was the last copy. */
  private synchronized void quarantineBlock(BlockId blockId) throws IOException {
    if (Files.exists(getFile(blockId))) {
      storedBytes.addAndGet(-Files.size(getFile(blockId)));
      Files.setLastModifiedTime(getFile(blockId), FileTime.from(Instant.now()));
      Files.move(
          getFile(blockId),
          corruptDirectory.resolve(blockId.toString()),
          StandardCopyOption.ATOMIC_MOVE);
    }
  }

  void deleteQuarantinedBefore(Instant limit) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(corruptDirectory)) {
      for (Path file : files) {
        if (file.toFile().lastModified() < limit.toEpochMilli()) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  synchronized void deleteBlock(BlockId blockId) throws IOException {
    long fileBytes = getFile(blockId).toFile().length();
    if (Files.deleteIfExists(getFile(blockId))) {
      storedBytes.addAndGet(-fileBytes);
    }
    Files.deleteIfExists(corruptDirectory.resolve(blockId.toString()));
  }

  @FunctionalInterface
  interface BlockVisitor {
    void visit(BlockId blockId) throws IOException;
  }

  /** Visits every block that exists during the whole call, in constant memory. */
  void visitBlocks(BlockVisitor visitor) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(blockDirectory)) {
      for (Path file : files) {
        BlockId blockId;
        try {
          blockId = BlockId.parse(file.getFileName().toString());
        } catch (IllegalArgumentException _) {
          continue; // Not a file of this store.
        }
        visitor.visit(blockId);
      }
    }
  }
}
