package io.willow.coordinator.leader;

import io.willow.api.JobState;
import io.willow.api.RunIds;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.JobTable;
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
    return state.getCatalog().listTables(CacheOwner.TABLE_PREFIX).stream()
        .filter(table -> CacheOwner.isCacheTable(table.name()))
        .filter(table -> isExpired(table, elapsedMillis))
        .filter(table -> state.getJobs().listUnfinishedWriters(table.name()).isEmpty())
        .map(table -> createDrop(table.name(), Identity.ADMINISTRATOR))
        .toList();
  }

  private boolean isExpired(TableVersion table, long elapsedMillis) {
    long idleMillis =
        elapsedMillis - lastUseMillisByTable.computeIfAbsent(table.name(), _ -> elapsedMillis);
    if (!CacheOwner.RUN.ownsTable(table.name())) {
      return idleMillis > SESSION_IDLE_TIMEOUT.toMillis();
    }
    return !(findUncommittedReader(table) instanceof Job reader)
        || (reader.outcome() != null && idleMillis > RETRY_TIMEOUT.toMillis());
  }

  /** Returns the last job of the table's file that needs it now, or would in a retry. */
  private @Nullable Job findUncommittedReader(TableVersion table) {
    JobTable jobs = state.getJobs();
    if (jobs.findJob(readerIdsByTable.getOrDefault(table.name(), 0L)) instanceof Job known
        && known.getState() != JobState.COMMITTED) {
      return known;
    }
    if (!(jobs.findJob(table.id()) instanceof Job writer)) {
      return null;
    }
    Job reader =
        jobs.getRun(writer)
            .getAttemptJobIds()
            .filter(jobId -> jobId > writer.id())
            .mapToObj(jobs::getJob)
            .filter(job -> job.getState() != JobState.COMMITTED && mayRead(job, table, writer))
            .reduce((_, later) -> later)
            .orElse(null);
    readerIdsByTable.put(table.name(), reader == null ? 0 : reader.id());
    return reader;
  }

  /** An invalid statement has no inputs, but its correction may read the table. */
  private static boolean mayRead(Job job, TableVersion table, Job writer) {
    return job.spec().inputs().contains(table.name())
        || (job.getState() == JobState.FAILED
            && job.spec().inputs().isEmpty()
            && job.spec().origin() instanceof JobSpec.Origin origin
            && writer.spec().origin() instanceof JobSpec.Origin writerOrigin
            && origin.fileKey().equals(writerOrigin.fileKey()));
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
