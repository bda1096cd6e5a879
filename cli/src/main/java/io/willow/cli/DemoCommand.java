package io.willow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.api.JobState;
import io.willow.api.QueryResult;
import io.willow.api.RunReport;
import io.willow.api.RunRequest;
import io.willow.cli.launcher.ByteSizes;
import io.willow.cli.launcher.ClusterDirectory;
import io.willow.cli.launcher.HostLauncher;
import io.willow.client.WillowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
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
    ClusterDirectory directory =
        new ClusterDirectory(Files.createTempDirectory(findTemporaryRoot(), "willow-demo-"));
    // A shutdown hook also runs after Ctrl-C.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> removeCluster(directory)));
    System.err.println("Starting 3 coordinators and 2 workers of 256 MB.");
    ClusterUpCommand startCommand =
        CommandLine.populateCommand(
            new ClusterUpCommand(),
            "--dir",
            directory.path().toString(),
            "--workers",
            "2",
            "--worker-memory",
            "256m",
            "--task-slots",
            "48");
    startCommand.call();
    WillowClient client = startCommand.cluster.createClient();
    System.err.println("\nGenerating skewed event logs.");
    runJobs(client, "data");
    System.err.println("\nRunning the night.");
    printReport(runJobs(client, "night"));
    return verifyResults(client) ? 0 : 1;
  }

  /** /tmp is often held in memory, where spilled pages would count against the workers' limits. */
  private static Path findTemporaryRoot() {
    return Path.of(System.getenv().getOrDefault("TMPDIR", "/var/tmp"));
  }

  private RunReport runJobs(WillowClient client, String name) throws IOException {
    client.submitRun(
        new RunRequest(
            name, SqlFiles.readJobs(List.of(examplesDirectory.resolve(name))), 0, 0, Map.of()));
    RunReport report = RunProgress.awaitRun(client, name);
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

  private static void removeCluster(ClusterDirectory directory) {
    try {
      if (directory.isInitialized()) {
        HostLauncher.stopAllNodes(directory);
      }
      try (Stream<Path> paths = Files.walk(directory.path())) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    } catch (IOException | InterruptedException failure) {
      System.err.println(
          "error: cannot remove the cluster in " + directory.path() + ": " + failure);
    }
  }
}
