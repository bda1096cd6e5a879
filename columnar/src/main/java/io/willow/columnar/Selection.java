package io.willow.columnar;

import io.willow.memory.Loops;
import io.willow.memory.NativeMemory;
import java.lang.foreign.Arena;

/** Helpers for selections: off-heap arrays of strictly ascending 32-bit row numbers. */
public final class Selection {
  /** The address that stands for the rows 0, 1, 2 and so on. */
  public static final long ALL = 0;

  /** A read-only array of the 32-bit integers 0 to {@code Batch.MAX_ROWS - 1}. */
  public static final long IDENTITY = allocateZeros();

  /** A read-only array of {@code Batch.MAX_ROWS} 32-bit zeros: a constant's value indexes. */
  public static final long ZEROS = allocateZeros();

  static {
    for (int row = 0; row < Batch.MAX_ROWS; row++) {
      set(IDENTITY, row, row);
    }
  }

  private Selection() {}

  private static long allocateZeros() {
    return Arena.global().allocate(4L * Batch.MAX_ROWS, 64).address();
  }

  /** Returns the {@code index}-th row of {@code selection}, which may be {@link #ALL}. */
  public static int rowAt(long selection, int index) {
    return selection == ALL ? index : get(selection, index);
  }

  /** Replaces {@link #ALL} by {@link #IDENTITY}, so that one loop serves both cases. */
  public static long toArray(long selection) {
    return selection == ALL ? IDENTITY : selection;
  }

  /** Reads element {@code index} of an array of 32-bit integers. */
  public static int get(long array, int index) {
    return NativeMemory.getInt(array + 4L * index);
  }

  /** Sets the first {@code count} elements of an array of 32-bit integers to {@code value}. */
  public static void fill(long array, int count, int value) {
    for (int index = 0, end = Loops.boundCount(count); index < end; index++) {
      set(array, index, value);
    }
  }

  /** Writes element {@code index} of an array of 32-bit integers. */
  public static void set(long array, int index, int value) {
    NativeMemory.putInt(array + 4L * index, value);
  }
}
