package io.willow.coordinator.runtime;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.state.ClusterState;
import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.PushMergePolicy;
import io.willow.scheduler.SizingOptions;
import java.util.List;
import java.util.Objects;

/** What the control components of one coordinator process share. Confined to its event loop. */
public record ControlContext(
    long sessionId,
    EventLoop loop,
    BackgroundQueue background,
    ClusterState state,
    Proposer proposer,
    WorkerRegistry workers,
    SizingOptions sizingOptions,
    PushMergePolicy pushMergePolicy,
    DemandPredictor predictor) {
  private static final long LISTING_MILLIS = 20_000;

  /** Returns the available workers that have a copy of the block. */
  public List<WorkerSession> findReplicas(BlockId blockId) {
    return state.getCatalog().getReplicas(blockId).stream()
        .map(workers::findAvailable)
        .filter(Objects::nonNull)
        .toList();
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

  public List<WorkerAddress> locateBlock(BlockId blockId) {
    return findReplicas(blockId).stream().map(worker -> worker.getInfo().address()).toList();
  }
}
