package io.willow.coordinator.leader;

import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.CoalescedAction;
import io.willow.coordinator.runtime.ControlContext;
import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Members;
import io.willow.rpc.BlockId;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies blocks until each is in the target number of failure domains. Blocks with a single copy go
 * first, and each worker takes part in a bounded number of copies at once.
 */
public final class BlockRepairer {
  /** A worker that is back within this time, after a restart or a pause, causes no copying. */
  private static final long GRACE_MILLIS = 10_000;

  private static final long COPY_TIMEOUT_MILLIS = 300_000;
  private static final int MAX_COPIES_PER_WORKER = 2;

  /** Bounds the work of one round when most queued blocks cannot be copied now. */
  private static final int MAX_DEFERRALS_PER_ROUND = 256;

  private record Copy(String sourceId, String targetId, long deadlineMillis) {
    boolean involves(String workerId) {
      return sourceId.equals(workerId) || targetId.equals(workerId);
    }
  }

  private final ControlContext context;
  private final Catalog catalog;
  private final Members members;
  private final CoalescedAction repairRound;
  private final SequencedSet<BlockId> queue = new LinkedHashSet<>();
  private final Map<BlockId, Copy> copies = new LinkedHashMap<>();
  private final Map<String, Integer> copyCounts = new HashMap<>();
  private final Map<String, Long> graceDeadlines = new LinkedHashMap<>();
  private int targetCopyCount;

  public BlockRepairer(ControlContext context) {
    this.context = context;
    catalog = context.state().getCatalog();
    members = context.state().getMembers();
    repairRound = new CoalescedAction(context.loop(), this::startCopies);
    members.getWorkers().forEach(worker -> onWorkerUnavailable(worker.id()));
  }

  /**
   * Returns whether the block has too few copies on available workers that are not draining. A
   * restarted worker may have lost its disk, so its copies count only after it has listed them.
   */
  public static boolean isUnderReplicated(ControlContext context, BlockId blockId) {
    Members members = context.state().getMembers();
    Predicate<String> isConfirmed =
        workerId -> {
          WorkerSession worker = context.workers().findAvailable(workerId);
          return worker != null && members.isInventoryConfirmed(worker.getInfo());
        };
    return findDomains(context, blockId, isConfirmed).size() < members.getTargetCopyCount();
  }

  private static Set<String> findDomains(
      ControlContext context, BlockId blockId, Predicate<String> isCounted) {
    Members members = context.state().getMembers();
    Set<String> domains = new HashSet<>();
    for (String workerId : context.state().getCatalog().getReplicas(blockId)) {
      WorkerInfo worker = members.findWorker(workerId);
      if (worker != null && !members.isDraining(workerId) && isCounted.test(workerId)) {
        domains.add(worker.failureDomain());
      }
    }
    return domains;
  }

  private Set<String> findCoveredDomains(BlockId blockId) {
    return findDomains(
        context,
        blockId,
        workerId ->
            context.workers().isAvailable(workerId) || graceDeadlines.containsKey(workerId));
  }

  /** Queues the block if it needs another copy. */
  public void checkBlock(BlockId blockId) {
    int domainCount = findCoveredDomains(blockId).size();
    if (domainCount >= members.getTargetCopyCount()) {
      return;
    }
    if (domainCount <= 1) {
      queue.addFirst(blockId);
    } else {
      queue.add(blockId);
    }
    repairRound.request();
  }

  public void checkWorkerBlocks(String workerId) {
    catalog.getBlocksOnWorker(workerId).forEach(this::checkBlock);
  }

  public void onWorkerUnavailable(String workerId) {
    graceDeadlines.put(workerId, context.loop().getElapsedMillis() + GRACE_MILLIS);
    abandonCopies(copy -> copy.involves(workerId));
  }

  public void onTick() {
    long nowMillis = context.loop().getElapsedMillis();
    List<String> expired =
        graceDeadlines.entrySet().stream()
            .filter(entry -> entry.getValue() <= nowMillis)
            .map(Map.Entry::getKey)
            .toList();
    expired.forEach(graceDeadlines::remove);
    expired.forEach(this::checkWorkerBlocks);
    abandonCopies(copy -> copy.deadlineMillis() <= nowMillis);
    if (targetCopyCount != members.getTargetCopyCount()) {
      targetCopyCount = members.getTargetCopyCount();
      catalog.getBlockIds().forEach(this::checkBlock);
    }
    repairRound.request();
  }

  private void startCopies() {
    List<BlockId> deferred = new ArrayList<>();
    while (!queue.isEmpty() && deferred.size() < MAX_DEFERRALS_PER_ROUND) {
      BlockId blockId = queue.removeFirst();
      Set<String> domains = findCoveredDomains(blockId);
      boolean needsCopy =
          catalog.isReferenced(blockId)
              && !copies.containsKey(blockId)
              && domains.size() < members.getTargetCopyCount();
      if (needsCopy && !tryStartCopy(blockId, domains)) {
        deferred.add(blockId);
      }
    }
    queue.addAll(deferred);
  }

  private boolean tryStartCopy(BlockId blockId, Set<String> coveredDomains) {
    WorkerSession source = findBelowLimit(context.findReplicas(blockId));
    WorkerSession target =
        source == null
            ? null
            : findBelowLimit(context.workers().chooseReplicaTargets(source, coveredDomains, 3));
    if (source == null || target == null) {
      return false;
    }
    Copy copy =
        new Copy(
            source.getId(),
            target.getId(),
            context.loop().getElapsedMillis() + COPY_TIMEOUT_MILLIS);
    copies.put(blockId, copy);
    addCopyCount(copy, 1);
    source.send(new WorkerCommand.ReplicateBlock(blockId, target.getInfo().address()));
    return true;
  }

  private @Nullable WorkerSession findBelowLimit(List<WorkerSession> workers) {
    return workers.stream()
        .filter(worker -> copyCounts.getOrDefault(worker.getId(), 0) < MAX_COPIES_PER_WORKER)
        .findFirst()
        .orElse(null);
  }

  public void onBlockReplicated(WorkerEvent.BlockReplicated event) {
    BlockId blockId = event.blockId();
    Copy copy = copies.get(blockId);
    if (copy == null || !copy.targetId().equals(event.targetWorkerId())) {
      return;
    }
    if (event.error() == null) {
      context
          .proposer()
          .propose(
              new Command.UpdateReplicas(copy.targetId(), List.of(blockId), List.of()),
              () -> endCopy(blockId, copy));
    } else {
      // The delay keeps a persistent error from becoming a busy loop.
      context.loop().schedule(1_000, () -> endCopy(blockId, copy));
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
      queue.add(blockId);
      repairRound.request();
    }
  }

  private void addCopyCount(Copy copy, int delta) {
    copyCounts.merge(copy.sourceId(), delta, Integer::sum);
    copyCounts.merge(copy.targetId(), delta, Integer::sum);
  }
}
