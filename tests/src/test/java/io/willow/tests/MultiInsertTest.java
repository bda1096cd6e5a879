package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.QueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Multi-inserts that read their own targets. In a statement, # is the location of multi_t. */
class MultiInsertTest {
  private final TestCluster cluster = TestCluster.getShared();
  private String location = "";

  @BeforeEach
  void createTables() throws IOException {
    location = Files.createTempDirectory(cluster.getFilesDirectory(), "multi").toString();
    cluster.queryRows(
        """
        DROP TABLE IF EXISTS multi_t;
        CREATE TABLE multi_t USING parquet PARTITIONED BY (p) LOCATION '#' AS SELECT 1 AS id, '0' AS p;
        CREATE OR REPLACE VIEW multi_view AS TABLE multi_t;
        CREATE OR REPLACE TABLE multi_a (id INT)
        """
            .replace("#", location));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      FROM multi_view INSERT INTO multi_a SELECT id INSERT INTO multi_t SELECT id, p INSERT INTO multi_a SELECT id | 2 | 2
      CREATE OR REPLACE VIEW multi_new AS TABLE multi_t; FROM multi_new INSERT OVERWRITE multi_t PARTITION (p = 0) SELECT id WHERE false INSERT INTO multi_a SELECT id; DROP VIEW multi_new | 0 | 1
      FROM range(1) INSERT INTO multi_t SELECT id, '0' INSERT INTO multi_a SELECT id WHERE id NOT IN (SELECT id FROM multi_view) | 2 | 1
      FROM parquet.`#/*` INSERT INTO multi_t SELECT id, '1' INSERT INTO multi_a SELECT id | 2 | 1
      FROM range(5, 6) INSERT OVERWRITE DIRECTORY '#/p=2' USING parquet SELECT int(id) AS id INSERT INTO multi_t PARTITION (p = 2) SELECT id WHERE id NOT IN (SELECT id FROM multi_t WHERE p = '0') | 3 | 0
      FROM multi_t INSERT OVERWRITE DIRECTORY '#/r1' USING parquet SELECT id INSERT OVERWRITE DIRECTORY '#/r2' USING parquet SELECT id | 1 | 0
      INSERT INTO multi_t VALUES (1, 'US'); FROM parquet.`#/p=US` INSERT OVERWRITE multi_t PARTITION (p = 'EU') SELECT id INSERT OVERWRITE multi_t PARTITION (p = 'UK') SELECT id | 4 | 0
      INSERT OVERWRITE DIRECTORY '#/in' USING parquet SELECT 1 AS id; FROM parquet.`#/in` INSERT OVERWRITE multi_t PARTITION (p = 1) SELECT id INSERT INTO multi_t PARTITION (p = 2) SELECT id | 3 | 0
      FROM parquet.`#/p=0` INSERT INTO multi_t PARTITION (p = 1) SELECT id INSERT INTO multi_t PARTITION (p = 2) SELECT id | 3 | 0
      FROM multi_view INSERT OVERWRITE multi_t PARTITION (p = 'US') SELECT id WHERE p = '0' INSERT OVERWRITE multi_t PARTITION (p = 'EU') SELECT id WHERE p <> 'US' INSERT INTO multi_a SELECT id | 3 | 1
      WITH x AS (SELECT id FROM multi_a), y AS (SELECT id FROM multi_t) FROM range(2) INSERT INTO multi_a SELECT id WHERE id NOT IN (TABLE x) INSERT INTO multi_t SELECT id, '0' WHERE id NOT IN (TABLE y) | 2 | 2
      """)
  void noBranchReadsTheRowsOfAnother(
      String script, String expectedSourceCount, String expectedCopyCount) throws IOException {
    QueryRequest request =
        new QueryRequest(
            "multi-insert-" + script.hashCode(), script.replace("#", location), Map.of());
    for (int repetition = 0; repetition < 2; repetition++) {
      cluster.getClient().executeQuery(request).close();
      assertRowCounts(expectedSourceCount, expectedCopyCount);
    }

    createTables();
    assertThat(cluster.runJobs(script.replace("#", location)).jobs())
        .allSatisfy(job -> assertThat(job.error()).isNull());
    assertRowCounts(expectedSourceCount, expectedCopyCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"multi_t", "multi_view", "parquet.`#`", "parquet.`file://#/p=0/`"})
  void branchesThatReadEachOtherAreRefusedBeforeAnyCommits(String source) {
    String statement =
        "FROM "
            + source.replace("#", location)
            + " INSERT INTO multi_a SELECT id INSERT INTO multi_t PARTITION (p = 0) SELECT id INSERT INTO multi_t SELECT count(*), '0'";
    assertThatThrownBy(() -> cluster.queryRows(statement))
        .hasMessageContaining("Store the source in a table first");
    assertThat(cluster.runJobs(statement).jobs())
        .anySatisfy(job -> assertThat(job.error()).contains("Store the source in a table first"));
    assertRowCounts("1", "0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      p LIKE '0%'              | 1    | true
      p LIKE '0%'              | /    | true
      p NOT LIKE '2026-%'      | 2026-01 | true
      p LIKE '0%'              | 0    | false
      p LIKE '0%'              | 0z   | false
      p LIKE '_%'              | 1    | false
      p LIKE '%0%'             | 10   | false
      p LIKE 'xx%' ESCAPE 'x'  | x1   | false
      p NOT LIKE '2026-%'      | 2026 | false
      p LIKE '0%' OR id = 1    | 1    | false
      """)
  void prefixPatternMayExcludeThePartitionOfAnEarlierBranch(
      String condition, String partition, boolean isExcluded) {
    String statement =
        "FROM multi_t"
            + " INSERT INTO multi_t PARTITION (p = '%s') SELECT id WHERE %s"
                .formatted(partition, condition)
                .repeat(2);
    if (isExcluded) {
      cluster.queryRows(statement);
    } else {
      assertThatThrownBy(() -> cluster.queryRows(statement))
          .hasMessageContaining("Store the source in a table first");
    }
    assertRowCounts(isExcluded ? "3" : "1", "0");
  }

