package io.willow.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run's progress or outcome. Its counters never include the work of other runs.
 *
 * @param seconds the time from the latest attempt's submission to the run's end, or to now
 * @param remainingSeconds as in {@link RunSummary}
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
    long speculativeTaskCount,
    @Nullable Double remainingSeconds) {
  /**
   * One worker between the run's submission and its end, with the work of other runs.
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
      double busyFractionWhileQueued,
      long spilledBytes) {}
}
