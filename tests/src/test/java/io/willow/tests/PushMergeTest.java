package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Shuffles that are pushed to mergers keep their results. */
class PushMergeTest {
  @Test
  void pushedAggregateJoinAndSortMatchDuckDb() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(
                "--coordinators=1",
                "--workers=3",
                "--worker-memory=256m",
                "--worker-cores=1",
                "--set=coordinator.push-merge-min-sources=2",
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
          .contains("workers push to")
          .doesNotContain("failed");
    }
  }
}
