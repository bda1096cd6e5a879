package io.willow.coordinator.planning;

import io.willow.coordinator.driver.JobPreparer;
import io.willow.coordinator.driver.PreparedJob;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.RunSpec;
import io.willow.filesystem.ExternalStorage;
import io.willow.format.table.FileCatalog;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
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
  private record QueuedPreparation(Request request, Runnable action) implements Runnable {
    static final Comparator<Runnable> ORDER =
        Comparator.comparing(
            queued -> ((QueuedPreparation) queued).request(),
            Comparator.comparingInt((Request request) -> request.run().priority())
                .reversed()
                .thenComparingLong(request -> request.job().id()));

    @Override
    public void run() {
      action.run();
    }
  }

  private final ExecutorService executor =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new PriorityBlockingQueue<>(THREAD_COUNT, QueuedPreparation.ORDER),
          Thread.ofPlatform().name("planner-", 0).daemon().factory());
  private final ExternalStorage storage;
  private final FileCatalog files;
  private final long sizeFactor;

  /** Jobs are planned as if each table were {@code sizeFactor} times its size. */
  public SqlJobPreparer(ExternalStorage storage, FileCatalog files, long sizeFactor) {
    this.storage = storage;
    this.files = files;
    this.sizeFactor = sizeFactor;
  }

  @Override
  public CompletableFuture<PreparedJob> prepareJob(Request request) {
    return CompletableFuture.supplyAsync(
        () ->
            PlanningHeap.SHARED.callWithinBudget(
                request.job().spec().describeStatement(),
                () ->
                    new JobPreparation(
                            request, new SnapshotContext(request, storage, files, sizeFactor))
                        .prepareJob()),
        action -> executor.execute(new QueuedPreparation(request, action)));
  }

  /** Loads the planner's classes, which would otherwise add seconds to the first job. */
  public CompletableFuture<Void> warmUp() {
    RunSpec run = new RunSpec("", 0, 0, 0, Map.of(), RunSpec.NO_OWNER);
    return CompletableFuture.allOf(
            WARM_UP_STATEMENTS.stream()
                .map(
                    sql ->
                        new Job(
                            0,
                            run.id(),
                            new JobSpec("", new JobSpec.Sql(sql), null, List.of(), 0),
                            null,
                            null,
                            0,
                            0))
                .map(job -> prepareJob(new Request(job, run, Map.of())))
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
