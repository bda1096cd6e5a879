package io.willow.coordinator.leader;

import io.willow.coordinator.leader.RepairQueue.Urgency;
import io.willow.coordinator.membership.BlockLocator;
import io.willow.coordinator.membership.PlacementPolicy;
import io.willow.coordinator.membership.RackAudit;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.CoalescedAction;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.BlockCatalog;
import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Manifest;
import io.willow.coordinator.state.ManifestCursor;
import io.willow.coordinator.state.ManifestQueue;
import io.willow.coordinator.state.Members;
import io.willow.rpc.BlockId;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies blocks until each is in the target number of failure domains, and in two racks while two
 * are up. Blocks with a single copy go first, then those in a single rack. Each worker takes part
 * in a bounded number of copies at once.
 */
public final class BlockRepairer {
  /** A worker that is back within this time, after a restart or a pause, causes no copying. */
  private static final long GRACE_MILLIS = 10_000;

  private static final long COPY_TIMEOUT_MILLIS = 300_000;
  private static final long FAILURE_EXPIRY_MILLIS = 60_000;
  private static final int MAX_COPIES_PER_WORKER = 2;

  /** Bounds the heap. Each higher {@link Urgency} may extend the queue by this length again. */
  private static final int MAX_QUEUED_BLOCKS = 32_768;

  /** About 15 MB. The loss of a rack can affect most manifests of the catalog. */
  private static final int MAX_OVERFLOW_COST = 200_000;

  private record Copy(String sourceId, String targetId, long deadlineMillis) {
    boolean involves(String workerId) {
      return sourceId.equals(workerId) || targetId.equals(workerId);
    }
  }

  private record Target(int copyCount, boolean spansRacks) {}

  private final EventLoop loop;
  private final ClusterState state;
  private final Proposer proposer;
  private final WorkerRegistry workers;
  private final BlockLocator locator;
  private final Catalog catalog;
  private final Members members;
  private final CoalescedAction repairRound;
  private final RepairQueue queue = new RepairQueue();
  private final Map<BlockId, Copy> copies = new LinkedHashMap<>();
  private final Map<String, Integer> copyCounts = new HashMap<>();
  private final Map<String, Long> failureMillisBySource = new HashMap<>();
  private final Map<String, Long> graceDeadlines = new LinkedHashMap<>();
  private Target scannedTarget = new Target(0, false);

  /** Manifests to check, and those with blocks for which the queue had no room. */
  private final SequencedSet<Manifest> uncheckedManifests = new LinkedHashSet<>();

  private final ManifestQueue overflowedManifests;
  private final CoalescedAction scanStep;
  private @Nullable ManifestCursor scan;
  private boolean isScanRequested;

  /** The version of the {@link RackAudit} that the running scan confirms, or -1 if it cannot. */
  private long scanAuditVersion;

  public BlockRepairer(
      EventLoop loop,
      ClusterState state,
      Proposer proposer,
      WorkerRegistry workers,
      BlockLocator locator) {
    this.loop = loop;
    this.state = state;
    this.proposer = proposer;
    this.workers = workers;
    this.locator = locator;
    catalog = state.getCatalog();
    members = state.getMembers();
    overflowedManifests = new ManifestQueue(catalog.getBlocks(), MAX_OVERFLOW_COST);
    repairRound = new CoalescedAction(loop, this::startCopies);
    scanStep = new CoalescedAction(loop, this::continueScan);
    members.getWorkers().forEach(worker -> onWorkerUnavailable(worker.id()));
  }

  private DomainCounter createCounter() {
    return new DomainCounter(
        state,
        workers.getPlacementPolicy(),
        workerId -> workers.isAvailable(workerId) || graceDeadlines.containsKey(workerId));
  }

  private Target getTarget() {
    PlacementPolicy policy = workers.getPlacementPolicy();
    return new Target(policy.getTargetCopyCount(), policy.canSpanRacks());
  }

  /** Queues the block if it needs another copy. */
  public void checkBlock(BlockId blockId) {
    if (catalog.getBlocks().findEntry(blockId) instanceof BlockCatalog.Entry entry) {
      checkFile(entry.manifest(), entry.index(), createCounter(), getTarget());
    }
  }

