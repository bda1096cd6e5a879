package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.JobState;
import io.willow.api.RunRequest;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** INSERT, partitioned tables, views and parameters, as a nightly job uses them. */
class TableStatementTest {
  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void insertAppendsAndOverwriteReplaces() {
    executeAll(
        "CREATE TABLE ledger (id BIGINT, note STRING)",
        "INSERT INTO ledger VALUES (1, 'a')",
        "INSERT INTO ledger (id) SELECT id + 1 FROM ledger");
    assertThat(queryText("SELECT * FROM ledger ORDER BY id")).isEqualTo("[[1, a], [2, null]]");
    executeAll("INSERT OVERWRITE TABLE ledger SELECT id * 10, 'b' FROM ledger WHERE id = 2");
    assertThat(queryText("SELECT * FROM ledger")).isEqualTo("[[20, b]]");
  }

  @Test
  void overwritingPartitionsIsSafeToRerun() {
    executeAll(
        "CREATE TABLE daily (n INT) PARTITIONED BY (day DATE)",
        "INSERT INTO daily VALUES (1, DATE '2026-03-01'), (2, DATE '2026-03-02'), (3, DATE"
            + " '2026-03-03'), (4, NULL)");
    for (int run = 0; run < 2; run++) {
      executeAll(
          "INSERT OVERWRITE daily PARTITION (day = '2026-03-01') VALUES (10)",
          "SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT OVERWRITE daily PARTITION (day) VALUES (20, DATE '2026-03-02'), (50, DATE"
              + " '2026-03-05')",
          "INSERT OVERWRITE daily PARTITION (day = '2026-3-3') SELECT n FROM daily WHERE FALSE");
      assertThat(queryText("SELECT * FROM daily ORDER BY day"))
          .isEqualTo("[[4, null], [10, 2026-03-01], [20, 2026-03-02], [50, 2026-03-05]]");
    }
    assertThat(queryText("SELECT sum(n) FROM daily WHERE day > '2026-03-01'")).isEqualTo("[[70]]");
    assertThat(queryText("SELECT n FROM daily WHERE day IS NULL")).isEqualTo("[[4]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          VARCHAR(3) | 'abc '                 | abc
          CHAR(2)    | 'de '                  | de
          STRING     | TIMESTAMP '2026-03-01' | 2026-03-01 00:00:00
          STRING     | DATE '2026-3-1'        | 2026-03-01
          STRING     | 0.00000001             | 0.00000001
          STRING     | X'41'                  | A
          """)
  void partitionConstantIsCastToAStringColumn(String type, String constant, String stored) {
    executeAll(
        "CREATE OR REPLACE TABLE cast_partition (n INT, p " + type + ") PARTITIONED BY (p)",
        "INSERT INTO cast_partition VALUES (1, '" + stored + "')",
        "SET TIME ZONE 'Asia/Tokyo'; INSERT OVERWRITE cast_partition PARTITION (p = "
            + constant
            + ") SELECT 2");
    assertThat(queryText("TABLE cast_partition")).isEqualTo("[[2, " + stored + "]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          INSERT OVERWRITE $t PARTITION (n, p) VALUES (2, 'a')          | not a partition column
          INSERT OVERWRITE $t PARTITION (p = 'a', p = NULL) VALUES (2) | named twice
          ALTER TABLE $t DROP PARTITION (p = 'a', P = 'b') | named twice
          TRUNCATE TABLE $t PARTITION (p = '')                         | empty string
          ALTER TABLE $t DROP PARTITION (p = '')                       | empty string
          """)
  void invalidPartitionClauseDeletesNothing(String statement, String expectedMessage) {
    executeAll(
        "CREATE OR REPLACE TABLE checked_partition (n INT, p STRING) PARTITIONED BY (p) TBLPROPERTIES ('partitionOverwriteMode' = 'static')",
        "INSERT INTO checked_partition VALUES (1, NULL)");
    assertThatThrownBy(() -> cluster.queryRows(statement.replace("$t", "checked_partition")))
        .hasMessageContaining(expectedMessage);
    assertThat(queryText("TABLE checked_partition")).isEqualTo("[[1, null]]");
  }

  @Test
  void aStaticPartitionIsFoundByValueAndNotBySpelling() {
    executeAll(
        "CREATE TABLE hourly (n INT) PARTITIONED BY (site STRING, hour INT, rate DECIMAL(4, 2))",
        "INSERT INTO hourly VALUES (1, 'a/b=c', 7, 1.5), (2, 'a/b=c', 8, 1.5)",
        "INSERT OVERWRITE hourly PARTITION (site = 'a/b=c', hour = '07', rate = 1.5) SELECT n FROM"
            + " hourly WHERE FALSE");
    assertThat(queryText("SELECT * FROM hourly")).isEqualTo("[[2, a/b=c, 8, 1.50]]");
  }

  @Test
  void updateAndMergeStoreAnEmptyPartitionValueAsNull() {
    executeAll(
        "CREATE TABLE regional (n INT, note STRING) PARTITIONED BY (region STRING)",
        "INSERT INTO regional VALUES (1, 'a', 'east'), (2, 'b', 'west')",
        "UPDATE regional SET region = '', note = '' WHERE n = 1",
        "MERGE INTO regional t USING (SELECT explode(array(2, 3)) AS n, 'c' AS note, '' AS region) s ON t.n = s.n WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *");
    assertThat(queryText("SELECT * FROM regional ORDER BY n"))
        .isEqualTo("[[1, , null], [2, c, null], [3, c, null]]");
  }

  @Test
  void charColumnIsPaddedInComparisonsWhereSparkPadsIt() {
    executeAll(
        "CREATE TABLE long_codes (c CHAR(4))",
        "CREATE TABLE short_codes (c CHAR(2))",
        "INSERT INTO long_codes VALUES ('a')",
        "INSERT INTO short_codes VALUES ('a')");
    assertThat(queryText("SELECT c FROM long_codes JOIN short_codes USING (c)"))
        .isEqualTo("[[a   ]]");
    assertThat(
            queryText("SELECT c FROM (TABLE long_codes UNION ALL TABLE short_codes) WHERE c = 'a'"))
        .isEqualTo("[[a   ]]");
    assertThat(
            queryText(
                "SELECT c = lower('A'), c IN (lower('A'), 'b'), c BETWEEN 'A' AND 'a' FROM long_codes"))
        .isEqualTo("[[true, true, false]]");
  }

  @Test
  void lengthThatATableInheritsFromAUnionLimitsOnlyLaterAssignments() {
    executeAll(
        "CREATE TABLE country_codes (c CHAR(2))",
        "INSERT INTO country_codes VALUES ('DE')",
        "CREATE TABLE country_totals AS SELECT 1 AS n, c FROM country_codes UNION ALL VALUES (2, 'total'), (3, 'x'), (4, 'y   '), (5, 'z')",
        "UPDATE country_totals SET c = 'F   ' WHERE n = 1",
        "UPDATE country_totals SET c = 'no match' WHERE n = 9",
        "DELETE FROM country_totals WHERE n = 5",
        "CREATE TABLE copied_totals AS TABLE country_totals");
    assertThat(queryText("SELECT c FROM copied_totals ORDER BY n"))
        .isEqualTo("[[F ], [total], [x ], [y   ]]");
    for (String statement :
        List.of(
            "INSERT INTO country_totals VALUES (6, 'other')",
            "UPDATE country_totals SET c = 'other' WHERE n = 1",
            "MERGE INTO country_totals t USING (SELECT 1 AS n, 'other' AS c) s ON t.n = s.n WHEN MATCHED THEN UPDATE SET *",
            "MERGE INTO country_totals t USING (SELECT 6 AS n, 'other' AS c) s ON t.n = s.n WHEN NOT MATCHED THEN INSERT *",
            "INSERT INTO country_totals REPLACE WHERE n = 1 VALUES (1, 'other')")) {
      assertThatThrownBy(() -> executeAll(statement), "%s", statement)
          .hasMessageContaining("exceeds the length");
    }
  }

  @Test
  void aFailedOverwriteChangesNothing() {
    executeAll("CREATE TABLE divisors AS SELECT * FROM (VALUES (1), (0)) AS t(n)");
    assertThatThrownBy(() -> executeAll("INSERT OVERWRITE divisors SELECT 6 / n FROM divisors"))
        .hasMessageContaining("Division by zero");
    assertThatThrownBy(() -> executeAll("INSERT INTO divisors VALUES (1, 2)"))
        .hasMessageContaining("2 columns");
    assertThatThrownBy(() -> executeAll("INSERT INTO divisors VALUES ('x')"))
        .hasMessageContaining("without a CAST");
    assertThat(queryText("SELECT * FROM divisors ORDER BY n")).isEqualTo("[[0], [1]]");
  }

  @Test
  void aRunOrdersJobsThroughViewsAndKeepsParametersAsText() {
    List<String> statements =
        List.of(
            "CREATE TABLE labelled AS SELECT n, :label AS label FROM recent_numbers WHERE day ="
                + " :run_date",
            "CREATE VIEW recent_numbers AS SELECT * FROM dated_numbers WHERE n > 1",
            "CREATE TABLE dated_numbers AS SELECT n, date_add(DATE '2026-03-01', n) AS day FROM"
                + " (VALUES (1), (2), (3)) AS t(n)");
    String runId = UUID.randomUUID().toString();
    cluster
        .getClient()
        .submitRun(
            new RunRequest(
                runId,
                statements.stream()
                    .map(
                        sql ->
                            new RunRequest.JobSource("statement_" + statements.indexOf(sql), sql))
                    .toList(),
                0,
                0,
                Map.of("run_date", "2026-03-03", "label", "it's; --")));
    assertThat(cluster.awaitRun(runId).jobs()).allMatch(job -> job.state() == JobState.COMMITTED);
    assertThat(queryText("SELECT * FROM labelled")).isEqualTo("[[2, it's; --]]");
    executeAll("INSERT INTO dated_numbers (n) VALUES (9)");
    assertThat(queryText("SELECT sum(n) FROM recent_numbers")).isEqualTo("[[14]]");
  }

  @Test
  void aStaticPartitionCanBeNullNegativeBooleanOrDoubleQuoted() {
    executeAll(
        "CREATE TABLE flagged (n INT COMMENT 'a') COMMENT 'b' STORED AS PARQUET PARTITIONED BY (day"
            + " DATE, shift INT, flag BOOLEAN, site STRING COMMENT 'c')");
    for (int run = 0; run < 2; run++) {
      executeAll(
          "INSERT OVERWRITE flagged PARTITION (day = NULL, shift = -1, flag = TRUE, site = \"n\")"
              + " SELECT "
              + run);
    }
    assertThat(queryText("SELECT * FROM flagged")).isEqualTo("[[1, null, -1, true, n]]");
  }

  @Test
  void aViewDoesNotReplaceATable() {
    executeAll("CREATE TABLE retained AS SELECT 1 AS n");
    assertThatThrownBy(() -> executeAll("CREATE OR REPLACE VIEW retained AS SELECT 2 AS n"))
        .hasMessageContaining("is a table");
    assertThat(queryText("SELECT * FROM retained")).isEqualTo("[[1]]");
  }

  @Test
  void aViewCannotDependOnItsReadersParameters() {
    assertThat(
            cluster
                .tryCommand("sql", "--param", "n=1", "CREATE VIEW unbound AS SELECT :n AS n")
                .exitCode())
        .isOne();
    cluster.runCommand("sql", "--param", "n=1", "CREATE VIEW unbound AS SELECT ${n} AS n");
    assertThat(queryText("SELECT * FROM unbound")).isEqualTo("[[1]]");
  }

  @Test
  void commentsNest() {
    assertThat(queryText("SELECT 1 /* a /* b */ + 1 -- */, '/*' /**/")).isEqualTo("[[1, /*]]");
    assertThatThrownBy(() -> executeAll("SELECT 1 /* a /* b */"))
        .hasMessageContaining("unclosed comment");
  }

  private void executeAll(String... statements) {
    Stream.of(statements).forEach(cluster::queryRows);
  }

  private String queryText(String query) {
    return cluster.queryRows(query).toString();
  }
}
