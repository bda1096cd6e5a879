package io.willow.cli.launcher;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;

/** Starts, finds and stops the detached JVM of one node. {@code directory} holds its logs. */
public record NodeProcess(Path directory) {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CACHE_ASSEMBLY_TIMEOUT = Duration.ofMinutes(2);
  private static final List<String> COMMON_FLAGS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+PerfDisableSharedMem",
          "-Xlog:async",
          "-XX:AsyncLogBufferSize=100k",
          "-Xlog:gc:file=heap.log:utctime:filecount=1,filesize=1m",
          "-Duser.timezone=UTC");
  private static final String LOGGING_CONFIGURATION =
      """
      handlers=java.util.logging.FileHandler
      java.util.logging.FileHandler.pattern=node.%g.log
      java.util.logging.FileHandler.limit=10000000
      java.util.logging.FileHandler.count=5
      java.util.logging.FileHandler.append=true
      java.util.logging.FileHandler.formatter=java.util.logging.SimpleFormatter
      java.util.logging.SimpleFormatter.format=%1$tFT%1$tT.%1$tLZ %4$s %3$s: %5$s%6$s%n
      org.apache.level=WARNING
      """;

  static String findJdkTool(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }

  String getId() {
    return directory.getFileName().toString();
  }

  /** Starts {@code program}. A positive {@code memoryLimitBytes} asks for a cgroup. */
  public void start(
      NodeProgram program, List<String> jvmFlags, Properties configuration, long memoryLimitBytes)
      throws IOException, InterruptedException {
    removeCgroup();
    HostSettings.writeProperties(getConfigurationFile(), configuration);
    Files.writeString(directory.resolve("logging.properties"), LOGGING_CONFIGURATION);
    // A new session keeps the terminal's signals away from the node.
    List<String> command = new ArrayList<>(List.of("setsid"));
    Optional<Path> cgroup =
        memoryLimitBytes > 0
            ? MemoryCgroup.create("willow-" + getId() + "-" + UUID.randomUUID(), memoryLimitBytes)
            : Optional.empty();
    if (cgroup.isPresent()) {
      ClusterDirectory.writeFile(getCgroupFile(), cgroup.get().toString());
      // Joining before exec charges every page of the JVM to the cgroup.
      command.addAll(
          List.of(
              "sh", "-c", "echo $$ > \"$0/cgroup.procs\" && exec \"$@\"", cgroup.get().toString()));
    }
    command.add(findJdkTool("java"));
    command.addAll(COMMON_FLAGS);
    command.addAll(jvmFlags);
    command.addAll(
        List.of(
            "-Djava.util.logging.config.file=logging.properties",
            "-cp",
            program.getJarDirectory().resolve("*").toString(),
            program.mainClass(),
            getConfigurationFile().toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getOutputFile().toFile()));
    builder.environment().put("MALLOC_ARENA_MAX", "2");
    ClusterDirectory.writeFile(getPidFile(), Long.toString(builder.start().pid()));
  }

  /** Returns the node's process. Its working directory tells it from one that reuses the pid. */
  public Optional<ProcessHandle> findProcess() throws IOException {
    try {
      String pid = Files.readString(getPidFile());
      return Files.isSameFile(Path.of("/proc", pid, "cwd"), directory)
          ? ProcessHandle.of(Long.parseLong(pid))
          : Optional.empty();
    } catch (FileSystemException notRunning) {
      return Optional.empty();
    }
  }

  void requestStop() throws IOException {
    findProcess().ifPresent(ProcessHandle::destroy);
  }

  /** Waits for the process to exit, and kills it if it does not. */
  public void awaitStop() throws IOException, InterruptedException {
    if (!Polling.waitUntil(STOP_TIMEOUT, () -> findProcess().isEmpty())) {
      findProcess().ifPresent(ProcessHandle::destroyForcibly);
      if (!Polling.waitUntil(STOP_TIMEOUT, () -> findProcess().isEmpty())) {
        throw new IOException(getId() + " did not exit after SIGKILL");
      }
    }
    Files.deleteIfExists(getPidFile());
    removeCgroup();
  }

  /**
   * Waits for the process to exit, and makes the cache that it recorded that of {@code program}.
   */
  void installAotCache(NodeProgram program) throws IOException, InterruptedException {
    if (!Polling.waitUntil(CACHE_ASSEMBLY_TIMEOUT, () -> findProcess().isEmpty())) {
      throw new IOException(
          getId() + " did not write its ahead-of-time cache:\n" + readOutputTail());
    }
    Path cacheFile = program.getAotCacheFile();
    Path temporaryFile = Path.of(cacheFile + ".new");
    Files.move(
        directory.resolve(AotCacheMode.RECORDED_FILE),
        temporaryFile,
        StandardCopyOption.REPLACE_EXISTING);
    ClusterDirectory.syncPath(temporaryFile);
    Files.move(temporaryFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
  }

  public boolean isMemoryLimitEnforced() {
    return Files.exists(getCgroupFile());
  }

  public String readOutputTail() throws IOException {
    List<String> lines = Files.readAllLines(getOutputFile());
    return String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()));
  }

  private void removeCgroup() throws IOException, InterruptedException {
    if (isMemoryLimitEnforced()) {
      MemoryCgroup.remove(Path.of(Files.readString(getCgroupFile())));
      Files.delete(getCgroupFile());
    }
  }

  private Path getConfigurationFile() {
    return directory.resolve("node.properties");
  }

  private Path getOutputFile() {
    return directory.resolve("output.log");
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }

  private Path getCgroupFile() {
    return directory.resolve("cgroup");
  }
}
