package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getByte;
import static io.willow.memory.NativeMemory.getInt;
import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putByte;
import static io.willow.memory.NativeMemory.putInt;
import static io.willow.memory.NativeMemory.putLong;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/**
 * MIN or MAX of strings, binary strings and nested values. The state is a view, then the address
 * and the capacity of the {@link StateHeap} buffer that holds the bytes of a long value.
 */
final class ViewExtremumAccumulator extends SelfMergingAccumulator {
  private static final int BUFFER_OFFSET = StringView.BYTES;
  private static final int CAPACITY_OFFSET = BUFFER_OFFSET + Long.BYTES;
  private static final int MAX_ABANDONED_BYTES = 256 << 10;

  private final int sign;
  private final StateHeap heap;

  /** Consumes the loads of {@link #prefetchValues}, so that the compiler keeps them. */
  @SuppressWarnings("unused")
  private long prefetchSink;

  ViewExtremumAccumulator(DataType type, boolean isMax, StateHeap heap, Scratch scratch) {
    super(type, CAPACITY_OFFSET + Integer.BYTES, scratch);
    this.sign = isMax ? 1 : -1;
    this.heap = heap;
  }

  @Override
  void addValues(Batch values, States states) {
    long indexes = Vectors.valueIndexes(values.column(0), values, scratch);
    long views = values.column(0).values();
    long rows = Selection.toArray(values.selection());
    int count = values.rowCount();
    prefetchSink = prefetchValues(rows, count, states.bases(), states.offset());
    for (int i = 0; i < count; i++) {
      long state = states.getAddress(Selection.get(rows, i));
      long view = views + (long) StringView.BYTES * Selection.get(indexes, i);
      if (getByte(state + flagOffset) == 0 || sign * StringView.compare(view, state) > 0) {
        replaceValue(state, view);
      }
    }
  }

  /**
   * Overlaps the cache misses on the stored values, which unpredictable comparisons would
   * serialize.
   */
  private static long prefetchValues(long rows, int count, long bases, int offset) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long state = getLong(bases + 8L * Selection.get(rows, i)) + offset;
      long buffer = getLong(state + BUFFER_OFFSET);
      // Without a buffer, loads the state itself instead of branching.
      sum += getByte(buffer | (state & ((buffer - 1) >> 63)));
    }
    return sum;
  }

  private void replaceValue(long state, long view) {
    StringView.copy(view, state);
    putByte(state + flagOffset, (byte) 1);
    int length = StringView.length(view);
    if (!StringView.isInline(view) && tryEnsureCapacity(state, length)) {
      long buffer = getLong(state + BUFFER_OFFSET);
      NativeMemory.copy(StringView.dataAddress(view), buffer, length);
      StringView.set(state, buffer, length);
    }
  }

  private boolean tryEnsureCapacity(long state, int length) {
    int capacity = getInt(state + CAPACITY_OFFSET);
    if (length <= capacity) {
      return true;
    }
    // Powers of two after the first buffer bound a state's abandoned buffers by twice its value.
    // Large buffers are freed, not abandoned.
    int newCapacity =
        capacity == 0 || length > MAX_ABANDONED_BYTES
            ? (length + 15) & -16
            : Integer.highestOneBit(length - 1) << 1;
    heap.free(getLong(state + BUFFER_OFFSET), capacity);
    long buffer = heap.tryAllocate(newCapacity);
    putLong(state + BUFFER_OFFSET, buffer);
    putInt(state + CAPACITY_OFFSET, buffer == 0 ? 0 : newCapacity);
    return buffer != 0;
  }

  @Override
  void writeValue(long state, Vector result, int row) {
    StringView.copy(state, result.valueAddress(row));
  }

  @Override
  public boolean isSelfContained() {
    return false;
  }

  @Override
  void combineValues(long target, long source) {
    if (getByte(target + flagOffset) == 0 || sign * StringView.compare(source, target) > 0) {
      StringView.copy(source, target);
    }
  }

  @Override
  public void attachBuffer(long state, long buffer, int bufferBytes) {
    putLong(state + BUFFER_OFFSET, buffer);
    putInt(state + CAPACITY_OFFSET, bufferBytes);
  }

  @Override
  public int getBufferBytes(int rowBytes) {
    return rowBytes;
  }
}
