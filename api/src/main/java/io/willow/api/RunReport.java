package io.willow.api;

import java.util.List;

/**
 * A run's progress or outcome. Counters cover the time from submission to the run's end.
 *
 * @param seconds the time from submission to the run's end, or to now
 * @param shrinkCount how often a task gave memory back or was refused more
 * @param taskRetryCount attempts that replaced a failed attempt or lost output
 * @param speculativeTaskCount attempts that duplicated a slow one on an idle core
 */
public record RunReport(
    String id,
    boolean finished,
    double seconds,
    List<JobStatus> jobs,
    List<WorkerUsage> workers,
    long spilledBytes,
    long shrinkCount,
    long pauseCount,
    long taskRetryCount,
    long speculativeTaskCount) {
  /**
   * One worker's part in the run.
   *
   * @param meanActiveTasks the mean number of tasks that processed rows in each second
   * @param busyFractionWhileQueued the fraction of its cores that ran tasks while tasks were
   *     waiting for any worker, or 0 if none waited
   */
  public record WorkerUsage(
      String id,
      long poolBytes,
      long peakGrantedBytes,
      double meanActiveTasks,
      double busyFractionWhileQueued) {}
}
