package io.willow.tests.hive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.trino.hive.thrift.metastore.GetTableRequest;
import io.trino.hive.thrift.metastore.Partition;
import io.trino.hive.thrift.metastore.Table;
import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.QueryRequest;
import io.willow.tests.TestCluster;
import io.willow.tests.hive.MetastoreProxy.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * The ownership of files, and requests that arrive late, which depend on the metastore's release.
 */
abstract class MetastoreReleaseFixture extends MetastoreFixture {
  static final String UNSET = " UNSET TBLPROPERTIES ('willow.pending-request')";
  static final String PARTITIONED = " (a INT, p INT) USING parquet PARTITIONED BY (p)";

  @Override
  Map<String, String> getMetastoreSettings() {
    return Map.of(
        "hive.metastore.partition.name.whitelist.pattern", "[a-z0-9]*",
        "hive.metastore.disallow.incompatible.col.type.changes", "false");
  }

  @AfterEach
  void removeInterceptor() {
    proxy.setInterceptor(proxy::forwardRequest);
  }

  /** Lets {@code handler} answer the next request whose method starts with {@code prefix}. */
  void interceptNext(String prefix, UnaryOperator<Message> handler) {
    AtomicBoolean hasArrived = new AtomicBoolean();
    proxy.setInterceptor(
        request ->
            request.header().name.startsWith(prefix)
                    && !isProbe(request)
                    && !hasArrived.getAndSet(true)
                ? handler.apply(request)
                : proxy.forwardRequest(request));
  }

  /** Such a request only finds out whether the metastore checks conditions. */
  private static boolean isProbe(Message request) {
    return new String(request.bytes(), UTF_8).contains("willow_absent_");
  }

  /** Closes the connection of the next such request, and returns it for a later delivery. */
  CompletableFuture<Message> delayNext(String prefix) {
    CompletableFuture<Message> delayed = new CompletableFuture<>();
    interceptNext(
        prefix,
        request -> {
          delayed.complete(request);
          return null;
        });
    return delayed;
  }

  /** Like Hive's client, this lets the metastore set the time of the change. */
  void alterEntry(String name, Consumer<Table> change) {
    callMetastore(
        client -> {
          Table table = getTable(name);
          table.getParameters().remove("transient_lastDdlTime");
          change.accept(table);
          client.alterTable("default", name, table);
          return table;
        });
  }

  Table getTable(String name) {
    return callMetastore(
        client -> client.getTableReq(new GetTableRequest("default", name)).getTable());
  }

  private void writeFile(String path, String text) throws IOException {
    Path file = directory.resolve(path);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
  }

  private String describeType(String table) {
    return queryRows("DESCRIBE EXTENDED " + table).stream()
        .filter(row -> row.startsWith("Type|"))
        .findFirst()
        .orElseThrow()
        .split("\\|", -1)[1];
  }

  @Test
  void deletesAndMovesTheFilesOfAManagedTable() {
    execute(
        "CREATE TABLE managed" + PARTITIONED,
        "INSERT INTO managed VALUES (1, 1), (2, 2)",
        "ALTER TABLE managed DROP PARTITION (p=1)",
        "INSERT INTO managed VALUES (3, 1)",
        "ALTER TABLE managed RENAME TO still_managed",
        "TRUNCATE TABLE still_managed PARTITION (p=2)");
    assertThat(queryRows("SELECT * FROM still_managed")).containsExactly("3|1");
    assertThat(describeType("still_managed")).isEqualTo("MANAGED");
    assertThat(queryRows("SHOW CREATE TABLE still_managed").getFirst()).doesNotContain("LOCATION");
    execute("DROP TABLE still_managed");
    assertThat(directory.resolve("warehouse"))
        .isDirectoryNotContaining("regex:.*/(managed|still_managed|willow_dropped.*)");
  }

  @Test
  void keepsTheFilesOfATableThatWasMadeExternal() {
    execute("CREATE TABLE released" + PARTITIONED, "INSERT INTO released VALUES (1, 1), (2, 2)");
    alterEntry(
        "released",
        table -> {
          table.putToParameters("EXTERNAL", "true");
          table.putToParameters("external.table.purge", "false");
        });
    assertThat(describeType("released")).isEqualTo("EXTERNAL");
    assertFails("TRUNCATE TABLE released", "which is external");
    execute(
        "ALTER TABLE released DROP PARTITION (p=1)", "ALTER TABLE released RENAME TO still_there");
    assertThat(queryRows("SELECT * FROM still_there")).containsExactly("2|2");
    execute("DROP TABLE still_there");
    assertThat(queryRows("SELECT * FROM parquet.`" + directory + "/warehouse/released`"))
        .containsExactly("1|1", "2|2");
  }

