package io.willow.filesystem.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.OutputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalOutputFileTest {
  @Test
  void heapBuffersLeakNoNativeMemory(@TempDir Path directory) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1 << 20);
    long writtenBytes = 0;
    try (OutputFile file = new LocalOutputFile(directory.resolve("file"))) {
      long initialBytes = readAnonymousResidentBytes();
      for (int length = buffer.capacity() / 2;
          length < buffer.capacity();
          length += OutputFile.BLOCK_BYTES) {
        // The first write of a larger size caches an unaligned buffer, which the second one drops.
        file.write(buffer.clear().limit(length), length);
        file.write(buffer.clear().limit(length), length);
        writtenBytes += 2L * length;
      }

      assertThat(readAnonymousResidentBytes() - initialBytes).isLessThan(writtenBytes / 4);
      assertThat(directory.resolve("file")).hasSize(writtenBytes);
    }
  }

  private static long readAnonymousResidentBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("RssAnon"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .sum();
  }

  /** The procfs stands for a data directory on another file system. */
  @Test
  void fullFileSystemFailsTheJobUnlessTheWorkerSpillsToIt(@TempDir Path directory) {
    Path path = directory.resolve("table/file");
    ConcurrentIo.Call<OutputFile> creation =
        () -> {
          throw new IOException("No space left on device");
        };
    assertThatThrownBy(() -> new OutputSpace(List.of(Path.of("/proc"))).createFile(path, creation))
        .isInstanceOf(WillowException.class)
        .hasMessageContaining(path + ": its file system is full");
    assertThatThrownBy(() -> new OutputSpace(List.of(directory)).createFile(path, creation))
        .isInstanceOf(IOException.class);
  }
}
