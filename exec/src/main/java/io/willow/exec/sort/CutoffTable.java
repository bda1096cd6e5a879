package io.willow.exec.sort;

import io.willow.columnar.Batch;
import io.willow.columnar.Hashing;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.sort.RowOrder;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.function.comparison.SelectKernels;
import io.willow.memory.Scratch;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cutoff rows of a bounded number of partitions. Input rows that sort after their partition's
 * cutoff are dropped before they are copied or sorted.
 */
final class CutoffTable {
  private static final int SLOT_COUNT = 1024;
  private static final int MAX_CUTOFFS = SLOT_COUNT / 2;

  private final RowOrder order;
  private final int keyCount;
  private final @Nullable SortColumn firstKey;
  private final int[] partitionColumns;
  private final Scratch scratch;
  private final long[] slotRows = new long[SLOT_COUNT];
  private final int[] slotHashes = new int[SLOT_COUNT];
  private int cutoffCount;
  private long lastCutoff;

  CutoffTable(RowLayout layout, List<SortColumn> keys, int partitionKeyCount, Scratch scratch) {
    this.order = RowOrder.createKeyOrder(layout, keys);
    this.firstKey = keys.isEmpty() ? null : keys.getFirst();
    this.keyCount = keys.size();
    this.partitionColumns =
        keys.stream().limit(partitionKeyCount).mapToInt(SortColumn::column).toArray();
    this.scratch = scratch;
  }

  void clear() {
    Arrays.fill(slotRows, 0);
    cutoffCount = 0;
  }

  /** Adds rows that stay pinned until {@link #clear}, or returns false if they are too many. */
  boolean tryAdd(long rows, int count) {
    if (cutoffCount + count > MAX_CUTOFFS) {
      return false;
    }
    long hashes = hashPartitions(RowGather.gatherBatch(order.getLayout(), rows, count, scratch));
    for (int index = 0; index < count; index++) {
      int hash = (int) LongArrays.get(hashes, index);
      int slot = findSlot(hash);
      slotHashes[slot] = hash;
      lastCutoff = LongArrays.get(rows, index);
      slotRows[slot] = lastCutoff;
    }
    cutoffCount += count;
    return true;
  }

  /** Returns the rows of {@code input} that may be within the limit; there may be none. */
  Batch filter(Batch input) {
    if (cutoffCount == 0) {
      return input;
    }
    Batch batch =
        partitionColumns.length == 0 && firstKey != null ? filterByKey(input, firstKey) : input;
    long hashes = hashPartitions(batch);
    long selection = scratch.allocate(4L * batch.rowCount());
    int selectedCount = 0;
    for (int index = 0; index < batch.rowCount(); index++) {
      int row = batch.rowAt(index);
      long cutoff = slotRows[findSlot((int) LongArrays.get(hashes, index))];
      if (cutoff == 0
          || order.compareKeys(batch, row, cutoff, partitionColumns.length, keyCount) <= 0
          || order.compareKeys(batch, row, cutoff, 0, partitionColumns.length) != 0) {
        Selection.set(selection, selectedCount++, row);
      }
    }
    return batch.withSelection(selection, selectedCount);
  }

  /**
   * Drops most rows in one loop, unless the first key is wide or a NULL could be within the limit.
   */
  private Batch filterByKey(Batch batch, SortColumn firstKey) {
    RowLayout layout = order.getLayout();
    Vector key = batch.column(firstKey.column());
    if (key.physicalType().byteWidth() > Long.BYTES
        || (key.mayHaveNulls() && firstKey.nullsFirst())
        || layout.isNull(lastCutoff, firstKey.column())) {
      return batch;
    }
    long bound =
        SelectKernels.readKey(
            key.physicalType(), lastCutoff + layout.getValueOffset(firstKey.column()));
    long selection = scratch.allocate(4L * batch.rowCount());
    int selectedCount =
        SelectKernels.selectRange(
            key.physicalType(),
            firstKey.descending() ? bound : Long.MIN_VALUE,
            firstKey.descending() ? Long.MAX_VALUE : bound,
            true,
            key.values(),
            Vectors.valueIndexes(key, batch, scratch),
            Selection.toArray(batch.selection()),
            batch.rowCount(),
            selection);
    return batch.withSelection(selection, selectedCount);
  }

  private long hashPartitions(Batch batch) {
    long hashes = LongArrays.allocate(batch.rowCount(), scratch);
    Hashing.hashColumns(batch, partitionColumns, hashes, scratch);
    return hashes;
  }

  private int findSlot(int hash) {
    int slot = hash & (SLOT_COUNT - 1);
    while (slotHashes[slot] != hash && slotRows[slot] != 0) {
      slot = (slot + 1) & (SLOT_COUNT - 1);
    }
    return slot;
  }
}
