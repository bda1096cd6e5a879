package io.willow.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.willow.api.ColumnInfo;
import io.willow.api.JobState;
import io.willow.api.QueryRequest;
import io.willow.api.QueryResult;
import io.willow.api.RunIds;
import io.willow.api.RunReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of several statements, as they are given to {@code spark-sql -f}. */
class ScriptTest {
  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void variablesAndTemporaryFunctionsLastUntilTheScriptEnds() {
    assertThat(
            queryText(
                """
  DECLARE n INT DEFAULT 5;
  DECLARE doubled = n * 2;
  SET VAR n = n + 1.9;
  CREATE TEMPORARY FUNCTION label(v INT, prefix STRING DEFAULT 'x') RETURNS STRING RETURN prefix || v;
  SELECT label(session.n), label(n, 'column '), doubled FROM VALUES (1) t(n)
  """))
        .isEqualTo("[[x6, column 1, 10]]");
    assertThatThrownBy(() -> queryText("DECLARE t = now(); SELECT t"))
        .hasMessageContaining("each statement would evaluate it again");
    assertThatThrownBy(
            () ->
                queryText("DECLARE n = 1; CREATE TEMP VIEW v AS SELECT n; SET VAR n = 2; TABLE v"))
        .hasMessageContaining("while a temporary view or function uses it");
  }

  @Test
  void viewsKeepTheirColumnsAndTypes() {
    assertThat(
            queryText(
                """
  CREATE TABLE changing AS SELECT 1 AS n;
  CREATE VIEW changing_view AS SELECT n FROM changing;
  CREATE TEMPORARY VIEW v AS SELECT * FROM changing;
  ALTER TABLE changing ADD COLUMNS (`added-later` INT);
  CREATE OR REPLACE TABLE changing AS SELECT 1.5 AS n, 2 AS `added-later`;
  SELECT * FROM v, changing_view
  """))
        .isEqualTo("[[1.5, 1]]");
  }

  @Test
  void addedColumnHidesNoOtherColumnOfATemporaryView() {
    assertThat(
            queryText(
                """
  USE added_column;
  CREATE TABLE users AS SELECT 1 AS id;
  CREATE TABLE staged AS SELECT 2 AS id, 'b' AS email;
  CREATE TEMPORARY VIEW new_rows AS SELECT * FROM staged ANTI JOIN users USING (id);
  CREATE TEMPORARY VIEW listed (user_id) AS SELECT * FROM users;
  ALTER TABLE users ADD COLUMNS (email STRING);
  SELECT * FROM new_rows, listed
  """))
        .isEqualTo("[[2, b, 1]]");
  }

  @Test
  void temporaryViewKeepsItsColumnsWhenItsInputViewIsReplaced() {
    assertThat(
            queryText(
                """
  CREATE TEMPORARY VIEW t AS SELECT 1 AS a, 2 AS b;
  CREATE TEMPORARY VIEW v AS SELECT * FROM t;
  CREATE TEMPORARY VIEW listed (x, y) AS SELECT * FROM t;
  CREATE OR REPLACE TEMPORARY VIEW t AS SELECT 5 AS c, 4 AS b, 3 AS a;
  SELECT * FROM v, listed
  """))
        .isEqualTo("[[3, 4, 3, 4]]");
  }

  @Test
  void temporaryViewKeepsItsColumnsWhenItsTableIsReplaced() {
    assertThat(
            queryText(
                """
  CREATE TABLE reordered AS SELECT 1 AS a, 2 AS b;
  CREATE TEMPORARY VIEW v AS SELECT * FROM reordered;
  CREATE OR REPLACE TABLE reordered AS SELECT 2 AS b, 1 AS a;
  TABLE v
  """))
        .isEqualTo("[[1, 2]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE swapped_columns ALTER COLUMN b FIRST",
        "DROP TABLE swapped_columns; CREATE TABLE swapped_columns AS SELECT 3 AS c, 2 AS b, 1 AS a",
        "ALTER TABLE swapped_columns ADD COLUMNS (c INT); ALTER TABLE swapped_columns ALTER COLUMN a AFTER c",
        "CREATE OR REPLACE TEMP VIEW u AS SELECT 2 AS b, 1 AS a; DROP TABLE swapped_columns",
        "REPLACE TABLE swapped_columns AS SELECT b, a FROM v; REPLACE TABLE swapped_columns AS SELECT 3 AS c, b, a FROM v"
      })
  void temporaryViewKeepsItsColumnOrderInARun(String change) {
    cluster.queryRows("CREATE OR REPLACE TABLE swapped_columns AS SELECT 1 AS a, 2 AS b");
    assertThat(
            cluster
                .runJobs(
                    "CREATE TEMP VIEW u AS SELECT * FROM swapped_columns; CREATE TEMP VIEW v AS SELECT * FROM u; "
                        + change
                        + "; CREATE OR REPLACE TABLE unswapped AS TABLE v")
                .jobs())
        .allSatisfy(job -> assertThat(job.error()).isNull());
    assertThat(queryText("TABLE unswapped")).isEqualTo("[[1, 2]]");
  }