  @Test
  void recursiveSourceMustNotReadTheDirectoryOfAnEarlierBranch() {
    String script =
        """
        CREATE TEMP VIEW v USING parquet OPTIONS (path '#', recursiveFileLookup 'true');
        FROM v INSERT OVERWRITE DIRECTORY '#/r1' USING parquet SELECT id INSERT OVERWRITE DIRECTORY '#/r2' USING parquet SELECT id
        """;
    assertThatThrownBy(() -> cluster.queryRows(script.replace("#", location)))
        .hasMessageContaining("Store the source in a table first");
  }

  @Test
  @ExpectedToFail("Each branch scans the partition that the other writes, and has its own snapshot")
  void appendsMayFollowAnAntiJoinWithTheirTarget() {
    cluster.queryRows(
        """
        FROM (SELECT id FROM range(3) ANTI JOIN multi_t USING (id))
          INSERT INTO multi_t PARTITION (p = 1) SELECT id WHERE id < 1
          INSERT INTO multi_t PARTITION (p = 2) SELECT id WHERE id > 1
        """);
    assertRowCounts("3", "0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM parquet.`#`",
        "DROP TABLE multi_t; CREATE TABLE multi_t USING parquet LOCATION '#'; FROM multi_t"
      })
  void inferredPartitionMustNotContainTheOutputOfAnEarlierBranch(String prefix) {
    String statement =
        prefix
            + " INSERT OVERWRITE DIRECTORY '#/p=3/a' USING parquet SELECT id INSERT OVERWRITE DIRECTORY '#/p=4/a' USING parquet SELECT id";
    assertThatThrownBy(() -> cluster.queryRows(statement.replace("#", location)))
        .hasMessageContaining("Store the source in a table first");
    assertThat(Path.of(location, "p=3")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      FROM parquet.`#` | #/r
      CREATE TEMP VIEW v USING parquet OPTIONS (path '#'); FROM v | #/out/r
      CREATE TEMP VIEW v USING parquet OPTIONS (path '#/p=0', basePath '#'); FROM v | #/p=0/r
      DROP TABLE multi_t; CREATE TABLE multi_t USING parquet OPTIONS (path '#/p=0', basePath '#'); FROM multi_t | #/p=0/r
      """)
  void partitionedPathMustNotContainThePlainOutputOfAnEarlierBranch(String prefix, String output) {
    String statement =
        "%s INSERT OVERWRITE DIRECTORY '%2$s1' USING parquet SELECT id INSERT OVERWRITE DIRECTORY '%2$s2' USING parquet SELECT id"
            .formatted(prefix, output);
    assertThatThrownBy(() -> cluster.queryRows(statement.replace("#", location)))
        .hasMessageContaining("Store the source in a table first");
    assertThat(Path.of(output.replace("#", location) + 1)).doesNotExist();
  }

  @Test
  @ExpectedToFail("Each branch infers the path's partitions again, after the earlier one's commit")
  void branchesMayWritePlainSubdirectoriesOfAPartitionedPath() {
    String script =
        """
        FROM parquet.`#` INSERT OVERWRITE DIRECTORY '#/r1' USING parquet SELECT id
        INSERT OVERWRITE DIRECTORY '#/r2' USING parquet SELECT id;
        SELECT id FROM parquet.`#/r2`
        """;
    assertThat(cluster.queryRows(script.replace("#", location))).containsExactly(List.of("1"));
  }

  @ParameterizedTest
  @CsvSource({"multi_t, p=, true", "parquet.`#`, p=, p = 0", "parquet.`#/p=0`, p=0/r, true"})
  void branchesMayWriteSubdirectoriesThatTheirSourceSkips(
      String source, String prefix, String condition) {
    String script =
        """
        FROM %1$s INSERT OVERWRITE DIRECTORY '#/%2$s3/a' USING parquet SELECT id + 100 AS id
        INSERT OVERWRITE DIRECTORY '#/%2$s4/a' USING parquet SELECT id WHERE %3$s;
        SELECT id FROM parquet.`#/%2$s4/a`
        """
            .formatted(source, prefix, condition);
    assertThat(cluster.queryRows(script.replace("#", location))).containsExactly(List.of("1"));
  }

  @Test
  void invalidBranchFailsBeforeAnyCommits() {
    String statement =
        "FROM multi_t INSERT INTO multi_a SELECT id INSERT INTO multi_a SELECT id +* 1";
    assertThatThrownBy(() -> cluster.queryRows(statement)).hasMessageContaining("Syntax error");
    cluster.runJobs(statement);
    assertRowCounts("1", "0");
  }

  @Test
  void retriedBranchKeepsTheTimeOfTheCommittedOne() throws IOException {
    Path file = cluster.getFilesDirectory().resolve("multi_times.sql");
    String script =
        "CREATE TABLE multi_times (t TIMESTAMP); FROM multi_t INSERT INTO multi_times SELECT now() INSERT INTO multi_times SELECT now() WHERE ";
    Files.writeString(file, script + "1 / (id - 1) > 0");
    assertThat(cluster.tryCommand("run", file, "--id", "multi-times").exitCode()).isNotZero();

    Files.writeString(file, script + "id > 0");
    cluster.runCommand("run", file, "--id", "multi-times", "--retry-failed");
    assertThat(cluster.queryRows("SELECT count(*), count(DISTINCT t) FROM multi_times"))
        .containsExactly(List.of("2", "1"));
  }

  @ParameterizedTest
  @CsvSource({"--, '', 2, 1", "/*, */, 2, 1", "'', '', 2, 0"})
  void variableCommentsOutAClause(
      String opening, String closing, String expectedSourceCount, String expectedCopyCount)
      throws IOException {
    Path file =
        Files.writeString(
            Path.of(location + ".sql"),
            """
            INSERT INTO multi_a VALUES (1);
            FROM range(1) INSERT INTO multi_t SELECT id, '0'
            ${opening} INSERT OVERWRITE multi_a SELECT id WHERE false ${closing}
            INSERT INTO multi_t SELECT id, '0' WHERE false
            """);
    cluster.runCommand(
        "run", file, "--define", "opening=" + opening, "--define", "closing=" + closing);
    assertRowCounts(expectedSourceCount, expectedCopyCount);
  }

  private void assertRowCounts(String expectedSourceCount, String expectedCopyCount) {
    assertThat(cluster.queryRows("SELECT (SELECT count(*) FROM multi_t), count(*) FROM multi_a"))
        .containsExactly(List.of(expectedSourceCount, expectedCopyCount));
  }
}
