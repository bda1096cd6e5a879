package io.willow.filesystem;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalOutputFileTest {
  @Test
  void heapBuffersLeakNoNativeMemory(@TempDir Path directory) throws IOException {
    int writeBytes = 256 << 10;
    int writeCount = 400;
    ByteBuffer buffer = ByteBuffer.allocate(writeBytes);
    try (OutputFile file = new LocalOutputFile(directory.resolve("file"));
        FileChannel other =
            FileChannel.open(
                directory.resolve("other"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      long initialBytes = readAnonymousResidentBytes();
      for (int index = 0; index < writeCount; index++) {
        // This leaves an unaligned temporary buffer in the cache of the thread.
        other.write(buffer.clear(), 0);
        file.write(buffer.clear(), writeBytes);
      }

      assertThat(readAnonymousResidentBytes() - initialBytes)
          .isLessThan((long) writeBytes * writeCount / 2);
      assertThat(directory.resolve("file")).hasSize((long) writeBytes * writeCount);
    }
  }

  private static long readAnonymousResidentBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("RssAnon"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .sum();
  }
}
