package io.willow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.cli.launcher.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocationsTest {
  @Test
  void fileUrisAreLocalPaths() {
    assertThat(List.of("file:///data/a", "file:/data/a", "s3://bucket/a"))
        .map(Locations::resolveLocation)
        .containsExactly("/data/a", "/data/a", "s3://bucket/a");
  }

  @Test
  void refusesAClusterDirectoryWithAComma(@TempDir Path parent) {
    ClusterDirectory directory = new ClusterDirectory(parent.resolve("a,b"));

    assertThatThrownBy(() -> directory.initialize(List.of(ClusterDirectory.LOOPBACK_HOST), false))
        .hasMessageContaining("comma");
  }

  @Test
  void recognizesTmpfs() throws IOException {
    assertThat(ClusterDirectory.isMemoryBacked(Path.of("/dev/shm"))).isTrue();
    assertThat(ClusterDirectory.isMemoryBacked(Path.of("/proc"))).isFalse();
  }
}
