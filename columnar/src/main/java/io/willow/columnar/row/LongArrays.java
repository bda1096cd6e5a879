package io.willow.columnar.row;

import io.willow.memory.Loops;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** Helpers for off-heap arrays of 64-bit integers, such as lists of row addresses. */
public final class LongArrays {
  private LongArrays() {}

  /** Returns the address of {@code count} uninitialized elements. */
  public static long allocate(int count, Scratch scratch) {
    return scratch.allocate(8L * count);
  }

  public static long get(long array, int index) {
    return NativeMemory.getLong(array + 8L * index);
  }

  public static void set(long array, int index, long value) {
    NativeMemory.putLong(array + 8L * index, value);
  }

  /** The least and the greatest element of an array. */
  public record Bounds(long minimum, long maximum) {}

  /** Finds both bounds in one loop, because the compiler does not vectorize a single reduction. */
  public static Bounds findBounds(long array, int count) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = 0, end = Loops.boundCount(count); index < end; index++) {
      long value = get(array, index);
      minimum = Math.min(minimum, value);
      maximum = Math.max(maximum, value);
    }
    return new Bounds(minimum, maximum);
  }

  /** Returns the array that starts at element {@code index} of {@code array}. */
  public static long slice(long array, int index) {
    return array + 8L * index;
  }
}
