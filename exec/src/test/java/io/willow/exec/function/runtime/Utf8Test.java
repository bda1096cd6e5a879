package io.willow.exec.function.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.NativeMemory;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

class Utf8Test {
  private static final String[] CHARACTERS = {"a", "b", "c", "d", "e", "é", "€", "😀"};

  @Test
  void measuresAndValidatesLikeByteLoops() {
    Random random = new Random(1);
    try (Arena arena = Arena.ofConfined()) {
      long data = arena.allocate(256).address();
      for (int round = 0; round < 20_000; round++) {
        byte[] bytes = generateText(random);
        NativeMemory.copyFromArray(bytes, 0, data, bytes.length);
        String description = HexFormat.of().formatHex(bytes);

        assertThat(Utf8.countCharacters(data, bytes.length))
            .as(description)
            .isEqualTo(countByLeadBytes(bytes));
        assertThat(Utf8.isValid(data, bytes.length))
            .as(description)
            .isEqualTo(Arrays.equals(new String(bytes, UTF_8).getBytes(UTF_8), bytes));
      }
    }
  }

  /** Half of the texts have one random byte. */
  private static byte[] generateText(Random random) {
    StringBuilder text = new StringBuilder();
    int alphabetSize = 5 + random.nextInt(4);
    random.ints(random.nextInt(30), 0, alphabetSize).forEach(i -> text.append(CHARACTERS[i]));
    byte[] bytes = text.toString().getBytes(UTF_8);
    if (bytes.length > 0 && random.nextBoolean()) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
    }
    return bytes;
  }

  private static int countByLeadBytes(byte[] bytes) {
    int count = 0;
    for (int offset = 0; offset < bytes.length; count++) {
      int lead = bytes[offset] & 0xFF;
      offset += lead < 0xC2 || lead > 0xF4 ? 1 : lead < 0xE0 ? 2 : lead < 0xF0 ? 3 : 4;
    }
    return count;
  }
}
