package io.willow.columnar;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Identifies rows in error messages. */
public final class RowDescriptions {
  private static final int MAX_COLUMN_COUNT = 4;
  private static final int MAX_VALUE_BYTES = 100;

  private RowDescriptions() {}

  /**
   * Returns " for the key (...)" with the first short values of vector row {@code row}, or "" if it
   * has none.
   */
  public static String describeKey(Batch batch, int row) {
    List<String> values =
        Arrays.stream(batch.columns())
            .filter(
                column ->
                    column.isNull(row)
                        || column.physicalType() != PhysicalType.VIEW
                        || StringView.length(column.valueAddress(row)) <= MAX_VALUE_BYTES)
            .limit(MAX_COLUMN_COUNT)
            .map(
                column ->
                    switch (Values.read(column, row)) {
                      case null -> "NULL";
                      case byte[] bytes -> HexFormat.of().formatHex(bytes);
                      case Object value -> value.toString();
                    })
            .toList();
    return values.isEmpty() ? "" : " for the key (" + String.join(", ", values) + ")";
  }
}
