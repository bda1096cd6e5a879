package io.willow.exec.join;

import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gathers the columns of a join table's rows, as dictionary vectors where it can. */
final class TableColumns implements AutoCloseable {
  /** Bounds the memory of dictionaries for tables with very many string columns. */
  private static final int MAX_DICTIONARY_COUNT = 16;

  private final RowLayout layout;
  private final BitSet nullableColumns;
  private final Reservation reservation;
  private final @Nullable ColumnDictionary[] dictionaries;

  /** {@code nullableColumns} has every column that holds a NULL when it is gathered. */
  TableColumns(RowLayout layout, BitSet nullableColumns, Reservation reservation) {
    this.nullableColumns = nullableColumns;
    this.layout = layout;
    this.reservation = reservation;
    this.dictionaries = new ColumnDictionary[layout.getColumnCount()];
  }

  /** Returns a layout whose header is the id of the next row and a code per string column. */
  static RowLayout createLayout(List<DataType> types) {
    return new RowLayout(types, Integer.BYTES + listEncodableColumns(types).length);
  }

  private static int[] listEncodableColumns(List<DataType> types) {
    return IntStream.range(0, types.size())
        .filter(column -> types.get(column).physicalType() == PhysicalType.VIEW)
        .limit(MAX_DICTIONARY_COUNT)
        .toArray();
  }

  /** Creates the dictionaries for which memory is granted. All rows must then be encoded. */
  void createDictionaries() {
    int codeOffset = Integer.BYTES;
    for (int column : listEncodableColumns(layout.getTypes())) {
      Page page = reservation.tryAllocate(ColumnDictionary.PAGE_BYTES);
      if (page != null) {
        dictionaries[column] = new ColumnDictionary(layout, column, codeOffset++, page);
      }
    }
  }

  void encodeRows(long rows, int count, Scratch scratch) {
    for (int column = 0; column < dictionaries.length; column++) {
      ColumnDictionary dictionary = dictionaries[column];
      if (dictionary != null && !dictionary.tryEncode(rows, count, scratch)) {
        dropDictionary(column);
      }
    }
  }

  Vector gatherColumn(int column, long rows, int count, Scratch scratch) {
    ColumnDictionary dictionary = dictionaries[column];
    if (dictionary != null) {
      return dictionary.gather(rows, count, scratch);
    }
    return nullableColumns.get(column)
        ? RowGather.gatherColumn(layout, column, rows, count, scratch)
        : RowGather.gatherNonNullColumn(layout, column, rows, count, scratch);
  }

  /**
   * Returns the value of the first of {@code rows}, {@code count} times. A dictionary column keeps
   * its encoding, because later operators cache their results by dictionary.
   */
  Vector repeatValue(int column, long rows, int count, Scratch scratch) {
    Vector value = gatherColumn(column, rows, 1, scratch);
    if (!value.isDictionary()) {
      return value.repeatRow(0, scratch);
    }
    long indices = scratch.allocate(4L * count);
    Selection.fill(indices, count, value.valueIndex(0));
    return value.withIndices(indices);
  }

  /** Returns whether gathering {@code columns} reads string bytes. */
  boolean gathersStrings(int[] columns) {
    for (int column : columns) {
      if (layout.getPhysicalType(column) == PhysicalType.VIEW && dictionaries[column] == null) {
        return true;
      }
    }
    return false;
  }

  /** Returns the same columns without dictionaries. */
  TableColumns withoutDictionaries() {
    return new TableColumns(layout, nullableColumns, reservation);
  }

  private void dropDictionary(int column) {
    ColumnDictionary dictionary = dictionaries[column];
    if (dictionary != null) {
      reservation.free(dictionary.getPage());
      dictionaries[column] = null;
    }
  }

  /** Drops all dictionaries. Columns can still be gathered. */
  @Override
  public void close() {
    IntStream.range(0, dictionaries.length).forEach(this::dropDictionary);
  }
}
