package io.willow.memory.executor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class JvmTrimmerTest {
  @Test
  void droppedFilePagesDoNotAllReturnWithTheNextCollection() throws IOException {
    System.gc();
    long initialKilobytes = readFileKilobytes();
    JvmTrimmer trimmer = new JvmTrimmer();
    trimmer.trimMemory();
    trimmer.restoreHeapSizing();
    System.gc();

    assertThat(readFileKilobytes()).isLessThan(Math.max(initialKilobytes - 4096, 16_384));
  }

  private static long readFileKilobytes() throws IOException {
    return Long.parseLong(
        Files.readString(Path.of("/proc/self/status"))
            .replaceAll("(?s).*RssFile:\\s*(\\d+).*", "$1"));
  }
}
