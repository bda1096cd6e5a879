package io.willow.worker.shuffle;

import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.memory.Loops;
import io.willow.memory.NativeMemory;
import java.util.List;

/**
 * The layout of a row in the {@link RowBuffer}. Rows are contiguous so that reading them in
 * partition order costs one cache miss for all columns.
 *
 * <pre>
 * row    = partition (4) | size including strings (4) | one null bit per column | value...
 * string = address (8) | length (4)
 * </pre>
 */
final class BufferedRowLayout {
  static final int SIZE_OFFSET = 4;
  static final int NULL_BITS_OFFSET = 8;
  static final int STRING_LENGTH_OFFSET = 8;

  /** {@link #copyString} writes fewer than this many bytes past the end of the string. */
  static final int COPY_SLACK_BYTES = NativeMemory.STEP_BYTES;

  private static final int STRING_BYTES = 12;
  private static final int MAX_INLINE_COPY_BYTES = 256;

  private final PhysicalType[] types;
  private final int[] offsets;
  private final int rowBytes;

  BufferedRowLayout(List<DataType> columnTypes) {
    types = new PhysicalType[columnTypes.size()];
    offsets = new int[types.length];
    int offset = NULL_BITS_OFFSET + getNullBitsBytes();
    for (int column = 0; column < types.length; column++) {
      types[column] = columnTypes.get(column).physicalType();
      offsets[column] = offset;
      offset += types[column] == PhysicalType.VIEW ? STRING_BYTES : types[column].byteWidth();
    }
    rowBytes = offset;
  }

  int getColumnCount() {
    return types.length;
  }

  PhysicalType getType(int column) {
    return types[column];
  }

  int getOffset(int column) {
    return offsets[column];
  }

  int getNullBitsBytes() {
    return (types.length + 7) >>> 3;
  }

  /** Returns the size of a row without the bytes of its strings. */
  int getRowBytes() {
    return rowBytes;
  }

  /** Copies in 32-byte steps, which avoids the call and the length dispatch of an exact copy. */
  static void copyString(long source, long target, int length) {
    if (length > MAX_INLINE_COPY_BYTES) {
      NativeMemory.copy(source, target, length);
      return;
    }
    long end = source + length;
    do {
      NativeMemory.copyStep(source, target);
      source += NativeMemory.STEP_BYTES;
      target += NativeMemory.STEP_BYTES;
    } while (Loops.continuesShortLoop(source, end));
  }
}
