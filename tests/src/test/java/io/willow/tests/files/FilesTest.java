package io.willow.tests.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.tests.DuckDbOracle;
import io.willow.tests.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Users' files through the command line, on 256 MB workers. */
class FilesTest {
  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void rewritesAHiveDirectoryOfNestedColumnsAsAPartitionedTable() throws Exception {
    String rows =
        "SELECT i, [{'k': 'v' || i}] AS items, DATE '2026-03-01' + (i % 3)::INT AS dt FROM"
            + " range(9000) t(i)";
    Path directory = cluster.getFilesDirectory().resolve("hive");
    try (DuckDbOracle oracle = new DuckDbOracle(cluster)) {
      oracle.executeSql(
          "COPY (" + rows + ") TO '" + directory + "' (FORMAT parquet, PARTITION_BY dt)");
      cluster.runCommand("table", "attach", "files_hive", directory);
      cluster.runCommand(
          "sql",
          "CREATE TABLE files_recent PARTITIONED BY (dt) AS SELECT * FROM files_hive WHERE dt >"
              + " '2026-03-01'");

      oracle.assertTableMatches("files_recent", rows + " WHERE i % 3 > 0");
    }
  }

  @Test
  void importsAnAmbiguousCsvFileWithTheOptionThatItsErrorNames() throws Exception {
    Path file =
        Files.writeString(
            cluster.getFilesDirectory().resolve("orders.csv"), "day;amount\r\n01.02.2026;1,5\r\n");

    assertThat(cluster.tryCommand("table", "import", "files_orders", file).errors())
        .contains("date-order=dmy");
    cluster.runCommand("table", "import", "files_orders", file, "--option", "date-order=dmy");

    assertThat(cluster.queryRows("SELECT * FROM files_orders"))
        .containsExactly(List.of("2026-02-01", "1.5"));
  }
}
