package io.willow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.willow.api.NodeStatus;
import io.willow.cli.launcher.HostLauncher;
import io.willow.cli.launcher.KernelCompileCommands;
import io.willow.cli.launcher.NodeProgram;
import io.willow.client.WillowClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
    name = "build-aot-cache",
    description = {
      "Record the JVM ahead-of-time caches that shorten the warm-up of nodes.",
      "'cluster up' does this once, if it may write to the installation."
    })
final class AotCacheCommand implements Callable<Integer> {
  private static final String TRAINING_SCRIPT = "training.sql";
  private static final Duration TRAINING_TIMEOUT = Duration.ofMinutes(5);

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
        KernelCompileCommands.writeFile();
        recordCaches();
      }
    }
    return 0;
  }

  private static void recordCaches() throws IOException, InterruptedException {
    try (TemporaryCluster cluster = new TemporaryCluster("willow-training-")) {
      WillowClient client =
          cluster.startNodes(
              "--aot-cache=record",
              "--workers=2",
              "--worker-cores=1",
              "--worker-memory=1g",
              "--allow-path=" + cluster.getDirectory().path());
      runTrainingJobs(cluster.getDirectory().path());
      String coordinatorId =
          client.getClusterStatus().nodes().stream()
              .filter(NodeStatus::leader)
              .findFirst()
              .orElseThrow()
              .id();
      new HostLauncher(cluster.getDirectory()).installAotCaches(List.of(coordinatorId, "worker-1"));
    }
  }

  /**
   * Runs the jobs through the launcher, which meanwhile records the classes that a client loads.
   */
  private static void runTrainingJobs(Path directory) throws IOException, InterruptedException {
    Path scriptFile = directory.resolve(TRAINING_SCRIPT);
    try (InputStream script =
        requireNonNull(AotCacheCommand.class.getResourceAsStream(TRAINING_SCRIPT))) {
      // A location must be absolute, and a parameter cannot hold a path.
      Files.writeString(
          scriptFile,
          new String(script.readAllBytes(), UTF_8).replace("${directory}", directory.toString()));
    }
    Path outputFile = directory.resolve("training.log");
    ProcessBuilder builder =
        new ProcessBuilder(
                System.getProperty("willow.home") + "/bin/willow",
                "run",
                scriptFile.toString(),
                "--cluster=" + directory,
                "--report=" + directory.resolve("report.json"))
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    builder.environment().putAll(Map.of("WILLOW_SKIP_BUILD", "1", "WILLOW_RECORD_CLASSES", "1"));
    Process client = builder.start();
    try {
      if (!client.waitFor(TRAINING_TIMEOUT) || client.exitValue() != 0) {
        throw new IOException("the training jobs did not commit:\n" + Files.readString(outputFile));
      }
    } finally {
      client.destroy();
    }
  }
}
