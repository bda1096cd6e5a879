package io.willow.coordinator.leader;

import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Members;
import io.willow.rpc.control.WorkerInfo;
import java.util.List;

/** On the leader, activates the highest feature level of this release once every node has it. */
public final class FeatureLevelActivator {
  /** Exceeds the time for which the session of a dead process stays available. */
  private static final int TICKS_PER_REGISTRATION_CHECK = 80;

  private final int highestLevel;
  private final Members members;
  private final WorkerRegistry workers;
  private final Proposer proposer;
  private boolean isProposing;
  private int tickCount;
  private List<WorkerInfo> unregisteredWorkers = List.of();

  public FeatureLevelActivator(
      int highestLevel, Members members, WorkerRegistry workers, Proposer proposer) {
    this.highestLevel = highestLevel;
    this.members = members;
    this.workers = workers;
    this.proposer = proposer;
  }

  public void onTick() {
    if (members.getFeatureLevel() < highestLevel
        && ++tickCount % TICKS_PER_REGISTRATION_CHECK == 0) {
      renewRegistrations();
    }
    activateIfSupported();
  }

  public void activateIfSupported() {
    // The command ignores draining workers, but one that is up may still have files to hand over.
    if (!isProposing
        && members.canActivateLevel(highestLevel)
        && members.getWorkers().stream()
            .allMatch(
                worker ->
                    worker.supportsLevel(highestLevel) || !workers.isAvailable(worker.id()))) {
      isProposing = true;
      proposer.propose(new Command.ActivateFeatureLevel(highestLevel), () -> isProposing = false);
    }
  }

  /**
   * A delayed entry of another coordinator can bring back a worker's earlier process and release.
   */
  private void renewRegistrations() {
    List<WorkerInfo> previous = unregisteredWorkers;
    unregisteredWorkers =
        workers.listAvailable().stream()
            .map(WorkerSession::getInfo)
            .filter(info -> !info.equals(members.findWorker(info.id())))
            .toList();
    unregisteredWorkers.stream()
        .filter(previous::contains)
        .forEach(info -> proposer.propose(new Command.RegisterWorker(info)));
  }
}
