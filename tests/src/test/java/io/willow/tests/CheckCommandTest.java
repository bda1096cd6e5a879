package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.CheckReport;
import io.willow.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code willow check} must predict {@code willow run}, and change nothing. */
class CheckCommandTest {
  private final TestCluster cluster = TestCluster.getShared();
  private final String database = "check_" + UUID.randomUUID().toString().replace("-", "");
  private final Path outputDirectory = cluster.getFilesDirectory().resolve(database);

  @TempDir Path jobDirectory;

  private void writeJob(String name, String script) throws IOException {
    Files.writeString(jobDirectory.resolve(name + ".hql"), "USE ${database};\n" + script);
  }

  private TestCluster.CommandResult tryCommand(String command, String option) {
    return cluster.tryCommand(
        command,
        jobDirectory,
        option,
        "-d",
        "database=" + database,
        "--param=output=" + outputDirectory);
  }

  private CheckReport checkJobs(int expectedExitCode) {
    TestCluster.CommandResult result = tryCommand("check", "--json");
    assertThat(result.exitCode()).as(result.toString()).isEqualTo(expectedExitCode);
    return Json.GSON.fromJson(result.output(), CheckReport.class);
  }

  @Test
  void revocationOnAMissingTableIsReported() throws IOException {
    cluster.queryRows("CREATE ROLE " + database);
    try {
      writeJob("a", "REVOKE SELECT ON missing FROM ${database}");
      assertThat(checkJobs(1).toString()).contains(database + ".missing does not exist");
      writeJob("b", "CREATE TABLE missing (n INT)");
      checkJobs(0);
      cluster.queryRows("CREATE TABLE " + database + ".stored (n INT)");
      writeJob("a", "REVOKE SELECT ON stored FROM ${database}");
      checkJobs(0);
    } finally {
      cluster.queryRows("DROP ROLE " + database);
    }
  }

  @Test
  void jobsSeeWhatEarlierJobsWouldDefine() throws IOException {
    cluster.queryRows("CREATE TABLE " + database + ".stored AS SELECT 1 AS n, 'a' AS day");
    writeJob(
        "a_report", "CREATE TABLE report AS SELECT added, n FROM recent JOIN renamed USING (n)");
    writeJob(
        "b_tables",
        """
        CREATE TEMPORARY VIEW source AS SELECT * FROM stored;
        CACHE TABLE source;
        CREATE TABLE events (n INT) USING parquet PARTITIONED BY (day STRING) LOCATION '${output}/events';
        INSERT INTO events SELECT * FROM source;
        ALTER TABLE events ADD COLUMNS (added INT);
        ALTER TABLE events DROP PARTITION (day < 'a');
        CREATE VIEW recent AS SELECT * FROM events;
        INSERT OVERWRITE DIRECTORY '${output}/files' USING parquet SELECT n FROM source;
        CREATE TABLE copy AS SELECT n FROM parquet.`${output}/files`;
        UPDATE copy SET n = n + 1;
        ALTER TABLE copy RENAME TO renamed
        """);

    assertThat(checkJobs(0).readyCount()).isEqualTo(2);

    assertThat(outputDirectory).doesNotExist();
    assertThat(cluster.queryRows("SHOW TABLES IN " + database)).hasSize(1);
    TestCluster.CommandResult run = tryCommand("run", "--priority=0");
    assertThat(run.exitCode()).as(run.errors()).isZero();
    assertThat(checkJobs(1).blockers())
        .extracting(CheckReport.Blocker::cause)
        .allMatch(cause -> cause.endsWith("already exists"));
  }

  @Test
  void grantsNeedTheirTableAndPrincipal() throws IOException {
    writeJob("a", "CREATE TABLE t AS SELECT 1 AS n; SELECT 1; CREATE ROLE ${database}_r");
    writeJob("b", "GRANT SELECT ON t TO ${database}_r; REVOKE SELECT ON t FROM ${database}_r");
    writeJob("c", "GRANT SELECT ON missing TO public");
    writeJob("d", "GRANT SELECT ON DATABASE ${database} TO missing_user");
    writeJob("e", "REVOKE SELECT ON other FROM missing_user");
    writeJob(
        "f",
        "CREATE ROLE ${database}_f; DROP ROLE ${database}_f; GRANT SELECT ON t TO ${database}_f");
    writeJob("g", "CREATE ROLE ${database}_g; DROP ROLE ${database}_g; CREATE ROLE ${database}_g");

    assertThat(checkJobs(1).files())
        .map(file -> file.name() + " " + Json.formatEnum(file.state()))
        .containsExactly(
            "a ready", "b ready", "c blocked", "d blocked", "e blocked", "f blocked", "g ready");
  }

