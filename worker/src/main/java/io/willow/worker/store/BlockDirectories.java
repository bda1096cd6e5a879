package io.willow.worker.store;

import io.willow.rpc.BlockId;
import io.willow.worker.disk.DataDisk;
import io.willow.worker.disk.DataDisks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * The block files on all of a worker's disks. There is no index: a block is looked up on each
 * usable disk. Thread-safe; its methods block.
 */
final class BlockDirectories {
  private final List<BlockDirectory> directories = new ArrayList<>();

  BlockDirectories(DataDisks disks, Consumer<BlockId> corruptionListener) throws IOException {
    for (DataDisk disk : disks.listDisks()) {
      directories.add(new BlockDirectory(disk, corruptionListener));
    }
  }

  private List<BlockDirectory> listUsable() {
    return directories.stream().filter(directory -> directory.getDisk().isUsable()).toList();
  }

  long getStoredBytes() {
    return listUsable().stream().mapToLong(BlockDirectory::getStoredBytes).sum();
  }

  /** Starts a block on a disk that works. */
  BlockDirectory.PendingBlock createBlock() throws IOException {
    // An erased disk is usable again by the time that it has failed an attempt.
    for (int attempt = 0; attempt <= directories.size(); attempt++) {
      List<BlockDirectory> usable = listUsable();
      if (usable.isEmpty()) {
        break;
      }
      try {
        return chooseDirectory(usable).createBlock();
      } catch (DiskFaultException _) {
        // The disk has dropped out.
      }
    }
    throw new DiskFaultException("The worker has no usable data directory", null);
  }

  /** Draws in proportion to free space, so that disks share the load and fill up together. */
  private static BlockDirectory chooseDirectory(List<BlockDirectory> usable) {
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
    for (BlockDirectory directory : directories) {
      if (directory.getDisk().isUsable()
          && (directories.size() == 1 || directory.hasBlock(blockId))) {
        return directory.readBlock(blockId, read);
      }
    }
    throw new NoSuchFileException(blockId.toString());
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

  void deleteQuarantinedBefore(Instant limit) throws IOException {
    applyToEachDisk(directory -> directory.deleteQuarantinedBefore(limit));
  }

  void deleteBlock(BlockId blockId) throws IOException {
    applyToEachDisk(directory -> directory.deleteBlock(blockId));
  }

  /** Visits every block that is on a usable disk during the whole call, in constant memory. */
  void visitBlocks(BlockDirectory.BlockVisitor visitor) throws IOException {
    applyToEachDisk(directory -> directory.visitBlocks(visitor));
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
