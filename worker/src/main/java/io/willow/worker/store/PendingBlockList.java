package io.willow.worker.store;

import io.willow.rpc.control.WrittenBlock;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The files of one attempt, which become durable while it writes the next ones or has ended. */
public final class PendingBlockList {
  /** Bounds the descriptors and connections of a task that writes many small files. */
  private static final int MAX_PENDING_COUNT = 8;

  private final Deque<CompletableFuture<WrittenBlock>> pendingBlocks = new ArrayDeque<>();
  private final WrittenBlockList durableBlocks = new WrittenBlockList();

  /** Blocks until another file may be created. */
  public void awaitCapacity() throws IOException {
    if (pendingBlocks.size() >= MAX_PENDING_COUNT) {
      durableBlocks.add(BlockingIo.awaitResult(pendingBlocks.remove()));
    }
  }

  public void addBlock(CompletableFuture<WrittenBlock> block) {
    pendingBlocks.add(block);
  }

  /** See {@link WrittenBlockList#isLarge}. */
  public boolean isLarge() {
    return durableBlocks.isLarge();
  }

  /** Returns the files in creation order, once all are durable. */
  public CompletableFuture<List<WrittenBlock>> collectBlocks() {
    return CompletableFuture.allOf(pendingBlocks.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              while (!pendingBlocks.isEmpty()) {
                durableBlocks.add(pendingBlocks.remove().join());
              }
              return durableBlocks;
            });
  }
}
