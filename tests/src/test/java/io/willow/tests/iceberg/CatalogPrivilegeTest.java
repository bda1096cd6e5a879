package io.willow.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.willow.tests.TestCluster;
import io.willow.tests.access.TestUser;
import java.io.IOException;
import java.util.List;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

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
}
