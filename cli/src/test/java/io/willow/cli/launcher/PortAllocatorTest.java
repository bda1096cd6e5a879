package io.willow.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
  @Test
  void restartsOfANodeKeepOneClaim() throws IOException {
    File descriptors = new File("/proc/self/fd");
    int initialCount = descriptors.list().length;
    for (int restart = 0; restart < 200; restart++) {
      new PortAllocator(List.of()).allocatePort("worker-1");
    }
    assertThat(descriptors.list()).hasSizeLessThan(initialCount + 100);
  }
}
