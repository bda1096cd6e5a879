package io.willow.format.column;

import io.willow.columnar.Validity;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** Moves densely stored values to their rows, leaving a gap for each NULL. */
public final class NullExpander {
  private static final int COPY_STEP_BYTES = 64;

  private NullExpander() {}

  /**
   * Returns {@code rowCount} values of {@code width} bytes. Each run between two NULLs is copied in
   * whole steps; the excess is overwritten by the next run.
   */
  public static long expandValues(
      long values, int width, long validity, int rowCount, Scratch scratch) {
    long target = scratch.allocate((long) rowCount * width + COPY_STEP_BYTES);
    long source = values;
    int runStart = 0;
    for (int base = 0; base < rowCount; base += Long.SIZE) {
      for (long nulls = loadNulls(validity, base, rowCount); nulls != 0; nulls &= nulls - 1) {
        int nullRow = base + Long.numberOfTrailingZeros(nulls);
        long bytes = (long) (nullRow - runStart) * width;
        copySteps(source, target + (long) runStart * width, bytes);
        source += bytes;
        runStart = nullRow + 1;
      }
    }
    copySteps(source, target + (long) runStart * width, (long) (rowCount - runStart) * width);
    return target;
  }

  /** Like {@link #expandValues} for ints, with {@code nullValue} in each gap. */
  public static long expandInts(
      long values, long validity, int rowCount, int nullValue, Scratch scratch) {
    long target = expandValues(values, Integer.BYTES, validity, rowCount, scratch);
    for (int base = 0; base < rowCount; base += Long.SIZE) {
      for (long nulls = loadNulls(validity, base, rowCount); nulls != 0; nulls &= nulls - 1) {
        NativeMemory.putInt(target + 4L * (base + Long.numberOfTrailingZeros(nulls)), nullValue);
      }
    }
    return target;
  }

  private static long loadNulls(long validity, int base, int rowCount) {
    return ~NativeMemory.getLong(validity + (base >>> 3)) & Validity.getWordMask(rowCount - base);
  }

  private static void copySteps(long source, long target, long bytes) {
    long offset = 0;
    do {
      for (int word = 0; word < COPY_STEP_BYTES; word += Long.BYTES) {
        NativeMemory.putLong(target + offset + word, NativeMemory.getLong(source + offset + word));
      }
      offset += COPY_STEP_BYTES;
    } while (offset < bytes);
  }
}
