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
  @ExpectedToFail("The metrics come from a query of their own")
  void observedMetricsDescribeTheWrittenRows() throws IOException {
    runActionTest("KnownIssueTest.check_observed_time");
  }

  @Test
  @ExpectedToFail("A query's last limit keeps the rows that arrive first")
  void collectedLimitHasTheRowsOfALaterWrite() throws IOException {
    runActionTest("KnownIssueTest.check_collected_limit");
  }

  @Test
  @ExpectedToFail("Stored rows do not record the seeds that have selected them")
  void sampleOfAStoredSampleIsIndependent() throws IOException {
    runActionTest("KnownIssueTest.check_split_of_stored_sample");
  }

  @Test
  @ExpectedToFail("A session records the listings of small directories only")
  void readerKeepsItsListingOfManyFiles() throws IOException {
    runActionTest("KnownIssueTest.check_listing_of_many_files");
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
  @ExpectedToFail("A session does not learn that its write was skipped")
  void cacheOutlastsASkippedWrite() throws IOException {
    runActionTest("KnownIssueTest.check_cache_after_skipped_write");
  }

  @Test
  @ExpectedToFail("Each action looks up temporary views again")
  void dataFrameDoesNotReadTheViewThatItHasBecome() throws IOException {
    runActionTest("KnownIssueTest.check_dataframe_that_becomes_its_input_view");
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
