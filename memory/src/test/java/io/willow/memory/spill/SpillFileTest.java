package io.willow.memory.spill;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.MemoryConfig;
import io.willow.memory.Page;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFileTest {
  private static final int FILE_BYTES = 8 * Page.MIN_BYTES;

  @Test
  void punchesHolesInExactlyTheFreeRanges(@TempDir Path directory) throws IOException {
    MemoryConfig.Spill config = MemoryConfig.builder(8 << 20, directory).build().spill();
    try (Arena arena = Arena.ofConfined();
        SpillFile file = new SpillFile(directory, config)) {
      MemorySegment expected = arena.allocate(FILE_BYTES, Page.MIN_BYTES).fill((byte) 1);
      file.write(expected.address(), FILE_BYTES, file.allocate(FILE_BYTES));
      for (long pageIndex : new long[] {0, 3, 4, 6}) {
        file.free(pageIndex * Page.MIN_BYTES, Page.MIN_BYTES);
        expected.asSlice(pageIndex * Page.MIN_BYTES, Page.MIN_BYTES).fill((byte) 0);
      }
      assertThat(file.shouldPunchHoles()).as("with ample disk space").isFalse();

      file.punchHoles();

      assertThat(file.getPath()).hasBinaryContent(expected.toArray(JAVA_BYTE));
    }
  }

  @Test
  void budgetGrowsWhenSpaceIsFreed(@TempDir Path directory) throws IOException {
    MemoryConfig.Spill config = MemoryConfig.builder(8 << 20, directory).build().spill();
    AtomicLong usableBytes = new AtomicLong();
    try (SpillFile file = new SpillFile(directory, config, usableBytes::get)) {
      usableBytes.set(FILE_BYTES);
      assertThat(file.allocate(FILE_BYTES)).isEqualTo(SpillFile.NO_SPACE);

      usableBytes.set(2 * FILE_BYTES);
      assertThat(file.allocate(FILE_BYTES)).isZero();
      assertThat(file.allocate(FILE_BYTES)).isEqualTo(SpillFile.NO_SPACE);
    }
  }
}
