package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A compilation that exceeds the workers' compiler memory limit is abandoned, and leaves its method
 * several times slower. Runs the main operators until they are hot, and reads the compilation log.
 */
class CompilerMemoryTest {
  @Test
  void noCompilationExceedsTheMemoryLimit() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(
                "--workers=1",
                "--coordinators=1",
                "--worker-cores=2",
                "--worker-memory=256m",
                // The lower thresholds compile the per-batch code too, as a long run would.
                "--worker-jvm-options=-XX:+PrintCompilation"
                    + " -XX:CompileCommand=CompileThresholdScaling,io.willow.*::*,0.01");
        DuckDbOracle oracle = new DuckDbOracle(cluster)) {
      oracle.createTable(
          "events",
          """
          SELECT range AS id, CAST(hash(range) % 300000 AS BIGINT) AS user_id, NULLIF(range % 50, 0) / 8 AS score,
              'https://example.com/item-' || hash(range) % 70001 AS url, 'a browser with version ' || range % 500 AS agent
          FROM range(2000000)
          """);
      oracle.assertQueryMatches(
          "SELECT url, count(*) AS n, avg(score) AS s, max(agent) AS a FROM events WHERE agent LIKE"
              + " '%1%' GROUP BY url");
      oracle.assertQueryMatches(
          "SELECT a.agent, count(DISTINCT b.url) AS n FROM events a JOIN events b ON a.user_id ="
              + " b.id GROUP BY a.agent");
      oracle.assertQueryMatches(
          "SELECT *, row_number() OVER (PARTITION BY user_id ORDER BY id) AS n FROM events ORDER BY"
              + " url, id");

      List<String> log =
          Files.readAllLines(cluster.getDirectory().resolve("nodes/worker-1/output.log"));
      assertThat(log).anyMatch(line -> line.matches(".* 4 +io\\.willow\\.worker\\.shuffle\\..*"));
      assertThat(log.stream().filter(line -> line.contains("hit memory limit"))).isEmpty();
    }
  }
}
