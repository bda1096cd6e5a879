package io.willow.format.text;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives the scanned columns that a record lacks their DEFAULT. */
final class MissingValues {
  private final Schema columns;
  private final int[] columnsWithDefault;

  /** Lacks the defaults that are no constants of a primitive type. */
  private final Map<Integer, @Nullable Object> valuesByColumn = new HashMap<>();

  MissingValues(FileOptions options, Schema columns) {
    this.columns = columns;
    columnsWithDefault =
        options
            .get(FileOptions.COLUMNS_WITH_DEFAULT)
            .orElse("")
            .lines()
            .mapToInt(columns::indexOf)
            .filter(index -> index >= 0)
            .toArray();
    for (int index : columnsWithDefault) {
      Field column = columns.field(index);
      options
          .get(FileOptions.DEFAULT_VALUE_PREFIX + HivePartitions.toKey(column.name()))
          .ifPresent(text -> valuesByColumn.put(index, HivePartitions.parseValue(column, text)));
    }
  }

  void fillRow(@Nullable Object[] row, BitSet presentColumns) {
    for (int index : columnsWithDefault) {
      if (!presentColumns.get(index)) {
        row[index] = valuesByColumn.get(index);
        if (row[index] == null) {
          throw FileOptions.newMissingDefaultError(columns.field(index).name());
        }
      }
    }
  }
}
