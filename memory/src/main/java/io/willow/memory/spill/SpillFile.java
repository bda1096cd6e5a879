package io.willow.memory.spill;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.willow.memory.DirectIo;
import io.willow.memory.MemoryConfig;
import io.willow.memory.NativeMemory;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A disk's only spill file, and its space. It uses O_DIRECT because dirty page cache counts against
 * the process's cgroup. Thread-safe.
 */
final class SpillFile implements Closeable {
  /** An extent and the memory that it is read into. */
  record Transfer(Extent extent, long address) {}

  static final long NO_SPACE = -1;

  private static final String FILE_NAME = "pages.spill";
  private static final int FALLOC_FL_KEEP_SIZE_PUNCH_HOLE = 3;

  private final Path path;

  /** Null while the file system has no room for the file. */
  private volatile @Nullable FileChannel channel;

  private volatile int descriptor = -1;
  private volatile boolean hasWriteFailed;

  /** Identifies the file of {@link #channel}. Guarded by {@link #growthLock}. */
  private @Nullable Object fileKey;

  private final long maxBudgetBytes;
  private final LongSupplier usableBytes;
  private volatile long budgetBytes;
  private final DiskThrottle throttle;
  private final FreeRanges freeRanges = new FreeRanges();

  /** Excludes allocation during truncation and hole punching, without blocking {@link #free}. */
  private final ReentrantLock growthLock = new ReentrantLock();

  private final AtomicLong writtenBytes = new AtomicLong();
  private final AtomicLong readBytes = new AtomicLong();

  /** Freed since the last {@link #punchHoles}. Guarded by this. */
  private long freedBytes;

  SpillFile(Path directory, MemoryConfig.Spill config) throws IOException {
    this(directory, config, directory.toFile()::getUsableSpace);
  }

  SpillFile(Path directory, MemoryConfig.Spill config, LongSupplier usableBytes)
      throws IOException {
    path = Files.createDirectories(directory).resolve(FILE_NAME);
    try {
      var _ = openChannel();
    } catch (IOException e) {
      // The worker must still start, and serve and delete the disk's table files.
      if (!DirectIo.isDiskFull(e)) {
        throw e;
      }
    }
    maxBudgetBytes = config.budgetBytes();
    throttle =
        new DiskThrottle(config.bytesPerSecond(), config.operationsPerSecond(), System.nanoTime());
    this.usableBytes = usableBytes;
    growBudget();
  }

  /**
   * Opens the file unless it is open. After its disk was mounted again, the path leads to another
   * file, in which reads of the earlier pages fail their checksums.
   */
  private FileChannel openChannel() throws IOException {
    growthLock.lock();
    try {
      FileChannel previous = channel;
      if (previous != null && Files.exists(path) && readFileKey().equals(fileKey)) {
        return previous;
      }
      FileChannel opened = DirectIo.openFile(path, CREATE, READ, WRITE);
      try {
        if (opened.tryLock() == null) {
          throw new OverlappingFileLockException();
        }
      } catch (OverlappingFileLockException e) {
        opened.close();
        throw new IOException(path + " is in use by another memory manager", e);
      }
      // Discards what a crashed process left.
      opened.truncate(0);
      path.toFile().deleteOnExit();
      descriptor =
          SystemCall.replaceFile(SystemCall.openFile(path, DirectIo.isSupported(path)), descriptor);
      fileKey = readFileKey();
      channel = opened;
      if (previous != null) {
        previous.close();
      }
      return opened;
    } finally {
      growthLock.unlock();
    }
  }

  private Object readFileKey() throws IOException {
    return Files.getAttribute(path, "fileKey");
  }

  /** A tenth of the free space is left for data that cannot be recomputed. */
  private void growBudget() {
    long usedBytes = getUsedBytes();
    long spaceBytes = usableBytes.getAsLong() + Math.min(usedBytes, path.toFile().length());
    long targetBytes = Math.min(maxBudgetBytes, spaceBytes / 10 * 9);
    synchronized (this) {
      if (targetBytes > budgetBytes) {
        freeRanges.add(budgetBytes, targetBytes - budgetBytes);
        budgetBytes = targetBytes;
      }
    }
  }

  /** Returns the offset of a range of {@code bytes}, or {@link #NO_SPACE}. */
  long allocate(long bytes) {
    growthLock.lock();
    try {
      long offset = takeRange(bytes);
      if (offset != NO_SPACE || budgetBytes == maxBudgetBytes) {
        return offset;
      }
      growBudget(); // Space may have been freed since the budget was computed.
      return takeRange(bytes);
    } finally {
      growthLock.unlock();
    }
  }

