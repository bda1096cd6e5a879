package io.willow.coordinator.state;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.plan.file.FieldMapping;
import io.willow.spi.TableRecord;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets table versions share their equal schemas, and estimates the heap of the catalog's tables and
 * their retained versions. No command's effect depends on the estimate.
 */
final class DefinitionPool {
  /** A version with one page of files, and its entries in the catalog's maps. */
  private static final int VERSION_BYTES = 480;

  /** The entry in the {@link TableLocations} of a table outside the cluster. */
  private static final int LOCATION_BYTES = 1_024;

  private static final int STRING_BYTES = 48;

  private final InstancePool<Schema> schemas =
      new InstancePool<>(schema -> 56 + estimateFieldBytes(schema.fields()));
  private long tableBytes;

  /** Returns an equal definition for a new version. */
  TableDefinition retainDefinition(TableDefinition definition) {
    tableBytes += VERSION_BYTES;
    Schema schema = schemas.retainValue(definition.schema());
    return switch (definition) {
      case TableDefinition _ when isSameInstance(schema, definition.schema()) -> definition;
      case TableDefinition.Managed table ->
          new TableDefinition.Managed(
              schema, table.partitionColumns(), table.fields(), table.properties());
      case TableDefinition.View view ->
          new TableDefinition.View(
              schema, view.sql(), view.referencedTables(), view.semanticsVersion(), view.owner());
      case TableDefinition.External(TableRecord record) ->
          new TableDefinition.External(
              new TableRecord(
                  record.connector(),
                  schema,
                  record.partitionColumns(),
                  record.properties(),
                  record.rowCount(),
                  record.sizeBytes(),
                  record.fileCount()));
      case TableDefinition.Attached table ->
          new TableDefinition.Attached(
              schema,
              table.partitionColumns(),
              table.path(),
              table.options(),
              table.rowCount(),
              table.sizeBytes(),
              table.fileCount());
    };
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isSameInstance(Schema first, Schema second) {
    return first == second;
  }

  void releaseDefinition(TableDefinition definition) {
    tableBytes -= VERSION_BYTES;
    schemas.releaseValue(definition.schema());
  }

  /** Call when a version becomes its table's current one, and with -1 when it is replaced. */
  void countTable(TableVersion current, int sign) {
    tableBytes += sign * estimateTableBytes(current.name(), current.definition());
  }

  long getSizeBytes() {
    return tableBytes + schemas.getSizeBytes();
  }

  /** Returns the growth of the estimate if {@code definition} replaces {@code previous}. */
  long estimateAddedBytes(
      String name, @Nullable TableVersion previous, TableDefinition definition) {
    return schemas.estimateAddedBytes(definition.schema())
        + estimateTableBytes(name, definition)
        + (previous == null ? VERSION_BYTES : -estimateTableBytes(name, previous.definition()));
  }

  private static long estimateTableBytes(String name, TableDefinition definition) {
    long ownBytes =
        switch (definition) {
          case TableDefinition.Managed table ->
              estimateTextBytes(table.partitionColumns())
                  + estimateMappingBytes(table.fields())
                  + estimatePropertyBytes(table.properties());
          case TableDefinition.View view ->
              view.sql().length() + estimateTextBytes(view.referencedTables());
          case TableDefinition.External(TableRecord record) ->
              LOCATION_BYTES
                  + estimateTextBytes(record.partitionColumns())
                  + estimatePropertyBytes(record.properties());
          case TableDefinition.Attached table ->
              LOCATION_BYTES + estimatePropertyBytes(table.options());
        };
    return 704 + name.length() + ownBytes;
  }

  private static long estimateFieldBytes(List<Field> fields) {
    long bytes = 0;
    for (Field field : fields) {
      bytes += 60 + STRING_BYTES + field.name().length();
      bytes += estimateFieldBytes(field.type().children());
    }
    return bytes;
  }

  private static long estimateMappingBytes(List<FieldMapping> mappings) {
    long bytes = 0;
    for (FieldMapping mapping : mappings) {
      bytes += 176 + estimateTextBytes(mapping.names()) + estimateMappingBytes(mapping.children());
    }
    return bytes;
  }

  private static long estimatePropertyBytes(Map<String, String> properties) {
    return 48L * properties.size()
        + estimateTextBytes(properties.keySet())
        + estimateTextBytes(properties.values());
  }

  private static long estimateTextBytes(Collection<String> texts) {
    long bytes = 0;
    for (String text : texts) {
      bytes += STRING_BYTES + text.length();
    }
    return bytes;
  }
}
