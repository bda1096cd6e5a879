package io.willow.exec.join;

import static io.willow.memory.NativeMemory.getInt;
import static io.willow.memory.NativeMemory.putInt;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.LongBounds;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.RowScatter;
import io.willow.exec.BatchSink;
import io.willow.exec.RuntimeFilter;
import io.willow.exec.accumulator.Arguments;
import io.willow.exec.hash.ArenaCursor;
import io.willow.exec.hash.HashMemory;
import io.willow.exec.hash.HashSlots;
import io.willow.exec.hash.KeyHashes;
import io.willow.exec.hash.KeyMatcher;
import io.willow.exec.hash.RowArena;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.expression.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Build rows in pinned pages, indexed once they are all appended.
 *
 * <p>The index leads to the head of a chain of rows, linked by the id in each row's header. Ids
 * descend along a chain. For an integer key in a narrow range, the index is an array of ids by key,
 * and a chain has one key. Otherwise it is linear probing on 32-bit hashes, and a chain has one
 * hash. Neither rows nor index hold addresses, so both can be evicted and pinned again.
 *
 * <p>An indexed table may be read by several threads.
 */
final class JoinTable implements AutoCloseable {
  /**
   * The rows of a batch that lead to a chain, in order.
   *
   * @param ids the id of each chain's head
   * @param isExact whether every row of a chain has the key that led to it
   */
  record Chains(long keyRows, long ids, int count, boolean isExact) {}

  /** A direct index saves hashing and comparing, which is worth this much more memory. */
  private static final int MAX_DIRECT_INDEX_RATIO = 2;

  /** Up to this size an index stays in the L2 cache, however sparse it is. */
  private static final int CACHED_INDEX_BYTES = 64 << 10;

  /** A bitmap of this size stays in the L2 cache, and takes microseconds to clear. */
  private static final int CACHED_BITMAP_BYTES = 256 << 10;

  private final JoinSchema schema;
  private final RowLayout layout;
  private final Reservation reservation;
  private final RowArena arena;
  private final BitSet nullableColumns = new BitSet();
  private final TableColumns columns;
  private final LongBounds[] keyBounds;
  private final ColumnBitmaps bitmaps;
  private boolean hasColumnBitmaps;
  private @Nullable Page index;

  /** The words of a {@link SlotFilter}, while memory allows. */
  private @Nullable Page filterPage;

  private long rowCount;

  /** The range of a direct index. */
  private long minKey;

  private long maxKey;
  private boolean isPinned = true;
  private boolean isDirect;
  private boolean hasChains;
  private boolean hasMixedChains;
  private boolean hasInexactHashes;

  JoinTable(JoinSchema schema, Reservation reservation, int pageBytes) {
    this.schema = schema;
    this.layout = schema.getTableLayout();
    this.reservation = reservation;
    this.columns = new TableColumns(layout, nullableColumns, reservation);
    this.arena = new RowArena(reservation, pageBytes);
    this.keyBounds = new LongBounds[schema.getBuildKeyColumns().length];
    Arrays.setAll(keyBounds, _ -> new LongBounds());
    this.bitmaps = new ColumnBitmaps(keyBounds.length, reservation);
  }

  /** Gives the integer columns of a composite key bitmaps too, for {@link #findColumnBitmap}. */
  void enableColumnBitmaps() {
    hasColumnBitmaps = true;
  }

  /** Returns the size of the smallest index that is certain to serve {@code rowCount} rows. */
  static long getIndexBytes(long rowCount) {
    return Page.roundUpToPowerOfTwo(Long.BYTES * (rowCount + rowCount / 2 + 1));
  }

  /** Appends leading rows of {@code batch} until a page is refused, and returns their count. */
  int tryAppend(Batch batch, Scratch scratch) {
    long mark = scratch.mark();
    long sizes = scratch.allocate(4L * batch.rowCount());
    long rows = LongArrays.allocate(batch.rowCount(), scratch);
    RowScatter.computeRowSizes(layout, batch, sizes, scratch);
    Batch appended = batch.slice(0, allocateRows(sizes, batch.rowCount(), rows));
    RowScatter.scatter(layout, appended, rows, scratch);
    batch.markNullableColumns(nullableColumns);
    Batch keys = schema.getBuildKeys(appended);
    for (int key = 0; key < keyBounds.length && keys.rowCount() > 0; key++) {
      if (schema.isIntegerKey(key)) {
        long keyMark = scratch.mark();
        keyBounds[key].observe(Arguments.toLongs(keys, key, scratch), keys.rowCount());
        scratch.release(keyMark);
      }
    }
    rowCount += appended.rowCount();
    scratch.release(mark);
    return appended.rowCount();
  }

