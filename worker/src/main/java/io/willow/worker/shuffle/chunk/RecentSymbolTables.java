package io.willow.worker.shuffle.chunk;

import io.willow.memory.Scratch;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The symbol tables that a worker used last. Building one takes as long as encoding 3 MB, and many
 * stages shuffle the same kinds of string. Any table encodes any string, so an unfit one costs only
 * bytes. Thread-safe.
 */
final class RecentSymbolTables {
  /** Strings are of a table's kind if their length and ratio are within this factor of its own. */
  private static final double MAX_DEVIATION = 1.2;

  /** {@code meanLength} and {@code ratio} describe the sample that the table was built from. */
  private record Entry(SymbolTable table, double meanLength, double ratio) {}

  private final int maxCount;

  /** The most recently used one is first. Guarded by this. */
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  RecentSymbolTables(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Returns a table that compresses {@code sample} about as well as a new one would. */
  SymbolTable findOrBuildTable(SymbolTableBuilder sample, Scratch scratch) {
    for (Entry entry : listEntries()) {
      if (isSimilar(sample.getMeanLength(), entry.meanLength)
          && isSimilar(sample.measureRatio(entry.table, scratch), entry.ratio)) {
        moveToFront(entry);
        return entry.table;
      }
    }
    SymbolTable table = sample.buildTable(scratch);
    moveToFront(new Entry(table, sample.getMeanLength(), sample.measureRatio(table, scratch)));
    return table;
  }

  private static boolean isSimilar(double left, double right) {
    return Math.max(left, right) <= MAX_DEVIATION * Math.min(left, right);
  }

  private synchronized List<Entry> listEntries() {
    return List.copyOf(entries);
  }

  private synchronized void moveToFront(Entry entry) {
    entries.remove(entry);
    entries.addFirst(entry);
    if (entries.size() > maxCount) {
      entries.removeLast();
    }
  }
}
