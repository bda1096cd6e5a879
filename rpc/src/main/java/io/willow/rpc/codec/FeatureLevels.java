package io.willow.rpc.codec;

import java.util.OptionalInt;

/**
 * An inclusive range of feature levels. A level fixes the encoding of all messages, log entries and
 * snapshots, and the effect of each command. See docs/stored-formats.md.
 */
public record FeatureLevels(int min, int max) {
  /** The levels that this release can write. It also reads stored state of every lower level. */
  public static final FeatureLevels SUPPORTED = new FeatureLevels(8, 9);

  /** The first level whose nested bytes, which the stored state has too, start with their level. */
  static final int FIRST_PREFIXED_LEVEL = 8;

  public boolean contains(int level) {
    return min <= level && level <= max;
  }

  public OptionalInt findHighestCommonLevel(FeatureLevels other) {
    int level = Math.min(max, other.max);
    return contains(level) && other.contains(level) ? OptionalInt.of(level) : OptionalInt.empty();
  }

  @Override
  public String toString() {
    return min + " to " + max;
  }
}
