package io.willow.tests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.api.MemoryBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** P4 on one 256 MB worker with a small spill disk: a job commits, or is refused unstarted. */
class MemoryLimitsTest {
  private static TestCluster cluster;
  private static DuckDbOracle oracle;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster =
        TestCluster.start(
            "--workers=1",
            "--coordinators=1",
            "--worker-memory=256m",
            "--worker-cores=4",
            "--set=worker.spill.budget-bytes=" + (200 << 20));
    oracle = new DuckDbOracle(cluster);
    oracle.createTable(
        "large_values", "SELECT i, repeat(md5(i::VARCHAR), 262144) AS s FROM range(8) t(i)");
    oracle.createTable(
        "wide_rows",
        "SELECT i, "
            + joinColumns("repeat(md5((i + %1$d)::VARCHAR), 262144) AS c%1$d", 4)
            + " FROM range(3) t(i)");
    oracle.createTable(
        "many_columns",
        "SELECT i, "
            + joinColumns("md5((i + %1$d)::VARCHAR) AS c%1$d", 999)
            + " FROM range(2000) t(i)");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    oracle.close();
    cluster.close();
  }

  private static String joinColumns(String template, int columnCount) {
    return IntStream.range(0, columnCount).mapToObj(template::formatted).collect(joining(", "));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM large_values ORDER BY s",
        "SELECT DISTINCT c0, c1, c2 FROM wide_rows ORDER BY c1",
        "SELECT DISTINCT s, upper(s) AS u, repeat(s, 2) AS r FROM large_values",
        "SELECT a.c0, a.c1, a.c2, b.c3 FROM wide_rows a JOIN wide_rows b ON a.i = b.i + 2",
        "SELECT * FROM large_values ORDER BY i LIMIT 5",
        "SELECT i, lag(s) OVER (ORDER BY i) AS p FROM large_values",
        "SELECT i, max(s) OVER (ORDER BY i ROWS 2 PRECEDING) AS p FROM large_values",
        "SELECT * FROM (SELECT *, rank() OVER (PARTITION BY i % 3 ORDER BY s) AS r FROM"
            + " large_values) WHERE r < 3",
        "SELECT s, count(*) AS n FROM large_values GROUP BY s",
        "SELECT i % 3 AS k, max(s) AS m FROM large_values GROUP BY 1",
        "SELECT a.i, b.s FROM large_values a FULL JOIN large_values b ON a.i = b.i + 1",
        "SELECT a.i FROM large_values a JOIN large_values b ON a.s = b.s",
        "SELECT i % 3 AS k, max(s) AS m, min_by(s, i) AS b FROM large_values GROUP BY 1",
        "SELECT s, upper(s) AS u FROM large_values WHERE i < 3 ORDER BY u, s LIMIT 2",
        "SELECT max(s) OVER w AS a, min(s) OVER w AS b FROM large_values WHERE i < 2 WINDOW w AS"
            + " (ORDER BY i ROWS 2 PRECEDING)",
        "SELECT s, u FROM (SELECT *, rank() OVER (PARTITION BY i % 2 ORDER BY u) AS r FROM (SELECT"
            + " *, upper(s) AS u FROM large_values WHERE i < 5)) WHERE r <= 2"
      })
  void wideRowsCommit(String query) throws SQLException {
    oracle.assertQueryMatches(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "get_json_object(to_json(named_struct('a', s)), '$.a') = s",
        "get_json_object(to_json(named_struct('a', array(s))), '$.a') ="
            + " replace(to_json(array(s)), '😀', '\\\\uD83D\\\\uDE00')",
        "from_json('[\"' || repeat('a\\\\ud83d\\\\ude00', 99999) || '\"]', 'ARRAY<STRING>')[0] ="
            + " repeat('a😀', 99999)",
        "url_decode(url_encode(s)) = s",
        "regexp_like(repeat('a', 500000 + i), repeat('a{1000}', 500))",
        "NOT regexp_like(left(s, 1000), repeat('a{1000}', 500))",
        "length(format_string(repeat('%1$s', 5000), left(s, 5000))) = 25000000",
        "format_string('%d<%s>%-4.2s|', i, s, s) = '0<' || s || '>é   |'",
        "transform(sequence(i, 900000), x -> x + 1) = sequence(i + 1, 900001)",
        "size(array_distinct(sort_array(sequence(i, 900000), false))) = 900001"
      })
  void functionsAcceptLargeValues(String condition) {
    String values = "SELECT i, repeat('é \"😀', 1048576) AS s FROM many_columns WHERE i = 0";
    assertThat(cluster.queryRows("SELECT " + condition + " FROM (" + values + ")"))
        .containsExactly(List.of("true"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SELECT DISTINCT s, upper(s) AS u, repeat(s, 12) AS r FROM large_values; row size limit",
        "SELECT regexp_like(repeat(s, 4), 'a+x') AS r FROM large_values; An argument exceeds",
        "SELECT regexp_like(c0, repeat('a{1000}', 50000)) AS r FROM many_columns; The regular"
            + " expression exceeds"
      })
  void dataAboveALimitFailsOnlyItsJob(String query, String expectedError) {
    var job = cluster.runJobs("CREATE TABLE failed AS " + query).jobs().getFirst();
    assertThat(job.error()).contains(expectedError, "--worker-memory");
  }

  @Test
  @ExpectedToFail("Admission cannot know the size of a computed value")
  void computedRowAboveTheLimitCommitsOrIsRefusedUnstarted() {
    var job =
        cluster
            .runJobs("CREATE TABLE repeated_values AS SELECT repeat(s, 16) AS r FROM large_values")
            .jobs()
            .getFirst();
    assertThat(job.state() == JobState.COMMITTED || job.startedTaskCount() == 0)
        .as("%s", job)
        .isTrue();
  }

  @Test
  void footerMetadataIsSkippedWithoutLoading() throws SQLException {
    Path file = cluster.getFilesDirectory().resolve("annotated.parquet");
    oracle.executeSql(
        "COPY (SELECT 1 AS i) TO '" + file + "' (KV_METADATA {text: repeat('x', 60000000)})");
    cluster.attachTable("annotated", file);
    assertThat(cluster.queryRows("SELECT i FROM annotated")).containsExactly(List.of("1"));
  }

  static List<String> listLargeExpressions() {
    return List.of(
        joinColumns("regexp_extract(c%1$d, '([a-f]+)%1$d') AS r%1$d", 999),
        "c0 IN (" + joinColumns("'%d" + "x".repeat(10_000) + "'", 380) + ") AS r");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listLargeExpressions")
  void planThatExceedsTheHeapIsRefused(String calls) {
    var job =
        cluster
            .runJobs("CREATE TABLE refused AS SELECT " + calls + " FROM many_columns")
            .jobs()
            .getFirst();
    assertThat(job.state()).as("%s", job).isEqualTo(JobState.REFUSED);
  }

  @Test
  void thousandColumnsCommit() throws SQLException {
    String query =
        "SELECT DISTINCT b.* FROM many_columns a JOIN many_columns b ON a.c1 = b.c0 ORDER BY c7";
    assertThat(cluster.runJobs("CREATE TABLE joined AS " + query).jobs())
        .allMatch(job -> job.state() == JobState.COMMITTED);
    // The oracle's multiset comparison takes ten seconds at this width.
    assertThat(oracle.queryRows("FROM '" + cluster.exportTable("joined") + "/*.parquet'"))
        .isEqualTo(oracle.queryRows("FROM many_columns WHERE i > 0 ORDER BY c7"));
  }

  @Test
  void queryFinishesUnderABudgetOfZero() throws SQLException {
    cluster.getClient().setMemoryBudget("worker-1", new MemoryBudget(0L));
    try {
      oracle.assertQueryMatches(
          "SELECT a.i, b.c2 FROM many_columns a JOIN many_columns b ON a.c1 = b.c0");
    } finally {
      cluster.getClient().setMemoryBudget("worker-1", new MemoryBudget(Long.MAX_VALUE));
    }
  }

  @Test
  void jobThatCannotFitIsRefusedBeforeAnyTaskStarts() {
    // One partition key keeps all the sorts in one task.
    String windows = joinColumns("rank() OVER (PARTITION BY i ORDER BY c%1$d) AS r%1$d", 140);
    var job =
        cluster
            .runJobs("CREATE TABLE refused AS SELECT " + windows + " FROM many_columns")
            .jobs()
            .getFirst();
    assertThat(job.state()).as("%s", job).isEqualTo(JobState.REFUSED);
    assertThat(job.startedTaskCount()).isZero();
    assertThat(job.error()).contains("minimum reservation", "--worker-memory");
  }

  @Test
  void rowsThatCannotBeShuffledAreRefusedBeforeAnyTaskStarts() {
    var job =
        cluster
            .runJobs("CREATE TABLE refused AS SELECT DISTINCT * FROM wide_rows")
            .jobs()
            .getFirst();
    assertThat(job.state()).as("%s", job).isEqualTo(JobState.REFUSED);
    assertThat(job.error()).contains("minimum reservation of 100,66", "--worker-memory");
  }

  @Test
  void aValueThatNoWorkerCanDecodeIsRefusedOrNamed() throws SQLException {
    oracle.createTable("one_huge_value", "SELECT repeat('x', 120000000) AS body");
    var refused =
        cluster
            .runJobs("CREATE TABLE refused AS SELECT md5(body) AS m FROM one_huge_value")
            .jobs()
            .getFirst();
    assertThat(refused.state()).as("%s", refused).isEqualTo(JobState.REFUSED);
    var failed =
        cluster
            .runJobs(
                "CREATE TABLE failed AS SELECT 1 AS i FROM one_huge_value WHERE md5(body) > ''")
            .jobs()
            .getFirst();
    assertThat(failed.error()).contains("column body", "114.4 MB", "--worker-memory 1280m");
  }

  @Test
  void fullSpillDiskDelaysJobsThatFitAlone() throws SQLException {
    // Each job shuffles about 120 MB, so together they exceed the pool plus the disk.
    oracle.createTable(
        "hashes",
        "SELECT i, "
            + joinColumns("(hash(i, %1$d) >> 1)::BIGINT AS c%1$d", 4)
            + " FROM range(3000000) t(i)");
    String query = "SELECT count(*) AS n FROM (SELECT DISTINCT * FROM hashes)";
    List<String> tables = IntStream.range(0, 6).mapToObj(index -> "counted_" + index).toList();
    assertThat(
            cluster
                .runJobs(
                    tables.stream()
                        .map(table -> "CREATE TABLE " + table + " AS " + query)
                        .toArray(String[]::new))
                .jobs())
        .allMatch(job -> job.state() == JobState.COMMITTED);
    for (String table : tables) {
      assertThat(cluster.queryRows("SELECT n FROM " + table)).containsExactly(List.of("3000000"));
    }
  }

  private static String createKeywordPattern(int seed, int keywordCount) {
    Random random = new Random(seed);
    return Stream.generate(() -> Long.toString(random.nextLong(1L << 36, 1L << 41), 36))
        .limit(keywordCount)
        .collect(joining("|"));
  }

  static Stream<Arguments> listHeapIntensiveExpressions() {
    String groups =
        IntStream.range(0, 3000).mapToObj("(site%d[.])"::formatted).collect(joining("|"));
    return Stream.of(
        Arguments.of("regexp_extract(concat('site0.', url), '" + groups + "', 1)", 200, null),
        Arguments.of("url RLIKE '" + createKeywordPattern(0, 4000) + "'", 2000, null),
        Arguments.of(
            IntStream.range(0, 10)
                .mapToObj(seed -> "url RLIKE '" + createKeywordPattern(seed, 2000) + "'")
                .collect(joining(" OR ")),
            100_000,
            "minimum reservation"),
        Arguments.of(
            "greatest(" + joinColumns("regexp_instr(url, '(?i)a%d[a-z]*.(com|org)')", 4000) + ")",
            3000,
            "minimum reservation"),
        Arguments.of("url RLIKE '(?U)" + "\\\\w{900}".repeat(8) + "'", 200, null),
        Arguments.of("url RLIKE id || '.*f' || repeat('(a|b)?', 13)", 30_000, null),
        Arguments.of(
            "regexp_extract(repeat(md5(url) || ' ', 60), r'(\\w+\\s?)+!', 0)", 20_000, null),
        Arguments.of("url RLIKE repeat('a?', 100000 + id)", 3, "the limit"),
        Arguments.of(
            "url RLIKE '"
                + IntStream.range(0, 20)
                    .mapToObj(index -> "%c.*_%d".formatted('a' + index, index))
                    .collect(joining("|"))
                + "|[!#%]'",
            20_000,
            null),
        Arguments.of(
            "regexp_replace(lower(url), '" + createKeywordPattern(0, 3000) + "', '', 2)",
            1000,
            null),
        Arguments.of("regexp_instr(url, '(?x)(?:" + "a".repeat(200) + ") {1000}|b')", 200, null),
        Arguments.of(
            "greatest(" + joinColumns("url RLIKE r'^[\\p{L}\\p{N}]{1,25%d}$'", 9) + ")", 200, null),
        Arguments.of(
            "repeat('keyword ', 2000 + id) RLIKE '^(?:(?:keyword|"
                + createKeywordPattern(0, 150)
                + "|[0-9]{16}) )*$'",
            3,
            null),
        Arguments.of(
            "get_json_object(concat('{\"', repeat(md5(url), 1200), '\":1,\"a\":[2]}'), '$.a[0]')",
            5000,
            null),
        Arguments.of("url LIKE repeat('_', 1000000 + id)", 3, "the limit"),
        Arguments.of("get_json_object('{}', '$' || repeat('.a', 500000 + id))", 3, "the limit"));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listHeapIntensiveExpressions")
  void expressionCommitsOrNamesItsLimit(
      String expression, int rowCount, @Nullable String expectedError) {
    checkOutcome(
        "SELECT max(%s) FROM (SELECT id, base64(unhex(sha2(string(id), 512))) AS url FROM range(%d))"
            .formatted(expression, rowCount),
        expectedError);
  }

  @Test
  void longKeywordListSearchesALargeText() {
    checkOutcome(
        "SELECT repeat('abcdefg hij ', 100000 + id) RLIKE '%s' FROM range(1)"
            .formatted(createKeywordPattern(0, 1000)),
        null);
  }

  @Test
  void hugePartitionValueFailsOnlyItsJob() {
    checkOutcome(
        "CREATE TABLE refused PARTITIONED BY (key) AS SELECT id, repeat(string(id), 20000000) AS key FROM range(2)",
        "A partition value cannot be");
  }

  static Stream<Arguments> listHeapIntensiveRecords() {
    String json = "(id INT, items ARRAY<STRING>) USING json";
    String multiLine = json + " OPTIONS (multiLine 'true')";
    String hive =
        "(id INT, items ARRAY<STRING>) ROW FORMAT DELIMITED FIELDS TERMINATED BY ',' COLLECTION ITEMS TERMINATED BY '|' STORED AS TEXTFILE";
    String openCsv =
        "(id STRING, items STRING) ROW FORMAT SERDE 'org.apache.hadoop.hive.serde2.OpenCSVSerde'";
    IntFunction<String> strings =
        count -> "{\"id\":1,\"items\":[" + "\"a\",".repeat(count) + "\"a\"]}\n";
    String limit = "the limit for this --worker-memory";
    return Stream.of(
        Arguments.of(json, strings.apply(150_000).repeat(5), null),
        Arguments.of(json, strings.apply(250_000).repeat(5), limit),
        Arguments.of(
            multiLine,
            "[" + (strings.apply(150_000) + ",").repeat(4) + "{\"id\":1,\"items\":[]}]",
            null),
        Arguments.of(multiLine, "{\"other\":[" + "1,".repeat(20_000_000) + "1]}", "is longer than"),
        Arguments.of(
            "(id INT, items ARRAY<STRUCT<" + joinColumns("f%d: INT", 600) + ">>) USING json",
            "{\"items\":[" + "{\"f1\":1},".repeat(80_000) + "{}]}",
            limit),
        Arguments.of(hive, ("1," + "a|".repeat(150_000) + "\n").repeat(5), null),
        Arguments.of(
            hive.replace("STRING", "INT"), ("1," + "7|".repeat(350_000) + "\n").repeat(5), null),
        Arguments.of(hive, ("1," + "a,".repeat(500_000) + "\n").repeat(5), null),
        Arguments.of(
            json.replace("STRING", "BOOLEAN"),
            strings.apply(200_000).replace("\"a\"", "true").repeat(5),
            null),
        Arguments.of(
            "(id INT, items MAP<INT, INT>) USING json",
            ("{\"id\":1,\"items\":{" + joinColumns("\"%d\":777", 75_000) + "}}\n").repeat(5),
            null),
        Arguments.of(openCsv, ("1,\"\\\"" + "7,".repeat(200_000) + "\"\"\"\n").repeat(5), null),
        Arguments.of(hive, ("1," + "a|".repeat(500_000) + "\n").repeat(5), limit),
        Arguments.of(openCsv, ("1," + "a,".repeat(500_000) + "\n").repeat(5), limit));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listHeapIntensiveRecords")
  void textRecordIsReadOrNamesItsLimit(
      String definition, String content, @Nullable String expectedError) throws IOException {
    Path directory = Files.createTempDirectory(cluster.getFilesDirectory(), "records");
    for (int index = 0; index < (content.length() > 10 << 20 ? 1 : 8); index++) {
      Files.writeString(directory.resolve("part-" + index), content);
    }
    checkOutcome(
        "DROP TABLE IF EXISTS records; CREATE TABLE records %s LOCATION '%s'; SELECT assert_true(sum(id) = 40), max(hash(items)) FROM records"
            .formatted(definition, directory),
        expectedError);
  }

  /** Runs {@code script}, which must not end the worker. */
  private static void checkOutcome(String script, @Nullable String expectedError) {
    ProcessHandle worker = cluster.listProcesses("worker").getFirst();
    String runId = cluster.submitJobs(List.of(script));
    TestCluster.waitUntil(
        "the run or the worker has ended",
        () -> cluster.getClient().getRun(runId, 100).finished() || !worker.isAlive());
    assertThat(worker.isAlive()).isTrue();
    String error = cluster.awaitRun(runId).jobs().getLast().error();
    if (expectedError == null) {
      assertThat(error).isNull();
    } else {
      assertThat(error).contains(expectedError);
    }
  }

  static List<String> listLargePlans() {
    String rank = "rank() OVER (PARTITION BY i ORDER BY c%1$d) AS r%1$d";
    return List.of(
        "SELECT " + joinColumns(rank, 200) + " FROM many_columns",
        "SELECT * FROM VALUES " + joinColumns("(%d, 1, 2, 3, 4)", 150_000));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listLargePlans")
  void planThatNoWorkerCanReceiveNamesTheLimit(String query) {
    var job = cluster.runJobs("CREATE TABLE refused AS " + query).jobs().getFirst();

    assertThat(job.error()).contains("The plan of stage", "which is the limit");
  }
}