  private int allocateRows(long sizes, int count, long rows) {
    for (int i = 0; i < count; i++) {
      int id = arena.tryAllocate(Selection.get(sizes, i));
      if (id == 0) {
        return i;
      }
      LongArrays.set(rows, i, arena.getAddress(id));
    }
    return count;
  }

  /**
   * Builds the index, with safe points. Returns false if its memory is refused, or as soon as
   * {@code isRevoked} is true.
   *
   * @param isCompact whether indexing must take no more memory than {@link #getIndexBytes}
   */
  boolean tryBuildIndex(HashMemory memory, boolean isCompact, BooleanSupplier isRevoked) {
    arena.seal();
    Page page =
        isCompact ? reservation.tryAllocate(getIndexBytes(rowCount)) : tryAllocateFastIndex();
    index = page;
    if (page == null) {
      return false;
    }
    HashSlots.clearPage(page, memory.context().task(), isRevoked);
    if (isRevoked.getAsBoolean()) {
      return false;
    }
    if (!isCompact) {
      columns.createDictionaries();
      createBitmaps(memory.context().task());
    }
    Scratch scratch = memory.context().getScratch();
    ArenaCursor cursor = new ArenaCursor(arena, layout, null);
    while (memory.scanSlice(
        cursor, layout, (rows, count) -> indexRows(rows, count, cursor.getFirstId(), scratch))) {
      memory.context().task().safePoint();
      if (isRevoked.getAsBoolean()) {
        return false;
      }
    }
    if (!isCompact && !isDirect && !hasBitmap()) {
      tryBuildFilter(memory.context().task());
    }
    return !isRevoked.getAsBoolean();
  }

  private void createBitmaps(TaskContext task) {
    // The bitmap of a single key is tested beside the index, and the others instead of it.
    boolean isComposite = keyBounds.length > 1;
    long maxBytes = Math.max(CACHED_BITMAP_BYTES, getIndexBytes(rowCount) / (isComposite ? 1 : 4));
    for (int key = 0; key < keyBounds.length && rowCount > 0; key++) {
      if (schema.isIntegerKey(key) && (!isComposite || hasColumnBitmaps)) {
        LongBounds bounds = keyBounds[key];
        bitmaps.tryCreate(key, bounds.getMinimum(), bounds.getMaximum(), maxBytes, task);
      }
    }
  }

  private boolean hasKeyRange() {
    return keyBounds.length == 1 && schema.isIntegerKey(0) && rowCount > 0;
  }

  private void tryBuildFilter(TaskContext task) {
    HashSlots slots = getSlots();
    Page page = reservation.tryAllocate(Math.max(Page.MIN_BYTES, SlotFilter.getBytes(slots)));
    filterPage = page;
    if (page != null) {
      HashSlots.clearPage(page, task, () -> false);
      new SlotFilter(page.address(), slots.mask()).addSlots(slots, task);
    }
  }

  private @Nullable Page tryAllocateFastIndex() {
    long hashedBytes = getIndexBytes(rowCount);
    long maxDirectBytes = Math.max(MAX_DIRECT_INDEX_RATIO * hashedBytes, CACHED_INDEX_BYTES);
    if (hasKeyRange()) {
      minKey = keyBounds[0].getMinimum();
      maxKey = keyBounds[0].getMaximum();
      isDirect = Long.compareUnsigned(maxKey - minKey, maxDirectBytes / 4) < 0;
    }
    if (isDirect) {
      // The entry after the last key stays empty, and stands for all keys outside the range.
      long bytes = Integer.BYTES * (maxKey - minKey + 2);
      Page page = reservation.tryAllocate(bytes);
      if (page != null) {
        page.setUsedBytes((int) bytes);
        return page;
      }
      isDirect = false;
    }
    Page sparse =
        hashedBytes < CACHED_INDEX_BYTES ? reservation.tryAllocate(2 * hashedBytes) : null;
    return sparse != null ? sparse : reservation.tryAllocate(hashedBytes);
  }

  /** Links rows of one page, the first of which has {@code firstId}, into their chains. */
  private void indexRows(long rows, int count, int firstId, Scratch scratch) {
    int[] keyColumns = schema.getBuildKeyColumns();
    Vector[] keys = new Vector[keyColumns.length];
    Arrays.setAll(
        keys,
        key ->
            schema.isIntegerKey(key)
                ? RowGather.gatherNonNullColumn(layout, keyColumns[key], rows, count, scratch)
                : RowGather.gatherColumn(layout, keyColumns[key], rows, count, scratch));
    long idOffset = firstId - LongArrays.get(rows, 0);
    Batch batch = new Batch(keys, count);
    bitmaps.addKeys(batch, scratch);
    if (isDirect) {
      hasChains |= linkByKey(rows, Arguments.toLongs(batch, 0, scratch), count, idOffset);
    } else {
      KeyHashes hashes = KeyHashes.compute(batch, scratch);
      long starts = scratch.allocate(4L * count);
      getSlots().findSlots(hashes.values(), count, starts, scratch.allocate(4L * count), scratch);
      hasChains |= linkByHash(rows, hashes.values(), starts, count, idOffset);
      hasInexactHashes |= !hashes.isExact();
      if (hasChains && hasInexactHashes && !hasMixedChains) {
        hasMixedChains = differsFromNextRows(batch, rows, scratch);
      }
    }
    columns.encodeRows(rows, count, scratch);
  }

