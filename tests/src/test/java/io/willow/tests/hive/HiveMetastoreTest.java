package io.willow.tests.hive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.trino.hive.thrift.metastore.Table;
import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each engine reads what the other has defined and written. */
@EnabledIfSystemProperty(named = "willow.spark.python", matches = ".+")
class HiveMetastoreTest extends SparkMetastoreFixture {
  private static final String VALUES =
      "SELECT 1 AS Id, CAST(named_struct('Inner', array(1.5, 2.5)) AS STRUCT<Inner: ARRAY<DOUBLE>>) AS Nested, CAST(map('k', DATE '2026-01-01') AS MAP<STRING, DATE>) AS m, TIMESTAMP '2026-01-02 03:04:05' AS ts, 7 AS Hour";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "USING parquet",
        "STORED AS PARQUET",
        "USING json",
        "STORED AS TEXTFILE",
        "STORED AS ORC",
        "STORED AS AVRO"
      })
  void exchangesNestedTypes(String format) {
    String table = "types_" + Integer.toHexString(format.hashCode());
    execute("CREATE TABLE " + table + "_w " + format + " PARTITIONED BY (Hour) AS " + VALUES);
    executeInSpark(
        "CREATE TABLE " + table + "_s " + format + " PARTITIONED BY (Hour) AS " + VALUES);
    for (String name : List.of(table + "_w", "spark_catalog.default." + table + "_s")) {
      execute("INSERT INTO " + name + " " + VALUES);
      assertBothRead(
          "SELECT count(*), max(Nested.Inner[1]), max(m['k']), max(ts) FROM "
              + name
              + " WHERE hour = 7",
          "2|2.5|2026-01-01|2026-01-02 03:04:05");
      assertThat(queryRows("DESCRIBE " + name)).isEqualTo(querySpark("DESCRIBE " + name));
    }
  }

  @Test
  void insertsAlthoughAPropertyOverridesTheCodec() {
    executeInSpark(
        "CREATE TABLE recompressed (a INT) PARTITIONED BY (p INT) STORED AS ORC",
        "ALTER TABLE recompressed SET SERDEPROPERTIES ('orc.compress' = 'ZLIB')",
        "ALTER TABLE recompressed SET TBLPROPERTIES ('orc.compress' = 'SNAPPY')");
    execute("INSERT INTO recompressed VALUES (1, 2)");
    assertThat(queryRows("TABLE recompressed")).containsExactly("1|2");
  }

  @Test
  void hivesParquetReaderReadsTimestamps() {
    execute(
        "CREATE TABLE instants STORED AS PARQUET AS SELECT t, array(t, NULL) AS ts FROM (SELECT timestamp_micros((id - 20000) * 40000000001) AS t FROM range(50000))");
    String query =
        "SELECT min(unix_micros(t)), max(unix_micros(ts[0])), count_if(unix_micros(t) % 40000000001 = 0) FROM instants";
    String expected = "-800000000020000|1199960000029999|50000";
    assertBothRead(query, expected);
    executeInSpark("SET spark.sql.hive.convertMetastoreParquet=false", "REFRESH TABLE instants");
    try {
      assertThat(querySpark(query)).containsExactly(expected);
    } finally {
      executeInSpark("RESET spark.sql.hive.convertMetastoreParquet");
    }
  }

  @Test
  void keepsColumnRulesAndWideSchemas() {
    String padding =
        IntStream.range(0, 100)
            .mapToObj(index -> ", column_" + index + " INT")
            .collect(Collectors.joining());
    String columns =
        " (c CHAR(3) COMMENT 'code', v VARCHAR(2) DEFAULT 'x', n TIMESTAMP_NTZ"
            + padding
            + ") USING parquet COMMENT 'rules' TBLPROPERTIES ('team'='etl')";
    execute("CREATE TABLE rules_w" + columns);
    executeInSpark("CREATE TABLE rules_s" + columns);
    for (String table : List.of("rules_w", "rules_s")) {
      execute(
          "INSERT INTO " + table + " (c) VALUES ('a')",
          "ALTER TABLE " + table + " ADD COLUMNS (Later INT)",
          "ALTER TABLE " + table + " SET TBLPROPERTIES ('tier'='1')");
      executeInSpark("INSERT INTO " + table + " (c, later) VALUES ('b', 2)");
      assertBothRead("SELECT c, v, later FROM " + table, "a  |x|null", "b  |x|2");
      assertThat(querySpark("SHOW TBLPROPERTIES " + table)).contains("team|etl", "tier|1");
      assertThat(queryRows("SHOW TBLPROPERTIES " + table)).containsExactly("team|etl", "tier|1");
    }
  }

  @Test
  void readsAndWritesOnlyRegisteredPartitions() {
    executeInSpark(
        "CREATE TABLE placed (a INT) PARTITIONED BY (p STRING) STORED AS TEXTFILE LOCATION '"
            + directory
            + "/placed'",
        "ALTER TABLE placed ADD PARTITION (p='far') LOCATION '" + directory + "/far'",
        "INSERT INTO placed VALUES (1, 'far'), (2, 'near')");
    execute(
        "INSERT INTO placed PARTITION (p='far') VALUES (3)",
        "INSERT OVERWRITE DIRECTORY '" + directory + "/placed/p=new' STORED AS TEXTFILE SELECT 4");
    assertBothRead("SELECT * FROM placed", "1|far", "2|near", "3|far");
    assertFails("INSERT OVERWRITE placed VALUES (5, 'far')", "has its own location");
    execute(
        "MSCK REPAIR TABLE placed",
        "INSERT OVERWRITE placed PARTITION (p='far') VALUES (6)",
        "ALTER TABLE placed DROP PARTITION (p='near')");
    assertBothRead("SELECT * FROM placed", "4|new", "6|far");
    assertFails("ALTER TABLE placed ADD PARTITION (p='new')", "already exists");
    execute("DROP TABLE placed");
    assertThat(directory.resolve("placed/p=near")).isNotEmptyDirectory();
    assertThat(directory.resolve("far")).isNotEmptyDirectory();
  }

  @Test
  void readsPartitionsInTheirOwnFormat() {
    execute(
        "CREATE TABLE migrated (a INT, b STRING) PARTITIONED BY (p INT) STORED AS TEXTFILE",
        "INSERT INTO migrated VALUES (1, 'text', 1)",
        "CREATE TABLE migrated_model (a INT, b STRING) STORED AS PARQUET");
    callMetastore(
        client -> {
          Table table = client.getTable("default", "migrated");
          table.setSd(client.getTable("default", "migrated_model").getSd());
          table.getSd().setLocation("file:" + directory.resolve("warehouse/migrated"));
          client.alterTable("default", "migrated", table);
          return table;
        });
    execute("INSERT INTO migrated VALUES (2, 'parquet', 2)");
    assertThat(queryRows("SELECT * FROM migrated")).containsExactly("1|text|1", "2|parquet|2");
    assertFails("INSERT INTO migrated VALUES (3, 'x', 1)", "has another format");
  }

  @Test
  void fetchesOnlyThePartitionsOfAFilter() {
    execute(
        "CREATE TABLE pruned USING parquet PARTITIONED BY (day, hour) AS SELECT id, DATE '2026-01-01' + CAST(id % 20 AS INT) AS day, CAST(id % 3 AS INT) AS hour FROM range(60)");
    List<Integer> partitionCounts = new CopyOnWriteArrayList<>();
    proxy.setInterceptor(
        request -> {
          MetastoreProxy.Message reply = proxy.forwardRequest(request);
          if (request.header().name.startsWith("get_partitions")) {
            partitionCounts.add(
                new String(reply.bytes(), UTF_8).split("/pruned/day=", -1).length - 1);
          }
          return reply;
        });
    assertThat(
            queryRows(
                "SELECT count(*) FROM pruned a JOIN range(100) b ON a.id = b.id WHERE day = '2026-01-02' AND hour < 2 AND a.id > 0"))
        .containsExactly("2");
    proxy.setInterceptor(proxy::forwardRequest);
    // The first request is a sample for the table's size.
    assertThat(partitionCounts).containsExactly(8, 2);
  }

  @Test
  void writeRenewsACacheThatReadsItsTableThroughAView() {
    execute(
        "CREATE DATABASE cached",
        "CREATE TABLE cached.base (a INT) USING parquet",
        "CREATE VIEW cached.total AS SELECT count(*) AS n FROM cached.base");
    assertThat(
            queryRows(
                "CACHE TABLE cached.total; INSERT INTO cached.base VALUES (1); TABLE cached.total"))
        .containsExactly("1");
  }

  @Test
  void sharesViewsAndOrdersJobsThroughThem() {
    execute("CREATE DATABASE views COMMENT 'shared'");
    executeInSpark(
        "USE views",
        "CREATE TABLE base (a INT) USING parquet",
        "CREATE VIEW doubled (x, y) AS SELECT a * 2 AS twice, * FROM base",
        "ALTER TABLE base ADD COLUMNS (b INT)",
        "USE default");
    // The reader is listed first, and only the metastore knows that it depends on the writer.
    assertThat(
            cluster
                .runJobs(
                    "CREATE TABLE views.copied AS SELECT * FROM views.doubled",
                    "INSERT INTO views.base SELECT max(id), 0 FROM range(5000000)")
                .jobs())
        .allMatch(job -> job.state() == JobState.COMMITTED);
    assertBothRead("SELECT * FROM views.copied", "9999998|4999999");
    execute(
        "USE views; CREATE VIEW own AS SELECT 1 AS z",
        "USE views; CREATE OR REPLACE VIEW own AS SELECT y + 1 AS z FROM doubled");
    assertBothRead("SELECT * FROM views.own", "5000000");
    assertThat(queryRows("SELECT * FROM hms.views.own")).containsExactly("5000000");
    assertBothRead("SHOW VIEWS IN views", "views|doubled|false", "views|own|false");
    assertFails("DROP TABLE views.own", "is a view");
    execute("DROP VIEW views.own");
    assertBothRead(
        "SHOW TABLES IN views", "views|base|false", "views|copied|false", "views|doubled|false");
    assertFails("DROP DATABASE views CASCADE", "CASCADE is not supported");
    execute(
        "DROP VIEW views.doubled",
        "DROP TABLE views.base",
        "DROP TABLE views.copied",
        "DROP DATABASE views");
    assertBothRead("SHOW DATABASES LIKE 'views'");
  }

  @Test
  void padsNestedCharsAsSparkDoes() {
    String columns =
        "(s STRUCT<n: INT, C: CHAR(3), d: ARRAY<STRUCT<e: CHAR(2), v: VARCHAR(4)>>>, m MAP<CHAR(3), ARRAY<CHAR(2)>>)";
    executeInSpark(
        "CREATE TABLE nested_chars " + columns + " STORED AS ORC",
        "SET spark.sql.hive.convertMetastoreOrc=false",
        "INSERT INTO nested_chars VALUES (struct(1, 'a', array(struct('b', 'c'), NULL)), map('k', array('l', NULL))), (NULL, NULL)",
        "RESET spark.sql.hive.convertMetastoreOrc",
        "CREATE TABLE nested_source %s USING orc LOCATION '%s/warehouse/nested_chars'"
            .formatted(columns, directory));

    for (String table :
        List.of(
            "nested_chars", "nested_source", "orc.`" + directory + "/warehouse/nested_chars`")) {
      assertBothRead(
          "SELECT nvl(string(s), '-'), nvl(string(m), '-'), int(s.c <=> 'a') FROM " + table,
          "-|-|0",
          "{1, a  , [{b , c}, null]}|{k   -> [l , null]}|0");
      assertBothRead("SELECT s.n FROM " + table + " WHERE s.c = 'a  '", "1");
    }
  }

  /** {@code expected} is the one row that {@code reader}, listed first, must see. */
  private void assertOrdered(String expected, String reader, String... otherJobs) {
    String result = "result_" + Integer.toHexString(reader.hashCode());
    List<String> jobs = new ArrayList<>(List.of("CREATE TABLE " + result + " AS " + reader));
    jobs.addAll(List.of(otherJobs));
    assertThat(cluster.runJobs(jobs.toArray(String[]::new)).jobs())
        .allMatch(job -> job.state() == JobState.COMMITTED);
    assertThat(queryRows("SELECT * FROM " + result)).containsExactly(expected);
  }

  private String formatPathQuery(String path) {
    return "SELECT a FROM parquet.`" + directory.resolve(path) + "`";
  }

  @Test
  void ordersJobsByTheDirectoriesOfManagedTables() {
    String rows = " USING parquet AS SELECT max(id) AS a FROM range(5000000)";
    assertOrdered("4999999", formatPathQuery("warehouse/fresh"), "CREATE TABLE fresh" + rows);
    assertOrdered(
        "4999999", formatPathQuery("warehouse/moved"), "ALTER TABLE fresh RENAME TO moved");
    assertOrdered(
        "4999999",
        formatPathQuery("warehouse/moved") + " WHERE a > 0",
        "DROP TABLE spark_catalog.default.moved");
    assertOrdered(
        "4999999",
        formatPathQuery("warehouse/new_db.db/t"),
        "CREATE DATABASE new_db; CREATE TABLE new_db.t" + rows);
    assertOrdered(
        "4999999",
        formatPathQuery("located/t"),
        "CREATE DATABASE located LOCATION '" + directory + "/located'",
        "CREATE TABLE located.t" + rows);
    assertOrdered(
        "4999999",
        "SELECT a FROM listed_last.t",
        "CREATE TABLE listed_last.t" + rows,
        "CREATE DATABASE listed_last");
  }

  @Test
  void ordersJobsByTheDirectoriesOfPurgedTables() {
    String create =
        "CREATE TABLE %s USING parquet LOCATION '%s' TBLPROPERTIES ('external.table.purge'='true') AS SELECT 0L AS a";
    String rows = " SELECT max(id) AS a FROM range(5000000)";
    for (String path : List.of("purged_elsewhere", "warehouse/purged")) {
      execute(create.formatted("purged", directory.resolve(path)));
      assertOrdered(
          "4999999",
          formatPathQuery(path),
          "ALTER TABLE purged RENAME TO purged_live; INSERT OVERWRITE purged_live" + rows);
      execute("DROP TABLE purged_live");
    }
    execute(create.formatted("recreated", directory.resolve("purged_former")));
    assertOrdered(
        "4999999",
        formatPathQuery("warehouse/recreated"),
        "DROP TABLE recreated; CREATE TABLE recreated USING parquet AS" + rows);
  }

  @Test
  void ordersJobsByTheOwnLocationsOfPartitions() {
    execute(
        "CREATE TABLE spread (a BIGINT, p INT) USING parquet PARTITIONED BY (p)",
        "ALTER TABLE spread ADD PARTITION (p=1) LOCATION '" + directory + "/spread_1'",
        "INSERT INTO spread PARTITION (p=1) VALUES (0)");
    assertOrdered(
        "4999999",
        formatPathQuery("spread_1"),
        "INSERT OVERWRITE spread PARTITION (p=1) SELECT max(id) FROM range(5000000)");
    assertOrdered(
        "5999999",
        "SELECT a FROM spread WHERE p = 1",
        "INSERT OVERWRITE DIRECTORY '"
            + directory
            + "/spread_1' USING parquet SELECT max(id) AS a FROM range(6000000)");
  }

  @ParameterizedTest
  @CsvSource({"inner_alias, warehouse/inner_alias/p=1", "outer_alias, outer_alias"})
  void ordersJobsOfPartitionsThatShareADirectory(String table, String path) {
    String location = " LOCATION '" + directory.resolve(path) + "'";
    execute(
        "CREATE TABLE " + table + " (a BIGINT, p INT) USING parquet PARTITIONED BY (p)",
        "ALTER TABLE " + table + " ADD PARTITION (p=1)" + location + " PARTITION (p=2)" + location,
        "INSERT INTO " + table + " PARTITION (p=1) VALUES (0)");
    for (int written = 1; written <= 2; written++) {
      String writerId =
          cluster.submitJobs(
              List.of(
                  "INSERT OVERWRITE %s PARTITION (p=%d) SELECT max(id %% 2) + %d FROM range(2000000) WHERE sha2(string(id), 256) > '8'"
                      .formatted(table, written, 10 * written)));
      String result = table + "_" + written;
      execute(
          "CREATE TABLE %s AS SELECT a FROM %s WHERE p = %d".formatted(result, table, 3 - written));
      assertThat(cluster.awaitRun(writerId).jobs().getFirst().error()).isNull();
      assertThat(queryRows("TABLE " + result)).containsExactly(written + "1");
    }
  }

  @Test
  void ordersJobsOfPartitionsThatShareAPlainSubdirectory() {
    ordersJobsOfPartitionsThatShareADirectory("plain_alias", "warehouse/plain_alias/shared");
  }

  @Test
  void sharedPlainSubdirectoryOrdersNoOtherPartition() {
    execute(
        "CREATE TABLE monthly (a INT, p INT) USING parquet PARTITIONED BY (p)",
        "ALTER TABLE monthly ADD PARTITION (p=1) LOCATION '%1$s/01' PARTITION (p=2) LOCATION '%1$s/02' PARTITION (p=3) LOCATION '%1$s/02'"
            .formatted(directory.resolve("warehouse/monthly/2024")),
        "INSERT INTO monthly PARTITION (p=1) VALUES (1)",
        "CREATE TABLE carried (a INT) USING parquet");
    assertOrdered(
        "21",
        "SELECT a FROM monthly WHERE p = 3",
        "INSERT OVERWRITE monthly PARTITION (p=2) SELECT a FROM carried",
        "INSERT OVERWRITE carried SELECT a + 20 FROM monthly WHERE p = 1");
  }

  @Test
  void ordersAPartitionThatItsRunAddsToAPlainSubdirectory() {
    String location = " LOCATION '" + directory + "/warehouse/linked/2024/02'";
    execute(
        "CREATE TABLE linked (a BIGINT, p INT) USING parquet PARTITIONED BY (p)",
        "ALTER TABLE linked ADD PARTITION (p=2)" + location,
        "INSERT INTO linked PARTITION (p=2) VALUES (2)");

    String runId =
        cluster.submitJobs(
            List.of(
                "ALTER TABLE linked ADD PARTITION (p=3)" + location,
                "CREATE TABLE linked_input AS SELECT max(id % 2) AS a FROM range(2000000) WHERE sha2(string(id), 256) > '8'",
                "INSERT OVERWRITE linked PARTITION (p=2) SELECT a + 6 FROM linked_input",
                "CREATE TABLE linked_output AS SELECT a FROM linked WHERE p = 3"));

    assertThat(cluster.awaitRun(runId).jobs()).allMatch(job -> job.error() == null);
    assertThat(queryRows("TABLE linked_output")).containsExactly("7");
  }

  @Test
  void ordersAPartitionThatAQueuedJobAddsToAPlainSubdirectory() {
    String location = " LOCATION '" + directory + "/warehouse/queued/2024/02'";
    execute(
        "CREATE TABLE queued (a BIGINT, p INT) USING parquet PARTITIONED BY (p)",
        "ALTER TABLE queued ADD PARTITION (p=2)" + location);
    assertQueuedAdditionIsOrdered("queued", location);
  }

  @Test
  void ordersAPartitionThatAQueuedJobAddsToADefaultDirectory() {
    execute("CREATE TABLE pointed USING parquet PARTITIONED BY (p) AS SELECT 1L AS a, 2 AS p");
    assertQueuedAdditionIsOrdered("pointed", " LOCATION '" + directory + "/warehouse/pointed/p=2'");
  }

  /** {@code location} is the clause with the directory of partition 2. */
  private void assertQueuedAdditionIsOrdered(String table, String location) {
    CompletableFuture<Void> released = new CompletableFuture<>();
    proxy.setInterceptor(
        request -> {
          if (request.header().name.startsWith("add_partitions")) {
            released.join();
          }
          return proxy.forwardRequest(request);
        });
    String runId;
    try {
      var _ =
          cluster.submitJobs(List.of("ALTER TABLE " + table + " ADD PARTITION (p=3)" + location));
      runId = cluster.submitJobs(listFailedWriterAndReader(table, 2, 3));
    } finally {
      released.complete(null);
    }

    assertThat(cluster.awaitRun(runId).jobs())
        .extracting(job -> job.state())
        .containsExactly(JobState.FAILED, JobState.SKIPPED);
  }

  private static List<String> listFailedWriterAndReader(String table, int written, int read) {
    return List.of(
        "INSERT OVERWRITE %s PARTITION (p=%d) SELECT id / 0 FROM range(1)"
            .formatted(table, written),
        "CREATE TABLE %1$s_output AS SELECT a FROM %1$s WHERE p = %2$d".formatted(table, read));
  }

  @ParameterizedTest
  @CsvSource({
    "latest, 2, 3, $warehouse/latest/p=2",
    "latest_written, 3, 2, $warehouse/latest_written/p=2",
    "latest_relative, 2, 3, p=2"
  })
  void ordersAPartitionThatItsRunAddsToADefaultDirectory(
      String table, int written, int read, String location) {
    execute(
        "CREATE TABLE " + table + " USING parquet PARTITIONED BY (p) AS SELECT 1L AS a, 2 AS p");
    assertAdditionIsOrdered(
        table,
        "(p=3) LOCATION '" + location.replace("$warehouse", directory + "/warehouse") + "'",
        written,
        read);
  }

  @Test
  void additionOfAnotherPartitionKeepsTheOrderInASharedDirectory() {
    execute(
        "CREATE TABLE extended USING parquet PARTITIONED BY (p) AS SELECT 1L AS a, 2 AS p",
        "ALTER TABLE extended ADD PARTITION (p=3) LOCATION '%s/warehouse/extended/p=2'"
            .formatted(directory));
    assertAdditionIsOrdered("extended", "(p=4) LOCATION '" + directory + "/extended_4'", 2, 3);
  }

  /** The overwrite would delete the directory of partition 2, so its failure skips that insert. */
  @ParameterizedTest
  @CsvSource({
    "root_existing, '', 2",
    "root_added, '', 1",
    "root_created, '', 0",
    "parent_existing, /inner, 2",
    "parent_added, /inner, 1",
    "parent_created, /inner, 0"
  })
  void overwriteOfAPartitionThatContainsItsTableOrdersAllPartitions(
      String table, String tableSuffix, int earlierStatementCount) {
    List<String> statements =
        List.of(
            "CREATE TABLE %s (a BIGINT, p INT) USING parquet PARTITIONED BY (p) LOCATION '%s'"
                .formatted(table, directory.resolve(table + tableSuffix)),
            "ALTER TABLE %s ADD PARTITION (p=1) LOCATION '%s'"
                .formatted(table, directory.resolve(table)),
            "INSERT OVERWRITE " + table + " PARTITION (p=1) SELECT id / 0 FROM range(1)",
            "INSERT INTO " + table + " PARTITION (p=2) VALUES (2)");
    statements.subList(0, earlierStatementCount).forEach(statement -> execute(statement));

    String runId = cluster.submitJobs(statements.subList(earlierStatementCount, statements.size()));

    assertThat(cluster.awaitRun(runId).jobs())
        .extracting(job -> job.state())
        .endsWith(JobState.FAILED, JobState.SKIPPED);
  }

  /** The overwrite waits for its input, so the later insert commits first unless it is ordered. */
  @Test
  @ExpectedToFail(
      value = "The directory that a queued job gives an existing table is not known as its own",
      withExceptions = AssertionError.class)
  void overwriteAtTheLocationThatAQueuedJobGivesItsTableKeepsALaterInsert() {
    String columns = " (a BIGINT, p INT) USING parquet PARTITIONED BY (p)";
    String location = " LOCATION '" + directory.resolve("requeued_second") + "'";
    CompletableFuture<Void> dropReleased = new CompletableFuture<>();
    CompletableFuture<Void> inputReleased = new CompletableFuture<>();
    try {
      execute(
          "CREATE TABLE requeued%s LOCATION '%s'"
              .formatted(columns, directory.resolve("requeued_first")),
          "CREATE TABLE delayed_input" + columns);
      proxy.setInterceptor(
          request -> {
            if (MetastoreFaultFixture.UPDATE.matcher(request.header().name).matches()) {
              boolean isInput = new String(request.bytes(), UTF_8).contains("delayed_input");
              (isInput ? inputReleased : dropReleased).join();
            }
            return proxy.forwardRequest(request);
          });
      var _ =
          cluster.submitJobs(
              List.of(
                  "DROP TABLE requeued",
                  "CREATE TABLE requeued" + columns + location,
                  "INSERT INTO delayed_input VALUES (1, 1)"));
      String runId =
          cluster.submitJobs(
              List.of(
                  "ALTER TABLE requeued ADD PARTITION (p=1)" + location,
                  "INSERT OVERWRITE requeued PARTITION (p=1) SELECT a FROM delayed_input",
                  "INSERT INTO requeued PARTITION (p=2) VALUES (2)"));
      dropReleased.complete(null);
      TestCluster.waitUntil(
          "the partition exists, and the insert has committed or waits for the overwrite",
          () -> {
            List<JobStatus> jobs = cluster.getClient().getRun(runId, 10).jobs();
            return jobs.getFirst().state() == JobState.COMMITTED
                && (jobs.getLast().state() == JobState.COMMITTED
                    || String.valueOf(jobs.getLast().waitReason()).startsWith("Waiting for job"));
          });
      inputReleased.complete(null);
      List<JobStatus> jobs = cluster.awaitRun(runId).jobs();

      assertThat(queryRows("SELECT a FROM requeued WHERE p = 2"))
          .as("partition 2 after jobs in %s", jobs.stream().map(JobStatus::state).toList())
          .containsExactly("2");
    } finally {
      dropReleased.complete(null);
      inputReleased.complete(null);
      proxy.setInterceptor(proxy::forwardRequest);
      execute("DROP TABLE IF EXISTS requeued", "DROP TABLE IF EXISTS delayed_input");
    }
  }

  /** The second run finds the partitions in the metastore too. */
  @ParameterizedTest
  @CsvSource({
    "own_default, warehouse/own_default/day=",
    "own_plain, warehouse/own_plain/",
    "own_outside, own_outside/"
  })
  void backfillThatAddsItsPartitionsHasIndependentDays(String table, String prefix) {
    execute("CREATE TABLE " + table + " (a BIGINT, day STRING) USING parquet PARTITIONED BY (day)");
    String partition = " PARTITION (day='2026-01-0%1$d')";
    String addition = partition + " LOCATION '" + directory + "/" + prefix + "2026-01-0%1$d'";
    String insert =
        "INSERT OVERWRITE " + table + partition + " SELECT 1 / (id + %2$d) FROM range(1)";
    List<String> jobs =
        List.of(
            "ALTER TABLE "
                + table
                + " ADD IF NOT EXISTS"
                + addition.formatted(1)
                + addition.formatted(2),
            insert.formatted(1, 0),
            insert.formatted(2, 1),
            "INSERT OVERWRITE DIRECTORY '%s/%s_output' USING parquet SELECT a FROM %2$s WHERE day = '2026-01-02'"
                .formatted(directory, table));

    for (int runIndex = 0; runIndex < 2; runIndex++) {
      assertThat(cluster.awaitRun(cluster.submitJobs(jobs)).jobs())
          .extracting(job -> job.state())
          .containsExactly(
              JobState.COMMITTED, JobState.FAILED, JobState.COMMITTED, JobState.COMMITTED);
    }
  }

  private void assertAdditionIsOrdered(String table, String partition, int written, int read) {
    List<String> jobs = new ArrayList<>(listFailedWriterAndReader(table, written, read));
    jobs.addFirst("ALTER TABLE " + table + " ADD PARTITION " + partition);

    assertThat(cluster.awaitRun(cluster.submitJobs(jobs)).jobs())
        .extracting(job -> job.state())
        .containsExactly(JobState.COMMITTED, JobState.FAILED, JobState.SKIPPED);
  }

  @Test
  void dropOfAManagedTableFollowsTheReadersOfItsPartitions() {
    execute(
        "CREATE TABLE owning (a INT, p INT) USING parquet PARTITIONED BY (p)",
        "INSERT INTO owning VALUES (1, 2)",
        "CREATE TABLE borrowing (a INT, p INT) USING parquet PARTITIONED BY (p)",
        "ALTER TABLE borrowing ADD PARTITION (p=2) LOCATION '%s/warehouse/owning/p=2'"
            .formatted(directory),
        "CREATE TABLE owning_too (a INT, p INT) USING parquet PARTITIONED BY (p)",
        "ALTER TABLE owning_too ADD PARTITION (p=1) LOCATION '" + directory + "/owned_too'",
        "INSERT INTO owning_too PARTITION (p=1) VALUES (100)");
    assertOrdered("1", "SELECT sum(a) AS a FROM borrowing", "DROP TABLE owning");
    assertOrdered(
        "100",
        formatPathQuery("owned_too") + ", delaying",
        "DROP TABLE owning_too",
        "CREATE TABLE delaying AS SELECT max(sha2(string(id), 256)) AS hash FROM range(2000000)");
  }

  @Test
  void dropFollowsTheReadersOfAPartitionThatItsRunAdds() {
    String location = " LOCATION '" + directory + "/delivery'";
    execute(
        "CREATE TABLE delivery USING parquet" + location + " AS SELECT 7 AS a",
        "CREATE TABLE adopting (a INT, p INT) USING parquet PARTITIONED BY (p)");

    String runId =
        cluster.submitJobs(
            List.of(
                "ALTER TABLE adopting ADD PARTITION (p=1)" + location,
                "CREATE TABLE late AS SELECT max(sha2(string(id), 256)) AS hash FROM range(2000000)",
                "CREATE TABLE delivered AS SELECT a FROM delivery, late",
                "DROP TABLE adopting"));

    assertThat(cluster.awaitRun(runId).jobs()).allMatch(job -> job.error() == null);
    assertThat(queryRows("TABLE delivered")).containsExactly("7");
  }

  @Test
  void dropDeletesNoPartitionOutsideTheAllowedPaths(@TempDir Path outside) throws IOException {
    Path file = Files.writeString(outside.resolve("rows"), "1");
    execute(
        "CREATE TABLE reaching (a INT, p INT) USING csv PARTITIONED BY (p)",
        "INSERT INTO reaching VALUES (1, 1)");
    callMetastore(
        client -> {
          var partition =
              client.getPartitionsByNames("default", "reaching", List.of("p=1")).getFirst();
          partition.setValues(List.of("2"));
          partition.getSd().setLocation("file:" + outside);
          return client.addPartitions(List.of(partition));
        });

    assertFails("DROP TABLE reaching", outside.toString());

    assertThat(file).exists();
  }

  @Test
  void ordersJobsOfTablesThatShareADirectory() {
    String partitions =
        IntStream.range(100, 400)
            .mapToObj(
                day -> " PARTITION (p=%d) LOCATION '%s/days/%d'".formatted(day, directory, day))
            .collect(Collectors.joining());
    execute(
        "CREATE TABLE first_day (a BIGINT) USING parquet LOCATION '" + directory + "/days/100'",
        "CREATE TABLE all_days (a BIGINT, p INT) USING parquet PARTITIONED BY (p)",
        "ALTER TABLE all_days ADD" + partitions,
        "INSERT INTO first_day VALUES (0)");
    List<String> requestNames = new CopyOnWriteArrayList<>();
    proxy.setInterceptor(
        request -> {
          requestNames.add(request.header().name);
          return proxy.forwardRequest(request);
        });
    // Each reader fails before it plans its scan, so only the submission lists partitions.
    cluster.runJobs(
        IntStream.range(100, 120)
            .mapToObj(day -> "SELECT * FROM missing, all_days WHERE all_days.p = " + day)
            .toArray(String[]::new));
    proxy.setInterceptor(proxy::forwardRequest);
    assertThat(requestNames).containsOnlyOnce("get_partition_names", "get_partitions_by_names");
    assertOrdered(
        "4999999",
        "SELECT max(a) AS a FROM all_days",
        "INSERT OVERWRITE first_day SELECT max(id) FROM range(5000000)");
    assertOrdered(
        "5999999",
        "SELECT a FROM first_day",
        "INSERT OVERWRITE all_days PARTITION (p=100) SELECT max(id) FROM range(6000000)");
  }

  @Test
  void ordersStatementsAndRunsByASharedDirectory() {
    String partitions =
        IntStream.range(100, 200)
            .mapToObj(
                hour -> " PARTITION (p=%d) LOCATION '%s/hours/%d'".formatted(hour, directory, hour))
            .collect(Collectors.joining());
    execute(
        "CREATE TABLE first_hour (a BIGINT) USING parquet LOCATION '" + directory + "/hours/100'",
        "CREATE TABLE all_hours (a BIGINT, p INT) USING parquet PARTITIONED BY (p)",
        "ALTER TABLE all_hours ADD" + partitions,
        "INSERT INTO first_hour VALUES (0)");
    // The writer is slow, so an unordered reader sees the previous value.
    String slowWriter =
        "INSERT OVERWRITE first_hour SELECT max(id % 2) + ? FROM range(2000000) WHERE"
            + " sha2(string(id), 256) > '8'";
    cluster.submitJobs(List.of(slowWriter.replace("?", "10")));
    execute("CREATE TABLE one_hour AS SELECT a FROM all_hours WHERE p = 100");
    assertThat(queryRows("SELECT a FROM one_hour")).containsExactly("11");
    cluster.submitJobs(List.of(slowWriter.replace("?", "20")));
    execute("CREATE TABLE every_hour AS SELECT a FROM all_hours");
    assertThat(queryRows("SELECT a FROM every_hour")).containsExactly("21");
    cluster.submitJobs(List.of(slowWriter.replace("?", "30")));
    assertOrdered("31", "SELECT a FROM all_hours");
    cluster.submitJobs(List.of(slowWriter.replace("?", "40")));
    execute("INSERT INTO all_hours PARTITION (p=100) VALUES (1)");
    assertThat(queryRows("SELECT sum(a) FROM first_hour")).containsExactly("42");
  }

  @Test
  void ordersJobsByTheActualLocationOfADatabase() {
    String rows = " USING parquet AS SELECT max(id) AS a FROM range(5000000)";
    execute(
        "CREATE DATABASE kept LOCATION '" + directory + "/kept'",
        "CREATE DATABASE recreated LOCATION '" + directory + "/recreated'");
    assertOrdered(
        "4999999",
        formatPathQuery("kept/t"),
        "CREATE DATABASE IF NOT EXISTS kept LOCATION '%s/unused'; CREATE TABLE kept.t%s"
            .formatted(directory, rows));
    assertOrdered(
        "4999999",
        formatPathQuery("warehouse/recreated.db/t"),
        "DROP DATABASE recreated; CREATE DATABASE recreated; CREATE TABLE recreated.t" + rows);
  }

  @Test
  void keepsTheFilesThatSparkKeeps() {
    execute(
        "CREATE TABLE emptied USING parquet PARTITIONED BY (p) AS SELECT 1 AS a, 1 AS p",
        "INSERT OVERWRITE DIRECTORY '"
            + directory
            + "/warehouse/emptied/p=2' USING parquet SELECT 2 AS a",
        "TRUNCATE TABLE emptied",
        "MSCK REPAIR TABLE emptied");
    assertBothRead("SELECT * FROM emptied", "2|2");
    executeInSpark(
        "CREATE TABLE purged (a INT, p INT) USING parquet PARTITIONED BY (p) LOCATION '"
            + directory
            + "/purged' TBLPROPERTIES ('external.table.purge'='true')");
    execute(
        "INSERT INTO purged VALUES (1, 1)",
        "ALTER TABLE purged DROP PARTITION (p=1)",
        "MSCK REPAIR TABLE purged");
    assertFails("TRUNCATE TABLE purged", "which is external");
    assertBothRead("SELECT * FROM purged", "1|1");
  }

  @Test
  void doesNotRestoreTheRowsOfADroppedPartition() {
    execute(
        "CREATE TABLE reloaded (a INT) PARTITIONED BY (p INT) STORED AS TEXTFILE LOCATION '"
            + directory
            + "/reloaded'",
        "INSERT INTO reloaded VALUES (1, 1)",
        "ALTER TABLE reloaded DROP PARTITION (p=1)");
    assertFails("INSERT INTO reloaded VALUES (2, 1)", "is not registered");
    execute("INSERT OVERWRITE reloaded VALUES (3, 1)", "INSERT INTO reloaded VALUES (4, 1)");
    assertBothRead("SELECT * FROM reloaded", "3|1", "4|1");
  }

  @Test
  void overwritesEverySpellingOfAPartitionValue() {
    execute(
        "CREATE TABLE padded (a INT) PARTITIONED BY (hour INT) STORED AS TEXTFILE",
        "INSERT OVERWRITE DIRECTORY '"
            + directory
            + "/warehouse/padded/hour=05' STORED AS TEXTFILE SELECT 1",
        "MSCK REPAIR TABLE padded",
        "INSERT INTO padded VALUES (2, 6)",
        "INSERT OVERWRITE padded PARTITION (hour=5) VALUES (3)");
    assertBothRead("SELECT * FROM padded", "2|6", "3|5");
  }

  @Test
  void startsWithoutWaitingForTheMetastore() {
    List<String> requestNames = new CopyOnWriteArrayList<>();
    proxy.setInterceptor(
        request -> {
          requestNames.add(request.header().name);
          return proxy.forwardRequest(request);
        });
    cluster.runCommand("cluster", "restart-node", "coordinator-1");
    proxy.setInterceptor(proxy::forwardRequest);
    assertThat(requestNames).doesNotContain("get_database");
  }

  @Test
  void sharesIcebergTables() {
    executeInSpark("CREATE TABLE ice.default.ice_s (a INT) USING iceberg");
    execute("CREATE TABLE ice_w (a INT) USING iceberg");
    for (String table : List.of("default.ice_s", "default.ice_w")) {
      execute("INSERT INTO " + table + " VALUES (1), (2)");
      executeInSpark("INSERT INTO ice." + table + " VALUES (3)");
      execute("DELETE FROM hms." + table + " WHERE a = 2");
      assertThat(querySpark("SELECT * FROM ice." + table)).containsExactly("1", "3");
      assertThat(queryRows("SELECT * FROM " + table)).containsExactly("1", "3");
      execute("DROP TABLE " + table);
    }
  }

  @Test
  void renamesAndDropsManagedTables() throws IOException {
    execute(
        "CREATE TABLE old_name PARTITIONED BY (p) AS SELECT 1 AS a, 2 AS p",
        "ALTER TABLE old_name RENAME TO new_name",
        "INSERT INTO new_name VALUES (3, 2)");
    assertBothRead("SELECT * FROM new_name", "1|2", "3|2");
    assertFails("CREATE OR REPLACE TABLE new_name AS SELECT 1 AS a", "only an Iceberg table");
    execute("DROP TABLE new_name");
    assertThat(directory.resolve("warehouse"))
        .isDirectoryNotContaining("regex:.*/(old_name|new_name|willow_dropped.*)");
    Files.writeString(
        Files.createDirectory(directory.resolve("warehouse/new_name")).resolve("foreign.csv"), "1");
    assertFails("CREATE TABLE new_name (a INT)", "is not empty");
    assertFails("CREATE EXTERNAL TABLE kept (a INT)", "needs a LOCATION");
    assertFails("CREATE TABLE absent.t (a INT)", "Database absent does not exist");
  }

  @Test
  @ExpectedToFail("The metastore refuses to move a table to a directory that exists")
  void renameReplacesOnlyTheDirectoryOfASupersededTask() throws IOException {
    execute("CREATE TABLE swap_source AS SELECT 1 AS a");
    Path target = directory.resolve("warehouse/swap_target");
    Path stagedFile =
        Files.createFile(Files.createDirectories(target.resolve(".willow/staged/id")).resolve("a"));
    String rename = "ALTER TABLE swap_source RENAME TO swap_target";
    for (String path : List.of("_foreign", ".willow/log")) {
      Files.createDirectory(target.resolve(path));
      assertFails(rename, "already exists");
      assertThat(stagedFile).exists();
      Files.delete(target.resolve(path));
    }

    try {
      execute(rename);

      assertBothRead("SELECT * FROM swap_target", "1");
    } finally {
      execute("DROP TABLE IF EXISTS swap_source");
      execute("DROP TABLE IF EXISTS swap_target");
    }
  }

  @Test
  void refusesWhatItWouldMisreadOrCorrupt() {
    executeInSpark(
        "CREATE TABLE bucketed USING parquet CLUSTERED BY (a) INTO 2 BUCKETS AS SELECT 1 AS a",
        "CREATE TABLE sequences (a INT) STORED AS SEQUENCEFILE",
        "CREATE TABLE acid (a INT) CLUSTERED BY (a) INTO 2 BUCKETS STORED AS ORC TBLPROPERTIES ('transactional'='true')");
    assertBothRead("SELECT * FROM bucketed", "1");
    assertFails("INSERT INTO bucketed VALUES (2)", "it is bucketed");
    assertFails("CREATE TABLE buckets (a INT) CLUSTERED BY (a) INTO 2 BUCKETS", "CLUSTERED BY");
    assertFails("SELECT * FROM acid", "is transactional");
    assertFails("SELECT * FROM sequences", "SequenceFileInputFormat");
    execute("DROP TABLE sequences");
  }

  @Test
  void refusesWritesToNestedCharAndVarchar() {
    executeInSpark(
        "CREATE TABLE nested_lengths (tags ARRAY<VARCHAR(2)>) STORED AS AVRO",
        "INSERT INTO nested_lengths VALUES (array('a'))");
    assertFails("INSERT INTO nested_lengths VALUES (array('b'))", "array<varchar(2)>");
    assertBothRead("SELECT tags[0] FROM nested_lengths", "a");
  }

  @Test
  void removesStatisticsThatAWriteMakesWrong() {
    executeInSpark(
        "CREATE TABLE analyzed USING parquet AS SELECT 1 AS a",
        "ANALYZE TABLE analyzed COMPUTE STATISTICS FOR ALL COLUMNS");
    execute("INSERT INTO analyzed SELECT a + 1 FROM analyzed");
    assertThat(
            callMetastore(client -> client.getTable("default", "analyzed"))
                .getParameters()
                .keySet())
        .noneMatch(key -> key.contains("statistics") || key.equals("totalSize"));
    assertBothRead("SELECT * FROM analyzed", "1", "2");
  }

  @Test
  void commitsConcurrentJobsOfOneTable() {
    executeInSpark(
        "CREATE TABLE parallel STORED AS ORC PARTITIONED BY (p) AS SELECT 0 AS a, 0 AS p",
        "ANALYZE TABLE parallel COMPUTE STATISTICS");
    List<String> runIds =
        IntStream.rangeClosed(1, 8)
            .mapToObj(
                index ->
                    cluster.submitJobs(
                        List.of(
                            "INSERT OVERWRITE parallel PARTITION (p=%1$d) VALUES (%1$d)"
                                .formatted(index))))
            .toList();
    runIds.forEach(
        id ->
            assertThat(cluster.awaitRun(id).jobs())
                .allSatisfy(
                    job -> assertThat(job.state()).as(job.error()).isEqualTo(JobState.COMMITTED)));
    assertBothRead("SELECT count(*), sum(a) FROM parallel", "9|36");
  }

  @Test
  void checksAndRunsAScript() throws IOException {
    execute("CREATE TABLE script_input PARTITIONED BY (p) AS SELECT id, id % 2 AS p FROM range(4)");
    Path script =
        Files.writeString(
            directory.resolve("script.sql"),
            """
        CREATE DATABASE IF NOT EXISTS scripts;
        USE scripts;
        CREATE TABLE odd LIKE default.script_input;
        CREATE TABLE even (id BIGINT) STORED AS ORC TBLPROPERTIES ('orc.compress'='ZLIB');
        CACHE TABLE cached AS SELECT * FROM default.script_input;
        CREATE TEMPORARY VIEW input AS SELECT * FROM cached;
        FROM input
        INSERT OVERWRITE TABLE odd PARTITION (p=1) SELECT id WHERE p = 1
        INSERT INTO even SELECT id WHERE p = 0;
        TRUNCATE TABLE default.script_input;
            CREATE VIEW all_ids AS SELECT id FROM odd UNION ALL SELECT id FROM even;
        """);
    assertThat(cluster.tryCommand("check", script))
        .satisfies(result -> assertThat(result.exitCode()).as(result.output()).isZero());
    assertBothRead("SHOW DATABASES LIKE 'scripts'");
    cluster.runCommand("run", script);
    assertBothRead("SELECT * FROM scripts.all_ids", "0", "1", "2", "3");
    assertBothRead("SHOW PARTITIONS scripts.odd PARTITION (p=1)", "p=1");
    assertThat(querySpark("SHOW TBLPROPERTIES scripts.even")).contains("orc.compress|ZLIB");
    Path exported = cluster.exportTable("scripts.all_ids");
    cluster.runCommand("table", "import", "scripts.imported", exported);
    assertBothRead("SELECT count(*) FROM scripts.imported", "4");
  }

  @Test
  void readsTheDefaultOfAColumnThatSparkHasAdded() {
    executeInSpark(
        "CREATE TABLE defaults USING parquet AS SELECT 1 AS a",
        "ALTER TABLE defaults ADD COLUMNS (b STRING DEFAULT 'x', c INT DEFAULT NULL, d BIGINT DEFAULT -7)");
    assertBothRead("SELECT * FROM defaults", "1|x|null|-7");
  }

  @Test
  void keepsAttachedTablesInItsOwnCatalog() throws IOException {
    cluster.attachTable(
        "attached", Files.writeString(directory.resolve("attached.csv"), "a,b\n1,2\n"));
    execute("CREATE TABLE from_attached AS SELECT * FROM attached");
    assertBothRead("SELECT * FROM from_attached", "1|2");
    assertThat(querySpark("SHOW TABLES LIKE 'attached'")).isEmpty();
  }
}
