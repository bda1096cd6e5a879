package io.willow.tests.hive;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.tests.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times the planning of one day of a table with 100,008 hourly partitions. Run it by name, like a
 * test.
 */
class PartitionPlanningBenchmark {
  private static final int DAY_COUNT = 4167;
  private static final String CACHE_OPTION = "-Dderby.storage.pageCacheSize=100000";

  @Test
  void planOneDay(@TempDir Path directory) throws Exception {
    String url = "jdbc:derby:" + directory.resolve("derby") + ";create=true";
    Map<String, String> settings = Map.of("javax.jdo.option.ConnectionURL", url);
    String warehouse = "file:" + directory.resolve("warehouse");
    try (MetastoreServer metastore = new MetastoreServer(directory, warehouse, settings);
        TestCluster cluster = startCluster(metastore, directory)) {
      cluster.queryRows(
          "CREATE TABLE events STORED AS PARQUET PARTITIONED BY (day, hour) AS SELECT id, '2026-03-01' AS day, CAST(id % 24 AS INT) AS hour FROM range(24000)");
    }
    Process loader =
        new ProcessBuilder(
                System.getProperty("willow.spark.java-home") + "/bin/java",
                CACHE_OPTION,
                "-cp",
                MetastoreServer.findSparkJars() + "/*",
                TestCluster.HOME + "/tests/src/test/resources/MetastorePartitionLoader.java",
                url,
                "2014-01-01",
                Integer.toString(DAY_COUNT - 1))
            .directory(directory.toFile())
            .inheritIO()
            .start();
    assertThat(loader.waitFor()).isZero();
    try (MetastoreServer metastore =
            new MetastoreServer(directory, warehouse, settings, CACHE_OPTION);
        TestCluster cluster = startCluster(metastore, directory)) {
      for (String filter :
          List.of(
              "day = '2026-03-01'",
              "day = '2026-03-01' AND hour < 24 AND id >= 0",
              "day = DATE '2026-03-01'")) {
        String query = "SELECT count(*) FROM events WHERE " + filter;
        List<Long> millis = new ArrayList<>();
        for (int run = 0; run < 7; run++) {
          long startNanos = System.nanoTime();
          cluster.queryRows("EXPLAIN " + query);
          millis.add((System.nanoTime() - startNanos) / 1_000_000);
        }
        long startNanos = System.nanoTime();
        assertThat(cluster.queryRows(query)).containsExactly(List.of("24000"));
        System.out.printf(
            "%s: EXPLAIN %s ms, query %d ms%n",
            filter, millis, (System.nanoTime() - startNanos) / 1_000_000);
      }
    }
  }

  private static TestCluster startCluster(MetastoreServer metastore, Path directory) {
    return TestCluster.start(
        "--workers=1",
        "--coordinators=1",
        "--worker-memory=384m",
        "--allow-path=" + directory,
        "--set=catalog.spark_catalog.uri=" + metastore.getUri());
  }
}
