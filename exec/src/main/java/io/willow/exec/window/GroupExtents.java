package io.willow.exec.window;

import io.willow.columnar.Validity;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.Scratch;
import java.util.function.LongUnaryOperator;

/**
 * Converts the bitmaps of a {@link GroupDetector} to each row's group extent: either at once, which
 * gives only the starts, or by recording them and replaying them with the ends.
 */
final class GroupExtents {
  private final Scratch scratch;
  private final IndexBuffer recordedEnds;
  private final LongUnaryOperator endReader;
  private long rowCount;
  private long recordedEndCount;
  private long lastRecordedEnd;
  private long maxGroupRows;
  private long groupStart;
  private long groupIndex;

  GroupExtents(WindowStorage storage) {
    this.scratch = storage.getScratch();
    this.recordedEnds = new IndexBuffer(storage);
    this.endReader = recordedEnds.openReader();
  }

  /** Returns the array of each row's group start. */
  long computeStarts(long bitmap, long firstRowIndex, int count) {
    long starts = LongArrays.allocate(count, scratch);
    long start = groupStart;
    for (int row = 0; row < count; row++) {
      long startMask = -(long) Validity.getBit(bitmap, row);
      start = (start & ~startMask) | ((firstRowIndex + row) & startMask);
      LongArrays.set(starts, row, start);
    }
    groupStart = start;
    return starts;
  }

  /** Records the next rows, whose bits in {@code bitmap} are {@code [startBit, endBit)}. */
  void recordStarts(long bitmap, int startBit, int endBit) {
    long bitZeroRowIndex = rowCount - startBit;
    for (int wordStart = startBit & -Long.SIZE; wordStart < endBit; wordStart += Long.SIZE) {
      long word =
          LongArrays.get(bitmap, wordStart / Long.SIZE) & Validity.getWordMask(endBit - wordStart);
      word &= -1L << Math.max(0, startBit - wordStart);
      for (; word != 0; word &= word - 1) {
        recordEnd(bitZeroRowIndex + wordStart + Long.numberOfTrailingZeros(word));
      }
    }
    rowCount += endBit - startBit;
  }

  /** Returns the start of the last recorded group, which later rows may continue. */
  long getLastGroupStart() {
    return lastRecordedEnd;
  }

  /** Returns the size of the largest recorded group. */
  long getMaxGroupRows() {
    return Math.max(maxGroupRows, rowCount - lastRecordedEnd);
  }

  /** Writes the extents of the next rows. The last group ends after the last recorded row. */
  void replayExtents(long firstRowIndex, int count, long starts, long ends) {
    long start = groupStart;
    long end = readEnd();
    for (int row = 0; row < count; row++) {
      if (firstRowIndex + row == end) {
        start = end;
        groupIndex++;
        end = readEnd();
      }
      LongArrays.set(starts, row, start);
      LongArrays.set(ends, row, end);
    }
    groupStart = start;
  }

  /** Restarts at row 0. The storage empties the buffer. */
  void reset() {
    rowCount = 0;
    recordedEndCount = 0;
    lastRecordedEnd = 0;
    maxGroupRows = 0;
    groupStart = 0;
    groupIndex = 0;
  }

  private void recordEnd(long end) {
    if (end > 0) {
      recordedEnds.append(end);
      recordedEndCount++;
      maxGroupRows = Math.max(maxGroupRows, end - lastRecordedEnd);
      lastRecordedEnd = end;
    }
  }

  private long readEnd() {
    return groupIndex < recordedEndCount ? endReader.applyAsLong(groupIndex) : rowCount;
  }
}
