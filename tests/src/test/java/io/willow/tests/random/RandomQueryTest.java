package io.willow.tests.random;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.tests.DuckDbOracle;
import io.willow.tests.TestCluster;
import io.willow.tests.random.QueryGenerator.Comparison;
import io.willow.tests.random.QueryGenerator.Query;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Compares random queries with DuckDB. Each round of consecutive seeds has its own tables and its
 * own cluster, with a random pool size and, in two rounds of three, revocation at every safe point.
 *
 * <p>{@code -Dwillow.random.first-seed=S -Dwillow.random.queries=1} replays seed S.
 */
class RandomQueryTest {
  private static final long FIRST_SEED = Long.getLong("willow.random.first-seed", 0);
  private static final int QUERY_COUNT = Integer.getInteger("willow.random.queries", 300);
  private static final int CLIENT_COUNT = Integer.getInteger("willow.random.clients", 4);
  private static final String DISABLE_OPTIMIZER = "PRAGMA disable_optimizer; ";
  private static final int SEEDS_PER_ROUND = 5000;
  private static final List<Integer> SIZE_FACTORS = List.of(50_000, 1, 2_000, 1_000_000);

  private final Queue<Long> failedSeeds = new ConcurrentLinkedQueue<>();
  private final AtomicInteger matchCount = new AtomicInteger();
  private final AtomicInteger nonEmptyCount = new AtomicInteger();
  private final AtomicInteger oracleErrorCount = new AtomicInteger();
  private final AtomicInteger recheckCount = new AtomicInteger();

  @Test
  void resultsMatchDuckDb() throws IOException, SQLException {
    long start = FIRST_SEED;
    while (start < FIRST_SEED + QUERY_COUNT) {
      long round = start / SEEDS_PER_ROUND;
      long end = Math.min((round + 1) * SEEDS_PER_ROUND, FIRST_SEED + QUERY_COUNT);
      runRound(round, start, end);
      System.out.printf(
          "Seeds %d to %d: %s match (%s with rows), %d differ, %s fail in DuckDB%n",
          FIRST_SEED, end - 1, matchCount, nonEmptyCount, failedSeeds.size(), oracleErrorCount);
      start = end;
    }
    assertThat(failedSeeds).isEmpty();
    assertThat(matchCount.get() + oracleErrorCount.get()).isEqualTo(QUERY_COUNT);
    assertThat(oracleErrorCount.get() + recheckCount.get())
        .isLessThanOrEqualTo(1 + QUERY_COUNT / 1000);
  }

  private void runRound(long round, long startSeed, long endSeed) throws IOException, SQLException {
    Choices choices = new Choices(~round);
    try (TestCluster cluster = startCluster(choices, round);
        DuckDbOracle oracle = new DuckDbOracle(cluster);
        ExecutorService clients = Executors.newFixedThreadPool(CLIENT_COUNT)) {
      RandomTables.createAll(cluster, oracle, choices);
      LongStream.range(startSeed, endSeed)
          .forEach(seed -> clients.execute(() -> checkQuery(seed, cluster, oracle)));
    }
  }

  private static TestCluster startCluster(Choices choices, long round) {
    return TestCluster.start(
        "--coordinators=1",
        "--workers=" + choices.nextInt(1, 3),
        "--worker-cores=2",
        "--worker-memory=256m",
        "--set=worker.pool.bytes=" + (choices.nextInt(32, 128) << 20),
        "--set=memory.stress=" + (round % 3 != 2),
        "--set=worker.checkpoint.random=" + (round % 3 != 1),
        // Without these, the small tables would only ever get broadcast joins and single tasks.
        "--set=planner.size-factor=" + SIZE_FACTORS.get(Math.floorMod(round, SIZE_FACTORS.size())),
        "--set=coordinator.max-task-bytes=" + choices.pickOne(List.of(10_000, 40_000, 400_000)));
  }

  private void checkQuery(long seed, TestCluster cluster, DuckDbOracle oracle) {
    Query query = new QueryGenerator(seed).generateQuery();
    Optional<String> difference;
    try {
      List<List<String>> expected = queryOracle(query, oracle);
      List<List<String>> actual = runQuery(seed, query, cluster);
      difference = ResultComparator.findDifference(query, expected, actual);
      if (difference.isPresent()) {
        // DuckDB's optimizer changes a few results; see journal/random-queries.md.
        recheckCount.incrementAndGet();
        System.out.printf("Rechecking seed %d without DuckDB's optimizer%n", seed);
        difference =
            ResultComparator.findDifference(query, queryUnoptimized(query, oracle), actual);
      }
      nonEmptyCount.addAndGet(difference.isEmpty() && !expected.isEmpty() ? 1 : 0);
    } catch (SQLException e) {
      // Mostly an overflow. Whether one occurs depends on the plan, so there is nothing to compare.
      oracleErrorCount.incrementAndGet();
      System.out.printf("DuckDB fails on seed %d: %s%n", seed, e.getMessage().split("\n")[0]);
      return;
    } catch (RuntimeException e) {
      difference = Optional.of(e.toString());
    }
    if (difference.isEmpty()) {
      matchCount.incrementAndGet();
    } else {
      failedSeeds.add(seed);
      System.out.printf("Seed %d: %s%n  %s%n", seed, query.sql(), difference.get());
    }
  }

  /** DuckDB's optimizer fails on a few queries that it can run unoptimized. */
  private static List<List<String>> queryOracle(Query query, DuckDbOracle oracle)
      throws SQLException {
    try {
      return oracle.queryRows(query.sql());
    } catch (SQLException e) {
      return oracle.queryRows(DISABLE_OPTIMIZER + query.sql());
    }
  }

  private static List<List<String>> queryUnoptimized(Query query, DuckDbOracle oracle) {
    try {
      return oracle.queryRows(DISABLE_OPTIMIZER + query.sql());
    } catch (SQLException e) {
      throw new IllegalStateException("The results differ, and the recheck failed", e);
    }
  }

  /**
   * One query in ten goes through a committed table, to cover the writer and Willow's own files.
   */
  private static List<List<String>> runQuery(long seed, Query query, TestCluster cluster) {
    if (seed % 10 != 0 || query.comparison() == Comparison.ORDERED) {
      return cluster.queryRows(query.sql());
    }
    String table = "result_" + seed;
    cluster.queryRows("CREATE TABLE " + table + " AS " + query.sql());
    List<List<String>> rows = cluster.queryRows("SELECT * FROM " + table);
    cluster.queryRows("DROP TABLE " + table);
    return rows;
  }
}
