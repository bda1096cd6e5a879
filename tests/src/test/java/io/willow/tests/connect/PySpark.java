package io.willow.tests.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.willow.api.NodeStatus;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs Python programs with the PySpark client that bin/install-test-tools installs. */
public record PySpark(TestCluster cluster) {
  static final Path PYTHON = TestCluster.HOME.resolve(".tools/connect/bin/python");

  static void assumeInstalled() {
    assumeTrue(Files.exists(PYTHON), "Run bin/install-test-tools");
  }

  static Path getScript(String name) {
    return TestCluster.HOME.resolve("tests/src/test/resources/connect").resolve(name);
  }

  List<NodeStatus> listCoordinators() {
    return cluster.getClient().getClusterStatus().nodes().stream()
        .filter(node -> node.role() == NodeStatus.Role.COORDINATOR)
        .toList();
  }

  String readToken() throws IOException {
    return Files.readString(cluster.getDirectory().resolve("token")).strip();
  }

  public ProcessBuilder createProcess(Object... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(PYTHON.toString(), "-B"));
    List.of(arguments).forEach(argument -> command.add(argument.toString()));
    ProcessBuilder process = new ProcessBuilder(command);
    process
        .environment()
        .put("SPARK_REMOTE", listCoordinators().getLast().connectUrl() + "/;token=" + readToken());
    process.environment().put("FILES_DIRECTORY", cluster.getFilesDirectory().toString());
    process.environment().put("TZ", "UTC");
    return process;
  }

  /** Returns the output of a process that must succeed. */
  public String runProcess(ProcessBuilder process) {
    TestCluster.CommandResult result = cluster.runProcess(process);
    assertThat(result.exitCode()).as(result.output() + result.errors()).isZero();
    return result.output();
  }
}
