package io.willow.scheduler;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits ready jobs in the order of a {@link JobQueue}, within each run's limit and the cluster's.
 */
public final class AdmissionQueue {
  /**
   * A job that waits for no other job.
   *
   * @param maxRunJobs the most jobs of its run that execute at once, or 0 for no limit
   */
  public record Candidate(
      long jobId, JobRank rank, WorkEstimate work, int priority, String runId, int maxRunJobs) {}

  /** An admitted job holds no worker resources until its tasks start, so the limit is generous. */
  private static final int MIN_JOB_LIMIT = 128;

  /** Bounds the number of drivers, each of which observes every worker failure. */
  private static final int MAX_JOB_LIMIT = 4_096;

  /** Below 1, so that jobs of nearly equal predictions keep their order. */
  private static final double MIN_MEAN_WORK_FRACTION = 0.9;

  private static final Comparator<Candidate> ORDER =
      Comparator.<Candidate>comparingLong(candidate -> candidate.rank.millis())
          .thenComparingLong(Candidate::jobId);

  private static final class RunQueue {
    final JobQueue<Candidate> candidates = new JobQueue<>();
    int runningCount;
    long runningWorkNanos;
    @Nullable Candidate head;

    void addRunningJobs(int count, long workNanos) {
      runningCount += count;
      runningWorkNanos += workNanos;
    }
  }

  private final Map<String, RunQueue> runs = new HashMap<>();
  private final Map<Long, Candidate> queued = new HashMap<>();

  /** The predicted CPU time of each running job, or 0 if another leader admitted it. */
  private final Map<Long, Long> runningWorkNanos = new HashMap<>();

  /** The first candidate of each run that is below its limit. */
  private final NavigableSet<Candidate> heads = new TreeSet<>(ORDER);

  /** Returns the number of jobs of normal priority that may run at once. */
  public static int getJobLimit(ClusterCapacity capacity) {
    return Math.clamp(capacity.coreCount(), MIN_JOB_LIMIT, MAX_JOB_LIMIT);
  }

  public void addCandidate(Candidate candidate) {
    if (!runningWorkNanos.containsKey(candidate.jobId())
        && queued.putIfAbsent(candidate.jobId(), candidate) == null) {
      updateRun(
          candidate.runId(),
          run ->
              run.candidates.putJob(
                  candidate.jobId, candidate, candidate.rank, candidate.work, true));
    }
  }

  /** Removes and returns the next job to admit, which counts as running from now on. */
  public @Nullable Candidate admitNext(ClusterCapacity capacity) {
    return admitNext(capacity, getJobLimit(capacity), /* isUnderloaded= */ false);
  }

  /**
   * As above, with {@code jobLimit} for the jobs of normal priority in this queue. {@code
   * isUnderloaded} tells that the workers have too few tasks to stay busy.
   */
  @Nullable Candidate admitNext(ClusterCapacity capacity, int jobLimit, boolean isUnderloaded) {
    if (heads.isEmpty()) {
      return null;
    }
    RunQueue run = requireNonNull(runs.get(heads.first().runId));
    Candidate next =
        isUnderloaded && needsLargeJob(run, jobLimit)
            ? run.candidates.getLastJob()
            : run.candidates.getNextJob(capacity.coreCount());
    if (runningWorkNanos.size() >= jobLimit + (next.priority() > 0 ? getJobLimit(capacity) : 0)) {
      return null;
    }
    markRunning(next.jobId(), next.runId());
    return next;
  }

  /**
   * Small jobs are bound by the coordinators and large ones by the cores, so a run that exceeds the
   * job limit ends soonest if its running jobs have the mean size. See journal/placement.md.
   */
  private static boolean needsLargeJob(RunQueue run, int jobLimit) {
    return run.runningCount + run.candidates.getRunnableJobs().size() > jobLimit
        && run.runningWorkNanos
            < MIN_MEAN_WORK_FRACTION * run.runningCount * run.candidates.getMeanWorkNanos();
  }

  int getRunningCount() {
    return runningWorkNanos.size();
  }

  boolean isEmpty() {
    return queued.isEmpty() && runningWorkNanos.isEmpty();
  }

  public void markRunning(long jobId, String runId) {
    long workNanos =
        queued.get(jobId) instanceof Candidate candidate
            ? candidate.work.cpuNanos()
            : runningWorkNanos.getOrDefault(jobId, 0L);
    removeJob(jobId, runId);
    runningWorkNanos.put(jobId, workNanos);
    updateRun(runId, run -> run.addRunningJobs(1, workNanos));
  }

  public void removeJob(long jobId, String runId) {
    Candidate candidate = queued.remove(jobId);
    if (candidate != null) {
      updateRun(runId, run -> run.candidates.removeJob(jobId));
    } else if (runningWorkNanos.remove(jobId) instanceof Long workNanos) {
      updateRun(runId, run -> run.addRunningJobs(-1, -workNanos));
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
