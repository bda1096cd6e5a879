package io.willow.exec.join;

import static io.willow.memory.NativeMemory.getByte;
import static io.willow.memory.NativeMemory.putByte;

import io.willow.columnar.Hashing;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Scratch;

/**
 * Numbers the values of a build-side string column that has few of them, and stores each row's
 * number in a byte of its header. The join then emits a dictionary vector: it gathers one byte per
 * row, and later expressions and aggregations work per entry instead of per row.
 *
 * <p>One page holds the validity bitmap, the hash slots, the entries' views and their bytes. Entry
 * 0 is NULL. The views hold addresses, so a dictionary is dropped when its table is unpinned.
 */
final class ColumnDictionary {
  static final int PAGE_BYTES = 16 << 10;

  private static final int MAX_SIZE = 256;
  private static final int SLOT_COUNT = 4096;

  private final RowLayout layout;
  private final int column;
  private final int codeOffset;
  private final Page page;
  private final long id = Vector.newDictionaryId();
  private final Vector entries;
  private final long slots;
  private long freeAddress;
  private int size = 1;
  private boolean hasNulls;

  ColumnDictionary(RowLayout layout, int column, int codeOffset, Page page) {
    this.layout = layout;
    this.column = column;
    this.codeOffset = codeOffset;
    this.page = page;
    long validity = page.address();
    this.slots = validity + Validity.byteSize(MAX_SIZE);
    this.entries = Vector.flat(layout.getTypes().get(column), slots + SLOT_COUNT, validity);
    this.freeAddress = entries.valueAddress(MAX_SIZE);
    NativeMemory.fill(validity, Validity.byteSize(MAX_SIZE), (byte) -1);
    NativeMemory.fill(slots, SLOT_COUNT + StringView.BYTES, (byte) 0);
    Validity.setNull(validity, 0);
  }

  /** Stores the codes of {@code count} rows. Returns false if the column has too many values. */
  boolean tryEncode(long rows, int count, Scratch scratch) {
    Vector values = RowGather.gatherColumn(layout, column, rows, count, scratch);
    hasNulls |= values.mayHaveNulls();
    for (int i = 0; i < count; i++) {
      int code = values.isNull(i) ? 0 : findOrAddEntry(values.valueAddress(i));
      if (code < 0) {
        return false;
      }
      putByte(LongArrays.get(rows, i) + codeOffset, (byte) code);
    }
    return true;
  }

  private int findOrAddEntry(long view) {
    for (long hash = Hashing.hashView(view); ; hash++) {
      long slot = slots + (hash & (SLOT_COUNT - 1));
      int code = getByte(slot) & 0xFF;
      if (code == 0) {
        return addEntry(view, slot);
      }
      if (StringView.equals(view, entries.valueAddress(code))) {
        return code;
      }
    }
  }

  /** Returns the new code, or -1 if the dictionary is full. */
  private int addEntry(long view, long slot) {
    int length = StringView.length(view);
    if (size == MAX_SIZE || freeAddress + length > page.address() + PAGE_BYTES) {
      return -1;
    }
    NativeMemory.copy(StringView.dataAddress(view), freeAddress, length);
    StringView.set(entries.valueAddress(size), freeAddress, length);
    freeAddress += length;
    putByte(slot, (byte) size);
    return size++;
  }

  Vector gather(long rows, int count, Scratch scratch) {
    long indices = scratch.allocate(4L * count);
    int offset = codeOffset;
    for (int i = 0; i < count; i++) {
      Selection.set(indices, i, getByte(LongArrays.get(rows, i) + offset) & 0xFF);
    }
    Vector vector = Vector.dictionary(entries, size, id, indices);
    return hasNulls ? vector : vector.withoutNulls();
  }

  Page getPage() {
    return page;
  }
}
