package io.willow.coordinator.planning;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.driver.DriverLog;
import io.willow.coordinator.driver.JobPreparer;
import io.willow.coordinator.driver.PreparedJob;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.PendingCommit;
import io.willow.coordinator.state.RunSpec;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares jobs on a pool of threads, with one footer cache for all of them. */
public final class SqlJobPreparer implements JobPreparer, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SqlJobPreparer.class);

  /** Preparation also waits for footers, so there are more threads than small hosts have cores. */
  private static final int THREAD_COUNT = 8;

  private static final List<String> WARM_UP_STATEMENTS =
      List.of(
          """
          CREATE TABLE warm AS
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

  /** After a failover every running job is planned again, which must not delay a new statement. */
  private record QueuedPreparation(int priority, long sequence, Runnable action)
      implements Runnable {
    static final Comparator<Runnable> ORDER =
        Comparator.comparing(
            QueuedPreparation.class::cast,
            Comparator.comparingInt(QueuedPreparation::priority)
                .reversed()
                .thenComparingLong(QueuedPreparation::sequence));

    @Override
    public void run() {
      action.run();
    }
  }

  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new PriorityBlockingQueue<>(THREAD_COUNT, QueuedPreparation.ORDER),
          Thread.ofPlatform().name("planner-", 0).daemon().factory());

  /** Requests arrive in the order of admission, which has the small jobs first. */
  private final AtomicLong nextSequence = new AtomicLong();

  private final Connectors connectors;
  private final SubqueryRunner subqueryRunner;

  /** The plans of the subqueries for which a planner thread waits. */
  private final Map<JobSpec.Subquery, PreparedJob> subqueries = new ConcurrentHashMap<>();

  private final PlannerSettings settings;

  public SqlJobPreparer(
      Connectors connectors, SubqueryRunner subqueryRunner, PlannerSettings settings) {
    this.subqueryRunner = subqueryRunner;
    this.connectors = connectors;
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
    return CompletableFuture.supplyAsync(
        () ->
            PlanningHeap.SHARED.callWithinBudget(
                request.job().spec().describeStatement(), () -> planJob(request)),
        action ->
            executor.execute(
                new QueuedPreparation(
                    request.run().priority(), nextSequence.getAndIncrement(), action)));
  }

  private PreparedJob planJob(Request request) {
    Job job = request.job();
    try {
      return new JobPreparation(
              request,
              new SnapshotContext(request, connectors, settings),
              query -> runSubquery(job, query))
          .prepareJob();
    } catch (WillowException e) {
      // An earlier driver's CREATE cannot be fenced, and may arrive after its recovery.
      if (job.execution() instanceof Job.Execution execution
          && execution.epoch() > 1
          && job.spec().target() instanceof String target
          && connectors.getIceberg().isOutsideName(target)
          && connectors.getIceberg().isCommitted(target, Connectors.createContext(job))) {
        return TableStatements.NO_EFFECT;
      }
      throw e;
    }
  }

  /** Another planner thread takes the place of this one while it waits. */
  private Set<String> runSubquery(Job parent, PreparedJob query) {
    JobSpec.Subquery subquery = new JobSpec.Subquery(parent.id(), UUID.randomUUID().toString());
    subqueries.put(subquery, query);
    resizeExecutor();
    try {
      return subqueryRunner.runSubquery(subquery);
    } finally {
      subqueries.remove(subquery);
      resizeExecutor();
    }
  }

  private synchronized void resizeExecutor() {
    int threadCount = THREAD_COUNT + subqueries.size();
    executor.setMaximumPoolSize(Math.max(threadCount, executor.getMaximumPoolSize()));
    executor.setCorePoolSize(threadCount);
  }

  @Override
  public CompletableFuture<Boolean> recoverCommit(Job job, PendingCommit commit, DriverLog log) {
    return CompletableFuture.supplyAsync(
        () ->
            connectors
                .getConnector(commit.connector())
                .recoverCommit(
                    commit.intent(), Connectors.createContext(job), new BlockingCommitLog(log)),
        TransactionCommitter.EXECUTOR);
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
                            new JobSpec("", new JobSpec.Sql(sql), "warm", List.of(), 0),
                            null,
                            null,
                            0,
                            0))
                .map(job -> prepareJob(new Request(job, run, Map.of(), 0, 0)))
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(
            failure -> {
              LOG.warn("The planner warm-up failed", failure);
              return null;
            });
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
