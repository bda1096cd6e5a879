package io.willow.coordinator.planning;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.driver.preparation.DriverLog;
import io.willow.coordinator.driver.preparation.JobPreparer;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.state.ExternalUse;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.PendingCommit;
import io.willow.coordinator.state.RunSpec;
import io.willow.plan.CancellableThread;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.PinnedListings;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares jobs on pools of threads, with one footer cache for all of them. */
public final class SqlJobPreparer implements JobPreparer, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SqlJobPreparer.class);

  /** No external catalog has a name with a dollar sign, so a start never waits for one. */
  private static final List<String> WARM_UP_STATEMENTS =
      List.of(
          """
          CREATE TABLE `$warm` AS
          WITH t AS (SELECT * FROM (VALUES (1, 'a', DATE '2024-01-01'), (2, 'b', DATE '2024-01-02')) AS v (k, s, d))
          SELECT a.s, COUNT(DISTINCT b.k) AS n, AVG(b.k) AS m
          FROM t AS a LEFT JOIN t AS b ON a.k = b.k JOIN t AS c ON a.s = c.s
          WHERE a.d BETWEEN DATE '2024-01-01' AND DATE '2024-01-09' AND a.s LIKE '%a%'
            AND NOT EXISTS (SELECT 1 FROM t AS e WHERE e.k = a.k)
          GROUP BY a.s ORDER BY n
          """,
          """
          SELECT CASE WHEN k IN (1, 3) THEN 1 ELSE 0 END, RANK() OVER (PARTITION BY s ORDER BY k)
          FROM (VALUES (1, 'a'), (2, 'b')) AS v (k, s) LIMIT 1
          """);

  private final PlannerPool internalPool = new PlannerPool("planner-");

  /**
   * Listings can take seconds, and throttling or an outage minutes, which other jobs must not wait
   * for.
   */
  private final PlannerPool externalPool = new PlannerPool("external-planner-");

  private final CatalogManager catalogs;
  private final SubqueryRunner subqueryRunner;

  /** The plans of the subqueries for which a planner thread waits. */
  private final Map<JobSpec.Subquery, PreparedJob> subqueries = new ConcurrentHashMap<>();

  private final PlannerSettings settings;
  private final PlanningCrashes crashes;

  public SqlJobPreparer(
      CatalogManager catalogs,
      SubqueryRunner subqueryRunner,
      PlannerSettings settings,
      PlanningCrashes crashes) {
    this.crashes = crashes;
    this.subqueryRunner = subqueryRunner;
    this.catalogs = catalogs;
    this.settings = settings;
  }

  @Override
  public CompletableFuture<PreparedJob> prepareJob(Request request) {
    if (request.job().spec().statement() instanceof JobSpec.Subquery subquery) {
      return subqueries.get(subquery) instanceof PreparedJob prepared
          ? CompletableFuture.completedFuture(prepared)
          : CompletableFuture.failedFuture(
              new WillowException(
                  ErrorCode.INVALID_QUERY,
                  "Job " + subquery.parentId() + " no longer waits for this query"));
    }
    CompletableFuture<PreparedJob> result = new CompletableFuture<>();
    return result.completeAsync(
        () ->
            PlanningHeap.SHARED.callPlanner(
                request.job().spec().getStoredText(),
                () ->
                    CancellableThread.callUntilCancelled(
                        result::isCancelled,
                        () -> crashes.callPlanner(request.job(), () -> planJob(request)))),
        action ->
            choosePool(request)
                .execute(request.run().priority(), request.run().scheduling().queue(), action));
  }

  private PlannerPool choosePool(Request request) {
    JobSpec spec = request.job().spec();
    boolean isExternal =
        !spec.locks().locations().isEmpty()
            || request.tables().values().stream()
                .anyMatch(table -> table.definition().findRecord() != null)
            || Stream.concat(spec.inputs().stream(), Stream.ofNullable(spec.target()))
                .anyMatch(catalogs::isExternalName);
    return isExternal ? externalPool : internalPool;
  }

  private PreparedJob planJob(Request request) {
    request.job().spec().listTargets().stream()
        .filter(target -> !target.contains("/") && !request.tables().containsKey(target))
        .forEach(catalogs::checkCatalogIsConfigured);
    catalogs.inheritEndpointVerification(request.job(), request.tables());
    ExternalUse use =
        request.job().execution() instanceof Job.Execution execution
            ? execution.externalUse()
            : ExternalUse.NONE;
    PinnedListings restored = catalogs.getFileConnector().restoreListings(use.getListings());
    try {
      return planJob(request, restored);
    } catch (UncheckedIOException e) {
      if (!restored.isOutdated()) {
        throw e;
      }
      // The earlier driver's input no longer exists, so the job starts over on the current one.
      return planJob(request, catalogs.getFileConnector().restoreListings(""));
    }
  }

  private PreparedJob planJob(Request request, PinnedListings directories) {
    Job job = request.job();
    try {
      SnapshotContext context = new SnapshotContext(request, catalogs, settings, directories);
      PreparedJob prepared =
          new JobPreparation(
                  request,
                  context,
                  query ->
                      choosePool(request)
                          .callWithSpareThread(
                              () -> runSubquery(job, context.confirmAccess(query))))
              .prepareJob();
      catalogs.verifyOutputEndpoint(prepared.externalUse());
      return context.confirmAccess(prepared);
    } catch (WillowException e) {
      // An earlier driver's CREATE cannot be fenced, and may arrive after its recovery.
      if (job.execution() instanceof Job.Execution execution
          && execution.epoch() > 1
          && job.spec().target() instanceof String target
          && catalogs.findCatalog(target) instanceof ExternalCatalog catalog
          && catalog.isCommitted(target, catalogs.createJobContext(job))) {
        return TableStatements.NO_EFFECT;
      }
      throw e;
    }
  }

  private Set<String> runSubquery(Job parent, PreparedJob query) {
    JobSpec.Subquery subquery = JobSpec.Subquery.createUnique(parent.id());
    subqueries.put(subquery, query);

    try {
      return crashes.callWithoutPlanning(parent, () -> subqueryRunner.runSubquery(subquery));
    } finally {
      subqueries.remove(subquery);
    }
  }

  @Override
  public CompletableFuture<Boolean> recoverCommit(Job job, PendingCommit commit, DriverLog log) {
    catalogs.inheritEndpointVerification(job, Map.of());
    return CompletableFuture.supplyAsync(
        () ->
            catalogs
                .getConnector(commit.connector())
                .recoverCommit(
                    commit.intent(),
                    catalogs.createJobContext(job),
                    new BlockingCommitLog(
                        log,
                        _ -> {
                          throw new IllegalStateException("A recovery removes no orphan files");
                        })),
        TransactionCommitter.EXECUTOR);
  }

  @Override
  public boolean isExternalName(String name) {
    return catalogs.isExternalName(name);
  }

  @Override
  public boolean writesOutsideCluster(JobSpec spec) {
    return spec.statement() instanceof JobSpec.Export
        || spec.locks().locations().stream().anyMatch(LocationLock::isWrite)
        || spec.listTargets().stream().anyMatch(catalogs::isExternalName);
  }

  @Override
  public void deleteOutput(Job job, String directory) {
    TransactionCommitter.startDeletion(directory, () -> catalogs.deleteOutput(job, directory));
  }

  /** Loads the planner's classes, which would otherwise add seconds to the first job. */
  public CompletableFuture<Void> warmUp() {
    RunSpec run = RunSpec.createDefault("");
    return CompletableFuture.allOf(
            WARM_UP_STATEMENTS.stream()
                .map(
                    sql ->
                        new Job(
                            0,
                            run.id(),
                            new JobSpec("", new JobSpec.Sql(sql), "$warm", List.of(), 0),
                            null,
                            null,
                            0,
                            0))
                .map(
                    job ->
                        prepareJob(
                            new Request(job, run, Map.of(), 0, 0, job.startedAtMillis(), Map.of())))
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(
            failure -> {
              LOG.warn("The planner warm-up failed", failure);
              return null;
            });
  }

  @Override
  public void close() {
    internalPool.close();
    externalPool.close();
  }
}