  @Test
  void keepsTheFilesAtALocationDespiteCopiedProperties() throws IOException {
    writeFile("archive/data", "1\n");
    String location = " LOCATION '" + directory + "/archive'";
    execute(
        "CREATE TABLE model (a INT) USING csv",
        "CREATE TABLE liked LIKE model" + location,
        "DROP TABLE liked",
        "CREATE TABLE copied (a INT) USING csv" + location);
    // As an earlier release of Willow has copied them from a managed table.
    alterEntry(
        "copied",
        table -> {
          table.putToParameters("TRANSLATED_TO_EXTERNAL", "TRUE");
          table.putToParameters("external.table.purge", "TRUE");
        });
    execute("DROP TABLE copied");
    assertThat(directory.resolve("archive/data")).exists();
  }

  @Test
  void purgesAnExternalTableOnlyIfTheMetastoreDoes() throws IOException {
    writeFile("purged/data", "1\n");
    execute(
        "CREATE TABLE purged (a INT) USING csv LOCATION '%s/purged' TBLPROPERTIES ('external.table.purge'='true')"
            .formatted(directory),
        "DROP TABLE purged");
    assertThat(Files.exists(directory.resolve("purged/data"))).isEqualTo(getRelease() < 4);
  }

  @Test
  void appendToSeveralPartitionsDoesNotWaitForTheEndOfAReader() throws IOException {
    execute("CREATE TABLE streamed" + PARTITIONED, "INSERT INTO streamed VALUES (1, 1)");
    String sql = "SELECT a, sha2(string(id), 512) FROM streamed, range(500000)";
    try (var _ = cluster.getClient().executeQuery(new QueryRequest("open", sql, Map.of()))) {
      execute("INSERT INTO streamed VALUES (2, 1), (3, 2)");
      assertThat(cluster.getClient().listJobs(10)).anyMatch(job -> job.state() == JobState.RUNNING);
    }
    assertThat(queryRows("SELECT a FROM streamed")).containsExactly("1", "2", "3");
  }

  @Test
  void selectsPartitionsByValueAndRefusesAnAmbiguousDeletion() throws IOException {
    execute("CREATE TABLE padded (a INT) PARTITIONED BY (hour INT) STORED AS TEXTFILE");
    writeFile("warehouse/padded/hour=05/data", "1\n");
    writeFile("warehouse/padded/hour=5/data", "2\n");
    execute("MSCK REPAIR TABLE padded");
    for (String statement :
        List.of(
            "ALTER TABLE padded DROP PARTITION (hour=5)",
            "TRUNCATE TABLE padded PARTITION (hour=5)",
            "INSERT OVERWRITE padded PARTITION (hour=5) VALUES (3)",
            "INSERT OVERWRITE padded VALUES (3, 5)")) {
      assertFails(statement, "hour=05 and hour=5 with the same value");
    }
    assertThat(queryRows("SELECT a FROM padded WHERE hour = 5")).containsExactly("1", "2");
    execute("ALTER TABLE padded DROP PARTITION (hour>=5, hour<=5)");
    assertThat(queryRows("SHOW PARTITIONS padded")).isEmpty();
  }

  @Test
  void overwriteDeletesAnotherSpellingOnlyIfItIsRegistered() throws IOException {
    execute("CREATE TABLE spelled (a INT, hour INT) USING csv PARTITIONED BY (hour)");
    writeFile("warehouse/spelled/hour=06/data", "1\n");
    execute("MSCK REPAIR TABLE spelled");
    writeFile("warehouse/spelled/hour=05/data", "2\n");
    writeFile("warehouse/spelled/hour=5/data", "3\n");

    execute(
        "INSERT OVERWRITE spelled PARTITION (hour=5) VALUES (4)",
        "SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT OVERWRITE spelled VALUES (5, 5), (6, 6)");

    assertThat(queryRows("TABLE spelled")).containsExactly("5|5", "6|6");
    assertThat(directory.resolve("warehouse/spelled/hour=05/data")).exists();
    assertThat(directory.resolve("warehouse/spelled/hour=06/data")).doesNotExist();
  }

