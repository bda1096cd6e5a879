package io.willow.memory.spill;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.willow.memory.MemoryConfig;
import io.willow.memory.Page;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
  void fileIsCreatedOnceAFullDiskHasRoom(@TempDir Path root) throws IOException {
    // ENOSPC is recognized by its text, which the error for this directory quotes.
    Path directory = root.resolve("No space left on device");
    Path obstacle = Files.createDirectories(directory.resolve("pages.spill"));
    MemoryConfig.Spill config = MemoryConfig.builder(8 << 20, directory).build().spill();
    try (Arena arena = Arena.ofConfined();
        SpillFile file = new SpillFile(directory, config)) {
      assertThat(file.shouldPunchHoles()).isFalse();
      file.trim();
      Files.delete(obstacle);

      MemorySegment expected = arena.allocate(FILE_BYTES, Page.MIN_BYTES).fill((byte) 1);
      file.write(expected.address(), FILE_BYTES, file.allocate(FILE_BYTES));

      assertThat(file.getPath()).hasBinaryContent(expected.toArray(JAVA_BYTE));
    }
  }

  @Test
  void writeAfterAFailureUsesTheFileThatThePathNowNames(@TempDir Path directory)
      throws IOException {
    MemoryConfig.Spill config = MemoryConfig.builder(8 << 20, directory).build().spill();
    try (Arena arena = Arena.ofConfined();
        SpillFile file = new SpillFile(directory, config)) {
      MemorySegment expected = arena.allocate(FILE_BYTES, Page.MIN_BYTES).fill((byte) 1);
      // Like a dead file system, an interrupt fails every later call on the channel.
      Thread.currentThread().interrupt();
      assertThatIOException().isThrownBy(() -> file.write(expected.address(), FILE_BYTES, 0));
      assertThat(Thread.interrupted()).isTrue();
      Files.delete(file.getPath());

      file.write(expected.address(), FILE_BYTES, 0);

      MemorySegment actual = arena.allocate(FILE_BYTES, Page.MIN_BYTES);
      int halfBytes = FILE_BYTES / 2;
      file.readExtents(
          List.of(
              new SpillFile.Transfer(new Extent(0, halfBytes), actual.address()),
              new SpillFile.Transfer(
                  new Extent(halfBytes, halfBytes), actual.address() + halfBytes)));
      assertThat(actual.toArray(JAVA_BYTE)).isEqualTo(expected.toArray(JAVA_BYTE));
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
