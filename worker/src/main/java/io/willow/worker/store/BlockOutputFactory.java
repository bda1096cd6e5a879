package io.willow.worker.store;

import io.willow.filesystem.OutputFile;
import io.willow.filesystem.OutputFileFactory;
import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.WrittenBlock;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Creates the blocks of one attempt, and tracks when they are durable. */
public final class BlockOutputFactory implements OutputFileFactory {
  /** Bounds the descriptors and connections of a task that writes many small files. */
  private static final int MAX_UNSYNCED_BLOCKS = 8;

  private final BlockStore store;
  private final Supplier<BlockId> blockIds;
  private final List<WorkerAddress> replicaCandidates;
  private final Deque<CompletableFuture<WrittenBlock>> unsyncedBlocks = new ArrayDeque<>();
  private final WrittenBlockList syncedBlocks = new WrittenBlockList();

  public BlockOutputFactory(
      BlockStore store, Supplier<BlockId> blockIds, List<WorkerAddress> replicaCandidates) {
    this.store = store;
    this.blockIds = blockIds;
    this.replicaCandidates = replicaCandidates;
  }

  @Override
  public OutputFile create(Map<String, String> partitionValues) throws IOException {
    if (unsyncedBlocks.size() >= MAX_UNSYNCED_BLOCKS) {
      syncedBlocks.add(BlockingIo.awaitResult(unsyncedBlocks.remove()));
    }
    return new BlockOutputFile(
        store, blockIds.get(), partitionValues, replicaCandidates, unsyncedBlocks::add);
  }

  /** Returns the finished blocks in creation order, once all their copies are synced. */
  public CompletableFuture<List<WrittenBlock>> collectBlocks() {
    return CompletableFuture.allOf(unsyncedBlocks.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              while (!unsyncedBlocks.isEmpty()) {
                syncedBlocks.add(unsyncedBlocks.remove().join());
              }
              return syncedBlocks;
            });
  }
}
