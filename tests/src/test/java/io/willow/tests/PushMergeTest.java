package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shuffles that are pushed to mergers, or forwarded to their readers, keep their results. */
class PushMergeTest {
  @ParameterizedTest
  @CsvSource({
    "coordinator.push-merge-min-sources=2, groups of workers push to",
    "coordinator.forwarding-min-hosts=1, forwards its output"
  })
  void pushedAggregateJoinAndSortMatchDuckDb(String property, String expectedLog) throws Exception {
    try (TestCluster cluster =
            TestCluster.start(
                "--coordinators=1",
                "--workers=3",
                "--worker-memory=256m",
                "--worker-cores=1",
                "--set=" + property,
                "--set=coordinator.max-task-bytes=300000");
        DuckDbOracle oracle = new DuckDbOracle(cluster)) {
      oracle.createTable(
          "visits",
          "SELECT CASE WHEN range % 10 = 0 THEN 5 ELSE range END AS id, repeat('browser', 3) ||"
              + " range % 7 AS agent FROM range(500000)");
      oracle.assertQueryMatches(
          "WITH counts AS (SELECT id, agent, COUNT(*) AS n FROM visits GROUP BY id, agent) SELECT"
              + " c.agent, SUM(n) AS total, SUM(v.id) AS ids FROM counts c FULL JOIN visits v ON"
              + " c.id = v.id GROUP BY c.agent");
      oracle.assertQueryMatches("SELECT id, agent FROM visits WHERE id % 4 = 1 ORDER BY id, agent");
      assertThat(cluster.getDirectory().resolve("nodes/coordinator-1/node.0.log"))
          .content()
          .contains(expectedLog)
          .doesNotContain("failed");
    }
  }
}
