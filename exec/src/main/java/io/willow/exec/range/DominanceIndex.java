package io.willow.exec.range;

import static io.willow.memory.NativeMemory.getByte;

import io.willow.columnar.Batch;
import io.willow.columnar.Selection;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.PagedLongs;
import io.willow.memory.TaskContext;
import java.util.Arrays;

/**
 * Finds, for each of a sorted batch of {@linkplain RangeInput coordinates}, the entries with the
 * same hash whose two values are no greater.
 *
 * <p>Entries are sorted, so the hash and the first value select a range of them. A tree has the
 * least second value of every 16, 256, ... entries, and a query enters only the nodes that hold a
 * match or an end of its range. All queries of a batch descend together, so each page is read at
 * most once per batch, and matches are reported in entry order.
 */
final class DominanceIndex implements AutoCloseable {
  private static final int FAN_OUT_BITS = 4;
  private static final int SAFE_POINT_ENTRIES = 4096;

  /** Receives an entry, and the int32 indexes of the queries that it matches. */
  interface MatchSink {
    void addMatches(long entry, long queries, int count);
  }

  private final TaskContext task;

  /** The hash and the first value of each entry. */
  private final PagedLongs sortKeys;

  /** The levels of the tree, from the entries' second values up to the root. */
  private final PagedLongs minimums;

  private final long[] levelOffsets = new long[Long.SIZE / FAN_OUT_BITS + 1];
  private int rootLevel;
  private long entryCount;

  /** The range of the last query, and the hash that it had. */
  private long rangeStart;

  private long rangeEnd;
  private long rangeHash;

  DominanceIndex(TaskContext task) {
    this.task = task;
    this.sortKeys = new PagedLongs(task, "range join keys");
    this.minimums = new PagedLongs(task, "range join tree");
  }

  /** Appends the coordinates in the last columns of {@code rows}, which has no selection. */
  void addEntries(Batch rows) {
    int first = rows.columnCount() - RangeInput.COORDINATE_COUNT;
    for (int row = 0; row < rows.rowCount(); row++, entryCount++) {
      sortKeys.set(2 * entryCount, rows.column(first).getLong(row));
      sortKeys.set(2 * entryCount + 1, rows.column(first + 1).getLong(row));
      minimums.set(entryCount, rows.column(first + 2).getLong(row));
    }
  }

  void buildTree() {
    for (long count = entryCount; count > 1; count = Math.ceilDiv(count, 1 << FAN_OUT_BITS)) {
      long children = levelOffsets[rootLevel];
      levelOffsets[++rootLevel] = children + count;
      for (long start = 0; start < count; start += 1 << FAN_OUT_BITS) {
        long minimum = Long.MAX_VALUE;
        for (long child = start; child < Math.min(count, start + (1 << FAN_OUT_BITS)); child++) {
          minimum = Math.min(minimum, minimums.get(children + child));
        }
        minimums.set(children + count + (start >>> FAN_OUT_BITS), minimum);
        if (start % SAFE_POINT_ENTRIES == 0) {
          task.safePoint();
        }
      }
    }
    sortKeys.makeReadOnly();
    minimums.makeReadOnly();
  }

  /**
   * Reports the matches of the coordinates in the last columns of {@code rows}. They are flat, and
   * ascend across calls.
   *
   * @param doneFlags a byte per query, which {@code sink} may set to 1 to get no further matches
   */
  void findMatches(Batch rows, long doneFlags, MatchSink sink) {
    int first = rows.columnCount() - RangeInput.COORDINATE_COUNT;
    Search search = new Search(rows.rowCount(), rows.column(first + 2).values(), doneFlags, sink);
    long queries = task.scratch().allocate(4L * rows.rowCount());
    int count = 0;
    for (int row = 0; row < rows.rowCount(); row++) {
      advanceRange(rows.column(first).getLong(row), rows.column(first + 1).getLong(row));
      LongArrays.set(search.starts, row, rangeStart);
      LongArrays.set(search.ends, row, rangeEnd);
      Selection.set(queries, count, row);
      count += rangeStart < rangeEnd ? 1 : 0;
    }
    if (count > 0) {
      search.visitNodes(rootLevel, 0, 1, queries, count);
    }
  }

