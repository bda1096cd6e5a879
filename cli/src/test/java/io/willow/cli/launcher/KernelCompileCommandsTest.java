package io.willow.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KernelCompileCommandsTest {
  @Test
  void readerOfTheFileIsUnaffectedByItsReplacement(@TempDir Path directory) throws IOException {
    String oldContent = "quiet\ndontinline,java.util.Arrays::fill\n";
    Path file = Files.writeString(directory.resolve("commands"), oldContent);
    try (InputStream reader = Files.newInputStream(file)) {
      KernelCompileCommands.writeFile(directory, file);
      assertThat(reader).hasContent(oldContent);
    }
    assertThat(file).content().isEqualTo("quiet\n\n");
  }

  @Test
  void listsOnlyMethodsWithCountedLoops() throws IOException {
    try (InputStream classFile = Arrays.class.getResourceAsStream("Arrays.class")) {
      assertThat(KernelCompileCommands.listCommands(classFile.readAllBytes()))
          .contains("dontinline,java.util.Arrays::fill")
          .doesNotContain("dontinline,java.util.Arrays::asList");
    }
  }
}
