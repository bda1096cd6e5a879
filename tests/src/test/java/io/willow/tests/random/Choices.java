package io.willow.tests.random;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded random decisions. */
final class Choices {
  private final SplittableRandom random;

  Choices(long seed) {
    random = new SplittableRandom(seed);
  }

  int nextInt(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  boolean nextBoolean(int truePercent) {
    return random.nextInt(100) < truePercent;
  }

  <T> T pickOne(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  String pickOne(String... options) {
    return pickOne(List.of(options));
  }

  /** Returns at most {@code count} of the options, in random order. */
  <T> List<T> pickDistinct(List<T> options, int count) {
    List<T> shuffled = new ArrayList<>(options);
    Collections.shuffle(shuffled, random);
    return new ArrayList<>(shuffled.subList(0, Math.min(count, shuffled.size())));
  }

  <T> List<T> generateList(int minSize, int maxSize, Supplier<T> generator) {
    return new ArrayList<>(Stream.generate(generator).limit(nextInt(minSize, maxSize)).toList());
  }
}
