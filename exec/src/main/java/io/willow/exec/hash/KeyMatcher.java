package io.willow.exec.hash;

import static io.willow.memory.NativeMemory.getByte;
import static io.willow.memory.NativeMemory.getDouble;
import static io.willow.memory.NativeMemory.getFloat;
import static io.willow.memory.NativeMemory.getInt;
import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putByte;

import io.willow.columnar.Batch;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowLayout;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/**
 * Compares keys in vectors with keys in rows, one column at a time. NULL equals NULL, -0.0 equals
 * 0.0, and all NaNs are equal.
 *
 * <p>Candidates already have equal hashes, so the branch on a mismatch is almost never taken, and
 * the processor overlaps the cache misses of consecutive rows.
 */
public final class KeyMatcher {
  private final RowLayout layout;
  private final int[] rowColumns;
  private final Scratch scratch;

  /** Creates a matcher of key column {@code k} with column {@code rowColumns[k]} of a row. */
  public KeyMatcher(RowLayout layout, int[] rowColumns, Scratch scratch) {
    this.layout = layout;
    this.rowColumns = rowColumns.clone();
    this.scratch = scratch;
  }

  /**
   * Compares vector row {@code keyRows[i]} of {@code keys} with the row at {@code rows[i]}.
   *
   * @return 0 if all {@code count} pairs are equal; otherwise a byte array in scratch whose element
   *     {@code i} is 1 if pair {@code i} differs
   */
  public long findMismatches(Batch keys, long keyRows, long rows, int count) {
    long flags = scratch.allocateZeroed(count);
    boolean hasMismatch = false;
    for (int key = 0; key < rowColumns.length; key++) {
      long mark = scratch.mark();
      Vector vector = keys.column(key);
      long indexes = Vectors.valueIndexes(vector, keyRows, count, scratch);
      int column = rowColumns[key];
      hasMismatch |=
          switch (vector.physicalType()) {
            case BOOLEAN, INT32, INT64 ->
                (vector.mayHaveNulls()
                        ? differsAnywhereWithNulls(vector, indexes, column, rows, count)
                        : differsAnywhere(vector, indexes, column, rows, count))
                    && compareWords(vector, 0, indexes, column, rows, count, flags);
            case INT128 -> {
              boolean lowDiffers = compareWords(vector, 0, indexes, column, rows, count, flags);
              yield compareWords(vector, 8, indexes, column, rows, count, flags) || lowDiffers;
            }
            case FLOAT, DOUBLE -> compareFloats(vector, indexes, column, rows, count, flags);
            case VIEW -> compareViews(vector, indexes, column, rows, count, flags);
          };
      scratch.release(mark);
    }
    return hasMismatch ? flags : 0;
  }

  /** The usual outcome for a vector without NULLs, in half the instructions of finding the rows. */
  private boolean differsAnywhere(Vector vector, long indexes, int column, long rows, int count) {
    int width = vector.physicalType().byteWidth();
    long values = vector.values();
    int offset = layout.getValueOffset(column);
    int nullOffset = layout.getNullByteOffset(column);
    long differences = 0;
    int nullBits = 0;
    for (int i = 0; i < count; i++) {
      long row = LongArrays.get(rows, i);
      differences |=
          getLong(values + (long) width * Selection.get(indexes, i)) ^ getLong(row + offset);
      nullBits |= getByte(row + nullOffset);
    }
    return (differences << (Long.SIZE - Byte.SIZE * width)) != 0
        || ((nullBits >>> (column & 7)) & 1) != 0;
  }

  /** Like {@link #differsAnywhere}. A stored NULL is zero. */
  private boolean differsAnywhereWithNulls(
      Vector vector, long indexes, int column, long rows, int count) {
    int width = vector.physicalType().byteWidth();
    long values = vector.values();
    long validity = vector.validity();
    int offset = layout.getValueOffset(column);
    int nullOffset = layout.getNullByteOffset(column);
    long differences = 0;
    long nullDifferences = 0;
    for (int i = 0; i < count; i++) {
      long row = LongArrays.get(rows, i);
      int index = Selection.get(indexes, i);
      long validMask = -Validity.getBit(validity, index);
      differences |= (getLong(values + (long) width * index) & validMask) ^ getLong(row + offset);
      nullDifferences |= ~validMask ^ getByte(row + nullOffset);
    }
    return (differences << (Long.SIZE - Byte.SIZE * width)) != 0
        || ((nullDifferences >>> (column & 7)) & 1) != 0;
  }

