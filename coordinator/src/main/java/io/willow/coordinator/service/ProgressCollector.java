package io.willow.coordinator.service;

import io.willow.coordinator.driver.JobProgress;
import io.willow.coordinator.peer.PeerNetwork;
import io.willow.coordinator.peer.PeerReply;
import io.willow.coordinator.peer.PeerRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Gathers what the drivers on all coordinators know of their jobs. */
final class ProgressCollector {
  private final ControlAccess access;
  private final PeerNetwork peers;

  ProgressCollector(ControlAccess access, PeerNetwork peers) {
    this.access = access;
    this.peers = peers;
  }

  /** Returns the progress, without stages, of every running job whose coordinator answers. */
  LiveStatus collectStatus() {
    Map<Long, JobProgress> progress = new HashMap<>();
    access
        .call(control -> control.getDrivers().listProgress())
        .forEach(job -> progress.put(job.jobId(), job));
    if (access.call(control -> control.getState().getJobs().getRunningJobCount())
        > progress.size()) {
      requestProgress(new PeerRequest.ListProgress())
          .forEach(job -> progress.putIfAbsent(job.jobId(), job));
    }
    return createStatus(progress);
  }

  LiveStatus createStatus(Map<Long, JobProgress> progress) {
    return access.call(
        control ->
            LiveStatus.of(
                System.currentTimeMillis(),
                control.getContext().workers(),
                control.getState().getJobs(),
                progress));
  }

  /** Returns the progress, with stages, of a job that runs or has just ended. */
  Optional<JobProgress> findProgress(long jobId) {
    return access
        .call(control -> Optional.ofNullable(control.getDrivers().findProgress(jobId)))
        .or(() -> requestProgress(new PeerRequest.GetProgress(jobId)).findFirst());
  }

  private Stream<JobProgress> requestProgress(PeerRequest request) {
    return peers.broadcastRequest(request, PeerReply.Progress.class).stream()
        .flatMap(reply -> reply.jobs().stream());
  }
}