  private void checkFile(Manifest manifest, int index, DomainCounter counter, Target target) {
    int domainCount = counter.countDomains(manifest, index);
    // A restore places its own copies, and its end creates a new repairer. Until then, each file
    // that has not arrived would keep its manifest on the heap.
    if (!manifest.isReferenced(index) || state.getBackups().findRestore() != null) {
      return;
    }
    boolean spansRacks = members.hasSeveralRacks() && counter.spansRacks(manifest, index);
    if (!spansRacks) {
      scanAuditVersion = -1;
    }
    if (domainCount >= target.copyCount() && (spansRacks || !target.spansRacks())) {
      return;
    }
    Urgency urgency =
        domainCount <= 1
            ? Urgency.SINGLE_COPY
            : target.spansRacks() && !spansRacks ? Urgency.SINGLE_RACK : Urgency.BELOW_TARGET;
    if (queue.size() >= (Urgency.values().length - urgency.ordinal()) * MAX_QUEUED_BLOCKS) {
      overflowedManifests.addManifest(manifest);
    } else {
      queue.addBlock(manifest.getBlockId(index), urgency);
    }
    repairRound.request();
  }

  private void checkFiles(Manifest manifest, DomainCounter counter) {
    Target target = getTarget();
    for (int index = 0; index < manifest.getFileCount(); index++) {
      checkFile(manifest, index, counter, target);
    }
  }

  public void onFilesCommitted(Manifest manifest) {
    uncheckedManifests.add(manifest);
    scanStep.request();
  }

  /** Checks every block, in short turns of the event loop. */
  public void checkAllBlocks() {
    isScanRequested = true;
    scanStep.request();
  }

  private void continueScan() {
    DomainCounter counter = createCounter();
    if (!uncheckedManifests.isEmpty()) {
      checkFiles(uncheckedManifests.removeFirst(), counter);
    } else if (scan != null) {
      scan =
          scan.visitNext(catalog.getBlocks(), manifest -> checkFiles(manifest, counter))
              ? scan
              : null;
      if (scan == null) {
        workers.getPlacementPolicy().getRackAudit().confirmScan(scanAuditVersion);
      }
    } else if (isScanRequested) {
      isScanRequested = false;
      scanAuditVersion = workers.getPlacementPolicy().getRackAudit().getVersion();
      scan =
          counter.provesAllFilesHave(workers.getPlacementPolicy().getTargetCopyCount())
              ? null
              : new ManifestCursor();
    } else {
      return;
    }
    scanStep.request();
  }

  public void onWorkerUnavailable(String workerId) {
    graceDeadlines.put(workerId, loop.getElapsedMillis() + GRACE_MILLIS);
    abandonCopies(copy -> copy.involves(workerId));
  }

  public void onTick() {
    long nowMillis = loop.getElapsedMillis();
    List<String> expired =
        graceDeadlines.entrySet().stream()
            .filter(entry -> entry.getValue() <= nowMillis)
            .map(Map.Entry::getKey)
            .toList();
    expired.forEach(graceDeadlines::remove);
    failureMillisBySource.values().removeIf(millis -> nowMillis - millis > FAILURE_EXPIRY_MILLIS);
    if (expired.stream()
        .anyMatch(workerId -> catalog.getBlocks().findWorkerIndex(workerId) != null)) {
      checkAllBlocks();
    }
    int uncheckedCost = uncheckedManifests.stream().mapToInt(Manifest::getCost).sum();
    for (int room = MAX_QUEUED_BLOCKS / 2 - queue.size() - uncheckedCost;
        room > 0 && overflowedManifests.pollManifest() instanceof Manifest manifest; ) {
      room -= manifest.getCost();
      onFilesCommitted(manifest);
    }
    abandonCopies(copy -> copy.deadlineMillis() <= nowMillis);
    if (!scannedTarget.equals(getTarget())) {
      scannedTarget = getTarget();
      checkAllBlocks();
    }
    repairRound.request();
  }

  private void startCopies() {
    Target target = getTarget();
    DomainCounter counter = createCounter();
    queue.pollBlocks(Manifest.MAX_FILE_COUNT, blockId -> tryRepairBlock(blockId, counter, target));
  }

