package io.willow.format.table;

import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.format.Format;
import io.willow.format.HivePartitions;
import io.willow.format.TypeMerger;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Forms a table's schema from those of its files, matching columns by name. A column only ever
 * widens. A file in which it has an incompatible type fails the scans that read it there.
 */
public final class SchemaMerger {
  private final Map<String, Field> columns = new LinkedHashMap<>();

  /** Merges the schemas of files in order, but those without column names last, by position. */
  public static Schema mergeSchemas(List<Schema> schemas, Format format) {
    SchemaMerger merger = new SchemaMerger();
    schemas.stream().filter(schema -> !format.lacksNames(schema)).forEach(merger::addSchema);
    Schema named = merger.getSchema();
    schemas.stream()
        .filter(format::lacksNames)
        .forEach(schema -> merger.addSchema(applyNames(schema, named)));
    return merger.getSchema();
  }

  /** Returns {@code schema} with the names that {@code named} has at the same positions. */
  public static Schema applyNames(Schema schema, Schema named) {
    return new Schema(
        IntStream.range(0, schema.size())
            .mapToObj(
                index ->
                    new Field(
                        (index < named.size() ? named : schema).field(index).name(),
                        schema.field(index).type()))
            .toList());
  }

  public void addSchema(Schema schema) {
    Set<String> keys = new HashSet<>();
    for (Field field : schema.fields()) {
      String key = HivePartitions.toKey(field.name());
      Field known = columns.getOrDefault(key, field);
      DataType type =
          keys.add(key)
              ? widenType(known.type(), field.type())
              : DataType.unreadable("two columns whose names differ only in case");
      columns.put(key, new Field(known.name(), type));
    }
  }

  private static DataType widenType(DataType known, DataType other) {
    return requireNonNullElse(TypeMerger.mergeTypes(known, other), known);
  }

  public Schema getSchema() {
    return new Schema(
        columns.values().stream()
            .map(column -> new Field(column.name(), TypeMerger.resolveUnknown(column.type())))
            .toList());
  }
}
