package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query that is evaluated more than once has the same ties, and its own random values. */
class RepeatedEvaluationTest {
  private static final TestCluster CLUSTER = TestCluster.getShared();

  @BeforeAll
  static void createTable() {
    CLUSTER.queryRows(
        "CREATE TABLE tied_values AS SELECT id % 10 AS k, id % 3 AS g, xxhash64(id, 2) AS v, id FROM range(1000)");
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
