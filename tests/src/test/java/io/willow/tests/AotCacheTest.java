package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.NodeStatus;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class AotCacheTest {
  @Test
  void clusterUpBuildsCachesThatNodesLoad() throws Exception {

    try (TestCluster cluster =
            TestCluster.start(
                "--workers=1", "--coordinators=1", "--worker-cores=2", "--worker-memory=2g");
        DuckDbOracle oracle = new DuckDbOracle(cluster)) {
      for (NodeStatus node : cluster.getClient().getClusterStatus().nodes()) {
        assertThat(Path.of("/proc/" + node.pid() + "/maps")).content().contains(".aot");
      }
      oracle.createTable("numbers", "SELECT range AS n FROM range(10000)");
      oracle.assertQueryMatches(
          "SELECT n % 7 AS remainder, count(*) AS row_count FROM numbers GROUP BY 1");
    }
  }
}
