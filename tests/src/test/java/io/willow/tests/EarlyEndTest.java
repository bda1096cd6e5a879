package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks that end early at random points, in every operator, give the bits of undivided tasks. */
class EarlyEndTest {
  private static final int RUN_COUNT = Integer.getInteger("willow.early-end.runs", 1);
  private static final String WINDOW =
      " FROM samples WINDOW w AS (PARTITION BY key ORDER BY moment)";

  @AutoClose private static TestCluster cluster;
  @AutoClose private static DuckDbOracle oracle;

  @BeforeAll
  static void startCluster() throws IOException, SQLException {
    cluster =
        TestCluster.start(
            "--coordinators=1",
            "--workers=3",
            "--worker-cores=2",
            "--worker-memory=256m",
            "--set=memory.stress=true",
            "--set=worker.checkpoint.random=true",
            "--set=planner.size-factor=20000",
            "--set=coordinator.max-task-bytes=100000");
    oracle = new DuckDbOracle(cluster);
    Path file =
        oracle.createTable(
            "samples",
            """
            SELECT i AS id, CASE WHEN i % 10 < 6 THEN 'hot' WHEN i % 10 > 6 THEN 'k' || hash(i) % 200 END AS key,
              CASE WHEN i % 97 > 0 THEN CAST(hash(i + 1) % 3000 AS INT) END AS moment,
              CASE WHEN i % 3 > 0 THEN CAST(hash(i + 2) % 1000 AS BIGINT) - 500 END AS amount,
              pow(10, hash(i + 3) % 30 - 10.0) / (i - 3000.5) AS ratio
            FROM range(6000) AS indexes(i)
            """);
    TestCluster shared = TestCluster.getShared();
    shared.attachTable(
        "samples", Files.copy(file, shared.getFilesDirectory().resolve("early_end.parquet")));
  }

  /** Returns an operator, and a query that has it. */
  static Stream<Arguments> listQueries() {
    return Stream.of(
        arguments(
            "Aggregate FINAL",
            "SELECT key, sum(ratio), stddev(ratio), max(amount) FROM samples GROUP BY key HAVING count(*) > 3"),
        arguments(
            "Aggregate SINGLE",
            "SELECT a.moment, avg(a.ratio * b.ratio) FROM samples a JOIN samples b ON a.moment = b.moment GROUP BY 1"),
        arguments(
            "SortedAggregate",
            "SELECT key, sort_array(collect_list(amount)), sum(ratio) FROM samples GROUP BY key"),
        arguments(
            "Expand",
            "SELECT key, amount % 5, sum(r) FROM (SELECT key, amount, sum(ratio) AS r FROM samples GROUP BY ALL) GROUP BY CUBE (key, amount % 5)"),
        arguments(
            "Explode",
            "SELECT key, x FROM (SELECT key, count(*) % 9 AS n FROM samples GROUP BY key) LATERAL VIEW explode(sequence(0, n)) AS x"),
        arguments(
            "Union",
            "SELECT m, count(*) FROM (SELECT moment AS m FROM samples UNION ALL SELECT CAST(max(amount) AS INT) FROM samples GROUP BY key) GROUP BY m"),
        arguments(
            "FULL_OUTER",
            "SELECT a.id, b.id FROM samples a FULL JOIN samples b ON a.moment = b.amount"),
        arguments(
            "_OUTER",
            "SELECT a.id, b.id, c.id FROM samples a LEFT JOIN samples b ON a.moment = b.id JOIN samples c ON a.moment = c.moment"),
        arguments(
            "_ANTI",
            "SELECT id FROM samples a WHERE NOT EXISTS (SELECT 1 FROM samples b WHERE b.moment = a.id)"),
        arguments(
            "Join",
            "SELECT a.id, count(*) FROM samples a JOIN samples b ON a.key = b.key AND b.id BETWEEN a.id AND a.id + 9 GROUP BY 1"),
        arguments("TopN", "SELECT id, ratio FROM samples ORDER BY amount, id LIMIT 700 OFFSET 50"),
        arguments(
            "PartitionTopN",
            "SELECT key, id FROM (SELECT key, id, rank() OVER w AS r" + WINDOW + ") WHERE r <= 4"),
        arguments(
            "SortedLookup",
            "SELECT id, row_number() OVER (ORDER BY moment, id), sum(ratio) OVER (ORDER BY moment, id) FROM samples"),
        arguments(
            "Window",
            "SELECT id, dense_rank() OVER w, cume_dist() OVER w, lag(id, 70) OVER w, lead(amount) IGNORE NULLS OVER w, sum(ratio) OVER (w RANGE BETWEEN 40 PRECEDING AND 9 FOLLOWING)"
                + WINDOW),
        arguments(
            "Window",
            "SELECT id, percentile(amount, 0.3) OVER w, percentile(amount, 0.5) OVER (w ROWS 9 PRECEDING), size(collect_set(amount) OVER w), collect_list(amount) OVER (w ROWS BETWEEN 5 PRECEDING AND 2 PRECEDING), sort_array(collect_set(amount % 7) OVER (w RANGE 9 PRECEDING))"
                + WINDOW));
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void rowsAreIdentical(String operator, String query) {
    assertThat(cluster.queryRows("EXPLAIN " + query).toString()).contains(operator);
    List<String> expected = sortRows(TestCluster.getShared().queryRows(query));
    for (int run = 0; run < RUN_COUNT; run++) {
      assertThat(sortRows(cluster.queryRows(query))).isNotEmpty().isEqualTo(expected);
    }
  }

  private static List<String> sortRows(List<List<String>> rows) {
    return rows.stream().map(List::toString).sorted().toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"key DESC, amount", "array(amount), key", "ratio"})
  void orderIsIdentical(String keys) {
    String query = "SELECT * FROM samples ORDER BY " + keys;
    assertThat(cluster.queryRows(query)).isEqualTo(TestCluster.getShared().queryRows(query));
  }

  @Test
  void singleFileHintHoldsForADividedSort() throws IOException {
    for (int run = 0; run < 3; run++) {
      Path directory = cluster.getFilesDirectory().resolve("single_file_" + run);
      cluster.runJobs(
          "INSERT OVERWRITE DIRECTORY '%s' USING csv SELECT /*+ COALESCE(1) */ id FROM samples"
              .formatted(directory));
      try (Stream<Path> files = Files.walk(directory)) {
        assertThat(files.filter(path -> path.toString().endsWith(".csv")))
            .singleElement()
            .satisfies(path -> assertThat(Files.readAllLines(path)).hasSize(6000));
      }
    }
  }
}
