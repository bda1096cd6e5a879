package io.willow.exec.hash;

import io.willow.columnar.Batch;
import io.willow.columnar.Hashing;
import io.willow.columnar.Selection;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.Scratch;
import io.willow.plan.HashMinimums;
import java.util.Arrays;

/**
 * The 32-bit key hashes of hash tables. Slots are chosen by the low bits and spill partitions by
 * the high bits, so the rows of one partition still spread over all slots.
 */
public final class KeyHashes {
  /** The number of times that rows can be partitioned before the hash bits run out. */
  public static final int LEVEL_COUNT = 8;

  private static final int PARTITION_BITS =
      Integer.numberOfTrailingZeros(HashMinimums.PARTITION_COUNT);

  private KeyHashes() {}

  /** Returns an int32 array with the hash of all columns of each selected row of {@code keys}. */
  public static long compute(Batch keys, Scratch scratch) {
    int count = keys.rowCount();
    int[] columns = new int[keys.columnCount()];
    Arrays.setAll(columns, column -> column);
    long hashes = scratch.allocate(4L * count);
    long mark = scratch.mark();
    long wideHashes = LongArrays.allocate(count, scratch);
    Hashing.hashColumns(keys, columns, wideHashes, scratch);
    narrow(wideHashes, count, hashes);
    scratch.release(mark);
    return hashes;
  }

  private static void narrow(long wideHashes, int count, long hashes) {
    for (int i = 0; i < count; i++) {
      Selection.set(hashes, i, (int) (LongArrays.get(wideHashes, i) >>> 32));
    }
  }

  /** Returns the partition of {@code hash} in partitioning pass {@code level}, counted from 0. */
  public static int getPartition(int hash, int level) {
    return (hash << (PARTITION_BITS * level)) >>> (Integer.SIZE - PARTITION_BITS);
  }

  /** Returns a slot: {@code hash} above a {@link RowArena} id. An empty slot is 0. */
  public static long createSlot(int hash, int id) {
    return ((long) hash << 32) | Integer.toUnsignedLong(id);
  }

  /** Returns 1 if {@code slot} is occupied and has {@code hash}, otherwise 0, without a branch. */
  public static int isMatchingSlot(long slot, int hash) {
    long hashDifference = (slot >>> 32) ^ Integer.toUnsignedLong(hash);
    return (int) (((hashDifference - 1) & -(slot & 0xFFFFFFFFL)) >>> 63);
  }

  /** Copies each hash's first slot to {@code target}, with as many misses in flight as possible. */
  public static void loadHomeSlots(long slots, int slotMask, long hashes, int count, long target) {
    for (int i = 0; i < count; i++) {
      LongArrays.set(target, i, LongArrays.get(slots, Selection.get(hashes, i) & slotMask));
    }
  }

  /** Returns the index of the first slot from {@code start} on that is empty or has the hash. */
  public static int findSlot(long slots, int slotMask, int hash, int start) {
    int index = start & slotMask;
    long slot = LongArrays.get(slots, index);
    while (slot != 0 && (int) (slot >>> 32) != hash) {
      index = (index + 1) & slotMask;
      slot = LongArrays.get(slots, index);
    }
    return index;
  }
}
