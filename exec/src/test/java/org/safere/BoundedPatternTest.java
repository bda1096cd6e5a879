package org.safere;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BoundedPatternTest {
  private static final int LIMIT_BYTES = 4 << 20;
  private static final List<String> ATOMS =
      List.of(
          "a", "b", "ab", " ", ".", "[ab]", "[^a]", "\\w", "\\p{L}", "é", "\\b", "^", "$", "(?:)");
  private static final List<String> QUANTIFIERS =
      List.of("", "", "", "*", "+", "?", "*?", "+?", "{2}", "{1,3}");

  private final Random random = new Random(1);

  private static String nextText(Random random, String alphabet, int length) {
    return random
        .ints(length, 0, alphabet.length())
        .mapToObj(index -> alphabet.substring(index, index + 1))
        .collect(joining());
  }

  static Stream<String> listHeapIntensivePatterns() {
    Random random = new Random(2);
    return Stream.of(
        Stream.generate(() -> nextText(random, "abcdefgh", 8)).limit(1000).collect(joining("|")),
        IntStream.range(0, 20)
            .mapToObj(
                index -> nextText(random, "abcdefgh", 2) + ".*" + nextText(random, "abcdefgh", 6))
            .collect(joining("|")),
        "[a-d]\\p{L}{14}[^a-g]{4}",
        "hhh.{14}[a-d].*",
        "^(\\p{L}{1,255})$");
  }

  private static long measureLiveHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listHeapIntensivePatterns")
  void heapStaysWithinTheLimit(String text) {
    List<Object> retained = new ArrayList<>();
    int copyCount = 4;
    long initialBytes = measureLiveHeap();
    for (int copy = 0; copy < copyCount; copy++) {
      BoundedPattern pattern =
          new BoundedPattern(text, BoundedPattern.computeProgramBytes(text), LIMIT_BYTES);
      BoundedPattern.Search search =
          pattern.startSearch(
              Utf8Input.trusted(nextText(random, "abcdefgh", 10_000).getBytes(UTF_8)),
              bytes -> assertThat(bytes).isLessThanOrEqualTo(LIMIT_BYTES));
      retained.add(List.of(pattern, search, listGroupBounds(search.matcher())));
    }
    // One further limit covers SafeRE's static tables.
    assertThat(measureLiveHeap() - initialBytes).isLessThan((copyCount + 1L) * LIMIT_BYTES);
    assertThat(retained).hasSize(copyCount);
  }

  private String nextPattern(int depth) {
    StringBuilder pattern = new StringBuilder();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      pattern
          .append(
              depth > 0 && random.nextInt(3) == 0
                  ? "("
                      + nextPattern(depth - 1)
                      + (random.nextBoolean() ? ")" : "|" + nextPattern(depth - 1) + ")")
                  : ATOMS.get(random.nextInt(ATOMS.size())))
          .append(QUANTIFIERS.get(random.nextInt(QUANTIFIERS.size())));
    }
    return pattern.toString();
  }

  private static List<Integer> listGroupBounds(Utf8Matcher matcher) {
    List<Integer> bounds = new ArrayList<>();
    while (matcher.find()) {
      for (int group = 0; group <= matcher.groupCount(); group++) {
        bounds.addAll(List.of(matcher.start(group), matcher.end(group)));
      }
    }
    return bounds;
  }

  /** A task's retry can have another cache than its first attempt, and must get the same rows. */
  @Test
  void matchesDoNotDependOnTheLimit() {
    for (int trial = 0; trial < 10 * Integer.getInteger("willow.fuzz.seeds", 200); trial++) {
      String text = nextPattern(2);
      long programBytes = BoundedPattern.computeProgramBytes(text);
      if (programBytes == Long.MAX_VALUE) {
        continue;
      }
      BoundedPattern unlimited = new BoundedPattern(text, programBytes, Long.MAX_VALUE);
      BoundedPattern limited =
          new BoundedPattern(text, programBytes, programBytes + (1L << random.nextInt(8, 18)));
      for (int row = 0; row < 10; row++) {
        String value = nextText(random, "aab é", random.nextInt(30));
        Utf8Input input = Utf8Input.trusted(value.getBytes(UTF_8));
        assertThat(listGroupBounds(limited.startSearch(input, _ -> {}).matcher()))
            .as("'%s' in '%s'", text, value)
            .isEqualTo(listGroupBounds(unlimited.startSearch(input, _ -> {}).matcher()));
        assertThat(unlimited.occursIn(input, _ -> {}, () -> {}))
            .as("'%s' in '%s'", text, value)
            .isEqualTo(limited.startSearch(input, _ -> {}).matcher().find());
      }
    }
  }
}
