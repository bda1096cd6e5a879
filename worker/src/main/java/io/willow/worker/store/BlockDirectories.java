package io.willow.worker.store;

import io.willow.rpc.BlockId;
import io.willow.rpc.control.DiskId;
import io.willow.rpc.control.DiskReport;
import io.willow.worker.disk.DataDisk;
import io.willow.worker.disk.DataDisks;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The block files on all of a worker's disks. There is no index: a block is looked up on each
 * usable disk. Thread-safe; its methods block.
 */
final class BlockDirectories {
  private final List<BlockDirectory> directories = new ArrayList<>();

  BlockDirectories(DataDisks disks, int threadsPerDisk, Consumer<BlockId> corruptionListener)
      throws IOException {
    for (DataDisk disk : disks.listDisks()) {
      directories.add(new BlockDirectory(disk, threadsPerDisk, corruptionListener));
    }
  }

  List<BlockDirectory> listUsable() {
    return directories.stream().filter(directory -> directory.getDisk().isUsable()).toList();
  }

  @Nullable BlockDirectory findOnlyDirectory() {
    return directories.size() == 1 ? directories.getFirst() : null;
  }

  long getStoredBytes() {
    return listUsable().stream().mapToLong(BlockDirectory::getStoredBytes).sum();
  }

  /** Starts a block on a disk that works, and if possible not on {@code sourceDisk}. */
  BlockDirectory.PendingBlock createBlock(@Nullable DiskId sourceDisk) throws IOException {
    // An erased disk is usable again by the time that it has failed an attempt.
    for (int attempt = 0; attempt <= directories.size(); attempt++) {
      List<BlockDirectory> usable = listUsable();
      if (usable.isEmpty()) {
        break;
      }
      try {
        List<BlockDirectory> separate = sourceDisk == null ? usable : listSeparate(sourceDisk, 0);
        return chooseDirectory(separate.isEmpty() ? usable : separate).createBlock();
      } catch (DiskFaultException _) {
        // The disk has dropped out.
      }
    }
    throw new DiskFaultException("The worker has no usable data directory", null);
  }

  /**
   * Returns the usable disks with room for {@code blockBytes} that do not fail together with {@code
   * sourceDisk}.
   */
  List<BlockDirectory> listSeparate(DiskId sourceDisk, long blockBytes) {
    return listUsable().stream()
        .filter(directory -> !isSameDisk(directory, sourceDisk))
        .filter(
            directory ->
                directory.getDisk().getFreeBytes() - blockBytes >= DiskReport.MIN_FREE_BYTES)
        .toList();
  }

  /** Directories on one file system count as disks only if there is no other file system. */
  boolean isSameDisk(BlockDirectory directory, DiskId other) {
    DiskId id = directory.getDisk().getId();
    boolean hasOtherDevice =
        directories.stream()
            .map(candidate -> candidate.getDisk().getId().device())
            .anyMatch(device -> device != -1 && device != other.device());
    return hasOtherDevice ? id.device() == other.device() : id.path().equals(other.path());
  }

  /** Draws in proportion to free space, so that disks share the load and fill up together. */
  static BlockDirectory chooseDirectory(List<BlockDirectory> usable) {
    BlockDirectory chosen = usable.getFirst();
    long totalBytes = 0;
    for (int index = 0; usable.size() > 1 && index < usable.size(); index++) {
      long freeBytes = usable.get(index).getDisk().getFreeBytes();
      totalBytes += freeBytes;
      if (freeBytes > 0 && ThreadLocalRandom.current().nextLong(totalBytes) < freeBytes) {
        chosen = usable.get(index);
      }
    }
    return chosen;
  }

  /** Runs {@code read} on a block. A corrupt block is quarantined and reported before the throw. */
  <T> T readBlock(BlockId blockId, BlockDirectory.BlockRead<T> read) throws IOException {
    return findDirectory(blockId).readBlock(blockId, read);
  }

  BlockDirectory findDirectory(BlockId blockId) throws IOException {
    // With the second condition, the read finds and reports the damage.
    for (Predicate<BlockDirectory> condition :
        List.<Predicate<BlockDirectory>>of(
            candidate -> candidate.hasBlock(blockId),
            candidate -> candidate.mayHaveBlock(blockId))) {
      for (BlockDirectory directory : listUsable()) {
        try {
          if (directories.size() == 1
              || directory.callWhileUsable(() -> condition.test(directory))) {
            return directory;
          }
        } catch (DiskFaultException _) {
          // The disk has dropped out.
        }
      }
    }
    throw new NoSuchFileException(blockId.toString());
  }

  void deleteQuarantinedBefore(Instant limit) throws IOException {
    applyToEachDisk(directory -> directory.deleteQuarantinedBefore(limit));
  }

  void preserveBlock(BlockId blockId) throws IOException {
    applyToEachDisk(directory -> directory.preserveBlock(blockId));
  }

  @FunctionalInterface
  private interface DirectoryOperation {
    void run(BlockDirectory directory) throws IOException;
  }

  /** A failure on one disk does not hide the blocks of the others. */
  private void applyToEachDisk(DirectoryOperation operation) throws IOException {
    IOException failure = null;
    for (BlockDirectory directory : listUsable()) {
      try {
        operation.run(directory);
      } catch (IOException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }
}