  private synchronized long takeRange(long bytes) {
    return freeRanges.canTake(bytes) ? freeRanges.take(bytes) : NO_SPACE;
  }

  synchronized void free(long offset, long bytes) {
    freeRanges.add(offset, bytes);
    freedBytes += bytes;
  }

  /** Returns whether free ranges may occupy more of the file system than is left of it. */
  boolean shouldPunchHoles() throws IOException {
    long sizeBytes = channel instanceof FileChannel opened ? opened.size() : 0;
    long leftBytes = DirectIo.getUsableBytes(path);
    synchronized (this) {
      return Math.min(freedBytes, sizeBytes - getUsedBytes()) > leftBytes;
    }
  }

  /** Returns the free ranges to the file system, if it supports holes. Reusing them is slower. */
  void punchHoles() {
    growthLock.lock();
    try {
      synchronized (this) {
        freedBytes = 0;
      }
      for (FreeRanges.Range range = findNextFreeRange(0);
          range != null;
          range = findNextFreeRange(range.endOffset())) {
        SystemCall.FALLOCATE.invoke(
            descriptor, FALLOC_FL_KEEP_SIZE_PUNCH_HOLE, range.offset(), range.bytes());
      }
    } finally {
      growthLock.unlock();
    }
  }

  private synchronized FreeRanges.@Nullable Range findNextFreeRange(long offset) {
    return freeRanges.findFirstRangeEndingFrom(offset + 1);
  }

  /** Cuts off the file's unused tail. */
  void trim() throws IOException {
    growthLock.lock();
    try {
      FreeRanges.Range tail;
      synchronized (this) {
        tail = freeRanges.findRangeEndingAt(budgetBytes);
      }
      if (tail != null && channel instanceof FileChannel opened) {
        opened.truncate(tail.offset());
      }
    } finally {
      growthLock.unlock();
    }
  }

  void write(long address, int bytes, long offset) throws IOException {
    DirectIo.checkUsableSpace(path, bytes);
    FileChannel output =
        !hasWriteFailed && channel instanceof FileChannel opened ? opened : openChannel();
    long endNanos = throttle.scheduleWrite(new Extent(offset, bytes), System.nanoTime());
    ByteBuffer buffer = NativeMemory.asByteBuffer(address, bytes);
    try {
      while (buffer.hasRemaining()) {
        output.write(buffer, offset + buffer.position());
      }
      hasWriteFailed = false;
    } catch (IOException e) {
      hasWriteFailed = !DirectIo.isDiskFull(e);
      throw e;
    }
    sleepUntil(endNanos);
    writtenBytes.addAndGet(bytes);
  }

  /** Reads that AIO does not complete are repeated on the channel, which also names a failure. */
  void readExtents(List<Transfer> transfers) throws IOException {
    int bytes = 0;
    for (Transfer transfer : transfers) {
      bytes += transfer.extent.bytes();
    }
    long endNanos =
        throttle.scheduleReads(
            transfers.stream().map(Transfer::extent).toList(), System.nanoTime());
    BitSet completeIndexes =
        transfers.size() > 1 ? AsyncReadContext.readExtents(descriptor, transfers) : new BitSet();
    for (int index = 0; index < transfers.size(); index++) {
      if (!completeIndexes.get(index)) {
        readExtent(transfers.get(index).extent, transfers.get(index).address);
      }
    }
    sleepUntil(endNanos);
    readBytes.addAndGet(bytes);
  }

  private void readExtent(Extent extent, long address) throws IOException {
    ByteBuffer buffer = NativeMemory.asByteBuffer(address, extent.bytes());
    while (buffer.hasRemaining()) {
      if (Objects.requireNonNull(channel).read(buffer, extent.offset() + buffer.position()) < 0) {
        throw new EOFException(path + " ends before offset " + (extent.offset() + extent.bytes()));
      }
    }
  }

  private static void sleepUntil(long endNanos) {
    while (endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }

  Path getPath() {
    return path;
  }

  long getBudgetBytes() {
    return budgetBytes;
  }

  synchronized long getUsedBytes() {
    return budgetBytes - freeRanges.getTotalBytes();
  }

  long getWrittenBytes() {
    return writtenBytes.get();
  }

  long getReadCount() {
    return throttle.getReadCount();
  }

  long readBytes() {
    return readBytes.get();
  }

  @Override
  public void close() throws IOException {
    try (FileChannel opened = channel) {
      if (opened != null && opened.isOpen()) {
        SystemCall.CLOSE.invoke(descriptor, 0, 0, 0);
      }
      Files.deleteIfExists(path);
    }
  }
}
