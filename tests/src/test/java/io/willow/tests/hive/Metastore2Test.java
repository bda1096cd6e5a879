package io.willow.tests.hive;

import static org.assertj.core.api.Assertions.assertThat;

import io.trino.hive.thrift.metastore.Partition;
import io.willow.tests.connect.PySpark;
import io.willow.tests.hive.MetastoreProxy.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Also has the cases that do not depend on the release. */
@EnabledIfSystemProperty(named = "willow.spark.python", matches = ".+")
class Metastore2Test extends MetastoreReleaseFixture {
  @Test
  void insertKeepsAConcurrentChange() {
    assertInsertKeepsAConcurrentChange();
  }

  @Test
  void readsEachColumnOfOpenCsvAsAString() throws IOException {
    String serde = " ROW FORMAT SERDE 'org.apache.hadoop.hive.serde2.OpenCSVSerde'";
    execute("CREATE TABLE typed (a STRING, b STRING)" + serde + " STORED AS TEXTFILE");
    alterEntry("typed", table -> table.getSd().getCols().getFirst().setType("int"));
    Files.writeString(directory.resolve("warehouse/typed/data"), "2500,2026-01-01\n");
    assertThat(queryRows("SELECT a, b, typeof(a) FROM typed"))
        .containsExactly("2500|2026-01-01|string");
  }

  @Test
  @ExpectedToFail(
      value = "JDBC's metadata has only Willow's own catalog",
      withExceptions = AssertionError.class)
  void jdbcListsTheTablesOfAMetastore() throws SQLException {
    execute("CREATE TABLE listed_by_jdbc (a INT)");
    try (Connection connection =
            DriverManager.getConnection("jdbc:willow:" + cluster.getDirectory());
        ResultSet tables = connection.getMetaData().getTables(null, null, "listed_by_jdbc", null)) {
      assertThat(tables.next()).isTrue();
    }
  }

  @Test
  void storesBothSpellingsOfTheCollectionDelimiter() {
    execute(
        "CREATE TABLE items (a ARRAY<INT>) ROW FORMAT DELIMITED COLLECTION ITEMS TERMINATED BY '|'");
    assertThat(getTable("items").getSd().getSerdeInfo().getParameters())
        .containsEntry("colelction.delim", "|")
        .containsEntry("collection.delim", "|");
  }

  @Test
  void partitionInheritsOnlyThePropertiesThatItLacks() {
    execute(
        "CREATE TABLE inherited (a STRING, b INT) PARTITIONED BY (p INT) ROW FORMAT DELIMITED FIELDS TERMINATED BY ','",
        "INSERT INTO inherited VALUES ('', 1, 1)");
    alterEntry(
        "inherited",
        table -> {
          table.getSd().getSerdeInfo().putToParameters("serialization.null.format", "");
          table.putToParameters("field.delim", "|");
        });
    assertThat(queryRows("SELECT a IS NULL, b FROM inherited")).containsExactly("true|1");
    assertFails("INSERT INTO inherited VALUES ('', 2, 2)", "overrides one of its SERDEPROPERTIES");
  }

  @Test
  void followsTheColumnsOfALaterAvroSchema() {
    execute("CREATE TABLE evolved STORED AS AVRO AS SELECT 1 AS a");
    alterEntry(
        "evolved",
        table ->
            table.putToParameters(
                "avro.schema.literal",
                """
                {"type": "record", "name": "r", "fields": [{"name": "a", "type": ["null", "long"]}, {"name": "b", "type": "int", "default": 7}]}
                """));
    assertThat(queryRows("SELECT *, typeof(a) FROM evolved")).containsExactly("1|7|bigint");
  }

  @Test
  @ExpectedToFail("Hive text has the session's zone, but Hive's serializer uses that of its JVM")
  void textTimestampsDoNotDependOnTheSessionsZone() {
    execute(
        "SET TIME ZONE '+05:17'; CREATE TABLE instants STORED AS TEXTFILE AS SELECT timestamp_seconds(0) AS t",
        "SET TIME ZONE '-03:11'; INSERT INTO instants SELECT timestamp_seconds(0)");
    assertThat(queryRows("SELECT unix_seconds(t) FROM instants")).containsExactly("0", "0");
  }

