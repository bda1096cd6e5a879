package io.willow.plan;

/**
 * The positions {@code [start, end)} of a task's input. Positions number the input's rows in an
 * order that every attempt reproduces. A driver only compares them.
 */
public record InputRange(long start, long end) {
  public static final InputRange ALL = new InputRange(0, Long.MAX_VALUE);

  public boolean contains(InputRange other) {
    return start <= other.start && other.end <= end;
  }
}