  @Test
  void reportCountsCausesAndDependents() throws IOException {
    writeJob("a", "CREATE TABLE a AS SELECT my_udf(1) AS n");
    writeJob("b", "SELECT 1;\nSELECT 2, my_udf(2)");
    writeJob("c", "CREATE TABLE c AS SELECT * FROM a");
    writeJob("d", "SELECT * FROM c");
    writeJob("e", "CREATE TABLE e AS SELECT 1 AS n; DROP TABLE e; SELECT * FROM e");
    writeJob("f", "SELECT 1");
    Files.write(jobDirectory.resolve("g.sql"), new byte[] {(byte) 0xE9});

    CheckReport report = checkJobs(1);

    assertThat(report.files())
        .map(file -> file.name() + " " + Json.formatEnum(file.state()))
        .containsExactly(
            "a blocked",
            "b blocked",
            "c skipped",
            "d skipped",
            "e blocked",
            "f ready",
            "g blocked");
    assertThat(report.files().get(1).error()).contains("line 3, column 11");
    assertThat(report.blockers().getFirst())
        .isEqualTo(new CheckReport.Blocker("The function my_udf is not supported", 2, 2, "a"));
    assertThat(tryCommand("check", "-dunused=").output())
        .contains("Depends on a", "1 of 7 files are ready, 4 blocked, 2 skipped");
  }

  @Test
  void fileWithAnUnknownTargetHidesNoOtherFile() throws IOException {
    writeJob("a", "CREATE TABLE ${missing} AS SELECT 1 AS n");
    writeJob("b", "ADD JAR /lib/udfs.jar; CREATE TABLE b AS SELECT 1 AS n; SELECT * FROM b");
    writeJob("c", "CREATE TEMPORARY FUNCTION f AS 'com.example.F'; SELECT f(n) FROM b");

    assertThat(checkJobs(1).files())
        .extracting(CheckReport.FileResult::cause)
        .containsExactly(
            "The variable ${missing} has no value",
            null,
            "The function f is user code, which this cluster does not allow");
  }

  @Test
  void callerOfABlockedFunctionIsSkipped() throws IOException {
    writeJob("a", "CREATE TABLE a AS SELECT f(1) AS n");
    writeJob("b", "CREATE FUNCTION f(x INT) RETURN missing_column");

    assertThat(tryCommand("check", "-dunused=").output())
        .contains("Depends on b", "1 blocked, 1 skipped");
  }

  @Test
  void rulesOfATablesKindAreChecked() throws IOException {
    writeJob("a", "CREATE TABLE a (n INT) USING iceberg");
    writeJob(
        "b", "CREATE TABLE b (n INT) USING csv LOCATION '${output}'; DELETE FROM b WHERE n = 1");
    writeJob("c", "CREATE TABLE c (n INT); DROP DATABASE ${database} CASCADE; TABLE c");

    List<CheckReport.FileResult> files = checkJobs(1).files();

    assertThat(files.get(0).error()).contains("needs a LOCATION");
    assertThat(files.get(1).error()).contains("not a directory table");
    assertThat(files.get(2).error()).contains(database + ".c does not exist");
  }

  @Test
  void listsTablesBesideOneWithSeveralEarlierVersions() throws IOException {
    String table = database + "_versions";
    cluster.queryRows(
        "CREATE TABLE %s (n INT) TBLPROPERTIES ('willow.history.versions' = '5');".formatted(table)
            + "INSERT INTO %s VALUES (1);".formatted(table).repeat(3));
    writeJob("a", "SHOW TABLES");

    assertThat(checkJobs(0).files()).singleElement().matches(file -> file.error() == null);
  }

  @Test
  void failedCheckHasItsOwnExitCode() {
    assertThat(tryCommand("check", "--json").exitCode()).isEqualTo(2);
  }
}
