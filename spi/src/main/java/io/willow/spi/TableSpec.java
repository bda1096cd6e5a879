package io.willow.spi;

import io.willow.columnar.Schema;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What CREATE TABLE declares.
 *
 * @param format the lower-case name after USING, or empty
 * @param location the path after LOCATION
 * @param properties OPTIONS and TBLPROPERTIES
 * @param hasQuery whether the statement has AS and a query
 * @param isHiveTable whether Spark would create a Hive table, as for STORED AS
 * @param isBucketed whether the statement has CLUSTERED BY
 * @param isExternal whether the statement has the keyword EXTERNAL
 */
public record TableSpec(
    Schema schema,
    List<PartitionField> partitionFields,
    String format,
    @Nullable String location,
    Map<String, String> properties,
    boolean hasQuery,
    boolean isHiveTable,
    boolean isBucketed,
    boolean isExternal) {
  public TableSpec(
      Schema schema,
      List<PartitionField> partitionFields,
      String format,
      @Nullable String location,
      Map<String, String> properties,
      boolean hasQuery) {
    this(schema, partitionFields, format, location, properties, hasQuery, false, false, false);
  }

  public static final String COLUMN_PROPERTY_PREFIX = "willow.column.";

  /** The rule with a column's value in files that lack it, if that differs from its default. */
  public static final String INITIAL_DEFAULT = "initial-default";

  /**
   * The rule with that value as the text of a partition value, which a connector can read. It is
   * absent if the value is NULL, nested or no constant.
   */
  public static final String INITIAL_VALUE = "initial-value";

  /** Returns the SQL text of the value that Spark reads where a record lacks {@code column}. */
  public static String getInitialDefault(Map<String, String> properties, String column) {
    return properties.getOrDefault(
        formatColumnProperty(column, INITIAL_DEFAULT),
        properties.getOrDefault(formatColumnProperty(column, "default"), "NULL"));
  }

  public static boolean hasInitialDefault(Map<String, String> properties, String column) {
    return !getInitialDefault(properties, column).strip().equalsIgnoreCase("NULL");
  }

  /** The property of an Iceberg table with the column of a CLUSTERED BY, which adds no field. */
  public static final String CLUSTERED_BY = "willow.clustered-by";

  /**
   * A property of a loaded table whose catalog tells the options of its format from its other
   * properties. It has the keys of those options, one on each line.
   */
  public static final String OPTION_KEYS = "willow.option-keys";

  /** Returns the name of the table property that holds the rule {@code key} of a column. */
  public static String formatColumnProperty(String column, String key) {
    return (COLUMN_PROPERTY_PREFIX + column + "." + key).toLowerCase(Locale.ROOT);
  }
}
