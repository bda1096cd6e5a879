package io.willow.worker.store;

import io.willow.memory.DirectIo;
import io.willow.rpc.BlockId;
import io.willow.worker.disk.DataDisk;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The block files on one disk. Thread-safe; its methods block. */
final class BlockDirectory {
  private final DataDisk disk;
  private final Path blockDirectory;
  private final Path corruptDirectory;
  private final Consumer<BlockId> corruptionListener;
  private final AtomicLong storedBytes = new AtomicLong();

  /** Starts at a random value, because a disk that was out at startup keeps its old files. */
  private final AtomicLong temporaryFileCount =
      new AtomicLong(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE / 2));

  /** The disk's fault count when {@link #storedBytes} was last counted. Guarded by this. */
  private int countedFaultCount = -1;

  BlockDirectory(DataDisk disk, Consumer<BlockId> corruptionListener) throws IOException {
    this.disk = disk;
    this.blockDirectory = disk.getBlockDirectory();
    this.corruptDirectory = disk.getCorruptDirectory();
    this.corruptionListener = corruptionListener;
    if (disk.isUsable()) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(disk.getTemporaryDirectory())) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
      countStoredBytesIfStale();
    }
  }

  private synchronized void countStoredBytesIfStale() throws IOException {
    int faultCount = disk.getFaultCount();
    if (countedFaultCount != faultCount) {
      storedBytes.set(0);
      listBlocks(blockId -> storedBytes.addAndGet(getFile(blockId).toFile().length()));
      countedFaultCount = faultCount;
    }
  }

  DataDisk getDisk() {
    return disk;
  }

  boolean hasBlock(BlockId blockId) {
    return Files.exists(getFile(blockId));
  }

  private Path getFile(BlockId blockId) {
    return blockDirectory.resolve(blockId.toString());
  }

  long getStoredBytes() {
    return storedBytes.get();
  }

  PendingBlock createBlock() throws IOException {
    int faultCount = disk.getFaultCount();
    Path file =
        disk.getTemporaryDirectory().resolve(Long.toString(temporaryFileCount.incrementAndGet()));
    try {
      return new PendingBlock(new BlockFileWriter(file), faultCount);
    } catch (IOException e) {
      throw diagnoseFailure(e, faultCount);
    }
  }

  /** Returns a {@link DiskFaultException} if the disk has had a fault since {@code faultCount}. */
  private IOException diagnoseFailure(IOException failure, int faultCount) {
    if (!DirectIo.isDiskFull(failure) || !Files.isDirectory(blockDirectory)) {
      disk.probe();
    }
    return disk.isUsable() && disk.getFaultCount() == faultCount
        ? failure
        : new DiskFaultException("The disk of " + blockDirectory + " failed: " + failure, failure);
  }

  /** A block that is being written. Closing it deletes its file unless it was published. */
  final class PendingBlock implements AutoCloseable {
    private final BlockFileWriter writer;
    private final int faultCount;

    private PendingBlock(BlockFileWriter writer, int faultCount) {
      this.writer = writer;
      this.faultCount = faultCount;
    }

    /** See {@link BlockFileWriter#append}. */
    void append(long address, int length) throws IOException {
      try {
        writer.append(address, length);
      } catch (IOException e) {
        throw diagnoseFailure(e, faultCount);
      }
    }

    /** Ends the data, and returns the block checksum. */
    int endData() {
      return writer.endData();
    }

    /** Durably makes the file the block {@code blockId}. */
    void publish(BlockId blockId) throws IOException {
      try {
        writer.sync();
        synchronized (BlockDirectory.this) {
          long addedBytes = Files.size(writer.getFile()) - getFile(blockId).toFile().length();
          Files.move(writer.getFile(), getFile(blockId), StandardCopyOption.ATOMIC_MOVE);
          storedBytes.addAndGet(addedBytes);
        }
        DataDisk.syncDirectory(blockDirectory);
        Files.deleteIfExists(corruptDirectory.resolve(blockId.toString()));
      } catch (IOException e) {
        throw diagnoseFailure(e, faultCount);
      }
    }

    @Override
    public void close() throws IOException {
      try {
        writer.close();
      } catch (IOException e) {
        throw diagnoseFailure(e, faultCount);
      }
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
        disk.probe();
        try {
          quarantineBlock(blockId);
        } finally {
          corruptionListener.accept(blockId);
        }
      }
      throw e;
    }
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
    countStoredBytesIfStale();
    listBlocks(visitor);
  }

  private void listBlocks(BlockVisitor visitor) throws IOException {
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
