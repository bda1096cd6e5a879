package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getByte;
import static io.willow.memory.NativeMemory.getInt;
import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putByte;
import static io.willow.memory.NativeMemory.putInt;
import static io.willow.memory.NativeMemory.putLong;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.expression.AggregateCall;

/**
 * The functions that need their values in order and in memory: those of a window frame, and the few
 * that a ranked percentile keeps. Each row with a value becomes an entry: its length, its encoded
 * ORDER BY keys, its encoded arguments and, if there are keys, the offset of the arguments. Entries
 * are collected in any order and sorted as byte strings for the result.
 *
 * <p>The state is the address of the last chunk of entries and the total size of the entries. A
 * chunk is the address of the previous chunk, its used size, its capacity and its bytes. The BINARY
 * intermediate is the concatenated entries.
 */
final class CollectingAccumulator implements Accumulator {

  private static final int TOTAL_OFFSET = 8;
  private static final int USED_OFFSET = 8;
  private static final int CAPACITY_OFFSET = 12;
  private static final int CHUNK_HEADER_BYTES = 16;
  private static final int MAX_SPARE_CHUNK_BYTES = 512;

  private final AggregateCall call;
  private final StateHeap heap;
  private final Scratch scratch;

  CollectingAccumulator(AggregateCall call, StateHeap heap, Scratch scratch) {
    this.call = call;
    this.heap = heap;
    this.scratch = scratch;
  }

  @Override
  public int getStateBytes() {
    return TOTAL_OFFSET + Integer.BYTES;
  }

  @Override
  public void update(Batch input, States states) {
    Batch arguments = Vectors.selectNonNull(input.column(0), input, scratch);
    if (Percentiles.isRanked(call.function())) {
      arguments = new Percentiles(call, scratch).selectNeededRows(arguments);
    }
    int firstKey = arguments.columnCount() - call.orderings().size();
    ByteWriter writer = new ByteWriter(scratch);
    for (int i = 0; i < arguments.rowCount(); i++) {
      int row = arguments.rowAt(i);
      writer.truncate(0);
      writer.reserve(Integer.BYTES);
      for (int key = 0; key < call.orderings().size(); key++) {
        writeKey(arguments.column(firstKey + key), row, call.orderings().get(key), writer);
      }
      int valueOffset = writer.length();
      for (int column = 0; column < firstKey; column++) {
        NestedEncoding.writeElement(arguments.column(column), row, writer);
      }
      if (!call.orderings().isEmpty()) {
        putInt(writer.reserve(Integer.BYTES), valueOffset);
      }
      putInt(writer.address(), writer.length());
      append(states.getAddress(row), writer.address(), writer.length());
    }
  }

  /** Appends a key, which may be NULL, so that byte strings sort by it. */
  static void writeKey(Vector keys, int row, AggregateCall.Ordering ordering, ByteWriter writer) {
    if (keys.isNull(row)) {
      writer.writeByte(ordering.nullsFirst() ? 0 : 0xFF);
      return;
    }
    int start = writer.length();
    NestedEncoding.writeElement(keys, row, writer);
    if (ordering.descending()) {
      // No encoding is a prefix of another, so complementing the bytes reverses the order.
      complement(writer.address() + start, writer.address() + writer.length());
    }
  }

  private static void complement(long start, long end) {
    for (long address = start; address < end; address++) {
      putByte(address, (byte) ~getByte(address));
    }
  }

  @Override
  public void merge(Batch intermediates, States states) {
    for (int i = 0; i < intermediates.rowCount(); i++) {
      int row = intermediates.rowAt(i);
      long view = intermediates.column(0).valueAddress(row);
      if (StringView.length(view) > 0) {
        append(states.getAddress(row), StringView.dataAddress(view), StringView.length(view));
      }
    }
  }

  private void append(long state, long entries, int bytes) {
    int totalBytes = getInt(state + TOTAL_OFFSET) + bytes;

    long chunk = getLong(state);
    if (chunk == 0 || getInt(chunk + CAPACITY_OFFSET) - getInt(chunk + USED_OFFSET) < bytes) {
      chunk = allocateChunk(chunk, Math.max(bytes, Math.min(totalBytes, MAX_SPARE_CHUNK_BYTES)));
      putLong(state, chunk);
    }
    int usedBytes = getInt(chunk + USED_OFFSET);
    NativeMemory.copy(entries, chunk + CHUNK_HEADER_BYTES + usedBytes, bytes);
    putInt(chunk + USED_OFFSET, usedBytes + bytes);
    putInt(state + TOTAL_OFFSET, totalBytes);
  }

