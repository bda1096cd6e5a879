package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.willow.api.ApiException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The stored rows of CACHE TABLE, and when they are renewed or freed. The expected counts are those
 * of Spark.
 */
class CachedViewTest {
  private static final String READ = "INSERT INTO cached_times SELECT t FROM cached_clock";

  private static final String CACHE_BATCH =
      "CACHE TABLE batch AS SELECT int(id) FROM range(3) WHERE id > (SELECT max(id) FROM cached_source)";

  private final TestCluster cluster = TestCluster.getShared();

  @BeforeEach
  void createTables() {
    cluster.queryRows(
        """
        CREATE OR REPLACE TABLE cached_source AS SELECT 1 AS id;
        CREATE OR REPLACE TABLE cached_times (t TIMESTAMP);
        CREATE OR REPLACE VIEW cached_inner AS SELECT now() AS t FROM cached_source;
        CREATE OR REPLACE VIEW cached_clock AS TABLE cached_inner
        """);
  }

  @Test
  void nestedUntypedNullsTakeTheTypesOfAUnion() {
    String script =
        """
        SET spark.sql.ansi.enabled=false;
        %s placeholders AS SELECT id, array() AS a, map() AS m, struct(NULL) AS s, NULL AS n FROM range(2);
        SELECT id, to_json(struct(a, m, s, n))
        FROM (TABLE placeholders UNION ALL SELECT 2, array(struct(1)), map(1, 2), struct(3), 4) ORDER BY id
        """;
    assertThat(cluster.queryRows(script.formatted("CACHE TABLE")))
        .isEqualTo(cluster.queryRows(script.formatted("CREATE TEMPORARY VIEW")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      CACHE TABLE cached_clock | SELECT 1 | 1
      CACHE TABLE cached_inner | CACHE TABLE cached_inner | 1
      CACHE TABLE cached_clock AS SELECT timestamp('now') AS t | SELECT 1 | 1
      CREATE TEMPORARY FUNCTION f() RETURN now(); CACHE TABLE cached_clock AS SELECT f() AS t | SELECT 1 | 1
      CACHE TABLE c AS SELECT now() AS t; CREATE TEMP VIEW cached_clock AS SELECT t, 1 FROM c | CACHE TABLE cached_clock; UNCACHE TABLE c | 1
      CACHE TABLE cached_clock | INSERT INTO cached_source VALUES (2) | 2
      CACHE TABLE cached_clock AS SELECT now() AS t, (SELECT max(t) FROM cached_times) AS latest | SELECT 1 | 1
      CACHE TABLE cached_clock AS SELECT now() AS t WHERE EXISTS (TABLE cached_inner) | INSERT INTO cached_source VALUES (2) | 1
      CREATE OR REPLACE VIEW cached_inner AS SELECT now() AS t WHERE 1 IN (TABLE cached_source); CACHE TABLE cached_clock | INSERT INTO cached_source VALUES (2) | 1
      CREATE TEMP VIEW s AS TABLE cached_source; CACHE TABLE cached_clock AS SELECT now() AS t FROM s WHERE EXISTS (TABLE s) | INSERT INTO cached_source VALUES (2) | 2
      CACHE TABLE cached_clock AS WITH s AS (TABLE cached_source) SELECT now() AS t WHERE EXISTS (TABLE s) | INSERT INTO cached_source VALUES (2) | 2
      CACHE TABLE cached_clock | REFRESH TABLE cached_clock | 2
      CACHE TABLE cached_clock | UNCACHE TABLE cached_clock; CACHE TABLE cached_clock | 2
      CACHE TABLE cached_clock | UNCACHE TABLE cached_clock; SET a=b | 3
      CACHE TABLE cached_clock | CLEAR CACHE | 3
      CACHE TABLE cached_clock | CREATE OR REPLACE VIEW cached_clock AS TABLE cached_inner | 3
      """)
  void cachedViewKeepsItsTimeUntilSparkWouldEvaluateIt(
      String cache, String change, String expectedTimeCount) throws SQLException {
    String script = String.join(";", cache, READ, change, READ, READ);
    cluster.queryRows(script);
    assertTimeCount(expectedTimeCount);

    cluster.runJobs("TRUNCATE TABLE cached_times;" + script);
    assertTimeCount(expectedTimeCount);

    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      for (String sql : ("TRUNCATE TABLE cached_times;" + script).split(";", -1)) {
        statement.execute(sql);
      }
    }
    assertTimeCount(expectedTimeCount);
  }

  @Test
  void writeToAnIcebergTableInASubqueryRenewsTheTime() {
    cluster.queryRows(
        """
        CREATE OR REPLACE TABLE cached_iceberg USING iceberg LOCATION '%s' AS SELECT 1 AS id;
        CACHE TABLE cached_clock AS SELECT now() AS t WHERE EXISTS (TABLE cached_iceberg);
        %s; INSERT INTO cached_iceberg VALUES (2); %2$s; %2$s
        """
            .formatted(cluster.getFilesDirectory().resolve("cached_iceberg"), READ));
    assertTimeCount("2");
  }

  /** In a change, @ creates the table with the tag v1. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      cached_tagged VERSION AS OF 'v1' | INSERT INTO cached_tagged VALUES (2) | 1
      cached_tagged | ALTER TABLE cached_tagged CREATE TAG v2 | 1
      cached_tagged VERSION AS OF 'v1' a, cached_tagged b | INSERT INTO cached_tagged VALUES (2) | 2
      cached_tagged VERSION AS OF 'v1' | @; CACHE TABLE cached_clock | 2
      """)
  void onlyAChangeOfTheCachedVersionRenewsTheTime(
      String source, String change, String expectedTimeCount) throws IOException {
    String creation =
        "DROP TABLE IF EXISTS cached_tagged; CREATE TABLE cached_tagged USING iceberg LOCATION '%s' AS SELECT 1 AS id; ALTER TABLE cached_tagged CREATE TAG v1";
    Path directory = Files.createTempDirectory(cluster.getFilesDirectory(), "tagged");
    cluster.queryRows(
        String.join(
            ";",
            creation.formatted(directory.resolve("first")),
            "CACHE TABLE cached_clock AS SELECT now() AS t FROM " + source,
            READ,
            change.replace("@", creation.formatted(directory.resolve("second"))),
            READ,
            READ));
    assertTimeCount(expectedTimeCount);
  }

  @Test
  void cachedViewKeepsItsRowsAfterAWriteToTheTableOfItsSubquery() {
    assertThat(
            cluster.queryRows(
                """
        CACHE TABLE batch AS SELECT int(id) FROM range(3) WHERE id > (SELECT max(id) FROM cached_source);
        INSERT INTO cached_source TABLE batch; TABLE batch
        """))
        .containsExactly(List.of("2"));
  }

  @Test
  void replacingTheViewOfASubqueryDiscardsTheCachedTime() {
    cluster.queryRows(
        """
        CACHE TABLE cached_clock AS SELECT now() AS t WHERE EXISTS (TABLE cached_inner);
        %s; CREATE OR REPLACE VIEW cached_inner AS SELECT 3 AS id; %1$s; %1$s
        """
            .formatted(READ));
    assertTimeCount("3");
  }

  @Test
  void writeToTheTableOfALateralSubqueryKeepsTheTime() {
    cluster.queryRows(
        """
        CACHE TABLE cached_clock AS SELECT now() AS t
          FROM range(1) r, LATERAL (SELECT max(s.id) FROM cached_source s WHERE s.id >= r.id);
        %s; INSERT INTO cached_source VALUES (2); %1$s
        """
            .formatted(READ));
    assertTimeCount("1");
  }

  @Test
  void connectionKeepsTheTimeThatItsScriptWrote() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("TRUNCATE TABLE cached_times; CACHE TABLE cached_clock; SELECT 1;" + READ);
      statement.execute(READ);
    }
    assertTimeCount("1");
  }