  @Test
  void viewKeepsTheCharTypeOfAColumn() {
    execute("CREATE TABLE codes (code CHAR(3)) USING parquet", "CREATE VIEW coded AS TABLE codes");
    assertThat(getTable("coded").getParameters().get("spark.sql.sources.schema"))
        .contains("\"__CHAR_VARCHAR_TYPE_STRING\":\"char(3)\"");
  }

  @Test
  void viewWithSchemaBindingOnlyWidensAColumn() {
    execute(
        "CREATE TABLE amounts USING parquet AS SELECT 1 AS a, 1L AS b",
        "CREATE VIEW narrowed AS SELECT a FROM amounts",
        "CREATE VIEW widened AS SELECT b FROM amounts");
    alterEntry("narrowed", view -> view.getParameters().remove("view.schemaMode"));
    alterEntry("widened", view -> view.putToParameters("view.schemaMode", "BINDING"));
    execute(
        "DROP TABLE amounts", "CREATE TABLE amounts USING parquet AS SELECT 2.75D AS a, 2 AS b");
    assertFails("TABLE narrowed", "has schema binding");
    assertThat(queryRows("TABLE widened")).containsExactly("2");
  }

  @Test
  void keepsTheDirectoryOfAnEmptiedPartition() {
    execute(
        "CREATE TABLE emptied (a INT) PARTITIONED BY (p INT) STORED AS TEXTFILE",
        "INSERT INTO emptied VALUES (1, 1), (2, 2)",
        "TRUNCATE TABLE emptied PARTITION (p=1)",
        "INSERT OVERWRITE emptied PARTITION (p=2) SELECT 1 WHERE false");
    assertThat(directory.resolve("warehouse/emptied/p=1")).isEmptyDirectory();
    assertThat(directory.resolve("warehouse/emptied/p=2")).isEmptyDirectory();
  }

  @Test
  void tableLikeAHiveTableIsAHiveTable() {
    execute(
        "CREATE TABLE text_source STORED AS TEXTFILE AS SELECT 1 AS a",
        "CREATE TABLE similar_table LIKE text_source LOCATION '%s'"
            .formatted(directory.resolve("warehouse/text_source")));
    assertThat(queryRows("TABLE similar_table")).containsExactly("1");
  }

  @Test
  void dropsATableWithAPropertyThatChangesRows() {
    execute("CREATE TABLE proleptic STORED AS ORC AS SELECT 1 AS a");
    alterEntry(
        "proleptic", table -> table.putToParameters("orc.proleptic.gregorian.default", "true"));
    assertFails("TABLE proleptic", "orc.proleptic.gregorian.default");
    execute("DROP TABLE proleptic");
  }

  @Test
  void namesTheDirectoriesOfAHiveTextTableInLowerCase() {
    execute(
        "CREATE TABLE days STORED AS TEXTFILE PARTITIONED BY (Day) AS SELECT 1 AS a, 'a' AS Day",
        "CREATE TABLE other_days (a INT) PARTITIONED BY (Day STRING) STORED AS TEXTFILE",
        "INSERT INTO other_days SELECT * FROM days");
    assertThat(directory.resolve("warehouse/days/day=a")).isNotEmptyDirectory();
    assertThat(directory.resolve("warehouse/other_days/day=a")).isNotEmptyDirectory();
  }

  @Test
  void refusesToSyncAPartitionWithoutADirectory() throws IOException {
    execute(
        "CREATE TABLE synced" + PARTITIONED,
        "ALTER TABLE synced ADD PARTITION (p=1)",
        "MSCK REPAIR TABLE synced SYNC PARTITIONS");
    Files.delete(directory.resolve("warehouse/synced/p=1"));
    assertFails(
        "MSCK REPAIR TABLE synced SYNC PARTITIONS", "p=1 of table default.synced has no directory");
  }

  @Test
  @ExpectedToFail("The statement starts no job")
  void repairDropsAPartitionWithoutADirectory() throws IOException {
    execute("CREATE TABLE repaired" + PARTITIONED, "ALTER TABLE repaired ADD PARTITION (p=1)");
    Files.delete(directory.resolve("warehouse/repaired/p=1"));
    execute("MSCK REPAIR TABLE repaired DROP PARTITIONS");
    assertThat(queryRows("SHOW PARTITIONS repaired")).isEmpty();
  }

