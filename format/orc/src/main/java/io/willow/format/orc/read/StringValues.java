package io.willow.format.orc.read;

import io.willow.columnar.DataType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.format.MalformedDataException;
import io.willow.format.orc.stream.IntegerDecoder;
import io.willow.format.orc.stream.OrcStream;
import io.willow.format.orc.stream.Positions;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/**
 * Strings that are stored one after another. Vectors refer to the stream's buffer, so a step ends
 * with a chunk.
 *
 * @param isPadded whether trailing spaces are removed, as ORC's library does for CHAR
 */
record StringValues(
    DataType type, OrcStream data, IntegerDecoder lengths, boolean isPadded, int maxBytes)
    implements ValueReader {
  @Override
  public int prepare(int maxCount) {
    long address = lengths.peek(maxCount);
    long totalBytes = checkLength(LongArrays.get(address, 0));
    data.peek(Math.max(totalBytes, 0));
    data.fill(1);
    long availableBytes = Math.min(maxBytes, data.getBufferedBytes());
    int count = 1;
    // A corrupt length is negative or large, so it ends the step and is checked as the next first.
    for (long length;
        count < maxCount
            && (length = LongArrays.get(address, count)) >= 0
            && length <= availableBytes - totalBytes;
        count++) {
      totalBytes += length;
    }
    return count;
  }

  static long checkLength(long length) {
    if (length < 0 || length > Integer.MAX_VALUE) {
      throw new MalformedDataException(
          "a value has the invalid length " + Long.toUnsignedString(length));
    }
    return length;
  }

  @Override
  public Vector read(int count, Scratch scratch) {
    Vector vector = Vector.allocate(type, count, scratch);
    // A stream of empty strings has no buffer to overread.
    long start = data.getBufferedBytes() == 0 ? Selection.ZEROS : data.getPosition();
    data.take(setViews(start, lengths.take(count), count, isPadded, vector.values()) - start);
    return vector;
  }

  /** Describes consecutive strings in pool memory, and returns the address after them. */
  static long setViews(long data, long lengths, int count, boolean isPadded, long views) {
    long position = data;
    for (int index = 0; index < count; index++) {
      int length = (int) LongArrays.get(lengths, index);
      StringView.setFromPool(
          views + (long) StringView.BYTES * index,
          position,
          isPadded ? trimLength(position, length) : length);
      position += length;
    }
    return position;
  }

  static int trimLength(long data, int length) {
    int end = length;
    while (end > 0 && NativeMemory.getByte(data + end - 1) == ' ') {
      end--;
    }
    return end;
  }

  @Override
  public void seek(Positions positions, long rowGroup) {
    data.seek(positions);
    lengths.seek(positions);
  }
}
