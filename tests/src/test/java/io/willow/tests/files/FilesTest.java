package io.willow.tests.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.tests.DuckDbOracle;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void refusesToAttachAnEmptyCsvFile() throws IOException {
    Path file = Files.createFile(cluster.getFilesDirectory().resolve("no-bytes.csv"));
    assertThat(cluster.tryCommand("table", "attach", "files_no_bytes", file).errors())
        .contains("no-bytes.csv is empty");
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

  /** The expected rows are those of Spark 4.1.2. */
  @Test
  void readsDeclaredTextAsSparkDoes() throws IOException {
    Path csv = writeFile("declared/csv/a.csv", "id|day\n1|31/01/2026\nx|01/02/2026\n3\n");
    Path json = writeFile("declared/json/a.json", "{\"ID\": 1, \"v\": {\"a\": [1]}}\n{\"v\": \n");
    Path text = writeFile("declared/text/000000_0", "1\ta,b\tk:2\n2.9\t\\N\n");

    assertThat(
            cluster.queryRows(
                """
                CREATE TABLE files_csv (id INT, day DATE, _corrupt_record STRING) USING csv
                OPTIONS (header 'true', sep '|', dateFormat 'dd/MM/yyyy') LOCATION '%s';
                SELECT CAST(struct(*) AS STRING) FROM files_csv ORDER BY id
                """
                    .formatted(csv.getParent())))
        .flatMap(row -> row)
        .containsExactly(
            "{null, 2026-02-01, x|01/02/2026}", "{1, 2026-01-31, null}", "{3, null, 3}");
    assertThat(cluster.queryRows("SELECT to_json(struct(*)) FROM json.`" + json + "` ORDER BY 1"))
        .flatMap(row -> row)
        .containsExactly("{\"ID\":1,\"v\":{\"a\":[1]}}", "{\"_corrupt_record\":\"{\\\"v\\\": \"}");
    assertThat(
            cluster.queryRows(
                """
                CREATE EXTERNAL TABLE files_text (id INT, tags ARRAY<STRING>, counts MAP<STRING, INT>)
                ROW FORMAT DELIMITED FIELDS TERMINATED BY '\\t' COLLECTION ITEMS TERMINATED BY ','
                MAP KEYS TERMINATED BY ':' LOCATION '%s';
                SELECT CAST(struct(*) AS STRING) FROM files_text ORDER BY id
                """
                    .formatted(text.getParent())))
        .flatMap(row -> row)
        .containsExactly("{1, [a, b], {k -> 2}}", "{2, null, null}");
  }

  /** The expected bytes are those of Spark 4.1.2. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
    USING csv OPTIONS (header true) ~ .csv ~ id,s,d$1,"a,\\"b",2026-01-02$2,"",$
    USING json ~ .json ~ {"id":1,"s":"a,\\"b","d":"2026-01-02"}${"id":2,"s":""}$
    ROW FORMAT DELIMITED FIELDS TERMINATED BY '|' ~ `` ~ 1|a,"b|2026-01-02$2||\\N$
    """)
  void writesTextAsSparkDoes(String format, String suffix, String expected) throws IOException {
    Path directory = cluster.getFilesDirectory().resolve("text" + suffix.length());
    cluster.queryRows(
        "INSERT OVERWRITE DIRECTORY '%s' %s SELECT * FROM VALUES (1, 'a,\"b', DATE '2026-01-02'), (2, '', NULL) AS v (id, s, d)"
            .formatted(directory, format));
    Path file = findOnlyPart(directory);
    assertThat(file.toString()).endsWith(suffix);
    assertThat(Files.readString(file)).isEqualTo(expected.replace('$', '\n'));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "bzip2", "zstd", "snappy", "lz4", "deflate"})
  void writesOneCompressedFileForTheHintCoalesce(String codec) throws IOException {
    Path directory = cluster.getFilesDirectory().resolve("one_" + codec);
    List<List<String>> rows =
        cluster.queryRows(
            """
            SET count = 1;
            INSERT OVERWRITE DIRECTORY '%s' USING csv OPTIONS (compression '%s')
            SELECT /*+ COALESCE(${count}) */ id FROM (SELECT id FROM range(200000) UNION ALL SELECT DISTINCT -id FROM range(3));
            SELECT count(*), sum(CAST(_c0 AS BIGINT)) FROM csv.`%1$s`
            """
                .formatted(directory, codec));
    assertThat(rows).containsExactly(List.of("200003", "19999899997"));
    assertThat(findOnlyPart(directory).toString()).contains(".csv.");
  }

  private static Path findOnlyPart(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      List<Path> parts =
          files.filter(file -> file.getFileName().toString().startsWith("part-")).toList();
      assertThat(parts).hasSize(1);
      return parts.getFirst();
    }
  }

  @Test
  void writesAndReplacesPartitionDirectories() throws IOException {
    Path directory = cluster.getFilesDirectory().resolve("written");
    Path other = cluster.getFilesDirectory().resolve("other");

    List<List<String>> rows =
        cluster.queryRows(
            """
            SET TIME ZONE 'Asia/Tokyo';
            CREATE TABLE files_written USING parquet PARTITIONED BY (hour, city) LOCATION '%s' AS
            SELECT id, TIMESTAMP '2026-03-01 10:00:00' AS hour, city
            FROM VALUES (1, 'a/b'), (2, 'Köln'), (3, ''), (4, 'old') AS v (id, city);
            INSERT OVERWRITE files_written PARTITION (hour = '2026-03-01 10:00:00', city = 'old')
            SELECT 0 WHERE false;
            SET spark.sql.sources.partitionOverwriteMode = dynamic;
            INSERT OVERWRITE files_written VALUES (5, TIMESTAMP '2026-03-01 10:00:00', 'a/b');
            INSERT INTO files_written VALUES (6, TIMESTAMP '2026-03-01 10:00:00', 'Köln');
            INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT 7 AS id;
            ALTER TABLE files_written ADD PARTITION (hour = '2026-03-01 10:00:00', city = 'x') LOCATION '%2$s';
            SELECT CAST(struct(id, city) AS STRING) FROM files_written
            WHERE hour = TIMESTAMP '2026-03-01 01:00:00 UTC' ORDER BY id
            """
                .formatted(directory, other));

    assertThat(rows)
        .flatMap(row -> row)
        .containsExactly("{2, Köln}", "{3, null}", "{5, a/b}", "{6, Köln}", "{7, x}");
    assertThat(directory.toFile().list())
        .containsOnly(".willow", "_SUCCESS", "hour=2026-03-01 10%3A00%3A00");
    assertThat(directory.resolve("hour=2026-03-01 10%3A00%3A00").toFile().list())
        .hasSize(3)
        .contains("city=a%2Fb", "city=__HIVE_DEFAULT_PARTITION__");
  }

  /** The expected rows are those of Spark 4.1.2. */
  @Test
  void storesAnEmptyPartitionValueAsNull() {
    assertThat(
            cluster.queryRows(
                """
                CREATE TABLE files_empty PARTITIONED BY (p) AS SELECT * FROM VALUES (1, ''), (2, NULL) AS v (id, p);
                SET spark.sql.sources.partitionOverwriteMode = dynamic;
                INSERT OVERWRITE files_empty VALUES (3, '');
                SELECT CAST(struct(*) AS STRING) FROM files_empty
                """))
        .containsExactly(List.of("{3, null}"));
  }

  @Test
  void readsAPatternThatIsLongerThanAnyName() throws IOException {
    Path directory = writeFile("long_pattern/7/part.json", "{\"id\": 7}").getParent().getParent();
    String days = String.join(",", IntStream.range(0, 400).mapToObj(Integer::toString).toList());

    assertThat(cluster.queryRows("SELECT id FROM json.`%s/{%s}`".formatted(directory, days)))
        .containsExactly(List.of("7"));
  }

  @Test
  void queriesSeeOneVersionWhileADirectoryIsOverwritten() {
    String rows = "SELECT id, id % 20 AS p FROM range(1000)";
    cluster.queryRows(
        "CREATE TABLE files_busy USING parquet PARTITIONED BY (p) LOCATION '%s' AS %s"
            .formatted(cluster.getFilesDirectory().resolve("busy"), rows));
    String overwrite = "INSERT OVERWRITE files_busy " + rows + ";";

    CompletableFuture<?> writes =
        CompletableFuture.runAsync(
            () ->
                cluster.queryRows(
                    "SET spark.sql.sources.partitionOverwriteMode = static;"
                        + overwrite.repeat(2)));

    while (!writes.isDone()) {
      assertThat(cluster.queryRows("SELECT count(id) FROM files_busy"))
          .containsExactly(List.of("1000"));
    }
    writes.join();
  }

  @Test
  void exportsPartitionDirectoriesOnRequest() {
    Path directory = cluster.getFilesDirectory().resolve("partitioned");
    cluster.queryRows(
        "CREATE TABLE files_days PARTITIONED BY (day) AS SELECT id, id % 2 AS day FROM range(10)");

    cluster.runCommand("table", "export", "--partitioned", "files_days", directory);

    assertThat(cluster.queryRows("SELECT sum(id) FROM parquet.`" + directory + "/day=1`"))
        .containsExactly(List.of("25"));
  }

  private Path writeFile(String name, String text) throws IOException {
    Path file = cluster.getFilesDirectory().resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }
}
