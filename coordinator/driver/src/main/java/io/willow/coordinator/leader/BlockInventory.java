package io.willow.coordinator.leader;

import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.BackgroundQueue;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.BlockCatalog;
import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Manifest;
import io.willow.coordinator.state.ManifestCursor;
import io.willow.rpc.BlockDigests;
import io.willow.rpc.BlockId;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;

/**
 * Compares each worker's files with the catalog when it connects and periodically. That finds
 * copies lost with an erased or old disk, and collects the files of abandoned attempts. Only the
 * ranges of jobs whose {@link BlockDigests} differ are listed and visited.
 */
public final class BlockInventory {
  private static final long INTERVAL_MILLIS = 60_000;
  private static final int MAX_BLOCKS_PER_MESSAGE = 10_000;

  /** A listing verifies quarantined copies again. Readers wait twice this long for it. */
  private static final long QUARANTINE_RECHECK_MILLIS = 10_000;

  /** A listing takes up to a bit per stored file. This bounds the heap of concurrent listings. */
  private static final long MAX_LISTING_BITS = 1L << 29;

  /** About 15 MB. Listings find the unreferenced files beyond it, since their digests differ. */
  private static final int MAX_UNREFERENCED_COST = 200_000;

  /** This many may always run, since most compare only a few ranges of jobs. */
  private static final int MIN_CONCURRENT_LISTINGS = 16;

  /** A worker reads the names of all its files for a listing. This keeps that a light load. */
  private static final long LISTED_FILES_PER_MILLI = 1;

  /**
   * @param expectedRanges the ranges of {@link BlockDigests} in which the worker should have files
   * @param seen the files that the worker has listed, or has received since the request. The keys
   *     are ids, because a manifest that is referenced stays on the heap
   */
  private record Listing(
      long requestId,
      WorkerSession worker,
      long diskIncarnation,
      BitSet expectedRanges,
      Map<Long, BitSet> seen) {
    void markSeen(Manifest manifest, int start, int end) {
      seen.computeIfAbsent(manifest.id, _ -> new BitSet()).set(start, end);
    }
  }

  private record UnreferencedFiles(Manifest manifest, BitSet files) {}

  private final EventLoop loop;
  private final BackgroundQueue background;
  private final ClusterState state;
  private final Proposer proposer;
  private final WorkerRegistry workers;
  private final RandomGenerator random;
  private final Catalog catalog;
  private final Deque<UnreferencedFiles> unreferenced = new ArrayDeque<>();
  private final Map<String, Listing> listings = new HashMap<>();
  private final Map<String, Long> dueTimes = new HashMap<>();
  private final Map<String, List<BlockId>> garbage = new LinkedHashMap<>();

  private long unreferencedCost;

  /** For each worker, the first job whose uncommitted copies it cannot have lost. */
  private final Map<String, Long> firstTrustedJobIds = new HashMap<>();

  public BlockInventory(
      EventLoop loop,
      BackgroundQueue background,
      ClusterState state,
      Proposer proposer,
      WorkerRegistry workers,
      RandomGenerator random) {
    this.loop = loop;
    this.background = background;
    this.state = state;
    this.proposer = proposer;
    this.workers = workers;
    this.random = random;
    catalog = state.getCatalog();
    workers.listAvailable().forEach(this::onWorkerAvailable);
    if (workers.hasCorruptBlockWithin(QUARANTINE_RECHECK_MILLIS)) {
      // The previous leader's recheck has ended with its role.
      loop.schedule(QUARANTINE_RECHECK_MILLIS, dueTimes::clear);
    }
  }

  public void onWorkerAvailable(WorkerSession worker) {
    firstTrustedJobIds.put(worker.getId(), state.getJobs().getNextJobId());
    listings.remove(worker.getId());
    dueTimes.remove(worker.getId());
    requestListing(worker);
  }

