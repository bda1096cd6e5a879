package io.willow.exec.aggregate;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.exec.RuntimeFilter;
import io.willow.plan.expression.AggregateCall;
import java.util.ArrayList;
import java.util.List;

/**
 * Drops the input rows of groups that a later join would discard, while that is most rows. Such a
 * group may lose only some of its rows, so its results must not be able to fail.
 */
final class GroupFilters {
  /** The number of batches to wait after one of which most rows have passed. */
  private static final int RETRY_INTERVAL = 32;

  private static final class Entry {
    private final RuntimeFilter filter;
    private final int[] inputColumns;
    private int skippedBatchCount;

    Entry(RuntimeFilter filter, List<Integer> keyColumns) {
      this.filter = filter;
      this.inputColumns = filter.columns().stream().mapToInt(keyColumns::get).toArray();
    }
  }

  private final List<Entry> entries = new ArrayList<>();

  /** A sum of narrow values would need over 4 billion rows in one group to overflow. */
  static boolean isInfallible(AggregateCall call) {
    return switch (call.function()) {
      case COUNT, COUNT_IF, COUNT_DISTINCT, MIN, MAX, BOOL_AND, BOOL_OR -> true;
      case SUM, AVG -> {
        DataType type = call.getValueTypes().getFirst();
        yield type.isFloatingPoint()
            || (type.isInteger() && type.physicalType() == PhysicalType.INT32)
            || (type.isDecimal() && call.type().precision() < DataType.MAX_DECIMAL_PRECISION);
      }
      default -> false;
    };
  }

  /** The columns of {@code filter} are indexes in {@code keyColumns}. */
  void addFilter(RuntimeFilter filter, List<Integer> keyColumns) {
    entries.add(new Entry(filter, keyColumns));
  }

  /** Narrows {@code batch}, possibly to no rows. The selection is in scratch. */
  Batch selectRows(Batch batch) {
    Batch rows = batch;
    for (Entry entry : entries) {
      if (rows.rowCount() > 0 && --entry.skippedBatchCount < 0) {
        Batch passed = entry.filter.selector().apply(rows.project(entry.inputColumns));
        entry.skippedBatchCount = 2 * passed.rowCount() > rows.rowCount() ? RETRY_INTERVAL : 0;
        rows = rows.withSelection(passed.selection(), passed.rowCount());
      }
    }
    return rows;
  }
}
