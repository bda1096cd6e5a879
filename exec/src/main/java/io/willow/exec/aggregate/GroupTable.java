package io.willow.exec.aggregate;

import static io.willow.memory.NativeMemory.getByte;
import static io.willow.memory.NativeMemory.putInt;
import static io.willow.memory.NativeMemory.putLong;

import io.willow.columnar.Batch;
import io.willow.columnar.CopyKernels;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.RowScatter;
import io.willow.exec.OperatorContext;
import io.willow.exec.hash.ArenaCursor;
import io.willow.exec.hash.KeyHashes;
import io.willow.exec.hash.KeyMatcher;
import io.willow.exec.hash.RowArena;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys to group rows, each of which is the aggregate states followed by the key.
 *
 * <p>The slots use linear probing. A slot is the key's 32-bit hash above the id of its row, so
 * probing and rehashing never read a row. A batch is looked up in passes (slots, then rows, then
 * keys), each a short loop in which the cache misses of different rows overlap.
 */
final class GroupTable implements AutoCloseable {
  private static final int INITIAL_SLOT_BYTES = 32 << 10;

  /** Up to this size the slots are at most a quarter full, as collisions cost more than cache. */
  private static final int SPARSE_SLOT_BYTES = 128 << 10;

  /** The size above which rows are assumed to miss the L2 cache. */
  private static final int CACHED_ROW_BYTES = 512 << 10;

  private final RowLayout layout;
  private final Reservation reservation;
  private final Scratch scratch;
  private final int initialSlotBytes;
  private final RowArena arena;
  private final KeyMatcher matcher;
  private @Nullable Page slotPage;
  private long slots;
  private int slotMask;
  private int groupCount;
  private int groupLimit;
  private long previousSlotBytes;

  /** Consumes the loads of {@link #prefetchRows}, so that the compiler keeps them. */
  @SuppressWarnings("unused")
  private long prefetchSink;

  GroupTable(RowLayout layout, Reservation reservation, OperatorContext context) {
    this.layout = layout;
    this.reservation = reservation;
    this.scratch = context.scratch();
    this.initialSlotBytes = Math.min(INITIAL_SLOT_BYTES, context.pageBytes() / 2);
    this.arena = new RowArena(reservation, context.pageBytes());
    this.matcher =
        new KeyMatcher(layout, IntStream.range(0, layout.getColumnCount()).toArray(), scratch);
  }

  int getGroupCount() {
    return groupCount;
  }

  /**
   * Stores the address of each selected row's group in {@code groups}, which is indexed by vector
   * row. A missing group is created with empty states if {@code mayInsert} and memory is granted;
   * otherwise the address is 0.
   *
   * @return whether every row has a group
   */
  boolean findGroups(Batch keys, long groups, boolean mayInsert) {
    if (slotPage == null) {
      replaceSlots(reservation.allocate(initialSlotBytes));
    } else if (groupCount > (slotMask + 1) / (slotPage.sizeBytes() < SPARSE_SLOT_BYTES ? 4 : 2)) {
      tryGrowSlots();
    }
    while (!lookUp(keys, groups, mayInsert)) {
      if (!mayInsert || groupCount < groupLimit || !tryGrowSlots()) {
        return false;
      }
    }
    return true;
  }

  private boolean lookUp(Batch keys, long groups, boolean mayInsert) {
    long mark = scratch.mark();
    Lookup lookup = new Lookup(keys, groups, mayInsert);
    lookup.probeHomeSlots();
    for (int skippedCount = 0; lookup.candidateCount + lookup.pendingCount > 0; skippedCount++) {
      lookup.probePendingRows(skippedCount);
      lookup.initializeNewGroups();
      lookup.verifyCandidates();
    }
    scratch.release(mark);
    return lookup.isComplete;
  }

  /** Frees the slots and returns a cursor over the groups. Close the table before reusing it. */
  ArenaCursor openCursor() {
    previousSlotBytes = Page.roundUpSize(2L * Long.BYTES * groupCount);
    freeSlots();
    arena.seal();
    return new ArenaCursor(arena, layout, null);
  }

