package io.willow.coordinator.simulation;

import io.willow.coordinator.ControlPlane;
import io.willow.coordinator.driver.preparation.Committer;
import io.willow.coordinator.driver.preparation.DriverLog;
import io.willow.coordinator.driver.preparation.JobPreparer;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.runtime.Offloader;
import io.willow.coordinator.runtime.ReplicatedLog;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.coordinator.state.BlobReader;
import io.willow.coordinator.state.DiskStore;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.LogEntry;
import io.willow.coordinator.state.Members;
import io.willow.coordinator.state.PendingCommit;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.SizingOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Runs the production {@link ControlPlane} as a replica of the {@link SimulatedConsensus}. */
final class SimulatedCoordinator extends SimulatedNode implements ReplicatedLog, JobPreparer {
  ControlPlane controlPlane;
  int remainingListingErrorCount;
  boolean hasPlannedQuery;
  boolean isCandidacyDeferred;
  private String believedLeaderId;
  private int appliedCount;

  SimulatedCoordinator(SimulatedCluster cluster, String id) {
    super(cluster, id);
  }

  @Override
  void onStart() {
    believedLeaderId = null;
    appliedCount = 0;
    isCandidacyDeferred = false;
    var environment =
        new ControlPlane.Environment(
            process,
            new Offloader(
                process,
                action -> process.schedule(20, action),
                cluster.lazyProposalMillis > 0 ? 0 : Long.MAX_VALUE),
            cluster.random.split(),
            this,
            BlobReader.NONE,
            DiskStore.Options.HEAP_ONLY,
            cluster.lazyProposalMillis,
            this,
            List.of(),
            new ControlPlane.Observer() {});
    controlPlane =
        new ControlPlane(
            new Members.Coordinator(
                id,
                cluster.random.nextLong(1, Long.MAX_VALUE),
                0,
                "",
                featureLevels,
                List.of(),
                "UTC",
                null),
            environment,
            cluster.unshardedJobCount,
            SizingOptions.DEFAULT,
            cluster.pushMergePolicy,
            DemandPredictor.DEFAULT);
    controlPlane.start();
    process.repeat(200, this::catchUp);
  }

  @Override
  public CompletableFuture<Boolean> recoverCommit(Job job, PendingCommit commit, DriverLog log) {
    return cluster.externalCatalog.recoverCommit(process, job.id());
  }

  @Override
  public CompletableFuture<PreparedJob> prepareJob(JobPreparer.Request request) {
    if (remainingListingErrorCount > 0) {
      remainingListingErrorCount--;
      return CompletableFuture.failedFuture(
          new UncheckedIOException(new IOException("Stale file handle")));
    }
    hasPlannedQuery |= request.job().spec().target() == null;
    Committer committer = cluster.externalCatalog.createCommitter(process, request.job().id());
    return CompletableFuture.supplyAsync(
        () ->
            cluster.planner == null
                ? ModelJobs.prepareJob(request, committer, cluster.sourceStore)
                : cluster.planner.apply(request.job()),
        action -> process.schedule(cluster.drawDelayMillis(), action));
  }

  /** Without contact with the leader, both the state and the belief about the leader go stale. */
  void catchUp() {
    SimulatedConsensus consensus = cluster.consensus;
    SimulatedCoordinator leader = consensus.leader;
    if (leader == null || !canCall(leader) || !consensus.receivesLog(this)) {
      return;
    }
    try {
      applyLog(consensus, leader);
    } catch (UnsupportedOperationException laterLevel) {
      if (!String.valueOf(laterLevel.getMessage()).contains("has activated feature level")) {
        throw laterLevel;
      }
      // The process halts, and the operator starts the later release.
      cluster.rejectedStartCount++;
      featureLevels = MembershipScenario.NEXT_LEVELS;
      crash(2_000);
    }
  }

  boolean isCaughtUp() {
    return cluster.consensus.entries.size() - appliedCount <= 4;
  }

  private void applyLog(SimulatedConsensus consensus, SimulatedCoordinator leader) {
    if (appliedCount < consensus.snapshotEntryCount && cluster.random.nextBoolean()) {
      appliedCount = consensus.snapshotEntryCount;
      controlPlane.restoreSnapshot(StateCodec.SNAPSHOT.decode(consensus.snapshot));
    }
    while (appliedCount < consensus.entries.size()) {
      controlPlane.applyEntry(consensus.entries.get(appliedCount++));
    }
    if (!leader.id.equals(believedLeaderId)) {
      believedLeaderId = leader.id;
      controlPlane.onLeaderChanged();
    }
  }

  @Override
  public void append(LogEntry entry) {
    cluster.consensus.append(this, entry);
  }

  @Override
  public String getLeaderId() {
    return believedLeaderId;
  }

  @Override
  public boolean isResponsive(String coordinatorId) {
    return cluster.coordinators.stream()
        .anyMatch(
            other ->
                other.id.equals(coordinatorId)
                    && canCall(other)
                    && cluster.consensus.receivesLog(other));
  }

  @Override
  public void deferCandidacy(boolean isDeferred) {
    isCandidacyDeferred = isDeferred;
  }

  @Override
  public Set<String> findVoterIds() {
    return cluster.consensus.findVoterIds(this);
  }

  @Override
  public void changeVoters(Set<String> currentIds, Set<String> newIds) {
    cluster.consensus.changeVoters(this, currentIds, newIds);
  }

  @Override
  public void transferLeadership(String successorId) {
    if (equals(cluster.consensus.leader)) {
      cluster.coordinators.stream()
          .filter(
              other ->
                  other.id.equals(successorId)
                      && canCall(other)
                      && cluster.consensus.isVoter(other))
          .forEach(successor -> cluster.consensus.leader = successor);
    }
  }
}
