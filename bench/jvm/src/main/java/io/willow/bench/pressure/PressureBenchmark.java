package io.willow.bench.pressure;

import io.willow.cli.launcher.NodeProcess;
import io.willow.cli.launcher.NodeProgram;
import io.willow.cli.launcher.WorkerJvmOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The pressure benchmark's options, and the launcher of its {@link PressureProcess}. */
@Command(
    name = "bin/bench pressure",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Runs a memory pressure scenario in a process with a worker's JVM flags and cgroup limit.")
public final class PressureBenchmark implements Callable<Integer> {
  enum Scenario {
    HOT_KEY,
    SIMULTANEOUS_GROWTH,
    SOAK
  }

  @Parameters(description = "One of: ${COMPLETION-CANDIDATES}.")
  Scenario scenario;

  @Option(names = "--dir", required = true, description = "Directory for the spill file and logs.")
  Path directory;

  @Option(names = "--memory-mib", description = "The process's memory limit.")
  long memoryMebibytes = 256;

  @Option(names = "--cores")
  int cores = 4;

  @Option(names = "--tasks")
  int taskCount = 96;

  @Option(names = "--policy")
  String policy = "elastic";

  @Option(names = "--quantum-ms")
  int quantumMillis = 1000;

  @Option(
      names = "--disk-mib-per-second",
      description = "Throttles the spill disk; 0 for no throttle.")
  long diskMebibytesPerSecond;

  @Option(names = "--operator", description = "For SIMULTANEOUS_GROWTH: ${COMPLETION-CANDIDATES}.")
  Workload workload = Workload.SORT;

  @Option(
      names = "--demand",
      description = "For SIMULTANEOUS_GROWTH: all tasks' input as a multiple of the pool.")
  double demandFactor = 10;

  @Option(
      names = "--rounds",
      description = "For HOT_KEY: how often each other task runs its operator.")
  int roundCount = 30;

  @Option(
      names = "--repeats",
      description = "For HOT_KEY: pairs of trials without and with growth.")
  int repeatCount = 3;

  @Option(names = "--seconds", description = "For SOAK: the duration.")
  int durationSeconds = 1800;

  @Option(names = "--seed")
  long seed = 1;

  private final List<String> arguments;

  PressureBenchmark(String[] arguments) {
    this.arguments = List.of(arguments);
  }

  public static void main(String[] arguments) {
    System.exit(new PressureBenchmark(arguments).createCommandLine().execute(arguments));
  }

  CommandLine createCommandLine() {
    return new CommandLine(this).setCaseInsensitiveEnumValuesAllowed(true);
  }

  WorkerJvmOptions getJvmOptions() {
    return new WorkerJvmOptions(memoryMebibytes << 20, cores);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeProcess process = new NodeProcess(Files.createDirectories(directory).toAbsolutePath());
    Path reportFile = directory.resolve(PressureProcess.REPORT_FILE_NAME);
    Files.deleteIfExists(reportFile);
    Properties configuration = new Properties();
    configuration.setProperty("arguments", String.join("\n", arguments));
    List<String> flags = new ArrayList<>(getJvmOptions().listFlags(List.of()));
    flags.add("-Xlog:gc:file=" + PressureProcess.GC_LOG_FILE_NAME + "::filecount=0");
    process.start(
        new NodeProgram("willow-bench", PressureProcess.class.getName()),
        flags,
        configuration,
        memoryMebibytes << 20,
        /* hasLowPriority= */ false);
    if (!process.isMemoryLimitEnforced()) {
      System.err.println(
          "warning: cannot create a cgroup, so the kernel does not enforce the limit");
    }
    ProcessHandle.current().children().forEach(child -> child.onExit().join());
    process.awaitStop();
    if (!Files.exists(reportFile)) {
      System.err.println(
          "The benchmark process failed or was killed:\n" + process.readOutputTail());
      return 1;
    }
    System.out.println(Files.readString(reportFile));
    return 0;
  }
}
