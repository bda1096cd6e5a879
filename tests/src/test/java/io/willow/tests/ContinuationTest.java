package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Jobs whose one small input file takes seconds of CPU time are divided among idle cores. */
class ContinuationTest {
  private static TestCluster cluster;
  @AutoClose private static DuckDbOracle oracle;

  @BeforeAll
  static void createTables() throws SQLException {
    cluster = TestCluster.getShared();
    oracle = new DuckDbOracle(cluster);
    oracle.createTable("few_rows", "SELECT i, i % 2 AS k FROM range(600) t(i)");
  }

  private static final String SLOW_ROWS =
      " LATERAL VIEW explode(sequence(1, 12000)) AS x"
          + " WHERE md5(CAST(i * 100000 + x AS STRING)) LIKE '000%'";
  private static final String EXPECTED_ROWS =
      "SELECT i, x::INT AS x FROM few_rows, range(1, 12001) t(x)"
          + " WHERE md5((i * 100000 + x)::VARCHAR) LIKE '000%'";

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"divided_scan; few_rows", "divided_groups; (SELECT i FROM few_rows GROUP BY i) g"})
  void stragglerIsDivided(String table, String source) throws SQLException {
    var job =
        cluster
            .runJobs("CREATE TABLE " + table + " AS SELECT i, x FROM " + source + SLOW_ROWS)
            .jobs()
            .getFirst();
    assertThat(job.state()).as("%s", job).isEqualTo(JobState.COMMITTED);
    assertThat(job.startedTaskCount()).isGreaterThan(3);
    oracle.assertTableMatches(table, EXPECTED_ROWS);
  }

  @Test
  void rangeIsSplitFromTheStart() {
    var job =
        cluster
            .runJobs("CREATE TABLE numbers AS SELECT sum(id) AS s FROM range(-5, 30000000, 3)")
            .jobs()
            .getFirst();
    assertThat(job.startedTaskCount()).isGreaterThan(4);
    assertThat(cluster.queryRows("SELECT s FROM numbers"))
        .containsExactly(
            List.of(
                Long.toString(LongStream.iterate(-5, id -> id < 30_000_000, id -> id + 3).sum())));
  }

  @Test
  void expandingJoinBelowAnAggregationByItsKeyIsDivided() throws SQLException {
    oracle.createTable("hot_pairs", "SELECT if(i < 25000, 0, i) AS k, i FROM range(2500000) t(i)");
    String query =
        "SELECT sum(m) AS s FROM (SELECT max(a.i % (b.i + 1)) AS m FROM hot_pairs a JOIN hot_pairs b ON a.k = b.k GROUP BY a.k)";
    assertThat(cluster.queryRows("EXPLAIN " + query).toString()).contains("Aggregate SINGLE");
    var job = cluster.runJobs("CREATE TABLE pair_sum AS " + query).jobs().getFirst();
    assertThat(cluster.getClient().getJob(job.id()).stages())
        .filteredOn(stage -> stage.plan().contains("Aggregate SINGLE"))
        .singleElement()
        .satisfies(
            stage -> assertThat(stage.maxTaskCpuSeconds()).isLessThan(stage.cpuSeconds() / 2));
    assertThat(cluster.queryRows("SELECT s FROM pair_sum"))
        .containsExactly(List.of(Long.toString(LongStream.range(24_999, 2_500_000).sum())));
  }
}
