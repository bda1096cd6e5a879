package io.willow.format.table;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.format.HivePartitions;
import io.willow.format.TypeMerger;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Forms a table's schema from those of its files, matching columns by name. */
final class SchemaMerger {
  private record Column(String name, DataType type, String origin) {}

  private final Map<String, Column> columns = new LinkedHashMap<>();
  private final Set<String> keysInFile = new HashSet<>();
  private String location = "";

  void startFile(String fileLocation) {
    location = fileLocation;
    keysInFile.clear();
  }

  /** Adds a column of the current file. */
  void addColumn(String name, DataType type) {
    String key = HivePartitions.toKey(name);
    if (!keysInFile.add(key)) {
      throw new WillowException(
          ErrorCode.SCHEMA_MISMATCH,
          "%s has two columns named %s; names are case-insensitive".formatted(location, name));
    }
    Column column = columns.get(key);
    if (column == null) {
      columns.put(key, new Column(name, type, location));
    } else if (!type.equals(TypeMerger.UNKNOWN) && !type.equals(column.type)) {
      DataType merged = TypeMerger.mergeTypes(column.type, type);
      if (merged == null) {
        throw new WillowException(
            ErrorCode.SCHEMA_MISMATCH,
            "Column %s is %s in %s, but %s in %s"
                .formatted(name, column.type, column.origin, type, location));
      }
      columns.put(key, new Column(column.name, merged, location));
    }
  }

  /** Adds a partition column, which keeps its stored type if the files have it too. */
  void addPartitionColumn(String key, DataType inferredType) {
    columns.putIfAbsent(key, new Column(key, inferredType, location));
  }

  Schema getSchema() {
    return new Schema(
        columns.values().stream()
            .map(c -> new Field(c.name, TypeMerger.resolveUnknown(c.type)))
            .toList());
  }
}
