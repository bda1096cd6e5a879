package io.willow.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class KernelCompileCommandsTest {
  @Test
  void listsOnlyMethodsWithCountedLoops() throws IOException {
    try (InputStream classFile = Arrays.class.getResourceAsStream("Arrays.class")) {
      assertThat(KernelCompileCommands.listCommands(classFile.readAllBytes()))
          .contains("dontinline,java.util.Arrays::fill")
          .doesNotContain("dontinline,java.util.Arrays::asList");
    }
  }
}