  /** Frees all memory. The table is then empty, and may be used again. */
  @Override
  public void close() {
    freeSlots();
    arena.close();
    groupCount = 0;
  }

  private void freeSlots() {
    if (slotPage != null) {
      reservation.free(slotPage);
      slotPage = null;
    }
  }

  private boolean tryGrowSlots() {
    long bytes = (long) Long.BYTES * (slotMask + 1);
    // A refilled table will probably grow as large again, so it skips the sizes in between.
    Page larger = previousSlotBytes > 2 * bytes ? reservation.tryAllocate(previousSlotBytes) : null;
    if (larger == null) {
      previousSlotBytes = 0;
      larger = reservation.tryAllocate(2 * bytes);
    }
    if (larger != null) {
      replaceSlots(larger);
    }
    return larger != null;
  }

  private void replaceSlots(Page page) {
    long oldSlots = slots;
    int oldSlotCount = slotPage == null ? 0 : slotMask + 1;
    slots = page.address();
    slotMask = page.sizeBytes() / Long.BYTES - 1;
    groupLimit = (slotMask + 1) / 4 * 3;
    NativeMemory.fill(slots, page.sizeBytes(), (byte) 0);
    reinsert(oldSlots, compactSlots(oldSlots, oldSlotCount));
    freeSlots();
    slotPage = page;
  }

  /** Moves the occupied slots to the front without a branch, and returns their count. */
  private static int compactSlots(long slots, int slotCount) {
    int count = 0;
    for (int index = 0; index < slotCount; index++) {
      long slot = LongArrays.get(slots, index);
      LongArrays.set(slots, count, slot);
      count += (int) ((slot | -slot) >>> 63);
    }
    return count;
  }

  private void reinsert(long entries, int count) {
    for (int i = 0; i < count; i++) {
      long slot = LongArrays.get(entries, i);
      int index = (int) (slot >>> 32) & slotMask;
      while (LongArrays.get(slots, index) != 0) {
        index = (index + 1) & slotMask;
      }
      LongArrays.set(slots, index, slot);
    }
  }

