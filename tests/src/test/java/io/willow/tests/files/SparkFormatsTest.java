package io.willow.tests.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.tests.TestCluster;
import io.willow.tests.random.SparkOracle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Spark and Willow read each other's ORC and Avro files. Both run in a zone with daylight saving
 * time, which ORC's timestamps depend on, and with sessions in UTC.
 */
@EnabledIfSystemProperty(named = "willow.spark.python", matches = ".+")
class SparkFormatsTest {
  private static final String ZONE = "America/Los_Angeles";
  private static final long SEED = Long.getLong("willow.formats.seed", 1);
  private static final int NESTED_COUNT = 6;
  private static final int ROW_COUNT = 32_000;

  private static TestCluster cluster;
  private static SparkOracle spark;

  @BeforeAll
  static void startEngines() throws IOException {
    cluster =
        TestCluster.start(
            Map.of("TZ", ZONE), "--workers=1", "--worker-cores=2", "--worker-memory=256m");
    spark =
        new SparkOracle(
            System.getProperty("willow.spark.python"),
            1,
            cluster.getFilesDirectory().getParent(),
            Map.of(
                "spark.driver.extraJavaOptions",
                    "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Duser.timezone=" + ZONE,
                "spark.sql.session.timeZone", "UTC",
                "spark.sql.catalogImplementation", "hive"));
    for (String name : List.of("source_a", "source_b", "small")) {
      querySpark(
          "CREATE TABLE %s USING parquet LOCATION '%s' AS SELECT %s FROM range(%d)"
              .formatted(
                  name,
                  getPath(name),
                  new RandomColumns(SEED + name.hashCode()).createSelectList(NESTED_COUNT),
                  name.equals("small") ? 1_000 : ROW_COUNT));
    }
  }

  @AfterAll
  static void stopEngines() throws IOException {
    try (TestCluster _ = cluster;
        SparkOracle _ = spark) {
      // Both are closed, even if one did not start.
    }
  }

  private static Path getPath(String name) {
    return cluster.getFilesDirectory().resolve(name);
  }

  private static String formatPath(String format, String name) {
    return "%s.`%s`".formatted(format, getPath(name));
  }

  private static List<List<String>> querySpark(String sql) {
    SparkOracle.Answer answer = spark.runQuery(Map.of(), sql);
    assertThat(answer.error()).as(sql).isNull();
    return answer.rows();
  }

  private static String formatChecksums(String table) {
    return IntStream.range(0, RandomColumns.LEAF_COUNT + NESTED_COUNT)
        .mapToObj("sum(crc32(concat(id, ':', CAST(c%d AS STRING))))"::formatted)
        .collect(Collectors.joining(", ", "SELECT count(*), ", " FROM " + table));
  }

  /** Each is decided by statistics in some row groups, if its column ascends. */
  private static List<String> listFilters(String source) {
    List<String> filters = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(SEED);
    for (int column = 0; column < RandomColumns.LEAF_COUNT; column++) {
      int id =
          List.of(0, 8_999, 9_999, 21_001, 29_999, 30_000, ROW_COUNT - 1).get(random.nextInt(7));
      List<String> value =
          cluster
              .queryRows(
                  "SELECT CAST(c%1$d AS STRING), typeof(c%1$d) FROM %2$s WHERE id = %3$d"
                      .formatted(column, source, id))
              .getFirst();
      String operator = List.of("=", "<", "<=", ">", ">=").get(random.nextInt(5));
      filters.add(
          value.getFirst() == null || value.getLast().startsWith("interval")
              ? "c" + column + " IS NULL"
              : "c%d %s CAST('%s' AS %s)"
                  .formatted(column, operator, value.getFirst(), value.getLast()));
    }
    return filters;
  }

  private static String formatFilteredSums(String table, List<String> filters) {
    return IntStream.range(0, filters.size())
        .mapToObj(
            index ->
                "SELECT %d, count(*), sum(crc32(concat(id, CAST(c%d AS STRING)))) FROM %s WHERE %s"
                    .formatted(
                        index,
                        (3 * index + 1) % (RandomColumns.LEAF_COUNT + NESTED_COUNT),
                        table,
                        filters.get(index)))
        .collect(Collectors.joining(" UNION ALL ", "", " ORDER BY 1"));
  }

