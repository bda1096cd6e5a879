package io.willow.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WorkerJvmOptionsTest {
  @Test
  void keepsHighCompileThresholdsWithLittleMemoryOrFewCores() {
    String[] expectedFlags = {"-XX:CICompilerCount=2", "-XX:Tier4BackEdgeThreshold=600000"};
    assertThat(new WorkerJvmOptions(256L << 20, 16).listFlags()).contains(expectedFlags);
    assertThat(new WorkerJvmOptions(16L << 30, 4).listFlags()).contains(expectedFlags);
  }

  @Test
  void lowersCompileThresholdsWithManyCores() {
    assertThat(new WorkerJvmOptions(16L << 30, 16).listFlags())
        .contains("-XX:CICompilerCount=4", "-XX:Tier4BackEdgeThreshold=37500");
  }
}
