package io.willow.sql.logical;

import io.willow.columnar.Field;
import io.willow.plan.expression.Expression.ColumnReference;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The columns of a cached view's hidden table that keep the view's implicit row order. Their names
 * say what they are, so that a scan describes itself to {@link RowOrders}.
 */
public final class CachedOrder {
  /** Starts the name of each hidden table. */
  public static final String TABLE_PREFIX = "$cache_";

  private static final String PREFIX = "$order_";

  /** Starts the names of the keys that order the rows of a directory's files. */
  public static final String POSITION_PREFIX = PREFIX + "position_";

  private static final String KEY_PREFIX = PREFIX + "key_";
  private static final String DESCENDING = "descending_";
  private static final String NULLS_FIRST = "nulls_first_";

  private CachedOrder() {}

  public static String formatKeyPrefix(SortKey key) {
    return KEY_PREFIX
        + (key.descending() ? DESCENDING : "")
        + (key.nullsFirst() ? NULLS_FIRST : "");
  }

  /** Returns the name prefix of the constant column that records {@code origin}. */
  public static String formatOriginPrefix(RowOrigin origin) {
    return PREFIX + "origin_" + origin.formatName() + "_";
  }

  public static boolean isOrderField(String table, Field field) {
    return field.name().startsWith(PREFIX) && table.startsWith(TABLE_PREFIX);
  }

  /** Returns the keys that {@link RowOrders#deriveOrder} found for the view. */
  static List<SortKey> listKeys(Relation.Scan scan) {
    return selectIndexes(scan, KEY_PREFIX)
        .mapToObj(
            index -> {
              String name = scan.table().schema().field(index).name();
              return new SortKey(
                  scan.columns().get(index), name.contains(DESCENDING), name.contains(NULLS_FIRST));
            })
        .toList();
  }

  public static List<ColumnReference> listPositions(Relation.Scan scan) {
    return selectIndexes(scan, POSITION_PREFIX).mapToObj(scan.columns()::get).toList();
  }

  static boolean hasOrigin(Relation.Scan scan, RowOrigin origin) {
    return selectIndexes(scan, formatOriginPrefix(origin)).findAny().isPresent();
  }

  private static IntStream selectIndexes(Relation.Scan scan, String prefix) {
    return IntStream.range(0, scan.name().startsWith(TABLE_PREFIX) ? scan.columns().size() : 0)
        .filter(index -> scan.table().schema().field(index).name().startsWith(prefix));
  }
}
