package io.willow.coordinator.state;

import io.willow.columnar.Since;
import io.willow.rpc.CoordinatorMember;
import io.willow.rpc.CoordinatorMember.Phase;
import io.willow.rpc.CoordinatorSet;
import io.willow.rpc.codec.FeatureLevels;
import io.willow.rpc.control.CatalogHistory;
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
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every node that has joined the cluster, whether or not it is reachable now. */
public final class Members {
  /**
   * The latest process of a coordinator.
   *
   * @param sessionId random for each process
   * @param featureLevels null in a record of level 7 or lower
   * @param catalogNames the external catalogs for which the process has settings
   * @param timeZone the zone that the process proposes for {@link Members#findTimeZone}
   * @param rack null if the operator has named none
   */
  public record Coordinator(
      String id,
      long sessionId,
      long pid,
      String dataDirectory,
      @Since(8) @Nullable FeatureLevels featureLevels,
      @Since(8) List<String> catalogNames,
      @Since(8) @Nullable String timeZone,
      @Since(8) @Nullable String rack) {
    /** Describes a process of this release without external catalogs. */
    public Coordinator(String id, long sessionId, long pid, String dataDirectory) {
      this(id, sessionId, pid, dataDirectory, FeatureLevels.SUPPORTED, List.of(), "UTC", null);
    }

    boolean supportsLevel(int level) {
      return featureLevels != null && featureLevels.contains(level);
    }
  }

  /**
   * How many files of a one-host cluster had all their copies on one disk.
   *
   * @param fingerprint of the workers and disks for which the count holds
   */
  public record DiskCheck(long fingerprint, long colocatedFileCount) {
    public static final DiskCheck NONE = new DiskCheck(0, 0);
  }

  public record Snapshot(
      List<Coordinator> coordinators,
      List<WorkerInfo> workers,
      List<String> drainingWorkerIds,
      Map<String, Long> inventoryIncarnations,
      List<CatalogHistory.Epoch> epochs,
      DiskCheck diskCheck,
      @Since(8) int featureLevel,
      @Since(8) List<String> catalogNames,
      @Since(8) @Nullable String timeZone,
      @Since(8) List<CoordinatorMember> coordinatorChanges) {}

  private final Map<String, Coordinator> coordinators = new TreeMap<>();
  private final Map<String, WorkerInfo> workers = new LinkedHashMap<>();
  private final Set<String> drainingWorkerIds = new LinkedHashSet<>();
  private final Map<String, Long> inventoryIncarnations = new TreeMap<>();

  private volatile List<CatalogHistory.Epoch> epochs = List.of();
  private CoordinatorSet coordinatorChanges = CoordinatorSet.EMPTY;
  private DiskCheck diskCheck = DiskCheck.NONE;
  private int featureLevel = FeatureLevels.SUPPORTED.min();
  private @Nullable String timeZone;

  /** Copied on each write, because planner threads read it. */
  private volatile Set<String> catalogNames = Set.of();

  /** Computed on demand and cleared by each membership change. */
  private @Nullable Topology topology;

  private long changeCount;

  private record Topology(int workerCount, long hostCount, boolean hasSeveralRacks) {
    static Topology of(Stream<WorkerInfo> workerStream) {
      List<WorkerInfo> workers = workerStream.toList();
      return new Topology(
          workers.size(),
          workers.stream().map(worker -> worker.address().host()).distinct().count(),
          workers.stream().anyMatch(worker -> worker.rack() != null)
              && workers.stream().map(WorkerInfo::getRackKey).distinct().count() > 1);
    }
  }

  public Collection<Coordinator> getCoordinators() {
    return Collections.unmodifiableCollection(coordinators.values());
  }

  public @Nullable Coordinator findCoordinator(String id) {
    return coordinators.get(id);
  }

  /** Returns the coordinators that were added or removed since the cluster was created. */
  public CoordinatorSet getCoordinatorChanges() {
    return coordinatorChanges;
  }

