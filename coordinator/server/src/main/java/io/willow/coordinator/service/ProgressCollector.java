package io.willow.coordinator.service;

import io.willow.coordinator.driver.DriverManager;
import io.willow.coordinator.driver.JobProgress;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.peer.PeerNetwork;
import io.willow.coordinator.peer.PeerReply;
import io.willow.coordinator.peer.PeerRequest;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.state.ClusterState;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Gathers what the drivers on all coordinators know of their jobs. */
final class ProgressCollector {
  private static final int MIN_SHARED_JOB_COUNT = 64;

  private final SharedResults<PeerRequest, Map<Long, JobProgress>> sharedProgress =
      new SharedResults<>(MIN_SHARED_JOB_COUNT);
  private final EventLoopClient access;
  private final ClusterState state;
  private final WorkerRegistry workers;
  private final DriverManager drivers;
  private final PeerNetwork peers;

  ProgressCollector(
      EventLoopClient access,
      ClusterState state,
      WorkerRegistry workers,
      DriverManager drivers,
      PeerNetwork peers) {
    this.state = state;
    this.workers = workers;
    this.drivers = drivers;
    this.access = access;
    this.peers = peers;
  }

  /**
   * Returns the progress, without stages, of every running job whose coordinator answers. With
   * thousands of them it is up to about a second old, since each may have a client that polls.
   */
  LiveStatus collectStatus() {
    int jobCount = access.callOnLoop(state.getJobs()::getRunningJobCount);
    PeerRequest request = new PeerRequest.ListProgress();
    return createStatus(
        sharedProgress.getResult(request, jobCount, () -> listProgress(request, jobCount)));
  }

  private Map<Long, JobProgress> listProgress(PeerRequest request, int runningJobCount) {
    Map<Long, JobProgress> progress = new HashMap<>();
    access.callOnLoop(() -> drivers.listProgress()).forEach(job -> progress.put(job.jobId(), job));
    if (runningJobCount > progress.size()) {
      requestProgress(request).forEach(job -> progress.putIfAbsent(job.jobId(), job));
    }
    return progress;
  }

  LiveStatus createStatus(Map<Long, JobProgress> progress) {
    return new LiveStatus(
        System.currentTimeMillis(), access.callOnLoop(workers::getCapacity), progress);
  }

  /** Returns the progress, with stages, of a job that runs or has just ended. */
  Optional<JobProgress> findProgress(long jobId) {
    return access
        .callOnLoop(() -> Optional.ofNullable(drivers.findProgress(jobId)))
        .or(() -> requestProgress(new PeerRequest.GetProgress(jobId)).findFirst());
  }

  private Stream<JobProgress> requestProgress(PeerRequest request) {
    return peers.broadcastRequest(request, PeerReply.Progress.class).stream()
        .flatMap(reply -> reply.jobs().stream());
  }
}
