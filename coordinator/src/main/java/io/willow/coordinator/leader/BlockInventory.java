package io.willow.coordinator.leader;

import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.ControlContext;
import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.Command;
import io.willow.rpc.BlockId;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;

/**
 * Compares each worker's files with the catalog when it connects and periodically. That finds
 * copies lost with an erased or old disk, and collects the files of abandoned attempts.
 */
public final class BlockInventory {
  private static final long INTERVAL_MILLIS = 60_000;
  private static final int MAX_BLOCKS_PER_MESSAGE = 10_000;

  /**
   * {@code unseen} starts as the blocks that the catalog placed on the worker before the request.
   */
  private record Listing(long requestId, Set<BlockId> unseen) {}

  private final ControlContext context;
  private final RandomGenerator random;
  private final Catalog catalog;
  private final Map<String, Listing> listings = new HashMap<>();
  private final Map<String, Long> dueTimes = new HashMap<>();
  private final Map<String, List<BlockId>> garbage = new LinkedHashMap<>();

  /** For each worker, the first job whose uncommitted copies it cannot have lost. */
  private final Map<String, Long> firstTrustedJobIds = new HashMap<>();

  public BlockInventory(ControlContext context, RandomGenerator random) {
    this.context = context;
    this.random = random;
    catalog = context.state().getCatalog();
    context.workers().listAvailable().forEach(this::onWorkerAvailable);
  }

  public void onWorkerAvailable(WorkerSession worker) {
    firstTrustedJobIds.put(worker.getId(), context.state().getJobs().getNextJobId());
    requestListing(worker);
  }

  private void requestListing(WorkerSession worker) {
    Listing listing =
        new Listing(
            random.nextLong(), new LinkedHashSet<>(catalog.getBlocksOnWorker(worker.getId())));
    listings.put(worker.getId(), listing);
    dueTimes.put(
        worker.getId(),
        context.loop().getElapsedMillis() + random.nextLong(INTERVAL_MILLIS / 2, INTERVAL_MILLIS));
    worker.send(new WorkerCommand.ListBlocks(listing.requestId()));
  }

  /** A copy that was synced before its worker last connected may have been lost with the disk. */
  public void onReplicasChanged(BlockId blockId) {
    for (String workerId : catalog.getReplicas(blockId)) {
      if (blockId.getJobId() < firstTrustedJobIds.getOrDefault(workerId, 0L)) {
        dueTimes.merge(workerId, context.loop().getElapsedMillis() + 1_000, Math::min);
      }
    }
  }

  public void onBlockCorrupt(WorkerSession worker, BlockId blockId) {
    // A commit that is already proposed may still name this copy; a listing then follows it.
    firstTrustedJobIds.merge(worker.getId(), blockId.getJobId() + 1, Math::max);
    context
        .proposer()
        .propose(new Command.UpdateReplicas(worker.getId(), List.of(), List.of(blockId)));
  }

  public void onBlockUnreferenced(BlockId blockId, List<String> workerIds) {
    workerIds.forEach(workerId -> addGarbage(workerId, blockId));
  }

  private void addGarbage(String workerId, BlockId blockId) {
    garbage.computeIfAbsent(workerId, _ -> new ArrayList<>()).add(blockId);
  }

  public void onBlockList(WorkerSession worker, WorkerEvent.BlockList page) {
    Listing listing = listings.get(worker.getId());
    if (listing == null || listing.requestId() != page.requestId()) {
      return;
    }
    List<BlockId> found = new ArrayList<>();
    for (BlockId blockId : page.blockIds()) {
      listing.unseen().remove(blockId);
      if (catalog.isReferenced(blockId)) {
        if (!catalog.getReplicas(blockId).contains(worker.getId())) {
          found.add(blockId);
        }
      } else if (context.state().getJobs().hasEnded(blockId.getJobId())) {
        // Only the commit of its own job can first reference a block, so this verdict is final
        // even if this coordinator's state is out of date.
        addGarbage(worker.getId(), blockId);
      }
    }
    if (!found.isEmpty()) {
      context.proposer().propose(new Command.UpdateReplicas(worker.getId(), found, List.of()));
    }
    if (page.isLast()) {
      listings.remove(worker.getId());
      forEachBatch(
          listing.unseen(),
          missing ->
              context
                  .proposer()
                  .propose(new Command.UpdateReplicas(worker.getId(), List.of(), missing)));
      if (!context.state().getMembers().isInventoryConfirmed(worker.getInfo())) {
        context
            .proposer()
            .propose(new Command.ConfirmInventory(worker.getId(), worker.getInfo().incarnation()));
      }
    }
  }

  public void onTick() {
    long nowMillis = context.loop().getElapsedMillis();
    for (WorkerSession worker : context.workers().listAvailable()) {
      List<BlockId> blockIds = garbage.get(worker.getId());
      if (blockIds != null) {
        forEachBatch(blockIds, batch -> worker.send(new WorkerCommand.DeleteBlocks(batch)));
      }
      if (nowMillis >= dueTimes.getOrDefault(worker.getId(), nowMillis)
          && !listings.containsKey(worker.getId())) {
        requestListing(worker);
      }
    }
    // The garbage of an unavailable worker is found again by its next listing.
    garbage.clear();
  }

  private static void forEachBatch(Collection<BlockId> blockIds, Consumer<List<BlockId>> action) {
    blockIds.stream().gather(Gatherers.windowFixed(MAX_BLOCKS_PER_MESSAGE)).forEach(action);
  }
}
