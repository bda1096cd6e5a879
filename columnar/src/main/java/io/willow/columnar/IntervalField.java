package io.willow.columnar;

/** The fields of an interval type, from the largest. */
public enum IntervalField {
  YEAR(12),
  MONTH(1),
  DAY(86_400_000_000L),
  HOUR(3_600_000_000L),
  MINUTE(60_000_000),
  SECOND(1_000_000);

  private final long length;

  IntervalField(long length) {
    this.length = length;
  }

  /** Returns the months of YEAR and MONTH, or the microseconds of another field. */
  public long getLength() {
    return length;
  }

  public boolean countsMonths() {
    return this == YEAR || this == MONTH;
  }
}
