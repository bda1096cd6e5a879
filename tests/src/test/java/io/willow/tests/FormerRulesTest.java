package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.JobState;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail("A stored view keeps its former syntax, but not its former functions and types")
  void viewReturnsItsFormerRows() {
    assertThat(cluster.queryRows("TABLE date_difference")).containsExactly(List.of("10"));
  }

  @Test
  @ExpectedToFail("An unfinished job is planned under the new release's rules")
  void unfinishedJobCommitsItsFormerRowsOrFails() {
    if (cluster.awaitRun("unfinished").jobs().getFirst().state() == JobState.COMMITTED) {
      assertThat(cluster.queryRows("TABLE quoted_name")).containsExactly(List.of("a17"));
    }
  }
}
