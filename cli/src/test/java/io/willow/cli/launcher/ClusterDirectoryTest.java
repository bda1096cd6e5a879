package io.willow.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
  @Test
  void newDirectoryHasTheTimeZoneForAllHosts(@TempDir Path path) throws Exception {
    new ClusterDirectory(path).initialize(List.of(ClusterDirectory.LOOPBACK_HOST), false);

    assertThat(path.resolve("host-time-zone")).hasContent(ZoneId.systemDefault().getId());
  }
}
