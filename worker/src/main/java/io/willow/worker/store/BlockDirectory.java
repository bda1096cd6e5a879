package io.willow.worker.store;

import io.willow.memory.DirectIo;
import io.willow.memory.TaskContext;
import io.willow.rpc.BlockId;
import io.willow.worker.disk.DataDisk;
import java.io.EOFException;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.channels.ClosedChannelException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The block files on one disk. Thread-safe; its methods block. */
final class BlockDirectory {
  private static final Logger LOGGER = System.getLogger(BlockDirectory.class.getName());

  /** The time that one listing may spend on quarantined blocks that are still damaged. */
  private static final Duration MAX_FAILED_VERIFICATION_TIME = Duration.ofSeconds(1);

  private final DataDisk disk;
  private final Path blockDirectory;
  private final Path corruptDirectory;
  private final Consumer<BlockId> corruptionListener;
  private final AtomicLong storedBytes = new AtomicLong();

  /** Quarantined blocks that are still in {@link #blockDirectory}, as after damage to the inode. */
  private final Set<BlockId> unmovableBlockIds = ConcurrentHashMap.newKeySet();

  /**
   * Blocks that {@link #preserveBlock} could not move. No listing has them, so none is collected.
   */
  private final Set<BlockId> hiddenBlockIds = ConcurrentHashMap.newKeySet();

  /** One thread, so a listing reflects every deletion that was requested before it. */
  private final Executor maintenanceExecutor = BlockingIo.createExecutor("block-directory-", 1);

  private final DeletionQueue deletions = new DeletionQueue();

  /** Each disk has its own threads, so that a hung disk delays no other. */
  private final Executor writeExecutor;

  /** Separate from {@link #writeExecutor}, so that no task waits for the sync of other blocks. */
  private final Executor appendExecutor;

  private final Executor readExecutor;

