package io.willow.coordinator.leader;

import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Members;
import java.util.function.Predicate;

/** On the leader, activates the highest feature level of this release once every node has it. */
public final class FeatureLevelActivator {
  private final int highestLevel;
  private final Members members;
  private final Predicate<String> isWorkerAvailable;
  private final Proposer proposer;
  private boolean isProposing;

  public FeatureLevelActivator(
      int highestLevel, Members members, Predicate<String> isWorkerAvailable, Proposer proposer) {
    this.highestLevel = highestLevel;
    this.members = members;
    this.isWorkerAvailable = isWorkerAvailable;
    this.proposer = proposer;
  }

  public void onTick() {
    // The command ignores draining workers, but one that is up may still have files to hand over.
    if (!isProposing
        && members.canActivateLevel(highestLevel)
        && members.getWorkers().stream()
            .allMatch(
                worker ->
                    worker.supportsLevel(highestLevel) || !isWorkerAvailable.test(worker.id()))) {
      isProposing = true;
      proposer.propose(new Command.ActivateFeatureLevel(highestLevel), () -> isProposing = false);
    }
  }
}
