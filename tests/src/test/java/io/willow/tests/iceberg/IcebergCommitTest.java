package io.willow.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.willow.api.RunReport;
import io.willow.api.RunRequest;
import io.willow.tests.TestCluster;
import io.willow.tests.iceberg.RestCatalogServer.GatewayException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commits to a REST catalog whose requests are lost, delayed, repeated or refused. */
class IcebergCommitTest extends IcebergFixture {
  private static final Schema STRING_ID =
      new Schema(Types.NestedField.optional(1, "id", Types.StringType.get()));

  private static TableIdentifier createIdentifier(String table) {
    return TableIdentifier.of("db", table);
  }

  /** Applies the next commit, runs {@code action}, and loses the reply. */
  private void loseReplyAfter(String table, Runnable action) {
    server.interceptNextCommit(
        table,
        commit -> {
          var _ = commit.get();
          action.run();
          throw new IOException("The reply is lost");
        });
  }

  private void runBeforeCommit(String table, Runnable action) {
    server.interceptNextCommit(
        table,
        commit -> {
          action.run();
          return commit.get();
        });
  }

  @Test
  void repeatedFenceKeepsLaterCommits() {
    execute("CREATE TABLE lake.db.fenced PARTITIONED BY (p) AS SELECT 0 AS id, 0 AS p");
    server.interceptNextCommit(
        "fenced",
        _ -> {
          server.interceptNextCommit(
              "fenced",
              fence -> {
                var _ = fence.get();
                execute("INSERT INTO lake.db.fenced PARTITION (p = 2) VALUES (2)");
                return fence.get();
              });
          throw new IOException("The request is lost");
        });
    execute("INSERT INTO lake.db.fenced PARTITION (p = 1) VALUES (1)");
    assertRows("SELECT id FROM lake.db.fenced", "0", "1", "2");
  }

  @Test
  void recoveryFindsARenamedTable() {
    execute("CREATE TABLE lake.db.old_name AS SELECT 1 AS id");
    loseReplyAfter(
        "old_name",
        () ->
            server
                .getBackend()
                .renameTable(createIdentifier("old_name"), createIdentifier("new_name")));
    execute("INSERT INTO lake.db.old_name VALUES (2)");
    assertRows("TABLE lake.db.new_name", "1", "2");
  }