  /** Starts at a random value, because a disk that was out at startup keeps its old files. */
  private final AtomicLong temporaryFileCount =
      new AtomicLong(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE / 2));

  /** The disk's fault count when {@link #storedBytes} was last counted. Guarded by this. */
  private int countedFaultCount = -1;

  BlockDirectory(DataDisk disk, int threadCount, Consumer<BlockId> corruptionListener)
      throws IOException {
    this.writeExecutor = BlockingIo.createExecutor("block-write-", threadCount);
    this.appendExecutor = BlockingIo.createExecutor("block-append-", threadCount);
    this.readExecutor = BlockingIo.createExecutor("block-read-", threadCount);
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
      DataDisk.visitBlocks(blockDirectory, this::countBlock);
      countedFaultCount = faultCount;
    }
  }

  private void countBlock(BlockId blockId) {
    try {
      storedBytes.addAndGet(Files.size(getFile(blockId)));
    } catch (IOException _) {
      // Otherwise a restart would make a damaged inode count as a copy again.
      unmovableBlockIds.add(blockId);
    }
  }

  DataDisk getDisk() {
    return disk;
  }

  Executor getMaintenanceExecutor() {
    return maintenanceExecutor;
  }

  DeletionQueue getDeletions() {
    return deletions;
  }

  Executor getWriteExecutor() {
    return writeExecutor;
  }

  boolean hasBlock(BlockId blockId) {
    return !unmovableBlockIds.contains(blockId) && Files.exists(getFile(blockId));
  }

  /** Unlike {@link #hasBlock}, also returns true for a file that cannot be examined. */
  boolean mayHaveBlock(BlockId blockId) {
    return !Files.notExists(getFile(blockId));
  }

  private Path getQuarantinedFile(BlockId blockId) {
    return corruptDirectory.resolve(blockId.toString());
  }

  private Path getFile(BlockId blockId) {
    return blockDirectory.resolve(blockId.toString());
  }

  long getStoredBytes() {
    return storedBytes.get();
  }

  PendingBlock createBlock() throws IOException {
    int faultCount = disk.getFaultCount();
    CompletableFuture<BlockFileWriter> creation =
        BlockingIo.startCall(
            appendExecutor,
            () -> {
              try {
                return new BlockFileWriter(createTemporaryPath());
              } catch (IOException e) {
                throw diagnoseFailure(e, faultCount);
              }
            });
    try {
      return new PendingBlock(BlockingIo.awaitWhileUsable(disk, creation), faultCount);
    } catch (DiskFaultException e) {
      var _ =
          creation.thenCompose(
              abandoned -> BlockingIo.startOperation(writeExecutor, abandoned::close));
      throw e;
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
      unmovableBlockIds.remove(blockId);
      // Outside the lock, this could delete the new file after a reader has quarantined it.
      Files.deleteIfExists(getQuarantinedFile(blockId));
    }
    DataDisk.syncDirectory(blockDirectory);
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

  /**
   * A block that is being written. Closing it deletes its file unless it was published. Its I/O
   * runs on the disk's threads, and its methods throw once the disk is out of use.
   */
  final class PendingBlock implements AutoCloseable {
    private final BlockFileWriter writer;
    private final int faultCount;
    private boolean isClosed;

    private PendingBlock(BlockFileWriter writer, int faultCount) {
      this.writer = writer;
      this.faultCount = faultCount;
    }

    BlockDirectory getDirectory() {
      return BlockDirectory.this;
    }

    private CompletableFuture<?> startOperation(Executor executor, BlockingIo.Operation operation) {
      return BlockingIo.startOperation(
          executor,
          () -> {
            try {
              operation.run();
            } catch (IOException e) {
              throw diagnoseFailure(e, faultCount);
            }
          });
    }

    /** See {@link BlockFileWriter#append}. After a failure, only {@link #close} may be called. */
    void append(long address, int length) throws IOException {
      BlockingIo.awaitWhileUsable(disk, startAppend(address, length));
    }

    /** Starts an {@link #append}, which the caller awaits before any other call. */
    CompletableFuture<?> startAppend(long address, int length) {
      BlockFileWriter.padBuffer(address, length);
      return startOperation(appendExecutor, () -> writer.append(address, length));
    }

    /** Ends the data, and returns the block checksum. */
    int endData() {
      return writer.endData();
    }

    /** Starts to durably make the file the block {@code blockId}, and to close it. */
    CompletableFuture<?> startPublication(BlockId blockId) {
      isClosed = true;
      return startOperation(
          writeExecutor,
          () -> {
            try (writer) {
              writer.sync();
              publishFile(writer.getFile(), blockId);
            }
          });
    }

    void publish(BlockId blockId) throws IOException {
      BlockingIo.awaitWhileUsable(disk, startPublication(blockId));
    }

    @Override
    public void close() throws IOException {
      if (!isClosed) {
        isClosed = true;
        BlockingIo.awaitWhileUsable(disk, startOperation(writeExecutor, writer::close));
      }
    }
  }

  @FunctionalInterface
  interface BlockRead<T> {
    T apply(BlockFileReader reader) throws IOException;
  }

  /** Runs {@code call} on a thread of this disk, and abandons it once the disk is out of use. */
  <T> T callWhileUsable(TaskContext.BlockingCall<T> call) throws IOException {
    return BlockingIo.awaitWhileUsable(disk, BlockingIo.startCall(readExecutor, call));
  }

  <T> T readBlock(BlockId blockId, BlockRead<T> read) throws IOException {
    return BlockingIo.awaitWhileUsable(disk, startRead(blockId, read));
  }

  <T> CompletableFuture<T> startRead(BlockId blockId, BlockRead<T> read) {
    return BlockingIo.startCall(readExecutor, () -> readOrQuarantine(blockId, read));
  }

  /**
   * Runs {@code read} on a block, and once more if that fails. A block that is still unreadable on
   * a working disk is quarantined and reported before the throw.
   */
  private <T> T readOrQuarantine(BlockId blockId, BlockRead<T> read) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try (BlockFileReader reader = new BlockFileReader(getFile(blockId))) {
        return read.apply(reader);
      } catch (IOException e) {
        if (!indicatesDamage(e)) {
          throw e;
        }
        if (attempt == 2) {
          // The fault of a whole disk is reported as such, and its blocks return with it.
          disk.probe();
          if (disk.isUsable()) {
            quarantineBlock(blockId);
            disk.recordColocatedWrite();
            corruptionListener.accept(blockId);
          }
          throw e;
        }
      }
    }
  }

  /**
   * File systems report damage as EIO, EBADMSG, EUCLEAN and others, so this excludes the failures
   * that concern the request or the process. The JDK gives most error numbers only as text.
   */
  private static boolean indicatesDamage(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return !(failure instanceof NoSuchFileException
        || failure instanceof EOFException
        || failure instanceof ClosedChannelException
        || message.contains("Too many open files")
        || message.contains("Cannot allocate memory"));
  }

  /** Keeps the file, since the fault may be transient and this may be the last copy. */
  private synchronized void quarantineBlock(BlockId blockId) {
    try {
      long fileBytes = Files.size(getFile(blockId));
      Files.setLastModifiedTime(getFile(blockId), FileTime.from(Instant.now()));
      Files.move(getFile(blockId), getQuarantinedFile(blockId), StandardCopyOption.ATOMIC_MOVE);
      storedBytes.addAndGet(-fileBytes);
      unmovableBlockIds.remove(blockId);
    } catch (NoSuchFileException _) {
      // Another reader has moved it, or it was deleted.
    } catch (IOException e) {
      if (unmovableBlockIds.add(blockId)) {
        LOGGER.log(Level.WARNING, "Cannot move the unreadable block " + blockId + ": " + e);
      }
    }
  }

  /** Returns the quarantined blocks in a random order, which gives each a turn under a limit. */
  List<BlockId> listQuarantinedBlocks() {
    List<BlockId> blockIds = new ArrayList<>(unmovableBlockIds);
    try {
      DataDisk.visitBlocks(corruptDirectory, blockIds::add);
    } catch (IOException e) {
      LOGGER.log(Level.WARNING, "Cannot list " + corruptDirectory + ": " + e);
    }
    Collections.shuffle(blockIds);
    return blockIds;
  }

  /** Makes the quarantined blocks that pass all their checksums available again. */
  void restoreIntactBlocks() {
    List<BlockId> blockIds = listQuarantinedBlocks();
    long remainingNanos = MAX_FAILED_VERIFICATION_TIME.toNanos();
    for (int index = 0; index < blockIds.size() && remainingNanos > 0; index++) {
      long startNanos = System.nanoTime();
      try {
        restoreBlock(blockIds.get(index));
      } catch (IOException _) {
        remainingNanos -= System.nanoTime() - startNanos;
      }
    }
  }

  private void restoreBlock(BlockId blockId) throws IOException {
    boolean isInPlace = unmovableBlockIds.contains(blockId) && mayHaveBlock(blockId);
    Path file = isInPlace ? getFile(blockId) : getQuarantinedFile(blockId);
    try (BlockFileReader reader = new BlockFileReader(file)) {
      reader.verifyFile();
    }
    if (isInPlace) {
      unmovableBlockIds.remove(blockId);
    } else {
      publishFile(file, blockId);
    }
    LOGGER.log(Level.INFO, "The quarantined block " + blockId + " is intact, and in use again");
  }

  synchronized void preserveBlock(BlockId blockId) throws IOException {
    if (!Files.notExists(getFile(blockId))) {
      long fileBytes = Files.size(getFile(blockId));
      try {
        Files.move(
            getFile(blockId),
            Files.createDirectories(disk.getUnknownDirectory()).resolve(blockId.toString()),
            StandardCopyOption.ATOMIC_MOVE);
        storedBytes.addAndGet(-fileBytes);
      } catch (IOException e) {
        if (!hasHiddenBlocks()) {
          LOGGER.log(
              Level.WARNING, "Cannot move blocks to " + disk.getUnknownDirectory() + ": " + e);
        }
        hiddenBlockIds.add(blockId);
      }
    }
  }

  boolean hasHiddenBlocks() {
    return !hiddenBlockIds.isEmpty();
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
    unmovableBlockIds.remove(blockId);
    Files.deleteIfExists(getQuarantinedFile(blockId));
  }

  /** Visits every block that exists during the whole call, in constant memory. */
  void visitBlocks(DataDisk.BlockVisitor visitor) throws IOException {
    disk.checkDirectory();
    if (disk.isUsable()) {
      countStoredBytesIfStale();
      DataDisk.visitBlocks(
          blockDirectory,
          blockId -> {
            if (!unmovableBlockIds.contains(blockId) && !hiddenBlockIds.contains(blockId)) {
              visitor.visit(blockId);
            }
          });
    }
  }
}
