package io.willow.scheduler;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Orders jobs by rank, which minimizes their slowdown, except that a job goes first once any
 * further delay would lengthen the makespan of its run.
 *
 * @param <T> the caller's representation of a job
 */
public final class JobQueue<T> {
  /** A critical path takes longer than predicted, because each stage also waits for free cores. */
  private static final int CRITICAL_PATH_MARGIN = 2;

  private record Entry(long jobId, JobRank rank, WorkEstimate remainingWork, boolean isRunnable) {}

  private final Map<Long, Entry> entries = new HashMap<>();
  private final NavigableMap<Entry, T> runnableByRank =
      new TreeMap<>(
          Comparator.<Entry>comparingLong(entry -> entry.rank.millis())
              .thenComparingLong(Entry::jobId));
  private final NavigableMap<Entry, T> runnableByCriticalPath =
      new TreeMap<>(
          Comparator.<Entry>comparingLong(entry -> entry.rank.runMillis())
              .thenComparingLong(entry -> -entry.remainingWork.criticalPathNanos())
              .thenComparingLong(Entry::jobId));
  private long backlogNanos;

  /** Adds or updates a job. The work of a job that is not runnable still counts as backlog. */
  public void putJob(
      long jobId, T job, JobRank rank, WorkEstimate remainingWork, boolean isRunnable) {
    Entry entry = new Entry(jobId, rank, remainingWork, isRunnable);
    if (entry.equals(entries.get(jobId))) {
      return;
    }
    removeJob(jobId);
    entries.put(jobId, entry);
    backlogNanos += remainingWork.cpuNanos();
    if (isRunnable) {
      runnableByRank.put(entry, job);
      runnableByCriticalPath.put(entry, job);
    }
  }

  public void removeJob(long jobId) {
    Entry entry = entries.remove(jobId);
    if (entry != null) {
      backlogNanos -= entry.remainingWork.cpuNanos();
      runnableByRank.remove(entry);
      runnableByCriticalPath.remove(entry);
    }
  }

  /** Returns the predicted CPU time of all jobs but {@code jobId}. */
  public long getOtherWorkNanos(long jobId) {
    return backlogNanos
        - (entries.get(jobId) instanceof Entry own ? own.remainingWork.cpuNanos() : 0);
  }

  /** Returns the mean predicted CPU time of the jobs. */
  long getMeanWorkNanos() {
    return backlogNanos / Math.max(1, entries.size());
  }

  /** Returns a view of the runnable jobs in rank order. */
  public Collection<T> getRunnableJobs() {
    return runnableByRank.values();
  }

  /**
   * Returns the first of the next {@code limit} jobs that {@code isPreferred}, or else the next.
   */
  public T chooseJob(int coreCount, int limit, Predicate<T> isPreferred) {
    T next = getNextJob(coreCount);
    if (!isPreferred.test(next)) {
      Iterator<T> jobs = getRunnableJobs().iterator();
      for (int count = 0; count < limit && jobs.hasNext(); count++) {
        T job = jobs.next();
        if (isPreferred.test(job)) {
          return job;
        }
      }
    }
    return next;
  }

  /**
   * Returns the highest rank for the next task of {@code job} on its worker. A job that overtakes
   * the first one takes its rank, or the worker would still run that job's tasks first.
   */
  public long getInheritedRank(T job, int coreCount) {
    return job.equals(getNextJob(coreCount))
        ? runnableByRank.firstKey().rank.millis()
        : Long.MAX_VALUE;
  }

  /** Returns the job that runs next. At least one job must be runnable. */
  public T getNextJob(int coreCount) {
    Map.Entry<Entry, T> first = runnableByRank.firstEntry();
    Map.Entry<Entry, T> longest =
        runnableByCriticalPath.ceilingEntry(
            new Entry(0, first.getKey().rank, new WorkEstimate(0, Long.MAX_VALUE), true));
    long pathNanos = longest.getKey().remainingWork.criticalPathNanos();
    return (CRITICAL_PATH_MARGIN * pathNanos > backlogNanos / Math.max(1, coreCount)
            ? longest
            : first)
        .getValue();
  }
}
