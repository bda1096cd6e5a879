package io.willow.tests.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.RunRequest;
import io.willow.api.RunRequest.JobSource;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SparkConnectTest {
  @AutoClose static TestCluster cluster;
  static PySpark client;

  @BeforeAll
  static void startCluster() {
    PySpark.assumeInstalled();
    cluster =
        TestCluster.start(
            "--coordinators=1", "--workers=2", "--worker-cores=2", "--worker-memory=256m");
    client = new PySpark(cluster);
  }

  @ParameterizedTest
  @ValueSource(strings = {"QueryTest", "StateTest", "WriteTest"})
  void clientTestsPass(String testClass) throws IOException {
    client.runProcess(client.createProcess(PySpark.getScript("test_dataframes.py"), testClass));
  }

  @ParameterizedTest
  @ValueSource(strings = {"OptionTest", "OverwriteTest"})
  void noOptionThatChangesRowsIsIgnored(String testClass) throws IOException {
    client.runProcess(client.createProcess(PySpark.getScript("test_options.py"), testClass));
  }

  @Test
  void actionsOnOneDataFrameAgree() throws IOException {
    runActionTest("ActionTest");
  }

  @Test
  @ExpectedToFail("A random value hashes the dropped columns too, which a cache lacks")
  void cacheOfDroppedColumnsChangesNoSample() throws IOException {
    runActionTest("KnownIssueTest.check_cache_of_dropped_columns");
  }

  @Test
  @ExpectedToFail(
      value = "A table does not record the seeds that have selected its rows",
      withExceptions = AssertionError.class)
  void sampleOfAWrittenSampleIsIndependent() throws IOException {
    runActionTest("KnownIssueTest.check_split_of_written_sample");
  }

  @Test
  @ExpectedToFail(
      value = "A session records no listing of over 512 directories",
      withExceptions = AssertionError.class)
  void readerOfManyDirectoriesSkipsAFileThatArrivesLater() throws IOException {
    runActionTest("KnownIssueTest.check_file_among_many_directories");
  }

  @Test
  @ExpectedToFail(
      value = "The metrics come from a query, which waits for no writer",
      withExceptions = AssertionError.class)
  void observedMetricsIncludeTheRowsOfAnEarlierJob() throws Exception {
    cluster.queryRows("CREATE TABLE observed AS SELECT 1 AS id");
    submitJob(
        "observed-blocker",
        "INSERT OVERWRITE observed SELECT max(hash(a.id, b.id)) FROM range(3000000) a, range(3000000) b");
    submitJob("observed-writer", "INSERT OVERWRITE observed VALUES (2)");
    String program =
        """
        from pyspark.sql import Observation, SparkSession, functions as F
        spark = SparkSession.builder.getOrCreate()
        observation = Observation()
        spark.table("observed").observe(observation, F.max("id").alias("id")).write.saveAsTable("observed_copy")
        print(observation.get["id"], spark.table("observed_copy").first().id)
        """;
    ProcessBuilder process = client.createProcess("-c", program);
    CompletableFuture<TestCluster.CommandResult> result =
        CompletableFuture.supplyAsync(() -> cluster.runProcess(process));
    try {
      TestCluster.waitUntil(
          "the write is queued",
          () ->
              cluster.getClient().listJobs(5).stream()
                  .anyMatch(job -> job.name().contains("observed_copy")));
    } finally {
      cluster.getClient().cancelRun("observed-blocker");
    }
    assertThat(result.get().output()).as(result.get().errors()).isEqualTo("2 2\n");
  }

  private static void submitJob(String runId, String sql) {
    cluster
        .getClient()
        .submitRun(new RunRequest(runId, List.of(new JobSource(runId, sql)), 0, 0, Map.of()));
  }

  @Test
  void writeReadsTheFilesOfAnEarlierJob() throws IOException {
    Path directory = cluster.getFilesDirectory().resolve("ordered");
    cluster.runCommand(
        "sql", "CREATE TABLE ordered USING parquet LOCATION '" + directory + "' AS SELECT 1 AS id");
    String slowInsert =
        "INSERT INTO ordered SELECT max(hash(a.id, b.id)) FROM range(30000) a, range(30000) b";
    cluster
        .getClient()
        .submitRun(
            new RunRequest("ordered", List.of(new JobSource("slow", slowInsert)), 0, 0, Map.of()));

    String program =
        """
        import sys
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        spark.read.parquet(sys.argv[1]).write.saveAsTable("ordered_copy")
        print(spark.table("ordered_copy").count())
        """;

    assertThat(client.runProcess(client.createProcess("-c", program, directory))).isEqualTo("2\n");
  }

  @Test
  @ExpectedToFail(
      value = "The name of a cache digests each earlier variable that a word of its plan may name",
      withExceptions = AssertionError.class)
  void cacheOutlastsAChangeOfAVariableThatItsColumnHides() throws IOException {
    runActionTest("KnownIssueTest.check_cache_after_change_of_hidden_variable");
  }

  @Test
  @ExpectedToFail(
      value = "The name of a cache digests settings that its plan does not use",
      withExceptions = AssertionError.class)
  void cacheOutlastsAnUnrelatedSetting() throws IOException {
    runActionTest("KnownIssueTest.check_cache_after_unrelated_setting");
  }

  @Test
  @ExpectedToFail("Seeds, listings and caches derive from plan ids, which each process starts at 0")
  void processThatResumesASessionHasItsOwnFilesAndRandomValues() throws IOException {
    runActionTest("KnownIssueTest.check_resumed_session");
  }

  private static void runActionTest(String name) throws IOException {
    client.runProcess(client.createProcess(PySpark.getScript("test_actions.py"), name));
  }

  @Test
  void cachesFollowTheRulesOfSpark() throws IOException {
    client.runProcess(client.createProcess(PySpark.getScript("test_caches.py"), "CacheTest"));
  }

  @Test
  void doctestsOfPySparkPassOrAreRefused() throws IOException {
    String report =
        client.runProcess(
            client.createProcess(
                TestCluster.HOME.resolve("bench/compatibility/pyspark_doctests.py"),
                "--directory",
                cluster.getFilesDirectory()));

    assertThat(report).contains("DataFrame API: ", "functions: ");
  }

  @Test
  void statusHasTheUrlOfEachCoordinator() {
    assertThat(cluster.runCommand("cluster", "status", "--json"))
        .containsPattern("\"connect_url\": ?\"sc://localhost:\\d+\"");
  }
}