  @Test
  @ExpectedToFail("A drop restores the state in which the metastore accepts the request")
  void delayedAdditionRestoresNoDroppedPartition() {
    execute("CREATE TABLE restored" + PARTITIONED);
    CompletableFuture<Message> delayed = delayNext("add_partitions");
    execute("INSERT INTO restored VALUES (1, 1)", "ALTER TABLE restored DROP PARTITION (p=1)");
    proxy.forwardRequest(delayed.join());
    assertThat(queryRows("SHOW PARTITIONS restored")).isEmpty();
  }

  @Test
  @ExpectedToFail("A request to drop a partition has no condition")
  void repeatedDropOfAPartitionHidesNoLaterCommit() {
    execute("CREATE TABLE replayed" + PARTITIONED, "INSERT INTO replayed VALUES (1, 1)");
    CompletableFuture<Message> answered = new CompletableFuture<>();
    interceptNext(
        "drop_partitions",
        request -> {
          answered.complete(request);
          return proxy.forwardRequest(request);
        });
    execute("ALTER TABLE replayed DROP PARTITION (p=1)", "INSERT INTO replayed VALUES (2, 1)");
    proxy.forwardRequest(answered.join());
    assertThat(queryRows("TABLE replayed")).containsExactly("2|1");
  }

  @Test
  void querySeesNoPartOfACommitThatTheMetastoreDelays() {
    execute("CREATE TABLE stalled" + PARTITIONED, "INSERT INTO stalled VALUES (1, 1)");
    CompletableFuture<List<String>> rows = new CompletableFuture<>();
    interceptNext(
        "add_partitions",
        request -> {
          var _ =
              rows.completeAsync(() -> queryRows("SELECT a FROM stalled"))
                  .copy()
                  .completeOnTimeout(null, 1, TimeUnit.MINUTES)
                  .join();
          return proxy.forwardRequest(request);
        });
    execute("INSERT INTO stalled VALUES (2, 1), (3, 2)");
    assertThat(rows.join()).isIn(List.of("1"), List.of("1", "2", "3"));
  }

  @Test
  void queryOfAnotherPartitionDoesNotWaitForAnAppend() {
    execute(
        "CREATE TABLE hourly (a INT, d INT, h INT) USING parquet PARTITIONED BY (d, h)",
        "INSERT INTO hourly VALUES (1, 0, 0), (2, 1, 0)");
    CompletableFuture<List<String>> rows = new CompletableFuture<>();
    interceptNext(
        "add_partitions",
        request -> {
          // An excluded query would wait for 30 s.
          var _ =
              rows.completeAsync(() -> queryRows("SELECT a FROM hourly WHERE d = 0"))
                  .completeOnTimeout(List.of("timeout"), 29, TimeUnit.SECONDS)
                  .join();
          return proxy.forwardRequest(request);
        });
    execute("INSERT INTO hourly PARTITION (d=1, h) VALUES (3, 0), (4, 1)");
    assertThat(rows.join()).containsExactly("1");
  }

  @Test
  void slowlyPlannedQuerySeesNoPartOfACommit() {
    execute("CREATE TABLE overtaken" + PARTITIONED, "INSERT INTO overtaken VALUES (1, 1)");
    CompletableFuture<Void> planning = new CompletableFuture<>();
    CompletableFuture<Void> filesCommitted = new CompletableFuture<>();
    CompletableFuture<List<String>> rows = new CompletableFuture<>();
    proxy.setInterceptor(
        request -> {
          String name = request.header().name;
          if (name.startsWith("get_partition_names") && planning.complete(null)) {
            filesCommitted.join();
          } else if (name.startsWith("add_partitions") && filesCommitted.complete(null)) {
            // The query either returns a part, or waits for this request.
            var _ = rows.copy().completeOnTimeout(null, 5, TimeUnit.SECONDS).join();
          }
          return proxy.forwardRequest(request);
        });
    try {
      var _ = rows.completeAsync(() -> queryRows("SELECT a FROM overtaken"));
      planning.join();
      execute("INSERT INTO overtaken VALUES (2, 1), (3, 2)");
    } finally {
      filesCommitted.complete(null);
    }
    assertThat(rows.join()).isIn(List.of("1"), List.of("1", "2", "3"));
  }

