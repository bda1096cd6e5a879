package io.willow.coordinator.membership;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.state.ClusterState;
import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import java.util.List;
import java.util.Objects;

/** Finds the copies of stored files on the workers that this coordinator reaches. */
public final class BlockLocator {
  private static final long LISTING_MILLIS = 20_000;

  private final ClusterState state;
  private final WorkerRegistry workers;

  public BlockLocator(ClusterState state, WorkerRegistry workers) {
    this.state = state;
    this.workers = workers;
  }

  /** Returns the available workers with a copy. Slow ones count only if there is no other. */
  public List<WorkerSession> findReplicas(BlockId blockId) {
    List<WorkerSession> replicas =
        state.getCatalog().getReplicas(blockId).stream()
            .map(workers::findAvailable)
            .filter(Objects::nonNull)
            .toList();
    boolean areAllSlow = replicas.stream().allMatch(WorkerSession::isSlow);
    return replicas.stream().filter(worker -> areAllSlow || !worker.isSlow()).toList();
  }

  /** Throws if waiting for the block is futile, because not even a worker that is down has it. */
  public void checkBlockExists(BlockId blockId) {
    // A copy whose report was lost enters the catalog only when its worker is listed again.
    if (state.getCatalog().getReplicas(blockId).isEmpty()
        && workers.isCompleteFor(LISTING_MILLIS)) {
      throw new WillowException(
          ErrorCode.CORRUPT_FILE,
          "Every copy of the stored file " + blockId + " is lost or corrupt");
    }
  }

  /** Returns the workers from which a task may read. */
  public List<WorkerAddress> locateBlock(BlockId blockId) {
    return findReplicas(blockId).stream().map(worker -> worker.getInfo().address()).toList();
  }
}
