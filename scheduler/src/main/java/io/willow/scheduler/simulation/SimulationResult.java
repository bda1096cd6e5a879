package io.willow.scheduler.simulation;

import java.util.List;

/**
 * What {@code willow simulate} prints. Completion times count from the start of the night.
 *
 * @param busyCoreFraction over the whole makespan
 * @param scannedBytes the decoded size of what the tasks read from tables
 * @param lastJobs the jobs that ended last, the very last one first
 */
public record SimulationResult(
    double makespanSeconds,
    double jobsPerHour,
    double p50CompletionSeconds,
    double p99CompletionSeconds,
    double busyCoreFraction,
    long taskCount,
    long scannedBytes,
    long spilledBytes,
    Backlog backlog,
    List<Job> lastJobs) {
  /**
   * The time with more ready tasks than cores, and how busy each resource was in that time. More
   * workers shorten only this part of the makespan.
   */
  public record Backlog(
      double seconds,
      double busyCoreFraction,
      double busyDiskFraction,
      double busyInputFraction,
      double busyNetworkFraction) {}

  /** {@code scale} is the size of the job's data, relative to the measured run. */
  public record Job(String name, double scale, double completionSeconds, Task longestTask) {}

  /** {@code seconds} is the time on a core or waiting for I/O. */
  public record Task(int stageId, double seconds, long inputBytes) {}
}
