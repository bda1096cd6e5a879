package io.willow.tests.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.QueryResult;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which files the statements on a directory table read, write and delete. */
class DirectoryTableTest {
  private final TestCluster cluster = TestCluster.getShared();
  private final String table = "t" + UUID.randomUUID().toString().replace("-", "");
  private final Path root = cluster.getFilesDirectory().resolve(table);

  @Test
  void overwriteDeletesNothingThroughADirectoryLink() throws IOException {
    createDays("parquet");
    Files.createSymbolicLink(root.resolve("days/day=latest"), Path.of("day=monday"));
    Files.createSymbolicLink(
        Files.createDirectory(root.resolve("report")).resolve("input"), root.resolve("days"));
    assertRefused("INSERT OVERWRITE $table PARTITION (day = 'latest') SELECT 7", "symbolic link");
    assertRefused("INSERT OVERWRITE DIRECTORY '$root/report' USING csv SELECT 7", "symbolic link");
    assertThat(queryText("SELECT id FROM $table WHERE day = 'monday'")).isEqualTo("[[1]]");
  }

  @Test
  void overwriteOfALinkedRootDeletesALinkToAnOutsideFile(@TempDir Path outside) throws IOException {
    Path target = Files.writeString(outside.resolve("a.csv"), "1\n");
    Files.createSymbolicLink(
        Files.createDirectories(root.resolve("real")).resolve("a.csv"), target);
    Files.createSymbolicLink(root.resolve("link"), root.resolve("real"));
    assertThat(
            queryText(
                "INSERT OVERWRITE DIRECTORY '$root/link' USING csv SELECT 7; SELECT * FROM csv.`$root/link`"))
        .isEqualTo("[[7]]");
    assertThat(target).hasContent("1");
  }

  @Test
  void replacementDeletesOnlyTheFilesOfTheReplacedTable() {
    createDays("parquet");
    String replacement =
        "CREATE OR REPLACE TABLE $table_other USING parquet LOCATION '$root' AS SELECT 2 AS id";
    assertRefused("CREATE TABLE $table_other AS SELECT 1 AS id; " + replacement, "is not empty");
    queryText(
        "CREATE TABLE $table_nested USING parquet LOCATION '$root/days/nested' AS SELECT 3 AS id");
    assertRefused(
        "CREATE OR REPLACE TABLE $table USING parquet LOCATION '$root/days' AS SELECT 2 AS id",
        "not a file of the replaced table");
    assertThat(queryText("SELECT * FROM $table, $table_nested")).isEqualTo("[[1, monday, 3]]");
  }

