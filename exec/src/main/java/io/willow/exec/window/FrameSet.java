package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.row.RowBuffer;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.Set;
import java.util.TreeSet;

/**
 * The distinct values of a moving frame, in order. An entry is the index of the value's last row,
 * and then its encoded element. Moving the frame costs time in the number of distinct values and
 * not of rows.
 */
final class FrameSet {
  private final DataType type;
  private final RowBuffer buffer;
  private final Scratch scratch;
  private long entries;
  private long entriesEnd;

  FrameSet(WindowStorage storage, DataType type) {
    this.type = type;
    this.buffer = storage.createBuffer();
    this.scratch = storage.getScratch();
  }

  void clear() {
    entriesEnd = entries;
  }

  /**
   * Adds rows of a value and a row index, and drops the values last seen before {@code frameStart}.
   */
  void addRows(Batch rows, long frameStart) {
    long mark = scratch.mark();
    ByteWriter merged = new ByteWriter(scratch);
    long entry = entries;
    for (long added : sortNewEntries(rows)) {
      for (int order; entry < entriesEnd && (order = compareValues(entry, added)) <= 0; ) {
        entry = order == 0 ? skipEntry(entry) : copyIfInFrame(entry, 0, frameStart, merged);
      }
      copyIfInFrame(added, 0, frameStart, merged);
    }
    while (entry < entriesEnd) {
      entry = copyIfInFrame(entry, 0, frameStart, merged);
    }

    entries = buffer.allocate(Math.max(1, merged.length()));
    entriesEnd = entries + merged.length();
    NativeMemory.copy(merged.address(), entries, merged.length());
    scratch.release(mark);
  }

  void writeElements(long frameStart, ByteWriter writer) {
    for (long entry = entries; entry < entriesEnd; ) {
      entry = copyIfInFrame(entry, Long.BYTES, frameStart, writer);
    }
  }

  /** Returns an entry for the last row of each value, in the order of the values. */
  private Set<Long> sortNewEntries(Batch rows) {
    ByteWriter writer = new ByteWriter(scratch);
    for (int index = rows.rowCount() - 1; index >= 0; index--) {
      int row = rows.rowAt(index);
      if (!rows.column(0).isNull(row)) {
        NativeMemory.putLong(writer.reserve(Long.BYTES), rows.column(1).getLong(row));
        NestedEncoding.writeElement(rows.column(0), row, writer);
      }
    }
    Set<Long> sorted = new TreeSet<>(this::compareValues);
    for (long entry = writer.address();
        entry < writer.address() + writer.length();
        entry = skipEntry(entry)) {
      sorted.add(entry);
    }
    return sorted;
  }

  /** Copies an entry from {@code offset} on, and returns the next entry. */
  private long copyIfInFrame(long entry, int offset, long frameStart, ByteWriter writer) {
    long next = skipEntry(entry);
    if (NativeMemory.getLong(entry) >= frameStart) {
      writer.writeBytes(entry + offset, next - entry - offset);
    }
    return next;
  }

  private int compareValues(long left, long right) {
    long leftValue = left + Long.BYTES;
    long rightValue = right + Long.BYTES;
    return NativeMemory.compare(
        leftValue, skipEntry(left) - leftValue, rightValue, skipEntry(right) - rightValue);
  }

  private long skipEntry(long entry) {
    return NestedEncoding.skipElement(type, entry + Long.BYTES);
  }
}