  /** Returns whether any of the rows, whose keys are {@code keys}, precedes another key. */
  private boolean differsFromNextRows(Batch keys, long rows, Scratch scratch) {
    long linkedRows = scratch.allocate(4L * keys.rowCount());
    long nextRows = LongArrays.allocate(keys.rowCount(), scratch);
    int count = 0;
    for (int i = 0; i < keys.rowCount(); i++) {
      int next = getInt(LongArrays.get(rows, i));
      Selection.set(linkedRows, count, i);
      LongArrays.set(nextRows, count, arena.getAddress(next));
      count += (next | -next) >>> 31;
    }
    return new KeyMatcher(layout, schema.getBuildKeyColumns(), scratch)
            .findMismatches(keys, linkedRows, nextRows, count)
        != 0;
  }

  private boolean linkByKey(long rows, long keys, int count, long idOffset) {
    long heads = requireNonNull(index).address();
    int anyNext = 0;
    for (int i = 0; i < count; i++) {
      long row = LongArrays.get(rows, i);
      long head = heads + Integer.BYTES * (LongArrays.get(keys, i) - minKey);
      int next = getInt(head);
      putInt(row, next);
      putInt(head, (int) (row + idOffset));
      anyNext |= next;
    }
    return anyNext != 0;
  }

  /** Continues from the slots in {@code starts}, which earlier rows of the batch may have taken. */
  private boolean linkByHash(long rows, long hashes, long starts, int count, long idOffset) {
    HashSlots slots = getSlots();
    int anyNext = 0;
    for (int i = 0; i < count; i++) {
      long row = LongArrays.get(rows, i);
      int hash = Selection.get(hashes, i);
      int slot = slots.findSlot(hash, Selection.get(starts, i));
      int next = slots.getId(slot);
      putInt(row, next);
      slots.set(slot, hash, (int) (row + idOffset));
      anyNext |= next;
    }
    return anyNext != 0;
  }

  /** Returns whether {@link #selectCandidates} is exact for keys that are not NULL. */
  boolean hasBitmap() {
    return findBitmap() != null;
  }

  private @Nullable KeyBitmap findBitmap() {
    return keyBounds.length == 1 ? bitmaps.find(0) : null;
  }

  /** Returns the values of one key column, if the table has their bitmap. */
  @Nullable KeyBitmap findColumnBitmap(int key) {
    return bitmaps.find(key);
  }

  /** Narrows {@code keys} to the rows that may lead to a chain. */
  Batch selectCandidates(Batch keys, Scratch scratch) {
    if (findBitmap() instanceof KeyBitmap bitmap) {
      return bitmap.selectRows(keys, scratch);
    }
    Chains chains = findChains(keys, scratch);
    return keys.withSelection(chains.keyRows(), chains.count());
  }

  Chains findChains(Batch allKeys, Scratch scratch) {
    KeyBitmap bitmap = findBitmap();
    Batch keys = bitmap == null || isDirect ? allKeys : bitmap.selectRows(allKeys, scratch);
    int count = rowCount == 0 ? 0 : keys.rowCount();
    long keyRows = scratch.allocate(4L * count);
    long ids = scratch.allocate(4L * count);
    long mark = scratch.mark();
    long rows = Selection.toArray(keys.selection());
    boolean isExact = true;
    if (isDirect) {
      Vector key = keys.column(0);
      long indexes = Vectors.valueIndexes(key, keys, scratch);
      if (key.physicalType() == PhysicalType.INT32) {
        findHeadsByIntKey(key.values(), indexes, count, ids);
      } else {
        findHeadsByKey(key, indexes, count, ids);
      }
    } else if (count > 0) {
      KeyHashes hashes = KeyHashes.compute(keys, scratch);
      HashSlots slots = getSlots();
      SlotFilter filter =
          filterPage == null ? null : new SlotFilter(filterPage.address(), slots.mask());
      if (filter != null && filter.isSelective(hashes.values(), count, scratch)) {
        count = filter.removeAbsentHashes(hashes.values(), rows, count, keyRows, scratch);
        rows = keyRows;
      }
      slots.findSlots(hashes.values(), count, scratch.allocate(4L * count), ids, scratch);
      isExact = hashes.isExact() && !hasInexactHashes;
    }
    scratch.release(mark);
    int chainCount = removeEndedChains(rows, ids, count, keyRows);
    return new Chains(keyRows, ids, chainCount, isExact);
  }

