package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  @Test
  void clientsAreServedWhileNameLookupsGoUnanswered(@TempDir Path directory) throws Exception {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost\n");
    try (TestCluster cluster =
        TestCluster.startWithTls(
            Map.of("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hostsFile),
            "--workers=1",
            "--worker-memory=256m")) {
      // The JDK reads this file for each lookup, and reading a pipe without a writer blocks.
      Files.delete(hostsFile);
      assertThat(new ProcessBuilder("mkfifo", hostsFile.toString()).start().waitFor()).isZero();
      assertThat(cluster.runCommand("sql", "--format=csv", "SELECT 6 * 7 AS answer"))
          .contains("42");
    }
  }
}
