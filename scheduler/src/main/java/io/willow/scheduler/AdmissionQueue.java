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

  private static final Comparator<Candidate> ORDER =
      Comparator.<Candidate>comparingLong(candidate -> candidate.rank.millis())
          .thenComparingLong(Candidate::jobId);

  private static final class RunQueue {
    final JobQueue<Candidate> candidates = new JobQueue<>();
    int runningCount;
    @Nullable Candidate head;
  }

  private final Map<String, RunQueue> runs = new HashMap<>();
  private final Map<Long, Candidate> queued = new HashMap<>();
  private final Set<Long> runningJobIds = new HashSet<>();

  /** The first candidate of each run that is below its limit. */
  private final NavigableSet<Candidate> heads = new TreeSet<>(ORDER);

  /** Returns the number of jobs of normal priority that may run at once. */
  public static int getJobLimit(ClusterCapacity capacity) {
    return Math.clamp(capacity.coreCount(), MIN_JOB_LIMIT, MAX_JOB_LIMIT);
  }

  public void addCandidate(Candidate candidate) {
    if (!runningJobIds.contains(candidate.jobId())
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
    return admitNext(capacity, getJobLimit(capacity));
  }

  /** As above, with {@code jobLimit} for the jobs of normal priority in this queue. */
  @Nullable Candidate admitNext(ClusterCapacity capacity, int jobLimit) {
    if (heads.isEmpty()) {
      return null;
    }
    Candidate next =
        requireNonNull(runs.get(heads.first().runId)).candidates.getNextJob(capacity.coreCount());
    if (runningJobIds.size() >= jobLimit + (next.priority() > 0 ? getJobLimit(capacity) : 0)) {
      return null;
    }
    markRunning(next.jobId(), next.runId());
    return next;
  }

  int getRunningCount() {
    return runningJobIds.size();
  }

  boolean isEmpty() {
    return queued.isEmpty() && runningJobIds.isEmpty();
  }

  public void markRunning(long jobId, String runId) {
    removeJob(jobId, runId);
    runningJobIds.add(jobId);
    updateRun(runId, run -> run.runningCount++);
  }

  public void removeJob(long jobId, String runId) {
    Candidate candidate = queued.remove(jobId);
    if (candidate != null) {
      updateRun(runId, run -> run.candidates.removeJob(jobId));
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