  @Test
  void refusesAPartitionNameThatTheDatabaseCannotStore() {
    execute(
        "CREATE TABLE overlong (a INT) USING parquet PARTITIONED BY (p STRING, q STRING, r STRING, s STRING)",
        "INSERT INTO overlong VALUES (1, 'p', 'q', 'r', 's')");
    String partition =
        "overlong %%s PARTITION (p='%1$s', q='%1$s', r='%1$s', s='%1$s%%s')"
            .formatted("x".repeat(189));
    assertFails("INSERT INTO " + partition.formatted("", "x") + " VALUES (2)", "767 characters");
    assertFails("ALTER TABLE " + partition.formatted("ADD", "x"), "767 characters");
    execute("INSERT INTO " + partition.formatted("", "") + " VALUES (3)");
    assertThat(queryRows("SELECT a FROM overlong")).containsExactly("1", "3");
  }

  @Test
  @ExpectedToFail("A write does not check or pad the lengths inside a nested type")
  void writesAVarcharInsideANestedColumn() {
    execute("CREATE TABLE tagged (tags ARRAY<STRING>) STORED AS ORC");
    alterEntry(
        "tagged",
        table -> {
          table.getParameters().keySet().removeIf(key -> key.startsWith("spark.sql.sources"));
          table.getSd().getCols().getFirst().setType("array<varchar(2)>");
        });
    execute("INSERT INTO tagged VALUES (array('a'))");
    assertThat(queryRows("SELECT tags[0] FROM tagged")).containsExactly("a");
  }

  @Test
  @ExpectedToFail("An append deletes no file")
  void insertReplacesTheFilesOfAnUnregisteredPartition() throws IOException {
    execute("CREATE TABLE unregistered (a INT) PARTITIONED BY (p INT) STORED AS TEXTFILE");
    Path partition = Files.createDirectories(directory.resolve("warehouse/unregistered/p=1"));
    Files.writeString(partition.resolve("data"), "1\n");
    execute("INSERT INTO unregistered VALUES (2, 1)");
    assertThat(queryRows("TABLE unregistered")).containsExactly("2|1");
  }

  @Test
  @ExpectedToFail("A repetition could be followed by the original, so the outcome stays unknown")
  void dropOfAPartitionOutlastsALostRequest() {
    execute("CREATE TABLE unanswered" + PARTITIONED, "INSERT INTO unanswered VALUES (1, 1)");
    var _ = delayNext("drop_partitions");
    execute("ALTER TABLE unanswered DROP PARTITION (p=1)");
    assertThat(queryRows("SHOW PARTITIONS unanswered")).isEmpty();
  }

  @Test
  @ExpectedToFail("The metastore reports such a rejection like an outage of its file system")
  void partitionThatAListenerRejectsEndsTheJob() {
    execute("CREATE TABLE vetoed" + PARTITIONED);
    // A rejection by the database ends the job after seven requests.
    AtomicInteger rejectionCount = new AtomicInteger();
    proxy.setInterceptor(
        request ->
            request.header().name.startsWith("add_partitions")
                    && rejectionCount.incrementAndGet() <= 7
                ? MetastoreProxy.createError(request, "The listener allows no such partition")
                : proxy.forwardRequest(request));
    assertFails("INSERT INTO vetoed VALUES (1, 1)", "The listener allows no such partition");
  }

  @Test
  @ExpectedToFail("The connector does not change a table's overwrite mode")
  void dynamicSaveChangesTheOverwriteMode() throws IOException {
    Path location = directory.resolve("saved");
    execute(
        "CREATE TABLE saved" + PARTITIONED + " LOCATION '" + location + "'",
        "INSERT INTO saved VALUES (1, 0), (1, 1)");
    PySpark client = new PySpark(cluster);
    client.runProcess(
        client.createProcess(
            "-c",
            """
            from pyspark.sql import SparkSession
            rows = SparkSession.builder.getOrCreate().sql("SELECT 2 AS a, 1 AS p")
            rows.write.saveAsTable("saved", mode="overwrite", partitionBy="p", path="%s", partitionOverwriteMode="dynamic")
            """
                .formatted(location)));
    assertThat(queryRows("TABLE saved")).containsExactly("1|0", "2|1");
  }

