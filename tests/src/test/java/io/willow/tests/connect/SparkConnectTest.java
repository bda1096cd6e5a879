package io.willow.tests.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.tests.TestCluster;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
