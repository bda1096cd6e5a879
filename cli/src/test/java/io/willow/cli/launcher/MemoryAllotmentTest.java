package io.willow.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryAllotmentTest {
  private static final HostSettings DEFAULTS = HostSettings.parse(new Properties());

  @ParameterizedTest
  @CsvSource({"1000000,2048,2048", "8192,2048,1141", "4096,1457,170", "1568,256,128"})
  void coordinatorsShrinkBeforeWorkers(
      long limitMib, long expectedWorkerMib, long expectedHeapMib) {
    assertThat(MemoryAllotment.fitWithin(limitMib << 20, DEFAULTS, 3))
        .isEqualTo(new MemoryAllotment(expectedWorkerMib << 20, expectedHeapMib << 20));
  }

  @Test
  void refusesAContainerThatIsTooSmallForTheSmallestNodes() {
    assertThatThrownBy(() -> MemoryAllotment.fitWithin(1L << 30, DEFAULTS, 3))
        .hasMessageContaining("need at least 1.5 GB, but the container's memory limit is 1.0 GB");
  }

  @Test
  void limitOfAnAncestorApplies(@TempDir Path root) throws IOException {
    Files.writeString(root.resolve("memory.max"), "4096\n");
    Files.writeString(
        Files.createDirectory(root.resolve("service")).resolve("memory.max"), "max\n");
    assertThat(MemoryCgroup.readLowestLimitBytes(root.resolve("service/absent"))).isEqualTo(4096);
  }
}
