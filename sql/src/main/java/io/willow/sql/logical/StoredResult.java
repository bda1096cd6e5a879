package io.willow.sql.logical;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.sql.CatalogEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The output of a stage that evaluates nondeterministic functions, or one of {@link
 * SharedDefinitions}. The rest of the plan scans it like a table, so no rewrite can move or repeat
 * its operators.
 *
 * @param columns those of {@code relation} that are stored; at least one
 */
public record StoredResult(String name, Relation relation, List<ColumnReference> columns) {
  private static final String PREFIX = "$stored/";

  public static String formatName(int index) {
    return PREFIX + index;
  }

  /** The name tells {@link RowOrders} what the rows derive from. */
  static String formatSharedName(int index, RowOrigin origin) {
    return PREFIX
        + "shared/"
        + index
        + (origin == RowOrigin.TABLES ? "" : "/" + origin.formatName());
  }

  /** Returns a scan in which {@code scanColumns} correspond to {@link #columns}. */
  public Relation.Scan createScan(
      List<ColumnReference> scanColumns, double rowCount, double sizeBytes) {
    Schema schema = new Schema(Lists.map(columns, StoredResult::createField));
    return new Relation.Scan(
        name,
        new CatalogEntry.Table(
            schema, List.of(), (long) Math.ceil(rowCount), (long) sizeBytes, false),
        scanColumns);
  }

  /** Returns the column of {@code scan} that reads {@code storedColumn}. */
  public static ColumnReference getScanColumn(Relation.Scan scan, ColumnReference storedColumn) {
    return scan.columns().get(scan.table().schema().fields().indexOf(createField(storedColumn)));
  }

  private static Field createField(ColumnReference column) {
    return new Field("c" + column.index(), column.type());
  }

  /** Returns {@code relation} with {@code newColumns} in place of {@link #columns}. */
  public Relation renameColumns(List<ColumnReference> newColumns) {
    Map<ColumnReference, ColumnReference> assignments = new LinkedHashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      assignments.put(newColumns.get(index), columns.get(index));
    }
    return Relation.Project.create(relation, List.of(), assignments);
  }

  public static boolean isStoredName(String table) {
    return table.startsWith(PREFIX);
  }
}
