package io.willow.spi;

import java.util.List;
import java.util.Locale;

/**
 * One level of a table's partitioning.
 *
 * @param column the name of the source column, with dots for a struct field
 * @param width the bucket count or the truncation width; otherwise 0
 */
public record PartitionField(String column, Transform transform, int width) {
  /** The transforms of the Iceberg specification. */
  public enum Transform {
    IDENTITY,
    YEAR,
    MONTH,
    DAY,
    HOUR,
    BUCKET,
    TRUNCATE
  }

  public static PartitionField ofColumn(String column) {
    return new PartitionField(column, Transform.IDENTITY, 0);
  }

  /** Returns the columns of the identity fields among {@code fields}. */
  public static List<String> listIdentityColumns(List<PartitionField> fields) {
    return fields.stream()
        .filter(field -> field.transform == Transform.IDENTITY)
        .map(PartitionField::column)
        .toList();
  }

  /** Returns the SQL spelling. In lower case it is the key in a written file's partition values. */
  @Override
  public String toString() {
    return transform == Transform.IDENTITY
        ? column
        : "%s(%s%s)"
            .formatted(
                transform.name().toLowerCase(Locale.ROOT), width > 0 ? width + ", " : "", column);
  }
}
