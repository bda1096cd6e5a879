package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.Json;
import io.willow.api.RunReport;
import io.willow.api.TableInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the command line against real processes, as a user's script does. */
class CommandLineTest {
  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void statusAddsNoLocalWorkersToAClientsDirectory(@TempDir Path directory) throws Exception {
    for (String name : List.of("token", "coordinators", "coordinator-urls")) {
      Files.copy(cluster.getDirectory().resolve(name), directory.resolve(name));
    }

    assertThat(cluster.runCommand("cluster", "status", "--cluster=" + directory))
        .contains("worker-1")
        .doesNotContain("down");
  }

  @Test
  void versionNamesTheFeatureLevels() {
    assertThat(cluster.runCommand("--version")).containsPattern("Feature levels \\d+ to \\d+");
  }

  @Test
  void runIdCoversTheVariablesOfHqlFiles(@TempDir Path directory) throws Exception {
    Files.writeString(
        directory.resolve("load.HQL"),
        "CREATE TABLE ${table} AS SELECT '${path}' AS path, '${empty}' AS empty, array(${list}) AS list");
    Files.writeString(directory.resolve("other.ddl"), "SELECT 1");
    List<Object> command =
        List.of(
            "run",
            directory,
            "--id=cli-variables",
            "--param=path=/a/it's",
            "--param=empty=",
            "--hivevar",
            "table=cli_variables");
    Function<List<String>, TestCluster.CommandResult> runner =
        options -> cluster.tryCommand(Stream.concat(command.stream(), options.stream()).toArray());

    TestCluster.CommandResult first = runner.apply(List.of("-d", "list=1,2"));

    assertThat(first.exitCode()).as(first.errors()).isZero();
    assertThat(first.errors()).contains("omitted 1 file with the extension .ddl");
    assertThat(
            cluster.runCommand(
                "sql",
                "--format=csv",
                "--hiveconf",
                "extra=size(list) AS n",
                "SELECT path, empty, ${hiveconf:extra} FROM cli_variables"))
        .isEqualToNormalizingNewlines("path,empty,n\n/a/it's,\"\",2\n");
    assertThat(runner.apply(List.of("--define", "list=1,2")).exitCode()).isZero();
    assertThat(runner.apply(List.of("--define", "list=3")).errors()).contains("already used");
    assertThat(runner.apply(List.of("--define", "list=3", "--retry-failed")).errors())
        .contains("needs the same parameters");
  }

