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

  @Test
  void exponentialCommonTablesAreRefused() {
    String query =
        IntStream.range(0, 26)
            .mapToObj(
                index ->
                    "c%d AS (SELECT id FROM c%d JOIN c%<d USING (id))".formatted(index + 1, index))
            .collect(joining(", ", "WITH c0 AS (SELECT id FROM range(1)), ", " TABLE c26"));
    assertThat(CLUSTER.runJobs(query).jobs().getFirst().error()).contains("more than 20,000 times");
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
              CompletableFuture.supplyAsync(
                  () -> CLUSTER.awaitRun(CLUSTER.submitUrgentJob(query)).jobs().getFirst().state()))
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
