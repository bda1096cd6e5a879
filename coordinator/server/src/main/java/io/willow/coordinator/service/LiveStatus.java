package io.willow.coordinator.service;

import io.willow.coordinator.driver.JobProgress;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.scheduler.ClusterCapacity;
import java.util.Map;

/** What is known of running jobs at one moment, beyond their replicated records. */
record LiveStatus(
    long nowMillis, ClusterCapacity capacity, Map<Long, JobProgress> progressByJobId) {
  /** Suffices for jobs that have ended. */
  static LiveStatus ofEndedJobs(WorkerRegistry workers, Map<Long, JobProgress> progressByJobId) {
    return new LiveStatus(0, workers.getCapacity(), progressByJobId);
  }
}
