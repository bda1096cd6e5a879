package io.willow.coordinator.membership;

import io.willow.rpc.control.WorkerInfo;
import io.willow.scheduler.ClusterCapacity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * Two arrangements of the active workers that keep the peers of each worker few, and so its
 * connections reusable. Both follow from the replicated members, so coordinators agree on them and
 * a failure does not rearrange them.
 *
 * <ul>
 *   <li><em>Groups</em> have enough cores for a small job, on as few hosts and racks as possible.
 *   <li>The <em>ring</em> is a pseudorandom order. A worker's successors hold its files' replicas.
 * </ul>
 */
public final class WorkerTopology {
  /** On a single host, groups save only connections, and each would cache the same input. */
  private static final int MIN_WORKERS_TO_DIVIDE_HOST = 8;

  private static final Comparator<WorkerInfo> HOST_ORDER =
      Comparator.<WorkerInfo, String>comparing(
              worker -> Objects.requireNonNullElse(worker.rack(), ""))
          .thenComparing(worker -> worker.address().host())
          .thenComparing(WorkerInfo::id);

  private static final Comparator<WorkerSession> RING_ORDER =
      Comparator.<WorkerSession>comparingLong(
              worker -> new SplittableRandom(worker.getId().hashCode()).nextLong())
          .thenComparing(WorkerSession::getId);

  private final List<WorkerSession> ring;
  private final Map<String, Integer> groupIndexes = new HashMap<>();
  private final List<List<WorkerSession>> groups = new ArrayList<>();
  private final Map<String, List<WorkerSession>> workersByHost;
  private final Map<String, List<WorkerSession>> workersByRackKey;
  private final ClusterCapacity capacity;
  private final ClusterCapacity memberCapacity;
  private final int processorCount;

  WorkerTopology(Collection<WorkerInfo> members, List<WorkerSession> activeWorkers) {
    ring = activeWorkers.stream().sorted(RING_ORDER).toList();
    workersByHost =
        ring.stream()
            .collect(
                Collectors.groupingBy(
                    worker -> worker.getInfo().address().host().toLowerCase(Locale.ROOT)));
    workersByRackKey =
        ring.stream().collect(Collectors.groupingBy(worker -> worker.getInfo().getRackKey()));
    capacity =
        new ClusterCapacity(
            ring.size(),
            ring.stream().mapToInt(worker -> worker.getInfo().cores()).sum(),
            ring.stream().mapToLong(worker -> worker.getInfo().poolBytes()).sum());
    memberCapacity =
        new ClusterCapacity(
            members.size(),
            members.stream().mapToInt(WorkerInfo::cores).sum(),
            members.stream().mapToLong(WorkerInfo::poolBytes).sum());
    processorCount =
        workersByHost.values().stream().mapToInt(WorkerTopology::countProcessors).sum();
    assignGroups(members);
    ring.forEach(worker -> getGroup(worker.getId()).add(worker));
  }

  private static int countProcessors(List<WorkerSession> hostWorkers) {
    return Math.min(
        hostWorkers.stream().mapToInt(worker -> worker.getInfo().cores()).sum(),
        hostWorkers.stream().mapToInt(worker -> worker.hostProcessorCount).min().orElseThrow());
  }

  /** Returns the active workers' cores, but for each host at most its processors. */
  public int getProcessorCount() {
    return processorCount;
  }

  /** Includes the workers that are down or suspected, most of which return within seconds. */
  public ClusterCapacity getMemberCapacity() {
    return memberCapacity;
  }

  private void assignGroups(Collection<WorkerInfo> members) {
    int remainingCores = members.stream().mapToInt(WorkerInfo::cores).sum();
    int groupCores = 0;
    boolean isDivided =
        members.size() >= MIN_WORKERS_TO_DIVIDE_HOST
            || members.stream().map(member -> member.address().host()).distinct().count() > 1;
    groups.add(new ArrayList<>());
    for (WorkerInfo member : members.stream().sorted(HOST_ORDER).toList()) {
      if (isDivided && Math.min(groupCores, remainingCores) >= ClusterCapacity.MIN_JOB_CORES) {
        groups.add(new ArrayList<>());
        groupCores = 0;
      }
      groupIndexes.put(member.id(), groups.size() - 1);
      groupCores += member.cores();
      remainingCores -= member.cores();
    }
  }

  ClusterCapacity getCapacity() {
    return capacity;
  }

  public List<WorkerSession> getRing() {
    return ring;
  }

  /** Returns the index that {@code worker} has in the ring, or would have if it were active. */
  int findRingIndex(WorkerSession worker) {
    int index = Collections.binarySearch(ring, worker, RING_ORDER);
    return index >= 0 ? index : ~index;
  }

  /** Returns the active workers whose address has {@code host}, which is in lower case. */
  public List<WorkerSession> getHostWorkers(String host) {
    return workersByHost.getOrDefault(host, List.of());
  }

  public int getHostCount() {
    return workersByHost.size();
  }

  /** Returns the active workers by {@link WorkerInfo#getRackKey}. */
  public Map<String, List<WorkerSession>> getRacks() {
    return workersByRackKey;
  }

  public int getGroupCount() {
    return groups.size();
  }

  /** A worker whose registration is not yet in the log belongs to the first group. */
  public int getGroupIndex(String workerId) {
    return groupIndexes.getOrDefault(workerId, 0);
  }

  /** Returns the active workers in the group of {@code workerId}. */
  public List<WorkerSession> getGroup(String workerId) {
    return groups.get(getGroupIndex(workerId));
  }
}
