package io.willow.coordinator.state;

import io.willow.columnar.Schema;
import java.util.List;
import java.util.Map;

/** What a catalog name stands for, apart from a stored table's blocks. */
public sealed interface TableDefinition {
  Schema schema();

  /** Parquet files in the workers' replicated store. */
  record Stored(Schema schema, List<String> partitionColumns) implements TableDefinition {}

  /**
   * Files outside the cluster. Each job lists them again; the other values are from attach time.
   */
  record Attached(
      Schema schema,
      List<String> partitionColumns,
      String path,
      Map<String, String> options,
      long rowCount,
      long sizeBytes,
      int fileCount)
      implements TableDefinition {}

  record View(Schema schema, String sql, List<String> referencedTables)
      implements TableDefinition {}
}
