package io.willow.sql.syntax;

import io.willow.spi.TableSpec;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a column definition declares besides a name and a type. It is stored in the table's
 * properties, so that connectors need not know it.
 *
 * @param defaultValue the SQL text after DEFAULT
 */
public record ColumnRules(
    @Nullable StringLength length,
    boolean isRequired,
    @Nullable String defaultValue,
    @Nullable String comment) {
  public static final String PROPERTY_PREFIX = TableSpec.COLUMN_PROPERTY_PREFIX;

  /** Outside Iceberg, the property {@code comment} is the CSV option that marks comment lines. */
  public static final String TABLE_COMMENT = "willow.comment";

  /** The length of a CHAR, which {@code isPadded}, or of a VARCHAR. */
  public record StringLength(int characterCount, boolean isPadded) {
    private static StringLength parseType(String type) {
      return new StringLength(
          Integer.parseInt(type.replaceAll("\\D", "")), type.startsWith("char"));
    }

    @Override
    public String toString() {
      return (isPadded ? "char(" : "varchar(") + characterCount + ")";
    }
  }

  /** The properties that a column may have. */
  public enum Key {
    TYPE,
    REQUIRED,
    DEFAULT,
    COMMENT,

    /** See {@link TableSpec#INITIAL_DEFAULT}. */
    INITIAL_DEFAULT,

    /** See {@link TableSpec#INITIAL_VALUE}. */
    INITIAL_VALUE;

    public String formatProperty(String column) {
      return TableSpec.formatColumnProperty(column, name().replace('_', '-'));
    }
  }

  public static ColumnRules readProperties(Map<String, String> properties, String column) {
    if (properties.isEmpty()) { // Saves formatting four keys for each column of each scan.
      return new ColumnRules(null, false, null, null);
    }
    String type = properties.get(Key.TYPE.formatProperty(column));
    return new ColumnRules(
        type == null ? null : StringLength.parseType(type),
        properties.containsKey(Key.REQUIRED.formatProperty(column)),
        properties.get(Key.DEFAULT.formatProperty(column)),
        properties.get(Key.COMMENT.formatProperty(column)));
  }

  public void writeProperties(Map<String, String> properties, String column) {
    if (length != null) {
      properties.put(Key.TYPE.formatProperty(column), length.toString());
    }
    if (isRequired) {
      properties.put(Key.REQUIRED.formatProperty(column), "true");
    }
    if (defaultValue != null) {
      properties.put(Key.DEFAULT.formatProperty(column), defaultValue);
    }
    if (comment != null) {
      properties.put(Key.COMMENT.formatProperty(column), comment);
    }
  }
}
