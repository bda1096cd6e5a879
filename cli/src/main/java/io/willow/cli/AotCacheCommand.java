package io.willow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.NodeStatus;
import io.willow.api.RunReport;
import io.willow.api.RunRequest;
import io.willow.api.RunRequest.JobSource;
import io.willow.cli.launcher.HostLauncher;
import io.willow.cli.launcher.NodeProgram;
import io.willow.client.WillowClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

@Command(
    name = "build-aot-cache",
    description = {
      "Record the JVM ahead-of-time caches that shorten the warm-up of nodes.",
      "'cluster up' does this once, if it may write to the installation."
    })
final class AotCacheCommand implements Callable<Integer> {
  private static final String RUN_ID = "training";
  private static final Duration TRAINING_TIMEOUT = Duration.ofMinutes(5);
  private static final int POLL_MILLIS = 1_000;

  /** The caches affect only speed, so a cluster starts without them if they cannot be built. */
  static void buildIfPossible() throws InterruptedException {
    try {
      if (Files.isWritable(NodeProgram.getLibraryDirectory())) {
        new AotCacheCommand().call();
      }
    } catch (IOException | RuntimeException failure) {
      System.err.println("warning: nodes start without an ahead-of-time cache: " + failure);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path lockFile = NodeProgram.getLibraryDirectory().resolve("aot.lock");
    try (FileChannel channel = FileChannel.open(lockFile, CREATE, WRITE);
        FileLock _ = channel.lock()) {
      if (!NodeProgram.WORKER.hasCurrentAotCache()
          || !NodeProgram.COORDINATOR.hasCurrentAotCache()) {
        System.err.println(
            "Building the JVM's ahead-of-time caches, once for this installation...");
        recordCaches();
      }
    }
    return 0;
  }

  private static void recordCaches() throws IOException, InterruptedException {
    try (TemporaryCluster cluster = new TemporaryCluster("willow-training-")) {
      WillowClient client =
          cluster.startNodes(
              "--aot-cache=record", "--workers=2", "--worker-cores=1", "--worker-memory=1g");
      runTrainingJobs(client);
      String coordinatorId =
          client.getClusterStatus().nodes().stream()
              .filter(NodeStatus::leader)
              .findFirst()
              .orElseThrow()
              .id();
      new HostLauncher(cluster.getDirectory()).installAotCaches(List.of(coordinatorId, "worker-1"));
    }
  }

  private static void runTrainingJobs(WillowClient client) throws IOException {
    client.submitRun(new RunRequest(RUN_ID, readTrainingJobs(), 0, 0, Map.of()));
    Instant deadline = Instant.now().plus(TRAINING_TIMEOUT);
    RunReport report;
    do {
      report = client.getRun(RUN_ID, POLL_MILLIS);
    } while (!report.finished() && Instant.now().isBefore(deadline));
    for (JobStatus job : report.jobs()) {
      if (job.state() != JobState.COMMITTED) {
        throw new IOException(
            "training job %s is %s: %s".formatted(job.name(), job.state(), job.error()));
      }
    }
  }

  private static List<JobSource> readTrainingJobs() throws IOException {
    try (InputStream script =
        requireNonNull(AotCacheCommand.class.getResourceAsStream("training.sql"))) {
      String[] statements = new String(script.readAllBytes(), UTF_8).split(";\n");
      return IntStream.range(0, statements.length)
          .mapToObj(index -> new JobSource("statement_" + index, statements[index]))
          .toList();
    }
  }
}