  /** Returns false for a coordinator that is joining, leaving or removed. */
  public boolean isVoting(String coordinatorId) {
    return !(coordinatorChanges.findMember(coordinatorId) instanceof CoordinatorMember member)
        || member.phase() == Phase.VOTING;
  }

  /** Returns why {@code member} cannot enter its phase, or null. */
  public @Nullable String findPhaseRejection(CoordinatorMember member) {
    Stream<String> joiningIds =
        coordinatorChanges.listMembers(Phase.JOINING).stream().map(CoordinatorMember::id);
    return switch (member.phase()) {
      case JOINING ->
          joiningIds
              .filter(id -> !id.equals(member.id()))
              .findAny()
              .map(id -> id + " is still joining. Let it finish, or remove it")
              .orElse(null);
      case LEAVING ->
          coordinators.keySet().stream().anyMatch(id -> !id.equals(member.id()) && isVoting(id))
              ? null
              : "no other coordinator would remain";
      case VOTING, REMOVED -> null;
    };
  }

  void setCoordinatorPhase(CoordinatorMember member) {
    if (findPhaseRejection(member) == null) {
      coordinatorChanges = coordinatorChanges.merge(List.of(member));
      coordinators.keySet().removeIf(id -> coordinatorChanges.hasPhase(id, Phase.REMOVED));
    }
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

  /** Returns a local number that grows whenever a worker registers, drains or stops draining. */
  public long getChangeCount() {
    return changeCount;
  }

  public boolean isSingleHost() {
    return getTopology().hostCount() <= 1;
  }

  /**
   * Returns whether the workers that are not draining, up or down, are in several racks. If none
   * names its rack, the rules for hosts suffice.
   */
  public boolean hasSeveralRacks() {
    return getTopology().hasSeveralRacks();
  }

  /** Returns why files would survive fewer failures without the worker, or null. */
  public @Nullable String findDrainRejection(String workerId) {
    Topology remaining =
        Topology.of(streamActiveWorkers().filter(worker -> !worker.id().equals(workerId)));
    if (remaining.hostCount() == 1 && !isSingleHost()) {
      return "all copies of each file would be on one host";
    }
    if (hasSeveralRacks()
        && streamActiveWorkers()
                .filter(worker -> !worker.id().equals(workerId))
                .map(WorkerInfo::getRackKey)
                .distinct()
                .count()
            == 1) {
      return "all copies of each file would be in one rack";
    }
    return remaining.workerCount() == 1 && getActiveWorkerCount() > 1
        ? "each file would have only one copy"
        : null;
  }

  /** Returns the number of hosts with a worker that is not draining, whether or not it is up. */
  public long getActiveHostCount() {
    return getTopology().hostCount();
  }

  /** Returns the number of workers that are not draining, whether or not they are up. */
  public int getActiveWorkerCount() {
    return getTopology().workerCount();
  }

  private Topology getTopology() {
    if (topology == null) {
      topology = Topology.of(streamActiveWorkers());
    }
    return topology;
  }

  private Stream<WorkerInfo> streamActiveWorkers() {
    return workers.values().stream().filter(worker -> !isDraining(worker.id()));
  }

  /** Returns the level at which entries and snapshots are written. It never falls. */
  public int getFeatureLevel() {
    return featureLevel;
  }

  /**
   * Returns whether {@code level} is new, and the latest process of every node supports it. Nodes
   * that are down count, but not draining workers, which may never return.
   */
  public boolean canActivateLevel(int level) {
    return level > featureLevel
        && coordinatorChanges.listPresent().stream()
            .allMatch(member -> coordinators.containsKey(member.id()))
        && coordinators.values().stream().allMatch(node -> node.supportsLevel(level))
        && streamActiveWorkers().allMatch(node -> node.supportsLevel(level));
  }

  void activateLevel(int level) {
    featureLevel = level;
  }

  /**
   * Returns the external catalogs that any coordinator has had, except forgotten ones. Thread-safe.
   */
  public Set<String> getCatalogNames() {
    return catalogNames;
  }

  /** Returns the ids of the coordinators whose latest process has the catalog {@code name}. */
  public List<String> listCoordinatorsOfCatalog(String name) {
    return coordinators.values().stream()
        .filter(coordinator -> coordinator.catalogNames().contains(name))
        .map(Coordinator::id)
        .toList();
  }

  void forgetCatalog(String name) {
    if (listCoordinatorsOfCatalog(name).isEmpty()) {
      setCatalogNames(catalogNames.stream().filter(other -> !other.equals(name)));
    }
  }

  void addCatalogNames(List<String> names) {
    setCatalogNames(Stream.concat(catalogNames.stream(), names.stream()));
  }

  private void setCatalogNames(Stream<String> names) {
    catalogNames = Collections.unmodifiableSet(new TreeSet<>(names.toList()));
  }

  /**
   * Returns the zone of ORC timestamps: that of the first coordinator that had one, until the
   * latest processes of all coordinators agree on another.
   */
  public @Nullable String findTimeZone() {
    return timeZone;
  }

  /** For a backup, whose restore compares the zone with its own cluster's. */
  void setTimeZone(@Nullable String timeZone) {
    this.timeZone = timeZone;
  }

  List<CatalogHistory.Epoch> getEpochs() {
    return epochs;
  }

  /** Thread-safe. */
  public RestoreEpochs getRestoreEpochs() {
    return new RestoreEpochs(epochs);
  }

  void addEpoch(CatalogHistory.Epoch epoch) {
    epochs = Stream.concat(epochs.stream(), Stream.of(epoch)).toList();
  }

  public DiskCheck getDiskCheck() {
    return diskCheck;
  }

  void setDiskCheck(DiskCheck check) {
    diskCheck = check;
  }

  /** Returns whether the catalog reflects what the worker listed in {@code diskIncarnation}. */
  public boolean isInventoryConfirmed(String workerId, long diskIncarnation) {
    return Objects.equals(inventoryIncarnations.get(workerId), diskIncarnation);
  }

  void confirmInventory(String workerId, long incarnation) {
    inventoryIncarnations.put(workerId, incarnation);
  }

  void registerCoordinator(Coordinator coordinator) {
    if (coordinatorChanges.hasPhase(coordinator.id(), Phase.REMOVED)) {
      return;
    }
    coordinators.put(coordinator.id(), coordinator);
    addCatalogNames(coordinator.catalogNames());
    if (coordinator.timeZone() instanceof String zone
        && (timeZone == null
            || coordinators.values().stream().allMatch(other -> zone.equals(other.timeZone())))) {
      timeZone = zone;
    }
  }

  void registerWorker(WorkerInfo worker) {
    workers.put(worker.id(), worker);
    topology = null;
    changeCount++;
  }

  void setDraining(String workerId, boolean draining) {
    if (draining) {
      drainingWorkerIds.add(workerId);
    } else {
      drainingWorkerIds.remove(workerId);
    }
    topology = null;
    changeCount++;
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        List.copyOf(coordinators.values()),
        List.copyOf(workers.values()),
        List.copyOf(drainingWorkerIds),
        new TreeMap<>(inventoryIncarnations),
        epochs,
        diskCheck,
        featureLevel,
        List.copyOf(catalogNames),
        timeZone,
        coordinatorChanges.members());
  }

  void restoreSnapshot(Snapshot snapshot) {
    coordinatorChanges = new CoordinatorSet(snapshot.coordinatorChanges());
    coordinators.clear();
    workers.clear();
    drainingWorkerIds.clear();
    snapshot.coordinators().forEach(this::registerCoordinator);
    snapshot.workers().forEach(this::registerWorker);
    drainingWorkerIds.addAll(snapshot.drainingWorkerIds());
    inventoryIncarnations.clear();
    inventoryIncarnations.putAll(snapshot.inventoryIncarnations());
    epochs = snapshot.epochs();
    diskCheck = snapshot.diskCheck();
    featureLevel = Math.max(snapshot.featureLevel(), FeatureLevels.SUPPORTED.min());
    setCatalogNames(snapshot.catalogNames().stream());
    timeZone = snapshot.timeZone();
  }
}