  @Test
  void connectionKeepsTheTimeThatItsScriptReturned() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      String expected = queryValue(statement, "CACHE TABLE cached_clock; TABLE cached_clock");
      assertThat(queryValue(statement, "TABLE cached_clock")).isEqualTo(expected);
    }
  }

  @Test
  void retryKeepsTheTimeOfTheCommittedJobs() throws IOException {
    Path file = cluster.getFilesDirectory().resolve("cached_clock.sql");
    String committed = "CACHE TABLE cached_clock;" + READ + ";";
    String deletion = "DELETE FROM cached_times WHERE t < (SELECT t FROM cached_clock)";
    Files.writeString(file, committed + "SELECT raise_error('stop');" + deletion);
    assertThat(cluster.tryCommand("run", file, "--id", "cached-clock").exitCode()).isNotZero();

    Files.writeString(file, committed + deletion);
    cluster.runCommand("run", file, "--id", "cached-clock", "--retry-failed");
    assertTimeCount("1");
  }

  @Test
  void cachedTimeFollowsTheEarlierStatements() {
    cluster.runJobs(
        READ
            + "; CACHE TABLE c AS SELECT t FROM cached_times WHERE t < now(); INSERT OVERWRITE cached_times TABLE c;"
            + READ);
    assertTimeCount("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"CACHE TABLE cached_uuids", "CACHE TABLE cached_uuids AS TABLE cached_uuids"})
  void cachedStoredViewKeepsItsUuids(String cache) {
    String script =
        """
        CREATE OR REPLACE VIEW cached_uuids AS SELECT id, uuid() AS u FROM cached_source;
        INSERT INTO cached_source VALUES (1), (2); %s;
        CREATE OR REPLACE TABLE cached_uuid_copy AS SELECT u FROM cached_uuids;
        SELECT count(*), sum(id) FROM cached_uuid_copy JOIN cached_uuids USING (u)
        """
            .formatted(cache);
    assertThat(cluster.queryRows(script)).containsExactly(List.of("3", "4"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE VIEW cached_date AS SELECT #; %s; CACHE TABLE cached_date",
        "CREATE TEMP VIEW cached_date AS SELECT #; %s; CACHE TABLE cached_date",
        "%s; DECLARE d = #; CREATE TEMP VIEW cached_date AS SELECT d"
      })
  void evaluatedValueKeepsItsSettings(String statements) {
    String script =
        statements
            .replace("#", "to_date('2026-3-1 10:00', 'yyyy-MM-dd')")
            .formatted("SET spark.sql.legacy.timeParserPolicy=LEGACY");
    assertThat(cluster.queryRows(script + "; RESET; TABLE cached_date"))
        .containsExactly(List.of("2026-03-01"));
  }

  @Test
  void incrementalLoadKeepsItsBatchInARetry() throws IOException {
    Path file = cluster.getFilesDirectory().resolve("cached_load.sql");
    String committed = CACHE_BATCH + "; INSERT INTO cached_source TABLE batch;";
    Files.writeString(file, committed + "SELEKT");
    assertThat(cluster.tryCommand("run", file, "--id", "cached-load").exitCode()).isNotZero();
    String table = findCacheTable("cached-load");
    // The check that frees the rows of this later run has also visited those of the failed one.
    waitUntilFreed(findCacheTable(cluster.runJobs("CACHE TABLE c AS SELECT 1").id()));

    Files.writeString(file, committed + "CREATE OR REPLACE TABLE cached_copy AS TABLE batch");
    cluster.runCommand("run", file, "--id", "cached-load", "--retry-failed");
    assertThat(cluster.queryRows("TABLE cached_copy")).containsExactly(List.of("2"));
    waitUntilFreed(table);
  }

  @Test
  void connectionKeepsItsBatchUntilUncacheOrClose() throws SQLException {
    String secondTable;
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(CACHE_BATCH);
      statement.execute("INSERT INTO cached_source TABLE batch");
      assertThat(queryValue(statement, "TABLE batch")).isEqualTo("2");
      String firstTable = queryCacheTable(statement);
      assertThat(cluster.queryRows("TABLE `" + firstTable + "`")).hasSize(1);
      assertThat(cluster.queryRows("SHOW TABLES").toString() + cluster.getClient().listTables())
          .doesNotContain(firstTable);

      statement.execute("UNCACHE TABLE batch");
      waitUntilFreed(firstTable);
      assertThat(queryValue(statement, "SELECT count(*) FROM batch")).isEqualTo("0");
      statement.execute("CACHE TABLE batch");
      secondTable = queryCacheTable(statement);
    }
    waitUntilFreed(secondTable);
  }

  @Test
  void connectionKeepsItsBatchWhileEachCoordinatorRestarts() throws SQLException {
    try (TestCluster replicated = TestCluster.start("--coordinators", "3");
        Connection connection =
            DriverManager.getConnection("jdbc:willow:" + replicated.getDirectory());
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE cached_source AS SELECT 1 AS id;" + CACHE_BATCH);
      for (int index = 1; index <= 3; index++) {
        statement.execute("INSERT INTO cached_source TABLE batch");
        replicated.runCommand("cluster", "restart-node", "coordinator-" + index);
      }
      assertThat(queryValue(statement, "SELECT count(*) FROM cached_source JOIN batch USING (id)"))
          .isEqualTo("3");
    }
  }

  @Test
  void commandFreesItsRows() {
    waitUntilFreed(
        extractCacheTable(cluster.runCommand("sql", CACHE_BATCH + "; EXPLAIN TABLE batch")));
  }

  @Test
  void connectionNoticesTheCommittedWriteOfAFailedScript() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CACHE TABLE c AS TABLE cached_source");
      assertThatThrownBy(
              () ->
                  statement.execute(
                      "INSERT INTO cached_source VALUES (2); SELECT raise_error('stop')"))
          .hasMessageContaining("stop");
      assertThat(queryValue(statement, "SELECT count(*) FROM c")).isEqualTo("2");
    }
  }

  @Test
  void writeUnderAnotherNameRenewsTheRowsOfADirectory() {
    assertThat(
            cluster.queryRows(
                """
        CREATE TABLE cached_directory USING parquet LOCATION '%s' AS SELECT 1 AS id;
        CACHE TABLE c AS SELECT * FROM parquet.`%1$s`;
        INSERT INTO cached_directory VALUES (2); SELECT count(*) FROM c
        """
                    .formatted(cluster.getFilesDirectory().resolve("cached_directory"))))
        .containsExactly(List.of("2"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, -id AS id, NULL AS n, 1 + 1, map(id, array(id)) AS `a b` FROM range(5000) ORDER BY 2",
        "SELECT array(struct(id, id, named_struct('a_b', id, 'A_B', NULL))) FROM range(3) ORDER BY id",
        "SELECT INTERVAL 1 DAY AS d, make_interval(1, 2) AS i, TIMESTAMP_NTZ '2026-03-01' AS t, X'00' AS b",
        "SELECT id FROM range(0)"
      })
  void cachedViewKeepsItsNamesTypesAndOrder(String query) {
    for (String reader : List.of("TABLE c", "DESCRIBE c")) {
      assertThat(cluster.queryRows("CACHE TABLE c AS " + query + ";" + reader))
          .isEqualTo(cluster.queryRows("CREATE TEMP VIEW c AS " + query + ";" + reader));
    }
  }

  @Test
  void cachedCharColumnIgnoresItsPadding() {
    assertThat(
            cluster.queryRows(
                """
                CREATE OR REPLACE TABLE cached_codes (code CHAR(4), size INT DEFAULT 7);
                INSERT INTO cached_codes (code) VALUES ('a');
                CACHE TABLE c AS TABLE cached_codes;
                SELECT code, string(size) FROM c WHERE code = 'a'
                """))
        .containsExactly(List.of("a   ", "7"));
  }

  @Test
  void cachedRowsHaveNoFileName() {
    String cache = "CACHE TABLE c AS TABLE cached_source; ";
    assertThat(cluster.queryRows(cache + "SELECT input_file_name() FROM c"))
        .containsExactly(List.of(""));
    assertThatThrownBy(() -> cluster.queryRows(cache + "SELECT _metadata.file_name FROM c"))
        .hasMessageContaining("_metadata of a cached view");
  }

  @Test
  @ExpectedToFail(
      value = "The end of a script frees the rows that its repetition reads",
      withExceptions = AssertionError.class)
  void repeatedScriptReadsItsCachedView() {
    Object[] command = {
      "sql", "--id", "cached-repeated", "CACHE TABLE c AS SELECT 1 AS id; EXPLAIN TABLE c"
    };
    waitUntilFreed(extractCacheTable(cluster.runCommand(command)));

    TestCluster.CommandResult repetition = cluster.tryCommand(command);
    assertThat(repetition.exitCode()).as(repetition.errors()).isZero();
  }

  @Test
  void randomValuesAreStored() {
    assertThat(
            cluster.queryRows(
                """
        CACHE LAZY TABLE c AS SELECT uuid() AS u FROM range(3);
        CREATE OR REPLACE TABLE cached_copy AS TABLE c;
        SELECT count(*) FROM c JOIN cached_copy USING (u)
        """))
        .containsExactly(List.of("3"));
  }

  @Test
  void tablesAndUnrelatedWritesAddNoJob() {
    assertThat(
            cluster
                .runJobs(
                    """
        CACHE TABLE cached_source; CACHE TABLE cached_clock AS SELECT now() AS t FROM cached_source;
        %s; %1$s; %1$s
        """
                        .formatted(READ))
                .jobs())
        .hasSize(4);
  }

  @Test
  void retryKeepsTheRowsOfACacheWhoseSourceALaterFileHasReplaced() throws IOException {
    Path directory = Files.createDirectory(cluster.getFilesDirectory().resolve("cached_archive"));
    String script =
        "CACHE TABLE c AS TABLE cached_source; INSERT INTO cached_archive SELECT id FROM c";
    Files.writeString(directory.resolve("1.sql"), "INSERT OVERWRITE cached_source VALUES (1)");
    Path archiver = Files.writeString(directory.resolve("2.sql"), script);
    Files.writeString(directory.resolve("3.sql"), "INSERT OVERWRITE cached_source VALUES (2)");
    Object[] command = {"run", directory, "--id", "cached-archive", "--retry-failed"};
    assertThat(cluster.tryCommand(command).exitCode()).isNotZero();

    // A changed setting gives the view another hidden table.
    Files.writeString(archiver, "SET a=b;" + script);
    assertThat(cluster.tryCommand(command).errors()).contains("would store a cached view");

    Files.writeString(archiver, script);
    cluster.queryRows("CREATE TABLE cached_archive (id INT)");
    cluster.runCommand(command);
    assertThat(cluster.queryRows("TABLE cached_archive")).containsExactly(List.of("1"));
  }

  /** The table and the path have the same files. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      {table} | INSERT OVERWRITE DIRECTORY '{path}' USING parquet @ | false
      parquet.`{path}` | INSERT OVERWRITE {table} @ | false
      parquet.`{path}` | INSERT OVERWRITE {table} @ | true
      {table} | INSERT OVERWRITE {table}_alias @; DROP TABLE {table}_alias | false
      {table} | CREATE TABLE {table}_new (id INT) USING parquet LOCATION '{path}'; INSERT OVERWRITE {table}_new @; DROP TABLE {table}_new | false
      """)
  void retryKeepsTheRowsOfACacheWhoseSourceWasReplacedUnderAnotherName(
      String source, String overwrite, boolean removesWriter) throws IOException {
    String name = "cached_alias_" + UUID.randomUUID().toString().substring(0, 8);
    Path directory = Files.createDirectory(cluster.getFilesDirectory().resolve(name));
    UnaryOperator<String> addNames =
        sql -> sql.replace("{table}", name).replace("{path}", directory + "_data");
    cluster.queryRows(
        addNames.apply(
            "CREATE TABLE {table} USING parquet LOCATION '{path}' AS SELECT 1 AS id; CREATE TABLE {table}_alias USING parquet LOCATION '{path}'"));
    String reader =
        addNames.apply(
            "INSERT INTO {table} VALUES (2); CACHE TABLE c AS TABLE "
                + source
                + "; CREATE OR REPLACE TABLE cached_copy AS SELECT sum(%s) AS n FROM c");
    Path file = Files.writeString(directory.resolve("1.sql"), reader.formatted("absent"));
    Path writer =
        Files.writeString(
            directory.resolve("2.sql"), addNames.apply(overwrite.replace("@", "SELECT 9 AS id")));
    Object[] command = {"run", directory, "--id", name, "--retry-failed"};
    assertThat(cluster.tryCommand(command).exitCode()).isNotZero();
    assertThat(cluster.queryRows("TABLE " + name)).containsExactly(List.of("9"));

    Files.writeString(file, reader.formatted("id"));
    if (removesWriter) {
      Files.delete(writer);
    }
    cluster.runCommand(command);
    assertThat(cluster.queryRows("TABLE cached_copy")).containsExactly(List.of("3"));
  }

  @Test
  void retryIgnoresTheDropOfAnUnrelatedManagedTable() throws IOException {
    assertThat(retryAfterUnrelatedDrop("cached_unrelated").exitCode()).isZero();
    assertThat(cluster.queryRows("TABLE cached_copy")).containsExactly(List.of("3"));
  }

  @Test
  void retryKeepsTheRowsOfACacheAfterASkippedCreation() throws IOException {
    TestCluster.CommandResult retry =
        retryAfterWriter(
            "cached_skipped",
            """
            CREATE TABLE IF NOT EXISTS cached_skipped_alias (id INT);
            INSERT OVERWRITE cached_skipped_alias SELECT 9;
            DROP TABLE cached_skipped_alias
            """);
    assertThat(retry.exitCode()).as(retry.errors()).isZero();
    assertThat(cluster.queryRows("TABLE cached_copy")).containsExactly(List.of("3"));
  }

  @Test
  void retryIgnoresASkippedCreationOfAnUnrelatedTable() throws IOException {
    TestCluster.CommandResult retry =
        retryAfterWriter(
            "cached_audited",
            """
            INSERT INTO cached_times SELECT now();
            CREATE TABLE IF NOT EXISTS cached_times (t TIMESTAMP);
            INSERT INTO cached_times SELECT now()
            """);
    assertThat(retry.exitCode()).as(retry.errors()).isZero();
    assertThat(cluster.queryRows("TABLE cached_copy")).containsExactly(List.of("3"));
  }

  /** In {@code storage}, @ is a directory. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          USING parquet LOCATION '@' | INSERT OVERWRITE %s PARTITION (day = 2) VALUES (5) | 100
          COMMENT 'managed' | INSERT OVERWRITE %s PARTITION (day = 2) VALUES (5) | 100
          COMMENT 'managed' | INSERT OVERWRITE %s PARTITION (day = 1) VALUES (5) | -1
          COMMENT 'managed' | CREATE OR REPLACE TABLE %s (amount INT, day INT) PARTITIONED BY (day) | -1
          COMMENT 'managed' | SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT OVERWRITE %s SELECT 5, id + 1 FROM cached_source | cannot tell
          COMMENT 'managed' | INSERT INTO %s SELECT 5, id + 1 FROM cached_source | cannot tell
          """)
  void retryKeepsTheRowsOfACacheOnlyAfterAWriteToThem(
      String storage, String writer, String expected) throws IOException {
    assertThat(retryAfterRepair(storage, "day = 1", writer)).contains(expected);
  }

  @Test
  @ExpectedToFail(
      value = "A retry knows only its own run's writers, and the filters that locks can express",
      withExceptions = AssertionError.class)
  void retrySeesARepairBesideAWriteThatTheCachedFilterExcludes() throws IOException {
    assertThat(
            retryAfterRepair(
                "", "day % 2 = 1", "INSERT OVERWRITE %s PARTITION (day = 2) VALUES (5)"))
        .isEqualTo("100");
  }

  /** Returns the sum that the retry commits after a repair of day 1, or the retry's error. */
  private String retryAfterRepair(String storage, String filter, String writer) throws IOException {
    Path directory = Files.createTempDirectory(cluster.getFilesDirectory(), "cached_days");
    String table = directory.getFileName().toString();
    cluster.queryRows(
        "CREATE TABLE %1$s (amount INT, day INT) %2$s PARTITIONED BY (day)"
            .formatted(table, storage.replace("@", directory + "_data")));
    // The first insert orders the cache before the other file's writer.
    String reader =
        "INSERT INTO %1$s VALUES (-1, 1); CACHE TABLE c AS SELECT amount FROM %1$s WHERE %2$s; CREATE OR REPLACE TABLE cached_copy AS SELECT sum(absent) AS n FROM c"
            .formatted(table, filter);
    Files.writeString(directory.resolve("a.sql"), reader);
    Files.writeString(directory.resolve("b.sql"), writer.formatted(table));
    assertThat(cluster.tryCommand("run", directory, "--id", table).exitCode()).isNotZero();
    cluster.queryRows("INSERT OVERWRITE %s PARTITION (day = 1) VALUES (100)".formatted(table));
    Files.writeString(directory.resolve("a.sql"), reader.replace("absent", "amount"));
    TestCluster.CommandResult retry =
        cluster.tryCommand("run", directory, "--id", table, "--retry-failed");
    return retry.exitCode() == 0
        ? cluster.queryRows("TABLE cached_copy").getFirst().getFirst()
        : retry.errors();
  }

  @Test
  void unusedCheckOfACacheClosesNoDependencyCycle() throws IOException {
    Path directory = Files.createDirectory(cluster.getFilesDirectory().resolve("cached_cycle"));
    cluster.queryRows(
        "CREATE TABLE cached_landing USING parquet LOCATION '%s_data' AS SELECT 1 AS id; CREATE TABLE cached_staging (id INT)"
            .formatted(directory));
    Files.writeString(
        directory.resolve("a.sql"),
        """
        CACHE TABLE c AS TABLE cached_landing;
        INSERT INTO cached_staging TABLE c;
        INSERT INTO cached_staging TABLE cached_extra;
        ALTER TABLE cached_staging RENAME TO cached_published
        """);
    Files.writeString(
        directory.resolve("b.sql"),
        "DROP TABLE cached_landing; CREATE TABLE cached_extra AS SELECT 2 AS id");
    cluster.runCommand("run", directory);
    assertThat(cluster.queryRows("SELECT sum(id) FROM cached_published"))
        .containsExactly(List.of("3"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void retryAddsOrRemovesARenameWithItsCheck(boolean isAdded) throws IOException {
    assertRetryWithRenameSucceeds("", isAdded);
  }

  @Test
  @ExpectedToFail(
      value = "The truncated text of a finished job does not show that it was a check",
      withExceptions = AssertionError.class)
  void retryRemovesARenameAfterLongSettings() throws IOException {
    assertRetryWithRenameSucceeds("SET padding=" + "x".repeat(512) + ";", /* isAdded= */ false);
  }

  private void assertRetryWithRenameSucceeds(String settings, boolean isAdded) throws IOException {
    Path directory = Files.createTempDirectory(cluster.getFilesDirectory(), "moved");
    String table = directory.getFileName().toString();
    cluster.queryRows(
        "CREATE TABLE %1$s USING parquet LOCATION '%2$s_data' AS SELECT 1 AS id; CREATE TABLE %1$s_a (id INT)"
            .formatted(table, directory));
    String start =
        settings + "CACHE TABLE c AS TABLE %1$s; INSERT INTO %1$s_a TABLE c;".formatted(table);
    String rename = "ALTER TABLE %1$s_a RENAME TO %1$s_b;".formatted(table);
    String audit = isAdded ? "INSERT INTO cached_times SELECT now();" : "";
    String reader = "CREATE OR REPLACE TABLE cached_copy AS SELECT count(%s) AS n FROM c";
    Path file = directory.resolve("a.sql");
    Files.writeString(file, start + (isAdded ? "" : rename) + audit + reader.formatted("absent"));
    assertThat(cluster.tryCommand("run", file, "--id", table).exitCode()).isNotZero();
    Files.writeString(file, start + (isAdded ? rename : "") + audit + reader.formatted("id"));
    TestCluster.CommandResult retry =
        cluster.tryCommand("run", file, "--id", table, "--retry-failed");
    assertThat(retry.exitCode()).as(retry.errors()).isZero();
    assertThat(cluster.queryRows("TABLE cached_copy")).containsExactly(List.of("1"));
  }

  /** Retries a failed reader of the cached table {@code name}, which {@code writer} followed. */
  private TestCluster.CommandResult retryAfterWriter(String name, String writer)
      throws IOException {
    Path directory = Files.createDirectory(cluster.getFilesDirectory().resolve(name));
    cluster.queryRows(
        """
        CREATE TABLE %1$s USING parquet LOCATION '%2$s_data' AS SELECT 1 AS id;
        CREATE TABLE %1$s_alias USING parquet LOCATION '%2$s_data'
        """
            .formatted(name, directory));
    String reader =
        "INSERT INTO %1$s VALUES (2); CACHE TABLE c AS TABLE %1$s; CREATE OR REPLACE TABLE cached_copy AS SELECT sum(%2$s) AS n FROM c";
    Files.writeString(directory.resolve("1.sql"), reader.formatted(name, "absent"));
    Files.writeString(directory.resolve("2.sql"), writer);
    Object[] command = {"run", directory, "--id", name, "--retry-failed"};
    assertThat(cluster.tryCommand(command).exitCode()).isNotZero();

    Files.writeString(directory.resolve("1.sql"), reader.formatted(name, "id"));
    return cluster.tryCommand(command);
  }

  private TestCluster.CommandResult retryAfterUnrelatedDrop(String name) throws IOException {
    Path directory = Files.createDirectory(cluster.getFilesDirectory().resolve(name));
    cluster.queryRows(
        "CREATE TABLE %s USING parquet LOCATION '%s_data' AS SELECT 1 AS id"
            .formatted(name, directory));
    String reader =
        "CACHE TABLE c AS TABLE "
            + name
            + "; CREATE OR REPLACE TABLE cached_copy AS SELECT sum(%s) AS n FROM c";
    Files.writeString(directory.resolve("1.sql"), reader.formatted("absent"));
    Files.writeString(
        directory.resolve("2.sql"),
        "INSERT INTO cached_times SELECT now(); DROP TABLE cached_times");
    Object[] command = {"run", directory, "--id", name, "--retry-failed"};
    assertThat(cluster.tryCommand(command).exitCode()).isNotZero();

    cluster.queryRows("INSERT INTO " + name + " VALUES (2)");
    Files.writeString(directory.resolve("1.sql"), reader.formatted("id"));
    return cluster.tryCommand(command);
  }

  @Test
  void cachedPathSeesAnInsertThroughATableThatTheScriptCreatesAndDrops() {
    assertThat(countRowsAfterDroppedWriter("cached_own_writer", /* isCreatedInScript= */ true))
        .containsExactly(List.of("2"));
  }

  @Test
  void cachedPathSeesAnInsertThroughAnExistingTableThatIsDropped() {
    assertThat(countRowsAfterDroppedWriter("cached_old_writer", /* isCreatedInScript= */ false))
        .containsExactly(List.of("2"));
  }

  @Test
  void cachedPathSeesAnInsertThroughARenamedTableThatIsDropped() {
    String script =
        """
        INSERT OVERWRITE DIRECTORY '%1$s' USING parquet SELECT 1 AS id;
        CACHE TABLE c AS TABLE parquet.`%1$s`;
        CREATE TABLE cached_first_name (id INT) USING parquet LOCATION '%1$s';
        ALTER TABLE cached_first_name RENAME TO cached_second_name;
        INSERT INTO cached_second_name VALUES (2);
        DROP TABLE cached_second_name;
        SELECT count(*) FROM c
        """
            .formatted(cluster.getFilesDirectory().resolve("cached_first_name"));
    assertThat(cluster.queryRows(script)).containsExactly(List.of("2"));
  }

  /** {table} is at the cached directory, and {other} elsewhere. A refresh changes the time. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      INSERT INTO {table} VALUES (2); ALTER TABLE {table} RENAME TO {table}_new | 2
      INSERT INTO {table} VALUES (2); ALTER TABLE {table} SET LOCATION '{path}_other' | 2
      INSERT INTO {table} VALUES (2); CREATE OR REPLACE TABLE {table} (id INT) USING parquet LOCATION '{path}_other' | 2
      INSERT INTO {table} VALUES (2); DROP DATABASE {database} CASCADE | 2
      INSERT INTO {table} VALUES (2); DROP TABLE {table}; INSERT INTO {other} VALUES (2); DROP TABLE {other} | 2
      INSERT INTO {other} VALUES (2); DROP TABLE {other} | 1
      INSERT INTO {other} VALUES (2); DROP TABLE {other}; ALTER TABLE {table} RENAME TO {other} | 1
      DROP TABLE {table}; ALTER TABLE {other} RENAME TO {table}; INSERT INTO {table} VALUES (2) | 1
      """)
  void cachedPathFollowsTheLocationThatATableHadAtItsWrite(
      String changes, String expectedTimeCount) {
    String database = "cached_moved_" + UUID.randomUUID().toString().substring(0, 8);
    String script =
        """
        CREATE TABLE {table} USING parquet LOCATION '{path}' AS SELECT 1 AS id;
        CREATE TABLE {other} USING parquet LOCATION '{path}_other' AS SELECT 1 AS id;
        CACHE TABLE cached_clock AS SELECT now() AS t FROM parquet.`{path}`;
        %1$s; %2$s; %1$s; %1$s
        """
            .formatted(READ, changes)
            .replace("{table}", "{database}.first")
            .replace("{other}", "{database}.second")
            .replace("{database}", database)
            .replace("{path}", cluster.getFilesDirectory().resolve(database).toString());
    cluster.runJobs(script);
    assertTimeCount(expectedTimeCount);
  }

  @Test
  void checkBeforeADropStoresNoRows() throws SQLException {
    Path path = cluster.getFilesDirectory().resolve("cached_checked");
    cluster.queryRows(
        "CREATE TABLE cached_checked USING parquet LOCATION '%s' AS SELECT 1 AS id"
            .formatted(path));
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CACHE TABLE c AS SELECT id * (SELECT max(id) FROM cached_source) AS n FROM parquet.`%s`"
              .formatted(path));
      statement.execute("INSERT INTO cached_checked VALUES (2)");
      assertThatThrownBy(() -> statement.execute("DROP TABLE cached_checked; SELECT absent"))
          .hasMessageContaining("absent");
      statement.execute("INSERT INTO cached_source VALUES (10)");
      assertThat(queryValue(statement, "SELECT sum(n) FROM c")).isEqualTo("30");
    }
  }

  private List<List<String>> countRowsAfterDroppedWriter(String table, boolean isCreatedInScript) {
    Path path = cluster.getFilesDirectory().resolve(table);
    String creation =
        "CREATE TABLE %s (id INT) USING parquet LOCATION '%s';".formatted(table, path);
    cluster.queryRows(
        "INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT 1 AS id; %s"
            .formatted(path, isCreatedInScript ? "" : creation));
    return cluster.queryRows(
        "%1$s CACHE TABLE c AS TABLE parquet.`%2$s`; INSERT INTO %3$s VALUES (2); DROP TABLE %3$s; SELECT count(*) FROM c"
            .formatted(isCreatedInScript ? creation : "", path, table));
  }

  @ParameterizedTest
  @ValueSource(strings = {",", "LEFT JOIN"})
  void limitFollowsTheSortBelowALateralProjection(String join) {
    cluster.queryRows(
        "CREATE OR REPLACE TABLE cached_source AS SELECT id, id * 7 % 10 AS k FROM range(10)");
    assertThat(
            cluster.queryRows(
                "SELECT y FROM (TABLE cached_source ORDER BY k DESC) %s LATERAL (SELECT id + 1 y) LIMIT 3"
                    .formatted(join)))
        .containsExactly(List.of("8"), List.of("5"), List.of("2"));
  }

  @Test
  @ExpectedToFail(
      value = "A lateral generator discards the order of its input",
      withExceptions = AssertionError.class)
  void limitFollowsTheSortBelowALateralGenerator() {
    cluster.queryRows(
        "CREATE OR REPLACE TABLE cached_source AS SELECT id, id * 7 % 10 AS k FROM range(0, 10, 1, 1)");
    assertThat(
            cluster.queryRows(
                "SELECT y FROM (TABLE cached_source ORDER BY k DESC) LATERAL VIEW explode(array(id, k)) e AS y LIMIT 3"))
        .containsExactly(List.of("7"), List.of("9"), List.of("4"));
  }

  @Test
  void retrySeesARepairedDirectoryBesideTheWritersOfOtherTables() throws IOException {
    Path directory = Files.createDirectory(cluster.getFilesDirectory().resolve("cached_beside"));
    cluster.queryRows(
        "CREATE TABLE cached_beside USING parquet LOCATION '%s_data' AS SELECT 1 AS id"
            .formatted(directory));
    Files.writeString(
        directory.resolve("1.sql"),
        "CACHE TABLE c AS TABLE cached_beside; CREATE OR REPLACE TABLE cached_copy AS SELECT 1 / count_if(id = 77) AS n FROM c");
    Files.writeString(
        directory.resolve("2.sql"),
        """
        SELECT count(*) FROM cached_source; INSERT INTO cached_source VALUES (5);
        CREATE TABLE cached_staging (id INT); INSERT INTO cached_staging VALUES (1); DROP TABLE cached_staging""");
    Object[] command = {"run", directory, "--id", "cached-beside", "--retry-failed"};
    assertThat(cluster.tryCommand(command).exitCode()).isNotZero();

    cluster.queryRows("INSERT INTO cached_beside VALUES (77)");
    cluster.runCommand(command);
    assertThat(cluster.queryRows("TABLE cached_copy")).containsExactly(List.of("1.0"));
  }

  @Test
  void thirdAttemptSeesAWriterThatTheSecondAddedBeforeTheCache() throws IOException {
    Path directory = Files.createDirectory(cluster.getFilesDirectory().resolve("cached_third"));
    String load = "INSERT OVERWRITE cached_source VALUES (1);";
    String addedLoads = "INSERT INTO cached_source VALUES (2); INSERT INTO cached_source SELECT ";
    String reader =
        "CACHE TABLE c AS TABLE cached_source; CREATE OR REPLACE TABLE cached_copy AS SELECT sum(%s) AS n FROM c";
    Object[] command = {"run", directory, "--id", "cached-third", "--retry-failed"};
    Files.writeString(directory.resolve("1.sql"), load);
    Files.writeString(directory.resolve("2.sql"), reader.formatted("absent"));
    assertThat(cluster.tryCommand(command).exitCode()).isNotZero();

    Files.writeString(directory.resolve("1.sql"), load + addedLoads + "absent");
    Files.writeString(directory.resolve("2.sql"), reader.formatted("id"));
    assertThat(cluster.tryCommand(command).exitCode()).isNotZero();

    Files.writeString(directory.resolve("1.sql"), load + addedLoads + "4");
    cluster.runCommand(command);
    assertThat(cluster.queryRows("TABLE cached_copy")).containsExactly(List.of("7"));
  }

  @Test
  void retrySeesARepairedSourceIfNoJobHasUsedTheCachedRows() throws IOException {
    Path file =
        Files.writeString(
            cluster.getFilesDirectory().resolve("cached_repair.sql"),
            """
            CACHE TABLE c AS TABLE cached_source;
            CREATE TABLE cached_repaired AS SELECT 1 / count_if(id = 77) AS n FROM c""");
    Object[] command = {"run", file, "--id", "cached-repair", "--retry-failed"};
    assertThat(cluster.tryCommand(command).exitCode()).isNotZero();

    cluster.queryRows("INSERT INTO cached_source VALUES (77)");
    cluster.runCommand(command);
    assertThat(cluster.queryRows("TABLE cached_repaired")).containsExactly(List.of("1.0"));
  }

  /** In the scripts, @ caches the batch, and the first attempt fails at its end. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      @; INSERT INTO cached_source TABLE batch | @ | 1
      @ | CREATE OR REPLACE TABLE cached_other (id INT); @ | 1
      @ | TRUNCATE TABLE cached_source; INSERT INTO cached_source VALUES (0); @ | 2
      @ | SET a=b; @ | 1
      """)
  void editedRetryStoresTheRowsAgainOnlyIfNoJobHasUsedThem(
      String firstScript, String secondScript, String expectedCount) throws IOException {
    String id = "cached-edit-" + UUID.randomUUID();
    Path file = cluster.getFilesDirectory().resolve(id + ".sql");
    String reader = "; CREATE OR REPLACE TABLE cached_copy AS SELECT count(%s) AS n FROM batch";
    Files.writeString(file, firstScript.replace("@", CACHE_BATCH) + reader.formatted("absent"));
    assertThat(cluster.tryCommand("run", file, "--id", id).exitCode()).isNotZero();
    Files.writeString(file, secondScript.replace("@", CACHE_BATCH) + reader.formatted("id"));
    cluster.runCommand("run", file, "--id", id, "--retry-failed");
    assertThat(cluster.queryRows("TABLE cached_copy")).containsExactly(List.of(expectedCount));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM range(1) INSERT INTO cached_source SELECT 2 INSERT INTO cached_times SELECT timestamp_seconds(1 / id)",
        "UNCACHE TABLE c; INSERT INTO cached_source VALUES (2); SELECT raise_error('stop')",
        "CREATE OR REPLACE TEMP VIEW s AS SELECT 7 AS id; CACHE TABLE c; INSERT INTO cached_source VALUES (2); TABLE c; SELEKT"
      })
  void failedScriptLeavesTheCacheWithItsCommittedWrites(String script) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP VIEW s AS TABLE cached_source; CACHE TABLE c AS SELECT id, uuid() AS u FROM s");
      assertThatThrownBy(() -> statement.execute(script)).isInstanceOf(SQLException.class);
      assertThat(queryValue(statement, "SELECT sum(id) FROM c")).isEqualTo("3");
      assertThat(queryValue(statement, "SELECT max(u) FROM c"))
          .isEqualTo(queryValue(statement, "SELECT max(u) FROM c"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"UNCACHE TABLE c", "CLEAR CACHE", "CREATE OR REPLACE TEMP VIEW c AS SELECT 1"})
  void failedScriptKeepsTheRowsThatItWouldHaveFreed(String change) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      String expected = queryValue(statement, "CACHE TABLE c AS SELECT uuid(); TABLE c");
      assertThatThrownBy(() -> statement.execute(change + "; INSERT INTO absent VALUES (1)"))
          .hasMessageContaining("absent");
      assertThat(queryValue(statement, "TABLE c")).isEqualTo(expected);
      assertThat(statement.executeUpdate(change)).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "TABLE cached_clock, 0",
    "CREATE OR REPLACE VIEW cached_one AS SELECT 1 AS id; TABLE cached_one, 0",
    "EXPLAIN TABLE cached_batch, 0",
    "DESCRIBE QUERY TABLE cached_batch, 0",
    "DESCRIBE cached_batch, 0",
    "TABLE cached_outer, 1",
    "CREATE OR REPLACE VIEW cached_clock AS TABLE cached_outer; TABLE cached_clock, 1"
  })
  void onlyAReaderStoresALazyCache(String statement, String expectedCount) {
    cluster.queryRows(
        """
        CREATE OR REPLACE VIEW cached_batch AS SELECT 2 AS id WHERE 2 > (SELECT max(id) FROM cached_source);
        CREATE OR REPLACE VIEW cached_outer AS TABLE cached_batch
        """);
    assertThat(
            cluster.queryRows(
                "CACHE LAZY TABLE cached_batch; %s; INSERT INTO cached_source VALUES (2); SELECT count(*) FROM cached_batch"
                    .formatted(statement)))
        .containsExactly(List.of(expectedCount));
  }

  @Test
  @ExpectedToFail("A view that another file of the run defines may read any cached stored view")
  void readerOfAViewOfAnotherFileStoresNoLazyCache() {
    cluster.runJobs(
        "CREATE VIEW cached_new AS SELECT 1 AS id",
        """
        CREATE OR REPLACE VIEW cached_batch AS SELECT 2 AS id WHERE 2 > (SELECT max(id) FROM cached_source);
        CACHE LAZY TABLE cached_batch; TABLE cached_new; INSERT INTO cached_source VALUES (2);
        CREATE OR REPLACE TABLE cached_copy AS TABLE cached_batch
        """);
    assertThat(cluster.queryRows("TABLE cached_copy")).isEmpty();
  }

  @Test
  @ExpectedToFail("A seeded value hashes the columns of its table, and a cache has other columns")
  void seededValuesDoNotDependOnTheCache() {
    String script = "%s c AS SELECT id + 1 AS n FROM cached_source; SELECT rand(1) FROM c";
    assertThat(cluster.queryRows(script.formatted("CACHE TABLE")))
        .isEqualTo(cluster.queryRows(script.formatted("CREATE TEMP VIEW")));
  }

  @Test
  void dropOfADatabaseDiscardsTheRowsOfItsTablesBehindAView() {
    assertThat(
            cluster.queryRows(
                """
        CREATE TABLE cached_db.t AS SELECT 1 AS id;
        CREATE OR REPLACE VIEW cached_inner AS TABLE cached_db.t; CACHE TABLE c AS TABLE cached_inner;
        DROP DATABASE cached_db CASCADE; CREATE TABLE cached_db.t AS SELECT 2 AS id;
        CREATE OR REPLACE TABLE cached_copy AS TABLE c; CACHE TABLE c;
        SELECT id FROM c UNION ALL TABLE cached_copy
        """))
        .containsExactly(List.of("2"), List.of("2"));
  }

  /** Each written directory gets one row with the id 2, and in/rows has one with the id 1. */
  @ParameterizedTest
  @CsvSource({
    "in//rows, in/rows, 4",
    "in/../in/./rows, in/rows, 4",
    "link, in/rows, 4",
    "in/rows/*.parquet, in/rows, 4",
    "in/*, in/other, 6",
    "in/*/part-*, in/rows, 4",
    "in/r*, in/other, 1",
    "*/rows, out, 1",
    "in/rows, in/rows/_rejects, 1"
  })
  void writeRenewsTheRowsOfThePathsThatItChanges(String read, String written, String expectedSum)
      throws IOException {
    Path directory = Files.createTempDirectory(cluster.getFilesDirectory(), "cached");
    Files.createSymbolicLink(directory.resolve("link"), directory.resolve("in/rows"));
    // The subquery shows a renewal even if the rows of the path stay the same.
    assertThat(
            cluster.queryRows(
                """
        INSERT OVERWRITE DIRECTORY '%s/in/rows' USING parquet SELECT 1 AS id;
        CACHE TABLE c AS SELECT id * (SELECT count(*) FROM cached_source) AS id FROM parquet.`%1$s/%2$s`;
        INSERT INTO cached_source VALUES (1);
        INSERT OVERWRITE DIRECTORY '%1$s/%3$s' USING parquet SELECT 2 AS id; SELECT sum(id) FROM c
        """
                    .formatted(directory, read, written)))
        .containsExactly(List.of(expectedSum));
  }

  /** In a view, @ is a directory whose CSV file has the lines z, b, y, a. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      SELECT * FROM VALUES (3), (1), (2) t(x) | SELECT collect_list(x) FROM c | [3,1,2]
      SELECT * FROM VALUES (3), (1), (2) t(x) | SELECT max(x) FROM (TABLE c LIMIT 1) | 3
      SELECT * FROM VALUES (3), (1), (2) t(x) | SELECT collect_list(x) FROM (SELECT 9 AS x UNION ALL TABLE c) | [9,3,1,2]
      SELECT * FROM VALUES (3), (1), (2) t(x) | CACHE TABLE d AS TABLE c; SELECT max(x) FROM (TABLE d LIMIT 1) | 3
      SELECT * FROM VALUES (3), (1), (2) t(x) ORDER BY x | SELECT collect_list(x) FROM c LEFT JOIN cached_source ON x = id | [1,2,3]
      SELECT x FROM VALUES (3), (1), (2) t(x) ORDER BY -x | SELECT collect_list(x) FROM c, cached_source | [3,2,1]
      SELECT * FROM range(3) ORDER BY id DESC | SELECT collect_list(x) FROM c LEFT JOIN VALUES (0, 2), (1, 1), (2, 3) t(id, x) USING (id) | [3,1,2]
      SELECT x FROM (SELECT id + n AS x FROM cached_source, VALUES (0), (1) t(n) ORDER BY -x), LATERAL (SELECT x + 1) | SELECT collect_list(x) FROM c | [2,1]
      SELECT y FROM (SELECT * FROM range(3) ORDER BY -id) LEFT JOIN LATERAL (SELECT id + 1) t(y) | SELECT collect_list(y) FROM c | [3,2,1]
      SELECT 9 AS x | SELECT collect_list(x) FROM (TABLE c UNION ALL SELECT 1) | [9,1]
      SELECT * FROM range(3, 0, -1) | SELECT collect_list(id) FROM c | [3,2,1]
      SELECT explode(array(3, id, 2)) AS x FROM cached_source | SELECT collect_list(x) FROM c | [3,1,2]
      SELECT explode(map(3, 0, id, 0)) AS (x, y) FROM cached_source | SELECT collect_list(x) FROM c | [3,1]
      SELECT x, rank() OVER (ORDER BY -x) FROM (SELECT id + n AS x FROM cached_source, VALUES (0), (1) t(n)) | SELECT first(x) FROM c | 2
      SELECT * FROM (SELECT id, 2 AS b FROM cached_source) UNPIVOT (x FOR name IN (b, id)) | SELECT collect_list(x) FROM c | [2,1]
      SELECT * FROM csv.`@` | SELECT min_by(_c0, n) FROM (SELECT *, monotonically_increasing_id() AS n FROM c) | z
      SELECT * FROM csv.`@` | CACHE TABLE d AS TABLE c; SELECT max_by(_c0, n) FROM (SELECT *, monotonically_increasing_id() AS n FROM d) | a
      """)
  void cachedViewKeepsTheOrderOfItsRows(String query, String reader, String expected)
      throws IOException {
    Path directory = Files.createTempDirectory(cluster.getFilesDirectory(), "lines");
    Files.writeString(directory.resolve("a.csv"), "z\nb\ny\na\n");
    assertThat(
            cluster.queryRows(
                "CACHE TABLE c AS " + query.replace("@", directory.toString()) + ";" + reader))
        .containsExactly(List.of(expected));
  }

  /** In a query, @ is a value that fails. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM (SELECT *, row_number() OVER (PARTITION BY @ ORDER BY id) FROM cached_source)",
        "SELECT n FROM (SELECT rank() OVER (ORDER BY @), rank() OVER (ORDER BY id) AS n FROM cached_source)",
        "SELECT id FROM (TABLE cached_source ORDER BY @) JOIN cached_source USING (id)",
        "SELECT id FROM (TABLE cached_source ORDER BY @) ORDER BY id",
        "SELECT x FROM (SELECT id, @ AS unread FROM cached_source) UNPIVOT (x FOR name IN (id))"
      })
  void cacheEvaluatesNoKeyOfAnUnusedOrder(String query) {
    assertThat(
            cluster.queryRows(
                "CACHE TABLE c AS " + query.replace("@", "1 DIV (id - 1)") + "; TABLE c"))
        .containsExactly(List.of("1"));
  }

  private String findCacheTable(String runId) {
    return extractCacheTable(
        cluster
            .getClient()
            .getJob(String.valueOf(cluster.awaitRun(runId).jobs().getFirst().id()))
            .toString());
  }

  private static String queryCacheTable(Statement statement) throws SQLException {
    StringBuilder plan = new StringBuilder();
    try (ResultSet lines = statement.executeQuery("EXPLAIN TABLE batch")) {
      while (lines.next()) {
        plan.append(lines.getString(1));
      }
    }
    return extractCacheTable(plan.toString());
  }

  private static String extractCacheTable(String text) {
    Matcher name = Pattern.compile("cache_(run|session)_\\p{XDigit}{32}").matcher(text);
    assertThat(name.find()).as(text).isTrue();
    return "$" + name.group();
  }

  private void waitUntilFreed(String table) {
    TestCluster.waitUntil(
        table + " is dropped",
        () ->
            catchThrowable(() -> cluster.getClient().getTable(table)) instanceof ApiException e
                && e.getKind() == ApiException.Kind.NOT_FOUND);
  }

  private Connection openConnection() throws SQLException {
    return DriverManager.getConnection("jdbc:willow:" + cluster.getDirectory());
  }

  private static String queryValue(Statement statement, String sql) throws SQLException {
    try (ResultSet rows = statement.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    }
  }

  private void assertTimeCount(String expected) {
    assertThat(cluster.queryRows("SELECT count(DISTINCT t) FROM cached_times"))
        .containsExactly(List.of(expected));
  }
}
