package io.willow.spi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.Random;
import java.util.function.Predicate;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class GlobsTest {
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void manyWildcardsDoNotBacktrack() {
    for (String part : new String[] {"*?", "{a,?}", "{*a,b}"}) {
      assertThat(Globs.compilePattern(part.repeat(60) + "z"))
          .rejects("a".repeat(100))
          .accepts("a".repeat(60) + "z");
    }
  }

  /** Location locks apply globs to logged commands, so no result may differ between releases. */
  @Test
  void randomPatternsAgreeWithTheJdk() {
    Random random = new Random(1);
    for (int index = 0; index < 30_000; index++) {
      String glob = generateText(random, "aab***??{{}},,[[]]^!-\\", 9);
      PathMatcher expected;
      try {
        expected = FileSystems.getDefault().getPathMatcher("glob:" + glob.replace("[^", "[!"));
      } catch (PatternSyntaxException e) {
        assertThatThrownBy(() -> Globs.compilePattern(glob)).hasMessageContaining("Invalid path");
        continue;
      }
      Predicate<String> actual = Globs.compilePattern(glob);
      for (int nameIndex = 0; nameIndex < 20; nameIndex++) {
        String name = generateText(random, nameIndex < 8 ? "ab" : "aab,}]^!-*\\\n/", 5);
        assertThat(actual.test(name))
            .as("glob %s, name %s", glob, name)
            .isEqualTo(expected.matches(Path.of(name)));
      }
    }
  }

  private static String generateText(Random random, String alphabet, int lengthBound) {
    return random
        .ints(random.nextInt(lengthBound), 0, alphabet.length())
        .mapToObj(index -> alphabet.substring(index, index + 1))
        .collect(Collectors.joining());
  }
}