  @Test
  void overwriteOfStreamingOutputIsRefused() throws IOException {
    writeFile("a.csv", "1\n");
    writeFile("_spark_metadata/0", "v1\n{\"path\":\"file:///t/a.csv\"}");
    assertRefused("INSERT OVERWRITE DIRECTORY '$root' USING csv SELECT 2", "streaming query");
    assertThat(queryText("SELECT * FROM csv.`$root`")).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"repeat('x', 300)|is unchanged", "'a._COPYING_'|would skip"})
  void partitionThatCannotBePublishedFailsOnlyItsJob(String value, String expectedMessage) {
    createDays("parquet");
    assertRefused("INSERT INTO $table VALUES (2, 'monday'), (3, " + value + ")", expectedMessage);
    assertThat(queryText("SELECT * FROM $table")).isEqualTo("[[1, monday]]");
  }

  @Test
  void committedRowsAreVisibleUnderListingOptions() {
    createDays("parquet OPTIONS (recursiveFileLookup 'true')");
    assertThat(queryText("SELECT * FROM $table")).isEqualTo("[[1, monday]]");
    assertRefused(
        "CREATE TABLE $table_filtered USING parquet OPTIONS (pathGlobFilter '*.snappy.parquet') LOCATION '$root/filtered' AS SELECT 1 AS id",
        "pathGlobFilter");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".", "output/report", "unknown:///reports"})
  void locationMustBeAbsolute(String location) {
    assertRefused(
        "INSERT OVERWRITE DIRECTORY '" + location + "' USING csv SELECT 1", "absolute path");
  }

  @Test
  void fileNameThatIsNotUtf8FailsTheQuery() throws IOException {
    writeFile("a.csv", "1\n");
    cluster.runProcess(
        new ProcessBuilder("bash", "-c", "cp a.csv $'caf\\xe9.csv'").directory(root.toFile()));
    assertRefused("SELECT * FROM csv.`$root`", "not valid UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "csv"})
  void eachPartitionReadsItsLocationOnce(String format) {
    assertThat(
            queryText(
                """
        INSERT OVERWRITE DIRECTORY '$root/month=01' USING %1$s SELECT 7 AS id;
        CREATE TABLE $table (id INT, month INT) USING %1$s PARTITIONED BY (month) LOCATION '$root';
        ALTER TABLE $table ADD PARTITION (month = 01) LOCATION '$root/month=01';
        ALTER TABLE $table ADD PARTITION (month = 2) LOCATION 'month=01';
        SELECT * FROM $table ORDER BY month
        """
                    .formatted(format)))
        .isEqualTo("[[7, 1], [7, 2]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "USING csv"})
  void createLikeInheritsFormatAndOptions(String clause) throws IOException {
    writeFile("a.csv", "id|name\n1|a\n");
    assertThat(
            queryText(
                """
        CREATE TABLE $table (id INT, name STRING) USING csv OPTIONS (header 'true', sep '|') LOCATION '$root';
        CREATE TABLE $table_copy LIKE $table %s LOCATION '$root';
        INSERT INTO $table_copy SELECT id + 1, name FROM $table_copy;
        SELECT * FROM $table ORDER BY id
        """
                    .formatted(clause)))
        .isEqualTo("[[1, a], [2, a]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "STORED AS PARQUET",
        "TBLPROPERTIES (partitionOverwriteMode = 'static'); ALTER TABLE $table_copy SET TBLPROPERTIES (partitionoverwritemode = 'dynamic')"
      })
  void dynamicOverwriteModeOfATableKeepsOtherPartitions(String clauses) {
    createDays("parquet");
    assertThat(
            queryText(
                """
        SET spark.sql.sources.partitionOverwriteMode=static;
        CREATE TABLE $table_copy LIKE $table %s;
        INSERT INTO $table_copy TABLE $table;
        INSERT OVERWRITE $table_copy PARTITION (day) VALUES (2, 'tuesday');
        SELECT id FROM $table_copy ORDER BY id
        """
                    .formatted(clauses)))
        .isEqualTo("[[1], [2]]");
  }

  @ParameterizedTest
  @CsvSource({"csv, SSSSSS, 987654", "json, SSSSSS, 987654", "csv, SS, 98"})
  void legacyTimeParserKeepsTheWrittenFraction(String format, String pattern, String expected) {
    assertThat(
            queryText(
                """
        SET spark.sql.legacy.timeParserPolicy=LEGACY;
        CREATE TABLE $table USING %s OPTIONS (timestampFormat 'yyyy-MM-dd HH:mm:ss.%s') LOCATION '$root'
          AS SELECT TIMESTAMP '2024-01-05 10:11:12.987654' AS time;
        TABLE $table
        """
                    .formatted(format, pattern)))
        .isEqualTo("[[2024-01-05 10:11:12." + expected + "]]");
  }

  @Test
  void bigintThatADoubleColumnWouldRoundFailsTheQuery() {
    queryText(
        """
        INSERT OVERWRITE DIRECTORY '$root/day=1' USING parquet SELECT 9007199254740993 AS id;
        INSERT OVERWRITE DIRECTORY '$root/day=2' USING parquet SELECT 7L AS id;
        INSERT OVERWRITE DIRECTORY '$root/day=3' USING parquet SELECT 1.5D AS id
        """);
    cluster.attachTable(table, root);
    assertRefused("SELECT id FROM $table", "would round");
    assertThat(queryText("SELECT sum(id) FROM $table WHERE day > 1")).isEqualTo("[[8.5]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"struct(1 AS a) AS s, 7 AS extra|extra", "struct(1 AS a, 7 AS extra) AS s|s.extra"})
  void columnOfAnUnsampledFileIsReadOrFailsTheQuery(String columns, String extraColumn)
      throws IOException {
    Path data = Files.createDirectories(root.resolve("data"));
    Path commonFile = writeParquetFile("common", "struct(1 AS a) AS s");
    Path rareFile = writeParquetFile("rare", columns);
    Files.setLastModifiedTime(rareFile, FileTime.fromMillis(0));
    for (int index = 0; index < 2100; index++) {
      Files.createLink(data.resolve("%04d.parquet".formatted(index)), commonFile);
    }
    // No sample has the second file, in the order of names.
    Files.move(rareFile, data.resolve("0001.parquet"), StandardCopyOption.REPLACE_EXISTING);
    cluster.runCommand("table", "attach", table, data);
    cluster.runCommand("table", "attach", table + "_all", data, "--option=sample=all");
    cluster.runCommand("table", "attach", table + "_known", data, "--option=unknown-keys=ignore");

    assertRefused("SELECT * FROM $table", "has the column " + extraColumn);
    assertThat(queryText("SELECT sum(id) FROM $table")).isEqualTo("[[2100]]");
    assertThat(cluster.queryRows("SELECT DISTINCT * FROM " + table + "_known")).hasSize(1);
    for (String source : List.of("$table_all", "parquet.`$root/data`")) {
      assertThat(
              queryText(
                  "SET spark.sql.parquet.mergeSchema=true; SELECT sum(%s) FROM (SELECT DISTINCT * FROM %s)"
                      .formatted(extraColumn, source)))
          .isEqualTo("[[7]]");
    }
  }

  private Path writeParquetFile(String name, String columns) throws IOException {
    queryText(
        "INSERT OVERWRITE DIRECTORY '$root/%s' USING parquet SELECT 1 AS id, %s"
            .formatted(name, columns));
    try (Stream<Path> files = Files.list(root.resolve(name))) {
      return files.filter(file -> file.toString().endsWith(".parquet")).findAny().orElseThrow();
    }
  }

  @Test
  void recordWithoutAColumnKeepsItsDefaultAfterDropDefault() throws IOException {
    writeFile("a.csv", "1\n");
    queryText(
        "CREATE TABLE $table (id INT, s STRING DEFAULT 'x') USING csv LOCATION '$root'; ALTER TABLE $table ALTER COLUMN s DROP DEFAULT");
    assertThat(queryText("TABLE $table")).isEqualTo("[[1, x]]");
  }

  @Test
  void jsonDateKeyThatIsBothAnEpochDayAndAPatternMatchIsRefused() {
    assertRefused(
        "CREATE TABLE $table (m MAP<DATE, INT>) USING json OPTIONS (dateFormat 'yyDDD') LOCATION '$root'; INSERT INTO $table SELECT map(DATE '2024-11-01', 1); SELECT map_keys(m)[0] FROM $table",
        "2020-01-28 by its dateFormat and 2024-11-01");
  }

  @Test
  void timestampPartitionsOfARepeatedHourStayApart() {
    String zone = "SET TIME ZONE 'Europe/Berlin'; ";
    queryText(
        zone
            + "CREATE TABLE $table (id BIGINT, ts TIMESTAMP) USING parquet PARTITIONED BY (ts) LOCATION '$root'; INSERT INTO $table SELECT id, timestamp_seconds(1792886400 + 3600 * id) FROM range(3)");
    queryText(
        zone + "INSERT OVERWRITE $table PARTITION (ts = '2026-10-25 02:00:00+01:00') SELECT 7");

    assertThat(queryText(zone + "SELECT id, unix_seconds(ts) FROM $table ORDER BY ts"))
        .isEqualTo("[[0, 1792886400], [7, 1792890000], [2, 1792893600]]");
    assertThat(queryText(zone + "SELECT id FROM $table WHERE ts = timestamp_seconds(1792890000)"))
        .isEqualTo("[[7]]");
    assertThat(root.resolve("ts=2026-10-25 02%3A00%3A00")).isDirectory();
  }

  @Test
  void jsonColumnHasItsDefaultOnlyIfAValidRecordLacksIt() throws IOException {
    writeFile("a.json", "{\"id\": 1, \"s\": \"a\"}\n{\"id\": 2, \"s\": null}\n");
    queryText("CREATE TABLE $table (id INT, s STRING DEFAULT 'x') USING json LOCATION '$root'");
    assertThat(queryText("TABLE $table ORDER BY id")).isEqualTo("[[1, a], [2, null]]");
    writeFile("b.json", "{\"id\": 3, \"s\": \"b\"}\n{\"id\": 4}\nbad\n");
    assertThat(queryText("TABLE $table ORDER BY id"))
        .isEqualTo("[[null, null], [1, a], [2, null], [3, b], [4, x]]");
    assertThat(queryText("SELECT sum(id) FROM $table")).isEqualTo("[[10]]");
  }

  @Test
  void renamedCsvHeaderAddsNoColumn() throws IOException {
    writeFile("a.csv", "id,name\n1,a\n");
    Files.setLastModifiedTime(root.resolve("a.csv"), FileTime.fromMillis(0));
    queryText(
        "CREATE TABLE $table USING csv OPTIONS (header 'true', mode 'DROPMALFORMED') LOCATION '$root'");
    writeFile("b.csv", "id,title\n2,b\n");
    assertThat(queryText("SELECT * FROM $table ORDER BY id")).isEqualTo("[[1, a], [2, b]]");
  }

  @Test
  void jsonKeysThatDifferOnlyInCaseAreNotInferredAsOneColumn() throws IOException {
    writeFile("a.json", "{\"t\": 1}\n{\"T\": 2}\n");
    assertRefused("SELECT * FROM json.`$root`", "differ only in case");
  }

  @Test
  void addedColumnKeepsThePositionsOfCsvFields() {
    assertThat(
            queryText(
                """
        INSERT OVERWRITE DIRECTORY '$root/day=7' USING csv OPTIONS (header 'true') SELECT 1 AS id, 7 AS day, 250 AS amount;
        CREATE TABLE $table USING csv OPTIONS (header 'true') LOCATION '$root';
        ALTER TABLE $table ADD COLUMNS (note STRING);
        SELECT id, amount FROM $table
        """))
        .isEqualTo("[[1, 250]]");
  }

  @Test
  void declaredColumnBecomesAPartitionOfADirectoryThatWasEmpty() {
    assertThat(
            queryText(
                """
        CREATE TABLE $table (a INT, day INT) USING parquet LOCATION '$root';
        INSERT OVERWRITE DIRECTORY '$root/day=7' USING parquet SELECT 2 AS a;
        CREATE TABLE IF NOT EXISTS $table (a INT, day INT) USING parquet LOCATION '$root';
        SELECT a, day FROM $table
        """))
        .isEqualTo("[[2, 7]]");
  }

  @Test
  void missingOrMalformedCsvFieldHasItsDefault() throws IOException {
    writeFile("a.csv", "1,\n2,3\n");
    queryText("CREATE TABLE $table (a INT, b INT DEFAULT 7) USING csv LOCATION '$root'");
    assertThat(queryText("SELECT * FROM $table ORDER BY a")).isEqualTo("[[1, null], [2, 3]]");
    writeFile("b.csv", "4\n5,x\n");
    assertThat(queryText("SELECT a FROM $table WHERE b = 7 ORDER BY a")).isEqualTo("[[4], [5]]");
  }

  @Test
  void unsampledParquetFileWithoutAColumnHasItsDefault() {
    queryText(
        """
        CREATE TABLE $table (a INT, b INT DEFAULT 7, p INT) USING parquet PARTITIONED BY (p) LOCATION '$root';
        INSERT INTO $table SELECT 1, 2, int(id) FROM range(300);
        INSERT OVERWRITE DIRECTORY '$root/p=151' USING parquet SELECT 1 AS a
        """);
    assertThat(queryText("SELECT sum(b) FROM $table")).isEqualTo("[[605]]");
    assertThat(queryText("SELECT p FROM $table WHERE b = 7")).isEqualTo("[[151]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"USING parquet", "STORED AS PARQUET", ""})
  void parquetFileWithoutAColumnHasItsInheritedDefault(String formatClause) {
    createCopyWithDefault(formatClause);
    queryText("INSERT INTO $table (a) VALUES (2)");
    assertThat(queryText("TABLE $table ORDER BY a")).isEqualTo("[[1, null], [2, 7]]");
    appendFileWithoutDefaultColumn("parquet");
    assertThat(queryText("SELECT sum(b) FROM $table")).isEqualTo("[[14]]");
    assertThat(queryText("SELECT sum(a) FROM $table")).isEqualTo("[[6]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json", "parquet"})
  void missingColumnsHaveTheDefaultsWithWhichTheirSourceWasCreated(String format) {
    queryText(
        """
        SET TIME ZONE 'Asia/Tokyo';
        CREATE TABLE $table_source (a INT, dropped INT DEFAULT 7, added INT, s STRING DEFAULT '',
          d DATE DEFAULT '2026-03-01', t TIMESTAMP DEFAULT '2026-03-01 10:00:00',
          n DECIMAL(5, 2) DEFAULT 1.5, f DOUBLE DEFAULT -1, b BOOLEAN DEFAULT true);
        ALTER TABLE $table_source ALTER COLUMN dropped DROP DEFAULT;
        ALTER TABLE $table_source ALTER COLUMN added SET DEFAULT 8;
        ALTER TABLE $table_source RENAME COLUMN added TO renamed;
        CREATE TABLE $table USING %s LOCATION '$root' AS TABLE $table_source;
        INSERT INTO $table (a) VALUES (2)
        """
            .formatted(format));
    appendFileWithoutDefaultColumn(format);
    // A CSV table reads an empty field as NULL.
    String writtenText = format.equals("csv") ? "null" : "";
    String constants = ", 2026-03-01, 2026-03-01 01:00:00, 1.50, -1.0, true]";
    assertThat(queryText("TABLE $table ORDER BY a"))
        .isEqualTo(
            "[[2, null, 8, " + writtenText + constants + ", [3, 7, null, " + constants + "]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json"})
  void recordWithoutAColumnHasItsInheritedDefault(String format) {
    createCopyWithDefault("USING " + format);
    appendFileWithoutDefaultColumn(format);
    assertThat(queryText("TABLE $table ORDER BY a")).isEqualTo("[[1, null], [3, 7]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          USING parquet LOCATION '$root/copy' | SELECT 1
          ""                                  | SELECT 1
          ""                                  | ALTER TABLE $table_copy RENAME COLUMN b TO c
          """)
  void jsonTableLikeACopyWithAnInheritedDefaultReadsItsOwnRows(String clauses, String change) {
    queryText(
        """
        CREATE TABLE $table_source (a INT, b INT DEFAULT 7); INSERT INTO $table_source VALUES (1, NULL);
        CREATE TABLE $table_copy %s AS TABLE $table_source; %s;
        CREATE TABLE $table LIKE $table_copy USING json LOCATION '$root/export';
        INSERT INTO $table TABLE $table_copy; INSERT INTO $table (a) VALUES (2)
        """
            .formatted(clauses, change));
    assertThat(queryText("TABLE $table ORDER BY a")).isEqualTo("[[1, null], [2, 7]]");
  }

  private void createCopyWithDefault(String formatClause) {
    queryText(
        """
        CREATE TABLE $table_source (a INT, b INT DEFAULT 7); INSERT INTO $table_source VALUES (1, NULL);
        CREATE TABLE $table %s LOCATION '$root' AS TABLE $table_source
        """
            .formatted(formatClause));
  }

  private void appendFileWithoutDefaultColumn(String format) {
    queryText(
        "CREATE TABLE $table_narrow (a INT) USING %s LOCATION '$root'; INSERT INTO $table_narrow VALUES (3)"
            .formatted(format));
  }

  @Test
  void dropMalformedDropsAWholeTruncatedArray() {
    assertThat(
            queryText(
                """
        INSERT OVERWRITE DIRECTORY '$root' USING text VALUES ('[{"a":8},{"a":9},'), ('{"a":2}');
        CREATE TABLE $table (a INT) USING json OPTIONS (mode 'DROPMALFORMED') LOCATION '$root';
        SELECT a FROM $table ORDER BY a
        """))
        .isEqualTo("[[2]]");
  }

  @Test
  void dateKeysOfAMapSurviveJson() {
    assertThat(
            queryText(
                """
        CREATE TABLE $table USING json LOCATION '$root' AS SELECT map(DATE '2020-01-01', 1) AS m;
        SELECT string(m) FROM $table
        """))
        .isEqualTo("[[{2020-01-01 -> 1}]]");
    assertThat(
            queryText(
                """
        CREATE OR REPLACE TABLE $table USING json LOCATION '$root' AS SELECT map(TIMESTAMP '2020-01-01 03:04:05.6', 1) AS m;
        SELECT string(m) FROM $table
        """))
        .isEqualTo("[[{2020-01-01 03:04:05.6 -> 1}]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CORRECTED", "LEGACY"})
  void jsonMapKeysFollowANumericPattern(String policy) throws IOException {
    writeFile("a.json", "{\"d\": {\"20240131\": 1}, \"t\": {\"2024013112\": 1}}");
    assertThat(
            queryText(
                """
        SET spark.sql.legacy.timeParserPolicy=%s;
        CREATE TABLE $table (d MAP<DATE, INT>, t MAP<TIMESTAMP, INT>) USING json
          OPTIONS (dateFormat 'yyyyMMdd', timestampFormat 'yyyyMMddHH') LOCATION '$root';
        INSERT INTO $table TABLE $table;
        SELECT string(d), string(t), count(*) FROM $table GROUP BY ALL
        """
                    .formatted(policy)))
        .isEqualTo("[[{2024-01-31 -> 1}, {2024-01-31 12:00:00 -> 1}, 2]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'2' DAY", "'-2' YEAR", "'1-2' YEAR TO MONTH", "'1.5' SECOND"})
  void intervalKeysOfAMapSurviveJson(String interval) {
    assertThat(
            queryText(
                """
        CREATE TABLE $table USING json OPTIONS (mode 'DROPMALFORMED') LOCATION '$root' AS SELECT map(INTERVAL %1$s, 1) AS m;
        SELECT m[INTERVAL %1$s] FROM $table
        """
                    .formatted(interval)))
        .isEqualTo("[[1]]");
  }

  @Test
  void nestedKeysOfAJsonMapFailTheQuery() {
    queryText(
        "CREATE TABLE $table USING json LOCATION '$root' AS SELECT 1 AS id, map(array(1), 1) AS m");
    assertRefused("TABLE $table", "keys of type");
    assertThat(queryText("SELECT id FROM $table")).isEqualTo("[[1]]");
  }

  @Test
  void addingAnExistingPartitionAtItsParentDirectoryIsRefused() {
    createDays("csv");
    assertRefused(
        "ALTER TABLE $table ADD IF NOT EXISTS PARTITION (day = 'monday') LOCATION '$root/days'",
        "already exists");
  }

  @Test
  void addingAnExistingPartitionIsRefused() {
    createDays("parquet");
    assertRefused(
        "ALTER TABLE $table ADD PARTITION (day = 'monday') LOCATION '$root/other'", "monday");
  }

  @Test
  void filterDoesNotDropAPartitionOfAnotherType() throws IOException {
    writeFile("store=1/a.csv", "1\n");
    queryText("CREATE TABLE $table USING csv LOCATION '$root'");
    writeFile("store=web/a.csv", "2\n");
    assertRefused("SELECT * FROM $table WHERE store IS NOT NULL", "'web'");
    assertRefused("SELECT * FROM $table WHERE store <> '2'", "'web'");
    assertThat(queryText("SELECT * FROM $table WHERE store = 1")).isEqualTo("[[1, 1]]");
    assertThat(queryText("SELECT * FROM $table WHERE store IN (1, 2)")).isEqualTo("[[1, 1]]");
  }

  @Test
  void overwriteReplacesThePartitionsOfADirectoryThatWasEmpty() throws IOException {
    queryText("CREATE TABLE $table (id INT, day INT) USING json LOCATION '$root'");
    writeFile("day=7/a.json", "{\"id\": 1}");
    assertThat(queryText("INSERT OVERWRITE $table VALUES (9, 9); TABLE $table"))
        .isEqualTo("[[9, 9]]");
  }

  @Test
  void overwriteOfOnePartitionIgnoresADirectoryOfAnotherType() throws IOException {
    writeFile("day=1/a.csv", "1\n");
    queryText("CREATE TABLE $table USING csv LOCATION '$root'");
    writeFile("day=2_bak/a.csv", "2\n");
    queryText(
        """
        INSERT OVERWRITE $table PARTITION (day = 1) VALUES ('3');
        SET spark.sql.sources.partitionOverwriteMode=dynamic;
        INSERT OVERWRITE $table VALUES ('4', 1)
        """);
    assertThat(queryText("SELECT * FROM $table WHERE day = 1")).isEqualTo("[[4, 1]]");
    assertThat(root.resolve("day=2_bak/a.csv")).exists();
  }

  @Test
  void structFieldIsNotConfusedWithADottedColumn() {
    assertThat(
            queryText(
                """
        INSERT OVERWRITE DIRECTORY '$root' USING parquet SELECT named_struct('id', 1, 'age', 30) AS u, 100 AS `u.id`;
        CREATE TABLE $table (u STRUCT<id: INT, age: INT>) USING parquet LOCATION '$root';
        SELECT u.id FROM $table
        """))
        .isEqualTo("[[1]]");
  }

  @Test
  void patternDoesNotReadPartOfACommit() throws IOException {
    writeFile("a.csv", "1\n");
    writeFile(".willow/staged/job/b", "2\n");
    writeFile(
        ".willow/log/9999999998.commit",
        "willow-commit-1 job\nadd .willow/staged/job/a a.csv\nadd .willow/staged/job/b b.csv\n");
    assertThat(queryText("SELECT count(*) FROM csv.`$root/*.csv`")).isEqualTo("[[2]]");
  }

  @Test
  void concatenatedCsvFilesOfOneColumnHaveOneHeader() throws IOException {
    writeFile("a.csv", "q1\n9\nq1\n10\n");
    cluster.attachTable(table, root);
    assertThat(queryText("SELECT count(*) FROM $table")).isEqualTo("[[2]]");
  }

  @Test
  void createLikeYieldsToASynonymOfAnOption() throws IOException {
    writeFile("a.csv", "1,2\n");
    assertThat(
            queryText(
                """
        CREATE TABLE $table (a INT, b INT) USING csv OPTIONS (sep '|') LOCATION '$root';
        CREATE TABLE $table_copy LIKE $table LOCATION '$root' TBLPROPERTIES (delimiter = ',');
        TABLE $table_copy
        """))
        .isEqualTo("[[1, 2]]");
  }

  @Test
  void legacyTimeParserAppliesToAPatternWithAShortFraction() throws IOException {
    writeFile("a.csv", "2/1/95 03:04:05.12\n");
    assertThat(
            queryText(
                """
        SET spark.sql.legacy.timeParserPolicy=LEGACY;
        CREATE TABLE $table (a TIMESTAMP) USING csv OPTIONS (timestampFormat 'dd/MM/yy HH:mm:ss.SS') LOCATION '$root';
        TABLE $table
        """))
        .isEqualTo("[[1995-01-02 03:04:05.12]]");
  }

  @Test
  void dropMalformedDropsAShortRecordAfterTheSample() throws IOException {
    writeFile("a.csv", ("1," + "x".repeat(1000) + "\n").repeat(4500) + "TOTAL\n");
    assertThat(
            queryText(
                """
        CREATE TABLE $table USING csv OPTIONS (inferSchema true, mode 'DROPMALFORMED') LOCATION '$root';
        SELECT sum(_c0), count(_c1) FROM $table
        """))
        .isEqualTo("[[4500, 4500]]");
  }

  private void createDays(String format) {
    queryText(
        "CREATE TABLE $table (id INT, day STRING) USING "
            + format
            + " PARTITIONED BY (day) LOCATION '$root/days'; INSERT INTO $table VALUES (1, 'monday')");
  }

  private void writeFile(String path, String text) throws IOException {
    Files.createDirectories(root.resolve(path).getParent());
    Files.writeString(root.resolve(path), text);
  }

  private void assertRefused(String sql, String expectedMessage) {
    assertThatThrownBy(() -> queryText(sql)).hasMessageContaining(expectedMessage);
  }

  private String queryText(String sql) {
    return cluster
        .queryRows(sql.replace("$table", table).replace("$root", root.toString()))
        .toString();
  }

  @Test
  void replacedFileWithTheSameLengthAndTimeHasItsOwnStatistics() throws IOException {
    String query = "SELECT count(*) FROM parquet.`$root/current.parquet` WHERE id > 5";
    for (int firstId : List.of(1, 7)) {
      queryText(
          "INSERT OVERWRITE DIRECTORY '$root/new' USING parquet SELECT %d AS id"
              .formatted(firstId));
      try (Stream<Path> files = Files.list(root.resolve("new"))) {
        Path file =
            files.filter(path -> path.toString().endsWith(".parquet")).findFirst().orElseThrow();
        Files.setLastModifiedTime(file, FileTime.fromMillis(1_700_000_000_000L));
        Files.move(file, root.resolve("current.parquet"), StandardCopyOption.REPLACE_EXISTING);
      }
      assertThat(queryText(query)).isEqualTo(firstId > 5 ? "[[1]]" : "[[0]]");
    }
  }

  @Test
  void columnFromALaterDirectoryIsNoFieldOfACsvRecord() throws IOException {
    queryText(
        """
        CREATE TABLE $table (id INT, day INT) USING csv OPTIONS (mode 'DROPMALFORMED') LOCATION '$root';
        CREATE TABLE $table_shifted (day INT, id INT) USING csv LOCATION '$root'
        """);
    writeFile("day=7/hour=1/a.csv", "1\n");
    assertThat(queryText("TABLE $table")).isEqualTo("[[1, 7]]");
    assertRefused("TABLE $table_shifted", "is partitioned by day");
  }

  @Test
  void partitionWithoutDataFilesCanBeAdded() throws IOException {
    writeFile("p=3/_SUCCESS", "");
    writeFile("p=3/v1/a.csv", "1\n");
    writeFile("p=3/v2/a.csv", "2\n");
    assertThat(
            queryText(
                """
        CREATE TABLE $table (id INT, p INT) USING csv PARTITIONED BY (p) LOCATION '$root';
        ALTER TABLE $table ADD PARTITION (p = 3) LOCATION '$root/p=3/v2';
        TABLE $table
        """))
        .isEqualTo("[[2, 3]]");
  }

  @Test
  void defaultThatNoRowNeedsIsNotRefused() throws IOException {
    writeFile("a.csv", "5,a\n6\n");
    queryText(
        """
        CREATE TABLE $table (id INT, s STRING DEFAULT 'x') USING csv OPTIONS (mode 'DROPMALFORMED') LOCATION '$root';
        CREATE TABLE $table_null (id INT, s STRING DEFAULT NULL) USING csv LOCATION '$root'
        """);
    assertThat(queryText("TABLE $table")).isEqualTo("[[5, a]]");
    assertThat(queryText("TABLE $table_null ORDER BY id")).isEqualTo("[[5, a], [6, null]]");
  }

  @Test
  void fieldOfAMissingStructWithADefaultIsRefused() {
    queryText(
        """
        INSERT OVERWRITE DIRECTORY '$root' USING parquet SELECT 1 AS id;
        CREATE TABLE $table (id INT, s STRUCT<a: INT> DEFAULT named_struct('a', 5)) USING parquet LOCATION '$root'
        """);
    assertRefused("SELECT s.a FROM $table", "DEFAULT of column s");
  }

  @Test
  @ExpectedToFail("A scan applies only a default that is a scalar literal")
  void missingColumnHasItsNestedDefault() {
    queryText(
        """
        INSERT OVERWRITE DIRECTORY '$root' USING parquet SELECT 1 AS id;
        CREATE TABLE $table (id INT, tags ARRAY<INT> DEFAULT array(5)) USING parquet LOCATION '$root'
        """);
    assertThat(queryText("SELECT tags[0] FROM $table")).isEqualTo("[[5]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json", "parquet"})
  void setDefaultAffectsOnlyLaterInserts(String format) {
    assertThat(
            queryText(
                """
        CREATE TABLE $table USING %s LOCATION '$root' AS SELECT 1 AS id;
        ALTER TABLE $table ADD COLUMN s STRING;
        ALTER TABLE $table ALTER COLUMN s SET DEFAULT 'x';
        ALTER TABLE $table ALTER COLUMN s SET DEFAULT 'y';
        INSERT INTO $table (id) VALUES (2);
        TABLE $table ORDER BY id
        """
                    .formatted(format)))
        .isEqualTo("[[1, null], [2, y]]");
  }

  @Test
  void declaredDefaultAppliesToShortRecordsUntilTheTableIsDefinedAgain() throws IOException {
    writeFile("a.csv", "1\n");
    queryText(
        """
        CREATE TABLE $table (id INT, s STRING DEFAULT 'x', n STRING DEFAULT CAST(NULL AS STRING)) USING csv LOCATION '$root';
        ALTER TABLE $table ALTER COLUMN s SET DEFAULT NULL
        """);
    assertThat(queryText("TABLE $table")).isEqualTo("[[1, x, null]]");
    assertThat(
            queryText(
                "DROP TABLE $table; CREATE TABLE $table (id INT, s STRING, n STRING DEFAULT CAST(NULL AS STRING)) USING csv LOCATION '$root'; TABLE $table"))
        .isEqualTo("[[1, null, null]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet"})
  void dropDefaultAffectsOnlyLaterInserts(String format) {
    assertThat(
            queryText(
                """
        CREATE TABLE $table (id INT, s STRING DEFAULT 'x') USING %s LOCATION '$root';
        INSERT INTO $table (id) VALUES (1);
        ALTER TABLE $table ADD COLUMN n STRING;
        ALTER TABLE $table ALTER COLUMN n SET DEFAULT 'y';
        ALTER TABLE $table ALTER COLUMN n DROP DEFAULT;
        ALTER TABLE $table ALTER COLUMN s DROP DEFAULT;
        INSERT INTO $table (id) VALUES (2);
        TABLE $table ORDER BY id
        """
                    .formatted(format)))
        .isEqualTo("[[1, x, null], [2, null, null]]");
  }

  @Test
  void fieldCountOfALaterCsvPartitionIsChecked() throws IOException {
    queryText(
        """
        CREATE TABLE $table (id INT, day INT) USING csv OPTIONS (mode 'DROPMALFORMED') LOCATION '$root';
        CREATE TABLE $table_permissive (id INT, day INT, _corrupt_record STRING) USING csv LOCATION '$root'
        """);
    writeFile("day=7/a.csv", "1\n2,3,4\n");
    assertThat(queryText("SELECT id FROM $table")).isEqualTo("[[1]]");
    assertThat(queryText("TABLE $table_permissive ORDER BY id"))
        .isEqualTo("[[1, 7, null], [2, 7, 2,3,4]]");
  }

  @Test
  void patternSegmentMayExceedTheLengthOfAFileName() throws IOException {
    writeFile("a.csv", "1\n");
    assertThat(queryText("SELECT * FROM csv.`$root/{" + "2026-01-01,".repeat(30) + "a}.csv`"))
        .isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      false | USING hive OPTIONS (fileFormat 'textfile', fieldDelim ',')
      false | USING hive TBLPROPERTIES ('field.delim' = ',')
      false | USING hive OPTIONS (serde 'org.apache.hadoop.hive.serde2.OpenCSVSerde')
      true  | TBLPROPERTIES ('field.delim' = ',')
      """)
  void hiveTableWithoutStoredAsIsText(boolean isHiveByDefault, String clauses) throws IOException {
    writeFile("000000_0", "a,b\n");
    assertThat(
            queryText(
                """
        SET spark.sql.legacy.createHiveTableByDefault=%s;
        CREATE TABLE $table (a STRING, b STRING) %s LOCATION '$root';
        TABLE $table
        """
                    .formatted(isHiveByDefault, clauses)))
        .isEqualTo("[[a, b]]");
  }

  @Test
  void hiveTableTakesItsFormatFromAnOptionOrASetting() {
    assertThat(
            queryText(
                """
        CREATE TABLE $table USING hive OPTIONS (fileFormat 'PARQUET') LOCATION '$root/a' AS SELECT 1 AS id;
        SET hive.default.fileformat=Parquet;
        CREATE TABLE $table_other USING hive LOCATION '$root/b' AS SELECT 2 AS id;
        SELECT sum(id) FROM parquet.`$root/*`
        """))
        .isEqualTo("[[3]]");
    assertRefused(
        "CREATE TABLE $table_text (id INT) USING hive LOCATION '$root/a'; TABLE $table_text",
        "STORED AS PARQUET");
  }

  @Test
  void hiveTextKeepsBytesThatAreNotUtf8() throws IOException {
    Files.write(
        Files.createDirectories(root.resolve("input")).resolve("000000_0"),
        HexFormat.of().parseHex("4dfc01f602c3bc01fe01e288850a"));
    assertThat(
            queryText(
                """
        CREATE TABLE $table (s STRING, a ARRAY<STRING>, b BINARY, n STRING)
          ROW FORMAT DELIMITED NULL DEFINED AS '∅' LOCATION '$root/input';
        CREATE TABLE $table_copy LIKE $table LOCATION '$root/copy';
        INSERT INTO $table_copy TABLE $table;
        SELECT hex(s), hex(a[0]), a[1], hex(b), n IS NULL FROM $table_copy
        """))
        .isEqualTo("[[4DFC, F6, ü, FE, true]]");
  }

  @Test
  void hiveTextEscapesLineBreaksOnRequest() {
    assertThat(
            queryText(
                """
        CREATE TABLE $table ROW FORMAT DELIMITED FIELDS TERMINATED BY ',' ESCAPED BY '!' LOCATION '$root'
          TBLPROPERTIES ('serialization.escape.crlf' = 'true') AS SELECT concat('a', char(13), char(10), 'b') AS s;
        SELECT hex(s) FROM $table
        """))
        .isEqualTo("[[610D0A62]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "textinputformat.record.delimiter",
        "parquet.column.index.access",
        "hive.lazysimple.extended_boolean_literal"
      })
  void unimplementedHivePropertyIsRefused(String name) {
    assertRefused(
        "CREATE TABLE $table (id INT) STORED AS TEXTFILE LOCATION '$root' TBLPROPERTIES ('"
            + name
            + "' = 'true')",
        name);
    assertRefused("SET " + name + "=true; SELECT 1", name);
  }

  @Test
  void pathFilterOfAnAddedJarIsRefused() {
    String name = "mapreduce.input.pathFilter.class";
    assertRefused("ADD JAR /lib/filters.jar; SET " + name + "=com.example.Filter; SELECT 1", name);
  }

  @Test
  void delimiterOfExistingHivePartitionsCannotChange() {
    queryText(
        """
        CREATE TABLE $table (a INT, b INT) PARTITIONED BY (p INT) ROW FORMAT DELIMITED FIELDS TERMINATED BY ':' LOCATION '$root';
        ALTER TABLE $table SET SERDEPROPERTIES ('field.delim' = ',');
        INSERT INTO $table VALUES (1, 2, 3);
        ALTER TABLE $table SET SERDEPROPERTIES ('field.delim' = ',', 'serialization.null.format' = '')
        """);
    assertRefused(
        "ALTER TABLE $table SET SERDEPROPERTIES ('field.delim' = '|')", "existing partitions");
    assertThat(queryText("TABLE $table")).isEqualTo("[[1, 2, 3]]");
  }

  @Test
  void subdirectoryThatHiveSettingsWouldReadIsRefused() {
    String settings =
        "SET spark.sql.hive.convertMetastoreParquet=false; SET mapreduce.input.fileinputformat.input.dir.recursive=true;";
    // Spark applies these settings only to Hive tables.
    queryText(
        """
        CREATE TABLE $table (id INT) PARTITIONED BY (day STRING) STORED AS PARQUET LOCATION '$root/days';
        INSERT INTO $table VALUES (1, 'monday')""");
    assertThat(queryText(settings + "TABLE $table")).isEqualTo("[[1, monday]]");
    queryText(
        "INSERT OVERWRITE DIRECTORY '$root/days/day=friday/HIVE_UNION_SUBDIR_1' USING parquet SELECT 2 AS id");
    assertRefused(settings + "TABLE $table", "HIVE_UNION_SUBDIR_1");
    assertThat(queryText("TABLE $table")).isEqualTo("[[1, monday]]");
  }

  @Test
  void createLikeWithAFormatDoesNotInheritTheOverwriteMode() {
    assertThat(
            queryText(
                """
        CREATE TABLE $table (id INT) PARTITIONED BY (p INT) STORED AS PARQUET LOCATION '$root/a';
        CREATE TABLE $table_copy LIKE $table USING parquet LOCATION '$root/b';
        SET spark.sql.sources.partitionOverwriteMode=static;
        INSERT INTO $table_copy VALUES (1, 1);
        INSERT OVERWRITE $table_copy VALUES (2, 2);
        TABLE $table_copy
        """))
        .isEqualTo("[[2, 2]]");
  }

  @Test
  void createLikeDoesNotReorderColumns() {
    queryText(
        "CREATE TABLE $table USING iceberg PARTITIONED BY (p) LOCATION '$root/a' AS SELECT 1 AS p, 2 AS id");
    assertRefused("CREATE TABLE $table_copy LIKE $table", "USING iceberg");
    assertThat(
            queryText(
                """
        CREATE TABLE $table_copy LIKE $table USING iceberg LOCATION '$root/b';
        INSERT INTO $table_copy TABLE $table;
        SELECT p, id FROM $table_copy
        """))
        .isEqualTo("[[1, 2]]");
  }

  @Test
  void resultOfHiveTextIsValidUtf8() throws IOException {
    Files.write(Files.createDirectories(root).resolve("000000_0"), "café\n".getBytes(ISO_8859_1));
    queryText("CREATE TABLE $table (s STRING) STORED AS TEXTFILE LOCATION '$root'");

    try (QueryResult result = cluster.getClient().executeQuery("TABLE " + table)) {
      assertThat(result.rows().readAllBytes()).containsSequence("caf\uFFFD".getBytes(UTF_8));
    }
  }

  @Test
  void hiveTextDecodesAStringWithALength() throws IOException {
    Files.write(
        Files.createDirectories(root).resolve("000000_0"),
        "café au lait\1été\n".getBytes(ISO_8859_1));
    queryText("CREATE TABLE $table (v VARCHAR(7), c CHAR(5)) STORED AS TEXTFILE LOCATION '$root'");

    assertThat(queryText("TABLE $table")).isEqualTo("[[caf\uFFFD au, \uFFFDt\uFFFD  ]]");
  }

  @Test
  void overwriteSparesTheSubdirectoriesThatHaveAnotherOwner() throws IOException {
    createDays("csv");
    List<String> keptPaths =
        List.of(
            "days/day=monday/outer/table/a.csv",
            "days/day=monday/pattern/a.csv",
            "days/day=monday/partition/a.csv",
            "days/day=monday/stream/a.csv",
            "days/day=monday/stream/_spark_metadata/0",
            "days/day=monday/delta/a.csv",
            "days/day=monday/delta/_delta_log/0.json",
            "days/day=friday/sub/a.csv",
            "days/sub/a.csv",
            "linked/a.csv");
    for (String path : keptPaths) {
      writeFile(path, "7\n");
    }
    Files.createSymbolicLink(root.resolve("days/day=monday/link"), root.resolve("linked"));
    assertThat(
            queryText(
                """
        CREATE TABLE $table_nested (id INT) USING csv LOCATION '$root/days/day=monday/outer/table';
        CREATE TABLE $table_pattern (id INT) USING csv LOCATION '$root/days/*/pat*/*.csv';
        ALTER TABLE $table ADD PARTITION (day = 'sunday') LOCATION 'day=monday/partition';
        SET spark.sql.sources.partitionOverwriteMode = dynamic;
        INSERT OVERWRITE $table VALUES (3, 'monday');
        TABLE $table ORDER BY id
        """))
        .isEqualTo("[[3, monday], [7, sunday]]");
    assertThat(keptPaths).allSatisfy(path -> assertThat(root.resolve(path)).exists());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id INT, hour INT) USING csv PARTITIONED BY (hour) LOCATION '$root/days/day=monday'",
        "(id INT, day STRING, hour INT) USING csv PARTITIONED BY (day, hour) LOCATION '$root/days'",
        "(id INT) USING csv OPTIONS (recursiveFileLookup true, pathGlobFilter 'b.csv') LOCATION '$root'",
        "(id INT) USING csv OPTIONS (recursiveFileLookup true, pathGlobFilter 'b.csv') LOCATION '$root/d*'"
      })
  void overwriteSparesTheSubdirectoriesOfAnEnclosingTable(String definition) throws IOException {
    createDays("csv");
    writeFile("days/day=monday/hour=1/a.csv", "7\n");
    writeFile("days/day=monday/plain/b.csv", "7\n");
    queryText("CREATE TABLE $table_other " + definition);
    assertThat(
            queryText(
                "INSERT OVERWRITE $table PARTITION (day = 'monday') VALUES (3); SELECT id FROM $table_other"))
        .isEqualTo("[[7]]");
  }

  @Test
  void partitionWithUnionOutputIsNotRewrittenFromItself() throws IOException {
    createDays("csv");
    String path = "days/day=monday/HIVE_UNION_SUBDIR_1/a.csv";
    writeFile(path, "7\n");
    assertRefused(
        "INSERT OVERWRITE $table PARTITION (day = 'monday') SELECT id FROM $table WHERE day = 'monday'",
        "Move such files up");
    queryText(
        "INSERT OVERWRITE $table PARTITION (day = 'friday') SELECT id FROM $table WHERE day = 'monday'");
    assertThat(root.resolve(path)).exists();
  }

  @Test
  void overwriteDeletesTheUnionOutputOfAPartition() {
    createDays("parquet");
    assertThat(
            queryText(
                """
        INSERT OVERWRITE DIRECTORY '$root/days/day=monday/HIVE_UNION_SUBDIR_1' USING parquet SELECT 2 AS id;
        INSERT OVERWRITE $table PARTITION (day = 'monday') VALUES (3);
        SELECT id FROM parquet.`$root/days`
        """))
        .isEqualTo("[[3]]");
  }
}
