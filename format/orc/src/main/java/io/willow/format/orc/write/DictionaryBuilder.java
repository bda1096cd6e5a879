package io.willow.format.orc.write;

import io.willow.columnar.Hashing;
import io.willow.columnar.Selection;
import io.willow.columnar.row.LongArrays;
import io.willow.format.buffer.PagedBytes;
import io.willow.format.orc.stream.RunDecoder;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recodes a stripe's strings with a dictionary, if they have few distinct values. It works in the
 * buffers of the compression, which are idle then. Entries are not sorted, which no reader needs.
 */
final class DictionaryBuilder {
  private static final int MAX_ENTRY_COUNT = 4096;
  private static final int SLOT_COUNT = 2 * MAX_ENTRY_COUNT;
  private static final int MAX_ENTRY_BYTES = 128 << 10;
  private static final int WINDOW_BYTES = 48 << 10;
  private static final int STEP_VALUES = RunDecoder.MAX_RUN_VALUES;

  private final TaskContext task;
  private final long entryBytes;

  /** The offset of each entry, and of their end, as ints. */
  private final long offsets;

  /** A hash table of ints: the index of an entry plus one. */
  private final long slots;

  private final long window;
  private final long lengths;
  private final long indices;
  private int entryCount;

  // The range of the strings' bytes that the window has, and the offset of the next string.
  private long windowStart;
  private long windowEnd;
  private long position;

  /** {@code tables} and {@code entryBytes} are the addresses of 128 KB each. */
  DictionaryBuilder(TaskContext task, long tables, long entryBytes) {
    this.task = task;
    this.entryBytes = entryBytes;
    Scratch arena = new Scratch(tables, MAX_ENTRY_BYTES);
    offsets = arena.allocate(4L * (MAX_ENTRY_COUNT + 1));
    slots = arena.allocate(4L * SLOT_COUNT);
    window = arena.allocate(WINDOW_BYTES);
    lengths = arena.allocate(8L * STEP_VALUES);
    indices = arena.allocate(8L * STEP_VALUES);
  }

  /**
   * Writes the index of each string to {@code target}. Returns the target's positions before each
   * row group, or null if a dictionary does not fit or does not pay.
   *
   * @param stringLengths a long for each string in {@code strings}
   * @param groupEnds the count of the strings up to the end of each row group
   */
  @Nullable List<List<Long>> encodeIndices(
      PagedBytes strings, PagedBytes stringLengths, List<Long> groupEnds, StreamWriter target) {
    NativeMemory.fill(slots, 4L * SLOT_COUNT, (byte) 0);
    Selection.set(offsets, 0, 0);
    entryCount = 0;
    windowStart = 0;
    windowEnd = 0;
    position = 0;
    List<List<Long>> positions = new ArrayList<>();
    long done = 0;
    for (long groupEnd : groupEnds) {
      positions.add(target.getPositions());
      while (done < groupEnd) {
        int count = (int) Math.min(STEP_VALUES, groupEnd - done);
        stringLengths.read(8 * done, lengths, 8L * count);
        if (!tryFindIndices(strings, count)) {
          return null;
        }
        writeIntegers(indices, count, target);
        done += count;
        task.safePoint();
      }
    }
    return entryCount > 0 && entryCount <= done / 2 ? positions : null;
  }

  private boolean tryFindIndices(PagedBytes strings, int count) {
    for (int index = 0; index < count; index++) {
      int length = (int) LongArrays.get(lengths, index);
      if (length > WINDOW_BYTES) {
        return false;
      }
      if (position + length > windowEnd) {
        windowStart = position;
        windowEnd = Math.min(strings.getLength(), position + WINDOW_BYTES);
        strings.read(windowStart, window, windowEnd - windowStart);
      }
      int entry = findOrAddEntry(window + position - windowStart, length);
      if (entry < 0) {
        return false;
      }
      LongArrays.set(indices, index, entry);
      position += length;
    }
    return true;
  }

  /** Returns -1 if the dictionary is full. */
  private int findOrAddEntry(long data, int length) {
    int slot = (int) Hashing.hashBytes(data, length) & (SLOT_COUNT - 1);
    for (int entry;
        (entry = Selection.get(slots, slot) - 1) >= 0;
        slot = (slot + 1) & (SLOT_COUNT - 1)) {
      int start = Selection.get(offsets, entry);
      if (Selection.get(offsets, entry + 1) - start == length
          && NativeMemory.equals(entryBytes + start, data, length)) {
        return entry;
      }
    }
    int end = Selection.get(offsets, entryCount);
    if (entryCount == MAX_ENTRY_COUNT || length > MAX_ENTRY_BYTES - end) {
      return -1;
    }
    NativeMemory.copy(data, entryBytes + end, length);
    Selection.set(offsets, ++entryCount, end + length);
    Selection.set(slots, slot, entryCount);
    return entryCount - 1;
  }

  /** Writes the entries of a successful {@link #encodeIndices}, and returns their count. */
  int writeEntries(StreamWriter data, StreamWriter entryLengths) {
    data.getBytes().append(entryBytes, Selection.get(offsets, entryCount));
    for (int start = 0; start < entryCount; start += STEP_VALUES) {
      int count = Math.min(STEP_VALUES, entryCount - start);
      for (int index = 0; index < count; index++) {
        LongArrays.set(
            lengths,
            index,
            (long) Selection.get(offsets, start + index + 1)
                - Selection.get(offsets, start + index));
      }
      writeIntegers(lengths, count, entryLengths);
    }
    return entryCount;
  }

  private void writeIntegers(long longs, int count, StreamWriter target) {
    long mark = task.scratch().mark();
    target.writeIntegers(longs, count, /* isSigned= */ false, task.scratch());
    task.scratch().release(mark);
  }
}
