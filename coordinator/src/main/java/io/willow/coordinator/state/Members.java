package io.willow.coordinator.state;

import io.willow.rpc.control.WorkerInfo;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every node that has joined the cluster, whether or not it is reachable now. */
public final class Members {
  /** The latest process of a coordinator. {@code sessionId} is random for each process. */
  public record Coordinator(String id, long sessionId, long pid, String dataDirectory) {}

  record Snapshot(
      List<Coordinator> coordinators,
      List<WorkerInfo> workers,
      List<String> drainingWorkerIds,
      Map<String, Long> inventoryIncarnations) {}

  private final Map<String, Coordinator> coordinators = new TreeMap<>();
  private final Map<String, WorkerInfo> workers = new LinkedHashMap<>();
  private final Set<String> drainingWorkerIds = new LinkedHashSet<>();
  private final Map<String, Long> inventoryIncarnations = new TreeMap<>();

  /** Computed on demand and cleared by each membership change. */
  private @Nullable Topology topology;

  private record Topology(int workerCount, long domainCount, long hostCount) {}

  public Collection<Coordinator> getCoordinators() {
    return Collections.unmodifiableCollection(coordinators.values());
  }

  public @Nullable Coordinator findCoordinator(String id) {
    return coordinators.get(id);
  }

  public Collection<WorkerInfo> getWorkers() {
    return Collections.unmodifiableCollection(workers.values());
  }

  public @Nullable WorkerInfo findWorker(String id) {
    return workers.get(id);
  }

  public boolean isDraining(String workerId) {
    return drainingWorkerIds.contains(workerId);
  }

  /**
   * Returns the number of failure domains in which a file is synced before its commit. Workers that
   * are down count, so a failure never lowers the durability of later commits.
   */
  public int getCommitCopyCount() {
    return getTopology().domainCount() >= 2 ? 2 : 1;
  }

  /** Returns the number of failure domains to which repair brings each file. */
  public int getTargetCopyCount() {
    return getTopology().hostCount() >= 3 && getTopology().domainCount() >= 3
        ? 3
        : getCommitCopyCount();
  }

  /** Returns the number of workers that are not draining, whether or not they are up. */
  public int getActiveWorkerCount() {
    return getTopology().workerCount();
  }

  private Topology getTopology() {
    if (topology == null) {
      List<WorkerInfo> active =
          workers.values().stream().filter(worker -> !isDraining(worker.id())).toList();
      topology =
          new Topology(
              active.size(),
              active.stream().map(WorkerInfo::failureDomain).distinct().count(),
              active.stream().map(worker -> worker.address().host()).distinct().count());
    }
    return topology;
  }

  /** Returns whether the catalog reflects what this process of the worker found on its disk. */
  public boolean isInventoryConfirmed(WorkerInfo worker) {
    return Objects.equals(inventoryIncarnations.get(worker.id()), worker.incarnation());
  }

  void confirmInventory(String workerId, long incarnation) {
    inventoryIncarnations.put(workerId, incarnation);
  }

  void registerCoordinator(Coordinator coordinator) {
    coordinators.put(coordinator.id(), coordinator);
  }

  void registerWorker(WorkerInfo worker) {
    workers.put(worker.id(), worker);
    topology = null;
  }

  void setDraining(String workerId, boolean draining) {
    if (draining) {
      drainingWorkerIds.add(workerId);
    } else {
      drainingWorkerIds.remove(workerId);
    }
    topology = null;
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        List.copyOf(coordinators.values()),
        List.copyOf(workers.values()),
        List.copyOf(drainingWorkerIds),
        new TreeMap<>(inventoryIncarnations));
  }

  void restoreSnapshot(Snapshot snapshot) {
    coordinators.clear();
    workers.clear();
    drainingWorkerIds.clear();
    snapshot.coordinators().forEach(this::registerCoordinator);
    snapshot.workers().forEach(this::registerWorker);
    drainingWorkerIds.addAll(snapshot.drainingWorkerIds());
    inventoryIncarnations.clear();
    inventoryIncarnations.putAll(snapshot.inventoryIncarnations());
  }
}
