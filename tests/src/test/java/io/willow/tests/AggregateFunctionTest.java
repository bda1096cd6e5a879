package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the aggregate functions through SQL, beside DuckDB queries that spell out their order. */
class AggregateFunctionTest {
  private static TestCluster cluster;
  private static DuckDbOracle oracle;

  @BeforeAll
  static void createTable() throws SQLException {
    cluster = TestCluster.getShared();
    oracle = new DuckDbOracle(cluster);
    oracle.createTable(
        "measurements",
        """
        SELECT i AS id, CASE WHEN i % 10 < 9 THEN 0 ELSE i % 1000 END AS sensor,
            CASE WHEN i % 17 > 0 THEN (hash(i) % 100000) / 8 END AS reading,
            'a long label ' || i % 5000 AS label, i % 3 = 0 AS is_valid
        FROM range(700000) AS t(i)\
        """);
  }

  @AfterAll
  static void closeOracle() throws SQLException {
    oracle.close();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "10, 10", "300, 295", "3000, 2963", "100000, 94954"})
  void approximateDistinctCountOfConsecutiveIntegersEqualsSparks(int count, String expected) {
    assertThat(
            cluster.queryRows(
                "SELECT approx_count_distinct(int(id DIV 2)) FROM range(" + 2 * count + ")"))
        .containsExactly(List.of(expected));
  }

  @Test
  void statisticalAndLogicalFunctionsMatchDuckDb() throws SQLException {
    oracle.assertQueryMatches(
        """
        SELECT sensor, var_pop(reading) AS a, stddev(reading) AS b, covar_samp(reading, id) AS c,
            corr(reading, id) AS d, bool_and(is_valid) AS e, bool_or(is_valid) AS f,
            bit_xor(id) AS g, count_if(is_valid) AS h, max_by(label, id) AS i
        FROM measurements GROUP BY sensor\
        """);
  }

  /** Sensor 0 has more values than one group may collect. */
  @Test
  void percentilesOfLargeGroupsMatchDuckDb() throws SQLException {
    oracle.assertQueryMatches(
        """
        SELECT sensor, median(reading) AS a, quantile_disc(reading, 0.25) AS b,
            percentile_cont(0.99) WITHIN GROUP (ORDER BY reading) FILTER (WHERE is_valid) AS c,
            median(DISTINCT reading) AS d, count(*) AS e
        FROM measurements GROUP BY sensor\
        """);
  }

  @Test
  void duplicatesDoNotCountAgainstSizeLimitOfSet() {
    assertThat(cluster.queryRows("SELECT size(collect_set(label)) FROM measurements"))
        .containsExactly(List.of("5000"));
  }

  @Test
  void collectingFunctionsOrderTheirValues() throws SQLException {
    cluster.runJobs(
        """
        CREATE TABLE collected AS
        SELECT sensor, array_join(collect_list(label), ',') AS a,
            array_join(collect_set(label), ',') AS b,
            listagg(label, ';') WITHIN GROUP (ORDER BY id DESC) AS c,
            first(label) AS d, last(label) AS e, percentile_approx(id, array(0.5, 0.75))[1] AS f
        FROM measurements WHERE sensor > 0 GROUP BY sensor\
        """);
    oracle.assertTableMatches(
        "collected",
        """
        SELECT sensor, string_agg(label, ',' ORDER BY label) AS a,
            string_agg(DISTINCT label, ',' ORDER BY label) AS b,
            string_agg(label, ';' ORDER BY id DESC) AS c,
            min(label) AS d, max(label) AS e, quantile_disc(id, 0.75) AS f
        FROM measurements WHERE sensor > 0 GROUP BY sensor\
        """);
  }

  @Test
  void extremesByKeyOverSlidingFramesMatchDuckDb() throws SQLException {
    oracle.assertQueryMatches(
        """
        SELECT id, max_by(sensor, id * 7 % 1009) OVER w AS a, min_by(id, -id) OVER (ORDER BY id) AS b
        FROM measurements WHERE id < 1000 WINDOW w AS (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 1 FOLLOWING)
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ORDER BY id",
        "ORDER BY id ROWS BETWEEN 3000 PRECEDING AND 2 FOLLOWING",
        "ORDER BY id ROWS BETWEEN 5 FOLLOWING AND UNBOUNDED FOLLOWING",
        "ORDER BY id - id % 2500 RANGE BETWEEN 5000 PRECEDING AND 1 PRECEDING",
        "PARTITION BY sensor"
      })
  void percentilesAndSetsOverFramesMatchDuckDb(String window) throws SQLException {
    oracle.assertQueryMatches(
        """
        SELECT id, median(reading) OVER w AS a, quantile_disc(-id, 0.75) OVER w AS b,
            quantile_cont(sensor, 0.9375) FILTER (WHERE is_valid) OVER w AS c,
            count(DISTINCT substr(label, 1, 15)) FILTER (WHERE is_valid) OVER w AS d
        FROM measurements WHERE id < 20000 WINDOW w AS (%s)
        """
            .formatted(window));
  }
}
