package io.willow.tests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No statement keeps a coordinator's planners from other jobs. */
class PlannerLoadTest {
  @AutoClose
  static final TestCluster CLUSTER = TestCluster.start("--workers=1", "--coordinators=1");

  @ParameterizedTest
  @ValueSource(strings = {"twice(%s)", "nanvl(%s, 1)", "nullif(%s, 1)", "pmod(%s, 7)"})
  void exponentialExpressionIsRefused(String template) {
    String expression = "CAST(id AS DOUBLE)";
    for (int depth = 0; depth < 45; depth++) {
      expression = template.formatted(expression);
    }
    String script =
        "CREATE TEMPORARY FUNCTION twice(x DOUBLE) RETURN x + x; SELECT %s FROM range(1)"
            .formatted(expression);
    assertThat(CLUSTER.runJobs(script).jobs().getFirst().error())
        .contains("more than 2,000,000 operations");
  }

  private static String formatAliasChain() {
    return IntStream.range(0, 36)
        .mapToObj(index -> "a%d + a%<d AS a%d".formatted(index, index + 1))
        .collect(joining(", ", "SELECT id AS a0, ", " FROM range(1, 2)"));
  }

  @Test
  void chainOfAliasesThatEachUseThePreviousOneTwiceRuns() {
    assertThat(CLUSTER.queryRows(formatAliasChain()).getFirst()).endsWith(String.valueOf(1L << 36));
  }

  @Test
  void exponentialAliasesInHavingAreRefused() {
    assertThat(
            CLUSTER
                .runJobs(formatAliasChain() + " GROUP BY id HAVING a36 > 0")
                .jobs()
                .getFirst()
                .error())
        .contains("more than 50,000 times");
  }

  /** In {@code step}, {@code #} is the previous CTE. */
  private static String formatChain(String first, String step, int length) {
    return IntStream.range(0, length)
        .mapToObj(index -> "c%d AS (%s)".formatted(index + 1, step.replace("#", "c" + index)))
        .collect(joining(", ", "WITH c0 AS (" + first + "), ", " "));
  }

  @Test
  void chainOfCommonTablesThatEachReadThePreviousOneTwiceRuns() {
    String first =
        "SELECT id, id AS v, 'x' AS tag, NULL AS nothing, 1 / (id - 3) AS unread FROM range(100)";
    String join =
        "SELECT a.id, a.v + b.v AS v, a.tag, b.nothing, a.unread FROM # a JOIN # b ON a.id = b.id";
    assertThat(
            CLUSTER.queryRows(
                formatChain(first, join, 26)
                    + "SELECT v, tag, nothing IS NULL FROM c26 WHERE id = 3"))
        .containsExactly(List.of(String.valueOf(3L << 26), "x", "true"));
    assertThat(
            CLUSTER.queryRows(
                formatChain(first, "SELECT * FROM # UNION ALL SELECT * FROM #", 12)
                    + "SELECT count(*) FROM c12"))
        .containsExactly(List.of(String.valueOf(100 << 12)));
  }

  @Test
  void readersOfASharedCommonTableKeepTheirOwnFiltersAndColumns() {
    String step =
        "SELECT id, v + 1 AS v, w FROM # WHERE id < 5 UNION ALL SELECT id, v, w + 2 FROM # WHERE id > 7";
    assertThat(
            CLUSTER.queryRows(
                formatChain("SELECT id, 0 AS v, 0 AS w FROM range(10)", step, 16)
                    + "SELECT count(*), sum(v), (SELECT sum(w) FROM c9) FROM c16"))
        .containsExactly(List.of("7", "80", "36"));
  }

  @Test
  void sharedCommonTableKeepsItsOrderAndItsTies() {
    String chain =
        formatChain(
            "SELECT id, -id AS v FROM range(9) ORDER BY id % 2 LIMIT 3",
            "SELECT a.id, max(b.v) AS v FROM # a JOIN # b ON a.id = b.id GROUP BY a.id", 14);
    assertThat(
            CLUSTER.queryRows(
                chain
                    + ", sorted AS (SELECT id FROM c14 ORDER BY v) SELECT collect_list(id), count_if(-id IN (SELECT v FROM c0)) FROM (SELECT * FROM sorted)"))
        .containsExactly(List.of("[4,2,0]", "3"));
  }

