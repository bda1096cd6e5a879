package io.willow.memory;

import java.util.Objects;

/** Loop conditions that steer the JIT compiler. See journal/kernel-loops.md. */
public final class Loops {
  /** Offsets of 8-byte elements below this count fit in an int. */
  private static final int MAX_VECTOR_COUNT = (1 << 27) - 1;

  private Loops() {}

  /**
   * Returns {@code count} with a range that the compiler knows. Only then does it vectorize a loop
   * that reads off-heap arrays or updates one in place.
   */
  public static int boundCount(int count) {
    return Objects.checkIndex(count, MAX_VECTOR_COUNT) & MAX_VECTOR_COUNT;
  }

  /**
   * Returns whether {@code position < end}, for non-negative values, in a form that the compiler
   * does not unroll. An unrolled loop of a few iterations mispredicts several exits instead of one.
   */
  public static boolean continuesShortLoop(long position, long end) {
    return Long.compareUnsigned(position, end) < 0;
  }
}