  private long allocateChunk(long previous, int capacity) {
    long chunk = heap.tryAllocate(CHUNK_HEADER_BYTES + capacity);
    if (chunk == 0) {
      chunk = scratch.allocate(CHUNK_HEADER_BYTES + capacity);
    }
    putLong(chunk, previous);
    putInt(chunk + USED_OFFSET, 0);
    putInt(chunk + CAPACITY_OFFSET, capacity);
    return chunk;
  }

  @Override
  public Vector[] emitIntermediate(States states, int count) {
    Vector result = Vector.allocate(DataType.BINARY, count, scratch);
    ByteWriter writer = new ByteWriter(scratch);
    for (int row = 0; row < count; row++) {
      for (long chunk = getLong(states.getAddress(row)); chunk != 0; chunk = getLong(chunk)) {
        writer.writeBytes(chunk + CHUNK_HEADER_BYTES, getInt(chunk + USED_OFFSET));
      }
      writer.finish(result.valueAddress(row));
    }
    return new Vector[] {result};
  }

  @Override
  public Vector emitResult(States states, int count) {
    Vector result = Vector.allocateNullable(call.type(), count, scratch);
    int maxEntryCount = 0;
    for (int row = 0; row < count; row++) {
      maxEntryCount = Math.max(maxEntryCount, listEntries(states.getAddress(row), 0));
    }
    long entries = LongArrays.allocate(maxEntryCount, scratch);
    long buffer = LongArrays.allocate(maxEntryCount / 2, scratch);
    CollectedResults results = new CollectedResults(call, result, scratch);
    for (int row = 0; row < count; row++) {
      int entryCount = listEntries(states.getAddress(row), entries);
      sortEntries(entries, entryCount, buffer);
      skipToArguments(entries, entryCount);
      results.write(row, entries, entryCount);
    }
    return result;
  }

  /** Replaces the address of each entry by the address of its first argument. */
  private void skipToArguments(long entries, int count) {
    for (int index = 0; index < count; index++) {
      long entry = LongArrays.get(entries, index);
      int offset =
          call.orderings().isEmpty()
              ? Integer.BYTES
              : getInt(entry + getInt(entry) - Integer.BYTES);
      LongArrays.set(entries, index, entry + offset);
    }
  }

  /** Counts the entries of {@code state}, and stores their addresses unless {@code list} is 0. */
  private static int listEntries(long state, long list) {
    int count = 0;
    for (long chunk = getLong(state); chunk != 0; chunk = getLong(chunk)) {
      long end = chunk + CHUNK_HEADER_BYTES + getInt(chunk + USED_OFFSET);
      for (long entry = chunk + CHUNK_HEADER_BYTES; entry < end; entry += getInt(entry)) {
        if (list != 0) {
          LongArrays.set(list, count, entry);
        }
        count++;
      }
    }
    return count;
  }

  /** A merge sort off the heap, where a group's million entries would not fit. */
  private static void sortEntries(long entries, int count, long buffer) {
    if (count < 2) {
      return;
    }
    int half = count / 2;
    sortEntries(entries, half, buffer);
    sortEntries(LongArrays.slice(entries, half), count - half, buffer);
    NativeMemory.copy(entries, buffer, 8L * half);
    for (int left = 0, right = half, output = 0; left < half; output++) {
      boolean takesRight =
          right < count && isLess(LongArrays.get(entries, right), LongArrays.get(buffer, left));
      long entry = takesRight ? LongArrays.get(entries, right++) : LongArrays.get(buffer, left++);
      LongArrays.set(entries, output, entry);
    }
  }

  private static boolean isLess(long left, long right) {
    return NativeMemory.compare(left + 4, getInt(left) - 4L, right + 4, getInt(right) - 4L) < 0;
  }

  @Override
  public boolean isSelfContained() {
    return false;
  }

  @Override
  public void combine(long target, long source) {
    for (long chunk = getLong(source); chunk != 0; chunk = getLong(chunk)) {
      append(target, chunk + CHUNK_HEADER_BYTES, getInt(chunk + USED_OFFSET));
    }
  }
}
