package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query that is evaluated more than once has the same ties, and its own random values. */
class RepeatedEvaluationTest {
  private static final TestCluster CLUSTER = TestCluster.getShared();
  private static final String NUMBERED =
      "SELECT *, row_number() OVER (PARTITION BY k ORDER BY g) AS n FROM tied_values";

  @BeforeAll
  static void createTable() {
    CLUSTER.queryRows(
        "CREATE TABLE tied_values AS SELECT id % 10 AS k, id % 3 AS g, xxhash64(id, 2) AS v, id FROM range(1000)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE TEMPORARY VIEW", "CACHE TABLE"})
  void statementsAgreeOnTheRandomValuesOfRowsThatDifferOnlyInColumnsWithTheTime(String command) {
    assertThat(
            CLUSTER.queryRows(
                command
                    + """
                     source AS SELECT DISTINCT unix_micros(now()) + id % 7 AS age, concat(id, '_', current_date()) AS name FROM range(1000);
                    CREATE TEMPORARY VIEW scored AS SELECT *, rand(1) AS score FROM source;
                    CREATE OR REPLACE TABLE timed_low AS SELECT name FROM scored WHERE score < 0.5;
                    CREATE OR REPLACE TABLE timed_high AS SELECT age, name FROM scored WHERE score >= 0.5;
                    SELECT count(*), count(DISTINCT substring_index(name, '_', 1))
                    FROM (TABLE timed_low UNION ALL SELECT name FROM timed_high)
                    """))
        .containsExactly(List.of("1000", "1000"));
  }

  @Test
  void jobsOfOneRunGenerateDifferentUuids() {
    List<String> tables = IntStream.range(0, 4).mapToObj(index -> "uuids_" + index).toList();
    CLUSTER.awaitRun(
        CLUSTER.submitJobs(
            tables.stream()
                .map(table -> "CREATE TABLE " + table + " AS SELECT uuid() AS u FROM tied_values")
                .toList()));

    assertRow(
        "SELECT count(DISTINCT u) FROM (TABLE " + String.join(" UNION ALL TABLE ", tables) + ")",
        "4000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"VIEW", "TEMPORARY VIEW"})
  void eachReferenceToAViewHasItsOwnUuids(String kind) {
    assertRow(
        "CREATE "
            + kind
            + " keyed_rows AS SELECT uuid() AS u FROM tied_values; SELECT count(DISTINCT u) FROM (TABLE keyed_rows UNION ALL TABLE keyed_rows)",
        "2000");
  }

  @Test
  void cachedTableHasTheSameRowsInEachStatement() {
    assertRow(
        """
        CACHE TABLE firsts AS SELECT * FROM (%s) WHERE n = 1;
        CREATE TABLE cached_ids AS SELECT id FROM firsts;
        CREATE TABLE cached_values AS SELECT v, id FROM firsts;
        SELECT count(*) FROM cached_ids JOIN cached_values USING (id)
        """
            .formatted(NUMBERED),
        "10");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM (%s) INSERT INTO kept_rows SELECT v, id WHERE n = 1 INSERT INTO other_rows SELECT id WHERE n > 1",
        "WITH c AS (%s) FROM tied_values INSERT INTO kept_rows SELECT v, id WHERE v IN (SELECT v FROM c WHERE n = 1) INSERT INTO other_rows SELECT id WHERE id IN (SELECT id FROM c WHERE n > 1)"
      })
  void multiInsertSendsEachTiedRowToOneTarget(String statement) {
    CLUSTER.queryRows(
        "CREATE OR REPLACE TABLE kept_rows (v BIGINT, id BIGINT); CREATE OR REPLACE TABLE other_rows (id BIGINT); "
            + statement.formatted(NUMBERED));

    assertRow(
        "SELECT count(*), count(DISTINCT id) FROM (SELECT id FROM kept_rows UNION ALL TABLE other_rows)",
        "1000",
        "1000");
  }

  @Test
  void branchesOfAMultiInsertHaveOneCurrentTimestamp() {
    assertRow(
        """
        CREATE TABLE first_times (t TIMESTAMP);
        CREATE TABLE second_times (t TIMESTAMP);
        FROM (SELECT now() AS t) INSERT INTO first_times SELECT t INSERT INTO second_times SELECT t;
        SELECT count(*) FROM first_times JOIN second_times USING (t)
        """,
        "1");
  }

  @Test
  void branchOfAMultiInsertMayEndWithAStar() {
    assertRow(
        """
        CREATE TABLE first_stars (id INT);
        CREATE TABLE second_stars (id INT);
        FROM (SELECT 7 AS id) INSERT INTO first_stars SELECT * INSERT INTO second_stars SELECT *;
        TABLE second_stars
        """,
        "7");
  }

  @Test
  void multiInsertOfARunHasOneTimestampAfterThatOfThePrecedingStatement() {
    CLUSTER.runJobs(
        """
        CREATE TABLE run_times AS SELECT 0 AS branch, now() AS t;
        FROM (SELECT now() AS t) INSERT INTO run_times SELECT 1, t INSERT INTO run_times SELECT 2, t
          INSERT INTO run_times SELECT 3, current_timestamp() -- the last branch
        """);

    assertRow(
        "SELECT count(*), count_if(t = (SELECT max(t) FROM run_times)) FROM run_times", "4", "3");
  }

  @Test
  void pagesWithAnOrderHaveEachRowOnce() {
    String query = "SELECT md5(string(id)), id % 3 FROM tied_values WHERE id < 1000 ORDER BY 2";
    List<List<String>> rows = new ArrayList<>();
    for (int offset = 0; offset < 1000; offset += 250) {
      rows.addAll(CLUSTER.queryRows(query + " LIMIT 250 OFFSET " + offset));
    }
    assertThat(rows).hasSize(1000).isEqualTo(CLUSTER.queryRows(query));
  }

  @Test
  void finalLimitWithoutAnOrderReturnsDistinctRowsOfItsInput() {
    String query = "SELECT md5(string(id)) FROM tied_values WHERE id < 1000";
    assertThat(CLUSTER.queryRows(query + " LIMIT 250 OFFSET 250"))
        .hasSize(250)
        .doesNotHaveDuplicates()
        .isSubsetOf(CLUSTER.queryRows(query));
  }

  @Test
  void updateChangesAllRowsOfALimitWithTies() {
    assertRow(
        """
        CREATE TABLE priced_rows PARTITIONED BY (part)
        AS SELECT id, CAST(NULL AS BIGINT) AS price, id DIV 50 AS part FROM range(1000);
        WITH chosen AS (SELECT * FROM tied_values ORDER BY g LIMIT 10)
        UPDATE priced_rows p SET price = (SELECT max(v) FROM chosen c WHERE c.id = p.id)
        WHERE id IN (SELECT id FROM chosen);
        SELECT count(price) FROM priced_rows
        """,
        "10");
  }

  @Test
  void deleteRemovesTheRowsThatASeededConditionSelects() {
    CLUSTER.queryRows(
        "CREATE TABLE sampled_rows PARTITIONED BY (part) AS SELECT id, id % 50 AS part FROM range(100)");
    List<List<String>> expected =
        CLUSTER.queryRows("SELECT id FROM sampled_rows WHERE rand(1) >= 0.3 ORDER BY id");

    CLUSTER.queryRows("DELETE FROM sampled_rows WHERE rand(1) < 0.3");

    assertThat(CLUSTER.queryRows("SELECT id FROM sampled_rows ORDER BY id")).isEqualTo(expected);
  }

  private static void assertRow(String script, String... expected) {
    assertThat(CLUSTER.queryRows(script)).containsExactly(List.of(expected));
  }
}
