package io.willow.exec.window;

import io.willow.columnar.row.LongArrays;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.function.LongUnaryOperator;

/**
 * Converts the flags of a {@link GroupDetector} to each row's group extent: either at once, which
 * gives only the starts, or by recording them and replaying them when the ends are known.
 */
final class GroupExtents {
  private final Scratch scratch;
  private final IndexSpool recordedEnds;
  private final LongUnaryOperator endReader;
  private long groupStart;
  private long groupEnd;
  private long replayedGroupCount;
  private long lastRecordedEnd;
  private long maxGroupRows;

  GroupExtents(WindowStorage storage) {
    this.scratch = storage.getScratch();
    this.recordedEnds = new IndexSpool(storage);
    this.endReader = recordedEnds.openReader();
  }

  /** Returns the array of each row's group start. */
  long computeStarts(long flags, long firstRowIndex, int count) {
    long starts = LongArrays.allocate(count, scratch);
    long start = groupStart;
    for (int row = 0; row < count; row++) {
      long startMask = -NativeMemory.getByte(flags + row);
      start = (start & ~startMask) | ((firstRowIndex + row) & startMask);
      LongArrays.set(starts, row, start);
    }
    groupStart = start;
    return starts;
  }

  void recordStarts(long flags, long firstRowIndex, int count) {
    if (firstRowIndex == 0) {
      lastRecordedEnd = 0;
      maxGroupRows = 0;
    }
    for (int row = firstRowIndex == 0 ? 1 : 0; row < count; row++) {
      if (NativeMemory.getByte(flags + row) != 0) {
        recordEnd(firstRowIndex + row);
      }
    }
  }

  private void recordEnd(long end) {
    recordedEnds.append(end);
    maxGroupRows = Math.max(maxGroupRows, end - lastRecordedEnd);
    lastRecordedEnd = end;
  }

  /** Returns the size of the largest recorded group. */
  long getMaxGroupRows() {
    return maxGroupRows;
  }

  /** Ends the last group at {@code rowCount}, and prepares to replay from row 0. */
  void finishRecording(long rowCount) {
    recordEnd(rowCount);
    groupEnd = 0;
    replayedGroupCount = 0;
  }

  void replayExtents(long firstRowIndex, int count, long starts, long ends) {
    for (int row = 0; row < count; row++) {
      if (firstRowIndex + row == groupEnd) {
        groupStart = groupEnd;
        groupEnd = endReader.applyAsLong(replayedGroupCount++);
      }
      LongArrays.set(starts, row, groupStart);
      LongArrays.set(ends, row, groupEnd);
    }
  }
}
