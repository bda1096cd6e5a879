package io.willow.scheduler;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits ready jobs in the order of a {@link JobQueue}, within each run's limit and the cluster's.
 *
 * <p>Small jobs are bound by the coordinators, and large ones by the cores. So a large run
 * alternates between its largest and its smallest jobs, such that the admitted ones have the mean
 * size. Both resources then last equally long, and the run ends with jobs of medium size. See
 * journal/many-small-jobs.md.
 */
public final class AdmissionQueue {
  /**
   * A job that waits for no other job.
   *
   * @param downstreamBytes the input on the longest chain of jobs that wait for this one
   * @param maxRunJobs the most jobs of its run that execute at once, or 0 for no limit
   */
  public record Candidate(
      long jobId,
      JobRank rank,
      WorkEstimate work,
      long downstreamBytes,
      int priority,
      String runId,
      int maxRunJobs) {
    private double getChainNanos() {
      return work.cpuNanos() + (double) downstreamBytes * StageProfile.DEFAULT_NANOS_PER_BYTE;
    }
  }

  /** An admitted job holds no worker resources until its tasks start, so the limit is generous. */
  private static final int MIN_JOB_LIMIT = 128;

  /** Bounds the number of drivers, each of which observes every worker failure. */
  private static final int MAX_JOB_LIMIT = 4_096;

  /** Among many workers, most tasks wait for the network, and each worker needs its own backlog. */
  private static final int JOBS_PER_CORE_ON_MANY_WORKERS = 4;

  private static final Comparator<Candidate> ORDER =
      Comparator.<Candidate>comparingLong(candidate -> candidate.rank.millis())
          .thenComparingLong(Candidate::jobId);

  private static final Comparator<Candidate> LARGEST_FIRST =
      Comparator.comparingDouble(Candidate::getChainNanos)
          .reversed()
          .thenComparingLong(Candidate::jobId);

  private static final class RunQueue {
    final JobQueue<Candidate> candidates = new JobQueue<>();
    final NavigableSet<Candidate> candidatesBySize = new TreeSet<>(LARGEST_FIRST);
    int runningCount;

    /** By how much the predicted work of the admitted jobs exceeds that of as many mean jobs. */
    long surplusNanos;

    @Nullable Candidate head;

    void addCandidate(Candidate candidate) {
      candidates.putJob(candidate.jobId, candidate, candidate.rank, candidate.work, true);
      candidatesBySize.add(candidate);
    }

    void removeCandidate(Candidate candidate) {
      candidates.removeJob(candidate.jobId);
      candidatesBySize.remove(candidate);
    }
  }

  private final Map<String, RunQueue> runs = new HashMap<>();
  private final Map<Long, Candidate> queued = new HashMap<>();
  private final Set<Long> runningJobIds = new HashSet<>();

  /** The first candidate of each run that is below its limit. */
  private final NavigableSet<Candidate> heads = new TreeSet<>(ORDER);

  /** Returns the number of jobs of normal priority that may run at once. */
  public static int getJobLimit(ClusterCapacity capacity) {
    return clampJobCount(
        capacity.coreCount() * (capacity.hasManyWorkers() ? JOBS_PER_CORE_ON_MANY_WORKERS : 1));
  }

  /** Returns whether {@code jobCount} jobs fill the cores even if each runs one task at a time. */
  static boolean isLargeRun(int jobCount, ClusterCapacity capacity) {
    return jobCount > clampJobCount(capacity.coreCount());
  }

  private static int clampJobCount(int jobCount) {
    return Math.clamp(jobCount, MIN_JOB_LIMIT, MAX_JOB_LIMIT);
  }

  public void addCandidate(Candidate candidate) {
    if (!runningJobIds.contains(candidate.jobId())
        && queued.putIfAbsent(candidate.jobId(), candidate) == null) {
      updateRun(candidate.runId(), run -> run.addCandidate(candidate));
    }
  }

  /** Removes and returns the next job to admit, which counts as running from now on. */
  public @Nullable Candidate admitNext(ClusterCapacity capacity) {
    return admitNext(capacity, getJobLimit(capacity));
  }

  /** As above, with {@code jobLimit} for the jobs of normal priority in this queue. */
  @Nullable Candidate admitNext(ClusterCapacity capacity, int jobLimit) {
    if (heads.isEmpty()) {
      return null;
    }
    Candidate head = heads.first();
    if (runningJobIds.size() >= jobLimit + (head.priority() > 0 ? getJobLimit(capacity) : 0)) {
      return null;
    }
    RunQueue run = requireNonNull(runs.get(head.runId));
    Candidate next = run.candidates.getNextJob(capacity.coreCount());
    if (isLargeRun(run.runningCount + run.candidatesBySize.size(), capacity)) {
      next = run.surplusNanos <= 0 ? run.candidatesBySize.first() : next;
      run.surplusNanos += next.work.cpuNanos() - run.candidates.getMeanWorkNanos();
    }
    markRunning(next.jobId(), next.runId());
    return next;
  }

  int getRunningCount() {
    return runningJobIds.size();
  }

  int getQueuedCount() {
    return queued.size();
  }

  boolean isEmpty() {
    return queued.isEmpty() && runningJobIds.isEmpty();
  }

  public void markRunning(long jobId, String runId) {
    if (runningJobIds.add(jobId)) {
      Candidate candidate = queued.remove(jobId);
      updateRun(
          runId,
          run -> {
            run.runningCount++;
            if (candidate != null) {
              run.removeCandidate(candidate);
            }
          });
    }
  }

  public void removeJob(long jobId, String runId) {
    Candidate candidate = queued.remove(jobId);
    if (candidate != null) {
      updateRun(runId, run -> run.removeCandidate(candidate));
    } else if (runningJobIds.remove(jobId)) {
      updateRun(runId, run -> run.runningCount--);
    }
  }

  private void updateRun(String runId, Consumer<RunQueue> change) {
    RunQueue run = runs.computeIfAbsent(runId, _ -> new RunQueue());
    if (run.head != null) {
      heads.remove(run.head);
      run.head = null;
    }
    change.accept(run);
    if (!run.candidates.getRunnableJobs().isEmpty()) {
      Candidate first = run.candidates.getRunnableJobs().iterator().next();
      if (first.maxRunJobs() == 0 || run.runningCount < first.maxRunJobs()) {
        run.head = first;
        heads.add(first);
      }
    } else if (run.runningCount == 0) {
      runs.remove(runId);
    }
  }
}
