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
import java.util.concurrent.Executor;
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

  /** One thread, so a listing reflects every deletion that was requested before it. */
  private final Executor maintenanceExecutor = BlockingIo.createExecutor("block-directory-", 1);

  /** Each disk has its own threads, so that a hung disk delays no other. */
  private final Executor writeExecutor;

  /** Starts at a random value, because a disk that was out at startup keeps its old files. */
  private final AtomicLong temporaryFileCount =
      new AtomicLong(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE / 2));

  /** The disk's fault count when {@link #storedBytes} was last counted. Guarded by this. */
  private int countedFaultCount = -1;

  BlockDirectory(DataDisk disk, int threadCount, Consumer<BlockId> corruptionListener)
      throws IOException {
    this.writeExecutor = BlockingIo.createExecutor("block-write-", threadCount);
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
      DataDisk.visitBlocks(
          blockDirectory, blockId -> storedBytes.addAndGet(getFile(blockId).toFile().length()));
      countedFaultCount = faultCount;
    }
  }

  DataDisk getDisk() {
    return disk;
  }

  Executor getMaintenanceExecutor() {
    return maintenanceExecutor;
  }

  Executor getWriteExecutor() {
    return writeExecutor;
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

    try {
      return new PendingBlock(new BlockFileWriter(createTemporaryPath()), faultCount);
    } catch (IOException e) {
      throw diagnoseFailure(e, faultCount);
    }
  }

  private Path createTemporaryPath() {
    return disk.getTemporaryDirectory()
        .resolve(Long.toString(temporaryFileCount.incrementAndGet()));
  }

  private void publishFile(Path syncedFile, BlockId blockId) throws IOException {
    disk.advanceMark(blockId.getJobId());
    synchronized (this) {
      long addedBytes = Files.size(syncedFile) - getFile(blockId).toFile().length();
      Files.move(syncedFile, getFile(blockId), StandardCopyOption.ATOMIC_MOVE);
      storedBytes.addAndGet(addedBytes);
    }
    DataDisk.syncDirectory(blockDirectory);
    Files.deleteIfExists(corruptDirectory.resolve(blockId.toString()));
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

    BlockDirectory getDirectory() {
      return BlockDirectory.this;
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
        publishFile(writer.getFile(), blockId);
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

  synchronized void preserveBlock(BlockId blockId) throws IOException {
    if (!Files.notExists(getFile(blockId))) {
      storedBytes.addAndGet(-Files.size(getFile(blockId)));
      Files.move(
          getFile(blockId),
          Files.createDirectories(disk.getUnknownDirectory()).resolve(blockId.toString()),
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

  /** Visits every block that exists during the whole call, in constant memory. */
  void visitBlocks(DataDisk.BlockVisitor visitor) throws IOException {
    disk.checkDirectory();
    if (disk.isUsable()) {
      countStoredBytesIfStale();
      DataDisk.visitBlocks(blockDirectory, visitor);
    }
  }
}