  /**
   * Keeps the elements whose id is not 0, in {@code ids} and {@code keptRows}; returns how many.
   */
  static int removeEndedChains(long rows, long ids, int count, long keptRows) {
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      int id = Selection.get(ids, i);
      Selection.set(keptRows, keptCount, Selection.get(rows, i));
      Selection.set(ids, keptCount, id);
      keptCount += (id | -id) >>> 31;
    }
    return keptCount;
  }

  private void findHeadsByKey(Vector key, long indexes, int count, long ids) {
    long heads = requireNonNull(index).address();
    long values = key.values();
    int width = key.physicalType().byteWidth();
    long start = minKey;
    long size = maxKey - minKey + 1;
    for (int i = 0; i < count; i++) {
      long value = KeyMatcher.readInteger(values + (long) width * Selection.get(indexes, i), width);
      long distance = KeyBitmap.clampDistance(value - start, size);
      Selection.set(ids, i, getInt(heads + Integer.BYTES * distance));
    }
  }

  private void findHeadsByIntKey(long values, long indexes, int count, long ids) {
    long heads = requireNonNull(index).address();
    int start = Math.toIntExact(minKey);
    long size = maxKey - minKey + 1;
    for (int i = 0; i < count; i++) {
      int key = Selection.get(values, Selection.get(indexes, i));
      long distance = KeyBitmap.clampIntDistance(key, start, size);
      Selection.set(ids, i, getInt(heads + Integer.BYTES * distance));
    }
  }

  private HashSlots getSlots() {
    return HashSlots.of(requireNonNull(index));
  }

  TableColumns getColumns() {
    return columns;
  }

  /** Returns whether any chain has more than one row. */
  boolean hasChains() {
    return hasChains;
  }

  /** Returns whether any chain has more than one key. */
  boolean hasMixedChains() {
    return hasMixedChains;
  }

  /** Returns the bounds of the keys that are plain integers. */
  List<RuntimeFilter.KeyRange> listKeyRanges() {
    List<RuntimeFilter.KeyRange> ranges = new ArrayList<>();
    for (int key = 0; key < keyBounds.length && rowCount > 0; key++) {
      DataType type = layout.getTypes().get(schema.getBuildKeyColumns()[key]);
      if (schema.isIntegerKey(key) && !type.isDecimal() && !type.equals(DataType.BOOLEAN)) {
        ranges.add(
            new RuntimeFilter.KeyRange(
                key,
                new Expression.Literal(keyBounds[key].getMinimum(), type),
                new Expression.Literal(keyBounds[key].getMaximum(), type)));
      }
    }
    return ranges;
  }

  long getRowCount() {
    return rowCount;
  }

  RowArena getArena() {
    return arena;
  }

  /** Unpins an indexed table, and returns its grant. */
  void unpin() {
    if (isPinned) {
      isPinned = false;
      freeOptionalPages();
      arena.unpin();
      reservation.unpin(requireNonNull(index));
      reservation.releaseUnused();
    }
  }

  /** Pins an unpinned table again, unless the memory is refused or {@code isRevoked} meanwhile. */
  boolean tryPin(BooleanSupplier isRevoked) {
    Page page = requireNonNull(index);
    if (!reservation.tryEnsureAvailable(arena.getAllocatedBytes() + page.sizeBytes())
        || !reservation.tryPin(page)) {
      return false;
    }
    try {
      isPinned = arena.tryPin(isRevoked);
      return isPinned;
    } finally {
      if (!isPinned) {
        reservation.unpin(page);
      }
    }
  }

  /** Passes all rows to {@code sink}, with safe points, and frees each page once it is read. */
  void drain(HashMemory memory, BatchSink sink) {
    freeIndex();
    arena.seal();
    Scratch scratch = memory.context().getScratch();
    ArenaCursor cursor = new ArenaCursor(arena, layout, isPinned ? null : reservation);
    memory.scan(
        cursor,
        layout,
        (rows, count) -> {
          cursor.freePreviousPages();
          sink.push(RowGather.gatherBatch(layout, rows, count, scratch));
        });
    close();
    reservation.releaseUnused();
  }

  private void freeOptionalPages() {
    columns.close();
    bitmaps.close();
    if (filterPage != null) {
      reservation.free(filterPage);
      filterPage = null;
    }
  }

  private void freeIndex() {
    freeOptionalPages();
    if (index != null) {
      reservation.free(index);
      index = null;
    }
  }

  /** Frees all memory. The table is then empty, and may be used again. */
  @Override
  public void close() {
    freeIndex();
    arena.close();
    rowCount = 0;
    Arrays.stream(keyBounds).forEach(LongBounds::reset);
    hasChains = false;
    hasMixedChains = false;
    hasInexactHashes = false;
    isDirect = false;
    isPinned = true;
  }
}