  @Test
  void chainOfViewsThatEachReadThePreviousOneTwiceRuns() {
    CLUSTER.queryRows("CREATE VIEW doubled_0 AS SELECT id, id AS v FROM range(5)");
    for (int index = 0; index < 16; index++) {
      CLUSTER.queryRows(
          "CREATE VIEW doubled_%d AS SELECT id, a.v + b.v AS v FROM doubled_%d a JOIN doubled_%<d b USING (id)"
              .formatted(index + 1, index));
    }
    assertThat(CLUSTER.queryRows("SELECT sum(v) FROM doubled_16"))
        .containsExactly(List.of(String.valueOf(10 << 16)));
  }

  @Test
  void exponentialCommonTablesInASubqueryAreRefused() {
    String query = formatChain("SELECT id FROM range(1)", "SELECT id FROM # JOIN # USING (id)", 26);
    assertThat(CLUSTER.runJobs("SELECT (" + query + "TABLE c26)").jobs().getFirst().error())
        .contains("more than 20,000 times");
  }

  @Test
  void cancellationFreesThePlannerThread() {
    // Each item is within the limits, and takes a planner about a second.
    String item = "nullif(".repeat(18) + "id" + ", %1$d)".repeat(18);
    String runId =
        CLUSTER.submitJobs(
            List.of(
                IntStream.range(0, 5_000)
                    .mapToObj(item::formatted)
                    .collect(joining(", ", "SELECT ", " FROM range(1)"))));
    TestCluster.waitUntil("the job is being planned", PlannerLoadTest::isPlanning);
    CLUSTER.getClient().cancelRun(runId);
    TestCluster.waitUntil("the planner is idle", () -> !isPlanning());
    assertThat(CLUSTER.awaitRun(runId).jobs()).allMatch(job -> job.state() == JobState.CANCELLED);
  }

  /** The name of a planner thread has the id of its job. */
  private static boolean isPlanning() {
    String threads =
        CLUSTER
            .runProcess(
                new ProcessBuilder(
                    Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                    Long.toString(CLUSTER.listProcesses("coordinator").getFirst().pid()),
                    "Thread.print"))
            .output();
    assertThat(threads).contains("planner-");
    return threads.contains(" [job ");
  }

  @Test
  void fileQueryOfALongDeleteDelaysNoOtherLongStatement() {
    CLUSTER.queryRows("CREATE TABLE users AS SELECT 'a' AS name");
    String runId =
        CLUSTER.submitJobs(
            List.of(
                "DELETE FROM users WHERE name IN (%s) OR name = string((%s))"
                    .formatted(formatKeys(4_150), TestCluster.ENDLESS_QUERY)));
    TestCluster.waitUntil(
        "the file query exists",
        () -> CLUSTER.getClient().listJobs(1).getFirst().name().startsWith("files of"));
    try {
      String query = "SELECT 'a' IN (" + formatKeys(100) + ")";
      assertThat(
              CompletableFuture.supplyAsync(() -> CLUSTER.runJobs(query).jobs().getFirst().state()))
          .succeedsWithin(Duration.ofMinutes(2))
          .isEqualTo(JobState.COMMITTED);
      CLUSTER.getClient().cancelJob("users");
      TestCluster.waitUntil(
          "the file query has ended with its job",
          () ->
              CLUSTER.getClient().listJobs(10).stream()
                  .filter(job -> job.name().startsWith("files of"))
                  .allMatch(job -> job.state() == JobState.CANCELLED));
    } finally {
      CLUSTER.getClient().cancelRun(runId);
    }
  }

  private static String formatKeys(int keyCount) {
    return IntStream.range(0, keyCount).mapToObj("'%0996d'"::formatted).collect(joining(", "));
  }
}
