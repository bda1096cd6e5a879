package io.willow.columnar;

import static io.willow.memory.NativeMemory.getLong;

import io.willow.memory.Loops;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/**
 * 64-bit hashes of values and rows, with all bits usable. A hash depends only on content: not on
 * the encoding, the process or the width of an integer. -0.0 hashes like 0.0, and all NaNs alike.
 * Rows are routed by these hashes, so all workers of a cluster must run the same functions.
 *
 * <p>A {@code hashes} array is dense: element {@code i} belongs to the {@code i}-th selected row.
 */
public final class Hashing {
  /** The integer that hashes like NULL. */
  static final long NULL_WORD = 0xCCB6C56D8474BAB5L;

  public static final long NULL_HASH = hashLong(NULL_WORD);

  // Odd constants with balanced bits: the golden ratio and fractions of square roots of primes.
  private static final long K0 = 0x9E3779B97F4A7C15L;
  private static final long K1 = 0xBB67AE8584CAA73BL;
  private static final long K2 = 0x3C6EF372FE94F82BL;
  private static final long K3 = 0xA54FF53A5F1D36F1L;

  private Hashing() {}

  /** Hashes the values of {@code columns} in each selected row. No columns give a constant. */
  public static void hashColumns(Batch batch, int[] columns, long hashes, Scratch scratch) {
    hashRows(batch.project(columns), hashes, scratch);
  }

  /** Hashes all columns of each selected row. */
  public static void hashRows(Batch batch, long hashes, Scratch scratch) {
    if (batch.columnCount() == 0) {
      NativeMemory.fill(hashes, 8L * batch.rowCount(), (byte) 0);
      return;
    }
    hashVector(batch.column(0), batch, hashes, scratch);
    long mark = scratch.mark();
    long columnHashes = scratch.allocate(8L * batch.rowCount());
    for (int column = 1; column < batch.columnCount(); column++) {
      hashVector(batch.column(column), batch, columnHashes, scratch);
      combineAll(hashes, columnHashes, batch.rowCount());
    }
    scratch.release(mark);
  }

  /** Hashes the value of {@code vector} in each selected row of {@code batch}. */
  public static void hashVector(Vector vector, Batch batch, long hashes, Scratch scratch) {
    long mark = scratch.mark();
    int count = batch.rowCount();
    long indexes = Vectors.valueIndexes(vector, batch, scratch);
    int entryCount = vector.isConstant() ? 1 : vector.dictionarySize();
    if (!vector.isFlat() && entryCount <= count / 2) {
      long entryHashes = scratch.allocate(8L * entryCount);
      Vector entries = vector.isConstant() ? vector : vector.entries();
      HashKernels.hash(entries, Selection.IDENTITY, entryCount, entryHashes);
      CopyKernels.gather(PhysicalType.INT64, entryHashes, indexes, count, hashes);
    } else {
      HashKernels.hash(vector, indexes, count, hashes);
    }
    scratch.release(mark);
  }

  private static void combineAll(long hashes, long columnHashes, int count) {
    for (int i = 0; i < count; i++) {
      long address = hashes + 8L * i;
      NativeMemory.putLong(address, combine(getLong(address), getLong(columnHashes + 8L * i)));
    }
  }

  /** Extends the hash of a row prefix by the hash of its next value. Not commutative. */
  public static long combine(long prefixHash, long valueHash) {
    return Long.rotateLeft(prefixHash, 27) * K0 + valueHash;
  }

  /** Hashes an integer. This is a bijection, so equal hashes imply equal values. */
  public static long hashLong(long value) {
    long hash = (value ^ (value >>> 32)) * K0;
    hash = (hash ^ (hash >>> 29)) * K1;
    return hash ^ (hash >>> 32);
  }

  /**
   * Replaces each of {@code count} integers by its hash, in a loop that the compiler vectorizes.
   */
  public static void hashLongs(long values, int count) {
    for (int i = 0, end = Loops.boundCount(count); i < end; i++) {
      NativeMemory.putLong(values + 8L * i, hashLong(getLong(values + 8L * i)));
    }
  }

  public static long hashDouble(double value) {
    return hashLong(getNormalizedBits(value));
  }

  /** Adding 0.0 turns -0.0 into 0.0, and doubleToLongBits collapses NaNs. */
  static long getNormalizedBits(double value) {
    return Double.doubleToLongBits(value + 0.0);
  }

  /** Hashes the 128-bit integer at {@code address}. */
  public static long hashInt128(long address) {
    return hashLong(foldInt128(address));
  }

  static long foldInt128(long address) {
    long low = getLong(address);
    return low ^ hashLong(getLong(address + 8) ^ (low >> 63));
  }

  /** Hashes the string that the view at {@code view} describes. */
  public static long hashView(long view) {
    long head = getLong(view);
    long rest = getLong(view + 8);
    int length = (int) head;
    return length <= StringView.MAX_INLINE_LENGTH
        ? hashInline(head, rest)
        : hashLongString(rest, length);
  }

  /** Returns the same hash as {@link #hashView} for the {@code length} bytes at {@code data}. */
  public static long hashBytes(long data, int length) {
    if (length > StringView.MAX_INLINE_LENGTH) {
      return hashLongString(data, length);
    }
    return hashInline(StringView.readHead(data, length), StringView.readInlineRest(data, length));
  }

  private static long hashInline(long head, long rest) {
    return fold(fold(head ^ K1, rest ^ K2) ^ K3, K0);
  }

  /** Consumes 32 bytes per iteration in two independent multiplications. */
  private static long hashLongString(long data, int length) {
    long end = data + length;
    long first = K0 + length * K3;
    long second = K3;
    if (length <= 16) {
      return fold(fold(getLong(data) ^ K1, getLong(end - 8) ^ first) ^ K3, K0);
    }
    for (long address = data; address + 32 < end; address += 32) {
      first = fold(getLong(address) ^ K1, getLong(address + 8) ^ first);
      second = fold(getLong(address + 16) ^ K2, getLong(address + 24) ^ second);
    }
    long tail = data + Math.max(0, length - 32);
    first = fold(getLong(tail) ^ K1, getLong(tail + 8) ^ first);
    second = fold(getLong(end - 16) ^ K2, getLong(end - 8) ^ second);
    return fold(first ^ K3, second ^ K0);
  }

  /** Returns the XOR of the two halves of a 128-bit product. */
  private static long fold(long left, long right) {
    return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
  }
}
