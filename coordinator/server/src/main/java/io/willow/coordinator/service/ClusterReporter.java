package io.willow.coordinator.service;

import io.willow.api.ClusterStatus;
import io.willow.api.DiskStatus;
import io.willow.api.NodeStatus;
import io.willow.api.WorkerLoad;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.peer.PeerNetwork;
import io.willow.coordinator.peer.PeerReply;
import io.willow.coordinator.peer.PeerRequest;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Members;
import io.willow.rpc.CoordinatorAddress;
import io.willow.rpc.CoordinatorMember;
import io.willow.rpc.CoordinatorMember.Phase;
import io.willow.rpc.KnownCoordinators;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports the state of every node as this coordinator sees it. */
public final class ClusterReporter {
  private static final String FAILED_DISK_REASON =
      "Its drain waits, because its failed disk may hold files that lack copies. Repair the disk, or"
          + " drop the tables that lack files and cancel the jobs that read them";

  /** Even with one file in each manifest, counting these takes about 20 ms of the loop. */
  private static final long MAX_AWAITED_CENSUS_FILES = 5_000;

  private final CensusRunner censusRunner;
  private final EventLoopClient access;
  private final ClusterState state;
  private final WorkerRegistry workers;
  private final PeerNetwork peers;
  private final KnownCoordinators coordinators;
  private final Supplier<PeerReply.Readiness> localReadiness;

  public ClusterReporter(
      EventLoopClient access,
      ClusterState state,
      WorkerRegistry workers,
      PeerNetwork peers,
      KnownCoordinators coordinators,
      Supplier<PeerReply.Readiness> localReadiness) {
    this.state = state;
    this.workers = workers;
    this.access = access;
    this.peers = peers;
    this.coordinators = coordinators;
    this.localReadiness = localReadiness;
    censusRunner =
        new CensusRunner(
            () -> CensusRunner.takeCensus(access, state, workers), Duration.ofSeconds(1));
  }

  /** Returns the replies of the coordinators that answer promptly, by id. */
  Map<String, PeerReply.Readiness> collectReadiness() {
    Map<String, PeerReply.Readiness> replies = new HashMap<>();
    peers
        .broadcastRequest(new PeerRequest.CheckReady(), PeerReply.Readiness.class)
        .forEach(reply -> replies.put(reply.coordinatorId(), reply));
    PeerReply.Readiness own = localReadiness.get();
    replies.put(own.coordinatorId(), own);
    return replies;
  }

  /** Answers even without a quorum, because that is when an operator needs it most. */
  ClusterStatus getClusterStatus() {
    Map<String, PeerReply.Readiness> replies = collectReadiness();
    boolean hasLeader = access.callOnLoop(access::findLeaderId) != null;
    Optional<CensusRunner.Census> recent =
        access.callOnLoop(state.getCatalog().getBlocks()::getFileCount) <= MAX_AWAITED_CENSUS_FILES
            ? Optional.of(CensusRunner.takeCensus(access, state, workers))
            : censusRunner.findRecentCensus(
                access.callOnLoop(() -> CensusRunner.getConditions(state, workers)));
    Set<String> drainingIds = recent.map(CensusRunner.Census::idleDrainingIds).orElse(Set.of());
    UnderReplicatedFiles census =
        recent.map(CensusRunner.Census::files).orElseGet(UnderReplicatedFiles::new);
    Long underReplicatedCount = hasLeader && recent.isPresent() ? census.getBlockCount() : null;
    return access.callOnLoop(
        () -> {
          List<NodeStatus> nodes = new ArrayList<>();
          coordinators
              .get()
              .listPresent()
              .forEach(member -> nodes.add(describeCoordinator(member, replies.get(member.id()))));
          Map<String, WorkerInfo> known = new HashMap<>();
          workers
              .getRefusals()
              .forEach(refusal -> known.put(refusal.worker().id(), refusal.worker()));
          state.getMembers().getWorkers().forEach(worker -> known.put(worker.id(), worker));
          known.values().stream()
              .sorted(
                  Comparator.<WorkerInfo>comparingInt(worker -> worker.id().length())
                      .thenComparing(WorkerInfo::id))
              .forEach(
                  worker ->
                      nodes.add(
                          describeWorker(
                              worker,
                              drainingIds.contains(worker.id())
                                  && !census.hasBlockOnWorker(state, worker.id()),
                              census)));
          return new ClusterStatus(
              nodes,
              underReplicatedCount,
              underReplicatedCount != null && state.getMembers().hasSeveralRacks()
                  ? census.getSingleRackCount()
                  : null);
        });
  }

