package io.willow.sql;

import io.willow.columnar.Schema;
import java.util.List;

/** What the planner knows about a name. */
public sealed interface CatalogEntry {
  /** {@code rowCount} may be an estimate. {@code sizeBytes} is the size of the files. */
  record Table(Schema schema, List<String> partitionColumns, long rowCount, long sizeBytes)
      implements CatalogEntry {}

  record View(String query) implements CatalogEntry {}
}
