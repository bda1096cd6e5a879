package io.willow.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.QueryResult;
import io.willow.api.RunReport;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Iceberg tables on a real cluster. Iceberg's library and DuckDB play the other engine. */
class IcebergTest extends IcebergFixture {
  /** The same statements must give the same rows in every kind of table. */
  @ParameterizedTest
  @ValueSource(strings = {"lake.db.changes", "own_changes", "managed_changes"})
  void changesRowsAndColumnsAndRestoresSnapshots(String table) {
    String storage =
        table.startsWith("managed")
            ? "TBLPROPERTIES ('willow.history.versions' = '20')"
            : table.startsWith("own")
                ? "USING iceberg LOCATION '" + cluster.getFilesDirectory().resolve(table) + "'"
                : "";
    Consumer<String> run = statement -> execute(statement.replace("$t", table));
    run.accept(
        "CREATE TABLE $t (id INT, s STRUCT<a: INT, b: STRING>, v STRING, day DATE) "
            + storage
            + " PARTITIONED BY (day)");
    run.accept(
        "INSERT INTO $t SELECT id, named_struct('a', id, 'b', 'x'), 'old', DATE '2026-01-01' + CAST(id % 3 AS INT) FROM range(9)");
    String firstSnapshot =
        cluster
            .queryRows("SELECT snapshot_id FROM " + table + ".snapshots WHERE total_records = 9")
            .getFirst()
            .getFirst();
    run.accept("INSERT OVERWRITE $t PARTITION (day = '2026-01-03') VALUES (20, NULL, 'replaced')");
    run.accept("DELETE FROM $t WHERE id = 3");
    run.accept("UPDATE $t SET v = 'updated' WHERE s.a = 4");
    run.accept(
        """
        MERGE INTO $t AS t USING (SELECT explode(array(0, 1, 30)) AS id) AS u ON t.id = u.id
        WHEN MATCHED AND u.id = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET v = 'merged'
        WHEN NOT MATCHED THEN INSERT (id, v) VALUES (u.id, 'new')""");
    assertRows(
        "SELECT id, v, day FROM " + table,
        "1|merged|2026-01-02",
        "4|updated|2026-01-02",
        "6|old|2026-01-01",
        "7|old|2026-01-02",
        "20|replaced|2026-01-03",
        "30|new|null");

    run.accept("ALTER TABLE $t RENAME COLUMN v TO label");
    run.accept("ALTER TABLE $t ADD COLUMN v BIGINT");
    run.accept("ALTER TABLE $t ALTER COLUMN id TYPE BIGINT");
    run.accept("ALTER TABLE $t ADD COLUMN s.c INT");
    run.accept("ALTER TABLE $t DROP COLUMN s.b");
    run.accept("ALTER TABLE $t RENAME COLUMN s.a TO b");
    run.accept(
        "INSERT INTO $t (id, s, label, v, day) VALUES (5000000000, named_struct('b', 1, 'c', 2), 'wide', 7, DATE '2026-01-01')");
    assertRows(
        "SELECT id, s.b, s.c, label, v FROM " + table + " WHERE day = DATE '2026-01-01'",
        "6|6|null|old|null",
        "5000000000|1|2|wide|7");
    run.accept("ALTER TABLE $t DROP COLUMN s.b");
    assertRows(
        "SELECT id, to_json(s) FROM " + table + " WHERE id IN (6, 20, 5000000000)",
        "6|{}",
        "20|null",
        "5000000000|{\"c\":2}");

    run.accept("CALL system.rewrite_data_files('$t')");
    assertRows(
        "SELECT count(*), count(DISTINCT input_file_name()) FROM "
            + table
            + " WHERE day = DATE '2026-01-01'",
        "2|1");
    assertRows(
        "SELECT count(*), max(v), sum(s.a) FROM " + table + " VERSION AS OF " + firstSnapshot,
        "9|old|36");
    run.accept("CALL system.rollback_to_snapshot('$t', " + firstSnapshot + ")");
    run.accept("ALTER TABLE $t RENAME TO $t_renamed");
    assertRows("SELECT count(*), max(label), max(v) FROM " + table + "_renamed", "9|old|null");
    assertThat(cluster.queryRows("SHOW TABLES").stream().map(row -> row.get(1)))
        .doesNotContain(table);
    run.accept("DROP TABLE $t_renamed");
    assertThatThrownBy(() -> run.accept("SELECT * FROM $t_renamed"))
        .hasMessageContaining("does not exist");
  }

  @Test
  void partitionValuesAndBoundsAgreeWithIcebergsLibrary() throws IOException {
    execute(
        """
        CREATE TABLE lake.db.transforms PARTITIONED BY (
          bucket(7, id), bucket(5, s), bucket(3, d), truncate(2, s), truncate(10, id), truncate(50, d), hours(ts), months(day), years(n), days(m), bucket(4, day))
        AS SELECT id * 37 - 500 AS id, concat('é', id * 1234567) AS s, CAST(id * 1.37 - 9 AS DECIMAL(9, 2)) AS d,
          timestamp_seconds(id * 99999 - 999999) AS ts, DATE '1969-06-01' + CAST(id * 20 AS INT) AS day,
          CAST(timestamp_seconds(id * 9999999 - 99999999) AS TIMESTAMP_NTZ) AS n, timestamp_seconds(id * 40000 - 500000) AS m
        FROM range(30)""");
    Table table = server.loadTable("transforms");
    assertThat(listFiles(table)).hasSize(30);
    for (DataFile file : listFiles(table)) {
      for (int index = 0; index < table.spec().fields().size(); index++) {
        var field = table.spec().fields().get(index);
        var type = table.schema().findType(field.sourceId());
        Object value = Conversions.fromByteBuffer(type, file.lowerBounds().get(field.sourceId()));
        assertThat(String.valueOf(file.partition().get(index, Object.class)))
            .as(field.toString())
            .isEqualTo(String.valueOf(applyTransform(field.transform(), type, value)));
      }
    }
    assertRows(
        "SELECT count(*) FROM lake.db.transforms WHERE id IN (-500, 18) OR s = 'é1234567' OR NOT ts < TIMESTAMP '1970-01-22 00:00:00'",
        "4");

    execute(
        "ALTER TABLE lake.db.transforms DROP PARTITION FIELD hours(ts)",
        "INSERT INTO lake.db.transforms (id) VALUES (18)");
    assertRows("SELECT count(*), count(ts) FROM lake.db.transforms WHERE id = 18", "2|1");
  }

  @SuppressWarnings("unchecked")
  private static Object applyTransform(
      org.apache.iceberg.transforms.Transform<?, ?> transform,
      org.apache.iceberg.types.Type type,
      Object value) {
    return ((org.apache.iceberg.transforms.Transform<Object, Object>) transform)
        .bind(type)
        .apply(value);
  }

