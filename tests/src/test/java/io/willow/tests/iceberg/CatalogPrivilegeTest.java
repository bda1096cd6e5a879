package io.willow.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.willow.tests.TestCluster;
import io.willow.tests.access.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CatalogPrivilegeTest extends IcebergFixture {
  /** Runs first, so that the coordinator finds the existing tables by listing the catalog. */
  @Test
  @Order(1)
  void creatorOwnsItsTablesAndPathsDoNotBypassThem() {
    TestUser owner = TestUser.create(cluster, "owner");
    TestUser guest = TestUser.create(cluster, "guest");
    execute(
        "CREATE DATABASE lake.existing",
        "CREATE TABLE lake.existing.t AS SELECT 1 AS n",
        "CREATE TABLE lake.existing.u TBLPROPERTIES ('write.data.path' = '%s/elsewhere') AS SELECT 1 AS n"
            .formatted(cluster.getFilesDirectory()),
        "CREATE TABLE lake.existing.nested.t LOCATION '%s/nested' AS SELECT 1 AS n"
            .formatted(cluster.getFilesDirectory()),
        "GRANT CREATE ON CATALOG lake TO " + owner.name(),
        "GRANT SELECT ON CATALOG spark_catalog TO " + guest.name(),
        "GRANT SELECT ON LOCATION '" + cluster.getFilesDirectory() + "' TO " + guest.name());
    owner.queryRows(
        """
        CREATE DATABASE lake.existing;
        CREATE DATABASE lake.sales;
        CREATE TABLE lake.sales.t AS SELECT 1 AS n;
        INSERT INTO lake.sales.t SELECT 2;
        DELETE FROM lake.sales.t WHERE n = 1
        """);
    owner.assertDenied("TABLE lake.existing.t", "SELECT");
    owner.assertDeniedAtSubmission("INSERT INTO lake.existing.t SELECT 2", "needs MODIFY");
    owner.assertDenied("CREATE TABLE t (n INT)", "CREATE");
    guest.assertDenied("TABLE lake.sales.t.files", "SELECT");
    guest.assertDenied(
        "TABLE parquet.`" + cluster.getFilesDirectory() + "/warehouse/sales`",
        "overlaps the files of table lake.sales.t");
    guest.assertDenied(
        "TABLE parquet.`" + cluster.getFilesDirectory() + "/elsewhere/*`",
        "overlaps the files of table lake.existing.u");
    guest.assertDenied(
        "TABLE parquet.`" + cluster.getFilesDirectory() + "/nested/data/*`",
        "overlaps the files of table lake.existing.nested.t");
    assertThat(guest.queryRows("SHOW TABLES IN lake.sales")).isEmpty();

    owner.queryRows("GRANT SELECT ON lake.sales.t TO " + guest.name());
    assertThat(guest.queryColumn("TABLE lake.sales.t", 0)).containsExactly("2");
    assertThat(guest.queryRows("TABLE lake.sales.t.snapshots")).isNotEmpty();
    assertThat(owner.queryColumn("SHOW GRANTS ON DATABASE lake.sales", 1)).contains("OWNERSHIP");
  }

  @Test
  void grantsDoNotApplyToATableThatAnotherEngineGivesTheName() {
    TestUser guest = TestUser.create(cluster, "guest");
    execute(
        "CREATE TABLE lake.db.shared AS SELECT 1 AS n",
        "CREATE TABLE lake.db.secret AS SELECT 2 AS n",
        "GRANT SELECT ON lake.db.shared TO " + guest.name(),
        "CREATE OR REPLACE TABLE lake.db.shared AS SELECT 3 AS n");
    assertThat(guest.queryColumn("TABLE lake.db.shared", 0)).containsExactly("3");

    server.getBackend().dropTable(TableIdentifier.of("db", "shared"), false);
    server
        .getBackend()
        .renameTable(TableIdentifier.of("db", "secret"), TableIdentifier.of("db", "shared"));

    guest.assertDenied("TABLE lake.db.shared", "SELECT");
  }

  @Test
  void grantsSurviveTheOwnersChanges() {
    TestUser owner = TestUser.create(cluster, "owner");
    TestUser guest = TestUser.create(cluster, "guest");
    execute("CREATE DATABASE lake.kept", "GRANT CREATE ON DATABASE lake.kept TO " + owner.name());
    owner.queryRows(
        """
        CREATE TABLE lake.kept.old (n INT);
        GRANT SELECT ON lake.kept.old TO %s;
        CREATE TABLE IF NOT EXISTS lake.kept.old (n INT);
        ALTER TABLE lake.kept.old RENAME TO lake.kept.t;
        CREATE OR REPLACE TABLE lake.kept.t TBLPROPERTIES ('willow.creator' = 'copied') AS SELECT 1 AS n;
        ALTER TABLE lake.kept.t SET TBLPROPERTIES ('team' = 'sales');
        UPDATE lake.kept.t SET n = 2
        """
            .formatted(guest.name()));
    assertThat(guest.queryColumn("TABLE lake.kept.t", 0)).containsExactly("2");
  }

  @Test
  void metadataDoesNotReachTheFilesOfAnotherTable() throws IOException {
    TestUser guest = TestUser.create(cluster, "guest");
    execute(
        "CREATE TABLE lake.db.own AS SELECT 1 AS n",
        "CREATE TABLE lake.db.other AS SELECT 2 AS n",
        "GRANT SELECT ON lake.db.own TO " + guest.name(),
        "GRANT SELECT ON LOCATION '" + cluster.getFilesDirectory() + "' TO " + guest.name());

    server
        .loadTable("own")
        .newAppend()
        .appendFile(listFiles(server.loadTable("other")).getFirst())
        .commit();

    guest.assertDenied("TABLE lake.db.own", "overlaps the files of table lake.db.other");
    guest.assertDenied(
        "SELECT n FROM lake.db.own VERSION AS OF 'main'", "outside its own directories");
    execute("GRANT SELECT ON lake.db.other TO " + guest.name());
    assertThat(guest.queryColumn("TABLE lake.db.own", 0)).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void formerLocationsStayProtectedWhicheverEngineMovesTheTable() {
    TestUser stranger = TestUser.create(cluster, "stranger");
    TestUser reader = TestUser.create(cluster, "reader");
    String root = cluster.getFilesDirectory() + "/moving";
    execute(
        "CREATE TABLE lake.db.moved LOCATION '" + root + "/first' AS SELECT 1 AS n",
        "GRANT SELECT ON lake.db.moved TO " + reader.name(),
        "GRANT SELECT ON LOCATION '" + root + "' TO " + stranger.name());
    server.loadTable("moved").updateLocation().setLocation(root + "/second").commit();
    assertThat(reader.queryColumn("TABLE lake.db.moved", 0)).containsExactly("1");
    execute(
        "INSERT INTO lake.db.moved SELECT 2",
        "ALTER TABLE lake.db.moved SET LOCATION '" + root + "/third'",
        "INSERT INTO lake.db.moved SELECT 3");
    server.loadTable("moved").expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

    for (String path : List.of("first", "second", "third")) {
      stranger.assertDenied(
          "TABLE parquet.`%s/%s/data/*`".formatted(root, path),
          "overlaps the files of table lake.db.moved");
    }
    assertThat(reader.queryColumn("TABLE lake.db.moved", 0))
        .containsExactlyInAnyOrder("1", "2", "3");
  }

  @Test
  void locationThatAnotherEngineSetsIsNoticedWithoutAWrite() {
    TestUser stranger = TestUser.create(cluster, "stranger");
    String root = cluster.getFilesDirectory() + "/later";
    String read = "TABLE parquet.`" + root + "`";
    execute(
        "CREATE TABLE lake.db.unnoticed AS SELECT 1 AS n",
        "INSERT OVERWRITE DIRECTORY '" + root + "' USING parquet SELECT 1 AS n",
        "GRANT SELECT ON LOCATION '" + root + "' TO " + stranger.name());
    assertThat(stranger.queryRows(read)).hasSize(1);

    server.loadTable("unnoticed").updateProperties().set("write.data.path", root).commit();

    TestCluster.waitUntil(
        "the coordinator has loaded the table again",
        () -> catchThrowable(() -> stranger.queryRows("EXPLAIN " + read)) != null);
    stranger.assertDenied(read, "overlaps the files of table lake.db.unnoticed");
  }

  private TestUser createUser(String... privileges) {
    TestUser user = TestUser.create(cluster, "user");
    Stream.of(privileges).forEach(text -> execute("GRANT " + text + " TO " + user.name()));
    return user;
  }

  private void renameInOtherEngine(String table, String namespace, String newName) {
    server
        .getBackend()
        .renameTable(TableIdentifier.of("db", table), TableIdentifier.of(namespace, newName));
  }

  @Test
  void defaultLocationOfARenamedTableIsNotGivenToAnotherUser() {
    String location = cluster.getFilesDirectory() + "/warehouse/reused/tmp";
    TestUser ann = createUser("CREATE ON DATABASE lake.reused");
    TestUser bob =
        createUser("CREATE ON DATABASE lake.reused", "SELECT ON LOCATION '" + location + "'");
    String publication =
        "CREATE TABLE lake.reused.tmp AS SELECT 1 AS n; ALTER TABLE lake.reused.tmp RENAME TO lake.reused.";
    ann.queryRows(publication + "first");

    bob.assertDenied("CREATE TABLE lake.reused.tmp (n INT)", "table lake.reused.first");

    ann.queryRows(publication + "second; GRANT SELECT ON lake.reused.second TO " + bob.name());
    bob.assertDenied("TABLE parquet.`" + location + "/data/*`", "table lake.reused.first");
  }

  @Test
  void filesOfATableAreProtectedDuringItsCreation() {
    String location = cluster.getFilesDirectory() + "/creating";
    TestUser bob =
        createUser("CREATE ON DATABASE default", "MODIFY ON LOCATION '" + location + "'");
    List<Throwable> errors = new CopyOnWriteArrayList<>();
    server.interceptNextCommit(
        "creating",
        commit -> {
          Stream.of(
                  "TABLE parquet.`%s/data/*`",
                  "CREATE TABLE intruder (n INT) USING parquet LOCATION '%s/data'",
                  "INSERT OVERWRITE DIRECTORY '%s/data' USING parquet SELECT 2 AS n")
              .forEach(
                  sql -> errors.add(catchThrowable(() -> bob.queryRows(sql.formatted(location)))));
          return commit.get();
        });

    execute(
        "CREATE TABLE lake.db.creating USING iceberg LOCATION '" + location + "' AS SELECT 1 AS n");

    assertThat(errors)
        .hasSize(3)
        .allSatisfy(error -> assertThat(error).hasMessageContaining("table lake.db.creating"));
    assertRows("TABLE lake.db.creating", "1");
  }

  @Test
  void filesOfATableAreProtectedDuringItsRenames() {
    String location = cluster.getFilesDirectory() + "/renaming";
    TestUser stranger = createUser("SELECT ON LOCATION '" + location + "'");
    execute("CREATE TABLE lake.db.renaming_0 LOCATION '" + location + "' AS SELECT 1 AS n");
    Random random = new Random(1);
    server.setLoadListener(() -> LockSupport.parkNanos(random.nextInt(3) / 2 * 20_000_000L));
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletableFuture<Void> renames =
          CompletableFuture.runAsync(
              () -> {
                for (int version = 0; version < 40; version++) {
                  execute(
                      "ALTER TABLE lake.db.renaming_%d RENAME TO lake.db.renaming_%d"
                          .formatted(version, version + 1));
                }
              },
              executor);
      Runnable read =
          () -> {
            while (!renames.isDone()) {
              stranger.assertDenied("TABLE parquet.`" + location + "/data/*`", "lake.db.renaming_");
            }
          };
      Stream.generate(() -> CompletableFuture.runAsync(read, executor))
          .limit(3)
          .toList()
          .forEach(CompletableFuture::join);
      renames.join();
    } finally {
      server.setLoadListener(() -> {});
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 401, 403})
  void catalogErrorDoesNotUnprotectATable(int status) {
    String table = "refused_" + status;
    String location = cluster.getFilesDirectory() + "/" + table;
    TestUser stranger = createUser("SELECT ON LOCATION '" + location + "'");
    String read = "TABLE parquet.`" + location + "/data/*`";
    execute("CREATE TABLE lake.db.%s LOCATION '%s' AS SELECT 1 AS n".formatted(table, location));
    server.interceptReads(
        "db." + table,
        _ -> {
          throw new RestCatalogServer.GatewayException(status);
        });
    try {
      stranger.assertDenied(read, "table lake.db." + table + ", which its catalog refuses");
    } finally {
      server.interceptReads("db." + table, Supplier::get);
    }
    stranger.assertDenied(read, "overlaps the files of table lake.db." + table);
  }

  @ParameterizedTest
  @ValueSource(strings = {"broken_table.t", "broken_listing"})
  void catalogFailureStopsNeitherCreationNorOrphanRemoval(String broken) throws IOException {
    String database = broken.replace(".t", "");
    String table = "lake.%s_user.t".formatted(database);
    String location = cluster.getFilesDirectory() + "/warehouse/" + database + "_user/t";
    execute("CREATE DATABASE lake." + database + "_user");
    TestUser user = createUser("CREATE ON DATABASE lake." + database + "_user");
    server.interceptReads(
        broken,
        _ -> {
          throw new IllegalStateException("The metadata file is missing");
        });
    try {
      server.getBackend().createNamespace(Namespace.of(database));
      server
          .getBackend()
          .createTable(TableIdentifier.of(database, "t"), new org.apache.iceberg.Schema());
      execute("CREATE TABLE lake.db.%s AS SELECT 1 AS n".formatted(database));
      // This lists the catalog at once, so the creation below meets the failure.
      execute("CALL lake.system.remove_orphan_files(table => 'db.%s')".formatted(database));
      user.queryRows("CREATE TABLE " + table + " AS SELECT 1 AS n");

      Path orphan = Path.of(location, "data", "orphan.parquet");
      Path foreign = Files.createDirectory(Path.of(location, "foreign")).resolve("f.parquet");
      for (Path file : List.of(orphan, foreign)) {
        Files.setLastModifiedTime(Files.createFile(file), FileTime.fromMillis(0));
      }
      execute("CALL lake.system.remove_orphan_files(table => '%s_user.t')".formatted(database));
      assertThat(orphan).doesNotExist();
      assertThat(foreign).exists();
    } finally {
      server.interceptReads(broken, Supplier::get);
    }
  }

  @Test
  void defaultLocationWithFilesWaitsForATableThatFailsToLoad() {
    TestUser user = createUser("CREATE ON DATABASE lake.db");
    execute("CREATE TABLE lake.db.vacated AS SELECT 1 AS n", "CREATE TABLE lake.db.swept (n INT)");
    AtomicInteger failureCount = new AtomicInteger(Integer.MAX_VALUE);
    server.interceptReads(
        "db.unloadable",
        read -> {
          if (failureCount.getAndDecrement() > 0) {
            throw new IllegalStateException("The metadata file is missing");
          }
          return read.get();
        });
    renameInOtherEngine("vacated", "db", "unloadable");
    // This lists the catalog at once.
    execute("CALL lake.system.remove_orphan_files(table => 'db.swept')");
    failureCount.set(8);

    user.assertDenied("CREATE TABLE lake.db.vacated (n INT)", "table lake.db.unloadable");
  }

  @Test
  void emptyDefaultLocationWaitsForATableThatAJobHasChanged() {
    TestUser user = createUser("CREATE ON DATABASE lake.db");
    String location = cluster.getFilesDirectory() + "/warehouse/db/claimed";
    execute(
        "CREATE TABLE lake.db.claiming (n INT) TBLPROPERTIES ('write.data.path'='%s')"
            .formatted(location));
    AtomicInteger failureCount = new AtomicInteger(16);
    server.interceptReads(
        "db.claiming",
        read -> {
          if (failureCount.getAndDecrement() > 0) {
            throw new IllegalStateException("The metadata file is missing");
          }
          return read.get();
        });

    user.assertDenied("CREATE TABLE lake.db.claimed (n INT)", "table lake.db.claiming");
  }

  @Test
  void emptyDefaultLocationWaitsForATableOfAnotherEngine() {
    assertDefaultLocationIsDenied("db", "taken");
  }

  @Test
  @ExpectedToFail(
      value = "A table that never loads would otherwise stop the creations in every database",
      withExceptions = AssertionError.class)
  void emptyDefaultLocationWaitsForATableInAnotherDatabase() {
    // The catalog has the namespace only once it has a table.
    execute("CREATE DATABASE lake.distant", "CREATE TABLE lake.distant.first (n INT)");
    assertDefaultLocationIsDenied("distant", "overlapped");
  }

  /** Another engine gives a table in {@code database} the default location of {@code db.name}. */
  private void assertDefaultLocationIsDenied(String database, String name) {
    TestUser user = createUser("CREATE ON DATABASE lake.db");
    String unknown = database + ".unknown";
    execute("CREATE TABLE lake.db.%s_listed (n INT)".formatted(name));
    AtomicInteger failureCount = new AtomicInteger(Integer.MAX_VALUE);
    server.interceptReads(
        unknown,
        read -> {
          if (failureCount.getAndDecrement() > 0) {
            throw new IllegalStateException("The metadata file is missing");
          }
          return read.get();
        });
    try {
      createTableInOtherEngine(unknown, cluster.getFilesDirectory() + "/warehouse/db/" + name);
      // This lists the catalog at once.
      execute("CALL lake.system.remove_orphan_files(table => 'db.%s_listed')".formatted(name));
      failureCount.set(16);

      user.assertDenied("CREATE TABLE lake.db.%s (n INT)".formatted(name), "table lake." + unknown);
    } finally {
      failureCount.set(0);
    }
  }

  private void createTableInOtherEngine(String table, String dataPath) {
    server
        .getBackend()
        .buildTable(TableIdentifier.parse(table), new org.apache.iceberg.Schema())
        .withProperty("write.data.path", dataPath)
        .create();
  }

  @Test
  void refusedTableStopsOnlyTheCreationsInItsDatabase() {
    execute("CREATE DATABASE lake.partial", "CREATE DATABASE lake.intact");
    TestUser user = createUser("CREATE ON DATABASE lake.partial", "CREATE ON DATABASE lake.intact");
    TestUser owner = createUser("OWNERSHIP ON DATABASE lake.partial");
    user.queryRows("CREATE TABLE lake.partial.nightly AS SELECT 1 AS n");
    server.interceptReads(
        "partial.refused",
        _ -> {
          throw new RestCatalogServer.GatewayException(403);
        });
    try {
      createTableInOtherEngine(
          "partial.refused", cluster.getFilesDirectory() + "/warehouse/partial/t");
      // This lists the catalog at once.
      execute("CALL lake.system.remove_orphan_files(table => 'partial.nightly')");

      user.assertDenied(
          "CREATE TABLE lake.partial.t (n INT)",
          "table lake.partial.refused, which its catalog refuses");
      owner.queryRows("CREATE TABLE lake.partial.owned AS SELECT 1 AS n");
      user.queryRows(
          """
          CREATE OR REPLACE TABLE lake.partial.nightly AS SELECT 2 AS n;
          INSERT INTO lake.partial.nightly SELECT 3;
          CREATE TABLE lake.intact.t AS SELECT 1 AS n;
          DROP TABLE lake.intact.t;
          CREATE TABLE lake.intact.t AS TABLE lake.partial.nightly
          """);
      assertThat(user.queryColumn("TABLE lake.intact.t", 0)).containsExactlyInAnyOrder("2", "3");
    } finally {
      server.interceptReads("partial.refused", Supplier::get);
    }
    user.queryRows("CREATE TABLE lake.partial.later (n INT)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orphanRemovalSparesATableThatWritesIntoTheSameDirectory(boolean isRefused)
      throws IOException {
    String table = "db.outer_" + isRefused;
    String other = "db.inner_" + isRefused;
    Path location = Path.of(cluster.getFilesDirectory() + "/warehouse/" + table.replace('.', '/'));
    TestUser user = createUser("CREATE ON DATABASE lake.db");
    user.queryRows("CREATE TABLE lake." + table + " AS SELECT 1 AS n");
    execute(
        "CREATE TABLE lake.%s TBLPROPERTIES ('write.data.path' = '%s') AS SELECT 2 AS n"
            .formatted(other, location),
        "ALTER TABLE lake." + other + " ADD PARTITION FIELD n",
        "INSERT INTO lake." + other + " SELECT 3");
    Path orphan = Files.createFile(location.resolve("data/orphan.parquet"));
    // Spark writes an unpartitioned table's files directly into its data path.
    Path directFile = Files.createFile(location.resolve("direct.parquet"));
    try (Stream<Path> files = Files.walk(location)) {
      for (Path file : files.toList()) {
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
      }
    }
    if (isRefused) {
      server.interceptReads(
          other,
          _ -> {
            throw new RestCatalogServer.GatewayException(403);
          });
    }
    try {
      user.queryRows("CALL lake.system.remove_orphan_files(table => '" + table + "')");
    } finally {
      server.interceptReads(other, Supplier::get);
    }

    assertThat(orphan).doesNotExist();
    assertThat(directFile).exists();
    assertThat(listFiles(server.loadTable("inner_" + isRefused)))
        .hasSize(2)
        .allSatisfy(file -> assertThat(Path.of(file.location())).exists());
  }

  @Test
  @ExpectedToFail(
      value = "Only the catalog has the data path of the other table",
      withExceptions = AssertionError.class)
  void orphanRemovalSparesAnUndescribedTableBeneathItsDataDirectory() throws IOException {
    String table = "cleaned";
    String other = "undescribed";
    // The failure precedes the table, so that no listing can load its locations.
    server.interceptReads(
        "db." + other,
        _ -> {
          throw new RestCatalogServer.GatewayException(500);
        });
    try {
      execute("CREATE TABLE lake.db." + table + " AS SELECT 1 AS n");
      Table cleanedTable = server.loadTable(table);
      DataFile sourceFile = listFiles(cleanedTable).getFirst();
      Path dataPath = Files.createDirectory(Path.of(cleanedTable.location(), "data", other));
      Path liveFile = Files.copy(Path.of(sourceFile.location()), dataPath.resolve("live.parquet"));
      Files.setLastModifiedTime(liveFile, FileTime.fromMillis(0));
      server
          .getBackend()
          .buildTable(TableIdentifier.of("db", other), cleanedTable.schema())
          .withProperty("write.data.path", dataPath.toString())
          .create()
          .newAppend()
          .appendFile(
              DataFiles.builder(cleanedTable.spec())
                  .copy(sourceFile)
                  .withPath(liveFile.toString())
                  .build())
          .commit();

      execute("CALL lake.system.remove_orphan_files(table => 'db." + table + "')");

      assertThat(liveFile).as("the data file of db.%s", other).exists();
    } finally {
      server.interceptReads("db." + other, Supplier::get);
      execute("DROP TABLE IF EXISTS lake.db." + other, "DROP TABLE IF EXISTS lake.db." + table);
    }
  }

  @Test
  @ExpectedToFail(
      value = "A creation waits for the listing of every catalog",
      withExceptions = AssertionError.class)
  void hangingListingDoesNotDelayCreation() throws Exception {
    TestUser user = createUser("CREATE ON DATABASE lake.db");
    execute(
        "CREATE DATABASE lake.hanging",
        "CREATE TABLE lake.hanging.first (n INT)",
        "CREATE TABLE lake.db.listing (n INT)");
    CompletableFuture<Void> started = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    server.interceptReads(
        "hanging",
        read -> {
          started.complete(null);
          released.join();
          return read.get();
        });
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        executor.execute(
            () -> execute("CALL lake.system.remove_orphan_files(table => 'db.listing')"));
        started.get(1, TimeUnit.MINUTES);
        assertThat(executor.submit(() -> user.queryRows("CREATE TABLE lake.db.delayed (n INT)")))
            .succeedsWithin(3, TimeUnit.SECONDS);
      } finally {
        released.complete(null);
      }
    }
  }

  @Test
  @ExpectedToFail("Only the table's manifests name such a file")
  void fileThatAnotherEngineAddsFromElsewhereIsProtected() throws IOException {
    String location = cluster.getFilesDirectory() + "/added";
    TestUser stranger = createUser("SELECT ON LOCATION '" + location + "'");
    execute(
        "CREATE TABLE lake.db.donor LOCATION '" + location + "' AS SELECT 1 AS n",
        "CREATE TABLE lake.db.recipient (n INT)");
    DataFile file = listFiles(server.loadTable("donor")).getFirst();
    server.loadTable("recipient").newAppend().appendFile(file).commit();
    execute("DROP TABLE lake.db.donor", "INSERT INTO lake.db.recipient SELECT 2");

    stranger.assertDenied("TABLE parquet.`" + file.location() + "`", "lake.db.recipient");
  }

  @Test
  void upperCaseAndDottedNamesAreProtected() {
    String root = cluster.getFilesDirectory() + "/spelled";
    TestUser stranger = createUser("SELECT ON LOCATION '" + root + "'");
    execute(
        "CREATE TABLE lake.db.upper LOCATION '" + root + "/upper' AS SELECT 1 AS n",
        "CREATE TABLE lake.db.dotted LOCATION '" + root + "/dotted' AS SELECT 1 AS n");
    server.getBackend().createNamespace(Namespace.of("HR"));
    renameInOtherEngine("upper", "HR", "pay");
    renameInOtherEngine("dotted", "db", "orders.v2");
    killCoordinator();
    cluster.runCommand("cluster", "up");

    stranger.assertDenied("TABLE parquet.`" + root + "/upper/data/*`", "table lake.HR.pay");
    stranger.assertDenied(
        "TABLE parquet.`" + root + "/dotted/data/*`", "table lake.db.orders%2ev2");
    assertRows("TABLE lake.db.`orders%2ev2`", "1");
  }

  /** The table appears after each of the statement's requests for it, in turn. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE %s",
        "DESCRIBE %s",
        "CREATE OR REPLACE TABLE %s AS SELECT 2 AS n",
        "CREATE TABLE IF NOT EXISTS %s (n INT)",
        "INSERT OVERWRITE %s SELECT 2",
        "DROP TABLE IF EXISTS %s"
      })
  void tableThatAppearsDuringThePlanningIsNotReached(String statement) {
    TestUser bob = createUser("CREATE ON DATABASE lake.db");
    for (int requestCount = 1; ; requestCount++) {
      String name = "appearing_" + UUID.randomUUID().toString().substring(0, 8);
      execute("CREATE TABLE lake.db." + name + "_source AS SELECT 1 AS n");
      AtomicInteger remainingCount = new AtomicInteger(requestCount);
      server.interceptReads(
          "db." + name,
          read -> {
            try {
              return read.get();
            } finally {
              if (remainingCount.decrementAndGet() == 0
                  && !server.getBackend().tableExists(TableIdentifier.of("db", name))) {
                renameInOtherEngine(name + "_source", "db", name);
              }
            }
          });
      List<List<String>> rows = new ArrayList<>();
      Throwable error =
          catchThrowable(() -> rows.addAll(bob.queryRows(statement.formatted("lake.db." + name))));
      server.interceptReads("db." + name, Supplier::get);

      assertThat(rows).as("rows with requestCount=%d, error=%s", requestCount, error).isEmpty();
      if (server.getBackend().tableExists(TableIdentifier.of("db", name + "_source"))) {
        assertThat(requestCount).isGreaterThan(1);
        return;
      }
      assertRows("TABLE lake.db." + name, "1");
      bob.assertDenied("TABLE lake.db." + name, "SELECT");
    }
  }
}
