package io.willow.format.text;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.memory.HeapLease;

/**
 * Bounds the heap of the values that a batch of records is parsed into. A short value takes many
 * times its text, so a batch with more than a task's estimate allows takes the whole {@link
 * HeapLease}. Its holder must not read input, and ends the batch after the current record.
 */
final class RecordHeap implements AutoCloseable {
  static final int REFERENCE_BYTES = 4;
  private static final int NUMBER_BYTES = 24;

  /** A short string, a datetime or a decimal, a map's entry, or an empty container. */
  static final int OBJECT_BYTES = 56;

  private static final int MAX_UNLEASED_BYTES = 1 << 20;

  private final HeapLease lease = new HeapLease();
  private Runnable beforeLease = () -> {};
  private long batchBytes;
  private long recordBytes;

  /** {@code action} loads the rest of the current record. */
  void setBeforeLease(Runnable action) {
    beforeLease = action;
  }

  void startRecord() {
    recordBytes = 0;
  }

  /** Call before allocating a value of {@code type}, whose elements count separately. */
  void addValue(DataType type) {
    if (type.equals(DataType.BOOLEAN)) {
      addBytes(REFERENCE_BYTES);
    } else if (type.isInteger() || type.isFloatingPoint()) {
      addBytes(NUMBER_BYTES);
    } else {
      addBytes(OBJECT_BYTES + (long) REFERENCE_BYTES * type.children().size());
    }
  }

  /** Call before allocating {@code bytes} for the current record. */
  void addBytes(long bytes) {
    recordBytes += bytes;
    if (recordBytes > HeapLease.CAPACITY_BYTES) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "The values of one text record need more than %,d bytes of heap, the limit for this --worker-memory. Raise it, or declare the nested column as STRING"
              .formatted(HeapLease.CAPACITY_BYTES));
    }
    boolean wasLeased = isLeased();
    batchBytes += bytes;
    if (isLeased() && !wasLeased) {
      beforeLease.run();
      lease.ensureBytes(HeapLease.CAPACITY_BYTES);
    }
  }

  boolean isLeased() {
    return batchBytes > MAX_UNLEASED_BYTES;
  }

  /** Ends a batch, whose values are no longer referenced. */
  @Override
  public void close() {
    batchBytes = 0;
    lease.close();
  }
}