  @Test
  void recoveryOutlastsAGatewayWithoutARoute() {
    execute("CREATE TABLE lake.db.unrouted AS SELECT 1 AS id");
    AtomicInteger loadCount = new AtomicInteger();
    loseReplyAfter(
        "unrouted",
        () ->
            server.setLoadListener(
                () -> {
                  if (loadCount.incrementAndGet() <= 3) {
                    throw new GatewayException(404);
                  }
                }));
    execute("INSERT INTO lake.db.unrouted VALUES (2)");
    assertRows("TABLE lake.db.unrouted", "1", "2");
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 401, 403, 404, 409})
  void refusedRequestIsFencedSinceACopyMayBeInFlight(int status) {
    String name = "refused_" + status;
    execute("CREATE TABLE lake.db." + name + " AS SELECT 1 AS id");
    AtomicReference<Supplier<Object>> request = new AtomicReference<>();
    server.interceptNextCommit(
        name,
        commit -> {
          request.set(commit);
          throw new GatewayException(status);
        });
    boolean isCommitted =
        cluster.runJobs("INSERT INTO lake.db." + name + " VALUES (2)").jobs().getFirst().error()
            == null;
    assertThatThrownBy(request.get()::get).isInstanceOf(CommitFailedException.class);
    assertRows("SELECT sum(id) FROM lake.db." + name, isCommitted ? "3" : "1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO lake.db.unknown_1", "CREATE TABLE lake.db.unknown_2 AS"})
  void jobThatCannotBeFencedKeepsItsFiles(String statement) {
    execute("CREATE TABLE IF NOT EXISTS lake.db.unknown_1 (id INT)");
    List<Supplier<Object>> requests = new CopyOnWriteArrayList<>();
    server.interceptEveryCommit(
        commit -> {
          requests.add(commit);
          throw new GatewayException(requests.size() == 1 ? 504 : 403);
        });
    assertFails(statement + " SELECT 7 AS id", "outcome of the commit is unknown");
    var _ = requests.getFirst().get();
    assertRows("TABLE " + statement.split(" ", -1)[2], "7");
  }

  @Test
  void writeToACatalogWithoutCommitsFails() {
    execute("CREATE TABLE lake.db.read_only (id INT)");
    server.interceptEveryCommit(
        _ -> {
          throw new UnsupportedOperationException("no commits");
        });
    assertFails("INSERT INTO lake.db.read_only VALUES (1)", "no commits");
  }

  @Test
  void dropThatIsToldToRetryFencesItsFirstRequest() {
    execute("CREATE TABLE lake.db.reused AS SELECT 1 AS id");
    AtomicReference<Supplier<Object>> request = new AtomicReference<>();
    server.interceptNextCommit(
        "reused",
        rename -> {
          request.set(rename);
          throw new GatewayException(503);
        });
    execute("DROP TABLE lake.db.reused", "CREATE TABLE lake.db.reused AS SELECT 2 AS id");
    assertThatThrownBy(request.get()::get).isInstanceOf(AlreadyExistsException.class);
    assertRows("TABLE lake.db.reused", "2");
  }

  @Test
  void renameWhoseNamesAreBothTakenReportsTheTablesName() {
    execute("CREATE TABLE lake.db.staging AS SELECT 1 AS id");
    loseReplyAfter(
        "staging",
        () ->
            Stream.of("staging", "published")
                .forEach(
                    name -> server.getBackend().createTable(createIdentifier(name), STRING_ID)));
    String error =
        cluster
            .runJobs("ALTER TABLE lake.db.staging RENAME TO lake.db.published")
            .jobs()
            .getFirst()
            .error();
    String name =
        "lake.db."
            + cluster.queryRows("SHOW TABLES IN lake.db LIKE 'willow_fence*'").getFirst().get(1);
    assertThat(error).contains("it is now called " + name);
    assertRows("TABLE " + name, "1");
  }

  @Test
  void rollbackDoesNotReopenAFencedRequest() {
    execute(
        "CREATE TABLE lake.db.reopened TBLPROPERTIES ('format-version' = '1') AS SELECT 1 AS id");
    long snapshotId = server.loadTable("reopened").currentSnapshot().snapshotId();
    Supplier<Object> request =
        delayRequest("reopened", "INSERT OVERWRITE lake.db.reopened VALUES (2)");
    execute("CALL lake.system.rollback_to_snapshot('db.reopened', " + snapshotId + ")");
    assertThatThrownBy(request::get).isInstanceOf(CommitFailedException.class);
    assertRows("TABLE lake.db.reopened", "1");
  }

  @Test
  void replacementWithNewColumnsSurvivesALostRequest() {
    execute("CREATE TABLE lake.db.widened AS SELECT 1 AS id");
    Supplier<Object> request =
        delayRequest(
            "widened", "CREATE OR REPLACE TABLE lake.db.widened AS SELECT 2 AS id, 3 AS added");
    assertThatThrownBy(request::get).isInstanceOf(CommitFailedException.class);
    assertRows("TABLE lake.db.widened", "2|3");
  }

  @Test
  void fenceDoesNotCountAsARetainedSnapshot() {
    execute(
        "CREATE TABLE lake.db.counted AS SELECT 1 AS id",
        "INSERT OVERWRITE lake.db.counted VALUES (2)");
    long snapshotId = server.loadTable("counted").currentSnapshot().snapshotId();
    execute("INSERT OVERWRITE lake.db.counted VALUES (3)");
    var _ = delayRequest("counted", "CALL lake.system.expire_snapshots('db.counted', now(), 2)");
    assertRows("SELECT * FROM lake.db.counted VERSION AS OF " + snapshotId, "2");
  }

  @Test
  void markOfAnUnsettledCommitIsNotEvicted() {
    execute("CREATE TABLE lake.db.marked (id INT, p INT) PARTITIONED BY (p)");
    loseReplyAfter(
        "marked",
        () -> {
          var marks = server.loadTable("marked").updateProperties();
          IntStream.range(0, 64)
              .forEach(index -> marks.set("willow.commit.job" + index, "9999999999999"));
          marks.commit();
          execute("INSERT INTO lake.db.marked PARTITION (p = 2) VALUES (2)");
          server.loadTable("marked").expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
        });
    execute("INSERT INTO lake.db.marked PARTITION (p = 1) VALUES (1)");
    assertRows("SELECT id FROM lake.db.marked", "1", "2");
  }

  @Test
  void updateConflictsWithAnEqualityDeleteInARewrittenFile() throws Exception {
    execute("CREATE TABLE lake.db.upserted AS SELECT explode(array(1, 2, 3)) AS id");
    Table table = server.loadTable("upserted");
    var bounds = Map.of(1, Conversions.toByteBuffer(Types.IntegerType.get(), 1));
    DeleteFile deletes =
        writeDeleteFile(
            FileMetadata.deleteFileBuilder(table.spec())
                .ofEqualityDeletes(1)
                .withMetrics(
                    new org.apache.iceberg.Metrics(1L, null, null, null, null, bounds, bounds)),
            "SELECT 1 AS id",
            "id: 1");
    runBeforeCommit("upserted", () -> table.newRowDelta().addDeletes(deletes).commit());
    assertFails("UPDATE lake.db.upserted SET id = 4 WHERE id = 3", "has deleted rows");
    assertRows("TABLE lake.db.upserted", "2", "3");
  }

  @Test
  void rowChangesConflictWithChangesOfTheRowsThatTheyRead() throws IOException {
    execute("CREATE TABLE lake.db.skewed AS SELECT 2 AS id");
    Table table = server.loadTable("skewed");
    DataFile file = listFiles(table).getFirst();
    execute("INSERT INTO lake.db.skewed VALUES (1)");
    runBeforeCommit("skewed", () -> table.newDelete().deleteFile(file).commit());
    assertFails(
        "DELETE FROM lake.db.skewed WHERE id < (SELECT max(id) FROM lake.db.skewed)",
        "has deleted rows");
    assertRows("TABLE lake.db.skewed", "1");
  }

  @Test
  void mergeThatOnlyInsertsConflictsWithAnAppend() throws IOException {
    execute("CREATE TABLE lake.db.merged AS SELECT 2 AS id");
    Table table = server.loadTable("merged");
    DataFile file = listFiles(table).getFirst();
    execute("INSERT OVERWRITE lake.db.merged VALUES (1)");
    runBeforeCommit("merged", () -> table.newAppend().appendFile(file).commit());
    String merge =
        "MERGE INTO lake.db.merged t USING (SELECT 2 AS id UNION ALL SELECT 3) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *";
    assertFails(merge, "conflicting files");
    execute(merge);
    assertRows("TABLE lake.db.merged", "1", "2", "3");
  }

  @Test
  void insertConflictsWithAReplacementThatChangesAType() {
    execute("CREATE TABLE lake.db.retyped (id INT)");
    runBeforeCommit(
        "retyped",
        () ->
            server
                .getBackend()
                .newReplaceTableTransaction(createIdentifier("retyped"), STRING_ID, false)
                .commitTransaction());
    assertFails("INSERT INTO lake.db.retyped VALUES (1)", "column id changed");
    assertRows("TABLE lake.db.retyped");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void expiryKeepsAConcurrentlyCreatedTag(int formatVersion) {
    String name = "late_tag_" + formatVersion;
    execute(
        "CREATE TABLE lake.db.%s TBLPROPERTIES ('format-version' = '%d') AS SELECT 1 AS id"
            .formatted(name, formatVersion));
    long snapshotId = server.loadTable(name).currentSnapshot().snapshotId();
    execute("INSERT OVERWRITE lake.db." + name + " VALUES (2)");
    runBeforeCommit(
        name,
        () -> server.loadTable(name).manageSnapshots().createTag("kept", snapshotId).commit());
    execute(
        "CALL lake.system.expire_snapshots('db." + name + "', now())",
        "INSERT INTO lake.db." + name + " VALUES (3)");
    assertRows("SELECT * FROM lake.db." + name + " VERSION AS OF 'kept'", "1");
    assertRows("TABLE lake.db." + name, "2", "3");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void dropFailsIfAnyRequestIsNotAllowed(int refusedRequest) {
    String table = "lake.db.undroppable_" + refusedRequest;
    execute("CREATE TABLE " + table + " AS SELECT 1 AS id");
    AtomicInteger requestCount = new AtomicInteger();
    server.interceptEveryCommit(
        request -> {
          if (requestCount.incrementAndGet() == refusedRequest) {
            throw new GatewayException(405);
          }
          return request.get();
        });
    assertFails("DROP TABLE " + table, "405");
    assertRows("TABLE " + table, "1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cancellationDuringACommitEndsTheJob(boolean isCatalogAvailable) {
    String name = "cancelled_" + isCatalogAvailable;
    execute("CREATE TABLE lake.db." + name + " (id INT)");
    CompletableFuture<String> runId = new CompletableFuture<>();
    server.interceptNextCommit(
        name,
        _ -> {
          cluster.getClient().cancelRun(runId.join());
          throw new GatewayException(504);
        });
    if (!isCatalogAvailable) {
      server.interceptEveryCommit(
          _ -> {
            throw new GatewayException(504);
          });
    }
    runId.complete(cluster.submitJobs(List.of("INSERT INTO lake.db." + name + " VALUES (1)")));
    String error = String.valueOf(cluster.awaitRun(runId.join()).jobs().getFirst().error());
    assertThat(error).containsIgnoringCase("cancelled");
    assertThat(error.contains("unknown")).isEqualTo(!isCatalogAvailable);
    assertRows("TABLE lake.db." + name);
  }

  @Test
  void lateCreationSucceedsOnlyWhileTheNameIsFree() {
    Supplier<Object> request =
        delayRequest("recreated", "CREATE TABLE lake.db.recreated AS SELECT 1 AS id");
    execute("DROP TABLE lake.db.recreated", "CREATE TABLE lake.db.recreated AS SELECT 2 AS id");
    assertThatThrownBy(request::get).isInstanceOf(RuntimeException.class);
    assertRows("TABLE lake.db.recreated", "2");

    execute("DROP TABLE lake.db.recreated");
    var _ = request.get();
    assertRows("TABLE lake.db.recreated", "1");
  }

  @Test
  void renamedTableIsUnderATemporaryNameBetweenItsTwoRequests() {
    execute("CREATE TABLE lake.db.atomic_old (id INT)");
    UUID uuid = server.loadTable("atomic_old").uuid();
    CompletableFuture<List<String>> names = new CompletableFuture<>();
    loseReplyAfter(
        "atomic_old",
        () ->
            names.complete(
                server.getBackend().listTables(createIdentifier("atomic_old").namespace()).stream()
                    .map(TableIdentifier::name)
                    .filter(name -> server.loadTable(name).uuid().equals(uuid))
                    .toList()));
    execute("ALTER TABLE lake.db.atomic_old RENAME TO lake.db.atomic_new");
    assertThat(names.join()).singleElement().asString().startsWith("willow_fence_");
    assertThat(server.loadTable("atomic_new").uuid()).isEqualTo(uuid);
  }

  @Test
  void retryDoesNotRepeatAJobWithAnUnknownOutcome() {
    execute("CREATE TABLE lake.db.retried (id INT)");
    List<Supplier<Object>> requests = new CopyOnWriteArrayList<>();
    server.interceptEveryCommit(
        commit -> {
          requests.add(commit);
          throw new GatewayException(requests.size() == 1 ? 504 : 403);
        });
    String insert = "INSERT INTO lake.db.retried VALUES (1)";
    assertThat(retryRun("unknown", insert).jobs().getFirst().error()).contains("unknown");
    var _ = requests.getFirst().get();
    removeInterceptor();

    for (String statement : List.of(insert, "SELECT 1", insert)) {
      assertThatThrownBy(() -> retryRun("unknown", statement)).hasMessageContaining("unknown");
    }
    assertRows("TABLE lake.db.retried", "1");
  }

  private RunReport retryRun(String runId, String sql) {
    List<RunRequest.JobSource> sources = List.of(new RunRequest.JobSource("script", sql));
    cluster
        .getClient()
        .submitRun(new RunRequest(runId, sources, 0, 0, Map.of(), "default", 0, 0, true));
    return cluster.awaitRun(runId);
  }

  /** Runs {@code action} and kills the coordinator in place of the commit to {@code table}. */
  private void runWithFailover(String table, String statement, Runnable action) {
    CompletableFuture<Void> committing = new CompletableFuture<>();
    CompletableFuture<Void> killed = new CompletableFuture<>();
    server.interceptNextCommit(
        table,
        _ -> {
          committing.complete(null);
          killed.join();
          throw new IOException("The request is lost");
        });
    String runId = cluster.submitJobs(List.of(statement));
    TestCluster.waitUntil("the job commits", committing::isDone);
    action.run();
    killCoordinator();
    killed.complete(null);
    cluster.runCommand("cluster", "up");
    assertThat(cluster.awaitRun(runId).jobs().getFirst().error()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void jobKeepsItsInputSnapshotAcrossAFailover(boolean keepsMetadataFile) {
    String input = "input_" + keepsMetadataFile;
    String output = "output_" + keepsMetadataFile;
    execute(
        "CREATE TABLE lake.db." + input + " AS SELECT 1 AS id",
        "CREATE TABLE lake.db." + output + " (id INT)");
    runWithFailover(
        output,
        "INSERT INTO lake.db.%s TABLE lake.db.%s".formatted(output, input),
        () -> {
          BaseTable table = (BaseTable) server.loadTable(input);
          String metadataFile = table.operations().current().metadataFileLocation();
          table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
          if (!keepsMetadataFile) {
            table.io().deleteFile(metadataFile);
          }
        });
    assertRows("TABLE lake.db." + output, "1");
  }

  @Test
  void rowChangeIsCommittedOnceAcrossAFailover() {
    execute("CREATE TABLE lake.db.counter AS SELECT 1 AS id");
    runWithFailover("counter", "UPDATE lake.db.counter SET id = id + 1", () -> {});
    assertRows("TABLE lake.db.counter", "2");
  }

  @Test
  void commitDeletesOnlyTheAbandonedFilesOfItsOwnJob() throws IOException {
    execute("CREATE TABLE lake.db.tidied (id INT)");
    Path directory = Path.of(server.loadTable("tidied").location(), "data");
    runWithFailover(
        "tidied",
        "INSERT INTO lake.db.tidied VALUES (1)",
        () -> {
          Path jobDirectory = directory.toFile().listFiles()[0].toPath();
          assertDoesNotThrow(() -> Files.createFile(jobDirectory.resolve("abandoned.parquet")));
          assertDoesNotThrow(() -> Files.createFile(directory.resolve("foreign.parquet")));
        });
    assertRows("TABLE lake.db.tidied", "1");
    assertThat(directory.resolve("foreign.parquet")).exists();
    assertThat(countDataFiles(directory)).isEqualTo(2);
  }

  @Test
  void refusedSwapDeletesOnlyItsOwnMetadataFile() throws IOException {
    Path location = cluster.getFilesDirectory().resolve("swapped");
    execute(
        "CREATE TABLE swapped (p INT, id INT) USING iceberg PARTITIONED BY (p) LOCATION '"
            + location
            + "'");
    cluster.runJobs(
        IntStream.range(0, 8)
            .mapToObj(index -> "INSERT INTO swapped PARTITION (p = " + index + ") VALUES (1)")
            .toArray(String[]::new));
    assertRows("SELECT count(*) FROM swapped", "8");
    try (Stream<Path> files = Files.list(location.resolve("metadata"))) {
      assertThat(files.map(Path::toString).filter(file -> file.endsWith(".metadata.json")))
          .containsExactlyInAnyOrderElementsOf(
              cluster.queryRows("SELECT file FROM swapped.metadata_log_entries").stream()
                  .map(List::getFirst)
                  .toList());
    }
  }

  @Test
  @ExpectedToFail("Ending the job could leave the table under its temporary name")
  void cancellationEndsADropWhileTheCatalogIsUnavailable() {
    execute("CREATE TABLE lake.db.undecided (id INT)");
    AtomicInteger requestCount = new AtomicInteger();
    server.interceptEveryCommit(
        request -> {
          if (requestCount.incrementAndGet() == 1) {
            var _ = request.get();
          }
          throw new GatewayException(504);
        });
    String runId = cluster.submitJobs(List.of("DROP TABLE lake.db.undecided"));
    TestCluster.waitUntil("the job commits", () -> requestCount.get() > 0);
    cluster.getClient().cancelRun(runId);
    // Any other statement ends within seven requests of its cancellation.
    int maxRequestCount = requestCount.get() + 8;
    BooleanSupplier isFinished = () -> cluster.getClient().getRun(runId, 0).finished();
    TestCluster.waitUntil(
        "the job ends or keeps trying",
        () -> isFinished.getAsBoolean() || requestCount.get() >= maxRequestCount);
    boolean hasEnded = isFinished.getAsBoolean();
    removeInterceptor();
    cluster.awaitRun(runId);
    assertThat(hasEnded).isTrue();
  }

  @Test
  void jobKeepsTheFilesOfADirectoryAcrossAFailover() throws IOException {
    assertThat(countRowsAcrossFailover("arriving", 1, "", "p=0/late.csv", "p=1/late.csv"))
        .isEqualTo(1);
    assertThat(countRowsAcrossFailover("matched", 1500, "/*/*.csv", "p=0/late.csv"))
        .isEqualTo(1500);
  }

  @Test
  void jobListsItsDirectoryAgainIfAFileWasReplacedBeforeAFailover() throws IOException {
    assertThat(countRowsAcrossFailover("rewritten", 1, "", "p=0/0.csv", "p=1/late.csv"))
        .isEqualTo(4);
  }

  @Test
  void jobKeepsTheFilesOfALargeDirectoryAcrossAFailover() throws IOException {
    assertThat(countRowsAcrossFailover("large", 10_000, "", "p=0/late.csv", "p=1/late.csv"))
        .isEqualTo(10_000);
  }

  @Test
  void jobKeepsTheFilesOfALargeDirectoryThatGrowsByHalfBeforeAFailover() throws IOException {
    String[] laterPaths =
        IntStream.range(0, 7500).mapToObj("p=0/late-%d.csv"::formatted).toArray(String[]::new);
    assertThat(countRowsAcrossFailover("growing", 15_000, "", laterPaths)).isEqualTo(15_000);
  }

  /** Counts files of one row, while {@code laterPaths} get two rows just before the failover. */
  private int countRowsAcrossFailover(
      String name, int fileCount, String pattern, String... laterPaths) throws IOException {
    Path directory = cluster.getFilesDirectory().resolve(name);
    for (int index = 0; index < fileCount; index++) {
      writeFile(directory.resolve("p=0/" + index + ".csv"), "1\n");
    }
    execute("CREATE TABLE lake.db." + name + " (row_count BIGINT)");
    runWithFailover(
        name,
        "INSERT INTO lake.db." + name + " SELECT count(*) FROM csv.`" + directory + pattern + "`",
        () -> {
          for (String path : laterPaths) {
            assertDoesNotThrow(() -> writeFile(directory.resolve(path), "2\n2\n"));
          }
        });
    return Integer.parseInt(cluster.queryRows("TABLE lake.db." + name).getFirst().getFirst());
  }

  private static void writeFile(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
  }

  @Test
  void jobThatEndsBeforeItIsPlannedAgainLeavesNoFiles() throws IOException {
    execute("CREATE TABLE lake.db.abandoned (id INT)");
    Path directory = Path.of(server.loadTable("abandoned").location(), "data");
    CompletableFuture<Void> committing = new CompletableFuture<>();
    CompletableFuture<Void> cancelled = new CompletableFuture<>();
    // Once the job has files, its commit and its next planning both wait for the table's metadata.
    server.setLoadListener(
        () -> {
          if (Files.exists(directory)) {
            committing.complete(null);
            cancelled.join();
          }
        });
    String runId = cluster.submitJobs(List.of("INSERT INTO lake.db.abandoned VALUES (1)"));
    TestCluster.waitUntil("the job commits", committing::isDone);
    try {
      killCoordinator();
      cluster.runCommand("cluster", "up");
      assertThat(countDataFiles(directory)).isPositive();
      cluster.getClient().cancelRun(runId);
    } finally {
      cancelled.complete(null);
    }
    assertThat(cluster.awaitRun(runId).jobs().getFirst().error()).containsIgnoringCase("cancelled");
    TestCluster.waitUntil(
        "the job's files are deleted", () -> directory.toFile().list().length == 0);
  }

  @Test
  void expiryKeepsTheInputOfAJobWhoseCommitIsPending() {
    for (String name : List.of("staging", "unread")) {
      execute(
          "CREATE TABLE %s USING iceberg LOCATION '%s' AS SELECT 1 AS id"
              .formatted(name, cluster.getFilesDirectory().resolve(name)));
    }
    execute("CREATE TABLE lake.db.archive (id INT)");
    String cleanup = "TRUNCATE TABLE %1$s; CALL system.expire_snapshots('%1$s', now(), 1)";
    runWithFailover(
        "archive",
        "INSERT INTO lake.db.archive TABLE staging",
        () -> {
          cluster.submitJobs(List.of(cleanup.formatted("staging")));
          TestCluster.waitUntil(
              "the input snapshot has expired",
              () ->
                  cluster
                      .queryRows("SELECT 1 FROM staging.snapshots WHERE operation = 'append'")
                      .isEmpty());
          // An expiry that waits for no reader ends before this later one does.
          execute(cleanup.formatted("unread"));
        });
    assertRows("TABLE lake.db.archive", "1");
  }
}