  private NodeStatus describeCoordinator(
      CoordinatorMember member, PeerReply.@Nullable Readiness readiness) {
    CoordinatorAddress address = member.address();
    String leaderId = access.findLeaderId();
    Members.Coordinator process = state.getMembers().findCoordinator(address.id());
    String waitReason = readiness == null ? null : readiness.waitReason();
    boolean isUp = readiness != null && waitReason == null && member.phase() != Phase.JOINING;
    if (member.phase() == Phase.JOINING) {
      waitReason = "It is joining, and votes once it runs and has copied the log";
    } else if (member.phase() == Phase.LEAVING) {
      waitReason = "It is leaving, which needs a majority of the remaining coordinators";
    }
    return new NodeStatus(
            address.id(),
            NodeStatus.Role.COORDINATOR,
            toState(isUp),
            isUp && address.id().equals(leaderId),
            address.host(),
            process == null ? 0 : process.pid(),
            process == null ? "" : process.dataDirectory(),
            coordinators.formatUrl(address),
            null,
            waitReason)
        .withRack(process == null ? null : process.rack());
  }

  private NodeStatus describeWorker(
      WorkerInfo registered, boolean areBlocksCopied, UnderReplicatedFiles census) {
    WorkerSession session = workers.findAvailable(registered.id());
    WorkerInfo info = session == null ? registered : session.getInfo();
    WorkerEvent.Heartbeat heartbeat = session == null ? null : session.getHeartbeat();
    return new NodeStatus(
            info.id(),
            NodeStatus.Role.WORKER,
            toState(session != null),
            false,
            info.address().host(),
            info.pid(),
            info.dataDirectory(),
            "tcp://" + info.address().host() + ":" + info.address().port(),
            heartbeat == null ? null : describeLoad(info, heartbeat, areBlocksCopied),
            workers.getRefusals().stream()
                .filter(refusal -> refusal.worker().id().equals(info.id()))
                .map(refusal -> NodeStatus.formatRefusal(refusal.worker().pid()) + refusal.reason())
                .reduce((first, second) -> first + ". " + second)
                .orElse(session == null ? null : findWaitReason(session, census)))
        .withRack(info.rack());
  }

  private @Nullable String findWaitReason(WorkerSession worker, UnderReplicatedFiles census) {
    return findDrainWaitReason(worker, census) instanceof String reason
        ? reason
        : workers.findSuspensionReason(worker);
  }

  private @Nullable String findDrainWaitReason(WorkerSession worker, UnderReplicatedFiles census) {
    if (census.needsFailedDisk(worker)) {
      return FAILED_DISK_REASON;
    }
    if (!state.getMembers().isDraining(worker.getId())
        || !census.hasBlockOnWorker(state, worker.getId())) {
      return null;
    }
    List<String> fullIds = workers.listWorkersWithoutDiskSpace();
    return fullIds.isEmpty()
        ? null
        : "Its files cannot be copied to "
            + String.join(", ", fullIds)
            + " for lack of disk space. If the drain does not end, add space or undrain it";
  }

  private WorkerLoad describeLoad(
      WorkerInfo info, WorkerEvent.Heartbeat heartbeat, boolean areBlocksCopied) {
    var memory = heartbeat.memory();
    var tasks = memory.tasks();
    boolean isDraining = state.getMembers().isDraining(info.id());

    boolean isDrained = isDraining && !heartbeat.hasTaskState() && areBlocksCopied;
    return new WorkerLoad(
        info.cores(),
        info.poolBytes(),
        memory.grants().budgetBytes(),
        memory.grants().grantedBytes(),
        tasks.admittedCount() - tasks.pausedCount(),
        tasks.queuedCount(),
        tasks.pausedCount(),
        memory.spill().spilledBytes(),
        tasks.pauseCount(),
        tasks.watchdogReportCount(),
        memory.pages().liveCount(),
        memory.spill().usedBytes(),
        memory.grants().revocationCount(),
        memory.latencies().safePoint().p99Nanos() / 1000,
        memory.latencies().firstFreedBytes().p99Nanos() / 1000,
        tasks.admissionCount(),
        tasks.killCount(),
        memory.spill().writtenBytes(),
        memory.spill().readBytes(),
        memory.spill().readCount(),
        memory.spill().readBytes() / Math.max(1, memory.spill().readCount()),
        isDraining,
        isDrained,
        heartbeat.disks().stream()
            .map(
                disk ->
                    new DiskStatus(
                        disk.directory(),
                        disk.isUsable(),
                        disk.freeBytes(),
                        disk.faultCount(),
                        disk.lastFault()))
            .toList());
  }

  private static NodeStatus.State toState(boolean isUp) {
    return isUp ? NodeStatus.State.UP : NodeStatus.State.DOWN;
  }
}
