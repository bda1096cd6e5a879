package io.willow.worker.store;

import io.willow.rpc.BlockId;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The blocks that one disk has yet to delete. Those beyond its capacity are ignored, since the next
 * listing finds them again. Thread-safe.
 */
final class DeletionQueue {
  private static final System.Logger LOGGER = System.getLogger(DeletionQueue.class.getName());

  /** An id takes about 80 bytes, and all disks of a worker queue the same objects. */
  private static final int CAPACITY =
      (int) Math.min(1 << 20, Runtime.getRuntime().maxMemory() / 1024);

  private final BlockingQueue<BlockId> blockIds = new LinkedBlockingQueue<>(CAPACITY);

  void addBlocks(List<BlockId> addedIds) {
    addedIds.forEach(blockIds::offer);
  }

  /** Must run on the maintenance thread of {@code directory}. */
  void deleteBlocks(BlockDirectory directory) {
    IOException failure = null;
    // Later requests must not keep a listing waiting.
    for (int count = blockIds.size(); count > 0; count--) {
      BlockId blockId = blockIds.remove();
      try {
        directory.deleteBlock(blockId);
      } catch (IOException e) {
        failure = e; // One damaged inode must not keep the other blocks.
      }
    }
    if (failure != null) {
      LOGGER.log(Level.WARNING, "Cannot delete blocks", failure);
    }
  }
}