  @Test
  void failedJobsCommitNothingAndSkipOnlyTheirDependents(@TempDir Path directory) throws Exception {
    try (DuckDbOracle oracle = new DuckDbOracle(cluster)) {
      oracle.createTable("cli_numbers", "SELECT range AS n FROM range(100000)");
      Path file =
          oracle.createTable("cli_truncated", "SELECT hash(range) // 2 AS n FROM range(100000)");
      Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 5_000));
    }
    Map<String, String> queries =
        Map.of(
            "cli_syntax", "SELECT FROM WHERE",
            "cli_missing", "SELECT * FROM no_such_table",
            "cli_cycle_a", "SELECT * FROM cli_cycle_b",
            "cli_cycle_b", "SELECT * FROM cli_cycle_a",
            "cli_corrupt", "SELECT * FROM cli_truncated",
            "cli_arithmetic", "SELECT n * 9223372036854775807 AS n FROM cli_numbers",
            "cli_dependent", "SELECT * FROM cli_arithmetic",
            "cli_syntax_dependent", "SELECT * FROM cli_syntax",
            "cli_valid",
                "SELECT n % 10 AS digit, COUNT(*) AS row_count FROM cli_numbers GROUP BY n % 10",
            "cli_final", "SELECT SUM(row_count) AS total FROM cli_valid");
    for (Map.Entry<String, String> query : queries.entrySet()) {
      Files.writeString(
          directory.resolve(query.getKey() + ".sql"),
          "\uFEFF-- comment\r\nCREATE TABLE "
              + query.getKey()
              + " AS\r\n"
              + query.getValue()
              + ";\r\n");
    }
    Path reportFile = directory.resolve("report.json");

    assertThat(cluster.tryCommand("run", directory, "--report", reportFile).exitCode()).isOne();

    Map<String, JobStatus> jobs =
        Json.GSON.fromJson(Files.readString(reportFile), RunReport.class).jobs().stream()
            .collect(Collectors.toMap(JobStatus::name, job -> job));
    assertThat(jobs.get("cli_syntax").error()).contains("line 3");
    assertThat(jobs.get("cli_missing").error()).contains("no_such_table");
    assertThat(jobs.get("cli_cycle_a").error()).contains(" cycle", "cli_cycle_b");
    assertThat(jobs.get("cli_corrupt").error()).contains("cli_truncated", ".parquet");
    assertThat(jobs.get("cli_arithmetic").error()).containsIgnoringCase("overflow");
    assertThat(jobs.get("cli_dependent").state()).isEqualTo(JobState.SKIPPED);
    assertThat(jobs.get("cli_syntax_dependent").state()).isEqualTo(JobState.SKIPPED);
    assertThat(
            cluster.getClient().listTables().stream()
                .map(TableInfo::name)
                .filter(queries::containsKey))
        .containsExactlyInAnyOrder("cli_valid", "cli_final");
    assertThat(cluster.runCommand("sql", "SELECT * FROM CLI_FINAL", "--format", "csv"))
        .isEqualTo("total\n100000\n");
    assertThat(cluster.runCommand("job", "show", "cli_valid"))
        .contains("committed", "GROUP BY", "Stage");
    assertThat(cluster.runCommand("table", "describe", "cli_valid"))
        .contains("10 rows", "row_count", "BIGINT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          willow cluster status >/dev/full          | standard output
          willow queue list --json >/dev/full       | standard output
          willow sql 'SELECT 1' >&-                 | error:
          willow sql - <<<$'SELECT "caf\\xe9"'     | not UTF-8
          """)
  void lostOutputOrUndecodableInputIsAnError(String command, String expectedError) {
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", TestCluster.HOME.resolve("bin") + "/" + command);
    builder.environment().put("WILLOW_CLUSTER", cluster.getDirectory().toString());
    builder.environment().put("WILLOW_SKIP_BUILD", "1");
    TestCluster.CommandResult result = cluster.runProcess(builder);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errors()).contains(expectedError);
  }

  @Test
  void outputFormatsPreserveValues() {
    String query =
        "-- comment\n"
            + "SELECT 'a,\"é\"' AS value, '' AS user, CAST(NULL AS INT) AS year,"
            + " 12345678901234567890.10 AS amount";
    assertThat(cluster.runCommand("sql", query, "--format", "csv"))
        .isEqualTo("value,user,year,amount\n\"a,\"\"é\"\"\",\"\",,12345678901234567890.10\n");
    assertThat(cluster.runCommand("sql", query, "--format", "json"))
        .isEqualTo(
            "[{\"value\":\"a,\\\"é\\\"\",\"user\":\"\",\"year\":null,\"amount\":12345678901234567890.10}]\n");
    assertThat(cluster.runCommand("sql", query)).contains("NULL  12345678901234567890.10");
  }

  @Test
  void exportKeepsRowOrderAndWritesAFileForAnEmptyTable() throws Exception {
    try (DuckDbOracle oracle = new DuckDbOracle(cluster)) {
      oracle.createTable("cli_unsorted", "SELECT range * 7919 % 3000000 AS n FROM range(3000000)");
      cluster.runCommand("sql", "CREATE TABLE cli_sorted AS SELECT n FROM cli_unsorted ORDER BY n");
      Path directory = cluster.getFilesDirectory().resolve("cli_sorted");
      cluster.runCommand("table", "export", "cli_sorted", directory);
      assertThat(
              oracle.queryRows(
                  "SELECT count(*) FROM (SELECT n, row_number() OVER () - 1 AS row_index FROM '"
                      + directory
                      + "/*.parquet') WHERE n = row_index"))
          .containsExactly(List.of("3000000"));
      oracle.assertQueryMatches("SELECT n FROM cli_unsorted WHERE n < 0");
    }
  }

  @Test
  void committedTablesSurviveAClusterRestart() throws Exception {
    try (TestCluster restarted = TestCluster.start("--worker-memory", "256m");
        DuckDbOracle oracle = new DuckDbOracle(restarted)) {
      Path file =
          oracle.createTable(
              "source",
              "SELECT range AS n, md5(CAST(range AS VARCHAR)) AS digest FROM range(300000)");
      restarted.runCommand("table", "import", "imported", file);
      restarted.runCommand(
          "sql", "CREATE TABLE derived AS SELECT MAX(digest) AS digest FROM imported");
      restarted.runCommand("cluster", "down");
      assertThat(restarted.tryCommand("cluster", "status", "--json").output())
          .contains("\"down\"")
          .doesNotContain("\"up\"");
      restarted.runCommand("cluster", "up");
      oracle.assertTableMatches("imported", "FROM source");
      oracle.assertTableMatches("derived", "SELECT MAX(digest) FROM source");
    }
  }

  @Test
  void demoVerifiesItsResults() {
    assertThat(cluster.runCommand("demo"))
        .contains("verified  running_totals")
        .doesNotContain("FAILED", "spilled 0 B");
  }
}