  @Test
  void deletesAPartitionWhoseLocationHasAnotherSpelling() throws IOException {
    execute("CREATE TABLE aliased" + PARTITIONED, "INSERT INTO aliased VALUES (1, 1)");
    Path link = Files.createSymbolicLink(directory.resolve("link"), directory.resolve("warehouse"));
    callMetastore(
        client -> {
          Partition partition = client.getPartition("default", "aliased", List.of("1"));
          partition.getSd().setLocation("file:" + link + "/aliased/p=1");
          client.alterPartition("default", "aliased", partition);
          return partition;
        });
    execute("ALTER TABLE aliased DROP PARTITION (p=1)", "INSERT INTO aliased VALUES (2, 1)");
    assertThat(queryRows("SELECT * FROM aliased")).containsExactly("2|1");
  }

  @Test
  void replacesATableByOneWithTheSameDefinition() {
    String replace = "CREATE OR REPLACE TABLE nightly USING parquet PARTITIONED BY (p) AS SELECT ";
    execute(replace + "1 AS a, 1 AS p", replace + "2 AS a, 2 AS p");
    assertFails(replace + "'3' AS a, 3 AS p", "another definition");
    assertThat(queryRows("SELECT * FROM nightly")).containsExactly("2|2");
    assertThat(queryRows("SHOW PARTITIONS nightly")).containsExactly("p=2");
  }

  @Test
  void refusesAValueOutsideTheWhitelistBeforeTheCommit() {
    execute("CREATE TABLE listed (a INT, p STRING) USING parquet PARTITIONED BY (p)");
    assertFails("INSERT INTO listed VALUES (1, 'a'), (2, 'A 1')", "whitelist pattern");
    assertFails("ALTER TABLE listed ADD PARTITION (p='A 1')", "whitelist pattern");
    execute("MSCK REPAIR TABLE listed");
    assertThat(queryRows("SELECT * FROM listed")).isEmpty();
  }

  @Test
  void failsAScanOfATableThatAnotherProgramRenames() {
    execute("CREATE TABLE target USING parquet AS SELECT 0 AS a, 0 AS p");
    for (String clause : List.of("", " PARTITIONED BY (p)")) {
      String name = "source_" + clause.length();
      execute("CREATE TABLE " + name + " USING parquet" + clause + " AS SELECT 1 AS a, 1 AS p");
      AtomicBoolean isRenamed = new AtomicBoolean();
      proxy.setInterceptor(
          request -> {
            Message reply = proxy.forwardRequest(request);
            if (request.header().name.equals("get_table_req")
                && new String(request.bytes(), UTF_8).contains(name)
                && !isRenamed.getAndSet(true)) {
              alterEntry(name, table -> table.setTableName(name + "_renamed"));
            }
            return reply;
          });
      assertFails("INSERT OVERWRITE target SELECT * FROM " + name, name);
      assertThat(queryRows("SELECT * FROM target")).containsExactly("0|0");
    }
  }

  @Test
  void delayedAlterationUndoesNoLaterCommit() {
    execute("CREATE TABLE altered (a INT) USING parquet");
    CompletableFuture<Message> delayed = delayNext("alter_table");
    JobStatus job = cluster.runJobs("ALTER TABLE altered ADD COLUMNS (b INT)").jobs().getFirst();
    String later = "ALTER TABLE altered ADD COLUMNS (c INT)";
    if (getRelease() == 3) {
      assertThat(job.error()).contains("may still apply it");
      assertFails(later, "unanswered request for table default.altered");
      proxy.forwardRequest(delayed.join());
      execute(later);
    } else {
      assertThat(job.state()).as(job.error()).isEqualTo(JobState.COMMITTED);
      execute(later);
      proxy.forwardRequest(delayed.join());
    }
    assertThat(queryRows("SHOW COLUMNS IN altered")).containsExactly("a", "b", "c");
  }

  @Test
  void delayedDropOfAPartitionHidesNoLaterCommit() {
    execute(
        "CREATE TABLE reused" + PARTITIONED + " LOCATION '" + directory + "/reused'",
        "INSERT INTO reused VALUES (1, 1)");
    CompletableFuture<Message> delayed = delayNext("drop_partitions");
    assertFails("ALTER TABLE reused DROP PARTITION (p=1)", "may still apply it");
    String later = "INSERT OVERWRITE reused PARTITION (p=1) VALUES (3)";
    assertFails(later, "unanswered request for partition p=1");
    assertFails("DROP TABLE reused", "unanswered request for partition p=1");
    execute("INSERT INTO reused VALUES (2, 2)");
    proxy.forwardRequest(delayed.join());
    execute("ALTER TABLE reused" + UNSET, later);
    assertThat(queryRows("SELECT * FROM reused")).containsExactly("2|2", "3|1");
  }

