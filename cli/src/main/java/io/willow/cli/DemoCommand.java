package io.willow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.api.JobState;
import io.willow.api.QueryResult;
import io.willow.api.RunReport;
import io.willow.api.RunRequest;
import io.willow.cli.launcher.ByteSizes;
import io.willow.client.WillowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
    name = "demo",
    description =
        "Start a small cluster, run a skewed night under memory pressure, verify it and stop.")
final class DemoCommand implements Callable<Integer> {
  private final Path examplesDirectory =
      Path.of(System.getProperty("willow.home"), "examples", "demo");

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (TemporaryCluster cluster = new TemporaryCluster("willow-demo-")) {
      System.err.println("Starting 3 coordinators and 2 workers of 256 MB.");
      WillowClient client =
          cluster.startNodes(
              // Building the cache would take longer than the demo.
              "--aot-cache=off", "--workers=2", "--worker-memory=256m", "--task-slots=48");
      ClusterUpCommand.printWebUi(client.getClusterStatus().nodes(), cluster.getDirectory());
      System.err.println("\nGenerating skewed event logs.");
      runJobs(client, "data");
      System.err.println("\nRunning the night.");
      printReport(runJobs(client, "night"));
      return verifyResults(client) ? 0 : 1;
    }
  }

  private RunReport runJobs(WillowClient client, String name) throws IOException {
    client.submitRun(
        new RunRequest(
            name, SqlFiles.readJobs(List.of(examplesDirectory.resolve(name))), 0, 0, Map.of()));
    RunReport report = RunProgress.awaitRun(client, name, _ -> {});
    if (RunProgress.countJobs(report, JobState.COMMITTED) < report.jobs().size()) {
      throw new IOException("not every job in " + examplesDirectory.resolve(name) + " committed");
    }
    return report;
  }

  private static void printReport(RunReport report) {
    TextTable jobs = new TextTable("job", "seconds", "tasks", "spilled");
    report
        .jobs()
        .forEach(
            job ->
                jobs.addRow(
                    job.name(),
                    String.format(Locale.ROOT, "%.1f", job.seconds()),
                    job.startedTaskCount(),
                    ByteSizes.formatSize(job.spilledBytes())));
    TextTable workers = new TextTable("worker", "pool", "peak granted");
    report
        .workers()
        .forEach(
            worker ->
                workers.addRow(
                    worker.id(),
                    ByteSizes.formatSize(worker.poolBytes()),
                    ByteSizes.formatSize(worker.peakGrantedBytes())));
    System.out.printf(
        "%n%s%n%s%nTasks shrank %d times, spilled %s and paused %d times; %d were retried.%n%n",
        jobs.render(),
        workers.render(),
        report.shrinkCount(),
        ByteSizes.formatSize(report.spilledBytes()),
        report.pauseCount(),
        report.taskRetryCount());
  }

  /** Each check is a query that returns the single value TRUE. */
  private boolean verifyResults(WillowClient client) throws IOException {
    boolean allPassed = true;
    for (RunRequest.JobSource check :
        SqlFiles.readJobs(List.of(examplesDirectory.resolve("checks")))) {
      try (QueryResult result = client.executeQuery(check.sql())) {
        boolean passed = new String(result.rows().readAllBytes(), UTF_8).equals("[true]\n");
        System.out.println((passed ? "verified  " : "FAILED    ") + check.name());
        allPassed &= passed;
      }
    }
    return allPassed;
  }
}
