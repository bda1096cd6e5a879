package io.willow.worker.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class DataDiskTest {
  /** A cgroup's reclaim would wait for the page's writeback to a hung device. */
  @Test
  @ExpectedToFail(
      "The probe, block trailers and the file system's metadata are written through the cache")
  void probeLeavesNoPageInTheCache(@TempDir Path directory) throws IOException {
    assumeTrue(
        Set.of("ext4", "xfs").contains(Files.getFileStore(directory).type()),
        "Other file systems may cache direct writes");
    DataDisk disk = new DataDisk(directory, false, () -> null, () -> {});

    disk.probe();

    assertThat(disk.isUsable()).isTrue();
    try (FileChannel probe = FileChannel.open(directory.resolve("probe"))) {
      assertThat(probe.map(FileChannel.MapMode.READ_ONLY, 0, probe.size()).isLoaded()).isFalse();
    }
  }
}
