package io.willow.coordinator.state;

import io.willow.columnar.Schema;
import io.willow.columnar.Tag;
import io.willow.plan.file.FieldMapping;
import io.willow.spi.TableRecord;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a catalog name stands for, apart from a stored table's blocks. */
public sealed interface TableDefinition {
  Schema schema();

  /** Returns null for a managed table and a view. */
  default @Nullable TableRecord findRecord() {
    return null;
  }

  /**
   * Parquet files in the workers' replicated store.
   *
   * @param fields the columns' names in the files; empty while these are the names in {@code
   *     schema}
   */
  @Tag("Stored")
  record Managed(
      Schema schema,
      List<String> partitionColumns,
      List<FieldMapping> fields,
      Map<String, String> properties)
      implements TableDefinition {
    /** The property with the number of earlier versions that can be read and restored. */
    public static final String HISTORY_LENGTH = "willow.history.versions";

    public Managed(Schema schema, List<String> partitionColumns) {
      this(schema, partitionColumns, List.of(), Map.of());
    }

    int getHistoryLength() {
      return Integer.parseInt(properties.getOrDefault(HISTORY_LENGTH, "0"));
    }
  }

  /** A table of a connector. */
  record External(TableRecord record) implements TableDefinition {
    @Override
    public Schema schema() {
      return record.schema();
    }

    @Override
    public TableRecord findRecord() {
      return record;
    }
  }

  /** A directory table as format versions 1 to 3 stored it. */
  record Attached(
      Schema schema,
      List<String> partitionColumns,
      String path,
      Map<String, String> options,
      long rowCount,
      long sizeBytes,
      int fileCount)
      implements TableDefinition {
    @Override
    public TableRecord findRecord() {
      Map<String, String> properties = new TreeMap<>(options);
      properties.put(TableRecord.LOCATION, path);
      return new TableRecord(
          "hive", schema, partitionColumns, properties, rowCount, sizeBytes, fileCount);
    }
  }

  /** {@code semanticsVersion} is the {@link SemanticsVersion} of {@code sql}. */
  record View(
      Schema schema,
      String sql,
      List<String> referencedTables,
      int semanticsVersion,
      Identity owner)
      implements TableDefinition {}
}
