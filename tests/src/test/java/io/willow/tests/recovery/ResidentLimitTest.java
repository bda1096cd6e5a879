package io.willow.tests.recovery;

import static io.willow.tests.recovery.SmallClusters.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.tests.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResidentLimitTest {
  /** The resident heap stands for a JVM that no trimming can shrink, as after many class loads. */
  @Test
  void workerReplacesItsJvmWhenAMinimumDoesNotFitBesideIt() {
    try (TestCluster cluster =
        startCluster("--workers=1", "--worker-jvm-options=-Xms112m -Xmx112m -XX:+AlwaysPreTouch")) {
      List<ProcessHandle> workers = cluster.listProcesses("worker");
      String runId =
          cluster.submitJobs(
              List.of(
                  """
                  CREATE TABLE wide AS SELECT a, upper(a) AS b, reverse(a) AS c, concat(a, 'x') AS d, concat('x', a) AS e
                  FROM (SELECT concat(repeat('abc def,10 ', 760000), id) AS a FROM range(40))"""));

      assertThat(cluster.awaitRun(runId).jobs().getFirst().error())
          .contains("while it ran alone", "of a limit of 256 MB", "--worker-memory");
      assertThat(cluster.listProcesses("worker")).isEqualTo(workers);
      cluster.queryRows(SmallClusters.CREATE_TABLE);
      assertThat(cluster.queryRows(SmallClusters.SUM_QUERY)).isEqualTo(SmallClusters.EXPECTED_SUM);
    }
  }
}
