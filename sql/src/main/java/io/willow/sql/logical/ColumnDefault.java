package io.willow.sql.logical;

import io.willow.spi.TableSpec;
import io.willow.sql.syntax.ColumnRules;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The DEFAULT that a table inherits for a value of its query.
 *
 * @param current the SQL text that inserts use
 * @param initial the SQL text of the value in records that lack the column
 * @param fields those of the fields of a struct, or of the structs in an array; may be empty
 */
public record ColumnDefault(@Nullable String current, String initial, List<ColumnDefault> fields) {
  public static final ColumnDefault NONE = ofFields(List.of());

  static ColumnDefault ofFields(List<ColumnDefault> fields) {
    return new ColumnDefault(null, "NULL", fields);
  }

  public static ColumnDefault readProperties(Map<String, String> properties, String column) {
    return properties.isEmpty()
        ? NONE
        : new ColumnDefault(
            properties.get(ColumnRules.Key.DEFAULT.formatProperty(column)),
            TableSpec.getInitialDefault(properties, column),
            List.of());
  }

  public void writeProperties(Map<String, String> properties, String column) {
    if (current != null) {
      properties.put(ColumnRules.Key.DEFAULT.formatProperty(column), current);
    }
    if (!initial.equals(current == null ? "NULL" : current)) {
      properties.put(ColumnRules.Key.INITIAL_DEFAULT.formatProperty(column), initial);
    }
  }
}