  /** Runs {@code sql} as the JDBC driver does, and returns the session after it. */
  private String runInSession(String session, String sql) {
    cluster.queryRows(session + sql);
    return cluster
        .getClient()
        .resolveSession(new QueryRequest("session", session + sql, Map.of()))
        .statements();
  }

  @Test
  void temporaryViewKeepsItsColumnOrderAcrossTheRequestsOfASession() {
    String session =
        runInSession(
            "",
            "CREATE TABLE own_order AS SELECT 1 AS a, 2 AS b; CREATE TEMP VIEW v AS SELECT * FROM own_order");
    session = runInSession(session, "REPLACE TABLE own_order AS SELECT 2 AS b, 1 AS a");
    assertThat(queryText(session + "TABLE v")).isEqualTo("[[1, 2]]");
  }

  @Test
  void temporaryViewKeepsItsColumnOrderWhenAnotherSessionReplacesItsTable() {
    String session =
        runInSession(
            "",
            "CREATE TABLE other_order AS SELECT 1 AS a, 2 AS b; CREATE TEMP VIEW v AS SELECT * FROM other_order");
    cluster.queryRows("REPLACE TABLE other_order AS SELECT 2 AS b, 1 AS a");
    assertThat(queryText(session + "TABLE v")).isEqualTo("[[1, 2]]");
  }

  @Test
  void temporaryViewWithAColumnListKeepsItsColumnsWhenAnotherSessionAddsOne() {
    String session =
        runInSession(
            "",
            "CREATE TABLE other_width AS SELECT 1 AS a, 2 AS b; CREATE TEMP VIEW v (x, y) AS SELECT * FROM other_width");
    cluster.queryRows("REPLACE TABLE other_width AS SELECT 3 AS c, 2 AS b, 1 AS a");
    assertThat(queryText(session + "SELECT x, y FROM v")).isEqualTo("[[1, 2]]");
  }

  @Test
  void temporaryViewKeepsItsColumnOrderWhenItsTableIsReplacedDuringTheScript() {
    cluster.queryRows("CREATE TABLE raced_order AS SELECT 1 AS a, 2 AS b");
    String blockerId =
        cluster.submitJobs(List.of("CREATE TABLE raced_gate AS " + TestCluster.ENDLESS_QUERY));
    String requestId = RunIds.generateId();
    String script =
        "CREATE TEMP VIEW v AS SELECT * FROM raced_order; DROP TABLE IF EXISTS raced_gate; TABLE v";
    CompletableFuture<QueryResult> result =
        CompletableFuture.supplyAsync(
            () -> cluster.getClient().executeQuery(new QueryRequest(requestId, script, Map.of())));
    try {
      TestCluster.waitUntil(
          "the script waits for the gate",
          () ->
              cluster.getClient().listJobs(100).stream()
                  .anyMatch(job -> job.runId().equals(requestId)));
      cluster.queryRows("REPLACE TABLE raced_order (b INT, a INT)");
    } finally {
      cluster.getClient().cancelRun(blockerId);
    }
    assertThat(result.join().columns()).extracting(ColumnInfo::name).containsExactly("a", "b");
  }

  @Test
  void branchesOfAMultiInsertReadTheRowsFromBeforeIt() {
    assertThat(
            queryText(
                """
  CREATE TABLE seen_ids AS SELECT 1L AS id; CREATE TABLE fresh_ids (id BIGINT);
  CREATE TEMP VIEW unseen AS SELECT id FROM range(3) ANTI JOIN seen_ids USING (id);
  FROM unseen INSERT INTO seen_ids SELECT id INSERT INTO fresh_ids SELECT id;
  FROM range(4)
    INSERT INTO seen_ids SELECT id WHERE id NOT IN (TABLE seen_ids)
    INSERT INTO fresh_ids SELECT id WHERE id > (SELECT max(id) FROM fresh_ids);
  TABLE fresh_ids ORDER BY id
  """))
        .isEqualTo("[[0], [2], [3]]");
  }

