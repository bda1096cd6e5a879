package io.willow.cli.launcher;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Finds the nodes that use a cluster directory although no pid file names them, as after the
 * directory was deleted and created again.
 */
public final class StrayNodes {
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

  private StrayNodes() {}

  /** Writes the pid files that an interrupted start did not. */
  static void adoptOwnNodes(ClusterDirectory directory) throws IOException {
    for (ProcessHandle process : listProcesses(directory)) {
      Path nodeDirectory;
      try {
        nodeDirectory = Path.of("/proc", Long.toString(process.pid()), "cwd").toRealPath();
        if (!directory.getNodesDirectory().toRealPath().equals(nodeDirectory.getParent())) {
          continue;
        }
      } catch (IOException _) {
        continue; // It has exited, or its directory was deleted.
      }
      new NodeProcess(nodeDirectory).adoptProcess(process);
    }
  }

  /** Throws if such a node runs, since it would share its files with a new one. */
  static void checkNoneRuns(ClusterDirectory directory) {
    List<Long> pids = listProcesses(directory).stream().map(ProcessHandle::pid).toList();
    if (!pids.isEmpty()) {
      throw new IllegalArgumentException(
          "nodes of an earlier cluster in %s still run, with the pids %s; stop them with 'cluster down'"
              .formatted(directory.path(), pids));
    }
  }

  static void killProcesses(ClusterDirectory directory) throws IOException, InterruptedException {
    listProcesses(directory).forEach(ProcessHandle::destroyForcibly);
    if (!Polling.waitUntil(KILL_TIMEOUT, () -> listProcesses(directory).isEmpty())) {
      throw new IOException(
          "the processes " + listProcesses(directory) + " did not exit after SIGKILL");
    }
  }

  public static List<ProcessHandle> listProcesses(ClusterDirectory directory) {
    return ProcessHandle.allProcesses().filter(process -> isStray(process, directory)).toList();
  }

  private static boolean isStray(ProcessHandle process, ClusterDirectory directory) {
    Path processDirectory = Path.of("/proc", Long.toString(process.pid()));
    try {
      // ProcessHandle.Info omits the arguments of a command line as long as a worker's.
      List<String> arguments =
          List.of(
              new String(
                      Files.readAllBytes(processDirectory.resolve("cmdline")),
                      StandardCharsets.UTF_8)
                  .split("\0", 0));
      if (!arguments.contains(NodeProgram.WORKER.mainClass())
          && !arguments.contains(NodeProgram.COORDINATOR.mainClass())) {
        return false;
      }
      // In another container, the same path is another directory.
      return Path.of(arguments.getLast()).getParent() instanceof Path nodeDirectory
          && directory.getNodesDirectory().equals(nodeDirectory.getParent())
          && Files.isSameFile(processDirectory.resolve("ns/mnt"), Path.of("/proc/self/ns/mnt"))
          && new NodeProcess(nodeDirectory)
              .findProcess()
              .filter(known -> known.pid() == process.pid())
              .isEmpty()
          && Files.exists(processDirectory.resolve("cwd"));
    } catch (IOException _) {
      return false; // It has exited, or belongs to another user.
    }
  }
}
