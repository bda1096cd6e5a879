package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads the files that bench/compatibility/write_spark_files.py wrote with Spark in the zone
 * Europe/Paris.
 */
class SparkFilesTest {
  private final TestCluster cluster = TestCluster.getShared();

  @ParameterizedTest
  @ValueSource(strings = {"legacy_int96", "legacy_timestamp_micros", "legacy_timestamp_millis"})
  void rebasesTheLegacyCalendar(String table) throws IOException {
    attachResource(table);
    assertThat(
            cluster.queryRows(
                "SELECT day, from_utc_timestamp(instant, 'Europe/Paris'), local, nested[0].day = day AND nested[0].instant = instant FROM "
                    + table
                    + " ORDER BY 1"))
        .containsExactly(
            List.of("0001-01-01", "0001-01-01 00:00:00", "0001-01-01 00:00:00", "true"),
            List.of("1582-10-04", "1582-10-04 12:00:00", "1582-10-04 12:00:00", "true"),
            List.of("1899-12-30", "1899-12-30 05:00:00.5", "1899-12-30 05:00:00.5", "true"),
            List.of("2026-03-01", "2026-03-01 10:00:00", "2026-03-01 10:00:00", "true"));
    assertThat(
            cluster.queryRows(
                "SELECT typeof(instant), typeof(local) FROM "
                    + table
                    + " WHERE day = DATE '0001-01-01'"))
        .containsExactly(List.of("timestamp", "timestamp_ntz"));
  }

  @Test
  void readsAndWritesIntervalsAndRefusesOnlyTheVariantColumn() throws IOException {
    attachResource("intervals");
    cluster.queryRows("CREATE TABLE intervals_copy AS SELECT duration, nested FROM intervals");
    cluster.attachTable("intervals_exported", cluster.exportTable("intervals_copy"));
    assertThat(cluster.queryRows("SELECT duration, nested.a[0] FROM intervals_exported"))
        .containsExactly(List.of("INTERVAL '-1 02:03' DAY TO MINUTE", "INTERVAL '14' MONTH"));
    assertThatThrownBy(() -> cluster.queryRows("SELECT * FROM intervals"))
        .hasMessageContaining("The type VARIANT of column document");
  }

  @Test
  void appliesTheRebaseModeToFilesWithoutSparkMetadata() throws SQLException {
    try (DuckDbOracle oracle = new DuckDbOracle(cluster)) {
      oracle.createTable("unmarked", "SELECT DATE '0001-01-01' - 2 AS day");
    }
    String query =
        "SET spark.sql.parquet.datetimeRebaseModeInRead=%s; SELECT count(*) FROM unmarked WHERE day = DATE '0001-01-01'";
    assertThat(cluster.queryRows(query.formatted("LEGACY"))).containsExactly(List.of("1"));
    assertThat(cluster.queryRows(query.formatted("CORRECTED"))).containsExactly(List.of("0"));
    assertThatThrownBy(() -> cluster.queryRows(query.formatted("EXCEPTION")))
        .hasMessageContaining("calendar is ambiguous");
  }

  @Test
  void textRowsKnowTheirFileAndLine() throws IOException {
    Path directory = Files.createDirectories(cluster.getFilesDirectory().resolve("lines"));
    Files.writeString(directory.resolve("a.csv"), "z\ny\n");
    Files.writeString(directory.resolve("b c.csv"), "x\n");
    assertThat(
            cluster.queryRows(
                "SELECT monotonically_increasing_id(), _c0, _metadata.file_name, endswith(input_file_name(), '/a.csv') FROM csv.`file://"
                    + directory
                    + "` ORDER BY 1"))
        .containsExactly(
            List.of("0", "z", "a.csv", "true"),
            List.of("1", "y", "a.csv", "true"),
            List.of("2", "x", "b%20c.csv", "false"));
  }

  private void attachResource(String table) throws IOException {
    Path file = cluster.getFilesDirectory().resolve(table + ".parquet");
    try (InputStream input = getClass().getResourceAsStream("/spark-files/" + file.getFileName())) {
      Files.copy(input, file);
    }
    cluster.attachTable(table, file);
  }
}
