package io.willow.exec.hash;

import io.willow.columnar.Selection;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import java.util.function.BooleanSupplier;

/**
 * A pinned page of slots for linear probing. A slot is a 32-bit hash above a {@link RowArena} id,
 * or 0 if it is empty, so probing and rehashing never read a row.
 *
 * @param mask the number of slots minus one
 */
public record HashSlots(long address, int mask) {
  /** Copying this many slots takes well under a millisecond. */
  private static final int SAFE_POINT_SLOT_COUNT = 1 << 15;

  private static final int SLICE_SLOT_COUNT = 1024;
  private static final int CLEAR_STEP_BYTES = 1 << 20;

  public HashSlots {
    if (Integer.bitCount(mask + 1) != 1) {
      throw new IllegalArgumentException("The slot count must be a power of two, but mask=" + mask);
    }
  }

  public static HashSlots of(Page page) {
    return new HashSlots(page.address(), page.sizeBytes() / Long.BYTES - 1);
  }

  public int getCount() {
    return mask + 1;
  }

  public int getId(int index) {
    return (int) LongArrays.get(address, index);
  }

  public int getHash(int index) {
    return (int) (LongArrays.get(address, index) >>> 32);
  }

  public void set(int index, int hash, int id) {
    LongArrays.set(address, index, ((long) hash << 32) | Integer.toUnsignedLong(id));
  }

  /** Returns the index of the first slot from {@code start} on that is empty or has the hash. */
  public int findSlot(int hash, int start) {
    int index = start & mask;
    while (isCollision(LongArrays.get(address, index), hash) != 0) {
      index = (index + 1) & mask;
    }
    return index;
  }

  /**
   * Does {@link #findSlot} for {@code count} hashes from their first slots, and stores the slots'
   * indexes and ids. Each pass moves all unresolved hashes one slot on without a branch, so nothing
   * is mispredicted and the cache misses of different hashes overlap.
   */
  public void findSlots(long hashes, int count, long indexes, long ids, Scratch scratch) {
    long mark = scratch.mark();
    long loaded = LongArrays.allocate(count, scratch);
    long unresolved = scratch.allocate(4L * count);
    loadFirstSlots(hashes, count, indexes, loaded);
    int unresolvedCount = checkSlots(hashes, Selection.IDENTITY, count, loaded, ids, unresolved);
    while (unresolvedCount > 0) {
      loadNextSlots(unresolved, unresolvedCount, indexes, loaded);
      unresolvedCount = checkSlots(hashes, unresolved, unresolvedCount, loaded, ids, unresolved);
    }
    scratch.release(mark);
  }

  private void loadFirstSlots(long hashes, int count, long indexes, long slots) {
    long start = address;
    int indexMask = mask;
    for (int i = 0; i < count; i++) {
      int index = Selection.get(hashes, i) & indexMask;
      Selection.set(indexes, i, index);
      LongArrays.set(slots, i, LongArrays.get(start, index));
    }
  }

  private void loadNextSlots(long positions, int count, long indexes, long slots) {
    long start = address;
    int indexMask = mask;
    for (int i = 0; i < count; i++) {
      int position = Selection.get(positions, i);
      int index = (Selection.get(indexes, position) + 1) & indexMask;
      Selection.set(indexes, position, index);
      LongArrays.set(slots, i, LongArrays.get(start, index));
    }
  }

  private static int checkSlots(
      long hashes, long positions, int count, long slots, long ids, long unresolved) {
    int unresolvedCount = 0;
    for (int i = 0; i < count; i++) {
      int position = Selection.get(positions, i);
      long slot = LongArrays.get(slots, i);
      int isUnresolved = isCollision(slot, Selection.get(hashes, position));
      Selection.set(ids, position, (int) slot);
      Selection.set(unresolved, unresolvedCount, position);
      unresolvedCount += isUnresolved;
    }
    return unresolvedCount;
  }

  /** Returns 1 if {@code slot} is occupied by another hash, otherwise 0. */
  private static int isCollision(long slot, int hash) {
    long hashDifference = (slot >>> 32) ^ Integer.toUnsignedLong(hash);
    return (int) ((-hashDifference & -(slot & 0xFFFFFFFFL)) >>> 63);
  }

  /**
   * Zeroes the used bytes of {@code page}, with safe points if it is large. Stops once {@code
   * isRevoked}.
   */
  public static void clearPage(Page page, TaskContext task, BooleanSupplier isRevoked) {
    for (int offset = 0;
        offset < page.usedBytes() && !isRevoked.getAsBoolean();
        offset += CLEAR_STEP_BYTES) {
      if (offset > 0) {
        task.safePoint();
      }
      NativeMemory.fill(
          page.address() + offset, Math.min(CLEAR_STEP_BYTES, page.usedBytes() - offset), (byte) 0);
    }
  }

  /**
   * Copies all entries to the empty {@code target}, with safe points if there are many. Stops once
   * {@code isRevoked}.
   */
  public void copyTo(HashSlots target, TaskContext task, BooleanSupplier isRevoked) {
    Scratch scratch = task.scratch();
    int sliceSlotCount = Math.min(getCount(), SLICE_SLOT_COUNT);
    for (int start = 0; start < getCount() && !isRevoked.getAsBoolean(); start += sliceSlotCount) {
      if (start > 0 && start % SAFE_POINT_SLOT_COUNT == 0) {
        task.safePoint();
      }
      long mark = scratch.mark();
      long entries = LongArrays.allocate(sliceSlotCount, scratch);
      target.insertEntries(entries, collectEntries(start, start + sliceSlotCount, entries));
      scratch.release(mark);
    }
  }

  private void insertEntries(long entries, int count) {
    for (int i = 0; i < count; i++) {
      long slot = LongArrays.get(entries, i);
      int index = (int) (slot >>> 32) & mask;
      while (LongArrays.get(address, index) != 0) {
        index = (index + 1) & mask;
      }
      LongArrays.set(address, index, slot);
    }
  }

  /**
   * Copies the occupied slots of {@code [start, end)} without a branch, and returns their count.
   */
  private int collectEntries(int start, int end, long entries) {
    int count = 0;
    for (int index = start; index < end; index++) {
      long slot = LongArrays.get(address, index);
      LongArrays.set(entries, count, slot);
      count += (int) ((slot | -slot) >>> 63);
    }
    return count;
  }
}
