package io.willow.exec.window;

/** Something that rows enter and leave one at a time as a frame moves. */
abstract class MovingFrame {
  private final WindowStorage storage;

  /** The rows of the frame. A row is outside this range when it is added or has been removed. */
  long start;

  long end;

  MovingFrame(WindowStorage storage) {
    this.storage = storage;
  }

  /** {@code isAtEnd} tells the end of the frame from its start. */
  abstract void addRow(long row, boolean isAtEnd);

  abstract void removeRow(long row, boolean isAtEnd);

  /** Removes all rows. */
  abstract void clear();

  final void moveTo(long newStart, long newEnd) {
    if (newStart >= end || newEnd <= start) {
      clear();
      start = newStart;
      end = newStart;
    }
    while (start < newStart) {
      removeRow(start++, false);
      storage.passSafePointAt(start);
    }
    while (end > newEnd) {
      removeRow(--end, true);
    }
    for (; start > newStart; start--) {
      addRow(start - 1, false);
    }
    for (; end < newEnd; end++) {
      addRow(end, true);
      storage.passSafePointAt(end);
    }
  }
}
