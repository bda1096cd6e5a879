package io.willow.worker.shuffle;

import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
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
  static final int COPY_SLACK_BYTES = 32;

  private static final int STRING_BYTES = 12;
  private static final int MAX_INLINE_COPY_BYTES = 256;

  private final PhysicalType[] types;
  private final int[] offsets;
  private final int rowBytes;

  BufferedRowLayout(List<DataType> columnTypes) {
    types = new PhysicalType[columnTypes.size()];
    offsets = new int[types.length];
    int offset = NULL_BITS_OFFSET + nullBitsBytes();
    for (int column = 0; column < types.length; column++) {
      types[column] = columnTypes.get(column).physicalType();
      offsets[column] = offset;
      offset += types[column] == PhysicalType.VIEW ? STRING_BYTES : types[column].byteWidth();
    }
    rowBytes = offset;
  }

  int columnCount() {
    return types.length;
  }

  PhysicalType type(int column) {
    return types[column];
  }

  int offset(int column) {
    return offsets[column];
  }

  int nullBitsBytes() {
    return (types.length + 7) >>> 3;
  }

  /** Returns the size of a row without the bytes of its strings. */
  int rowBytes() {
    return rowBytes;
  }

  static void copy32Bytes(long source, long target) {
    NativeMemory.putLong(target, NativeMemory.getLong(source));
    NativeMemory.putLong(target + 8, NativeMemory.getLong(source + 8));
    NativeMemory.putLong(target + 16, NativeMemory.getLong(source + 16));
    NativeMemory.putLong(target + 24, NativeMemory.getLong(source + 24));
  }

  /** Copies in 32-byte steps, which avoids the call and the length dispatch of an exact copy. */
  static void copyString(long source, long target, int length) {
    if (length > MAX_INLINE_COPY_BYTES) {
      NativeMemory.copy(source, target, length);
      return;
    }
    long end = source + length;
    do {
      copy32Bytes(source, target);
      source += 32;
      target += 32;
      // The unsigned comparison keeps the JIT compiler from unrolling a loop of about two
      // iterations.
    } while (Long.compareUnsigned(source, end) < 0);
  }
}
