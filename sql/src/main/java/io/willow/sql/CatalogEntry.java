package io.willow.sql;

import io.willow.columnar.DataType;
import io.willow.columnar.Schema;
import java.util.List;
import java.util.function.Supplier;

/** What the planner knows about a name. */
public sealed interface CatalogEntry {
  /**
   * {@code rowCount} may be an estimate. {@code sizeBytes} is the size of the files. If they are
   * columnar, a scan may name a struct field as {@code column.field}.
   */
  record Table(
      Schema schema,
      List<String> partitionColumns,
      long rowCount,
      long sizeBytes,
      boolean isColumnar)
      implements CatalogEntry {}

  /**
   * @param query gives the text in current SQL, or throws if the view has none
   * @param columnTypes those at the view's creation, or empty if they are unknown
   */
  record View(Supplier<String> query, List<DataType> columnTypes) implements CatalogEntry {
    public View(String query) {
      this(() -> query, List.of());
    }
  }
}
