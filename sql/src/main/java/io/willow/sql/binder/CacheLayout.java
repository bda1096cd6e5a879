package io.willow.sql.binder;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.TypeCoercion;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.logical.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The hidden table of a cached view. Its columns are numbered, since a view may repeat a name, and
 * the view's sort keys follow them. Properties have what a table cannot express.
 */
public record CacheLayout(List<Expression> values, Schema schema, Map<String, String> properties) {
  private static final String NAME_PREFIX = "willow.cache.name.";
  private static final String VOID_PREFIX = "willow.cache.void.";
  private static final String DESCENDING_PREFIX = "willow.cache.descending.";
  private static final String NULLS_FIRST_PREFIX = "willow.cache.nullsFirst.";

  public static CacheLayout create(BoundQuery query) {
    List<Expression> values = new ArrayList<>();
    Map<String, String> properties = new TreeMap<>();
    for (NamedColumn column : query.columns()) {
      properties.put(NAME_PREFIX + values.size(), column.name());
      if (column.value().type().equals(DataType.VOID)) {
        properties.put(VOID_PREFIX + values.size(), "true");
      }
      values.add(column.value());
    }
    for (SortKey key : query.order()) {
      properties.put(DESCENDING_PREFIX + values.size(), String.valueOf(key.descending()));
      properties.put(NULLS_FIRST_PREFIX + values.size(), String.valueOf(key.nullsFirst()));
      values.add(key.column());
    }
    List<Field> fields =
        IntStream.range(0, values.size())
            .mapToObj(
                index ->
                    new Field("c" + index, TypeCoercion.toStoredType(values.get(index).type())))
            .toList();
    return new CacheLayout(values, new Schema(fields), properties);
  }

  /** Returns the view, given the {@code scan} and the {@code properties} of its table. */
  static BoundQuery restoreQuery(
      BoundQuery scan, Map<String, String> properties, ColumnAllocator allocator) {
    List<NamedColumn> columns = new ArrayList<>();
    List<SortKey> order = new ArrayList<>();
    Map<ColumnReference, Expression> nulls = new LinkedHashMap<>();
    for (int index = 0; index < scan.columns().size(); index++) {
      ColumnReference value = (ColumnReference) scan.columns().get(index).value();
      if (properties.get(NAME_PREFIX + index) instanceof String name) {
        boolean isVoid = properties.containsKey(VOID_PREFIX + index);
        columns.add(
            new NamedColumn(
                "",
                name,
                isVoid ? allocator.assignColumn(Expressions.UNTYPED_NULL, nulls) : value));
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
            Relation.Project.appendColumns(scan.relation(), nulls), order, allocator),
        columns,
        order);
  }
}
