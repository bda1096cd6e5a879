package io.willow.worker.store;

import io.willow.filesystem.OutputFile;
import io.willow.filesystem.OutputFileFactory;
import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.WrittenBlock;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Creates the blocks of one attempt, and tracks when they are durable. */
public final class BlockOutputFactory implements OutputFileFactory {
  private final BlockStore store;
  private final Supplier<BlockId> blockIds;
  private final List<WorkerAddress> replicaCandidates;
  private final int replicaCount;
  private final PendingBlockList blocks = new PendingBlockList();

  public BlockOutputFactory(
      BlockStore store,
      Supplier<BlockId> blockIds,
      List<WorkerAddress> replicaCandidates,
      int replicaCount) {
    this.replicaCount = replicaCount;
    this.store = store;
    this.blockIds = blockIds;
    this.replicaCandidates = replicaCandidates;
  }

  @Override
  public OutputFile create(Map<String, String> partitionValues) throws IOException {
    blocks.awaitCapacity();
    return new BlockOutputFile(
        store, blockIds.get(), partitionValues, replicaCandidates, replicaCount, blocks::addBlock);
  }

  /** Returns the finished blocks in creation order, once all their copies are synced. */
  public CompletableFuture<List<WrittenBlock>> collectBlocks() {
    return blocks.collectBlocks();
  }
}
