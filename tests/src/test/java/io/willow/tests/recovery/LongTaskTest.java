package io.willow.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.api.NodeStatus;
import io.willow.api.RunReport;
import io.willow.api.StageStatus;
import io.willow.api.WorkerLoad;
import io.willow.tests.TestCluster;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Tasks that would run for days, on a cluster without an idle core. */
class LongTaskTest {
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.start(
            "--coordinators=1", "--workers=3", "--worker-cores=1", "--worker-memory=256m");
  }

  /** Returns a job whose tasks would run for days. Each hashes values of {@code valueBytes}. */
  private static String submitEndlessJob(String table, int valueBytes) {
    return cluster.submitJobs(
        List.of(
            "CREATE TABLE %s AS SELECT max(md5(repeat(CAST(id %% 10 AS STRING), %d))) AS m FROM range(3000000)"
                .formatted(table, valueBytes)));
  }

  private static Stream<WorkerLoad> streamLoads() {
    return cluster.getClient().getClusterStatus().nodes().stream()
        .map(NodeStatus::load)
        .filter(Objects::nonNull);
  }

  private static void cancelRun(String runId) {
    cluster.runCommand("job", "cancel", "--run", runId);
    TestCluster.waitUntil(
        "no task runs",
        () ->
            streamLoads().allMatch(load -> load.runningTaskCount() + load.queuedTaskCount() == 0));
  }

  @Test
  void drainMovesLongTasksWithoutRepeatingThem() {
    String runId = submitEndlessJob("drained", 1_000_000);
    TestCluster.waitUntil(
        "every worker is busy", () -> streamLoads().allMatch(load -> load.runningTaskCount() > 0));
    cluster.runCommand("cluster", "drain", "worker-1");
    RunReport report = cluster.getClient().getRun(runId, 0);
    assertThat(report.finished()).isFalse();
    assertThat(report.taskRetryCount()).isZero();
    cluster.runCommand("cluster", "undrain", "worker-1");
    cancelRun(runId);
  }

  @Test
  void drainedWorkerStopsWithoutRepeatingAWindowOrItsInput() {
    String runId =
        cluster.submitJobs(
            List.of(
                """
                CREATE TABLE windowed AS SELECT max(v) AS m FROM (
                  SELECT md5(repeat(string_agg(CAST(id AS STRING), ',') OVER (ORDER BY id RANGE 500 PRECEDING), 100)) AS v
                  FROM range(1000000))"""));
    TestCluster.waitUntil(
        "the window runs on every worker",
        () ->
            getStages(runId)
                .anyMatch(
                    stage -> stage.plan().contains("Window") && stage.runningTaskCount() >= 3));
    for (String workerId : List.of("worker-2", "worker-3")) {
      cluster.runCommand("cluster", "drain", workerId);
      cluster.runCommand("cluster", "restart-node", workerId);
      cluster.runCommand("cluster", "undrain", workerId);
    }
    RunReport report = cluster.getClient().getRun(runId, 0);
    assertThat(report.finished()).isFalse();
    assertThat(report.taskRetryCount()).isZero();
    cancelRun(runId);
  }

  private static Stream<StageStatus> getStages(String runId) {
    return cluster
        .getClient()
        .getJob(cluster.getClient().getRun(runId, 0).jobs().getFirst().id())
        .stages()
        .stream();
  }

  @Test
  void smallJobOvertakesQueuedTasksWithLargeMinimums() {
    String runId = submitEndlessJob("large_values", 70_000_000);
    // A job has at most one part for each core on the workers.
    List<String> queuedRunIds =
        IntStream.range(0, 3)
            .mapToObj(index -> submitEndlessJob("queued_large_values_" + index, 70_000_000))
            .toList();
    TestCluster.waitUntil(
        "every worker runs a large task and queues another",
        () ->
            streamLoads()
                .allMatch(load -> load.grantedBytes() > 50 << 20 && load.queuedTaskCount() > 0));
    assertThat(
            cluster.runJobs("CREATE TABLE small AS SELECT count(*) AS n FROM range(1000)").jobs())
        .allMatch(job -> job.state() == JobState.COMMITTED);
    assertThat(cluster.getClient().getRun(runId, 0).finished()).isFalse();
    queuedRunIds.forEach(queuedRunId -> cluster.runCommand("job", "cancel", "--run", queuedRunId));
    cancelRun(runId);
  }
}
