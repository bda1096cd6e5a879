package io.willow.exec.window;

import static io.willow.memory.NativeMemory.getLong;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.PagedLongs;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.exec.BatchSink;
import io.willow.exec.sort.ExternalSorter;
import io.willow.memory.Scratch;
import java.util.List;

/**
 * Selects from frames of any size. Two spilling sorts give each row the <em>position</em> of its
 * key among all keys, and the frame is then a bitmap of positions. A cursor in the bitmap follows
 * the requested rank, which moves by at most one with each row that enters or leaves.
 */
final class LargeRankedFrame extends RankedFrame {
  private static final RowLayout PAIR_LAYOUT =
      new RowLayout(List.of(DataType.BIGINT, DataType.BIGINT));
  private static final int WORD_SHIFT = 6;

  private final WindowStorage storage;
  private final SpillableRowBuffer keys;
  private final RowBufferReader reader;
  private final PagedLongs keysByPosition;

  /** By row, its position plus 1; 0 if it has no key. */
  private final PagedLongs positionsByRow;

  /** Level 0 has a bit per position, and each further level a bit per non-zero word of the last. */
  private final PagedLongs bitmaps;

  private final long[] levelOffsets = new long[Long.SIZE / WORD_SHIFT + 1];
  private int levelCount;
  private long positionCount;
  private long cursor;
  private long keysBeforeCursor;

  /** A row of {@code keys} is a key, and then a word that is negative if the row has no key. */
  LargeRankedFrame(WindowStorage storage, SpillableRowBuffer keys) {
    super(storage);
    this.storage = storage;
    this.keys = keys;
    this.reader = storage.openReader(keys);
    this.keysByPosition = storage.createArray();
    this.positionsByRow = storage.createArray();
    this.bitmaps = storage.createArray();
  }

  /** Forgets the index, after the storage was cleared. */
  void reset() {
    levelCount = 0;
    start = 0;
    end = 0;
    keyCount = 0;
    cursor = 0;
    keysBeforeCursor = 0;
  }

  /**
   * Moves to a frame that overlaps no other, which takes one sort and no index. Excludes {@link
   * #moveTo}.
   */
  void sortFrame(long frameStart, long frameEnd) {
    sortKeys(frameStart, frameEnd, _ -> {});
    keyCount = positionCount;
  }

  private void sortKeys(long startRow, long endRow, BatchSink sink) {
    Scratch scratch = storage.getScratch();
    positionCount = 0;
    try (ExternalSorter byKey = storage.openSorter(PAIR_LAYOUT)) {
      for (long row = startRow; row < endRow; storage.getTask().safePoint()) {
        long mark = scratch.mark();
        Vector[] pairs = {
          Vector.allocate(DataType.BIGINT, Batch.MAX_ROWS, scratch),
          Vector.allocate(DataType.BIGINT, Batch.MAX_ROWS, scratch)
        };
        int count = 0;
        for (long blockEnd = Math.min(endRow, row + Batch.MAX_ROWS); row < blockEnd; row++) {
          long entry = reader.getRow(row);
          LongArrays.set(pairs[0].values(), count, getLong(entry));
          LongArrays.set(pairs[1].values(), count, row);
          count += getLong(entry + Long.BYTES) >= 0 ? 1 : 0;
        }
        byKey.add(new Batch(pairs, count));
        scratch.release(mark);
      }
      byKey.emit(
          sorted -> {
            sink.push(sorted);
            for (int index = 0; index < sorted.rowCount(); index++) {
              keysByPosition.set(positionCount++, sorted.column(0).getLong(index));
            }
          });
    }
  }

  private void buildIndex() {
    try (ExternalSorter byRow = storage.openSorter(PAIR_LAYOUT)) {
      sortKeys(
          0,
          keys.getRowCount(),
          sorted ->
              byRow.add(
                  sorted.withColumns(
                      sorted.column(1),
                      ArgumentBuffer.numberRows(sorted, positionCount + 1, storage.getScratch()))));
      byRow.emit(
          sorted -> {
            for (int index = 0; index < sorted.rowCount(); index++) {
              positionsByRow.set(sorted.column(0).getLong(index), sorted.column(1).getLong(index));
            }
          });
    }
    // Allocates the pages of any last rows that have no key.
    positionsByRow.set(keys.getRowCount(), 0);
    positionsByRow.makeReadOnly();
    keysByPosition.makeReadOnly();
    long wordCount = positionCount;
    do {
      wordCount = (wordCount >>> WORD_SHIFT) + 1;
      levelOffsets[levelCount + 1] = levelOffsets[levelCount] + wordCount;
      levelCount++;
    } while (wordCount > 1);
  }

  @Override
  void addRow(long row, boolean isAtEnd) {
    flipRow(row, 1);
  }

  @Override
  void removeRow(long row, boolean isAtEnd) {
    flipRow(row, -1);
  }

  @Override
  void clear() {
    if (levelCount == 0) {
      buildIndex();
    }
    for (long row = start; row < end; row++) {
      flipRow(row, -1);
      storage.passSafePointAt(row);
    }
  }

  private void flipRow(long row, int change) {
    long position = positionsByRow.get(row) - 1;
    if (position < 0) {
      return;
    }
    keyCount += change;
    keysBeforeCursor += change & ((position - cursor) >> 63);
    for (int level = 0; level < levelCount; level++, position >>>= WORD_SHIFT) {
      long index = levelOffsets[level] + (position >>> WORD_SHIFT);
      long word = bitmaps.get(index);
      bitmaps.set(index, word ^ (1L << position));
      if ((word & ~(1L << position)) != 0) {
        return;
      }
    }
  }

  @Override
  long selectKey(long rank) {
    if (levelCount == 0) {
      return keysByPosition.get(rank);
    }
    for (; keysBeforeCursor > rank; keysBeforeCursor--) {
      cursor = findPrevious(0, cursor - 1);
      storage.passSafePointAt(keysBeforeCursor - rank);
    }
    for (cursor = findNext(0, cursor); keysBeforeCursor < rank; keysBeforeCursor++) {
      cursor = findNext(0, cursor + 1);
      storage.passSafePointAt(rank - keysBeforeCursor);
    }
    return keysByPosition.get(cursor);
  }

  /** Returns the first set bit from {@code bit} on, which must exist. */
  private long findNext(int level, long bit) {
    long wordIndex = bit >>> WORD_SHIFT;
    long word = bitmaps.get(levelOffsets[level] + wordIndex) & (-1L << bit);
    if (word == 0) {
      wordIndex = findNext(level + 1, wordIndex + 1);
      word = bitmaps.get(levelOffsets[level] + wordIndex);
    }
    return (wordIndex << WORD_SHIFT) + Long.numberOfTrailingZeros(word);
  }

  /** Returns the last set bit up to {@code bit}, which must exist. */
  private long findPrevious(int level, long bit) {
    long wordIndex = bit >>> WORD_SHIFT;
    long word = bitmaps.get(levelOffsets[level] + wordIndex) & (-1L >>> ~bit);
    if (word == 0) {
      wordIndex = findPrevious(level + 1, wordIndex - 1);
      word = bitmaps.get(levelOffsets[level] + wordIndex);
    }
    return (wordIndex << WORD_SHIFT) + Long.SIZE - 1 - Long.numberOfLeadingZeros(word);
  }
}