  /** Loads the cache lines that comparing strings would otherwise miss one at a time. */
  private void prefetchRows(long rows, int count) {
    int stringOffset = layout.getFixedBytes() + 40;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long row = LongArrays.get(rows, i);
      sum += getByte(row + layout.getHeaderBytes()) + getByte(row + stringOffset);
    }
    prefetchSink = sum;
  }

  /** Zeroes the states in words, the last of which may overlap. A state has at least 8 bytes. */
  private void clearStates(long rows, int count) {
    int stateBytes = layout.getHeaderBytes();
    for (int i = 0; i < count && stateBytes > 0; i++) {
      long row = LongArrays.get(rows, i);
      for (int offset = 0; offset < stateBytes - Long.BYTES; offset += Long.BYTES) {
        putLong(row + offset, 0);
      }
      putLong(row + stateBytes - Long.BYTES, 0);
    }
  }

  /** Makes a stored key independent of which of its equal spellings arrived first. */
  private void normalizeFloats(int column, long rows, int count) {
    int width = layout.getPhysicalType(column).byteWidth();
    for (int i = 0; i < count; i++) {
      long value = LongArrays.get(rows, i) + layout.getValueOffset(column);
      long bits = KeyMatcher.readNormalizedBits(value, width);
      if (width == Float.BYTES) {
        putInt(value, (int) bits);
      } else {
        putLong(value, bits);
      }
    }
  }

  /** The work lists of one batch, which hold vector rows. */
  private final class Lookup {
    private final Batch keys;
    private final long groups;
    private final long hashesByRow;
    private final long pending;
    private final long candidates;
    private final long newRows;
    private final long addresses;
    private int pendingCount;
    private int candidateCount;
    private int newCount;
    private boolean mayInsert;
    private boolean isComplete = true;

    Lookup(Batch keys, long groups, boolean mayInsert) {
      this.keys = keys;
      this.groups = groups;
      this.mayInsert = mayInsert;
      this.hashesByRow = scratch.allocate(4L * keys.rowLimit());
      this.pending = scratch.allocate(4L * keys.rowCount());
      this.candidates = scratch.allocate(4L * keys.rowCount());
      this.newRows = scratch.allocate(4L * keys.rowCount());
      this.addresses = LongArrays.allocate(keys.rowCount(), scratch);
    }

    /** Without a branch, makes each row a candidate if its first slot has its hash, or pending. */
    void probeHomeSlots() {
      long hashes = KeyHashes.compute(keys, scratch);
      long selection = Selection.toArray(keys.selection());
      int count = keys.rowCount();
      KeyHashes.loadHomeSlots(slots, slotMask, hashes, count, addresses);
      int hitCount = 0;
      for (int i = 0; i < count; i++) {
        int row = Selection.get(selection, i);
        int hash = Selection.get(hashes, i);
        long slot = LongArrays.get(addresses, i);
        Selection.set(hashesByRow, row, hash);
        LongArrays.set(groups, row, arena.getAddress((int) slot));
        Selection.set(candidates, hitCount, row);
        Selection.set(pending, i - hitCount, row);
        hitCount += KeyHashes.isMatchingSlot(slot, hash);
      }
      candidateCount = hitCount;
      pendingCount = count - hitCount;
    }

    /**
     * Makes each pending row a candidate, a new group or a miss. The first {@code skippedCount}
     * slots with the row's hash are known to hold other keys.
     */
    void probePendingRows(int skippedCount) {
      long sizes = addresses;
      if (mayInsert) {
        RowScatter.computeRowSizes(
            layout, keys.withSelection(pending, pendingCount), sizes, scratch);
      }
      for (int i = 0; i < pendingCount; i++) {
        int row = Selection.get(pending, i);
        int hash = Selection.get(hashesByRow, row);
        int index = KeyHashes.findSlot(slots, slotMask, hash, hash);
        for (int skipped = 0; skipped < skippedCount; skipped++) {
          index = KeyHashes.findSlot(slots, slotMask, hash, index + 1);
        }
        int id = (int) LongArrays.get(slots, index);
        if (id != 0) {
          Selection.set(candidates, candidateCount++, row);
        } else {
          id = tryInsert(row, hash, index, Selection.get(sizes, i));
        }
        LongArrays.set(groups, row, arena.getAddress(id));
      }
      pendingCount = 0;
    }

    private int tryInsert(int row, int hash, int index, int rowBytes) {
      int id = mayInsert && groupCount < groupLimit ? arena.tryAllocate(rowBytes) : 0;
      if (id == 0) {
        mayInsert = false;
        isComplete = false;
      } else {
        LongArrays.set(slots, index, KeyHashes.createSlot(hash, id));
        Selection.set(newRows, newCount++, row);
        groupCount++;
      }
      return id;
    }

    void initializeNewGroups() {
      if (newCount == 0) {
        return;
      }
      CopyKernels.gather(PhysicalType.INT64, groups, newRows, newCount, addresses);
      clearStates(addresses, newCount);
      RowScatter.scatter(layout, keys.withSelection(newRows, newCount), addresses, scratch);
      for (int column = 0; column < keys.columnCount(); column++) {
        if (keys.column(column).type().isFloatingPoint()) {
          normalizeFloats(column, addresses, newCount);
        }
      }
      newCount = 0;
    }

    /** Makes the candidates whose keys differ from their groups' keys pending again. */
    void verifyCandidates() {
      CopyKernels.gather(PhysicalType.INT64, groups, candidates, candidateCount, addresses);
      if (!layout.isFixedWidth() && arena.getAllocatedBytes() > CACHED_ROW_BYTES) {
        prefetchRows(addresses, candidateCount);
      }
      long mismatches = matcher.findMismatches(keys, candidates, addresses, candidateCount);
      for (int i = 0; mismatches != 0 && i < candidateCount; i++) {
        Selection.set(pending, pendingCount, Selection.get(candidates, i));
        pendingCount += getByte(mismatches + i);
      }
      candidateCount = 0;
    }
  }
}
