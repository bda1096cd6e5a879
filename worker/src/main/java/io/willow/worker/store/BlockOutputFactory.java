package io.willow.worker.store;

import io.willow.filesystem.OutputFile;
import io.willow.filesystem.OutputFileFactory;
import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.WrittenBlock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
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
  private final List<CompletableFuture<WrittenBlock>> finishedBlocks = new ArrayList<>();

  public BlockOutputFactory(
      BlockStore store, Supplier<BlockId> blockIds, List<WorkerAddress> replicaCandidates) {
    this.store = store;
    this.blockIds = blockIds;
    this.replicaCandidates = replicaCandidates;
  }

  @Override
  public OutputFile create(Map<String, String> partitionValues) throws IOException {
    if (finishedBlocks.size() >= MAX_UNSYNCED_BLOCKS) {
      BlockingIo.awaitResult(finishedBlocks.get(finishedBlocks.size() - MAX_UNSYNCED_BLOCKS));
    }
    return new BlockOutputFile(
        store, blockIds.get(), partitionValues, replicaCandidates, finishedBlocks::add);
  }

  /** Returns the finished blocks in creation order, once all their copies are synced. */
  public CompletableFuture<List<WrittenBlock>> collectBlocks() {
    return CompletableFuture.allOf(finishedBlocks.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                finishedBlocks.stream()
                    .map(CompletableFuture::join)
                    .sorted(Comparator.comparingInt(block -> block.blockId().fileIndex()))
                    .toList());
  }
}
