package io.willow.tests.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.willow.api.CheckReport;
import io.willow.api.CheckRequest;
import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.QueryRequest;
import io.willow.api.RunReport;
import io.willow.api.RunRequest;
import io.willow.api.RunSummary;
import io.willow.api.TableInfo;
import io.willow.api.TableSource;
import io.willow.api.UserInfo;
import io.willow.cli.launcher.ClusterDirectory;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test has two new users, each of whom owns the database with its name. */
class PrivilegeTest {
  @AutoClose private static TestCluster cluster;

  private TestUser ann;
  private TestUser bob;

  /** A table of {@link #ann}. */
  private String table;

  /** A directory that {@link #ann} may write. */
  private Path directory;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.start(
            "--coordinators=1", "--workers=1", "--worker-memory=256m", "--allow-user-code");
  }

  @BeforeEach
  void createUsers() {
    ann = TestUser.create(cluster, "ann");
    bob = TestUser.create(cluster, "bob");
    table = ann.name() + ".t";
    directory = cluster.getFilesDirectory().resolve(ann.name());
    cluster.queryRows(
        """
        GRANT OWNERSHIP ON DATABASE %1$s TO %1$s;
        GRANT OWNERSHIP ON SCHEMA %2$s TO USER %2$s;
        GRANT ALL PRIVILEGES ON LOCATION 'file:%3$s/' TO %1$s
        """
            .formatted(ann.name(), bob.name(), directory));
    ann.queryRows("CREATE TABLE " + table + " AS SELECT 1 AS n");
  }

  private void grantToBob(TestUser grantor, String privilege) {
    grantor.queryRows("GRANT " + privilege + " TO " + bob.name());
  }

  private void grantLocationToBob(String privilege, Path location) {
    cluster.queryRows("GRANT %s ON LOCATION '%s' TO %s".formatted(privilege, location, bob.name()));
  }

  private void assertBobReads(String source) {
    assertThat(bob.queryColumn("SELECT n FROM " + source, 0)).containsExactly("1");
  }

  @Test
  void rolesAndPublicPassOnTheirGrants() {
    String role = "role_of_" + bob.name();
    cluster.queryRows("CREATE ROLE %1$s; GRANT ROLE %1$s TO %2$s".formatted(role, bob.name()));
    ann.queryRows("GRANT SELECT ON DATABASE %s TO ROLE %s".formatted(ann.name(), role));
    assertBobReads(table);
    assertThat(bob.queryRows("SHOW GRANTS FOR " + bob.name() + " ON " + table))
        .containsExactly(List.of(role, "SELECT", "DATABASE", ann.name()));
    assertThat(cluster.getClient().listUsers())
        .extracting(UserInfo::name, UserInfo::roles)
        .contains(tuple(bob.name(), List.of(role)));
    assertThatThrownBy(() -> ann.queryRows("REVOKE SELECT ON " + table + " FROM " + bob.name()))
        .hasMessageContaining("through the grant of SELECT on DATABASE " + ann.name());

    cluster.queryRows(
        "DROP ROLE %1$s; CREATE ROLE %1$s; GRANT ROLE %1$s TO %2$s".formatted(role, bob.name()));
    bob.assertDenied("TABLE " + table, "needs SELECT on TABLE " + table);
    ann.queryRows("GRANT SELECT ON " + table + " TO PUBLIC");
    assertBobReads(table);
    ann.queryRows("REVOKE ALL ON " + table + " FROM PUBLIC");
    bob.assertDenied("TABLE " + table, "SELECT");
  }

  @Test
  void grantsFollowARenameAndAReplacementButNotADrop() {
    grantToBob(ann, "MODIFY ON " + table);
    bob.assertDenied("DROP TABLE " + table, "OWNERSHIP");
    bob.assertDenied("CREATE OR REPLACE TABLE " + table + " AS SELECT 2 AS n", "OWNERSHIP");
    ann.queryRows("CREATE OR REPLACE TABLE " + table + " AS SELECT 2 AS n");
    bob.queryRows("UPDATE " + table + " SET n = 1");

    ann.queryRows(
        "ALTER TABLE %1$s RENAME TO %1$s2; CREATE TABLE %1$s AS SELECT 1 AS n".formatted(table));
    assertBobReads(table + "2");
    bob.assertDenied("TABLE " + table, "SELECT");
    ann.assertDenied("ALTER TABLE %s RENAME TO %s.t".formatted(table, bob.name()), "CREATE");

    ann.queryRows("DROP TABLE %1$s2; CREATE TABLE %1$s2 AS SELECT 1 AS n".formatted(table));
    bob.assertDenied("TABLE " + table + "2", "SELECT");

    grantToBob(ann, "SELECT ON " + table);
    ann.queryRows("DROP DATABASE " + ann.name() + " CASCADE");
    assertThat(cluster.queryRows("SHOW GRANTS ON " + table).toString())
        .doesNotContain(ann.name(), bob.name());
  }

  @Test
  void creatorOwnsOnlyWhatItCreates() {
    grantToBob(ann, "CREATE ON DATABASE " + ann.name());
    bob.queryRows("CREATE TABLE %1$s2 AS SELECT 1 AS n; DROP TABLE %1$s2".formatted(table));
    bob.assertDenied("CREATE TABLE IF NOT EXISTS " + table + " (n INT)", "MODIFY");
    bob.assertDenied("CREATE TABLE `" + table + "$0` (n INT)", "create the name");
    assertThat(bob.queryRows("SHOW TABLES IN " + ann.name())).isEmpty();
    assertThat(bob.client().listTables()).extracting(TableInfo::name).doesNotContain(table);

    String implied = "implied_" + bob.name();
    cluster.queryRows(
        "CREATE TABLE %s.t (n INT); GRANT CREATE ON CATALOG spark_catalog TO %s"
            .formatted(implied, bob.name()));
    bob.queryRows("CREATE DATABASE IF NOT EXISTS " + implied);
    bob.assertDenied("TABLE " + implied + ".t", "SELECT");
    bob.assertDenied("DROP DATABASE " + implied + " CASCADE", "OWNERSHIP");
  }

  @Test
  void runAndCheckUseWhatTheirEarlierJobsCreate() {
    cluster.queryRows("GRANT CREATE ON CATALOG spark_catalog TO " + bob.name());
    String[] scripts =
        """
        DROP DATABASE IF EXISTS %1$s CASCADE; CREATE DATABASE %1$s; CREATE TABLE %1$s.a AS SELECT 1 AS n; INSERT INTO %1$s.a SELECT 2
        CREATE VIEW %1$s.b AS TABLE %1$s.a; GRANT SELECT ON VIEW %1$s.b TO %2$s
        CACHE TABLE c AS TABLE %1$s.b; CREATE TABLE %1$s.d AS TABLE c; ALTER TABLE %1$s.d RENAME TO %1$s.e
        """
            .formatted("new_" + bob.name(), ann.name())
            .split("\n");
    assertThat(
            bob.client()
                .checkJobs(new CheckRequest(TestUser.createFiles(scripts), Map.of(), Map.of()))
                .files())
        .allMatch(file -> file.state() == CheckReport.State.READY);
    assertThat(bob.awaitRun(bob.submitRun(0, scripts)).jobs())
        .allMatch(job -> job.state() == JobState.COMMITTED);
  }

  @Test
  void viewsAndFunctionsUseThePrivilegesOfTheirCaller() {
    ann.queryRows(
        """
        CREATE VIEW %1$s_view AS TABLE %1$s;
        CREATE FUNCTION %1$s_function() RETURNS STRING RETURN current_user();
        GRANT SELECT ON %1$s_view TO %2$s;
        GRANT SELECT ON FUNCTION %1$s_function TO %2$s
        """
            .formatted(table, bob.name()));
    assertThat(bob.queryColumn("SELECT " + table + "_function()", 0)).containsExactly(bob.name());
    bob.assertDenied("TABLE " + table + "_view", "SELECT on TABLE " + table);
    bob.assertDenied("CREATE TABLE " + bob.name() + ".t LIKE " + table, "SELECT");
    bob.assertDenied("SELECT * FROM " + table + " VERSION AS OF 1", "SELECT");
    grantToBob(ann, "SELECT ON " + table);
    assertBobReads(table + "_view");
  }

  @Test
  void pathDoesNotBypassATable() {
    ann.queryRows(
        """
        CREATE TABLE %1$s_files USING parquet LOCATION '%2$s/a/t' AS TABLE %1$s;
        CREATE TABLE %1$s_iceberg USING iceberg LOCATION '%2$s/iceberg' AS TABLE %1$s;
        INSERT OVERWRITE DIRECTORY '%2$s/a/t2' USING parquet TABLE %1$s
        """
            .formatted(table, directory));
    grantLocationToBob("MODIFY", directory);
    assertBobReads("parquet.`" + directory + "/a/t2`");
    for (String path :
        List.of("a/t", "a/t/", "a//t", "a/./t", "a", "*/t", "a/t/*", "iceberg/data")) {
      bob.assertDenied("TABLE parquet.`%s/%s`".formatted(directory, path), "overlaps the files");
    }
    bob.assertDenied("TABLE parquet.`" + directory + "/a/t2/../t`", "'..'");

    grantToBob(ann, "SELECT ON " + table + "_files");
    assertBobReads("parquet.`" + directory + "/a/t`");
    bob.assertDenied(
        "INSERT OVERWRITE DIRECTORY '" + directory + "/a' USING csv SELECT 1", "needs MODIFY");
    bob.assertDenied(
        "CREATE TABLE %s.t USING parquet LOCATION '%s/a/t'".formatted(bob.name(), directory),
        "needs OWNERSHIP");
  }

  @Test
  void tableDoesNotBypassALocation() {
    Path own = cluster.getFilesDirectory().resolve(ann.name() + "_sibling");
    grantLocationToBob("MODIFY", own);
    ann.queryRows(
        "CREATE TABLE %1$s_files USING parquet LOCATION '%2$s' AS TABLE %1$s"
            .formatted(table, directory));
    grantToBob(ann, "SELECT ON " + table + "_files");
    assertBobReads(table + "_files");
    bob.queryRows(
        """
        CREATE TABLE %1$s.t (n INT, p INT) USING parquet PARTITIONED BY (p) LOCATION '%2$s/t';
        CREATE TABLE %1$s.i (n INT) USING iceberg LOCATION '%2$s/i'
        """
            .formatted(bob.name(), own));
    for (String statement :
        List.of(
            "TABLE parquet.`%2$s`",
            "CREATE TABLE %1$s.u USING parquet LOCATION '%2$s'",
            "CREATE TABLE %1$s.u USING parquet OPTIONS (path '%2$s')",
            "CREATE TABLE %1$s.u LIKE %1$s.t LOCATION '%2$s'",
            "CREATE TEMPORARY VIEW v USING parquet OPTIONS (path '%2$s'); TABLE v",
            "CREATE TABLE %1$s.u USING avro OPTIONS (avroSchemaUrl '%2$s/a') LOCATION '%3$s/u'",
            "CREATE DATABASE %1$s LOCATION '%2$s'",
            "ALTER TABLE %1$s.t SET LOCATION '%2$s'",
            "ALTER TABLE %1$s.t ADD PARTITION (p = 1) LOCATION '%2$s'",
            "ALTER TABLE %1$s.i SET TBLPROPERTIES ('write.data.path' = '%2$s')")) {
      bob.assertDenied(statement.formatted(bob.name(), directory, own), "on LOCATION");
    }
    bob.assertDenied(
        "CREATE TABLE %s.u USING iceberg LOCATION '%s/v1.metadata.json'".formatted(bob.name(), own),
        "register an existing Iceberg table");
    bob.assertDenied(
        "ALTER TABLE %s.i SET TBLPROPERTIES ('metadata_location' = '%s/a')"
            .formatted(bob.name(), own),
        "register an existing Iceberg table");
    ann.assertDenied("TABLE parquet.`" + own + "`", "on LOCATION");
  }

  @Test
  void pathDoesNotBypassIcebergFilesOutsideTheirLocation() {
    ann.queryRows(
        """
        CREATE TABLE %1$s_iceberg USING iceberg LOCATION '%2$s/table'
          TBLPROPERTIES ('write.data.path' = '%2$s/data', 'write.metadata.path' = '%2$s/metadata') AS TABLE %1$s
        """
            .formatted(table, directory));
    grantLocationToBob("MODIFY", directory);
    for (String path : List.of("data/*", "metadata")) {
      bob.assertDenied("TABLE parquet.`%s/%s`".formatted(directory, path), "overlaps the files");
    }
    grantToBob(ann, "SELECT ON " + table + "_iceberg");
    assertBobReads("parquet.`" + directory + "/data/*`");
  }

  @Test
  void urlsAndRelativePathsAreNotTakenForLocations() {
    ann.queryRows(
        "ALTER TABLE " + table + " SET TBLPROPERTIES ('doc_url' = 'https://example.com/t')");
    assertThatThrownBy(
            () -> ann.queryRows("CREATE TABLE " + table + "2 (n INT) USING csv LOCATION 'data/t'"))
        .hasMessageContaining("absolute path");
  }

  @Test
  void writeToTheFilesOfAnotherOwnerFailsAtSubmission() {
    ann.queryRows(
        "CREATE TABLE %1$s_files USING parquet LOCATION '%2$s' AS TABLE %1$s"
            .formatted(table, directory));
    grantLocationToBob("MODIFY", directory);
    bob.assertDeniedAtSubmission(
        "INSERT OVERWRITE DIRECTORY '" + directory + "' USING parquet SELECT 2 AS n",
        "needs MODIFY");
    bob.assertDeniedAtSubmission(
        "CREATE TABLE %s.t USING parquet LOCATION '%s/p=1' AS SELECT 2 AS n"
            .formatted(bob.name(), directory),
        "needs OWNERSHIP");
  }

  @Test
  void grantAboveABackupDoesNotCoverIt() {
    ann.queryRows(
        "INSERT OVERWRITE DIRECTORY '%s/raw' USING parquet TABLE %s".formatted(directory, table));
    Path backups = directory.resolve("backups");
    cluster.runCommand("cluster", "backup", backups);
    for (String path : List.of("", "/*", "/backups", "/backups/a")) {
      ann.assertDenied("TABLE parquet.`" + directory + path + "`", "overlaps the backups");
    }
    assertThat(ann.queryRows("TABLE parquet.`" + directory + "/raw`")).hasSize(1);
    grantLocationToBob("MODIFY", backups.resolve("a"));
    bob.queryRows("INSERT OVERWRITE DIRECTORY '" + backups + "/a' USING csv SELECT 1");
  }

  @Test
  void backupIsNotReachedThroughATableOrAsACopy() throws IOException {
    String above = ann.name() + ".above";
    String options =
        "USING parquet OPTIONS (recursiveFileLookup 'true', pathGlobFilter '*.parquet')";
    ann.queryRows(
        "CREATE TABLE %s (n INT) %s LOCATION '%s/outer'".formatted(above, options, directory));
    // Only a file of this name is a marker.
    Files.createDirectories(directory.resolve("outer/plain/willow-backups"));
    assertThat(ann.queryRows("TABLE " + above)).isEmpty();
    Path backups = directory.resolve("outer/backups");
    cluster.runCommand("cluster", "backup", backups);
    assertThatThrownBy(() -> ann.queryRows("TABLE " + above))
        .hasMessageContaining("marks a location of cluster backups");

    Path moved = Files.move(backups, directory.resolve("moved"));
    String read =
        "CREATE TEMPORARY VIEW v (n INT) USING parquet OPTIONS (path '%s/blocks', recursiveFileLookup 'true'); TABLE v"
            .formatted(moved);
    ann.assertDenied(read, "overlaps the backups in " + moved);
  }

  @Test
  void directoriesThatOnlyIcebergMetadataNamesAreProtected() throws IOException {
    ann.queryRows(
        """
        CREATE TABLE %1$s_source USING iceberg LOCATION '%2$s/first' AS SELECT 1 AS n;
        ALTER TABLE %1$s_source SET LOCATION '%2$s/second';
        INSERT INTO %1$s_source SELECT 2
        """
            .formatted(table, directory));
    // Like the metadata that an earlier release has written, this lacks the former directory.
    Path metadata =
        Path.of(
            ann.queryColumn(
                    "SELECT max(file) FILTER (WHERE file LIKE '%/second/%') FROM "
                        + table
                        + "_source.metadata_log_entries",
                    0)
                .getFirst());
    Files.writeString(
        metadata, Files.readString(metadata).replace("willow.former.0.location", "unused"));
    cluster.queryRows(
        "DROP TABLE %1$s_source; CREATE TABLE %1$s_old USING iceberg LOCATION '%2$s'"
            .formatted(table, metadata));
    grantLocationToBob("SELECT", directory);

    bob.assertDenied("TABLE parquet.`" + directory + "/first/data/*`", "table " + table + "_old");
    cluster.queryRows("REVOKE SELECT ON LOCATION '%s' FROM %s".formatted(directory, bob.name()));
    grantToBob(ann, "SELECT ON " + table + "_old");
    assertThat(bob.queryColumn("TABLE " + table + "_old", 0)).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void linksAreResolved() throws IOException {
    ann.queryRows(
        "INSERT OVERWRITE DIRECTORY '%s' USING parquet TABLE %s".formatted(directory, table));
    Path own = Files.createDirectory(cluster.getFilesDirectory().resolve(bob.name()));
    grantLocationToBob("SELECT", own);
    Files.createSymbolicLink(own.resolve("p=1"), directory);
    for (String path : List.of("", "/p=1", "/*")) {
      bob.assertDenied("TABLE parquet.`" + own + path + "`", "LOCATION '" + directory + "'");
    }
    grantLocationToBob("SELECT", directory);
    assertBobReads("parquet.`" + own + "`");
  }

  @Test
  void linkInATableDoesNotReachOtherFiles() throws IOException {
    Path own = cluster.getFilesDirectory().resolve(bob.name());
    String linked = bob.name() + ".linked";
    grantLocationToBob("MODIFY", own);
    bob.queryRows(
        "CREATE TABLE %s USING parquet PARTITIONED BY (p) LOCATION '%s' AS SELECT 0 AS n, 0 AS p"
            .formatted(linked, own));
    ann.queryRows(
        "INSERT OVERWRITE DIRECTORY '%s' USING parquet TABLE %s".formatted(directory, table));
    Files.createSymbolicLink(own.resolve("p=1"), directory);

    bob.assertDenied("TABLE " + linked, "outside its own directories");
    assertThat(bob.queryColumn("SELECT n FROM " + linked + " WHERE p = 0", 0)).containsExactly("0");
    grantLocationToBob("SELECT", directory);
    assertThat(bob.queryColumn("TABLE " + linked, 0)).containsExactlyInAnyOrder("0", "1");
    bob.assertDenied("INSERT OVERWRITE " + linked + " PARTITION (p = 1) SELECT 2", "needs MODIFY");
    assertThat(ann.queryColumn("TABLE parquet.`" + directory + "`", 0)).containsExactly("1");
  }

  @Test
  void formerLocationOfAnIcebergTableStaysProtected() {
    String moved = ann.name() + ".moved";
    ann.queryRows(
        """
        CREATE TABLE %1$s USING iceberg LOCATION '%2$s/first' AS SELECT 1 AS n;
        ALTER TABLE %1$s SET LOCATION '%2$s/second';
        ALTER TABLE %1$s SET TBLPROPERTIES ('write.data.path' = '%2$s/third');
        INSERT INTO %1$s SELECT 2;
        ALTER TABLE %1$s UNSET TBLPROPERTIES ('write.data.path')
        """
            .formatted(moved, directory));
    grantLocationToBob("SELECT", directory);

    for (String path : List.of("first/data", "third")) {
      bob.assertDenied(
          "TABLE parquet.`%s/%s/*`".formatted(directory, path), "overlaps the files of table");
    }
    cluster.queryRows("REVOKE SELECT ON LOCATION '%s' FROM %s".formatted(directory, bob.name()));
    grantToBob(ann, "SELECT ON " + moved);
    assertThat(bob.queryColumn("TABLE " + moved, 0)).containsExactlyInAnyOrder("1", "2");
    assertThat(bob.queryColumn("SHOW TBLPROPERTIES " + moved, 0))
        .noneMatch(key -> key.contains("former"));
  }

  @Test
  void runIdWithTheNameOfAUserOrRoleIsReserved() {
    String role = "team_" + ann.name();
    cluster.queryRows("CREATE ROLE %1$s; GRANT ROLE %1$s TO %2$s".formatted(role, ann.name()));
    for (String prefix : List.of(ann.name(), role)) {
      RunRequest run =
          new RunRequest(prefix + ":night", TestUser.createFiles("SELECT 1"), 1, 0, Map.of());

      assertThatThrownBy(() -> bob.client().submitRun(run))
          .hasMessageContaining("are reserved for " + prefix);
      assertThatThrownBy(() -> bob.client().cancelRun(run.id()))
          .hasMessageContaining("are reserved for " + prefix);
      ann.client().submitRun(run);
      assertThat(ann.awaitRun(run.id()).jobs()).allMatch(job -> job.error() == null);
    }
  }

  @Test
  void userCodeNeedsItsPrivilegeAndItsJars() {
    String create = "CREATE FUNCTION " + bob.name() + ".f AS 'example.Function'";
    bob.assertDenied(create, "USAGE on USER CODE");
    bob.assertDenied("CREATE TEMPORARY FUNCTION f AS 'example.Function'; SELECT f()", "USER CODE");
    cluster.queryRows("GRANT USAGE ON USER CODE TO " + bob.name());
    bob.assertDenied(create + " USING JAR '" + directory + "/a.jar'", "on LOCATION");
    bob.queryRows(create);
  }

  @Test
  void revokeFailsAQueuedJob() {
    grantToBob(ann, "SELECT ON " + table);
    String create = "CREATE TABLE " + bob.name() + ".t AS ";
    JobStatus endless = awaitRunningJob(bob, bob.submitRun(0, create + TestCluster.ENDLESS_QUERY));
    String runId = bob.submitRun(0, create + "TABLE " + table);
    ann.queryRows("REVOKE SELECT ON " + table + " FROM " + bob.name());
    bob.client().cancelJob(endless.id());
    assertThat(bob.awaitRun(runId).jobs().getLast().error()).contains("needs SELECT on TABLE");
  }

  private static JobStatus awaitRunningJob(TestUser user, String runId) {
    TestCluster.waitUntil(
        "the first job runs",
        () -> user.client().getRun(runId, 0).jobs().getFirst().state() == JobState.RUNNING);
    return user.client().getRun(runId, 0).jobs().getFirst();
  }

  @Test
  @ExpectedToFail("A read is authorized only when its job is planned")
  void deniedReaderDelaysNoWriter() {
    String create = "CREATE TABLE " + bob.name();
    String readerId =
        bob.submitRun(
            1,
            create + ".a AS " + TestCluster.ENDLESS_QUERY + ";" + create + ".b AS TABLE " + table);
    try {
      String writerId = ann.submitRun(0, "CREATE OR REPLACE TABLE " + table + " AS SELECT 2 AS n");
      assertThat(CompletableFuture.supplyAsync(() -> ann.awaitRun(writerId)))
          .succeedsWithin(Duration.ofSeconds(10));
    } finally {
      bob.client().cancelRun(readerId);
    }
  }

  @Test
  @ExpectedToFail("The table has no owner until the queued job has created it")
  void writeToATableThatAnotherUsersQueuedJobCreatesFailsAtSubmission() {
    grantToBob(ann, "CREATE ON DATABASE " + ann.name());
    String queued = ann.name() + ".queued";
    String creatorId =
        ann.submitRun(1, TestCluster.ENDLESS_QUERY + "; CREATE TABLE " + queued + " (n INT)");
    try {
      bob.assertDeniedAtSubmission("INSERT INTO " + queued + " SELECT 1", "MODIFY");
    } finally {
      ann.client().cancelRun(creatorId);
    }
  }

  @Test
  @ExpectedToFail("The cluster never forgets a location of backups")
  void grantCoversADirectoryWhoseBackupsWereDeleted() throws IOException {
    Path mistaken = directory.resolve("mistaken");
    cluster.runCommand("cluster", "backup", mistaken);
    ClusterDirectory.deleteTree(mistaken);
    ann.queryRows("INSERT OVERWRITE DIRECTORY '" + mistaken + "' USING parquet TABLE " + table);
    assertThat(ann.queryRows("TABLE parquet.`" + mistaken + "`")).hasSize(1);
  }

  @Test
  void deniedWriterHoldsNoLockAndDroppedUserHasNoJobs() {
    String runId =
        bob.submitRun(1, TestCluster.ENDLESS_QUERY, "INSERT INTO " + table + " SELECT 2");
    assertThat(bob.client().getRun(runId, 0).jobs())
        .anyMatch(job -> job.state() == JobState.FAILED && job.error().contains("needs MODIFY"));
    cluster.getClient().dropUser(bob.name());
    assertThat(cluster.awaitRun(runId).jobs())
        .anyMatch(job -> job.state() == JobState.CANCELLED && job.error().contains("was dropped"));
    assertThatThrownBy(() -> bob.queryRows("SELECT 1")).hasMessageContaining("revoked");
    assertThatThrownBy(() -> cluster.getClient().createUser(bob.name()))
        .hasMessageContaining("dropped user");
    assertThat(cluster.queryRows("SHOW GRANTS").toString()).doesNotContain(bob.name());
  }

  @Test
  void deniedLocationFailsAtSubmissionAndIsRetriedAfterAGrant() {
    List<RunRequest.JobSource> files =
        TestUser.createFiles(
            "CREATE TABLE %s.t USING parquet LOCATION '%s' AS SELECT 1 AS n"
                .formatted(bob.name(), directory),
            "CREATE TABLE %1$s.u AS TABLE %1$s.t".formatted(bob.name()));
    String runId = UUID.randomUUID().toString();
    RunRequest request =
        new RunRequest(runId, files, 0, 0, Map.of(), "default", 0, 0, true, Map.of(), List.of());
    bob.client().submitRun(request);
    assertThat(bob.awaitRun(runId).jobs())
        .extracting(JobStatus::state, JobStatus::queuedSeconds, JobStatus::seconds)
        .containsExactly(tuple(JobState.FAILED, 0.0, 0.0), tuple(JobState.SKIPPED, 0.0, 0.0));

    grantLocationToBob("MODIFY", directory);
    bob.client().submitRun(request);
    assertThat(bob.awaitRun(runId).jobs()).allMatch(job -> job.state() == JobState.COMMITTED);
    assertBobReads(bob.name() + ".u");
  }

  @Test
  void runsAndTheirIdsBelongToTheirUser() {
    String sql = "SELECT 1";
    RunReport report = ann.awaitRun(ann.submitRun(0, sql));
    assertThat(report.jobs()).extracting(JobStatus::user).containsExactly(ann.name());
    assertThat(ann.client().listRuns(10, Long.MAX_VALUE))
        .extracting(RunSummary::id, RunSummary::user)
        .containsExactly(tuple(report.id(), ann.name()));
    assertThat(cluster.runCommand("job", "show", report.jobs().getFirst().id()))
        .contains(ann.name());

    for (boolean isRetry : List.of(false, true)) {
      RunRequest copy =
          new RunRequest(
              report.id(),
              TestUser.createFiles(sql),
              0,
              0,
              Map.of(),
              "default",
              0,
              0,
              isRetry,
              Map.of(),
              List.of());
      assertThatThrownBy(() -> bob.client().submitRun(copy)).hasMessageContaining("another user");
    }
    QueryRequest write =
        new QueryRequest(report.id(), "CREATE TABLE " + bob.name() + ".t (n INT)", Map.of());
    assertThatThrownBy(() -> bob.client().executeQuery(write)).hasMessageContaining("another user");
    String similarId = bob.awaitRun(bob.submitRun(0, sql)).id();
    assertThat(bob.client().analyzeRun(similarId).previous()).isNull();
  }

  @Test
  void cachedRowsArePrivate() throws IOException {
    String script = "CACHE TABLE c AS SELECT n FROM " + table;
    QueryRequest request = new QueryRequest(UUID.randomUUID().toString(), script, Map.of());
    ann.client().executeQuery(request).close();
    String session = ann.client().resolveSession(request).statements();
    grantToBob(ann, "SELECT ON " + table);
    cluster.queryRows("GRANT SELECT ON CATALOG spark_catalog TO " + bob.name());
    bob.assertDenied(session + "; TABLE c", "$cache_session_");
    assertThat(ann.queryColumn(session + "; TABLE c", 0)).containsExactly("1");
  }

  @Test
  void hiddenTableOfARunCannotBeTaken() {
    String hidden = "$cache_run_" + "0".repeat(32);
    String history = "CACHED|%24temporary.v|" + hidden.replace("$", "%24") + "|false|true|,";
    for (String script :
        List.of(
            "CREATE TABLE `" + hidden + "` AS SELECT 1 AS n",
            "CREATE TEMPORARY VIEW v AS SELECT 1 AS n;SET willow.cacheHistory=%s;TABLE v"
                .formatted(history))) {
      assertThatThrownBy(() -> bob.queryRows(script)).hasMessageContaining("is reserved");
      assertThat(bob.awaitRun(bob.submitRun(1, script)).jobs().getFirst().error())
          .contains("is reserved");
    }
    assertThat(bob.awaitRun(bob.submitRun(1, "CACHE TABLE c AS SELECT 1 AS n; TABLE c")).jobs())
        .allMatch(job -> job.state() == JobState.COMMITTED);
  }

  @Test
  void jobDoesNotShowTheInputsOfADeniedView() {
    String view = ann.name() + ".report";
    ann.queryRows("CREATE VIEW %s AS TABLE %s".formatted(view, table));
    for (TestUser user : List.of(ann, bob)) {
      String jobId = user.awaitRun(user.submitRun(1, "TABLE " + view)).jobs().getFirst().id();
      assertThat(user.client().getJob(jobId).inputs())
          .isEqualTo(user.equals(ann) ? List.of(view, table) : List.of(view));
    }
  }

  @Test
  void repeatedImportDoesNotDescribeAnotherUsersTable() throws IOException {
    String name = ann.name() + ".reused";
    Path file = Files.writeString(Files.createDirectories(directory).resolve("a.csv"), "a\n1\n");
    grantLocationToBob("SELECT", directory);
    grantToBob(ann, "CREATE ON DATABASE " + ann.name());
    TableSource source =
        new TableSource(UUID.randomUUID().toString(), name, file.toString(), Map.of(), false);
    assertThat(bob.client().importTable(source).columns()).hasSize(1);
    ann.queryRows("DROP TABLE %1$s; CREATE VIEW %1$s AS SELECT 'secret' AS rate".formatted(name));

    assertThat(bob.client().importTable(source).toString()).doesNotContain("secret", "rate");
  }

  @Test
  void invalidStatementsNameTheirCause() {
    Map.ofEntries(
            Map.entry("GRANT INSERT ON t TO a", "MODIFY (for INSERT"),
            Map.entry("GRANT SELECT (n) ON t TO a", "on columns is not supported"),
            Map.entry("GRANT SELECT ON t TO a WITH GRANT OPTION", "GRANT OWNERSHIP"),
            Map.entry("GRANT CREATE ON t TO a", "The privileges on TABLE t are"),
            Map.entry("GRANT SELECT ON t", "at the end: expected TO"),
            Map.entry("GRANT SELECT ON missing TO public", "TABLE missing does not exist"),
            Map.entry("GRANT SELECT ON " + table + " TO nobody", "No user or role"),
            Map.entry("GRANT SELECT ON LOCATION 'data' TO public", "absolute path"),
            Map.entry("GRANT SELECT ON LOCATION '/data/*' TO public", "wildcard"),
            Map.entry("GRANT ROLE missing TO " + bob.name(), "Role missing does not exist"),
            Map.entry("CREATE ROLE " + bob.name(), "a role, a user"),
            Map.entry("SHOW PRINCIPALS a", "not supported"))
        .forEach(
            (sql, message) ->
                assertThatThrownBy(() -> cluster.queryRows(sql), sql)
                    .hasMessageContaining(message));
  }

  @Test
  void commandLineManagesUsersAndActsAsOne() {
    String name = "cli." + ann.name() + "@example.com";
    String token = cluster.runCommand("user", "create", name).strip();
    ProcessBuilder query =
        new ProcessBuilder(
            TestCluster.HOME.resolve("bin/willow").toString(), "sql", "SELECT current_user()");
    query
        .environment()
        .putAll(
            Map.of(
                "WILLOW_CLUSTER",
                cluster.getDirectory().toString(),
                "WILLOW_TOKEN",
                token,
                "WILLOW_SKIP_BUILD",
                "1"));
    assertThat(cluster.runProcess(query).output()).contains(name);

    UserInfo.NewToken second = cluster.getClient().createToken(name);
    assertThat(cluster.runCommand("user", "list"))
        .contains(name, second.id())
        .doesNotContain(token);
    cluster.runCommand("user", "revoke", second.id());
    assertThatThrownBy(() -> TestUser.connect(cluster, name, second.token()).queryRows("SELECT 1"))
        .hasMessageContaining("revoked");
    TestUser third =
        TestUser.connect(cluster, name, cluster.runCommand("user", "new-token", name).strip());
    ann.queryRows("GRANT SELECT ON " + table + " TO `" + name + "`");
    assertThat(third.queryRows("TABLE " + table)).hasSize(1);
    cluster.runCommand("user", "drop", name);
    assertThat(cluster.runProcess(query).errors()).contains("revoked");
  }

  @Test
  void jdbcActsAsTheUserOfItsPassword() throws SQLException {
    try (Connection connection =
            DriverManager.getConnection("jdbc:willow:" + cluster.getDirectory(), "", bob.token());
        Statement statement = connection.createStatement()) {
      assertThatThrownBy(() -> statement.executeQuery("TABLE " + table))
          .hasMessageContaining("user " + bob.name() + " needs SELECT");
      try (ResultSet tables = connection.getMetaData().getTables(null, ann.name(), "%", null)) {
        assertThat(tables.next()).isFalse();
      }
      grantToBob(ann, "SELECT ON " + table);
      try (ResultSet tables = connection.getMetaData().getTables(null, ann.name(), "%", null)) {
        assertThat(tables.next()).isTrue();
      }
    }
  }
}
