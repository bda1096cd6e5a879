package io.willow.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryFilesTest {
  @Test
  void pathBeyondTheKernelsLimitIsCountedAndDeleted(@TempDir Path root) throws IOException {
    Path directory = root.resolve("child");
    String levels = ("d".repeat(250) + "/").repeat(10);
    Path outside = Files.createDirectories(root.resolve("outside/kept")).getParent();
    Path innermost = Files.createDirectories(root.resolve("inner/" + levels));
    Files.createSymbolicLink(innermost.resolve("link"), outside);
    Path outer = Files.createDirectories(directory.resolve(levels));
    long pid = ProcessHandle.current().pid();
    assertThat(TemporaryFiles.exceedLimit(directory, pid)).isFalse();
    Files.move(root.resolve("inner"), outer.resolve("inner"));

    boolean exceedsLimit = TemporaryFiles.exceedLimit(directory, pid);
    TemporaryFiles.deleteDirectory(directory);

    assertThat(exceedsLimit).isTrue();
    assertThat(directory).doesNotExist();
    assertThat(outside.resolve("kept")).exists();
  }
}