  @Test
  void multiInsertMayWriteOtherPartitionsOfItsSource() {
    assertThat(
            queryText(
                """
  CREATE TABLE fanned_out PARTITIONED BY (p) AS SELECT 7 AS id, 0 AS p;
  FROM (SELECT id FROM fanned_out WHERE p = 0) source
    INSERT INTO fanned_out PARTITION (p = 1) SELECT id INSERT INTO fanned_out PARTITION (p = 2) SELECT id;
  SELECT count(*) FROM fanned_out
  """))
        .isEqualTo("[[3]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      AS TABLE default_source | x
      PARTITIONED BY (z) AS SELECT max(id) AS id, s AS z FROM default_source GROUP BY ROLLUP(s) | x
      AS TABLE default_source UNION SELECT 1, 'a' WHERE false | x
      AS SELECT id, CAST(s AS STRING) AS s FROM default_source | null
      AS SELECT id, string(s) AS z, s FROM default_source | null, x
      USING json AS TABLE default_source | x
      USING iceberg AS TABLE default_source | null
      """)
  void tableFromAQueryInheritsColumnDefaults(String clauses, String expected) throws IOException {
    Path location = Files.createTempDirectory(cluster.getFilesDirectory(), "defaults");

    assertThat(
            queryText(
                """
        CREATE OR REPLACE TABLE default_source (id INT, s STRING DEFAULT 'x'); DROP TABLE IF EXISTS default_copy;
        CREATE TABLE default_copy %s; INSERT INTO default_copy (id) VALUES (1); TABLE default_copy
        """
                    .formatted(
                        clauses.replaceFirst("iceberg|json", "$0 LOCATION '" + location + "'"))))
        .isEqualTo("[[1, " + expected + "]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          named_struct('a', q) AS r, r.a AS s FROM field_source                      | 5
          struct(q).q AS s FROM field_source                                         | 5
          named_struct('b', named_struct('a', q)).b.a AS s FROM field_source         | 5
          array(named_struct('a', q))[0].a AS s FROM field_source                    | 5
          if(id = 1, named_struct('a', q), NULL).a AS s FROM field_source            | 5
          r.* FROM (SELECT id, named_struct('a', id, 's', q) AS r FROM field_source) | 5
          named_struct('a', q + 1).a AS s FROM field_source                          | null
          named_struct('a', id, 'b', q).a AS s FROM field_source                     | null
          """)
  void fieldOfAConstructedStructInheritsItsColumnsDefault(String items, String expected) {
    assertThat(
            queryText(
                """
        CREATE OR REPLACE TABLE field_source (id INT, q INT DEFAULT 5);
        CREATE OR REPLACE TABLE field_copy AS SELECT id, %s;
        INSERT INTO field_copy (id) VALUES (1); SELECT s FROM field_copy
        """
                    .formatted(items)))
        .isEqualTo("[[" + expected + "]]");
  }

  @Test
  void lateralAliasOfACastInheritsNoDefault() {
    assertThat(
            queryText(
                """
        CREATE OR REPLACE TABLE lateral_source (id INT, q INT DEFAULT 5);
        CREATE OR REPLACE TABLE lateral_copy AS
          SELECT id, int(q) AS r, r AS s, s AS t, q AS u, u AS v FROM lateral_source;
        INSERT INTO lateral_copy (id) VALUES (1); TABLE lateral_copy
        """))
        .isEqualTo("[[1, null, null, null, 5, 5]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"VIEW", "TEMPORARY VIEW"})
  void viewTakesItsEvaluationSettingsFromItsReader(String kind) {
    assertThat(
            queryText(
                """
        SET spark.sql.ansi.enabled=false;
        CREATE OR REPLACE %s reader_settings AS
          SELECT to_date('2026-1-2', 'yyyy-MM-dd') AS d, to_json(named_struct('a', nullif(id, 0))) AS j,
            map(id, 1, 0, 2)[0] AS m, current_timezone() AS z, hour(timestamp_seconds(id)) AS h FROM range(1);
        SET spark.sql.legacy.timeParserPolicy=LEGACY; SET spark.sql.jsonGenerator.ignoreNullFields=false;
        SET spark.sql.mapKeyDedupPolicy=LAST_WIN; SET TIME ZONE 'Asia/Tokyo';
        TABLE reader_settings
        """
                    .formatted(kind)))
        .isEqualTo("[[2026-01-02, {\"a\":null}, 2, Asia/Tokyo, 0]]");
  }

  @Test
  void multiInsertMayWriteBesideItsPatternAndIntoHiddenDirectories() {
    assertThat(
            queryText(
                """
  INSERT OVERWRITE DIRECTORY '#/a' USING parquet SELECT 1 AS id;
  FROM parquet.`#/{a,b}`
    INSERT OVERWRITE DIRECTORY '#/c' USING parquet SELECT id
    INSERT OVERWRITE DIRECTORY '#/a/_d' USING parquet SELECT id
    INSERT OVERWRITE DIRECTORY '#/e' USING parquet SELECT id;
  SELECT * FROM parquet.`#/e`
  """
                    .replace(
                        "#", cluster.getFilesDirectory().resolve("branch_siblings").toString())))
        .isEqualTo("[[1]]");
  }

  @Test
  void multiInsertMayWriteOtherMonthsOfItsSource() {
    assertThat(
            queryText(
                """
  CREATE TABLE fanned_months PARTITIONED BY (p) AS SELECT 7 AS id, '2026-01' AS p;
  CREATE VIEW first_month AS SELECT id FROM fanned_months WHERE p = '2026-01';
  FROM first_month
    INSERT INTO fanned_months PARTITION (p = '2026-02') SELECT id
    INSERT INTO fanned_months PARTITION (p = '2026-03') SELECT id;
  SELECT count(*) FROM fanned_months
  """))
        .isEqualTo("[[3]]");
  }

  @Test
  void eachBranchOfAMultiInsertMayReadItsOwnTargetThroughAView() {
    assertThat(
            queryText(
                """
  CREATE TABLE own_a (id BIGINT); CREATE TABLE own_b (id BIGINT); CREATE VIEW own_view AS TABLE own_a;
  FROM range(1) INSERT INTO own_a SELECT id WHERE id NOT IN (TABLE own_view) INSERT INTO own_b SELECT id;
  TABLE own_a UNION ALL TABLE own_b
  """))
        .isEqualTo("[[0], [0]]");
  }

  @Test
  void retryKeepsTheColumnOrderOfItsOwnRunInAnotherLayout() throws IOException {
    String script =
        """
  CREATE TEMP VIEW v AS SELECT * FROM retried_order;
  REPLACE TABLE retried_order AS SELECT 2 AS b, 1 AS a;
  CREATE OR REPLACE TABLE retried_order_done AS SELECT 1 AS n;
  CREATE TABLE retried_order_copy AS SELECT v.* FROM v, retried_order_input
  """;
    cluster.queryRows("CREATE TABLE retried_order AS SELECT 1 AS a, 2 AS b");
    Path file = Files.writeString(cluster.getFilesDirectory().resolve("retried_order.sql"), script);
    for (String runId : List.of("reordering-1", "reordering-2")) {
      assertThat(cluster.tryCommand("run", file, "--id", runId).exitCode()).isNotZero();
    }
    cluster.queryRows("CREATE TABLE retried_order_input AS SELECT 1 AS n");
    Files.writeString(file, script.replace(" FROM", "\n  FROM"));
    cluster.runCommand("run", file, "--id", "reordering-1", "--retry-failed");
    assertThat(queryText("TABLE retried_order_copy")).isEqualTo("[[1, 2]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REFRESH TABLE t",
        "REFRESH '/a b'",
        "REFRESH /a/b=1",
        "RESET a.b",
        "RESET `a b`",
        "RESET"
      })
  void statementWithoutItsSemicolonDoesNotHideTheNextOne(String statement) {
    assertThat(queryText(statement + " ; SELECT 1")).isEqualTo("[[1]]");
    assertThatThrownBy(() -> queryText(statement + "\nDROP TABLE t; SELECT 1"))
        .hasMessageContaining("Syntax error");
  }

  @Test
  void temporaryViewDoesNotTakeAnAddedColumnForItsOwn() {
    String script =
        """
        CREATE OR REPLACE TABLE gaining AS SELECT 1 AS id;
        CREATE TEMP VIEW v AS SELECT *, 'DE' AS country FROM gaining;
        ALTER TABLE gaining ADD COLUMNS (# STRING); TABLE v
        """;
    assertThatThrownBy(() -> queryText(script.replace("#", "country")))
        .hasMessageContaining("Create the view again");
    assertThat(queryText(script.replace("#", "city"))).isEqualTo("[[1, DE]]");
    assertThat(queryText(script.replace("#", "country").replace("*", "id"))).isEqualTo("[[1, DE]]");
  }

  @Test
  void starOfAStructInATemporaryViewKeepsItsFields() {
    assertThat(
            queryText(
                """
        CREATE TABLE gaining_field AS SELECT 1 AS id, named_struct('os', 'ios') AS device;
        CREATE TEMP VIEW v AS SELECT device.*, id FROM gaining_field;
        ALTER TABLE gaining_field ADD COLUMN device.model STRING; TABLE v
        """))
        .isEqualTo("[[ios, 1]]");
  }

  @ParameterizedTest
  @CsvSource({"TEMP VIEW, inline", "TEMP VIEW, inline_outer", "VIEW, inline"})
  void inlineInAViewKeepsItsFields(String kind, String generator) {
    assertThat(
            queryText(
                """
        CREATE OR REPLACE TABLE gaining_items AS SELECT array(named_struct('a', 1)) AS items;
        CREATE OR REPLACE %s inlined_items AS SELECT %s(items) FROM gaining_items;
        ALTER TABLE gaining_items ADD COLUMN items.element.b INT; TABLE inlined_items
        """
                    .formatted(kind, generator)))
        .isEqualTo("[[1]]");
  }

  @Test
  void queuedJobKeepsTheClusterDefaultsOfItsSubmission() {
    try (TestCluster restarted = TestCluster.start("--workers", "2", "--coordinators", "1")) {
      String blockingRunId =
          restarted.submitJobs(List.of("CREATE TABLE zones AS " + TestCluster.ENDLESS_QUERY));
      String queuedRunId =
          restarted.submitJobs(List.of("CREATE TABLE zones AS SELECT current_timezone() AS z"));
      restarted.runCommand("cluster", "down");
      restarted.runCommand("cluster", "up", "--set", "spark.sql.session.timeZone=Asia/Tokyo");
      restarted.getClient().cancelRun(blockingRunId);
      restarted.awaitRun(queuedRunId);

      assertThat(restarted.queryRows("TABLE zones")).containsExactly(List.of("UTC"));
    }
  }

  @Test
  void resumedScriptKeepsTheClusterDefaultsOfItsFirstWrite() throws IOException {
    try (TestCluster restarted = TestCluster.start("--workers", "2", "--coordinators", "1")) {
      restarted.queryRows("CREATE TABLE zones (z STRING)");
      String blockingRunId =
          restarted.submitJobs(List.of("CREATE TABLE blocked AS " + TestCluster.ENDLESS_QUERY));
      QueryRequest request =
          new QueryRequest(
              "zones",
              """
              INSERT INTO zones SELECT current_timezone(); CREATE TABLE blocked AS SELECT 1 AS id;
              INSERT INTO zones SELECT current_timezone(); SELECT z, current_timezone() FROM zones
              """,
              Map.of());
      CompletableFuture<QueryResult> firstAttempt =
          CompletableFuture.supplyAsync(
              () -> restarted.getClient().executeQuery(request), Thread::startVirtualThread);
      TestCluster.waitUntil(
          "the first write commits", () -> !restarted.queryRows("TABLE zones").isEmpty());
      restarted.runCommand("cluster", "down");
      restarted.runCommand("cluster", "up", "--set", "spark.sql.session.timeZone=Asia/Tokyo");
      restarted.getClient().cancelRun(blockingRunId);
      // The client's own retries may have timed out during the restart.
      if (firstAttempt.exceptionally(_ -> null).join() instanceof QueryResult unread) {
        unread.close();
      }

      try (QueryResult result = restarted.getClient().executeQuery(request)) {
        assertThat(new String(result.rows().readAllBytes(), UTF_8).lines())
            .containsExactly("[\"UTC\",\"UTC\"]", "[\"UTC\",\"UTC\"]");
      }
      assertThat(restarted.queryRows("DROP TABLE zones; SELECT current_timezone()"))
          .containsExactly(List.of("Asia/Tokyo"));
    }
  }

  @Test
  void changedClusterDefaultsRefuseNoRepeatedRequestOrRetry() throws IOException {
    try (TestCluster restarted = TestCluster.start("--workers", "2", "--coordinators", "1")) {
      Path file = restarted.getFilesDirectory().resolve("zones.sql");
      Files.writeString(file, "CREATE TABLE zones AS SELECT current_timezone() AS z FROM source");
      assertThat(restarted.tryCommand("run", file, "--id", "zones").exitCode()).isNotZero();
      restarted.runCommand("cluster", "down");
      restarted.runCommand("cluster", "up", "--set", "spark.sql.session.timeZone=Asia/Tokyo");
      restarted.queryRows("CREATE TABLE source AS SELECT current_timezone() AS source_zone");

      restarted.runCommand("run", file, "--id", "zones", "--retry-failed");
      restarted.runCommand("run", file, "--id", "zones");

      assertThat(restarted.queryRows("SELECT * FROM zones, source"))
          .containsExactly(List.of("Asia/Tokyo", "Asia/Tokyo"));
    }
  }

  @Test
  void temporaryViewOutlivesATableThatItNoLongerReads() {
    assertThat(
            queryText(
                """
  CREATE TABLE former_source AS SELECT 1 AS a;
  CREATE TEMPORARY VIEW source AS SELECT * FROM former_source;
  CREATE TEMPORARY VIEW report AS SELECT * FROM source;
  CREATE OR REPLACE TEMPORARY VIEW source AS SELECT 2 AS a;
  DROP TABLE former_source;
  TABLE report
  """))
        .isEqualTo("[[2]]");
  }

  @Test
  void chainOfTemporaryViewsOverAReplacedOneIsPlannedInTime() {
    StringBuilder script =
        new StringBuilder(
            "CREATE TEMPORARY VIEW p AS SELECT 1 AS k; CREATE TEMPORARY VIEW v0 AS SELECT 2 AS k;");
    for (int index = 1; index <= 30; index++) {
      script.append(
          "CREATE TEMPORARY VIEW v%d AS SELECT * FROM v%d WHERE k = (SELECT k FROM p);"
              .formatted(index, index - 1));
    }
    script.append("CREATE OR REPLACE TEMPORARY VIEW p AS SELECT 2 AS k; TABLE v30");
    assertThat(assertTimeoutPreemptively(Duration.ofMinutes(2), () -> queryText(script.toString())))
        .isEqualTo("[[2]]");
  }

  @Test
  void laterTemporaryViewHidesNoTableFromAnEarlierOne() {
    assertThat(
            queryText(
                """
  CREATE TABLE hidden_events AS SELECT id FROM range(10);
  CREATE TEMPORARY VIEW all_events AS SELECT * FROM hidden_events;
  CREATE TEMPORARY VIEW hidden_events AS SELECT * FROM hidden_events WHERE id < 3;
  SELECT (SELECT count(*) FROM all_events), (SELECT count(*) FROM hidden_events)
  """))
        .isEqualTo("[[10, 3]]");
  }

  @Test
  void statementsAboutATemporaryViewSpareTheStoredViewOfThatName() {
    String views =
        "CREATE OR REPLACE VIEW shadowed AS SELECT 'stored' AS x; CREATE TEMPORARY VIEW shadowed AS SELECT 'temporary' AS x;";
    assertThat(
            queryText(
                views
                    + "ALTER VIEW shadowed AS SELECT 'altered' AS x; SELECT * FROM shadowed, default.shadowed"))
        .isEqualTo("[[altered, stored]]");
    assertThatThrownBy(() -> queryText(views + "CREATE TABLE like_shadowed LIKE shadowed"))
        .hasMessageContaining("LIKE a temporary view");
  }

  @Test
  void charColumnKeepsItsPaddingRuleUnlessItIsCast() {
    assertThat(
            queryText(
                """
  CREATE TABLE codes (c CHAR(3));
  INSERT INTO codes VALUES ('a');
  SELECT c = 'a', string(c) = 'a', decode(c, 'a', 1) FROM codes GROUP BY GROUPING SETS ((c), (c))
  """))
        .isEqualTo("[[true, false, 1], [true, false, 1]]");
  }

  @Test
  void multiInsertRunsEachClause() {
    cluster.queryRows(
        """
  CREATE TABLE multi_low (n BIGINT); CREATE TABLE multi_max (n BIGINT);
  WITH source AS (SELECT * FROM range(4)) FROM source
  INSERT INTO multi_low SELECT id WHERE id < 2 -- INSERT INTO nothing
  INSERT OVERWRITE TABLE multi_max SELECT max(id)
  """);
    assertThat(queryText("SELECT * FROM multi_low, multi_max ORDER BY 1"))
        .isEqualTo("[[0, 3], [1, 3]]");
  }

  @Test
  void hiveTableKeepsUnwrittenPartitionsInStaticMode() {
    assertThat(
            queryText(
                """
  SET spark.sql.sources.partitionOverwriteMode=static;
  CREATE TABLE hive_parts (n INT) PARTITIONED BY (p STRING) STORED AS PARQUET;
  INSERT INTO hive_parts VALUES (1, 'a'), (2, 'b');
  INSERT OVERWRITE TABLE hive_parts PARTITION (p) SELECT 3, 'a';
  SELECT * FROM hive_parts ORDER BY p
  """))
        .isEqualTo("[[3, a], [2, b]]");
  }

  @Test
  void legacyAssignmentCastsOutsideAnsiMode() {
    assertThat(
            queryText(
                """
  SET spark.sql.storeAssignmentPolicy=LEGACY;
  CREATE TABLE legacy_target (n INT, d DATE);
  INSERT INTO legacy_target VALUES ('1', '2026-03-01'), ('x', 'y');
  SELECT * FROM legacy_target ORDER BY n
  """))
        .isEqualTo("[[null, null], [1, 2026-03-01]]");
  }

  @Test
  void aNightlyScriptRunsAndIsSafeToRerun() {
    String script =
        """
        SET hive.exec.dynamic.partition.mode=nonstrict;
        SET hivevar:day = 2026-03-01; -- formerly ${yesterday}; it's unused
        CREATE DATABASE IF NOT EXISTS mart;
        USE mart;
        CREATE OR REPLACE TEMPORARY VIEW clicks (n, note) AS SELECT id, ';' FROM range(4);
        CACHE TABLE odd AS SELECT * FROM clicks WHERE n % 2 = 1;
        CREATE TABLE IF NOT EXISTS totals (n BIGINT NOT NULL COMMENT "sum", note STRING)
        PARTITIONED BY (dt STRING) CLUSTERED BY (n) INTO 4 BUCKETS STORED AS PARQUET
        TBLPROPERTIES ('parquet.compression' = 'SNAPPY');
        ALTER TABLE totals DROP IF EXISTS PARTITION (dt = '${day}');
        WITH s AS (SELECT max(note) AS note, sum(n) AS n FROM odd)
        INSERT INTO totals PARTITION (dt = '${hivevar:day}') BY NAME SELECT * FROM s;
        DROP VIEW odd;
        SELECT assert_true(count(*) = 1) FROM totals;
        DROP TABLE IF EXISTS staging PURGE;
        CREATE TABLE staging LIKE totals;
        CREATE OR REPLACE VIEW latest (total, day) AS SELECT n, dt FROM totals;
        ANALYZE TABLE totals COMPUTE STATISTICS;
        """;
    for (int run = 0; run < 2; run++) {
      assertThat(cluster.runJobs(script).jobs())
          .hasSize(9)
          .allMatch(job -> job.state() == JobState.COMMITTED);
      assertThat(queryText("SELECT total, day FROM mart.latest")).isEqualTo("[[4, 2026-03-01]]");
    }
    assertThat(queryText("USE mart; SELECT count(dt) FROM staging;")).isEqualTo("[[0]]");
  }

  @Test
  void functionSettingsApplyToAScriptAndToTheViewsThatItReads() {
    String query =
        "SELECT string(str_to_map('b:1,a:2,b:3,b:4')) AS m, to_json(named_struct('a', int(NULL)))"
            + " AS j, string(map_concat(map(1, 1, 1, 2), map(2, 3), map(2, 4))) AS c";
    assertThatThrownBy(() -> queryText(query)).hasMessageContaining("Duplicate map key");
    String settings =
        "SET spark.sql.mapKeyDedupPolicy=LAST_WIN; SET spark.sql.jsonGenerator.ignoreNullFields=false;";
    queryText(settings + "CREATE VIEW last_values AS " + query);
    assertThatThrownBy(() -> queryText("TABLE last_values"))
        .hasMessageContaining("Duplicate map key");
    assertThat(queryText(settings + "TABLE last_values"))
        .isEqualTo("[[{b -> 4, a -> 2}, {\"a\":null}, {1 -> 2, 2 -> 4}]]");
  }

  @Test
  void anInsertThatNamesItsColumnsMatchesStructFieldsByName() {
    String query = " SELECT map(0, array(named_struct('B', 1, 'a', 2), NULL)) AS m;";
    queryText(
        "CREATE TABLE nested_by_name (n INT, m MAP<INT, ARRAY<STRUCT<a: INT, b: INT>>>); INSERT"
            + " INTO nested_by_name BY NAME"
            + query
            + "INSERT INTO nested_by_name (m)"
            + query);
    assertThat(queryText("SELECT DISTINCT string(m) FROM nested_by_name"))
        .isEqualTo("[[{0 -> [{2, 1}, null]}]]");
  }

  @Test
  void aRepeatedRequestSucceedsAlthoughItDroppedTheInputOfItsQuery() throws IOException {
    QueryRequest request =
        new QueryRequest(
            "repeated-script",
            """
            CREATE TABLE checked AS SELECT 1 AS n;
            SELECT assert_true(n = 1) FROM checked;
            CREATE TABLE published AS SELECT * FROM checked;
            DROP TABLE checked;
            INSERT INTO published VALUES (2)
            """,
            Map.of());
    // The ids of a script's statements must not collide with ordinary numbered ids.
    cluster
        .getClient()
        .executeQuery(
            new QueryRequest("repeated-script-0", "DROP TABLE IF EXISTS checked", Map.of()))
        .close();

    cluster.getClient().executeQuery(request).close();
    cluster.getClient().executeQuery(request).close();

    assertThat(queryText("SELECT n FROM published ORDER BY n")).isEqualTo("[[1], [2]]");
    assertThatThrownBy(() -> queryText("SELECT * FROM checked; DROP TABLE published"))
        .hasMessageContaining("checked");
  }

  @Test
  void aFailedStatementSkipsTheRestOfItsFile() {
    RunReport report =
        cluster.runJobs(
            "CREATE TABLE kept AS SELECT 1 AS n; SELECT assert_true(n = 2) FROM kept; DROP TABLE"
                + " kept",
            "CREATE TABLE misspelled AS SELEC 1; CREATE TABLE unrelated AS SELECT 1 AS n");
    assertThat(report.jobs())
        .extracting(job -> job.state())
        .containsExactly(
            JobState.COMMITTED,
            JobState.FAILED,
            JobState.SKIPPED,
            JobState.FAILED,
            JobState.SKIPPED);
    assertThatThrownBy(() -> queryText("SET a=1;\nSELECT 1;\n\n  SELECT missing"))
        .hasMessageContaining("At line 4, column 10");
  }

  @Test
  void settingsSelectSparksBehaviorOrAreRefused() {
    assertThat(
            queryText(
                """
                SET spark.sql.sources.partitionOverwriteMode=STATIC;
                SET spark.sql.ansi.doubleQuotedIdentifiers=false;
                SET spark.sql.parser.escapedStringLiterals=false;
                CREATE TABLE grid PARTITIONED BY (x, y) SELECT * FROM VALUES (1, 1, 1), (2, 2, 1) t(n, x, y);
                INSERT OVERWRITE grid PARTITION (x = 1, y) VALUES (3, 5);
                CREATE VIEW labels AS SELECT n, "x" || '\\d' AS label FROM grid;
                SELECT 1
                """))
        .isEqualTo("[[1]]");
    assertThat(queryText("SELECT * FROM labels ORDER BY n")).isEqualTo("[[2, xd], [3, xd]]");
    assertThat(queryText("TRUNCATE TABLE grid; SELECT count(*) FROM grid")).isEqualTo("[[0]]");
    assertThatThrownBy(() -> queryText("SET spark.sql.caseSensitive=true; SELECT 1"))
        .hasMessageContaining("changes results");
    assertThatThrownBy(() -> queryText("USE mart")).hasMessageContaining("no statement follows");
  }

  @Test
  void statementsNameFilesAndPruneTheirPartitions() throws SQLException {
    Path directory = cluster.getFilesDirectory().resolve("Visits");
    try (DuckDbOracle oracle = new DuckDbOracle(cluster)) {
      oracle.executeSql(
          "COPY (SELECT range::INT AS n, '2026030' || range AS dt FROM range(1, 4)) TO '"
              + directory
              + "' (FORMAT parquet, PARTITION_BY dt)");
    }
    assertThat(
            queryText(
                """
                CREATE TEMP VIEW files USING parquet OPTIONS (path '%1$s');
                CREATE EXTERNAL TABLE visits_by_day (n BIGINT) PARTITIONED BY (dt STRING) LOCATION '%1$s';
                MSCK REPAIR TABLE visits_by_day;
                SELECT n, typeof(v.dt) FROM visits_by_day v JOIN files USING (n) JOIN parquet.`%1$s` USING (n)
                WHERE 1 / (v.n - 1) > 0 AND to_date(v.dt, 'yyyyMMdd') = date_sub('2026-03-03', 1)
                """
                    .formatted(directory)))
        .isEqualTo("[[2, string]]");
    assertThatThrownBy(() -> queryText("SELECT * FROM parquet.`" + cluster.getDirectory() + "`"))
        .hasMessageContaining("allow");
  }

  private String queryText(String sql) {
    return cluster.queryRows(sql).toString();
  }
}
