package io.willow.format.column;

import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.ByteSource;
import io.willow.format.buffer.ByteWindow;
import io.willow.format.buffer.PagedBytes;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/**
 * A range of one column, decoded into spillable pages. The layout is an int per row, the value's
 * length or -1 for NULL, and then the values.
 */
final class BufferedColumn {
  private static final int NULL_LENGTH = -1;
  private static final int STAGING_BYTES = 16 << 10;

  private final PagedBytes buffer;
  private final DataType type;
  private final boolean isView;
  private long lengthsWriteOffset;
  private final long lengthsOffset;
  private final long valuesOffset;
  private long valuesEnd;

  /** Starts a column at the end of {@code buffer}. Append all rows before starting the next one. */
  BufferedColumn(PagedBytes buffer, DataType type, long rowCount) {
    this.buffer = buffer;
    this.type = type;
    isView = type.physicalType() == PhysicalType.VIEW;
    lengthsOffset = buffer.extend(rowCount * Integer.BYTES);
    lengthsWriteOffset = lengthsOffset;
    valuesOffset = buffer.getLength();
  }

  void appendRows(Vector vector, int rowCount, Scratch scratch) {
    long lengths = scratch.allocate(4L * rowCount);
    for (int row = 0; row < rowCount; row++) {
      Selection.set(lengths, row, vector.isNull(row) ? NULL_LENGTH : getLength(vector, row));
    }
    buffer.write(lengthsWriteOffset, lengths, 4L * rowCount);
    lengthsWriteOffset += 4L * rowCount;
    if (isView) {
      appendStrings(vector, lengths, rowCount, scratch.allocate(STAGING_BYTES));
    } else {
      Vector flat = Vectors.gather(vector, Selection.ALL, rowCount, scratch);
      buffer.append(flat.values(), sumLengths(lengths, rowCount));
    }
    valuesEnd = buffer.getLength();
  }

  private int getLength(Vector vector, int row) {
    return isView ? StringView.length(vector.valueAddress(row)) : 0;
  }

  private void appendStrings(Vector vector, long lengths, int rowCount, long staging) {
    long stagedBytes = 0;
    for (int row = 0; row < rowCount; row++) {
      int length = Selection.get(lengths, row);
      if (stagedBytes + length > STAGING_BYTES) {
        buffer.append(staging, stagedBytes);
        stagedBytes = 0;
      }
      if (length > STAGING_BYTES) {
        buffer.append(StringView.dataAddress(vector.valueAddress(row)), length);
      } else if (length > 0) {
        long data = StringView.dataAddress(vector.valueAddress(row));
        NativeMemory.copy(data, staging + stagedBytes, length);
        stagedBytes += length;
      }
    }
    buffer.append(staging, stagedBytes);
  }

  private long sumLengths(long lengths, int rowCount) {
    if (!isView) {
      return (long) rowCount * type.physicalType().byteWidth();
    }
    long bytes = 0;
    for (int row = 0; row < rowCount; row++) {
      bytes += Math.max(0, Selection.get(lengths, row));
    }
    return bytes;
  }

  /** Returns a reader that takes two buffers of {@code windowBytes}, and copies rows to scratch. */
  ColumnReader openReader(BufferAllocator allocator, int windowBytes, long maxBatchBytes) {
    return new Reader(allocator, windowBytes, maxBatchBytes);
  }

  private final class Reader implements ColumnReader {
    private final ByteWindow lengthsWindow;
    private final ByteWindow values;
    private final int windowBytes;
    private final long maxBatchBytes;
    private long pendingSkipCount;

    Reader(BufferAllocator allocator, int windowBytes, long maxBatchBytes) {
      this.windowBytes = windowBytes;
      this.maxBatchBytes = maxBatchBytes;
      lengthsWindow =
          new ByteWindow(
              ByteSource.startingAt(buffer::read, lengthsOffset),
              valuesOffset - lengthsOffset,
              allocator.newBuffer(),
              windowBytes);
      values =
          new ByteWindow(
              ByteSource.startingAt(buffer::read, valuesOffset),
              valuesEnd - valuesOffset,
              allocator.newBuffer(),
              windowBytes);
    }

    @Override
    public void skip(long rowCount) {
      pendingSkipCount += rowCount;
    }

    @Override
    public int prepare(int maxRows, Scratch scratch) {
      while (pendingSkipCount > 0) {
        int count = (int) Math.min(pendingSkipCount, ColumnReader.STEP_VALUES);
        values.skip(sumLengths(lengthsWindow.take(4L * count), count));
        pendingSkipCount -= count;
      }
      int maxCount = Math.min(maxRows, windowBytes / Integer.BYTES);
      if (!isView) {
        return maxCount;
      }
      long lengths = lengthsWindow.peek(4L * maxCount);
      int rowCount = 0;
      for (long bytes = 0; rowCount < maxCount; rowCount++) {
        bytes += Math.max(0, Selection.get(lengths, rowCount));
        if (bytes > maxBatchBytes) {
          break;
        }
      }

      return Math.max(1, rowCount);
    }

    @Override
    public Vector read(int rowCount, Scratch scratch) {
      Vector vector = Vector.allocateNullable(type, rowCount, scratch);
      long lengths = lengthsWindow.take(4L * rowCount);
      long bytes = sumLengths(lengths, rowCount);
      long data = isView ? scratch.allocate(bytes) : vector.values();
      values.readFully(data, bytes);
      boolean hasNulls = false;
      for (int row = 0; row < rowCount; row++) {
        int length = Selection.get(lengths, row);
        if (length == NULL_LENGTH) {
          Validity.setNull(vector.validity(), row);
          hasNulls = true;
        } else if (isView) {
          StringView.set(vector.valueAddress(row), data, length);
          data += length;
        }
      }
      return hasNulls ? vector : vector.withoutNulls();
    }
  }
}
