package io.willow.sql.logical;

import java.util.Arrays;
import java.util.Locale;

/**
 * What all rows of a relation derive from, which decides whether Spark reads them in a fixed order.
 * Each is a special case of the earlier ones.
 */
public enum RowOrigin {
  TABLES,
  RANGES,
  LITERALS,
  INLINE_TABLE;

  String formatName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether {@code scan} reads a cached view or a stored result of this origin. */
  boolean matchesScan(Relation.Scan scan) {
    return Arrays.stream(values())
        .skip(ordinal())
        .anyMatch(
            origin ->
                StoredResult.isStoredName(scan.name())
                    ? scan.name().endsWith(origin.formatName())
                    : CachedOrder.hasOrigin(scan, origin));
  }
}
