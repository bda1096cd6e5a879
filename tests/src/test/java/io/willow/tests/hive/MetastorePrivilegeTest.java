package io.willow.tests.hive;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.CheckRequest;
import io.willow.api.RunRequest;
import io.willow.tests.access.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetastorePrivilegeTest extends MetastoreFixture {
  @Test
  void creatorOwnsItsDatabasesAndTables() {
    TestUser owner = TestUser.create(cluster, "owner");
    TestUser guest = TestUser.create(cluster, "guest");
    execute("CREATE DATABASE existing", "CREATE TABLE existing.t USING parquet AS SELECT 1 AS n");
    execute("GRANT CREATE ON CATALOG spark_catalog TO " + owner.name());
    owner.queryRows(
        """
        CREATE DATABASE IF NOT EXISTS existing;
        CREATE DATABASE sales;
        CREATE TABLE sales.a USING parquet PARTITIONED BY (p) AS SELECT 1 AS n, 2 AS p;
        CREATE TABLE sales.b USING iceberg AS SELECT 1 AS n;
        CREATE VIEW sales.v AS SELECT 1 AS n;
        GRANT SELECT ON sales.a TO %1$s;
        GRANT CREATE ON DATABASE sales TO %1$s
        """
            .formatted(guest.name()));
    owner.assertDenied("TABLE existing.t", "SELECT");
    for (String name : List.of("sales.b", "sales.b.snapshots", "sales.v", "hms.sales.a")) {
      guest.assertDenied("TABLE " + name, "SELECT");
    }
    guest.assertDenied("DROP TABLE sales.b", "OWNERSHIP");
    guest.assertDenied("INSERT INTO sales.a SELECT 3, 4", "MODIFY");
    guest.assertDenied("CREATE OR REPLACE TABLE sales.b USING iceberg AS SELECT 2", "OWNERSHIP");
    assertThat(guest.queryColumn("SHOW PARTITIONS sales.a", 0)).containsExactly("p=2");
    assertThat(guest.queryColumn("SHOW DATABASES", 0)).containsExactly("default", "sales");

    guest.queryRows("CREATE TABLE sales.c USING parquet AS SELECT n FROM sales.a");
    owner.queryRows("ALTER TABLE sales.a RENAME TO sales.d");
    assertThat(guest.queryColumn("SHOW TABLES IN sales", 1)).containsExactly("c", "d");
    owner.queryRows("DROP TABLE sales.c; CREATE TABLE sales.c USING parquet AS SELECT 1 AS n");
    guest.assertDenied("TABLE sales.c", "SELECT");
  }

  @Test
  void creationWaitsForTheOwnersInAnotherCatalog() {
    TestUser user = TestUser.create(cluster, "user");
    execute("CREATE DATABASE hms.direct", "GRANT CREATE ON DATABASE hms.direct TO " + user.name());
    // The next lookup must load this table from the default catalog.
    execute("CREATE TABLE changed (n INT) USING parquet");
    CompletableFuture<Void> released = new CompletableFuture<>();
    proxy.setInterceptor(
        request -> {
          released.completeOnTimeout(null, 30, TimeUnit.SECONDS).join();
          return proxy.forwardRequest(request);
        });
    try {
      user.queryRows("CREATE TABLE hms.direct.t (n INT) USING parquet");
      assertThat(released).as("end of the default catalog's pause").isDone();
    } finally {
      released.complete(null);
      execute(
          "DROP TABLE IF EXISTS hms.direct.t", "DROP DATABASE hms.direct", "DROP TABLE changed");
    }
  }

  @Test
  void grantsSurviveTheOwnersChanges() {
    TestUser owner = TestUser.create(cluster, "owner");
    TestUser guest = TestUser.create(cluster, "guest");
    execute("CREATE DATABASE kept", "GRANT CREATE ON DATABASE kept TO " + owner.name());
    owner.queryRows(
        """
        CREATE TABLE kept.old USING parquet PARTITIONED BY (p) AS SELECT 1 AS n, 2 AS p;
        CREATE TABLE kept.ice USING iceberg AS SELECT 1 AS n;
        CREATE VIEW kept.v AS SELECT 1 AS n;
        GRANT SELECT ON kept.old TO %1$s;
        GRANT SELECT ON kept.ice TO %1$s;
        GRANT SELECT ON kept.v TO %1$s;
        CREATE TABLE IF NOT EXISTS kept.old (n INT) USING parquet;
        ALTER TABLE kept.old RENAME TO kept.t;
        ALTER TABLE kept.t SET TBLPROPERTIES ('team' = 'sales');
        ALTER TABLE kept.t ADD COLUMNS (m INT);
        INSERT OVERWRITE kept.t PARTITION (p = 2) SELECT 2, 2;
        CREATE OR REPLACE TABLE kept.ice USING iceberg AS SELECT 1 AS n;
        UPDATE kept.ice SET n = 2;
        CREATE OR REPLACE VIEW kept.v AS SELECT 2 AS n;
        CREATE TABLE kept.copy LIKE kept.t;
        INSERT INTO kept.copy TABLE kept.t;
        GRANT SELECT ON kept.copy TO %1$s
        """
            .formatted(guest.name()));
    for (String name : List.of("kept.t", "kept.ice", "kept.v", "kept.copy")) {
      assertThat(guest.queryColumn("TABLE " + name, 0)).as(name).containsExactly("2");
    }
  }

  @Test
  void pathDoesNotBypassATable() {
    TestUser user = TestUser.create(cluster, "user");
    String read = "TABLE parquet.`" + directory + "/%s`";
    execute(
        "CREATE TABLE earlier USING parquet AS SELECT 1 AS n",
        "CREATE TABLE earlier_iceberg USING iceberg AS SELECT 1 AS n",
        "INSERT OVERWRITE DIRECTORY '" + directory + "/raw' USING parquet SELECT 1 AS n",
        "GRANT SELECT ON LOCATION '" + directory + "' TO " + user.name());
    for (String path :
        List.of("warehouse", "warehouse/earlier", "warehouse/earlier_iceberg/data")) {
      user.assertDenied(read.formatted(path), "overlaps the files of table");
    }
    assertThat(user.queryRows(read.formatted("raw"))).hasSize(1);

    execute("CREATE TABLE later USING parquet LOCATION '" + directory + "/raw'");
    user.assertDenied(read.formatted("raw"), "overlaps the files of table later");
    // The second catalog of this metastore now knows the table too, as it does after any listing.
    execute("ALTER TABLE hms.default.later SET TBLPROPERTIES ('team' = 'sales')");
    user.assertDenied(read.formatted("raw"), "overlaps the files of table later");
    execute("GRANT SELECT ON earlier TO " + user.name(), "DROP TABLE later");
    assertThat(user.queryRows(read.formatted("warehouse/earlier"))).hasSize(1);
    assertThat(user.queryRows(read.formatted("raw"))).hasSize(1);
  }

  @Test
  void pathDoesNotBypassARelocatedPartition() {
    TestUser reader = TestUser.create(cluster, "reader");
    TestUser stranger = TestUser.create(cluster, "stranger");
    String location = directory + "/relocated";
    execute(
        "CREATE TABLE spread (n INT, p INT) USING parquet PARTITIONED BY (p)",
        "INSERT OVERWRITE DIRECTORY '" + location + "' USING parquet SELECT 7 AS n",
        "ALTER TABLE spread ADD PARTITION (p = 1) LOCATION '" + location + "'",
        "GRANT SELECT ON spread TO " + reader.name(),
        "GRANT MODIFY ON LOCATION '" + location + "' TO " + stranger.name());

    stranger.assertDenied("TABLE parquet.`" + location + "`", "overlaps the files of table");
    stranger.assertDenied(
        "INSERT OVERWRITE DIRECTORY '" + location + "' USING parquet SELECT 8",
        "overlaps the files of table");
    assertThat(reader.queryColumn("TABLE spread", 0)).containsExactly("7");
  }

  @Test
  void grantsDoNotApplyToATableThatAnotherEngineGivesTheName() {
    TestUser owner = TestUser.create(cluster, "owner");
    TestUser guest = TestUser.create(cluster, "guest");
    execute("CREATE DATABASE swapped", "GRANT CREATE ON DATABASE swapped TO " + owner.name());
    owner.queryRows(
        "CREATE TABLE swapped.t USING parquet AS SELECT 1 AS n; GRANT SELECT ON swapped.t TO "
            + guest.name());
    assertThat(guest.queryColumn("TABLE swapped.t", 0)).containsExactly("1");

    callMetastore(
        client -> {
          var table = client.getTable("swapped", "t");
          client.dropTable("swapped", "t", false);
          table.getParameters().keySet().removeIf(key -> key.startsWith("willow."));
          client.createTable(table);
          return table;
        });

    guest.assertDenied("TABLE swapped.t", "SELECT");
    owner.assertDenied("DROP TABLE swapped.t", "OWNERSHIP");
    execute("GRANT SELECT ON swapped.t TO " + owner.name());
    assertThat(owner.queryColumn("TABLE swapped.t", 0)).containsExactly("1");
    guest.assertDenied("TABLE swapped.t", "SELECT");
    assertThat(cluster.queryRows("SHOW GRANTS ON TABLE swapped.t").toString())
        .doesNotContain(guest.name(), "$");
  }

  @Test
  void defaultLocationDoesNotReachTheTablesOfAnotherOwner() {
    TestUser bob = TestUser.create(cluster, "bob");
    execute(
        "CREATE DATABASE vacant LOCATION '" + directory + "/warehouse/vacant'",
        "CREATE TABLE inner_table (n INT) USING parquet LOCATION '%s/warehouse/outer_table/t'"
            .formatted(directory),
        "GRANT CREATE ON DATABASE default TO " + bob.name());
    for (String format : List.of("parquet", "iceberg")) {
      bob.assertDenied("CREATE TABLE vacant (n INT) USING " + format, "files of database");
      bob.assertDenied("CREATE TABLE outer_table (n INT) USING " + format, "inner_table");
    }
    CheckRequest check =
        new CheckRequest(
            List.of(new RunRequest.JobSource("file", "CREATE TABLE vacant (n INT)")),
            Map.of(),
            Map.of());
    assertThat(bob.client().checkJobs(check).toString()).contains("files of database");
    for (int night = 0; night < 2; night++) {
      bob.queryRows("DROP TABLE IF EXISTS movable; CREATE TABLE movable AS SELECT 1 AS n");
    }
    bob.assertDenied("ALTER TABLE movable RENAME TO vacant", "files of database");

    // The stale entry of a table that another engine has dropped denies nothing.
    callMetastore(
        client -> {
          client.dropTable("default", "inner_table", false);
          return client;
        });
    bob.queryRows("CREATE TABLE outer_table (n INT) USING parquet");
  }

  @Test
  void orphanRemovalSparesTheTablesOfTheMetastore() throws IOException {
    Path location = directory.resolve("orphans");
    execute(
        "CREATE TABLE cleaned (n INT) USING iceberg LOCATION '" + location + "'",
        "CREATE TABLE spared USING parquet LOCATION '" + location + "/spared' AS SELECT 1 AS n");
    Path orphan = Files.writeString(location.resolve("orphan.parquet"), "unreferenced");
    try (Stream<Path> files = Files.walk(location)) {
      files.forEach(file -> assertThat(file.toFile().setLastModified(1_000)).isTrue());
    }

    execute("CALL system.remove_orphan_files(table => 'cleaned')");

    assertThat(orphan).doesNotExist();
    assertThat(queryRows("TABLE spared")).containsExactly("1");
  }
}
