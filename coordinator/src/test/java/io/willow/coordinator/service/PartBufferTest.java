package io.willow.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartBufferTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 50_000, 3_500_000})
  void withholdsEveryByteUntilThePartIsComplete(int length) throws IOException {
    byte[] content = new byte[length];
    new Random(1).nextBytes(content);
    ByteArrayOutputStream target = new ByteArrayOutputStream();
    try (PartBuffer buffer = new PartBuffer(target)) {
      for (int offset = 0; offset < length; offset += 10_000) {
        buffer.write(content, offset, 10_000);
      }
      assertThat(target.size()).isZero();
      buffer.forwardRows();
    }
    assertThat(target.toByteArray()).isEqualTo(content);
  }
}
