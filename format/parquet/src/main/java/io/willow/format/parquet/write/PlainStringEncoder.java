package io.willow.format.parquet.write;

import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.format.buffer.Buffer;
import io.willow.memory.NativeMemory;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Encodes strings as PLAIN: each is its length followed by its bytes. */
final class PlainStringEncoder implements ValueEncoder {
  /** A chunk with a longer minimum or maximum has no bounds, which keeps footers small. */
  private static final int MAX_BOUND_BYTES = 256;

  private final Buffer buffer;
  private long usedBytes;
  private byte @Nullable [] min;
  private byte @Nullable [] max;
  private boolean isUnbounded;

  PlainStringEncoder(Buffer buffer) {
    this.buffer = buffer;
  }

  /** Writes the string of {@code view} to {@code target}, and returns the bytes written. */
  static long encodeString(long view, long target) {
    int length = StringView.length(view);
    NativeMemory.putInt(target, length);
    NativeMemory.copyShortRange(StringView.dataAddress(view), target + Integer.BYTES, length);
    return (long) Integer.BYTES + length;
  }

  @Override
  public int append(long views, long indexes, int count) {
    for (int index = 0; index < count; index++) {
      long view = views + (long) StringView.BYTES * Selection.get(indexes, index);
      long requiredBytes = usedBytes + Integer.BYTES + StringView.length(view);
      if (requiredBytes > buffer.getCapacity()
          && (requiredBytes > CompressedPageBuffer.MAX_VALUE_BYTES
              || !buffer.tryEnsureCapacity(requiredBytes, usedBytes))) {
        return index;
      }
      usedBytes += encodeString(view, buffer.getAddress() + usedBytes);
    }
    return count;
  }

  @Override
  public Encoding getEncoding() {
    return Encoding.PLAIN;
  }

  @Override
  public long encodePage(long target, long temporary) {
    long bytes = usedBytes;
    usedBytes = 0;
    updateBounds(buffer.getAddress(), bytes);
    NativeMemory.copy(buffer.getAddress(), target, bytes);
    return target + bytes;
  }

  /** Extends the bounds to cover {@code bytes} of encoded strings. */
  void updateBounds(long strings, long bytes) {
    if (bytes == 0 || isUnbounded) {
      return;
    }
    long minEntry = strings;
    long maxEntry = strings;
    for (long entry = strings; entry < strings + bytes; entry += 4L + NativeMemory.getInt(entry)) {
      if (compareEntries(entry, minEntry) < 0) {
        minEntry = entry;
      } else if (compareEntries(entry, maxEntry) > 0) {
        maxEntry = entry;
      }
    }
    includeEntry(minEntry);
    includeEntry(maxEntry);
  }

  private static int compareEntries(long left, long right) {
    return NativeMemory.compare(
        left + 4, NativeMemory.getInt(left), right + 4, NativeMemory.getInt(right));
  }

  private void includeEntry(long entry) {
    if (NativeMemory.getInt(entry) > MAX_BOUND_BYTES) {
      discardBounds();
      return;
    }
    byte[] value = NativeMemory.toByteArray(entry + 4, NativeMemory.getInt(entry));
    min = min == null || Arrays.compareUnsigned(value, min) < 0 ? value : min;
    max = max == null || Arrays.compareUnsigned(value, max) > 0 ? value : max;
  }

  /** Leaves the current chunk without bounds. */
  void discardBounds() {
    isUnbounded = true;
  }

  @Override
  public void takeBounds(Statistics statistics) {
    if (!isUnbounded) {
      statistics.setMin_value(min).setMax_value(max);
    }
    min = null;
    max = null;
    isUnbounded = false;
  }

  @Override
  public void freeBuffer() {
    buffer.free();
  }
}