  /** Loads whole words and masks them, so one loop serves every width. A stored NULL is zero. */
  private boolean compareWords(
      Vector vector, int wordOffset, long indexes, int column, long rows, int count, long flags) {
    int width = vector.physicalType().byteWidth();
    long mask = -1L >>> (Long.SIZE - Byte.SIZE * Math.min(width, Long.BYTES));
    long values = vector.values() + wordOffset;
    long validity = vector.validity();
    int offset = layout.getValueOffset(column) + wordOffset;
    int nullOffset = layout.getNullByteOffset(column);
    int nullShift = column & 7;
    boolean hasMismatch = false;
    for (int i = 0; i < count; i++) {
      long row = LongArrays.get(rows, i);
      int index = Selection.get(indexes, i);
      long isValid = validity == 0 ? 1 : Validity.getBit(validity, index);
      long value = getLong(values + (long) width * index) & -isValid;
      long isRowValid = (~getByte(row + nullOffset) >>> nullShift) & 1L;
      if ((((value ^ getLong(row + offset)) & mask) | (isValid ^ isRowValid)) != 0) {
        putByte(flags + i, (byte) 1);
        hasMismatch = true;
      }
    }
    return hasMismatch;
  }

  private boolean compareFloats(
      Vector vector, long indexes, int column, long rows, int count, long flags) {
    int width = vector.physicalType().byteWidth();
    boolean hasMismatch = false;
    for (int i = 0; i < count; i++) {
      long row = LongArrays.get(rows, i);
      int index = Selection.get(indexes, i);
      boolean isNull = Validity.isNull(vector.validity(), index);
      long bits = isNull ? 0 : readNormalizedBits(vector.values() + (long) width * index, width);
      if (isNull != layout.isNull(row, column)
          || bits != readNormalizedBits(row + layout.getValueOffset(column), width)) {
        putByte(flags + i, (byte) 1);
        hasMismatch = true;
      }
    }
    return hasMismatch;
  }

  /** Returns whether {@link #readInteger} can read values of {@code type}. */
  public static boolean isInteger(PhysicalType type) {
    return type == PhysicalType.BOOLEAN || type == PhysicalType.INT32 || type == PhysicalType.INT64;
  }

  /** Reads a signed integer of {@code width} bytes by a whole-word load, without a branch. */
  public static long readInteger(long address, int width) {
    int shift = Long.SIZE - Byte.SIZE * width;
    return (getLong(address) << shift) >> shift;
  }

  /** Returns the bits of a FLOAT or DOUBLE of {@code width} bytes, with -0.0 and NaN normalized. */
  public static long readNormalizedBits(long address, int width) {
    return width == Float.BYTES
        ? Float.floatToIntBits(getFloat(address) + 0f)
        : Double.doubleToLongBits(getDouble(address) + 0d);
  }

  private boolean compareViews(
      Vector vector, long indexes, int column, long rows, int count, long flags) {
    long views = vector.values();
    long validity = vector.validity();
    int offset = layout.getValueOffset(column);
    int nullOffset = layout.getNullByteOffset(column);
    int nullMask = 1 << (column & 7);
    boolean hasMismatch = false;
    for (int i = 0; i < count; i++) {
      long row = LongArrays.get(rows, i);
      int index = Selection.get(indexes, i);
      int rowNullBit = getByte(row + nullOffset) & nullMask;
      long difference =
          Validity.isValid(validity, index)
              ? rowNullBit | computeDifference(views + (long) StringView.BYTES * index, row, offset)
              : rowNullBit ^ nullMask;
      if (difference != 0) {
        putByte(flags + i, (byte) 1);
        hasMismatch = true;
      }
    }
    return hasMismatch;
  }

  /** Returns 0 if and only if {@code view} equals the string whose boundaries are at the offset. */
  private static long computeDifference(long view, long row, int offset) {
    int start = getInt(row + offset);
    int length = StringView.length(view);
    if (length != getInt(row + offset + Integer.BYTES) - start) {
      return 1;
    }
    long stored = row + start;
    if (length > StringView.MAX_INLINE_LENGTH) {
      return NativeMemory.equals(StringView.dataAddress(view), stored, length) ? 0 : 1;
    }
    // Two overlapping words of at most 6 bytes each, masked without a branch on the length.
    long firstMask = (1L << (Byte.SIZE * Math.min(length, 6))) - 1;
    long secondMask = (1L << (Byte.SIZE * Math.max(length - 6, 0))) - 1;
    return ((getLong(view + 4) ^ getLong(stored)) & firstMask)
        | (((getLong(view + 8) >>> 16) ^ getLong(stored + 6)) & secondMask);
  }
}