  @Test
  void refusesANameThatBothCatalogsHave() throws IOException {
    cluster.attachTable("twice", Files.writeString(directory.resolve("twice.csv"), "a,b\n1,2\n"));
    execute("CREATE TABLE hms.default.twice USING parquet AS SELECT 3 AS a");
    assertFails("SELECT a FROM twice", "both in Willow's own catalog and in");
    execute("DROP TABLE twice");
    assertThat(queryRows("SELECT a FROM twice")).containsExactly("3");
  }

  @Test
  void ownTableIsReadDuringAnOutage() throws IOException {
    cluster.attachTable("own", Files.writeString(directory.resolve("own.csv"), "a,b\n1,2\n"));
    proxy.setInterceptor(request -> MetastoreProxy.createError(request, "Connection refused"));
    try {
      assertThat(queryRows("SELECT a FROM own")).containsExactly("1");
    } finally {
      proxy.setInterceptor(proxy::forwardRequest);
    }
  }

  @Test
  void ownTableIsReadWhileTheMetastoreDoesNotAnswer() throws IOException {
    cluster.attachTable("kept", Files.writeString(directory.resolve("kept.csv"), "a,b\n1,2\n"));
    CompletableFuture<Void> released = new CompletableFuture<>();
    proxy.setInterceptor(
        request -> {
          released.join();
          return proxy.forwardRequest(request);
        });
    try {
      assertThat(CompletableFuture.supplyAsync(() -> queryRows("SELECT a FROM kept")))
          .succeedsWithin(Duration.ofMinutes(1))
          .isEqualTo(List.of("1"));
    } finally {
      released.complete(null);
    }
  }

  @Test
  void delayedRemovalOfStatisticsRestoresNoLocation() {
    execute("CREATE TABLE analyzed" + PARTITIONED, "INSERT INTO analyzed VALUES (1, 1)");
    callMetastore(
        client -> {
          Partition partition = client.getPartition("default", "analyzed", List.of("1"));
          partition.putToParameters("spark.sql.statistics.totalSize", "1");
          client.alterPartition("default", "analyzed", partition);
          return partition;
        });
    CompletableFuture<Message> delayed = delayNext("alter_partitions");
    execute("INSERT INTO analyzed VALUES (2, 1)", "ALTER TABLE analyzed DROP PARTITION (p=1)");
    String move = "ALTER TABLE analyzed ADD PARTITION (p=1) LOCATION '" + directory + "/moved'";
    assertFails(move, "would move partition p=1");
    execute("INSERT INTO analyzed VALUES (3, 1)");
    proxy.forwardRequest(delayed.resultNow());
    assertThat(queryRows("SELECT * FROM analyzed")).containsExactly("3|1");
    execute(
        "ALTER TABLE analyzed UNSET TBLPROPERTIES ('willow.pending-locations')",
        "ALTER TABLE analyzed DROP PARTITION (p=1)",
        move);
  }

  @Test
  void likeCopiesOnlyTheOptionsOfTheFormat() throws IOException {
    Files.writeString(Files.createDirectory(directory.resolve("copy")).resolve("data"), "1;2\n");
    execute(
        "CREATE TABLE original (a INT, b INT) USING csv OPTIONS (sep ';') TBLPROPERTIES ('team'='etl')");
    alterEntry("original", table -> table.putToParameters("header", "true"));
    execute("CREATE TABLE copy LIKE original LOCATION '" + directory + "/copy'");
    assertThat(queryRows("SELECT * FROM copy")).containsExactly("1|2");
    assertThat(queryRows("SHOW TBLPROPERTIES copy")).doesNotContain("team|etl");
  }

  @Test
  void commitReleasesTheDelayedLockOfAnEndedJob() {
    execute("CREATE TABLE locked (a INT) USING iceberg");
    CompletableFuture<Message> delayed = delayNext("lock");
    execute("INSERT INTO locked VALUES (1)");
    proxy.forwardRequest(delayed.join());
    execute("INSERT INTO locked VALUES (2)");
    assertThat(queryRows("SELECT * FROM locked")).containsExactly("1", "2");
  }
}
