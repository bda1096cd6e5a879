package io.willow.worker.shuffle.write;

import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The layout of a row in the {@link RowBuffer}. A row is contiguous, so reading it costs one cache
 * miss for all columns.
 *
 * <pre>
 * row    = partition (4) | length (4) | decoded size (4) | one null bit per column
 *          | string... | fixed-width value... | bytes of the strings
 * string = offset in the row (4) | descriptor (4)
 * </pre>
 *
 * A descriptor is a negated dictionary code, or else the length. In a column that has a symbol
 * table it is the length times 65,536 plus the encoded length.
 */
final class BufferedRowLayout {
  static final int LENGTH_OFFSET = 4;
  static final int SIZE_OFFSET = 8;
  static final int NULL_BITS_OFFSET = 12;
  static final int STRING_BYTES = 8;
  static final int DESCRIPTOR_OFFSET = 4;

  /** The part of each row's decoded size that is not data. It bounds the headers of a wide row. */
  static final int SIZE_OVERHEAD_BYTES = 7;

  private static final int DECODED_STRING_BYTES = 12;

  private final PhysicalType[] types;
  private final int[] offsets;
  private final int[] stringColumns;
  private final int rowBytes;

  BufferedRowLayout(List<DataType> columnTypes) {
    types = columnTypes.stream().map(DataType::physicalType).toArray(PhysicalType[]::new);
    stringColumns =
        IntStream.range(0, types.length)
            .filter(column -> types[column] == PhysicalType.VIEW)
            .toArray();
    offsets = new int[types.length];
    int offset = getFirstStringOffset();
    for (int column : stringColumns) {
      offsets[column] = offset;
      offset += STRING_BYTES;
    }
    for (int column = 0; column < types.length; column++) {
      if (types[column] != PhysicalType.VIEW) {
        offsets[column] = offset;
        offset += types[column].byteWidth();
      }
    }
    rowBytes = offset;
  }

  int getColumnCount() {
    return types.length;
  }

  int[] getStringColumns() {
    return stringColumns;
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

  int getFirstStringOffset() {
    return NULL_BITS_OFFSET + getNullBitsBytes();
  }

  /** Returns the length of a row without the bytes of its strings. */
  int getRowBytes() {
    return rowBytes;
  }

  /** Returns the decoded size of a row without the bytes of its strings. */
  int getDecodedRowBytes() {
    return rowBytes
        - NULL_BITS_OFFSET
        + (DECODED_STRING_BYTES - STRING_BYTES) * stringColumns.length
        + SIZE_OVERHEAD_BYTES
        + 1;
  }
}
