package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.RunReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DROP PARTITION and the statements that undo it. The expected rows are those of Spark 4.1.2. */
class PartitionStatementTest {
  private final TestCluster cluster = TestCluster.getShared();
  private final String table = "partitions_" + UUID.randomUUID().toString().replace("-", "");
  private final Path directory = cluster.getFilesDirectory().resolve(table);

  private void runScript(String script) {
    cluster.queryRows(formatScript(script));
  }

  private String formatScript(String script) {
    return script.replace("$t", table).replace("$location", directory.toString());
  }

  private void createTable(String clauses) {
    runScript(
        "CREATE TABLE $t (n INT, day STRING, hour INT) "
            + clauses
            + " PARTITIONED BY (day, hour);"
            + "INSERT INTO $t VALUES (1, 'a', 9), (2, 'a', 10), (3, 'b', 9), (4, 'c', 9), (5, NULL, 9)");
  }

  private String queryNumbers() {
    return cluster.queryRows("SELECT n FROM " + table + " ORDER BY n").stream()
        .map(List::getFirst)
        .collect(Collectors.joining(" "));
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          (day = 'a') | 3 4 5
          (hour < 10) | 2
          (day >= 'b', day < 'c'), PARTITION (day <= 'a', hour > 9) | 1 4 5
          (day != 'a') | 1 2 5
          (day > '') | 5
          (day = NULL) | 1 2 3 4
          (day = 'z') | 1 2 3 4 5
          """)
  void comparisonsSelectTheSamePartitionsInEachKindOfTable(String partitions, String expected) {
    for (String clauses :
        List.of(
            "", "USING csv LOCATION '$location'", "USING iceberg LOCATION '$location-iceberg'")) {
      createTable(clauses);
      runScript("ALTER TABLE $t DROP IF EXISTS PARTITION " + partitions);
      assertThat(queryNumbers()).as(clauses).isEqualTo(expected);
      runScript("DROP TABLE $t");
    }
  }

  @Test
  void droppedPartitionKeepsItsFilesUntilItIsRestored() throws IOException {
    createTable("USING parquet LOCATION '$location'");
    List<Path> files = listFiles();
    runScript(
        "ALTER TABLE $t DROP PARTITION (day = 'a'); ALTER TABLE $t DROP PARTITION (day > 'a')");
    assertThat(listFiles()).isEqualTo(files);
    assertThat(cluster.queryRows("SHOW PARTITIONS " + table)).hasSize(1);

    runScript("INSERT INTO $t VALUES (6, 'a', 9)");
    assertThat(queryNumbers()).isEqualTo("1 5 6");
    runScript("INSERT OVERWRITE $t PARTITION (day = 'b', hour = 9) VALUES (7)");
    assertThat(queryNumbers()).isEqualTo("1 5 6 7");
    runScript("ALTER TABLE $t ADD PARTITION (day = 'a', hour = 10)");
    assertThat(queryNumbers()).isEqualTo("1 2 5 6 7");
    runScript("MSCK REPAIR TABLE $t");
    assertThat(queryNumbers()).isEqualTo("1 2 4 5 6 7");
  }

  @Test
  void droppedPartitionCanMoveToAnotherLocation() {
    createTable("USING parquet LOCATION '$location'");
    runScript(
        """
        INSERT OVERWRITE DIRECTORY '$location-other' USING parquet SELECT 8 AS n;
        ALTER TABLE $t DROP PARTITION (day = 'c');
        ALTER TABLE $t ADD PARTITION (day = 'c', hour = 9) LOCATION '$location-other'
        """);
    assertThat(queryNumbers()).isEqualTo("1 2 3 5 8");
    runScript("ALTER TABLE $t DROP PARTITION (day = 'c')");
    assertThat(queryNumbers()).isEqualTo("1 2 3 5");
  }

  @Test
  void comparisonIsRejectedOutsideDropPartition() {
    createTable("USING parquet LOCATION '$location'");
    assertThatThrownBy(() -> runScript("ALTER TABLE $t ADD PARTITION (day < 'c', hour = 1)"))
        .hasMessageContaining("Syntax error");
    assertThatThrownBy(() -> runScript("ALTER TABLE $t DROP PARTITION (n < 3)"))
        .hasMessageContaining("n is not a partition column");
  }

  @Test
  void filesThatRepairTheirInputFormNoCycle() {
    createTable("USING parquet LOCATION '$location'");
    RunReport report =
        cluster.runJobs(
            formatScript(
                "MSCK REPAIR TABLE $t; CREATE TABLE $t_2 AS SELECT * FROM $t NATURAL JOIN $t_1"),
            formatScript("MSCK REPAIR TABLE $t; CREATE TABLE $t_1 AS SELECT * FROM $t"));
    assertThat(report.jobs()).extracting(JobStatus::state).containsOnly(JobState.COMMITTED);
  }
}
