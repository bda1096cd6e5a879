package io.willow.coordinator.leader;

import io.willow.api.JobState;
import io.willow.api.RunIds;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.TableVersion;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.TableScope;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the hidden tables of cached views that nothing needs any longer. Its times are soft state:
 * a coordinator that starts takes each table as just used.
 */
public final class CacheExpiry {
  /** A session whose client has not closed it loses its rows after this time without a job. */
  static final Duration SESSION_IDLE_TIMEOUT = Duration.ofDays(1);

  /** A failed run keeps its rows for a retry this long. */
  static final Duration RETRY_TIMEOUT = Duration.ofDays(7);

  private static final long CHECK_INTERVAL_MILLIS = 2_000;

  private final ClusterState state;
  private final Map<String, Long> lastUseMillisByTable = new HashMap<>();

  /** A job that was found to need the table, which saves searching its run at each check. */
  private final Map<String, Long> readerIdsByTable = new HashMap<>();

  private long nextCheckMillis;

  public CacheExpiry(ClusterState state) {
    this.state = state;
  }

  /** Call on every coordinator, so that a new leader knows the times. */
  public void onJobChanged(Job job, long elapsedMillis) {
    job.spec().inputs().stream()
        .filter(CacheOwner::isCacheTable)
        .forEach(table -> lastUseMillisByTable.put(table, elapsedMillis));
  }

  /** Call regularly on every coordinator. Only the leader is to submit the results. */
  public List<Command.SubmitRun> listDueDrops(long elapsedMillis) {
    if (elapsedMillis < nextCheckMillis) {
      return List.of();
    }
    nextCheckMillis = elapsedMillis + CHECK_INTERVAL_MILLIS;
    lastUseMillisByTable.keySet().removeIf(table -> state.getCatalog().findTable(table) == null);
    readerIdsByTable.keySet().retainAll(lastUseMillisByTable.keySet());
    Map<String, UncommittedJobs> jobsByRunId = new HashMap<>();
    return state.getCatalog().listTables(CacheOwner.TABLE_PREFIX).stream()
        .filter(table -> CacheOwner.isCacheTable(table.name()))
        .filter(table -> isExpired(table, elapsedMillis, jobsByRunId))
        .filter(table -> !state.getJobs().hasUnfinishedWriter(table.name()))
        .map(table -> createDrop(table.name(), Identity.ADMINISTRATOR))
        .toList();
  }

  private boolean isExpired(
      TableVersion table, long elapsedMillis, Map<String, UncommittedJobs> jobsByRunId) {
    long idleMillis =
        elapsedMillis - lastUseMillisByTable.computeIfAbsent(table.name(), _ -> elapsedMillis);
    if (!CacheOwner.RUN.ownsTable(table.name())) {
      return idleMillis > SESSION_IDLE_TIMEOUT.toMillis();
    }
    return !(findUncommittedReader(table, jobsByRunId) instanceof Job reader)
        || (reader.outcome() != null && idleMillis > RETRY_TIMEOUT.toMillis());
  }

  /** Returns the last job of the table's file that needs it now, or would in a retry. */
  private @Nullable Job findUncommittedReader(
      TableVersion table, Map<String, UncommittedJobs> jobsByRunId) {
    JobTable jobs = state.getJobs();
    if (jobs.findJob(readerIdsByTable.getOrDefault(table.name(), 0L)) instanceof Job known
        && known.getState() != JobState.COMMITTED) {
      return known;
    }
    if (!(jobs.findJob(table.id()) instanceof Job writer)) {
      return null;
    }
    long readerId =
        jobsByRunId
            .computeIfAbsent(writer.runId(), _ -> new UncommittedJobs(jobs, jobs.getRun(writer)))
            .findLastReaderId(table.name(), writer);
    readerIdsByTable.put(table.name(), readerId);
    return jobs.findJob(readerId);
  }

  /** The uncommitted jobs of a run's latest attempt, from one scan for all its cached views. */
  private static final class UncommittedJobs {
    private final Map<String, Long> lastReaderIdsByTable = new HashMap<>();

    /** An invalid statement has no inputs, but its correction may read the tables of its file. */
    private final Map<String, Long> lastInvalidIdsByFile = new HashMap<>();

    UncommittedJobs(JobTable jobs, Run run) {
      run.getAttemptJobIds()
          .mapToObj(jobs::getJob)
          .filter(job -> job.getState() != JobState.COMMITTED)
          .forEach(this::addJob);
    }

    private void addJob(Job job) {
      List<String> inputs = job.spec().inputs();
      inputs.stream()
          .filter(CacheOwner::isCacheTable)
          .forEach(table -> lastReaderIdsByTable.put(table, job.id()));
      if (job.getState() == JobState.FAILED
          && inputs.isEmpty()
          && job.spec().origin() instanceof JobSpec.Origin origin) {
        lastInvalidIdsByFile.put(origin.fileKey(), job.id());
      }
    }

    /** Returns 0 unless a job after {@code writer} may read {@code table}. */
    long findLastReaderId(String table, Job writer) {
      long jobId =
          Math.max(
              lastReaderIdsByTable.getOrDefault(table, 0L),
              writer.spec().origin() instanceof JobSpec.Origin origin
                  ? lastInvalidIdsByFile.getOrDefault(origin.fileKey(), 0L)
                  : 0);
      return jobId > writer.id() ? jobId : 0;
    }
  }

  /** The job waits for the table's queued readers, and running ones keep their snapshot. */
  public static Command.SubmitRun createDrop(String table, Identity user) {
    JobSpec job =
        new JobSpec(
                "uncache",
                new JobSpec.Sql("DROP TABLE IF EXISTS " + TableScope.quoteName(table)),
                table,
                List.of(),
                0)
            .withOrigin(new JobSpec.Origin("", 0, 0));
    return new Command.SubmitRun(
        RunSpec.createDefault(RunIds.generateId()).withOwner(user), List.of(job));
  }
}
