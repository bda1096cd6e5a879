package io.willow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostLoadTest {
  @Test
  void comparesTheCurrentRunQueueWithTheHostsProcessors(@TempDir Path directory)
      throws IOException {
    Files.writeString(directory.resolve("stat"), "cpu  2 0 2\ncpu0 1 0 1\ncpu1 1 0 1\nctxt 5\n");
    HostLoad load = new HostLoad(directory);
    Files.writeString(directory.resolve("loadavg"), "90.00 50.00 20.00 16/2810 7350\n");
    assertThat(load.isOverloaded()).isFalse();
    Files.writeString(directory.resolve("loadavg"), "0.10 0.05 0.01 17/2810 7350\n");
    assertThat(load.isOverloaded()).isTrue();
  }
}