  @Test
  void writesDecimalsAndDefaultsAsTheSpecificationSays() throws Exception {
    execute(
        "CREATE TABLE lake.db.decimals (a DECIMAL(2, 1), b DECIMAL(10, 0), c DECIMAL(20, 18), s STRING) TBLPROPERTIES ('format-version' = '3')");
    server
        .loadTable("decimals")
        .updateSchema()
        .updateColumnDefault("s", org.apache.iceberg.expressions.Literal.of("it's"))
        .commit();
    execute(
        "INSERT INTO lake.db.decimals (a, b, c) VALUES (-9.9, 1, -99.999999999999999999), (9.9, 2, 99.000000000000000001)");
    String file = listFiles(server.loadTable("decimals")).getFirst().location();
    assertThat(
            duckDb.queryRows(
                "SELECT concat(type, type_length) FROM parquet_schema('"
                    + file
                    + "') WHERE precision > 0"))
        .flatMap(row -> row)
        .containsExactly("INT32", "INT64", "FIXED_LEN_BYTE_ARRAY9");
    assertThat(duckDb.queryRows("SELECT concat(a, ' ', c) FROM '" + file + "' WHERE a < 0"))
        .containsExactly(List.of("-9.9 -99.999999999999999999"));
    assertRows(
        "SELECT a, c, s FROM lake.db.decimals WHERE a > 0", "9.9|99.000000000000000001|it's");
  }

