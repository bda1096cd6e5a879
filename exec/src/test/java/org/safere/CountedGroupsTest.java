package org.safere;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CountedGroupsTest {
  private static final List<String> ATOMS = List.of("a", "b", ",", "[^,]", ".", "(?:ab|a)", "^");
  private static final List<String> QUANTIFIERS = List.of("", "?", "*", "*", "+", "{0,2}", "*?");
  private static final List<String> COUNTS = List.of("{2}", "{3}", "{1,3}", "{0,3}", "{2,}");

  @ParameterizedTest
  @ValueSource(strings = {"^([^,]*,?){3}", "(\\d*\\.?){4}", "(?:a+|b*){2,5}"})
  void groupThatTriesTheEmptyMatchLastStaysLinear(String pattern) {
    assertThat(CountedGroups.analyzePattern(pattern)).isEqualTo(new CountedGroups(false, false));
  }

  @ParameterizedTest
  @ValueSource(strings = {"(?:(?:^|,)([^,]*)){2}", "(a*?,?){3}", "(a*|b){2}", "(|a){2}"})
  void groupThatCanPreferTheEmptyMatchNeedsBacktracking(String pattern) {
    assertThat(CountedGroups.analyzePattern(pattern).affectsCaptures()).isTrue();
  }

  @Test
  void linearPatternsCaptureAsInJava() {
    Random random = new Random(1);
    int linearCount = 0;
    for (int index = 0; index < 3000; index++) {
      String pattern =
          "%s(%s%s)%s(%s)%s"
              .formatted(
                  pickOne(random, List.of("", "^", "a")),
                  generateSequence(random),
                  random.nextInt(3) == 0 ? "|" + generateSequence(random) : "",
                  pickOne(random, COUNTS),
                  generateSequence(random),
                  pickOne(random, List.of("", "$", "b")));
      if (!CountedGroups.analyzePattern(pattern).affectsCaptures()) {
        linearCount++;
        compareMatches(pattern, random);
      }
    }
    assertThat(linearCount).isGreaterThan(1000);
  }

  private static void compareMatches(String pattern, Random random) {
    Pattern linear = Pattern.compile(pattern);
    java.util.regex.Pattern backtracking = java.util.regex.Pattern.compile(pattern);
    for (int length = 0; length < 10; length++) {
      StringBuilder text = new StringBuilder();
      random.ints(length, 0, 3).forEach(index -> text.append("ab,".charAt(index)));
      Matcher actual = linear.matcher(text);
      java.util.regex.Matcher expected = backtracking.matcher(text);
      assertThat(actual.find() ? listOffsets(actual) : List.of())
          .as("%s in '%s'", pattern, text)
          .isEqualTo(expected.find() ? listOffsets(expected) : List.of());
    }
  }

  private static List<Integer> listOffsets(MatchResult match) {
    List<Integer> offsets = new ArrayList<>();
    for (int group = 0; group <= match.groupCount(); group++) {
      offsets.addAll(List.of(match.start(group), match.end(group)));
    }
    return offsets;
  }

  private static String generateSequence(Random random) {
    StringBuilder sequence = new StringBuilder();
    for (int count = random.nextInt(3); count >= 0; count--) {
      String atom = pickOne(random, ATOMS);
      String part = atom.equals("^") ? atom : atom + pickOne(random, QUANTIFIERS);
      sequence.append(random.nextInt(5) == 0 ? "(?:" + part + ")" : part);
    }
    return sequence.toString();
  }

  private static String pickOne(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
