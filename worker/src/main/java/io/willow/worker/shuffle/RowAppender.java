package io.willow.worker.shuffle;

import io.willow.columnar.Batch;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/**
 * Copies batches into buffered rows, one column at a time. Row {@code i} is at {@code firstRow - i
 * * rowBytes}: rows grow down from the end of a page, and strings grow up from its start.
 */
final class RowAppender {
  private final BufferedRowLayout layout;
  private final int rowBytes;
  private final DictionaryCodes dictionaryCodes;
  private final Scratch scratch;

  RowAppender(BufferedRowLayout layout, DictionaryCodes dictionaryCodes, Scratch scratch) {
    this.dictionaryCodes = dictionaryCodes;
    this.layout = layout;
    this.rowBytes = layout.getRowBytes();
    this.scratch = scratch;
  }

  /** Returns an array in scratch with the buffered size of each row, including its strings. */
  long computeRowSizes(Batch batch) {
    int count = batch.rowCount();
    long sizes = scratch.allocate(4L * count);
    Selection.fill(sizes, count, rowBytes);
    long mark = scratch.mark();
    for (int column = 0; column < layout.getColumnCount(); column++) {
      if (layout.getType(column) == PhysicalType.VIEW) {
        Vector vector = batch.column(column);
        addLengths(
            vector.values(),
            vector.validity(),
            Vectors.valueIndexes(vector, batch, scratch),
            count,
            sizes);
        scratch.release(mark);
      }
    }
    return sizes;
  }

  private static void addLengths(long views, long validity, long indexes, int count, long sizes) {
    for (int i = 0; i < count; i++) {
      int index = Selection.get(indexes, i);
      int length = Validity.isValid(validity, index) ? StringView.length(views + 16L * index) : 0;
      Selection.set(sizes, i, Selection.get(sizes, i) + length);
    }
  }

  /** Writes each row's partition, size and cleared null bits, and counts the rows by partition. */
  void writeHeaders(
      long firstRow, long partitions, long sizes, int count, int[] partitionRowCounts) {
    long row = firstRow;
    for (int i = 0; i < count; i++, row -= rowBytes) {
      int partition = Selection.get(partitions, i);
      partitionRowCounts[partition]++;
      NativeMemory.putInt(row, partition);
      NativeMemory.putInt(row + BufferedRowLayout.SIZE_OFFSET, Selection.get(sizes, i));
    }
    clearNullBits(firstRow + BufferedRowLayout.NULL_BITS_OFFSET, count);
  }

  private void clearNullBits(long firstBits, int count) {
    for (int offset = 0; offset < layout.getNullBitsBytes(); offset++) {
      writeBytes(Selection.ZEROS, Selection.ZEROS, count, firstBits + offset);
    }
  }

  /**
   * Writes one column of {@code batch}.
   *
   * @param strings where to copy string bytes
   * @return the address after the copied string bytes
   */
  long writeColumn(Batch batch, int column, long firstRow, long strings) {
    long mark = scratch.mark();
    Vector vector = batch.column(column);
    int count = batch.rowCount();
    long values = vector.values();
    long indexes = Vectors.valueIndexes(vector, batch, scratch);
    long slot = firstRow + layout.getOffset(column);
    if (vector.mayHaveNulls()) {
      writeNullBits(
          vector.validity(),
          indexes,
          count,
          firstRow + BufferedRowLayout.NULL_BITS_OFFSET + (column >>> 3),
          column & 7);
    }
    switch (layout.getType(column)) {
      case BOOLEAN -> writeBytes(values, indexes, count, slot);
      case INT32, FLOAT -> writeInts(values, indexes, count, slot);
      case INT64, DOUBLE -> writeLongs(values, 8, indexes, count, slot);
      case INT128 -> {
        writeLongs(values, 16, indexes, count, slot);
        writeLongs(values + 8, 16, indexes, count, slot + 8);
      }
      case VIEW -> {
        char[] codes = dictionaryCodes.prepareCodes(column, vector, count);
        strings =
            codes == null
                ? writeStrings(values, vector.validity(), indexes, count, slot, strings)
                : writeDictionaryStrings(
                    values, vector.validity(), indexes, count, slot, strings, codes);
      }
    }
    scratch.release(mark);
    return strings;
  }

  private void writeNullBits(long validity, long indexes, int count, long slot, int bit) {
    for (int i = 0; i < count; i++, slot -= rowBytes) {
      int nullBit = Validity.getBit(validity, Selection.get(indexes, i)) ^ 1;
      NativeMemory.putByte(slot, (byte) (NativeMemory.getByte(slot) | (nullBit << bit)));
    }
  }

  private void writeBytes(long values, long indexes, int count, long slot) {
    for (int i = 0; i < count; i++, slot -= rowBytes) {
      NativeMemory.putByte(slot, NativeMemory.getByte(values + Selection.get(indexes, i)));
    }
  }

  private void writeInts(long values, long indexes, int count, long slot) {
    for (int i = 0; i < count; i++, slot -= rowBytes) {
      NativeMemory.putInt(slot, NativeMemory.getInt(values + 4L * Selection.get(indexes, i)));
    }
  }

  private void writeLongs(long values, long stride, long indexes, int count, long slot) {
    for (int i = 0; i < count; i++, slot -= rowBytes) {
      NativeMemory.putLong(slot, NativeMemory.getLong(values + stride * Selection.get(indexes, i)));
    }
  }

  private long writeStrings(
      long views, long validity, long indexes, int count, long slot, long strings) {
    for (int i = 0; i < count; i++, slot -= rowBytes) {
      strings = writeString(getView(views, validity, Selection.get(indexes, i)), slot, strings);
    }
    return strings;
  }

  /** Returns the view of a value, or for NULL a view of the empty string. */
  private static long getView(long views, long validity, int index) {
    return Validity.isValid(validity, index) ? views + 16L * index : Selection.ZEROS;
  }

  private static long writeString(long view, long slot, long strings) {
    int length = StringView.length(view);
    BufferedRowLayout.copyString(StringView.dataAddress(view), strings, length);
    writeSlot(slot, strings, length);
    return strings + length;
  }

  private static void writeSlot(long slot, long address, int length) {
    NativeMemory.putLong(slot, address);
    NativeMemory.putInt(slot + BufferedRowLayout.STRING_LENGTH_OFFSET, length);
  }

  /** Refers to the strings that the stage dictionary has, and copies the others. */
  private long writeDictionaryStrings(
      long views, long validity, long indexes, int count, long slot, long strings, char[] codes) {
    lookUpCodes(views, validity, indexes, count, codes);
    long entries = dictionaryCodes.getDictionary().getAddress();
    for (int i = 0; i < count; i++, slot -= rowBytes) {
      int index = Selection.get(indexes, i);
      if (codes[index] == StageDictionary.NO_CODE) {
        strings = writeString(getView(views, validity, index), slot, strings);
      } else {
        writeSlot(
            slot,
            StageDictionary.getStringAddress(entries, codes[index]),
            StringView.length(getView(views, validity, index)));
      }
    }
    return strings;
  }

  private void lookUpCodes(long views, long validity, long indexes, int count, char[] codes) {
    for (int i = 0; i < count; i++) {
      int index = Selection.get(indexes, i);
      if (codes[index] == DictionaryCodes.UNKNOWN) {
        codes[index] =
            (char) dictionaryCodes.getDictionary().findOrAdd(getView(views, validity, index));
      }
    }
  }
}
