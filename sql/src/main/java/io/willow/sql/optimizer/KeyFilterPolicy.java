package io.willow.sql.optimizer;

/** Decides from estimates whether a Bloom filter of one join input's keys pays on the other. */
public final class KeyFilterPolicy {
  static final double MAX_MATCHED_FRACTION = 0.35;
  private static final double MIN_TARGET_ROWS = 500_000;
  private static final double MIN_TARGET_ROWS_PER_KEY = 8;

  /** The largest Bloom filter has four bits for each of this many keys. */
  private static final double MAX_KEY_COUNT = 1 << 22;

  private KeyFilterPolicy() {}

  public static boolean isWorthwhile(
      double targetRowCount, double keyCount, double matchedFraction) {
    return targetRowCount >= MIN_TARGET_ROWS
        && keyCount <= Math.min(targetRowCount / MIN_TARGET_ROWS_PER_KEY, MAX_KEY_COUNT)
        && matchedFraction <= MAX_MATCHED_FRACTION;
  }
}
