package io.willow.tests.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.RunRequest;
import io.willow.api.RunRequest.JobSource;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
  @ExpectedToFail("Stored rows do not record the seeds that have selected them")
  void sampleOfAStoredSampleIsIndependent() throws IOException {
    runActionTest("KnownIssueTest.check_split_of_stored_sample");
  }

  @Test
  @ExpectedToFail("A session records only the latest time and a checksum of many files")
  void readerOfManyFilesSkipsAnOldFileThatArrivesLater() throws IOException {
    runActionTest("KnownIssueTest.check_old_file_among_many");
  }

  @Test
  @ExpectedToFail(
      value = "REFRESH TABLE ignores the caches below the named view",
      withExceptions = AssertionError.class)
  void refreshOfASqlViewRenewsTheCacheBelowIt() throws IOException {
    runActionTest("KnownIssueTest.check_refresh_of_outer_view");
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
  @ExpectedToFail("The name of a cache digests each variable that a word of its plan may name")
  void cacheOutlastsAVariableWithTheNameOfItsColumn() throws IOException {
    runActionTest("KnownIssueTest.check_cache_after_variable_with_column_name");
  }

  @Test
  @ExpectedToFail("The name of a cache is derived without the definitions of stored views")
  void secondReadOfAViewWithRandomValuesSkipsTheCacheOfTheFirst() throws IOException {
    runActionTest("KnownIssueTest.check_second_read_of_random_view");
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