  @Test
  void jobWithAnUnansweredRequestIsNotReportedAsCancelled() {
    for (String template : List.of("ALTER TABLE %s RENAME TO cancelled", "DROP TABLE %s")) {
      String name = "cancelled_" + template.length();
      execute("CREATE TABLE " + name + " USING parquet AS SELECT 1 AS a");
      CompletableFuture<String> runId = new CompletableFuture<>();
      interceptNext(
          "alter_table",
          _ -> {
            cluster.runCommand("job", "cancel", "--run", runId.join());
            return null;
          });
      runId.complete(cluster.submitJobs(List.of(template.formatted(name))));
      assertThat(cluster.awaitRun(runId.join()).jobs().getFirst().error())
          .contains("The outcome of the commit is unknown");
    }
  }

  @Test
  void insertFailsIfAnotherProgramAddsItsPartitionFirst() {
    for (String path : List.of("elsewhere", "warehouse/raced_20/p=1")) {
      String name = "raced_" + (path.contains("/") ? 20 : 10);
      execute("CREATE TABLE " + name + PARTITIONED);
      interceptNext(
          "add_partitions",
          request -> {
            // Spark replaces the directory of a partition that it adds.
            assertThat(
                    directory
                        .resolve(path)
                        .toFile()
                        .renameTo(directory.resolve("replaced").toFile()))
                .isEqualTo(path.contains("/"));
            callMetastore(
                client -> {
                  Partition partition = new Partition();
                  partition.setDbName("default");
                  partition.setTableName(name);
                  partition.setValues(List.of("1"));
                  partition.setSd(getTable(name).getSd());
                  partition.getSd().setLocation("file:" + directory.resolve(path));
                  return client.addPartition(partition);
                });
            return proxy.forwardRequest(request);
          });
      assertFails("INSERT INTO " + name + " VALUES (1, 1)", "nother program has added");
    }
  }

  @Test
  void queryWaitsForBothStepsOfACommit() {
    execute("CREATE TABLE stepped" + PARTITIONED, "INSERT INTO stepped VALUES (1, 1)");
    CompletableFuture<List<String>> rows = queryBeforeNext("add_partitions", "stepped");
    execute("INSERT INTO stepped VALUES (2, 1), (3, 2)");
    assertThat(rows.join()).containsExactly("1", "2", "3");
  }

  @Test
  void queryWaitsUntilAnOverwriteHasDroppedARelocatedPartition() {
    execute(
        "CREATE TABLE mixed" + PARTITIONED,
        "ALTER TABLE mixed ADD PARTITION (p = 2) LOCATION '" + directory + "/relocated_part'",
        "INSERT INTO mixed PARTITION (p = 2) VALUES (2)",
        "INSERT INTO mixed PARTITION (p = 1) VALUES (1)");
    CompletableFuture<List<String>> rows = queryBeforeNext("drop_partitions", "mixed");
    execute(
        "SET spark.sql.sources.partitionOverwriteMode=static; INSERT OVERWRITE mixed VALUES (3, 1)");
    assertThat(rows.join()).containsExactly("3");
  }

  private CompletableFuture<List<String>> queryBeforeNext(String requestName, String table) {
    CompletableFuture<List<String>> rows = new CompletableFuture<>();
    interceptNext(
        requestName,
        request -> {
          var _ = rows.completeAsync(() -> queryRows("SELECT a FROM " + table));
          TestCluster.waitUntil(
              "the query has ended or waits",
              () ->
                  rows.isDone()
                      || cluster.runCommand("job", "list").contains("replacing its input files"));
          return proxy.forwardRequest(request);
        });
    return rows;
  }

  /** Another program changes the entry in the second of its former change, if it can. */
  void assertInsertKeepsAConcurrentChange() {
    execute("CREATE TABLE shared (a INT) USING parquet");
    alterEntry("shared", table -> table.putToParameters("spark.sql.statistics.totalSize", "1"));
    interceptNext(
        "alter_table",
        request -> {
          alterEntry("shared", table -> table.putToParameters("team", "etl"));
          return proxy.forwardRequest(request);
        });
    execute("INSERT INTO shared VALUES (1)");
    assertThat(queryRows("SHOW TBLPROPERTIES shared")).contains("team|etl");
  }
}
