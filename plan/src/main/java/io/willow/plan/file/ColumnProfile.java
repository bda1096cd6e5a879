package io.willow.plan.file;

/**
 * Estimates about one column of a table, for choosing among plans. No result may depend on them.
 *
 * @param min the least value as a number (days for a date, microseconds for a timestamp), or NaN
 * @param max the greatest value, or NaN
 * @param meanBytes the mean length of a variable-width value
 */
public record ColumnProfile(
    double distinctCount, double nullFraction, double min, double max, double meanBytes) {
  public static final int DEFAULT_MEAN_BYTES = 24;

  /** Returns the profile of a column of which only a bound on its distinct values is known. */
  public static ColumnProfile createUnknown(double maxDistinctCount) {
    return new ColumnProfile(maxDistinctCount, 0, Double.NaN, Double.NaN, DEFAULT_MEAN_BYTES);
  }
}
