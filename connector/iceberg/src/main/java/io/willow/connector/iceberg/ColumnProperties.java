package io.willow.connector.iceberg;

import io.willow.spi.TableSpec;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.types.Types;

/**
 * Ties the properties of {@link TableSpec#formatColumnProperty} to field ids. Their keys have the
 * column's name, which another engine may change or reuse.
 */
final class ColumnProperties {
  private static final String PREFIX = TableSpec.COLUMN_PROPERTY_PREFIX;
  private static final String FIELD_ID = "field-id";
  private static final String REQUIRED = "required";

  private ColumnProperties() {}

  /** Returns {@code stored} with the names of {@code schema}, and without field ids. */
  static Map<String, String> resolveNames(Schema schema, Map<String, String> stored) {
    Map<String, String> resolved = new TreeMap<>();
    stored.forEach(
        (key, value) -> {
          if (!isColumnKey(key)
              || !(stored.get(formatIdKey(key)) instanceof String id && id.matches("\\d{1,9}"))) {
            resolved.put(key, value);
          } else if (!key.equals(formatIdKey(key))
              && schema.findColumnName(Integer.parseInt(id)) instanceof String column) {
            resolved.put(
                TableSpec.formatColumnProperty(column, key.substring(key.lastIndexOf('.') + 1)),
                value);
          }
        });
    return resolved;
  }

  /** Gives a created or replaced table only the column properties that {@code spec} declares. */
  static void declareColumns(Transaction transaction, TableSpec spec) {
    Map<String, String> properties = new TreeMap<>(transaction.table().properties());
    properties
        .keySet()
        .removeIf(
            key ->
                (isColumnKey(key) || key.equals(TableSpec.CLUSTERED_BY))
                    && !spec.properties().containsKey(key));
    storeProperties(transaction, removePadding(properties));
  }

  /** Turns CHAR into VARCHAR, since other engines neither pad nor trim an Iceberg string. */
  static Map<String, String> removePadding(Map<String, String> properties) {
    Map<String, String> unpadded = new TreeMap<>(properties);
    unpadded.replaceAll(
        (key, value) ->
            isColumnKey(key) && key.endsWith(".type")
                ? value.replaceFirst("^char", "varchar")
                : value);
    return unpadded;
  }

  /** Returns the columns of {@code spec}, of which those with NOT NULL are required. */
  static Schema createSchema(TableSpec spec) {
    return new Schema(
        IcebergTypes.toIcebergSchema(spec.schema()).columns().stream()
            .map(
                column ->
                    spec.properties()
                            .containsKey(TableSpec.formatColumnProperty(column.name(), REQUIRED))
                        ? column.asRequired()
                        : column)
            .toList());
  }

  /** {@code previous} is the schema before the transaction's column changes. */
  static void changeProperties(
      Transaction transaction, Schema previous, Map<String, String> updates, Set<String> removals) {
    Table table = transaction.table();
    Map<String, String> properties = resolveNames(previous, table.properties());
    properties.keySet().removeAll(removals);
    properties.putAll(updates);
    for (String key : removals) {
      if (isColumnKey(key)
          && key.endsWith("." + REQUIRED)
          && !updates.containsKey(key)
          && table.schema().caseInsensitiveFindField(getColumn(key))
              instanceof Types.NestedField field
          && field.isRequired()) {
        transaction.updateSchema().caseSensitive(false).makeColumnOptional(getColumn(key)).commit();
      }
    }
    storeProperties(transaction, properties);
  }

  private static void storeProperties(Transaction transaction, Map<String, String> resolved) {
    Table table = transaction.table();
    Map<String, String> stored = new TreeMap<>(resolved);
    for (String key : resolved.keySet()) {
      if (isColumnKey(key)
          && table.schema().caseInsensitiveFindField(getColumn(key))
              instanceof Types.NestedField field) {
        stored.put(formatIdKey(key), Integer.toString(field.fieldId()));
      }
    }
    if (!stored.equals(table.properties())) {
      UpdateProperties update = transaction.updateProperties();
      table.properties().keySet().stream()
          .filter(key -> !stored.containsKey(key))
          .forEach(update::remove);
      stored.entrySet().removeAll(table.properties().entrySet());
      stored.forEach(update::set);
      update.commit();
    }
  }

  private static boolean isColumnKey(String key) {
    return key.startsWith(PREFIX) && key.lastIndexOf('.') > PREFIX.length();
  }

  private static String getColumn(String key) {
    return key.substring(PREFIX.length(), key.lastIndexOf('.'));
  }

  private static String formatIdKey(String key) {
    return TableSpec.formatColumnProperty(getColumn(key), FIELD_ID);
  }
}
