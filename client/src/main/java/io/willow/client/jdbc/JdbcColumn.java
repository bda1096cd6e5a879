package io.willow.client.jdbc;

import io.willow.api.ColumnInfo;
import java.util.Arrays;

/** A column with its type name parsed. */
record JdbcColumn(String name, String typeName, JdbcType type, int precision, int scale) {
  static JdbcColumn parse(ColumnInfo column) {
    String[] parts = column.type().split("[(), ]+");
    JdbcType type =
        Arrays.stream(JdbcType.values())
            .filter(candidate -> candidate.name().equals(parts[0]))
            .findFirst()
            .orElse(JdbcType.OTHER);
    return type == JdbcType.DECIMAL
        ? new JdbcColumn(
            column.name(),
            type.name(),
            type,
            Integer.parseInt(parts[1]),
            Integer.parseInt(parts[2]))
        : new JdbcColumn(
            column.name(),
            column.type(),
            type,
            type.maxPrecision,
            type.code == JdbcType.TIMESTAMP.code ? 6 : 0);
  }
}
