package io.willow.api;

import static io.willow.api.LikePatterns.compileLikePattern;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LikePatternsTest {
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void manyWildcardsDoNotBacktrack() {
    assertThat(compileLikePattern("%".repeat(40) + "z")).rejects("a".repeat(100));
    assertThat(compileLikePattern("%_".repeat(40) + "z"))
        .rejects("a".repeat(100))
        .accepts("a".repeat(100) + "z");
  }

  @Test
  void backslashEscapesAndCaseIsIgnored() {
    assertThat(compileLikePattern("É\\_\\%_\\")).accepts("é_%😀\\").rejects("éa%b\\", "é_ab\\");
    assertThat(compileLikePattern(null)).accepts("", "a\nb");
  }

  @Test
  void randomPatternsAgreeWithRegularExpressions() {
    Random random = new Random(1);
    for (int index = 0; index < 20_000; index++) {
      String pattern = generateText(random, "ab%%_");
      String name = generateText(random, "ab");
      assertThat(compileLikePattern(pattern).test(name))
          .as("%s LIKE %s", name, pattern)
          .isEqualTo(name.matches(pattern.replace("%", ".*").replace('_', '.')));
    }
  }

  private static String generateText(Random random, String alphabet) {
    return random
        .ints(random.nextInt(8), 0, alphabet.length())
        .mapToObj(index -> alphabet.substring(index, index + 1))
        .collect(Collectors.joining());
  }
}
