package io.willow.columnar.row;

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

  /** Returns the array that starts at element {@code index} of {@code array}. */
  public static long slice(long array, int index) {
    return array + 8L * index;
  }
}
