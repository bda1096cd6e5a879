package io.willow.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.tests.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** SIGSEGV stands for a defect in a task: the JVM reports it like any other crash. */
class TaskCrashTest {
  private static final String ENDLESS_JOB =
      "CREATE TABLE crashing AS SELECT max(md5(CAST(x + y + z AS STRING))) AS m"
          + " FROM (SELECT explode(sequence(1, 100000)) AS x)"
          + " LATERAL VIEW explode(sequence(x, x + 100000)) AS y"
          + " LATERAL VIEW explode(sequence(y, y + 1000)) AS z";

  @Test
  void taskThatCrashesItsWorkerAloneFailsOnlyItsJob() {
    try (TestCluster cluster =
        TestCluster.start(
            "--workers=1", "--coordinators=1", "--worker-memory=256m", "--worker-cores=2")) {
      String crashingRunId = cluster.submitJobs(List.of(ENDLESS_JOB));
      signalBusyWorker(cluster, "KILL");
      signalBusyWorker(cluster, "SEGV");
      String otherRunId = cluster.submitJobs(List.of("CREATE TABLE other AS SELECT 1 AS i"));
      signalBusyWorker(cluster, "KILL");
      assertThat(cluster.getClient().getRun(crashingRunId, 0).finished()).isFalse();
      signalBusyWorker(cluster, "SEGV");

      assertThat(cluster.awaitRun(crashingRunId).jobs().getFirst().error())
          .contains("crashed worker-1 while it ran alone", "SIGSEGV", "last-crash.log");
      assertThat(cluster.awaitRun(otherRunId).jobs())
          .allMatch(job -> job.state() == JobState.COMMITTED);
    }
  }

  private static void signalBusyWorker(TestCluster cluster, String signal) {
    ProcessHandle worker = cluster.listProcesses("worker").getFirst();
    Duration busyCpuTime = worker.info().totalCpuDuration().orElseThrow().plusSeconds(2);
    TestCluster.waitUntil(
        "the task runs",
        () -> worker.info().totalCpuDuration().orElseThrow().compareTo(busyCpuTime) > 0);
    cluster.runProcess(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + worker.pid()));
    TestCluster.waitUntil(
        "the worker exits", () -> !Files.exists(Path.of("/proc/" + worker.pid() + "/cwd")));
    cluster.runCommand("cluster", "restart-node", "worker-1");
  }
}
