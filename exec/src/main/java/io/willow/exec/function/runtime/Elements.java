package io.willow.exec.function.runtime;

import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;

/**
 * A list, in scratch, of references to encoded elements. The encoding preserves order, so elements
 * of any type are compared and copied as bytes.
 */
public final class Elements {
  /** An entry is an 8-byte address, a 4-byte length and a 4-byte insertion number. */
  private static final long ENTRY_BYTES = 16;

  private final Scratch scratch;
  private long entries;
  private int capacity;
  private int size;

  Elements(Scratch scratch) {
    this.scratch = scratch;
  }

  void clear() {
    size = 0;
  }

  /** Appends the elements of the nested value in the {@code length} bytes at {@code data}. */
  public void addAll(DataType parentType, long data, int length) {
    long position = data;
    for (int index = 0; position < data + length; index++) {
      long next =
          NestedEncoding.skipElement(NestedEncoding.getElementType(parentType, index), position);
      if (size == capacity) {
        grow(size - index + countElements(parentType, data, length));
      }
      NativeMemory.putLong(getEntry(size), position);
      NativeMemory.putLong(getEntry(size) + 8, ((long) size << 32) | (next - position));
      size++;
      position = next;
    }
  }

  public static int countElements(DataType parentType, long data, int length) {
    int count = 0;
    for (long position = data; position < data + length; count++) {
      position =
          NestedEncoding.skipElement(NestedEncoding.getElementType(parentType, count), position);
    }
    return count;
  }

  private void grow(int minCapacity) {
    capacity = Math.max(minCapacity, Math.max(32, 2 * capacity));
    long larger = scratch.allocate(ENTRY_BYTES * capacity);
    NativeMemory.copy(entries, larger, ENTRY_BYTES * size);
    entries = larger;
  }

  private long getEntry(int index) {
    return entries + ENTRY_BYTES * index;
  }

  public int size() {
    return size;
  }

  public long getAddress(int index) {
    return NativeMemory.getLong(getEntry(index));
  }

  int getLength(int index) {
    return NativeMemory.getInt(getEntry(index) + 8);
  }

  public boolean isNull(int index) {
    return NestedEncoding.isNull(getAddress(index));
  }

  /** Compares an element with the encoded element at {@code other}. NULL is the smallest. */
  public int compare(int index, long other, int otherLength) {
    return NativeMemory.compare(getAddress(index), getLength(index), other, otherLength);
  }

  public int compare(int leftIndex, int rightIndex) {
    return compare(leftIndex, getAddress(rightIndex), getLength(rightIndex));
  }

  private int compareInsertionOrder(int leftIndex, int rightIndex) {
    return getInsertionIndex(leftIndex) - getInsertionIndex(rightIndex);
  }

  /** Returns the index that an element had before any sort or removal. */
  public int getInsertionIndex(int index) {
    return NativeMemory.getInt(getEntry(index) + 12);
  }

  public void copyEntry(int sourceIndex, int targetIndex) {
    NativeMemory.copy(getEntry(sourceIndex), getEntry(targetIndex), ENTRY_BYTES);
  }

  /** Returns the first index that satisfies {@code predicate}, or -1. */
  public int findFirst(IntPredicate predicate) {
    for (int index = 0; index < size; index++) {
      if (predicate.test(index)) {
        return index;
      }
    }
    return -1;
  }

  /** Keeps the elements whose index satisfies {@code predicate}. */
  public void retain(IntPredicate predicate) {
    int retainedCount = 0;
    for (int index = 0; index < size; index++) {
      if (predicate.test(index)) {
        copyEntry(index, retainedCount++);
      }
    }
    size = retainedCount;
  }

  public void sortStably() {
    sort(
        (left, right) -> {
          int order = compare(left, right);
          return order != 0 ? order : compareInsertionOrder(left, right);
        });
  }

  /** Keeps the first occurrence of each value, in O(n log n) time. */
  public void removeDuplicates() {
    sortStably();
    // Entry index - 1 is overwritten at the earliest after the test of entry index.
    retain(index -> index == 0 || compare(index - 1, index) != 0);
    sort(this::compareInsertionOrder);
  }

  /** Returns whether this list, sorted by {@link #compare}, has element {@code index} of other. */
  public boolean containsSorted(Elements other, int index) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = compare(middle, other.getAddress(index), other.getLength(index));
      if (order == 0) {
        return true;
      }
      if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return false;
  }

  /**
   * Sorts by a comparator of indexes. Heapsort needs no memory, and its worst case is O(n log n).
   */
  public void sort(IntBinaryOperator comparator) {
    for (int root = size / 2 - 1; root >= 0; root--) {
      siftDown(root, size, comparator);
    }
    for (int end = size - 1; end > 0; end--) {
      swap(0, end);
      siftDown(0, end, comparator);
    }
  }

  private void siftDown(int root, int end, IntBinaryOperator comparator) {
    int parent = root;
    while (2 * parent + 1 < end) {
      int child = 2 * parent + 1;
      if (child + 1 < end && comparator.applyAsInt(child, child + 1) < 0) {
        child++;
      }
      if (comparator.applyAsInt(parent, child) >= 0) {
        return;
      }
      swap(parent, child);
      parent = child;
    }
  }

  private void swap(int leftIndex, int rightIndex) {
    long address = NativeMemory.getLong(getEntry(leftIndex));
    long rest = NativeMemory.getLong(getEntry(leftIndex) + 8);
    NativeMemory.copy(getEntry(rightIndex), getEntry(leftIndex), ENTRY_BYTES);
    NativeMemory.putLong(getEntry(rightIndex), address);
    NativeMemory.putLong(getEntry(rightIndex) + 8, rest);
  }

  public void write(int index, ByteWriter writer) {
    writer.writeBytes(getAddress(index), getLength(index));
  }

  public void writeAll(ByteWriter writer) {
    for (int index = 0; index < size; index++) {
      write(index, writer);
    }
  }
}