  /** Returns false if the block must stay in the queue. */
  private boolean tryRepairBlock(BlockId blockId, DomainCounter counter, Target target) {
    BlockCatalog.Entry entry = catalog.getBlocks().findEntry(blockId);
    if (entry == null || copies.containsKey(blockId)) {
      return true;
    }
    Set<String> domains = counter.listDomains(entry.manifest(), entry.index());
    String onlyRackKey =
        target.spansRacks() && !counter.spansRacks(entry.manifest(), entry.index())
            ? counter.findRackKey(entry.manifest(), entry.index())
            : null;
    if ((domains.size() >= target.copyCount() && onlyRackKey == null)
        || tryStartCopy(blockId, domains, onlyRackKey)) {
      return true;
    }
    if (overflowedManifests.isEmpty() || !locator.findReplicas(blockId).isEmpty()) {
      return false;
    }
    // A block without a source must not keep others out of the full queue.
    overflowedManifests.addManifest(entry.manifest());
    return true;
  }

  /** {@code onlyRackKey} is the rack that the new copy must avoid, or null. */
  private boolean tryStartCopy(
      BlockId blockId, Set<String> coveredDomains, @Nullable String onlyRackKey) {
    PlacementPolicy policy = workers.getPlacementPolicy();
    WorkerSession source = findBelowLimit(listSources(blockId));
    WorkerSession target =
        source == null
            ? null
            : findBelowLimit(
                onlyRackKey == null
                    ? policy.chooseReplicaTargets(source, coveredDomains, 3)
                    : policy.chooseTargetsOutsideRack(source, onlyRackKey, 3));
    if (source == null || target == null) {
      return false;
    }
    Copy copy =
        new Copy(source.getId(), target.getId(), loop.getElapsedMillis() + COPY_TIMEOUT_MILLIS);
    copies.put(blockId, copy);
    addCopyCount(copy, 1);
    source.send(new WorkerCommand.ReplicateBlock(blockId, target.getInfo().address()));
    return true;
  }

  /** On one host the target avoids the source's disk, which must be that of the copy that stays. */
  private List<WorkerSession> listSources(BlockId blockId) {
    List<WorkerSession> replicas = locator.findReplicas(blockId);
    List<WorkerSession> remaining =
        replicas.stream().filter(worker -> !members.isDraining(worker.getId())).toList();
    List<WorkerSession> sources =
        members.isSingleHost() && !remaining.isEmpty() ? remaining : replicas;
    // The holders whose copies have failed take turns, and only if there is no other.
    long earliestMillis = sources.stream().mapToLong(this::getFailureMillis).min().orElse(0);
    return sources.stream().filter(worker -> getFailureMillis(worker) == earliestMillis).toList();
  }

  private long getFailureMillis(WorkerSession worker) {
    return failureMillisBySource.getOrDefault(worker.getId(), Long.MIN_VALUE);
  }

  private @Nullable WorkerSession findBelowLimit(List<WorkerSession> workers) {
    return workers.stream()
        .filter(worker -> copyCounts.getOrDefault(worker.getId(), 0) < MAX_COPIES_PER_WORKER)
        .findFirst()
        .orElse(null);
  }

  /** If so, the worker has been available since before it received that copy. */
  public boolean isCopying(BlockId blockId, String workerId) {
    return copies.get(blockId) instanceof Copy copy && copy.targetId().equals(workerId);
  }

  public void onBlockReplicated(WorkerEvent.BlockReplicated event) {
    BlockId blockId = event.blockId();
    Copy copy = copies.get(blockId);
    if (copy == null || !copy.targetId().equals(event.targetWorkerId())) {
      return;
    }
    if (event.error() == null) {
      proposer.propose(
          new Command.UpdateReplicas(copy.targetId(), List.of(blockId), List.of()),
          () -> endCopy(blockId, copy));
    } else {
      failureMillisBySource.put(copy.sourceId(), loop.getElapsedMillis());
      // The delay keeps a persistent error from becoming a busy loop.
      loop.schedule(1_000, () -> endCopy(blockId, copy));
    }
  }

  private void abandonCopies(Predicate<Copy> filter) {
    new LinkedHashMap<>(copies)
        .forEach(
            (blockId, copy) -> {
              if (filter.test(copy)) {
                endCopy(blockId, copy);
              }
            });
  }

  private void endCopy(BlockId blockId, Copy copy) {
    if (copies.remove(blockId, copy)) {
      addCopyCount(copy, -1);
      checkBlock(blockId);
      repairRound.request();
    }
  }

  private void addCopyCount(Copy copy, int delta) {
    copyCounts.merge(copy.sourceId(), delta, Integer::sum);
    copyCounts.merge(copy.targetId(), delta, Integer::sum);
  }
}