  private void requestListing(WorkerSession worker) {
    long fileCount = catalog.getBlocks().getFileCount();
    if (listings.size() >= MIN_CONCURRENT_LISTINGS
        && listings.size() * fileCount > MAX_LISTING_BITS) {
      return;
    }
    long[] digests = catalog.getBlocks().copyDigests(worker.getId());
    BitSet expectedRanges = new BitSet();
    for (int range = 0; range < digests.length; range++) {
      expectedRanges.set(range, digests[range] != 0);
    }
    Listing listing =
        new Listing(
            random.nextLong(),
            worker,
            worker.getDiskIncarnation(),
            expectedRanges,
            new HashMap<>());
    listings.put(worker.getId(), listing);
    long filesPerWorker = fileCount / Math.max(1, state.getMembers().getActiveWorkerCount());
    long intervalMillis = Math.max(INTERVAL_MILLIS, filesPerWorker / LISTED_FILES_PER_MILLI);
    dueTimes.put(
        worker.getId(),
        loop.getElapsedMillis() + random.nextLong(intervalMillis / 2, intervalMillis));
    // The worker needs a recent job id to accept a disk that has returned.
    worker.send(new WorkerCommand.SetHistory(state.getHistory()));
    worker.send(new WorkerCommand.ListBlocks(listing.requestId(), digests));
  }

  public void onFilesCommitted(Manifest manifest) {
    BitSet workerIndexes = new BitSet();
    for (int index = 0; index < manifest.getFileCount(); index++) {
      for (int slot = manifest.getReplicaCount(index) - 1; slot >= 0; slot--) {
        workerIndexes.set(manifest.getReplica(index, slot));
      }
    }
    for (int workerIndex : workerIndexes.stream().toArray()) {
      String workerId = catalog.getBlocks().getWorkerId(workerIndex);
      if (listings.get(workerId) instanceof Listing listing) {
        listing.markSeen(manifest, 0, manifest.getFileCount());
      }
      verifyIfUntrusted(workerId, manifest.getJobId());
    }
  }

  /** {@code isTrusted} if the worker has received the copy since it last became available. */
  public void onReplicaAdded(BlockId blockId, String workerId, boolean isTrusted) {
    if (listings.get(workerId) instanceof Listing listing
        && catalog.getBlocks().findEntry(blockId) instanceof BlockCatalog.Entry entry) {
      listing.markSeen(entry.manifest(), entry.index(), entry.index() + 1);
    }
    if (!isTrusted) {
      verifyIfUntrusted(workerId, blockId.getJobId());
    }
  }

  /** A copy that was synced before its worker last connected may have been lost with the disk. */
  private void verifyIfUntrusted(String workerId, long jobId) {
    if (jobId < firstTrustedJobIds.getOrDefault(workerId, 0L)) {
      dueTimes.merge(workerId, loop.getElapsedMillis() + 1_000, Math::min);
    }
  }

  public void onBlockCorrupt(WorkerSession worker, BlockId blockId) {
    // A commit that is already proposed may still name this copy; a listing then follows it.
    firstTrustedJobIds.merge(worker.getId(), blockId.getJobId() + 1, Math::max);
    loop.schedule(QUARANTINE_RECHECK_MILLIS, () -> dueTimes.remove(worker.getId()));
    proposer.propose(new Command.UpdateReplicas(worker.getId(), List.of(), List.of(blockId)));
  }

  public void onFilesUnreferenced(Manifest manifest, BitSet files) {
    // Each partition of a dropped table releases its own range of the same manifest.
    if (unreferenced.peekLast() instanceof UnreferencedFiles last
        && last.manifest().equals(manifest)) {
      last.files().or(files);
    } else if (unreferencedCost < MAX_UNREFERENCED_COST) {
      unreferenced.add(new UnreferencedFiles(manifest, (BitSet) files.clone()));
      unreferencedCost += manifest.getCost();
    }
  }

  private void addGarbage(String workerId, BlockId blockId) {
    garbage.computeIfAbsent(workerId, _ -> new ArrayList<>()).add(blockId);
  }