  private void advanceRange(long hash, long firstValue) {
    if (hash != rangeHash || rangeStart == rangeEnd) {
      while (rangeEnd < entryCount && sortKeys.get(2 * rangeEnd) < hash) {
        advanceEnd();
      }
      rangeStart = rangeEnd;
      rangeHash = hash;
    }
    while (rangeEnd < entryCount
        && sortKeys.get(2 * rangeEnd) == hash
        && sortKeys.get(2 * rangeEnd + 1) <= firstValue) {
      advanceEnd();
    }
  }

  private void advanceEnd() {
    if (++rangeEnd % SAFE_POINT_ENTRIES == 0) {
      task.safePoint();
    }
  }

  @Override
  public void close() {
    sortKeys.close();
    minimums.close();
  }

  private final class Search {
    private final long starts;
    private final long ends;
    private final long limits;
    private final long doneFlags;
    private final MatchSink sink;

    /** By level, the queries that entered the current node. */
    private final long[] selections = new long[rootLevel + 1];

    Search(int queryCount, long limits, long doneFlags, MatchSink sink) {
      this.starts = LongArrays.allocate(queryCount, task.scratch());
      this.ends = LongArrays.allocate(queryCount, task.scratch());
      this.limits = limits;
      this.doneFlags = doneFlags;
      this.sink = sink;
      Arrays.setAll(selections, _ -> task.scratch().allocate(4L * queryCount));
    }

    /** Ranges ascend, so the queries that overlap a node are adjacent in {@code queries}. */
    void visitNodes(int level, long firstNode, long endNode, long queries, int count) {
      int shift = FAN_OUT_BITS * level;
      long maxLimit = findMaxLimit(queries, count);
      long lastNode =
          Math.min(
              endNode - 1, (LongArrays.get(ends, Selection.get(queries, count - 1)) - 1) >>> shift);
      int from = 0;
      int to = 0;
      for (long node =
              Math.max(firstNode, LongArrays.get(starts, Selection.get(queries, 0)) >>> shift);
          node <= lastNode;
          node++) {
        long minimum = minimums.get(levelOffsets[level] + node);
        if (minimum > maxLimit) {
          continue;
        }
        from = skipUpTo(ends, node << shift, queries, from, count);
        to = skipUpTo(starts, ((node + 1) << shift) - 1, queries, to, count);
        int selectedCount = selectQueries(queries, from, to, minimum, selections[level]);
        if (selectedCount > 0 && level == 0) {
          sink.addMatches(node, selections[0], selectedCount);
        } else if (selectedCount > 0) {
          visitNodes(
              level - 1,
              node << FAN_OUT_BITS,
              (node + 1) << FAN_OUT_BITS,
              selections[level],
              selectedCount);
        }
      }
    }

    private long findMaxLimit(long queries, int count) {
      long maxLimit = Long.MIN_VALUE;
      for (int index = 0; index < count; index++) {
        maxLimit = Math.max(maxLimit, LongArrays.get(limits, Selection.get(queries, index)));
      }
      return maxLimit;
    }

    private static int skipUpTo(long bounds, long entry, long queries, int start, int count) {
      int index = start;
      while (index < count && LongArrays.get(bounds, Selection.get(queries, index)) <= entry) {
        index++;
      }
      return index;
    }

    private int selectQueries(long queries, int from, int to, long minimum, long selection) {
      int selectedCount = 0;
      for (int index = from; index < to; index++) {
        int query = Selection.get(queries, index);
        Selection.set(selection, selectedCount, query);
        selectedCount +=
            (LongArrays.get(limits, query) >= minimum ? 1 : 0) & ~getByte(doneFlags + query);
      }
      return selectedCount;
    }
  }
}
