package io.willow.columnar.row;

import io.willow.memory.Loops;

/**
 * The least and the greatest of the observed integers. Reusable, so that kernels allocate nothing.
 */
public final class LongBounds {
  private long minimum;
  private long maximum;

  public LongBounds() {
    reset();
  }

  public void reset() {
    minimum = Long.MAX_VALUE;
    maximum = Long.MIN_VALUE;
  }

  /** Finds both bounds in one loop, because the compiler does not vectorize a single reduction. */
  public void observe(long array, int count) {
    long low = minimum;
    long high = maximum;
    for (int index = 0, end = Loops.boundCount(count); index < end; index++) {
      long value = LongArrays.get(array, index);
      low = Math.min(low, value);
      high = Math.max(high, value);
    }
    minimum = low;
    maximum = high;
  }

  public void observe(long value) {
    minimum = Math.min(minimum, value);
    maximum = Math.max(maximum, value);
  }

  public long getMinimum() {
    return minimum;
  }

  public long getMaximum() {
    return maximum;
  }
}