  /** Spark converts only its first batch of 1,024 rows to a proleptic file's calendar. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      orc  | source_a | compression 'zstd'
      orc  | source_b | compression 'zlib', orc.stripe.row.count '7000', orc.row.index.stride '1000', orc.compress.size '4096'
      orc  | source_a | compression 'none', orc.write.format '0.11', orc.dictionary.key.threshold '1'
      orc  | source_b | compression 'snappy', orc.encoding.strategy 'COMPRESSION'
      orc  | small    | compression 'lz4', orc.proleptic.gregorian 'true'
      orc  | small    | compression 'lzo'
      avro | source_a | compression 'snappy'
      avro | source_b | compression 'deflate', avro.mapred.sync.interval '9000000'
      avro | source_a | compression 'zstandard', avro.mapred.sync.interval '9000000'
      avro | source_b | compression 'snappy', avro.mapred.sync.interval '9000000'
      avro | small    | compression 'bzip2'
      avro | small    | compression 'xz'
      """)
  void readsSparksFiles(String format, String source, String options) {
    String name = "spark_" + Integer.toHexString((format + source + options).hashCode());
    querySpark(
        "CREATE TABLE %s USING %s OPTIONS (%s) LOCATION '%s' AS SELECT * FROM %s"
            .formatted(name, format, options, getPath(name), source));
    String expected = formatPath("parquet", source);
    List<String> filters =
        format.equals("orc") && !source.equals("small")
            ? listFilters(expected)
            : List.of("id % 7 = 0");

    assertThat(cluster.queryRows(formatChecksums(formatPath(format, name))))
        .isEqualTo(cluster.queryRows(formatChecksums(expected)));
    assertThat(cluster.queryRows(formatFilteredSums(formatPath(format, name), filters)))
        .isEqualTo(cluster.queryRows(formatFilteredSums(expected, filters)));
  }

  @ParameterizedTest
  @CsvSource({
    "orc, source_a, zstd",
    "orc, source_b, none",
    "orc, small, zlib",
    "orc, small, snappy",
    "orc, small, lz4",
    "orc, small, lzo",
    "avro, source_a, snappy",
    "avro, small, deflate",
    "avro, small, zstandard",
    "avro, small, bzip2",
    "avro, small, xz"
  })
  void writesFilesForSpark(String format, String source, String codec) {
    String name = "willow_%s_%s".formatted(format, codec);
    cluster.queryRows(
        "CREATE TABLE %s USING %s OPTIONS (compression '%s') LOCATION '%s' AS SELECT * FROM %s"
            .formatted(name, format, codec, getPath(name), formatPath("parquet", source)));

    assertThat(querySpark(formatChecksums(formatPath(format, name))))
        .isEqualTo(querySpark(formatChecksums(source)));
    if (codec.matches("zstd|none")) {
      List<String> filters = listFilters(formatPath("parquet", source));
      assertThat(querySpark(formatFilteredSums(formatPath(format, name), filters)))
          .isEqualTo(querySpark(formatFilteredSums(source, filters)));
      assertThat(cluster.queryRows(formatFilteredSums(name, filters)))
          .isEqualTo(cluster.queryRows(formatFilteredSums(formatPath("parquet", source), filters)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ORC", "AVRO"})
  void takesTurnsOnAHiveTable(String format) {
    String name = "hive_" + format.toLowerCase(Locale.ROOT);
    String create =
        "CREATE TABLE %s (id INT, Small TINYINT, code CHAR(4), price DECIMAL(7,2), day DATE, instant TIMESTAMP, items ARRAY<STRUCT<a: INT>>) PARTITIONED BY (part STRING) STORED AS %s LOCATION '%s'"
            .formatted(name, format, getPath(name));
    String insert =
        "INSERT INTO "
            + name
            + " PARTITION (part = 'p') VALUES (%d, 7, 'ab', 1.5, DATE '0001-01-01', TIMESTAMP '2026-03-08 10:30:00.123', array(named_struct('a', 1))), (0, NULL, NULL, NULL, NULL, TIMESTAMP '1500-01-01 00:00:00', NULL)";
    String query =
        "SELECT id, small, concat(code, '|'), price, day, instant, items[0].a, part FROM %s ORDER BY id"
            .formatted(name);
    querySpark(create);
    querySpark(insert.formatted(1));
    cluster.queryRows(create);
    cluster.queryRows(insert.formatted(2));
    querySpark("REFRESH TABLE " + name);

    assertThat(cluster.queryRows(query))
        .isEqualTo(querySpark(query))
        .element(3)
        .isEqualTo(
            List.of("2", "7", "ab  |", "1.50", "0001-01-01", "2026-03-08 10:30:00.123", "1", "p"));
  }

  @Test
  void keepsTheLocalTimeOfOrcFilesFromAnotherZone() {

    cluster.queryRows(
        "CREATE TABLE zone_written USING orc OPTIONS (orc.timezone 'Asia/Kolkata') LOCATION '%s'"
                .formatted(getPath("zone"))
            + " AS SELECT id, timestamp_seconds(1772900000 + 1800 * id) AS instant FROM range(100)");
    String query = "SELECT instant FROM %s ORDER BY id".formatted(formatPath("orc", "zone"));

    assertThat(cluster.queryRows(query))
        .isEqualTo(querySpark(query))
        .first()
        .isEqualTo(List.of("2026-03-08 05:43:20"));
    assertThat(cluster.queryRows("SELECT min(instant) FROM zone_written"))
        .containsExactly(List.of("2026-03-07 16:13:20"));
  }

  @Test
  void rebasesAvroFilesOfTheLegacyCalendar() {
    querySpark("SET spark.sql.avro.datetimeRebaseModeInWrite=LEGACY");
    querySpark(
        "CREATE TABLE legacy USING avro LOCATION '%s' AS SELECT DATE '0001-01-01' AS day, TIMESTAMP '1500-01-01 00:00:00' AS instant"
            .formatted(getPath("legacy")));
    querySpark("RESET spark.sql.avro.datetimeRebaseModeInWrite");

    assertThat(cluster.queryRows("SELECT * FROM " + formatPath("avro", "legacy")))
        .containsExactly(List.of("0001-01-01", "1500-01-01 00:00:00"));
  }
}
