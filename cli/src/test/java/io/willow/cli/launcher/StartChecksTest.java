package io.willow.cli.launcher;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartChecksTest {
  @Test
  void newHostWithRemoteCoordinatorsNeedsItsOwnAddress(@TempDir Path path) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path);
    StartChecks checks =
        new StartChecks(
            directory,
            ClusterDirectory.LOOPBACK_HOST,
            List.of(new CoordinatorAddress("coordinator-1", "192.0.2.1", 1, 2, 3)));
    assertThatThrownBy(checks::checkHost).hasMessageContaining("--host");

    Files.createFile(directory.getBootstrapMarker());
    assertThatCode(checks::checkHost).doesNotThrowAnyException();
  }
}
