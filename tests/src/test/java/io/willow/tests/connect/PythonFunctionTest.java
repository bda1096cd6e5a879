package io.willow.tests.connect;

import io.willow.tests.TestCluster;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs on the smallest worker that holds a process with pandas, in a zone with daylight time. */
class PythonFunctionTest {
  @AutoClose static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    PySpark.assumeInstalled();
    cluster =
        TestCluster.start(
            Map.of("TZ", "America/New_York"),
            "--coordinators=1",
            "--workers=1",
            "--worker-cores=2",
            "--worker-memory=384m",
            "--allow-user-code",
            "--python=" + PySpark.PYTHON);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ValueTest", "FaultTest"})
  void clientTestsPass(String testClass) throws IOException {
    PySpark client = new PySpark(cluster);
    ProcessBuilder process =
        client.createProcess(PySpark.getScript("test_functions.py"), testClass);
    process.environment().put("TZ", "America/New_York");
    client.runProcess(process);
  }

  @Test
  @ExpectedToFail("The kernel's peak size cannot tell an unmapped file from freed memory")
  void unmappedFileNeedsNoMemory() throws IOException {
    clientTestsPass("KnownIssueTest.check_unmapped_file");
  }

  @Test
  @ExpectedToFail("The kernel keeps no peak of the data, only of the whole address space")
  void mappingHidesNoFailedAllocation() throws IOException {
    clientTestsPass("KnownIssueTest.check_failed_allocation_before_mapping");
  }

  @Test
  @ExpectedToFail("One row cannot show that a change of a variable affects no other row")
  void functionWithACacheReadsATaskOfOneRow() throws IOException {
    clientTestsPass("KnownIssueTest.check_cache_in_a_task_of_one_row");
  }

  @Test
  @ExpectedToFail(
      value = "The metrics come from a query of their own",
      withExceptions = AssertionError.class)
  void observedMetricsDescribeTheWrittenRows() throws IOException {
    PySpark client = new PySpark(cluster);
    client.runProcess(
        client.createProcess(PySpark.getScript("test_actions.py"), "ObservedFunctionTest"));
  }

  @Test
  @ExpectedToFail(
      value = "The metrics' query reads the input below the cache",
      withExceptions = AssertionError.class)
  void cacheAboveObserveNeedsNoSource() throws IOException {
    runCacheCheck("check_metrics_below_a_cache");
  }

  @Test
  @ExpectedToFail(
      value = "A session does not know the columns of a table",
      withExceptions = AssertionError.class)
  void refreshOfATemporaryViewWithAllColumnsRenewsTheCachesOfItsTable() throws IOException {
    runCacheCheck("check_refresh_of_a_temporary_view_with_all_columns");
  }

  @Test
  @ExpectedToFail(
      value = "The listing of a cached DataFrame is recovered at each action",
      withExceptions = AssertionError.class)
  void cacheOfManyFilesOutlastsTheArrivalOfOlderOnes() throws IOException {
    runCacheCheck("check_cache_of_many_files_after_older_ones");
  }

  @Test
  @ExpectedToFail(
      value = "REFRESH TABLE does not follow a view of a SQL relation",
      withExceptions = AssertionError.class)
  void refreshOfADataFrameViewRenewsTheCachesOfItsTable() throws IOException {
    runCacheCheck("check_refresh_of_a_view_of_a_sql_relation");
  }

  private static void runCacheCheck(String method) throws IOException {
    PySpark client = new PySpark(cluster);
    client.runProcess(
        client.createProcess(PySpark.getScript("test_caches.py"), "KnownIssueTest." + method));
  }
}
