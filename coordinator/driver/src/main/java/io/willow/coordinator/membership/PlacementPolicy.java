package io.willow.coordinator.membership;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.Hashing;
import io.willow.coordinator.state.Members;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.DiskId;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which copies fail together, how many a file needs, and which workers get them. Commits,
 * repair, drains and the status all ask here. See journal/three-copies.md and journal/racks.md.
 */
public final class PlacementPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(PlacementPolicy.class);
  public static final int MAX_COPY_COUNT = 3;

  /** The workers that a writer may try for the replicas of a file. */
  private static final int REPLICA_CANDIDATE_COUNT = 3;

  /**
   * A lost worker's partners do its repair, so more of them are faster. Each needs a connection, so
   * a worker has one for this much of its pool.
   */
  private static final long POOL_BYTES_PER_PARTNER = 64 << 20;

  private static final int MIN_PARTNER_COUNT = 16;

  /** The tasks that share their replicas' workers. More would overload those workers' links. */
  private static final int ADJACENT_TASK_COUNT = 16;

  /**
   * Outlasts the restart of a worker, and the move of jobs away from a coordinator that alone
   * cannot reach a second rack.
   */
  private static final long SECOND_RACK_TIMEOUT_MILLIS = 15_000;

  private final Members members;
  private final Supplier<WorkerTopology> topology;
  private final RandomGenerator random;
  private final RackAudit rackAudit;
  private boolean hasSpaceForThirdCopies = true;
  private @Nullable Long secondRackLostAtMillis;
  private boolean acceptsSingleRack;

  PlacementPolicy(Members members, Supplier<WorkerTopology> topology, RandomGenerator random) {
    this.members = members;
    this.topology = topology;
    this.random = random;
    rackAudit = new RackAudit(members);
  }

  public RackAudit getRackAudit() {
    return rackAudit;
  }

  /** Returns the worker's host, or its id while all workers that are not draining share a host. */
  public String getFailureDomain(WorkerInfo worker) {
    return members.isSingleHost() ? worker.id() : Location.of(worker, null).host();
  }

  public String getFailureDomain(WorkerSession worker) {
    return getFailureDomain(worker.getInfo());
  }

  /**
   * Returns a function whose results are equal for locations on one disk. Directories on one file
   * system count as disks only if there is no other file system.
   */
  public Function<Location, Object> createDiskClassifier() {
    boolean hasSeveralDevices =
        topology.get().getRing().stream()
                .flatMap(worker -> worker.getDisks().stream())
                .map(disk -> disk.id().device())
                .filter(device -> device != -1)
                .distinct()
                .count()
            > 1;
    return location -> {
      DiskId disk = requireNonNull(location.disk());
      return List.of(location.host(), hasSeveralDevices ? disk.device() : disk.path());
    };
  }

  /**
   * Returns the number of failure domains without which a file is not committed. Workers that are
   * down count, so a failure never leaves later commits with one copy.
   */
  public int getMinCopyCount() {
    return members.getActiveWorkerCount() >= 2 ? 2 : 1;
  }

  /**
   * Returns the number of failure domains that a writer tries to reach, and to which repair brings
   * each file. A host counts while it is down; the worker of a one-host cluster counts only while
   * it can take a copy, and a third one only if {@link #checkDiskSpace} allows.
   */
  public int getTargetCopyCount() {
    long domainCount =
        members.isSingleHost()
            ? topology.get().getRing().stream()
                .filter(WorkerRegistry::hasDiskSpace)
                .limit(hasSpaceForThirdCopies ? MAX_COPY_COUNT : MAX_COPY_COUNT - 1)
                .count()
            : members.getActiveHostCount();
    return Math.clamp(domainCount, getMinCopyCount(), MAX_COPY_COUNT);
  }

  /**
   * On one host, allows third copies only while the disks have more free than stored bytes. Copies
   * are never reclaimed, so they would otherwise take the space that jobs need to commit.
   */
  public void checkDiskSpace() {
    if (!members.isSingleHost()) {
      return;
    }
    long storedBytes = 0;
    long freeBytes = 0;
    for (WorkerSession worker : topology.get().getRing()) {
      if (worker.getHeartbeat() instanceof WorkerEvent.Heartbeat heartbeat) {
        storedBytes += heartbeat.storedBytes();
        // The workers of a host share its disks, and each reports all of their free space.
        freeBytes = Math.max(freeBytes, heartbeat.freeDiskBytes());
      }
    }
    boolean hasSpace = freeBytes >= storedBytes;
    if (hasSpaceForThirdCopies && !hasSpace && getTargetCopyCount() == MAX_COPY_COUNT) {
      LOG.warn(
          "Files get no third copy while the disks have fewer free bytes ({}) than stored ({})",
          freeBytes,
          storedBytes);
    }
    hasSpaceForThirdCopies = hasSpace;
  }

  public boolean hasMinCopyCount(List<WorkerSession> holders) {
    return holders.stream().map(this::getFailureDomain).distinct().count() >= getMinCopyCount();
  }

  /**
   * Returns whether two racks can take a copy now. Commits and repair then put each file in two.
   * Unlike a host, a rack that is down does not count, or its loss could stop every job.
   */
  public boolean canSpanRacks() {
    return members.hasSeveralRacks()
        && topology.get().getRacks().values().stream()
                .filter(rack -> rack.stream().anyMatch(WorkerRegistry::hasDiskSpace))
                .limit(2)
                .count()
            == 2;
  }

  /** Returns whether the workers are in several racks, but at most one can take a copy now. */
  public boolean lacksSecondRack() {
    return members.hasSeveralRacks() && !canSpanRacks();
  }

  /** Returns whether a commit must wait, because the second rack may only seem to be down. */
  public boolean isWaitingForSecondRack() {
    return !acceptsSingleRack && lacksSecondRack();
  }

  /** Call regularly. */
  public void checkSecondRack(long nowMillis) {
    secondRackLostAtMillis =
        lacksSecondRack() ? requireNonNullElse(secondRackLostAtMillis, nowMillis) : null;
    acceptsSingleRack =
        secondRackLostAtMillis instanceof Long lostAtMillis
            && nowMillis - lostAtMillis >= SECOND_RACK_TIMEOUT_MILLIS;
  }

  public static boolean isSameRack(WorkerSession left, WorkerSession right) {
    return left.getInfo().getRackKey().equals(right.getInfo().getRackKey());
  }

  /**
   * Returns the workers that may get the replicas of a file that {@code writer} creates. If it
   * needs several, no two share a failure domain, so the writer may use any of them. They are
   * outside the writer's rack if there are enough such workers, so any one replica spans two racks.
   */
  public List<WorkerAddress> chooseReplicaCandidates(WorkerSession writer) {
    return findReplicaCandidates(writer, chooseSuccessorIndex(writer));
  }

  /**
   * Like {@link #chooseReplicaCandidates(WorkerSession)}, but the adjacent tasks of a job prefer
   * the same workers. A scan of their files, and often its shuffle, then stays on one host. See
   * journal/worker-cpu.md.
   */
  public List<WorkerAddress> chooseReplicaCandidates(
      WorkerSession writer, long jobId, int taskIndex) {
    int workerCount = topology.get().getRing().size();
    if (countPartners(writer) < workerCount) {
      return chooseReplicaCandidates(writer);
    }
    long hash = Hashing.hashLong(Hashing.hashLong(jobId) + taskIndex / ADJACENT_TASK_COUNT);
    return findReplicaCandidates(writer, Math.floorMod(hash, Math.max(1, workerCount)));
  }

  private List<WorkerAddress> findReplicaCandidates(WorkerSession writer, int start) {
    Set<String> domains = new HashSet<>(Set.of(getFailureDomain(writer)));
    int copyCount = getTargetCopyCount();
    Predicate<WorkerSession> isEligible =
        worker ->
            copyCount > 2
                ? domains.add(getFailureDomain(worker))
                : !domains.contains(getFailureDomain(worker));
    List<WorkerSession> targets = new ArrayList<>();
    if (canSpanRacks()) {
      targets.addAll(
          findTargets(
              start,
              worker -> !isSameRack(writer, worker) && isEligible.test(worker),
              REPLICA_CANDIDATE_COUNT));
    }
    if (targets.size() < Math.max(1, copyCount - 1)) {
      targets.addAll(findTargets(start, isEligible, REPLICA_CANDIDATE_COUNT - targets.size()));
    }
    return targets.stream().map(target -> target.getInfo().address()).toList();
  }

  /** Returns up to {@code count} random workers with disk space. */
  public List<WorkerSession> chooseAnyTargets(int count) {
    return findTargets(
        random.nextInt(Math.max(1, topology.get().getRing().size())), _ -> true, count);
  }

  /** Chooses among the ring successors of {@code source}, to which it keeps connections. */
  public List<WorkerSession> chooseReplicaTargets(
      WorkerSession source, Set<String> excludedDomains, int count) {
    return findTargets(
        chooseSuccessorIndex(source),
        worker -> !excludedDomains.contains(getFailureDomain(worker)),
        count);
  }

  /** Like {@link #chooseReplicaTargets}, among the workers outside the rack {@code rackKey}. */
  public List<WorkerSession> chooseTargetsOutsideRack(
      WorkerSession source, String rackKey, int count) {
    return findTargets(
        chooseSuccessorIndex(source),
        worker -> !worker.getInfo().getRackKey().equals(rackKey),
        count);
  }

  /** Chooses workers that do not fail with {@code source}: in another rack, if one is up. */
  public List<WorkerSession> chooseIndependentTargets(WorkerSession source, int count) {
    return canSpanRacks()
        ? chooseTargetsOutsideRack(source, source.getInfo().getRackKey(), count)
        : chooseReplicaTargets(source, Set.of(getFailureDomain(source)), count);
  }

  private static long countPartners(WorkerSession source) {
    return Math.max(MIN_PARTNER_COUNT, source.getInfo().poolBytes() / POOL_BYTES_PER_PARTNER);
  }

  private int chooseSuccessorIndex(WorkerSession source) {
    int width = Math.clamp(countPartners(source), 1, Math.max(1, topology.get().getRing().size()));
    return topology.get().findRingIndex(source) + 1 + random.nextInt(width);
  }

  private List<WorkerSession> findTargets(
      int start, Predicate<WorkerSession> isEligible, int count) {
    List<WorkerSession> ring = topology.get().getRing();
    List<WorkerSession> targets = new ArrayList<>(count);
    for (int offset = 0; offset < ring.size() && targets.size() < count; offset++) {
      WorkerSession worker = ring.get((start + offset) % ring.size());
      if (WorkerRegistry.hasDiskSpace(worker) && isEligible.test(worker)) {
        targets.add(worker);
      }
    }
    return targets;
  }
}
