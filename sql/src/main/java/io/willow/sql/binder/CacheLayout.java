package io.willow.sql.binder;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.logical.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The hidden table of a cached view. Its columns are numbered, since a view may repeat a name, and
 * the view's sort keys follow them. Properties have what a table cannot express.
 */
public record CacheLayout(List<Expression> values, Schema schema, Map<String, String> properties) {
  /** Marks the rows of a cache or checkpoint whose partitions or order Spark would keep. */
  public static final String REQUESTED_ORDER = "willow.cache.hasRequestedOrder";

  private static final String NAME_PREFIX = "willow.cache.name.";
  private static final String DUPLICATE_PREFIX = "willow_duplicate_";
  private static final String DESCENDING_PREFIX = "willow.cache.descending.";
  private static final String NULLS_FIRST_PREFIX = "willow.cache.nullsFirst.";

  public static CacheLayout create(BoundQuery query, boolean hasRequestedOrder) {
    List<Expression> values = new ArrayList<>();
    Map<String, String> properties = new TreeMap<>();
    if (hasRequestedOrder) {
      properties.put(REQUESTED_ORDER, "true");
    }
    for (NamedColumn column : query.columns()) {
      properties.put(NAME_PREFIX + values.size(), column.name());
      values.add(column.value());
    }
    for (SortKey key : query.order()) {
      properties.put(DESCENDING_PREFIX + values.size(), String.valueOf(key.descending()));
      properties.put(NULLS_FIRST_PREFIX + values.size(), String.valueOf(key.nullsFirst()));
      values.add(key.column());
    }
    List<Field> fields =
        IntStream.range(0, values.size())
            .mapToObj(index -> new Field("c" + index, toStoredType(values.get(index).type())))
            .toList();
    return new CacheLayout(values, new Schema(fields), properties);
  }

  /** A file needs unique field names. Only Willow reads these files, so VOID can stay. */
  private static DataType toStoredType(DataType type) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    List<Field> children = new ArrayList<>();
    for (Field child : type.children()) {
      String prefix = names.add(child.name()) ? "" : DUPLICATE_PREFIX + children.size() + "_";
      children.add(new Field(prefix + child.name(), toStoredType(child.type())));
    }
    return new DataType(type.kind(), type.precision(), type.scale(), children);
  }

  private static DataType restoreType(DataType stored) {
    return new DataType(
        stored.kind(),
        stored.precision(),
        stored.scale(),
        Lists.map(
            stored.children(),
            child ->
                new Field(
                    child.name().replaceFirst("^" + DUPLICATE_PREFIX + "\\d+_", ""),
                    restoreType(child.type()))));
  }

  /** Returns the view, given the {@code scan} and the {@code properties} of its table. */
  static BoundQuery restoreQuery(
      BoundQuery scan, Map<String, String> properties, ColumnAllocator allocator) {
    List<NamedColumn> columns = new ArrayList<>();
    List<SortKey> order = new ArrayList<>();
    Map<ColumnReference, Expression> casts = new LinkedHashMap<>();
    for (int index = 0; index < scan.columns().size(); index++) {
      ColumnReference value = (ColumnReference) scan.columns().get(index).value();
      if (properties.get(NAME_PREFIX + index) instanceof String name) {
        columns.add(
            new NamedColumn(
                "",
                name,
                allocator.assignColumn(
                    Expressions.createCast(value, restoreType(value.type())), casts)));
      } else {
        order.add(
            new SortKey(
                value,
                Boolean.parseBoolean(properties.get(DESCENDING_PREFIX + index)),
                Boolean.parseBoolean(properties.get(NULLS_FIRST_PREFIX + index))));
      }
    }
    return new BoundQuery(
        RowOrders.markSorted(
            Relation.Project.appendColumns(scan.relation(), casts), order, allocator),
        columns,
        order);
  }
}
