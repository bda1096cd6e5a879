package io.willow.coordinator.driver;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the job that gets a task slot out of rank order, because the jobs before it may never end.
 * That happens at most once per {@link #TIMEOUT_MILLIS}, so rank still decides nearly every start.
 *
 * @param <T> the caller's representation of a job
 */
final class StarvationDetector<T> {
  static final long TIMEOUT_MILLIS = 5_000;

  /** In the order of the values. */
  private final SequencedMap<T, Long> waitStartMillis = new LinkedHashMap<>();

  private long nextStartMillis;

  /** {@code isWaiting} must be false for a job that is not in {@code runnableJobs}. */
  void updateWaitingJobs(Collection<T> runnableJobs, Predicate<T> isWaiting, long nowMillis) {
    waitStartMillis.keySet().removeIf(isWaiting.negate());
    runnableJobs.stream()
        .filter(isWaiting)
        .forEach(job -> waitStartMillis.putIfAbsent(job, nowMillis));
  }

  /**
   * Returns the job with the longest wait beyond the timeout that {@code canStart}, or null. It
   * passes jobs that run, but not the first in rank if that can start too.
   */
  @Nullable T findStarvedJob(Predicate<T> canStart, Supplier<T> firstInRank, long nowMillis) {
    if (nowMillis < nextStartMillis) {
      return null;
    }
    for (Map.Entry<T, Long> entry : waitStartMillis.entrySet()) {
      if (nowMillis - entry.getValue() < TIMEOUT_MILLIS) {
        break;
      }
      T job = entry.getKey();
      if (canStart.test(job)
          && (job.equals(firstInRank.get()) || !canStart.test(firstInRank.get()))) {
        return job;
      }
    }
    return null;
  }

  void recordStart(T starvedJob, long nowMillis) {
    waitStartMillis.remove(starvedJob);
    nextStartMillis = nowMillis + TIMEOUT_MILLIS;
  }
}
