package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    // The rows of a file that Willow may have written are numbered by value, and come first.
    Files.writeString(directory.resolve("part-00000.csv"), "q\np\n");
    assertThat(
            cluster.queryRows(
                "SELECT monotonically_increasing_id(), _c0, _metadata.file_name, endswith(input_file_name(), '/a.csv') FROM csv.`file://"
                    + directory
                    + "` ORDER BY 1"))
        .containsExactly(
            List.of("0", "p", "part-00000.csv", "false"),
            List.of("1", "q", "part-00000.csv", "false"),
            List.of("2", "z", "a.csv", "true"),
            List.of("3", "y", "a.csv", "true"),
            List.of("4", "x", "b%20c.csv", "false"));
  }

  /** The expected rows are Spark's. In a script, {@code $D} is the directory of the file. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '\0',
      textBlock =
          """
 p=1/a.csv | p,z~5,7 | CREATE TEMP VIEW v USING csv OPTIONS (path '$D', header true); TABLE v | [[1, 7]]
 p=01/a.json | {"id":1} | CREATE TEMP VIEW v (p STRING, id INT) USING json OPTIONS (path '$D'); TABLE v | [[1, 01]]
 a.csv | a~1~a | CREATE TEMP VIEW v USING csv OPTIONS (path '$D', header true, inferSchema true); SELECT max(typeof(a)), count(a) FROM v | [[int, 1]]
 p=2026-03-01 10%3A00%3A00/a.csv | 2026-03-01 10:00:00 | SET spark.sql.timestampType=TIMESTAMP_NTZ; CREATE TEMP VIEW v USING csv OPTIONS (path '$D', inferSchema true); SELECT typeof(_c0), typeof(p) FROM v | [[timestamp_ntz, timestamp_ntz]]
 a.csv | 1/3/2026 x | SET spark.sql.legacy.timeParserPolicy=LEGACY; CREATE TEMP VIEW v (d DATE) USING csv OPTIONS (path '$D', dateFormat 'dd/MM/yyyy'); TABLE v | [[2026-03-01]]
 a.json | {"a":1},~{"a":2} x | SELECT * FROM json.`$D` ORDER BY 1 | [[1], [2]]
 a.txt | xéy | SELECT hex(value) FROM text.`$D` | [[78E979]]
 a#.txt | x | SELECT substring_index(input_file_name(), '/', -1) FROM text.`$D` | [[a%23.txt]]
 a | 1,abcdef | CREATE TABLE serde_format (n INT, s VARCHAR(3)) ROW FORMAT SERDE 'org.apache.hadoop.hive.serde2.lazy.LazySimpleSerDe' WITH SERDEPROPERTIES ('serialization.format' = ',') LOCATION '$D'; TABLE serde_format | [[1, abc]]
 a | "a,""b",,x | CREATE TABLE open_csv (a STRING, b STRING) ROW FORMAT SERDE 'org.apache.hadoop.hive.serde2.OpenCSVSerde' LOCATION '$D'; SELECT a, length(b) FROM open_csv | [[a,"b, 0]]
 a | 2026-03-01,2026-03-01 10:00:00 | CREATE TABLE hive_times (a TIMESTAMP, b TIMESTAMP) ROW FORMAT DELIMITED FIELDS TERMINATED BY ',' LOCATION '$D'; TABLE hive_times | [[null, 2026-03-01 10:00:00]]
 a.json | [{"s":[1, 2]},~{"s":{"a" : 1.0}}] | CREATE TEMP VIEW v (s STRING) USING json OPTIONS (path '$D', multiLine true); TABLE v ORDER BY 1 | [[[1, 2]], [{"a" : 1.0}]]
 a.json | {"m":{"a":1,"a":2}} | CREATE TEMP VIEW v (m MAP<STRING, INT>) USING json OPTIONS (path '$D'); SELECT m.a FROM v | [[1]]
 a.json | {"d":"12"} | CREATE TEMP VIEW v (d DATE) USING json OPTIONS (path '$D'); TABLE v | [[1970-01-13]]
 x/a | 1 | CREATE TABLE added (n INT, p INT) USING csv PARTITIONED BY (p) LOCATION '$D'; ALTER TABLE added ADD PARTITION (p = 2) LOCATION '$D/x'; ALTER TABLE added ADD IF NOT EXISTS PARTITION (p = 2) LOCATION '$D'; TABLE added | [[1, 2]]
 """)
  void textFileReadsAsInSpark(String file, String lines, String script, String expectedRows)
      throws IOException {
    assertThat(queryTextFile(file, lines, script)).hasToString(expectedRows);
  }

  @Test
  void hiveJsonKeysIgnoreCase() throws IOException {
    assertThat(
            queryTextFile(
                "a",
                "{\"userId\":1}",
                "CREATE TABLE hive_json (userid INT) ROW FORMAT SERDE 'org.apache.hive.hcatalog.data.JsonSerDe' LOCATION '$D'; TABLE hive_json"))
        .hasToString("[[1]]");
  }

  @Test
  void refusesOtherLineBreaksAndSubdirectoriesOfHiveText() {
    assertThatThrownBy(
            () ->
                queryTextFile(
                    "a",
                    "x\r~y",
                    "CREATE TEMP VIEW v USING text OPTIONS (path '$D', lineSep '\\n'); TABLE v"))
        .hasMessageContaining("other than option lineSep");
    assertThatThrownBy(
            () ->
                queryTextFile(
                    "x/a",
                    "1",
                    "CREATE TABLE hive_nested (n INT) STORED AS TEXTFILE LOCATION '$D'; TABLE hive_nested"))
        .hasMessageContaining("has the subdirectory");
  }

  @Test
  void refusesSubdirectoriesOfHiveAvro() {
    assertThatThrownBy(
            () ->
                queryTextFile(
                    "HIVE_UNION_SUBDIR_1/000000_0",
                    "1",
                    "CREATE TABLE avro_nested (n INT) STORED AS AVRO LOCATION '$D'; TABLE avro_nested"))
        .hasMessageContaining("has the subdirectory");
  }

  private List<List<String>> queryTextFile(String file, String lines, String script)
      throws IOException {
    Path directory = Files.createTempDirectory(cluster.getFilesDirectory(), "text");
    Files.createDirectories(directory.resolve(file).getParent());
    Files.writeString(
        directory.resolve(file), lines.replace('~', '\n'), StandardCharsets.ISO_8859_1);
    return cluster.queryRows(script.replace("$D", directory.toString()));
  }

  @Test
  void appliesCharTypesOfTheFooterAndDefaultsAndRefusesCollations() throws IOException {
    attachResource("strings");
    assertThat(cluster.queryRows("SELECT code = 'ab' FROM strings"))
        .containsExactly(List.of("true"));
    assertThatThrownBy(() -> cluster.queryRows("SELECT name FROM strings"))
        .hasMessageContaining("STRING with a collation");
    assertThat(
            cluster.queryRows(
                "CREATE TABLE defaulted (n INT DEFAULT 7) USING parquet LOCATION '%s'; TABLE defaulted"
                    .formatted(cluster.getFilesDirectory().resolve("strings.parquet"))))
        .containsExactly(List.of("7"));
  }

  private void attachResource(String table) throws IOException {
    Path file = cluster.getFilesDirectory().resolve(table + ".parquet");
    try (InputStream input = getClass().getResourceAsStream("/spark-files/" + file.getFileName())) {
      Files.copy(input, file);
    }
    cluster.attachTable(table, file);
  }
}
