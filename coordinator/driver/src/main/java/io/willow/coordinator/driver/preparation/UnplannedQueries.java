package io.willow.coordinator.driver.preparation;

import static java.util.Objects.requireNonNull;

import io.willow.api.JobState;
import io.willow.columnar.ErrorCode;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.ExternalUse;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.TableVersion;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Keeps a query from seeing a writer's commit without an earlier commit to another table.
 *
 * <p>Admission pins a query's tables in the catalog, but only planning pins its directories and its
 * tables in outside catalogs. So their writer waits until the query has logged that it is planned.
 * After a timeout, the writer ends the query, which its owner then submits again. The log orders
 * these two entries, and the query starts no task before it has applied its own.
 *
 * <p>Confined to the event loop.
 */
public final class UnplannedQueries {
  private static final long PLANNING_TIMEOUT_MILLIS = 30_000;
  private static final long POLL_MILLIS = 20;

  private final EventLoop loop;
  private final ClusterState state;
  private final Proposer proposer;
  private final Job writer;

  UnplannedQueries(EventLoop loop, ClusterState state, Proposer proposer, Job writer) {
    this.loop = loop;
    this.state = state;
    this.proposer = proposer;
    this.writer = writer;
  }

  /** Returns whether the running {@code job} must log {@link ExternalUse#PLANNED_QUERY}. */
  public static boolean mayDelayWriters(JobTable jobs, Job job) {
    return readsSeveralTables(jobs, job) || readsCatalogDirectory(jobs, job);
  }

  /** Such a table's files and registered partitions change in separate steps. */
  private static boolean readsCatalogDirectory(JobTable jobs, Job job) {
    return job.spec().target() == null
        && jobs.getRun(job).spec().hasResultSession()
        && job.spec().locks().locations().stream()
            .anyMatch(
                lock -> !lock.name().contains("/") && !getSnapshot(job).containsKey(lock.name()));
  }

  /** Ends the unplanned queries of outside catalogs' directories that {@code filter} accepts. */
  void restartCatalogQueries(Predicate<Job> filter) {
    // A coordinator of an earlier release does not log that such a query is planned.
    if (state.getMembers().getFeatureLevel() < 9) {
      return;
    }
    String error =
        "A job has changed the partitions of table %s during the query's planning"
            .formatted(writer.spec().target());
    state.getJobs().listRunningJobs().stream()
        .filter(job -> readsCatalogDirectory(state.getJobs(), job) && isUnplanned(job))
        .filter(filter)
        .toList()
        .forEach(query -> restartQuery(query, error));
  }

  private static boolean readsSeveralTables(JobTable jobs, Job job) {
    List<String> inputs = job.spec().inputs();
    return job.spec().target() == null
        && jobs.getRun(job).spec().hasResultSession()
        && inputs.size() > 1
        && (!job.spec().locks().locations().isEmpty()
            || !getSnapshot(job).keySet().containsAll(inputs));
  }

  /** Queries that start during the wait have all earlier commits, so they do not prolong it. */
  void awaitPlans(Predicate<Job> readsTarget, Runnable action) {
    pollQueries(
        state.getJobs().listRunningJobs().stream()
            .filter(job -> readsSeveralTables(state.getJobs(), job) && readsTarget.test(job))
            .filter(query -> hasOutdatedVersion(query) || hasUnorderedInput(query))
            .toList(),
        loop.getElapsedMillis() + PLANNING_TIMEOUT_MILLIS,
        action);
  }

  private void pollQueries(List<Job> queries, long deadlineMillis, Runnable action) {
    List<Job> unplanned = queries.stream().filter(this::isUnplanned).toList();
    if (unplanned.isEmpty()) {
      action.run();
    } else if (loop.getElapsedMillis() < deadlineMillis) {
      loop.schedule(POLL_MILLIS, () -> pollQueries(unplanned, deadlineMillis, action));
    } else {
      String error =
          "Jobs have changed several of the query's tables during its planning, which took over %d s"
              .formatted(PLANNING_TIMEOUT_MILLIS / 1000);
      unplanned.stream()
          .filter(query -> hasOutdatedVersion(query) || mayHaveMissedCommit(query))
          .forEach(query -> restartQuery(query, error));
      proposer.propose(new Command.Barrier(), action);
    }
  }

  private boolean isUnplanned(Job query) {
    return state.getJobs().findJob(query.id()) instanceof Job current
        && current.execution() instanceof Job.Execution execution
        && !execution.externalUse().tableVersions().containsKey(ExternalUse.PLANNED_QUERY);
  }

  private boolean hasOutdatedVersion(Job query) {
    return query.spec().inputs().stream()
        .filter(input -> !input.equals(writer.spec().target()))
        .anyMatch(
            input ->
                getSnapshot(query).get(input) instanceof Long versionId
                    && !(state.getCatalog().findTable(input) instanceof TableVersion table
                        && table.id() == versionId));
  }

  /**
   * Returns whether the target or another unpinned input is in an outside catalog. The connector of
   * directories orders the commits to two of them.
   */
  private boolean hasUnorderedInput(Job query) {
    return mayReadOtherDirectory(query)
        || query.spec().inputs().stream()
            .anyMatch(
                input ->
                    !input.equals(writer.spec().target())
                        && !input.contains("/")
                        && !getSnapshot(query).containsKey(input));
  }

  private boolean mayReadOtherDirectory(Job query) {
    return writer.spec().locks().locations().stream().noneMatch(LocationLock::isWrite)
        && !query.spec().locks().locations().isEmpty();
  }

  /**
   * Returns whether another input may have had a commit since the admission of {@code query}. Reads
   * every retained job. These have no locations, so any of them may have written a directory.
   */
  private boolean mayHaveMissedCommit(Job query) {
    JobTable jobs = state.getJobs();
    return LongStream.range(query.id(), jobs.getNextJobId())
            .mapToObj(jobs::findJob)
            .anyMatch(Objects::isNull)
        || jobs.getJobs().stream()
            .anyMatch(
                job ->
                    job.getState() == JobState.COMMITTED
                        && (job.id() > query.id() || job.endedAtMillis() >= query.startedAtMillis())
                        && job.spec().target() instanceof String target
                        && !target.equals(writer.spec().target())
                        && (query.spec().inputs().contains(target)
                            || mayReadOtherDirectory(query)));
  }

  private void restartQuery(Job query, String error) {
    proposer.propose(
        new Command.EndJob(
            query.id(),
            requireNonNull(query.execution()).epoch(),
            new JobOutcome(
                JobState.FAILED, ErrorCode.FILE_CHANGED, error, JobOutcome.Counters.ZERO),
            new CatalogChange.None(),
            List.of()));
  }

  private static Map<String, Long> getSnapshot(Job running) {
    return requireNonNull(running.execution()).snapshot();
  }
}
