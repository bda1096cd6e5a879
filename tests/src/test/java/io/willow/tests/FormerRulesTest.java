package io.willow.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.JobState;
import io.willow.api.QueryResult;
import io.willow.sql.PlanningContext;
import io.willow.sql.migration.SqlMigration;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens state whose meaning depends on SQL rules that have changed since release 35ed558. That
 * release ran these statements for the archive, and was stopped before the last one could commit.
 *
 * <pre>
 * CREATE TABLE empty_partition PARTITIONED BY (p) AS
 *   SELECT * FROM VALUES (1, ''), (2, ''), (3, NULL), (4, 'a') t(id, p);
 * CREATE VIEW date_difference AS SELECT DATE '2026-03-11' - DATE '2026-03-01' AS days;
 * CREATE TABLE source AS SELECT 'a17' AS code;
 * CREATE TABLE quoted_name AS SELECT "code" AS c FROM source
 * </pre>
 */
class FormerRulesTest {
  @AutoClose static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.restore(
            TestCluster.HOME.resolve("tests/src/test/resources/former-rules/35ed558.tar.gz"));
  }

  private static List<String> listIds(String condition) {
    return cluster
        .queryRows("SELECT id FROM empty_partition WHERE " + condition + " ORDER BY id")
        .stream()
        .map(List::getFirst)
        .toList();
  }

  @Test
  void emptyPartitionValueStaysDistinctFromNull() {
    cluster.queryRows("DELETE FROM empty_partition WHERE id = 1");
    assertThat(listIds("p = ''")).containsExactly("2");

    String overwrite =
        "SET spark.sql.sources.partitionOverwriteMode = dynamic;"
            + "INSERT OVERWRITE empty_partition PARTITION (p) SELECT * FROM empty_partition WHERE ";
    assertThatThrownBy(() -> cluster.queryRows(overwrite + "p = ''"))
        .hasMessageContaining("UPDATE empty_partition SET p = NULL WHERE p = ''");
    cluster.queryRows(overwrite + "p <> ''");

    cluster.queryRows("UPDATE empty_partition SET id = 5 WHERE id = 2");
    cluster.queryRows("INSERT INTO empty_partition VALUES (6, '')");
    assertThat(listIds("p IS NULL")).containsExactly("3", "6");
    assertThat(listIds("p = ''")).containsExactly("5");

    assertThatThrownBy(
            () -> cluster.queryRows("ALTER TABLE empty_partition DROP PARTITION (p = '')"))
        .hasMessageContaining("cannot be the empty string");
    cluster.queryRows("DELETE FROM empty_partition WHERE p = ''");
    assertThat(listIds("true")).containsExactly("3", "4", "6");
  }

  @Test
  void viewReturnsItsFormerRows() {
    assertThat(cluster.queryRows("TABLE date_difference")).containsExactly(List.of("10"));
  }

  /** The archive is the same cluster after release 1bff178b has run on it. */
  @Test
  void viewKeepsTheRowsOfAnIntermediateRelease() {
    try (TestCluster upgraded =
        TestCluster.restore(
            TestCluster.HOME.resolve(
                "tests/src/test/resources/former-rules/35ed558-1bff178b.tar.gz"))) {
      assertThat(upgraded.queryRows("TABLE date_difference"))
          .containsExactly(List.of("INTERVAL '10' DAY"));
      upgraded.runCommand("cluster", "restart-node", "coordinator-1");
      assertThat(upgraded.queryRows("TABLE date_difference"))
          .containsExactly(List.of("INTERVAL '10' DAY"));
    }
  }

  @Test
  void unfinishedJobCommitsItsFormerRows() {
    assertThat(cluster.awaitRun("unfinished").jobs().getFirst().state())
        .isEqualTo(JobState.COMMITTED);
    assertThat(cluster.queryRows("TABLE quoted_name")).containsExactly(List.of("a17"));
  }

  /** Returns the rows, as JSON, of a view that version 0.1 stored. */
  private static String readAsFormerView(String query) throws IOException {
    return readView(query);
  }

  /** {@code script} is a query after SET statements, as formats 4 to 6 stored it. */
  private static String readAsEarlierView(String script) throws IOException {
    return readView("SET willow.firstReleaseView=false; " + script);
  }

  /** No release can store such a text now, so this migrates it itself. It must read no table. */
  private static String readView(String storedText) throws IOException {
    PlanningContext noTables =
        (PlanningContext)
            Proxy.newProxyInstance(
                PlanningContext.class.getClassLoader(),
                new Class<?>[] {PlanningContext.class},
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "getStartTime" -> Instant.EPOCH;
                      case "getRandomSeed" -> 0L;
                      case "getParameters", "listEntries" -> Map.of();
                      default -> InvocationHandler.invokeDefault(proxy, method, arguments);
                    });
    String sql =
        SqlMigration.createViewEntry("former", storedText, 3, List.of(), noTables).query().get();
    try (QueryResult result = cluster.getClient().executeQuery(sql)) {
      return new String(result.rows().readAllBytes(), UTF_8).lines().sorted().collect(joining(" "));
    }
  }

  /** The rows were recorded from release 35ed558. */
  @ParameterizedTest
  @CsvFileSource(
      resources = "/former-rules/queries.txt",
      delimiterString = " => ",
      quoteCharacter = '\0')
  void changedRuleIsKeptOrRefused(String query, String expectedRows) throws IOException {
    if (expectedRows.startsWith("REFUSED")) {
      assertThatThrownBy(() -> readAsFormerView(query)).hasMessageContaining("has changed");
    } else {
      assertThat(readAsFormerView(query)).as(query).isEqualTo(expectedRows);
    }
  }

  @ParameterizedTest
  @CsvFileSource(
      resources = "/former-rules/1bff178b-queries.txt",
      delimiterString = " => ",
      quoteCharacter = '\0')
  void viewOfTheLastReleaseKeepsItsRows(String script, String expectedRows) throws IOException {
    if (expectedRows.startsWith("REFUSED")) {
      assertThatThrownBy(() -> readAsEarlierView(script)).hasMessageContaining("has changed");
    } else {
      assertThat(readAsEarlierView(script)).as(script).isEqualTo(expectedRows);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 'all' AS a, 'all' AS b FROM range(1) GROUP BY ROLLUP (a, b)",
        "SELECT 'all' AS a, 'all' AS b, grouping_id() FROM range(1) GROUP BY ROLLUP ((a, b))",
        "SELECT 'all' AS a, 'all' AS b, grouping__id FROM range(1) GROUP BY ROLLUP ((a, b))",
        "SELECT 'all' AS a, 'all' AS b, 'all' AS c FROM range(1) GROUP BY ROLLUP ((a, b))"
      })
  void viewOfTheLastReleaseWithEqualConstantKeysIsRefused(String query) {
    assertThatThrownBy(() -> readAsEarlierView(query)).hasMessageContaining("has changed");
  }

  /** Release 1bff178b rounded the decimal to the scale of a type that also holds the integer. */
  @Test
  void correctionOfAWrongResultAppliesToAnOldView() throws IOException {
    assertThat(
            readAsEarlierView("SELECT v > 0 FROM VALUES (CAST('7e-30' AS DECIMAL(38, 30))) t(v)"))
        .isEqualTo("[true]");
  }

  @Test
  void viewOfTheLastReleaseKeepsItsNegatedInFlag() throws IOException {
    String query = "SELECT * FROM (SELECT id IN (SELECT int(NULL)) AS f FROM range(1)) WHERE ";
    for (String condition : List.of("NOT f", "f = false")) {
      assertThat(readAsEarlierView(query + condition)).as(condition).isEqualTo("[false]");
    }
    assertThat(cluster.queryRows(query + "NOT f")).isEmpty();
  }

  /** Version 0.1 returned 0.0 and a timestamp, where Spark returns -0.0 and NULL. */
  @Test
  void currentRulesForUnusualValuesApplyToAnOldView() throws IOException {
    assertThat(readAsFormerView("SELECT array(-0D), TRY_CAST('2026-03-01 10:00Z' AS TIMESTAMP)"))
        .isEqualTo("[[-0.0],null]");
  }
}