  /** A damaged copy may become readable again, so it stays while a table can refer to its file. */
  public void onQuarantinedBlocks(WorkerSession worker, WorkerEvent.QuarantinedBlocks quarantined) {
    if (listings.get(worker.getId()) instanceof Listing listing
        && listing.requestId() == quarantined.requestId()) {
      for (BlockId blockId : quarantined.blockIds()) {
        if (catalog.getBlocks().findEntry(blockId) == null
            && state.getJobs().hasEnded(blockId.getJobId())) {
          addGarbage(worker.getId(), blockId);
        }
      }
    }
  }

  public void onBlockList(WorkerSession worker, WorkerEvent.BlockList page) {
    Listing listing = listings.get(worker.getId());
    if (listing == null || listing.requestId() != page.requestId()) {
      return;
    }
    List<BlockId> found = new ArrayList<>();
    for (BlockId blockId : page.blockIds()) {
      if (catalog.getBlocks().findEntry(blockId) instanceof BlockCatalog.Entry entry) {
        listing.markSeen(entry.manifest(), entry.index(), entry.index() + 1);
        if (!catalog
            .getBlocks()
            .listReplicas(entry.manifest(), entry.index())
            .contains(worker.getId())) {
          found.add(blockId);
        }
      } else if (state.getJobs().hasEnded(blockId.getJobId())) {
        // Only the commit of its own job can first reference a block, so this verdict is final
        // even if this coordinator's state is out of date.
        addGarbage(worker.getId(), blockId);
      }
    }
    if (!found.isEmpty()) {
      proposer.propose(new Command.UpdateReplicas(worker.getId(), found, List.of()));
    }
    if (page.isLast()) {
      listing.expectedRanges().andNot(BitSet.valueOf(page.omittedRanges()));
      removeMissingCopies(listing, new ManifestCursor(listing.expectedRanges()));
    }
  }

  /** Continues over turns of the event loop, and waits for the log whenever it finds a loss. */
  private void removeMissingCopies(Listing listing, ManifestCursor cursor) {
    WorkerSession worker = listing.worker();
    if (!listing.equals(listings.get(worker.getId()))) {
      return;
    }
    List<BlockId> missing = new ArrayList<>();
    boolean hasMore = findMissingCopies(listing, cursor, missing);
    Runnable nextStep = hasMore ? () -> removeMissingCopies(listing, cursor) : () -> {};
    if (missing.isEmpty()) {
      background.addAction(nextStep);
    } else {
      proposer.propose(new Command.UpdateReplicas(worker.getId(), List.of(), missing), nextStep);
    }
    if (!hasMore) {
      listings.remove(worker.getId());
      if (!state.getMembers().isInventoryConfirmed(worker.getId(), listing.diskIncarnation())) {
        proposer.propose(new Command.ConfirmInventory(worker.getId(), listing.diskIncarnation()));
      }
    }
  }

  /** Visits the next manifests of the expected ranges. Returns false after the last one. */
  private boolean findMissingCopies(Listing listing, ManifestCursor cursor, List<BlockId> missing) {
    return catalog.getBlocks().findWorkerIndex(listing.worker().getId()) instanceof Integer index
        && cursor.visitNext(
            catalog.getBlocks(),
            manifest -> {
              BitSet files = manifest.findFilesOnWorker(index);
              files.andNot(listing.seen().getOrDefault(manifest.id, new BitSet()));
              files.stream().mapToObj(manifest::getBlockId).forEach(missing::add);
            });
  }

  public void onTick() {
    listings
        .values()
        .removeIf(
            listing -> !listing.worker().equals(workers.findAvailable(listing.worker().getId())));
    for (int count = 0; count < MAX_BLOCKS_PER_MESSAGE && !unreferenced.isEmpty(); ) {
      UnreferencedFiles next = unreferenced.remove();
      unreferencedCost -= next.manifest().getCost();
      next.files().stream()
          .forEach(
              index ->
                  catalog
                      .getBlocks()
                      .listReplicas(next.manifest(), index)
                      .forEach(
                          workerId -> addGarbage(workerId, next.manifest().getBlockId(index))));
      count += next.files().cardinality();
    }
    long nowMillis = loop.getElapsedMillis();
    for (WorkerSession worker : workers.listAvailable()) {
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