  @Test
  void emptyStringAndNullAreDifferentPartitions() {
    String table = "lake.db.empty_text";
    execute(
        "CREATE TABLE "
            + table
            + " PARTITIONED BY (p) AS SELECT * FROM VALUES (1, ''), (2, NULL) AS t (id, p)",
        "INSERT OVERWRITE " + table + " PARTITION (p = '') VALUES (3)");
    assertRows("SELECT id, p FROM " + table, "3|", "2|null");
    assertThat(cluster.queryRows("SHOW TABLES IN lake.db").stream().map(row -> row.get(1)))
        .contains("empty_text");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lake.db.moved", "managed_moved"})
  void movesColumnsAndCompactsSelectedPartitions(String table) {
    Consumer<String> run = statement -> execute(statement.replace("$t", table));
    run.accept(
        "CREATE TABLE $t PARTITIONED BY (p) AS SELECT id, id * 2 AS v, id AS p FROM range(2)");
    run.accept("INSERT INTO $t SELECT * FROM $t");
    run.accept("ALTER TABLE $t ADD COLUMN c INT AFTER id; ALTER TABLE $t ALTER COLUMN v FIRST");
    run.accept(
        "CALL system.rewrite_data_files(table => '$t', where => 'p = 1', sort_order => 'id DESC', options => map('min-input-files', '2'))");
    run.accept("CALL system.rewrite_manifests('$t')");
    assertRows("SELECT DISTINCT * FROM " + table, "0|0|null|0", "2|1|null|1");
    assertRows(
        "SELECT p, count(DISTINCT f), count(*) FROM (SELECT p, input_file_name() AS f FROM "
            + table
            + ") GROUP BY p",
        "0|2|2",
        "1|1|2");
  }

  @Test
  void tagKeepsItsFilesThroughExpiryAndOrphanRemoval() throws IOException {
    execute(
        "CREATE TABLE lake.db.tagged AS SELECT 1 AS id",
        "ALTER TABLE lake.db.tagged CREATE TAG `First` RETAIN 7 DAYS",
        "ALTER TABLE lake.db.tagged ADD PARTITION FIELD bucket(2, id) AS shard",
        "ALTER TABLE lake.db.tagged REPLACE PARTITION FIELD shard WITH id",
        "UPDATE lake.db.tagged SET id = 2",
        "CALL lake.system.expire_snapshots('db.tagged', TIMESTAMP '2999-01-01 00:00:00', max_concurrent_deletes => 4)");
    Path location = Path.of(server.loadTable("tagged").location());
    Path orphan = Files.writeString(location.resolve("data/orphan.parquet"), "x");
    try (Stream<Path> files = Files.walk(location)) {
      files.forEach(file -> assertThat(file.toFile().setLastModified(0)).isTrue());
    }
    Path recent = Files.writeString(location.resolve("data/recent.parquet"), "x");
    execute("CALL lake.system.remove_orphan_files('db.tagged')");
    assertThat(orphan).doesNotExist();
    assertThat(recent).exists();
    assertRows(
        "SELECT * FROM lake.db.tagged VERSION AS OF 'First' UNION ALL SELECT * FROM lake.db.tagged",
        "1",
        "2");
    execute("ALTER TABLE lake.db.tagged DROP TAG `First`");
    assertThat(server.loadTable("tagged").refs()).containsOnlyKeys("main");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lake.db.replaced", "managed_replaced"})
  void replacesTheRowsOfACondition(String table) {
    execute(
        "CREATE TABLE " + table + " PARTITIONED BY (p) AS SELECT id, id % 3 AS p FROM range(6)",
        "INSERT INTO "
            + table
            + " REPLACE WHERE p >= 1 SELECT id + 10, p FROM "
            + table
            + " WHERE p = 2");
    assertRows("SELECT * FROM " + table, "0|0", "3|0", "12|2", "15|2");
  }

  @Test
  void readsMetadataTablesAndTags() {
    execute(
        "CREATE TABLE lake.db.described PARTITIONED BY (day) AS SELECT id, DATE '2026-01-01' AS day FROM range(3)",
        "ALTER TABLE lake.db.described CREATE TAG old",
        "DELETE FROM lake.db.described WHERE id = 1");
    assertRows(
        "SELECT operation, summary['total-records'] FROM lake.db.described.snapshots JOIN lake.db.described.history USING (snapshot_id)",
        "append|3",
        "overwrite|2");
    assertRows("SELECT partition.day, record_count FROM lake.db.described.files", "2026-01-01|2");
    assertRows("SELECT count(*) FROM lake.db.described.tag_old", "3");
    assertRows("SHOW NAMESPACES IN lake", "db");
  }

  @Test
  void prunesFilesWithoutOpeningThem() throws IOException {
    execute(
        "CREATE TABLE lake.db.pruned AS SELECT id FROM range(10)",
        "INSERT INTO lake.db.pruned SELECT id FROM range(100, 110)");
    Table table = server.loadTable("pruned");
    Files.delete(
        Path.of(
            listFiles(table).stream()
                .min(Comparator.comparing(DataFile::dataSequenceNumber))
                .orElseThrow()
                .location()));
    execute("ALTER TABLE lake.db.pruned RENAME COLUMN id TO k");
    assertRows("SELECT count(*) FROM lake.db.pruned WHERE k >= 105", "5");
  }

  @Test
  void mergesSmallManifestsWithoutChangingTheTablesProperties() throws IOException {
    execute("CREATE TABLE lake.db.manifests AS SELECT 1 AS id");
    Table table = server.loadTable("manifests");
    DataFile file = listFiles(table).getFirst();
    var appends = table.newTransaction();
    for (int index = 0; index < 100; index++) {
      Path copy = Files.copy(Path.of(file.location()), Path.of(file.location() + index));
      appends
          .newFastAppend()
          .appendFile(DataFiles.builder(table.spec()).copy(file).withPath(copy.toString()).build())
          .commit();
    }
    appends.commitTransaction();
    execute("INSERT INTO lake.db.manifests VALUES (1000)");
    assertRows("SELECT count(*), sum(id) FROM lake.db.manifests", "102|1101");
    table.refresh();
    assertThat(table.currentSnapshot().allManifests(table.io())).hasSize(2);
    assertThat(table.properties().keySet()).noneMatch(key -> key.contains("manifest"));
    execute("CALL lake.system.expire_snapshots('db.manifests', now(), 2)");
    assertRows("SELECT count(*) FROM lake.db.manifests.snapshots WHERE operation = 'append'", "2");
  }

  @Test
  void hiveTablesByDefaultDoNotMakeAnOverwriteDynamic() {
    assertRows(
        """
        SET spark.sql.legacy.createHiveTableByDefault=true;
        SET spark.sql.sources.partitionOverwriteMode=static;
        CREATE TABLE lake.db.by_default PARTITIONED BY (p) AS SELECT 1 AS id, 1 AS p;
        INSERT OVERWRITE lake.db.by_default VALUES (2, 2);
        TABLE lake.db.by_default
        """,
        "2|2");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void appliesPositionDeletesAndDeletionVectors(int formatVersion) throws Exception {
    String name = "positions_" + formatVersion;
    execute(
        "CREATE TABLE lake.db.%s TBLPROPERTIES ('format-version' = '%d') AS SELECT id, CAST(id AS STRING) AS s FROM (SELECT explode(sequence(0, 599999)) AS id)"
            .formatted(name, formatVersion));
    Table table = server.loadTable(name);
    assertThat(listFiles(table)).hasSize(1);
    DataFile file = listFiles(table).getFirst();
    // Roaring stores these as array, bitmap and run containers.
    LongPredicate isDeleted =
        id ->
            id % 1000 == 7
                || (id > 70_000 && id < 130_000 && id % 3 == 0)
                || (id >= 250_000 && id < 400_000);
    DeleteFile deletes;
    if (formatVersion == 2) {
      deletes =
          writeDeleteFile(
              FileMetadata.deleteFileBuilder(table.spec()).ofPositionDeletes(),
              "SELECT '%s' AS file_path, i AS pos FROM range(600000) t(i) WHERE i %% 1000 = 7 OR (i > 70000 AND i < 130000 AND i %% 3 = 0) OR i BETWEEN 250000 AND 399999 UNION ALL SELECT '/other', 1"
                  .formatted(file.location()),
              "file_path: 2147483546, pos: 2147483545");
    } else {
      BaseDVFileWriter writer =
          new BaseDVFileWriter(
              OutputFileFactory.builderFor(table, 1, 1).format(FileFormat.PUFFIN).build(),
              _ -> null);
      try (writer) {
        LongStream.range(0, 600_000)
            .filter(isDeleted)
            .forEach(position -> writer.delete(file.location(), position, table.spec(), null));
      }
      deletes = writer.result().deleteFiles().getFirst();
    }
    table.newRowDelta().addDeletes(deletes).commit();

    LongSummaryStatistics expected =
        LongStream.range(0, 600_000).filter(isDeleted.negate()).summaryStatistics();
    assertRows("SELECT count(*) FROM lake.db." + name, Long.toString(expected.getCount()));
    assertRows("SELECT count(*) FROM lake.db." + name + " WHERE 1 / (id - 1007) > 0.4", "2");
    execute("DELETE FROM lake.db." + name + " WHERE id = 0");
    assertRows(
        "SELECT count(*), sum(CAST(s AS BIGINT)) FROM lake.db." + name,
        (expected.getCount() - 1) + "|" + expected.getSum());
  }

  @Test
  void expiryKeepsAPuffinFileThatStillHasALiveDeletionVector() throws IOException {
    execute(
        "CREATE TABLE lake.db.shared_puffin PARTITIONED BY (p) TBLPROPERTIES ('format-version' = '3') AS SELECT id, id % 2 AS p FROM range(6) ORDER BY id");
    Table table = server.loadTable("shared_puffin");
    BaseDVFileWriter writer =
        new BaseDVFileWriter(
            OutputFileFactory.builderFor(table, 1, 1).format(FileFormat.PUFFIN).build(), _ -> null);
    try (writer) {
      listFiles(table)
          .forEach(file -> writer.delete(file.location(), 0, table.spec(), file.partition()));
    }
    var delta = table.newRowDelta();
    writer.result().deleteFiles().forEach(delta::addDeletes);
    delta.commit();
    execute(
        "DELETE FROM lake.db.shared_puffin WHERE id = 2",
        "DELETE FROM lake.db.shared_puffin WHERE id = 4",
        "CALL lake.system.expire_snapshots('db.shared_puffin', TIMESTAMP '2999-01-01 00:00:00')");
    assertRows("SELECT id FROM lake.db.shared_puffin", "3", "5");
  }

  @Test
  void appliesEqualityDeletesToEarlierRowsOfTheirPartition() throws Exception {
    execute(
        "CREATE TABLE lake.db.equality PARTITIONED BY (p) AS SELECT * FROM VALUES (1, 0), (2, 0), (NULL, 0), (1, 1), (3, 1) AS t (k, p)");
    Table table = server.loadTable("equality");
    table
        .newRowDelta()
        .addDeletes(
            writeDeleteFile(
                FileMetadata.deleteFileBuilder(table.spec())
                    .ofEqualityDeletes(1)
                    .withPartition(DataFiles.data(table.spec(), "p=0")),
                "SELECT unnest([1, NULL, 3]) AS k",
                "k: 1"))
        .commit();
    execute(
        "INSERT INTO lake.db.equality VALUES (1, 0)",
        "ALTER TABLE lake.db.equality RENAME COLUMN k TO id");
    assertRows("SELECT * FROM lake.db.equality", "1|0", "2|0", "1|1", "3|1");
    execute("UPDATE lake.db.equality SET id = 20 WHERE id = 2");
    assertRows("SELECT * FROM lake.db.equality", "1|0", "20|0", "1|1", "3|1");
  }

  @Test
  void refusesNullInARequiredColumnAndDeletesTheJobsFiles() throws IOException {
    execute("CREATE TABLE lake.db.required (id BIGINT, a ARRAY<INT>)");
    Table table = server.loadTable("required");
    table
        .updateSchema()
        .allowIncompatibleChanges()
        .requireColumn("id")
        .requireColumn("a.element")
        .commit();
    assertThatThrownBy(() -> execute("INSERT INTO lake.db.required VALUES (NULL, NULL)"))
        .hasMessageContaining("NULL to column id");
    assertThatThrownBy(() -> execute("INSERT INTO lake.db.required VALUES (1, array(1, NULL))"))
        .hasMessageContaining("a part of column a");

    server.interceptNextCommit(
        "required",
        _ -> {
          throw new ForbiddenException("read-only");
        });
    assertThatThrownBy(() -> execute("INSERT INTO lake.db.required VALUES (1, array(1))"))
        .hasMessageContaining("read-only");
    TestCluster.waitUntil(
        "the files are deleted",
        () -> Path.of(table.location(), "data").toFile().list().length == 0);
    // A refused request is fenced, which adds an empty snapshot.
    assertThat(server.loadTable("required").snapshots())
        .allSatisfy(
            snapshot ->
                assertThat(snapshot.summary())
                    .containsKey("willow.fenced-job")
                    .containsEntry("total-data-files", "0"));
  }

  @Test
  void unresponsiveCatalogDelaysNoJobOnOtherTables() {
    execute("CREATE TABLE lake.db.stalled (id INT)");
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    AtomicInteger waitingCount = new AtomicInteger();
    server.setLoadListener(
        () -> {
          waitingCount.incrementAndGet();
          release.join();
        });
    String runId;
    try {
      runId =
          cluster.submitJobs(
              IntStream.range(0, 8)
                  .mapToObj(
                      index ->
                          "CREATE TABLE stalled_" + index + " AS SELECT * FROM lake.db.stalled")
                  .toList());
      TestCluster.waitUntil("all jobs wait for the catalog", () -> waitingCount.get() == 8);
      assertRows("SELECT 1", "1");
      execute(
          "CREATE TABLE not_stalled USING iceberg LOCATION '"
              + cluster.getFilesDirectory().resolve("not_stalled")
              + "' AS SELECT 1 AS id");
      assertRows("TABLE not_stalled", "1");
      assertThat(waitingCount).as("requests, none of which has timed out").hasValue(8);
    } finally {
      server.setLoadListener(() -> {});
      release.complete(true);
    }
    assertThat(cluster.awaitRun(runId).jobs()).allMatch(job -> job.error() == null);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"CREATE TABLE overtaken_copy AS SELECT *", "SELECT assert_true(max(id) = 1)"})
  void writerDoesNotCommitBeforeAnEarlierJobHasReadTheTable(String reader) {
    execute("CREATE OR REPLACE TABLE lake.db.overtaken AS SELECT 1 AS id");
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    AtomicInteger loadCount = new AtomicInteger();
    server.setLoadListener(
        () -> {
          if (loadCount.getAndIncrement() == 0) {
            release.join();
          }
        });
    String readerRun;
    String writerRun;
    try {
      readerRun = cluster.submitJobs(List.of(reader + " FROM lake.db.overtaken"));
      TestCluster.waitUntil("the reader loads the table", () -> loadCount.get() > 0);
      writerRun = cluster.submitJobs(List.of("INSERT OVERWRITE lake.db.overtaken VALUES (2)"));
      TestCluster.waitUntil(
          "the writer waits or has ended",
          () -> {
            RunReport report = cluster.getClient().getRun(writerRun, 0);
            return report.finished()
                || String.valueOf(report.jobs().getFirst().waitReason()).contains("earlier jobs");
          });
    } finally {
      release.complete(true);
    }
    assertThat(cluster.awaitRun(readerRun).jobs()).allMatch(job -> job.error() == null);
    cluster.awaitRun(writerRun);
    assertRows("SELECT * FROM overtaken_copy", "1");
    assertRows("SELECT * FROM lake.db.overtaken", "2");
  }

  @Test
  void lostReplyCommitsOnceEvenIfItsSnapshotHasExpired() {
    execute("CREATE TABLE lake.db.lost_reply (id INT)");
    server.interceptNextCommit(
        "lost_reply",
        commit -> {
          var _ = commit.get();
          Table table = server.loadTable("lost_reply");
          table.newAppend().commit();
          table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
          throw new IOException("The reply is lost");
        });
    execute("INSERT INTO lake.db.lost_reply VALUES (1)");
    assertRows("SELECT * FROM lake.db.lost_reply", "1");
  }

  @Test
  void requestThatArrivesAfterItsRetryIsRefused() {
    execute("CREATE TABLE lake.db.late_request (id INT)");
    Supplier<Object> request =
        delayRequest("late_request", "INSERT INTO lake.db.late_request VALUES (1)");
    assertThatThrownBy(request::get).isInstanceOf(CommitFailedException.class);
    assertRows("SELECT * FROM lake.db.late_request", "1");
  }

  @Test
  void lateAlterDoesNotUndoALaterOne() {
    execute("CREATE TABLE lake.db.late_alter (id INT)");
    String statement = "ALTER TABLE lake.db.late_alter SET TBLPROPERTIES ('k' = '%s')";
    Supplier<Object> request = delayRequest("late_alter", statement.formatted("first"));
    execute(statement.formatted("second"));
    assertThatThrownBy(request::get).isInstanceOf(CommitFailedException.class);
    assertThat(server.loadTable("late_alter").properties()).containsEntry("k", "second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE $t", "ALTER TABLE $t RENAME TO $t_old"})
  void lateDropOrRenameSparesALaterTableOfTheSameName(String statement) {
    String name = "late_" + statement.length();
    String table = "lake.db." + name;
    execute("CREATE TABLE " + table + " AS SELECT 1 AS id");
    Supplier<Object> request = delayRequest(name, statement.replace("$t", table));
    execute(
        "DROP TABLE IF EXISTS " + table + "_old", "CREATE TABLE " + table + " AS SELECT 2 AS id");
    assertThatThrownBy(request::get).isInstanceOf(AlreadyExistsException.class);
    assertRows("SELECT * FROM " + table, "2");
    assertThat(cluster.queryRows("SHOW TABLES IN lake.db").toString()).doesNotContain("fence");
  }

  @Test
  void renameFinishesAfterALostReplyAndDropIsRefusedWithoutRenames() {
    execute("CREATE TABLE lake.db.half_renamed AS SELECT 1 AS id");
    server.interceptNextCommit(
        "half_renamed",
        rename -> {
          var _ = rename.get();
          throw new IOException("The reply is lost");
        });
    execute("ALTER TABLE lake.db.half_renamed RENAME TO lake.db.fully_renamed");
    assertRows("SELECT * FROM lake.db.fully_renamed", "1");
    server.interceptNextCommit(
        "fully_renamed",
        _ -> {
          throw new ForbiddenException("no renames");
        });
    assertFails("DROP TABLE lake.db.fully_renamed", "no renames");
    assertRows("TABLE lake.db.fully_renamed", "1");
    execute("DROP TABLE lake.db.fully_renamed");
    assertThat(cluster.queryRows("SHOW TABLES IN lake.db").toString()).doesNotContain("_renamed");
  }

  @Test
  void concurrentWritersLoseNothingAndConflictsFail() throws IOException {
    execute("CREATE TABLE lake.db.concurrent (id INT, day INT) PARTITIONED BY (day)");
    RunReport report =
        cluster.runJobs(
            IntStream.range(0, 7)
                .mapToObj(
                    day ->
                        "INSERT OVERWRITE lake.db.concurrent PARTITION (day = %d) VALUES (%1$d)"
                            .formatted(day))
                .toArray(String[]::new));
    assertThat(report.jobs()).allMatch(job -> job.error() == null);
    assertRows("SELECT count(*), sum(id) FROM lake.db.concurrent", "7|21");

    Function<Integer, RestCatalogServer.Interceptor> deleteDayFirst =
        day ->
            commit -> {
              server
                  .loadTable("concurrent")
                  .newDelete()
                  .deleteFromRowFilter(org.apache.iceberg.expressions.Expressions.equal("day", day))
                  .commit();
              return commit.get();
            };
    server.interceptNextCommit("concurrent", deleteDayFirst.apply(1));
    execute("UPDATE lake.db.concurrent SET id = 100 WHERE day = 0");
    server.interceptNextCommit("concurrent", deleteDayFirst.apply(2));
    assertThatThrownBy(() -> execute("UPDATE lake.db.concurrent SET id = 200 WHERE day = 2"))
        .hasMessageContaining("has deleted rows that the job may have read");
    assertRows("SELECT id FROM lake.db.concurrent", "100", "3", "4", "5", "6");
  }

  @Test
  void cancelledExpiryStopsWaitingAndKeepsTheReadersFiles() throws Exception {
    execute("CREATE TABLE lake.db.impeded AS SELECT id FROM range(2000000)");
    Path location = Path.of(server.loadTable("impeded").location());
    long fileCount = countDataFiles(location);
    try (QueryResult reader =
        cluster.getClient().executeQuery("SELECT id, repeat('x', 50) FROM lake.db.impeded")) {
      execute("TRUNCATE TABLE lake.db.impeded");
      String runId =
          cluster.submitJobs(List.of("CALL lake.system.expire_snapshots('db.impeded', now())"));
      TestCluster.waitUntil(
          "the snapshot has expired", () -> server.loadTable("impeded").history().size() == 1);
      cluster.getClient().cancelRun(runId);
      assertThat(cluster.awaitRun(runId).jobs()).allMatch(job -> job.error() == null);
      assertThat(countDataFiles(location)).isEqualTo(fileCount);
      reader.rows().transferTo(OutputStream.nullOutputStream());
    }
  }

  @Test
  void expiryWaitsForARunningReader() throws Exception {
    execute("CREATE TABLE lake.db.expiring AS SELECT id FROM range(2000000)");
    Path location = Path.of(server.loadTable("expiring").location());
    long oldFileCount = countDataFiles(location);
    String runId;
    // The query is running until its result has been read.
    try (QueryResult reader =
        cluster.getClient().executeQuery("SELECT id, repeat('x', 50) FROM lake.db.expiring")) {
      execute("CREATE OR REPLACE TABLE lake.db.expiring AS SELECT 'one' AS name");
      runId =
          cluster.submitJobs(
              List.of(
                  "CALL lake.system.expire_snapshots('db.expiring', TIMESTAMP '2999-01-01 00:00:00')"));
      TestCluster.waitUntil(
          "the snapshot has expired",
          () ->
              List.copyOf((Collection<Snapshot>) server.loadTable("expiring").snapshots()).size()
                  == 1);
      assertThat(cluster.getClient().getRun(runId, 500).finished()).isFalse();
      assertThat(countDataFiles(location)).isEqualTo(oldFileCount + 1);
      reader.rows().transferTo(OutputStream.nullOutputStream());
    }
    assertThat(cluster.awaitRun(runId).jobs()).allMatch(job -> job.error() == null);
    assertThat(countDataFiles(location)).isEqualTo(1);
    assertRows("SELECT * FROM lake.db.expiring", "one");
  }

  @Test
  void compactsSmallAppendsOfAManagedTableInOrder() {
    execute("CREATE TABLE appended (id INT)");
    cluster.runJobs(
        IntStream.range(0, 40)
            .mapToObj(id -> "INSERT INTO appended VALUES (" + id + ")")
            .toArray(String[]::new));
    TestCluster.waitUntil(
        "the table is compacted", () -> cluster.getClient().getTable("appended").fileCount() < 10);
    assertThat(
            cluster.queryRows("SELECT id FROM appended").stream()
                .map(row -> Integer.valueOf(row.getFirst())))
        .isEqualTo(IntStream.range(0, 40).boxed().toList());
  }

  @Test
  void statementsAboutViewsSpareATable() {
    execute("CREATE TABLE lake.db.no_view AS SELECT 1 AS id");
    assertFails("DROP VIEW IF EXISTS lake.db.no_view", "is a table");
    assertFails("CREATE OR REPLACE VIEW lake.db.no_view AS SELECT 2", "is a table");
    assertRows("TABLE lake.db.no_view", "1");
  }

  @Test
  void useSelectsTheCatalogOfQualifiedNames() {
    execute(
        "CREATE TABLE db.used AS SELECT 'managed' AS v",
        "USE lake.db; CREATE OR REPLACE TABLE db.used AS SELECT 'lake' AS v");
    assertRows("TABLE db.used", "managed");
    assertRows("USE lake.db; SELECT current_catalog()", "lake");
    assertRows("USE lake.other; USE db; TABLE used", "lake");
    assertRows("USE lake.db; USE spark_catalog.db; TABLE db.used", "managed");
    assertFails("USE lake; USE db; DROP TABLE used", "USE lake.DATABASE");
    assertFails("USE db; CALL lake.system.expire_snapshots('used')", "needs a database");
  }

  @Test
  void overwriteModeOfThePropertyAndTheSettingMustAgree() {
    execute(
        "CREATE TABLE lake.db.modes PARTITIONED BY (p) TBLPROPERTIES (partitionOverwriteMode = 'static') AS SELECT 1 AS id, 'a' AS p");
    String overwrite =
        "SET spark.sql.sources.partitionOverwriteMode=%s; INSERT OVERWRITE lake.db.modes VALUES (2, 'b')";
    assertFails(overwrite.formatted("dynamic"), "Make them agree");
    assertRows("TABLE lake.db.modes", "1|a");
    execute(overwrite.formatted("STATIC"));
    assertRows("TABLE lake.db.modes", "2|b");
    execute(
        "SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT INTO lake.db.modes PARTITION (p = 'c') VALUES (3)");
    assertRows("SELECT count(*) FROM lake.db.modes", "2");
  }

  @Test
  void dynamicOverwriteWithoutRowsChangesNothing() {
    execute("CREATE TABLE lake.db.dynamic PARTITIONED BY (p) AS SELECT 1 AS id, 'a' AS p");
    String overwrite =
        "SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT OVERWRITE lake.db.dynamic PARTITION (p = 'a') SELECT 2 WHERE ";
    execute(overwrite + "false");
    assertRows("TABLE lake.db.dynamic", "1|a");
    execute(overwrite + "true");
    assertRows("TABLE lake.db.dynamic", "2|a");
  }

  @Test
  void overwriteOfAConstantPartitionIsStaticDespiteTheProperty() {
    execute(
        "CREATE TABLE lake.db.rejects PARTITIONED BY (p) TBLPROPERTIES (partitionOverwriteMode = 'dynamic') AS SELECT id, id AS p FROM range(3)");
    String overwrite = "INSERT OVERWRITE lake.db.rejects PARTITION (p = 1) SELECT 9 WHERE false";
    execute("SET spark.sql.sources.partitionOverwriteMode=dynamic; " + overwrite);
    assertRows("SELECT id FROM lake.db.rejects", "0", "1", "2");
    execute(overwrite);
    assertRows("SELECT id FROM lake.db.rejects", "0", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          dropped  | day, region | DROP PARTITION FIELD region             | dynamic | PARTITION (day = 1) VALUES (9, 1)
          added    | region      | ADD PARTITION FIELD day                 | dynamic | VALUES (9, 1, 1), (9, 1, 2)
          replaced | region      | REPLACE PARTITION FIELD region WITH day | static  | PARTITION (day = 1) VALUES (9, 1)
          """)
  void overwriteReplacesRowsThatACompactionMovedFromAnEarlierPartitionSpec(
      String name, String fields, String evolution, String mode, String source) {
    assertRows(
        """
        SET spark.sql.sources.partitionOverwriteMode=%4$s;
        CREATE TABLE %1$s (id INT, day INT, region INT) USING iceberg PARTITIONED BY (%2$s);
        INSERT INTO %1$s VALUES (1, 1, 1), (2, 2, 1), (3, 1, 2), (4, NULL, 2);
        ALTER TABLE %1$s %3$s;
        CALL system.rewrite_data_files(table => '%1$s', options => map('rewrite-all', 'true'));
        INSERT OVERWRITE %1$s %5$s;
        SELECT DISTINCT id FROM %1$s
        """
            .formatted("lake.db.field_" + name, fields, evolution, mode, source),
        "2",
        "4",
        "9");
  }

  @Test
  @ExpectedToFail("The option would select some of the files of an earlier spec")
  void compactionOfAnEarlierPartitionSpecAcceptsALimitOnItsFiles() {
    assertRows(
        """
        CREATE TABLE lake.db.limited PARTITIONED BY (id) AS SELECT id FROM range(2);
        ALTER TABLE lake.db.limited DROP PARTITION FIELD id;
        CALL system.rewrite_data_files(table => 'lake.db.limited', options => map('rewrite-all', 'true', 'max-files-to-rewrite', '1'));
        SELECT count(*) FROM lake.db.limited
        """,
        "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          4 | 'rewrite-all', 'false' | 5
          5 | 'rewrite-all', 'false' | 5
          2 | 'min-input-files', '2' | 2
          1 | 'min-input-files', '1' | 2
          1 | 'rewrite-all', 'true'  | 1
          """)
  void compactionMovesFilesFromAnEarlierPartitionSpecIfThereAreEnough(
      int fileCount, String options, int expectedRowCount) {
    assertRows(
        """
        SET spark.sql.sources.partitionOverwriteMode=dynamic;
        CREATE OR REPLACE TABLE lake.db.respecified PARTITIONED BY (id, day) AS SELECT id, id AS day FROM range(%d);
        ALTER TABLE lake.db.respecified DROP PARTITION FIELD id;
        CALL system.rewrite_data_files(table => 'lake.db.respecified', options => map(%s));
        INSERT OVERWRITE lake.db.respecified VALUES (9, 0);
        SELECT count(*) FROM lake.db.respecified
        """
            .formatted(fileCount, options),
        Integer.toString(expectedRowCount));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET spark.wap.branch = audit; DELETE FROM lake.db.guarded",
        "SET spark.wap.id = 1; DELETE FROM lake.db.guarded",
        "ALTER TABLE lake.db.guarded SET TBLPROPERTIES ('current-snapshot-id' = '1')",
        "CALL lake.system.remove_orphan_files('db.guarded', dry_run => 'True')",
        "CALL lake.system.remove_orphan_files('db.guarded', dry_run => 1)",
        "CALL lake.system.rewrite_data_files('db.guarded', sort_order => 'id LIMIT 1')",
        "CALL lake.system.rewrite_data_files('db.guarded', sort_order => 'id OFFSET 1')",
        "CALL lake.system.rewrite_data_files('db.guarded', sort_order => 'id |> WHERE id = 1')"
      })
  void refusesAnOptionThatItWouldIgnoreOrMisread(String statement) {
    execute(
        "CREATE OR REPLACE TABLE lake.db.guarded AS SELECT 1 AS id",
        "INSERT INTO lake.db.guarded VALUES (2)");
    assertThatThrownBy(() -> execute(statement))
        .hasMessageFindingMatch("not supported|cannot be set|sort keys|Syntax error");
    assertRows("TABLE lake.db.guarded", "1", "2");
  }

  @Test
  void expiryFollowsTheTablesRetention() {
    execute(
        "CREATE TABLE lake.db.retained TBLPROPERTIES ('history.expire.min-snapshots-to-keep' = '2', 'history.expire.max-snapshot-age-ms' = '1') AS SELECT 1 AS id",
        "INSERT INTO lake.db.retained VALUES (2)",
        "INSERT INTO lake.db.retained VALUES (3)",
        "CALL lake.system.expire_snapshots('db.retained')");
    assertThat(server.loadTable("retained").snapshots()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void repeatedExpiryKeepsTheRetainedVersionsOfAManagedTable(int historyLength) {
    String table = "history_" + historyLength;
    execute(
        "CREATE TABLE %s TBLPROPERTIES ('willow.history.versions' = '%d') AS SELECT 1 AS id"
            .formatted(table, historyLength),
        "INSERT INTO " + table + " VALUES (2)",
        "DELETE FROM " + table);
    String expiry = "CALL system.expire_snapshots('" + table + "', TIMESTAMP '2999-01-01', 2)";
    execute(expiry, expiry);
    assertRows("SELECT DISTINCT total_records FROM " + table + ".snapshots", "0", "2");
  }

  @Test
  void replacementReordersThePartitionsOfFormatVersion1() {
    execute(
        "CREATE TABLE lake.db.reordered (day STRING, region STRING) PARTITIONED BY (day) TBLPROPERTIES ('format-version' = '1')",
        "CREATE OR REPLACE TABLE lake.db.reordered PARTITIONED BY (region, day) AS SELECT 'monday' AS day, 'eu' AS region");
    assertRows("SELECT * FROM lake.db.reordered WHERE day = 'monday'", "monday|eu");
  }

  @Test
  void columnRulesFollowTheirColumnAndEndWithIt() {
    execute("CREATE TABLE lake.db.rules (id INT NOT NULL, n INT DEFAULT 7)");
    server.loadTable("rules").updateSchema().renameColumn("n", "old_n").commit();
    server.loadTable("rules").updateSchema().addColumn("n", Types.IntegerType.get()).commit();
    execute("INSERT INTO lake.db.rules (id) VALUES (1)");
    assertRows("TABLE lake.db.rules", "1|7|null");
    execute(
        "CREATE OR REPLACE TABLE lake.db.rules (id INT, n INT, old_n INT)",
        "INSERT INTO lake.db.rules (id) VALUES (NULL)");
    assertRows("TABLE lake.db.rules", "null|null|null");
  }

  @Test
  void notNullIsIcebergsRequired() {
    execute("CREATE TABLE lake.db.not_null (a INT NOT NULL, b INT)");
    Table table = server.loadTable("not_null");
    assertThat(table.schema().findField("a").isRequired()).isTrue();
    table.updateSchema().allowIncompatibleChanges().requireColumn("b").commit();
    execute(
        "ALTER TABLE lake.db.not_null ALTER COLUMN a DROP NOT NULL",
        "ALTER TABLE lake.db.not_null ALTER COLUMN b DROP NOT NULL",
        "INSERT INTO lake.db.not_null VALUES (NULL, NULL)");
    assertRows("TABLE lake.db.not_null", "null|null");
  }

  @Test
  void charColumnIsStoredWithoutPadding() {
    execute("CREATE TABLE lake.db.codes (code CHAR(4))", "INSERT INTO lake.db.codes VALUES ('DE')");
    assertThat(
            server.loadTable("codes").newScan().filter(Expressions.equal("code", "DE")).planFiles())
        .hasSize(1);
  }

  @Test
  void rebaseModeDoesNotApply() throws Exception {
    execute("CREATE TABLE lake.db.ancient (day DATE)");
    Table table = server.loadTable("ancient");
    Path path = cluster.getFilesDirectory().resolve("ancient.parquet");
    duckDb.executeSql(
        "COPY (SELECT DATE '0001-01-01' AS day) TO '%s' (FIELD_IDS {day: 1})".formatted(path));
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(path.toString())
                .withFileSizeInBytes(Files.size(path))
                .withRecordCount(1)
                .build())
        .commit();
    assertRows(
        "SET spark.sql.parquet.datetimeRebaseModeInRead=LEGACY; TABLE lake.db.ancient",
        "0001-01-01");
  }

  @Test
  void branchHasTheCurrentSchemaAndTagItsOwn() {
    execute(
        "CREATE TABLE lake.db.branched AS SELECT 1 AS id, 100 AS price, 119 AS gross",
        "ALTER TABLE lake.db.branched CREATE BRANCH audit",
        "ALTER TABLE lake.db.branched CREATE TAG old",
        "ALTER TABLE lake.db.branched DROP COLUMN price",
        "ALTER TABLE lake.db.branched RENAME COLUMN gross TO price");
    assertRows("SELECT price FROM lake.db.branched VERSION AS OF 'audit'", "119");
    assertRows("SELECT price FROM lake.db.branched VERSION AS OF 'old'", "100");
  }

  @Test
  void readsASnapshotWhosePartitionColumnHadAnotherType() {
    execute(
        "CREATE TABLE lake.db.dated PARTITIONED BY (day) AS SELECT 1 AS id, DATE '2020-01-01' AS day",
        "ALTER TABLE lake.db.dated CREATE TAG old",
        "CREATE OR REPLACE TABLE lake.db.dated PARTITIONED BY (day) AS SELECT 2 AS id, 'monday' AS day");
    assertRows("SELECT * FROM lake.db.dated VERSION AS OF 'old'", "1|2020-01-01");
  }

  @Test
  void rollbackToTheTimeOfASnapshotUndoesIt() {
    execute(
        "CREATE TABLE lake.db.undone AS SELECT 1 AS id", "INSERT INTO lake.db.undone VALUES (2)");
    Instant time =
        Instant.ofEpochMilli(server.loadTable("undone").currentSnapshot().timestampMillis());
    execute(
        "CALL lake.system.rollback_to_timestamp('db.undone', TIMESTAMP '"
            + time.toString().replaceAll("[TZ]", " ").strip()
            + "')");
    assertRows("TABLE lake.db.undone", "1");
  }

  private String readMetadataLocation(String table) {
    return cluster.queryRows("SHOW TBLPROPERTIES " + table).stream()
        .filter(row -> row.getFirst().equals("metadata_location"))
        .findAny()
        .orElseThrow()
        .getLast();
  }

  private void removeAllOrphans(String table, Path location) throws IOException {
    Path orphan = Files.writeString(location.resolve("data/orphan.parquet"), "x");
    try (Stream<Path> files = Files.walk(location, java.nio.file.FileVisitOption.FOLLOW_LINKS)) {
      files.forEach(file -> assertThat(file.toFile().setLastModified(0)).isTrue());
    }
    execute("CALL system.remove_orphan_files('" + table + "')");
    assertThat(orphan).doesNotExist();
  }

  @Test
  void orphanRemovalSparesTheTablesAtAndUnderItsLocation() throws IOException {
    execute(
        "CREATE TABLE lake.db.log AS SELECT 0 AS id",
        "INSERT OVERWRITE lake.db.log VALUES (1)",
        "CALL lake.system.expire_snapshots('db.log', now())",
        "ALTER TABLE lake.db.log RENAME TO lake.db.old_log",
        "CREATE TABLE lake.db.log AS SELECT 2 AS id");
    Path location = Path.of(server.loadTable("log").location());
    execute(
        "CREATE TABLE lake.db.nested LOCATION '" + location + "/nested' AS SELECT 3 AS id",
        "CREATE TABLE log_extract USING parquet LOCATION '"
            + location
            + "/extract' AS SELECT 4 AS id");
    Path linked = Files.createDirectories(cluster.getFilesDirectory().resolve("linked"));
    Path linkedFile = Files.writeString(linked.resolve("file.parquet"), "x");
    Files.createSymbolicLink(location.resolve("link"), linked);
    removeAllOrphans("lake.db.log", location);
    assertRows(
        "TABLE lake.db.old_log UNION ALL TABLE lake.db.log UNION ALL TABLE lake.db.nested UNION ALL TABLE log_extract",
        "1",
        "2",
        "3",
        "4");
    assertThat(linkedFile).exists();
  }

  @Test
  void cleanupOfARegisteredTableSparesTheOriginal() throws IOException {
    execute("CREATE TABLE lake.db.original AS SELECT 1 AS id");
    String metadata = readMetadataLocation("lake.db.original");
    execute(
        "CREATE TABLE registered USING iceberg LOCATION '" + metadata + "'",
        "INSERT INTO lake.db.original VALUES (2)",
        "INSERT OVERWRITE registered VALUES (3)",
        "CALL system.expire_snapshots('registered', now())");
    removeAllOrphans("registered", Path.of(server.loadTable("original").location()));
    assertRows("TABLE lake.db.original UNION ALL TABLE registered", "1", "2", "3");
  }

  @Test
  void readerKeepsItsMetadataAndDataFilesThroughARename() throws Exception {
    Path location = cluster.getFilesDirectory().resolve("pinned");
    execute(
        "CREATE TABLE pinned USING iceberg LOCATION '"
            + location
            + "' TBLPROPERTIES ('write.metadata.delete-after-commit.enabled' = 'true', 'write.metadata.previous-versions-max' = '1') AS SELECT id FROM range(2000000)");
    Supplier<Path> metadataFile = () -> Path.of(readMetadataLocation("pinned"));
    Path pinnedFile = metadataFile.get();
    String runId;
    try (QueryResult reader =
        cluster.getClient().executeQuery("SELECT id, repeat('x', 50) FROM pinned")) {
      execute("TRUNCATE TABLE pinned");
      Path unusedFile = metadataFile.get();
      execute(
          "INSERT INTO pinned VALUES (1)",
          "INSERT INTO pinned VALUES (2)",
          "ALTER TABLE pinned RENAME TO unpinned");
      assertThat(pinnedFile).exists();
      assertThat(unusedFile).doesNotExist();
      runId = cluster.submitJobs(List.of("CALL system.expire_snapshots('unpinned', now())"));
      assertThat(cluster.getClient().getRun(runId, 2000).finished()).isFalse();
      reader.rows().transferTo(OutputStream.nullOutputStream());
    }
    assertThat(cluster.awaitRun(runId).jobs()).allMatch(job -> job.error() == null);
    assertThat(countDataFiles(location)).isEqualTo(2);
  }

  @Test
  void expiryWaitsForAReaderOfTheFormerNameInARestCatalog() throws Exception {
    execute("CREATE TABLE lake.db.former AS SELECT id FROM range(2000000)");
    String runId;
    try (QueryResult reader =
        cluster.getClient().executeQuery("SELECT id, repeat('x', 50) FROM lake.db.former")) {
      execute(
          "ALTER TABLE lake.db.former RENAME TO lake.db.latter", "TRUNCATE TABLE lake.db.latter");
      runId = cluster.submitJobs(List.of("CALL lake.system.expire_snapshots('db.latter', now())"));
      assertThat(cluster.getClient().getRun(runId, 2000).finished()).isFalse();
      reader.rows().transferTo(OutputStream.nullOutputStream());
    }
    assertThat(cluster.awaitRun(runId).jobs()).allMatch(job -> job.error() == null);
  }

  @Test
  void fileThatIsListedTwiceIsReadTwice() throws IOException {
    execute("CREATE TABLE lake.db.listed_twice AS SELECT 1 AS id");
    Table table = server.loadTable("listed_twice");
    table.newFastAppend().appendFile(listFiles(table).getFirst()).commit();
    assertRows("TABLE lake.db.listed_twice", "1", "1");
  }

  @Test
  void readsABinaryPartitionColumnThatTheFileLacks() throws IOException {
    execute(
        "CREATE TABLE lake.db.narrow AS SELECT 1 AS id",
        "CREATE TABLE lake.db.binary_key (id INT, p BINARY)");
    Table table = server.loadTable("binary_key");
    table.updateSpec().addField("p").commit();
    DataFile file = listFiles(server.loadTable("narrow")).getFirst();
    PartitionData partition = new PartitionData(table.spec().partitionType());
    partition.set(0, ByteBuffer.wrap(new byte[] {0x41}));
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(file.location())
                .withFileSizeInBytes(file.fileSizeInBytes())
                .withRecordCount(1)
                .withPartition(partition)
                .build())
        .commit();
    assertRows("SELECT hex(p) FROM lake.db.binary_key", "41");
    for (String condition :
        List.of(
            "p = X'41'",
            "p IN (X'41', X'42')",
            "p <=> X'41'",
            "p <> X'42'",
            "p < X'FF'",
            "CAST(p AS STRING) = 'A'",
            "length(p) = 1")) {
      assertRows("SELECT id FROM lake.db.binary_key WHERE " + condition, "1");
      assertRows("SELECT id FROM lake.db.binary_key WHERE NOT (" + condition + ")");
    }
  }

  @Test
  void refusesNotNullOnAStructField() {
    execute("CREATE TABLE lake.db.nested_rule (id INT)");
    for (String statement :
        List.of(
            "CREATE TABLE lake.db.refused_rule (s STRUCT<a: INT NOT NULL>)",
            "CREATE TABLE refused_rule (s ARRAY<STRUCT<a: STRUCT<b: INT NOT NULL>>>)",
            "ALTER TABLE lake.db.nested_rule ADD COLUMN s STRUCT<a: INT NOT NULL>")) {
      assertFails(statement, "NOT NULL on a field of a struct");
    }
  }

  @Test
  void refusesAnInsertThatSparkWouldMatchByName() {
    execute(
        "CREATE TABLE lake.db.any_schema (net INT, tax INT) TBLPROPERTIES ('write.spark.accept-any-schema' = 'true')");
    String insert = "INSERT INTO lake.db.any_schema ";
    assertFails(insert + "SELECT 1 AS tax, 10 AS net", "accept-any-schema");
    assertFails(
        "SET `spark.sql.iceberg.merge-schema` = true; " + insert + "SELECT 10 AS net, 1 AS fee",
        "accept-any-schema");
    for (String source :
        List.of(
            "VALUES (10, 1)",
            "SELECT 10 AS net, 1 AS TAX",
            "BY NAME SELECT 1 AS tax, 10 AS net",
            "(tax, net) SELECT 1 AS tax, 10 AS net")) {
      execute(insert + source);
    }
    assertRows("SELECT sum(net) FROM lake.db.any_schema", "40");
  }

  @Test
  void refusesADynamicOverwriteThatWouldReplaceTheOtherBucketsOfClusteredBy() {
    String dynamicMode = "SET spark.sql.sources.partitionOverwriteMode = dynamic; ";
    for (String table : List.of("lake.db.unbucketed", "unbucketed")) {
      String create =
          "CREATE OR REPLACE TABLE %s (id INT, p INT) %s "
              .formatted(
                  table,
                  table.contains(".")
                      ? ""
                      : "USING iceberg LOCATION '"
                          + cluster.getFilesDirectory().resolve(table)
                          + "'");
      String overwrite = "INSERT OVERWRITE " + table + " VALUES (1, 0), (2, 0)";
      execute(create + "CLUSTERED BY (ID) INTO 4 BUCKETS");
      execute(dynamicMode + overwrite);
      assertFails(dynamicMode + overwrite, "CLUSTERED BY");
      execute("SET spark.sql.sources.partitionOverwriteMode = static; " + overwrite);
      execute(dynamicMode + "INSERT INTO " + table + " VALUES (3, 0)");
      assertRows("SELECT count(*) FROM " + table, "3");

      execute(create + "PARTITIONED BY (p) CLUSTERED BY (id) INTO 4 BUCKETS; " + overwrite);
      assertFails(
          dynamicMode + "INSERT OVERWRITE " + table + " PARTITION (p = 0) VALUES (1)",
          "CLUSTERED BY");

      execute(create + "; " + overwrite);
      execute(dynamicMode + overwrite);
    }
  }

  @Test
  void dynamicOverwriteAddsPartitionsToATableWithClusteredBy() {
    String dynamicMode = "SET spark.sql.sources.partitionOverwriteMode = dynamic; ";
    String table = "lake.db.clustered_days";
    execute(
        "CREATE TABLE %s (id INT, p INT) PARTITIONED BY (p) CLUSTERED BY (id) INTO 4 BUCKETS"
            .formatted(table));
    execute(
        dynamicMode
            + """
            FROM range(8)
            INSERT OVERWRITE %1$s PARTITION (p = 0) SELECT id
            INSERT OVERWRITE %1$s PARTITION (p = 1) SELECT id;
            INSERT OVERWRITE %1$s VALUES (1, 2)
            """
                .formatted(table));
    assertFails(
        dynamicMode + "INSERT OVERWRITE " + table + " VALUES (1, 1), (1, 3)", "CLUSTERED BY");
    assertRows("SELECT count(*) FROM " + table, "17");
  }

  @Test
  @ExpectedToFail("CLUSTERED BY adds no partition field, so the overwrite is refused")
  void dynamicOverwriteKeepsTheOtherBucketsOfClusteredBy() {
    execute(
        """
        CREATE TABLE lake.db.clustered (id INT) USING iceberg CLUSTERED BY (id) INTO 4 BUCKETS;
        CREATE TABLE lake.db.bucket_field (id INT) USING iceberg PARTITIONED BY (bucket(4, id))
        """);
    for (String table : List.of("lake.db.clustered", "lake.db.bucket_field")) {
      execute(
          "SET spark.sql.sources.partitionOverwriteMode = dynamic; INSERT INTO %1$s SELECT id FROM range(8); INSERT OVERWRITE %1$s VALUES (1)"
              .formatted(table));
    }
    assertRows(
        "SELECT count(*) FROM (TABLE lake.db.bucket_field EXCEPT TABLE lake.db.clustered)", "0");
  }

  @Test
  @ExpectedToFail(
      "The Iceberg library refuses a commit that is a minute older than the last snapshot")
  void writesAfterASnapshotOfAFastClock() {
    execute("CREATE TABLE lake.db.correct_clock AS SELECT 1 AS id");
    BaseTable table =
        (BaseTable) server.getBackend().loadTable(TableIdentifier.of("db", "correct_clock"));
    String json =
        Pattern.compile("(?<=-ms\":)\\d+")
            .matcher(TableMetadataParser.toJson(table.operations().current()))
            .replaceAll(time -> Long.toString(Long.parseLong(time.group()) + 3_600_000));
    String location = table.location() + "/metadata/fast.metadata.json";
    TableMetadataParser.write(
        TableMetadataParser.fromJson(json), table.io().newOutputFile(location));
    server.getBackend().registerTable(TableIdentifier.of("db", "fast_clock"), location);
    try {
      execute("INSERT INTO lake.db.fast_clock VALUES (2)");
      assertRows("SELECT sum(id) FROM lake.db.fast_clock", "3");
    } finally {
      server.getBackend().dropTable(TableIdentifier.of("db", "fast_clock"), /* purge= */ false);
    }
  }

  @Test
  void refusesANameWhoseSpellingIsThatOfAnotherTable() {
    execute("CREATE TABLE lake.db.cased AS SELECT 1 AS id");
    assertRows("TABLE LAKE.DB.CASED", "1");
    server
        .getBackend()
        .createTable(TableIdentifier.of("db", "Cased"), server.loadTable("cased").schema());
    assertFails("DELETE FROM lake.db.Cased", "upper-case");
    assertFails("USE lake.db; TABLE `Cased`", "upper-case");
    assertRows("TABLE lake.db.cased", "1");
    server.getBackend().dropTable(TableIdentifier.of("db", "Cased"), false);
  }
}
