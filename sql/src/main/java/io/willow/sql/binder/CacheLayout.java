package io.willow.sql.binder;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.sql.PlanningContext;
import io.willow.sql.logical.CachedOrder;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.RandomSeeds;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.logical.RowOrigin;
import io.willow.sql.logical.SortKey;
import io.willow.sql.logical.UnusedOrders;
import io.willow.sql.session.ParsedQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The hidden table of a cached view. Its columns are numbered, since a view may repeat a name, and
 * the view's sort keys and its {@link CachedOrder} follow them. Properties have what a table cannot
 * express.
 */
public record CacheLayout(
    Relation relation, List<Expression> values, Schema schema, Map<String, String> properties) {
  /** Marks the rows of a cache or checkpoint whose partitions or order Spark would keep. */
  public static final String REQUESTED_ORDER = "willow.cache.hasRequestedOrder";

  private static final String NAME_PREFIX = "willow.cache.name.";
  private static final String DUPLICATE_PREFIX = "willow_duplicate_";
  private static final String DESCENDING_PREFIX = "willow.cache.descending.";
  private static final String NULLS_FIRST_PREFIX = "willow.cache.nullsFirst.";

  /** {@code allocator} has bound {@code view} to {@code query}. */
  public static CacheLayout create(
      BoundQuery query, ParsedQuery view, PlanningContext context, ColumnAllocator allocator) {
    List<Expression> values = new ArrayList<>();
    Map<String, String> properties = new TreeMap<>();
    if (RowOrders.hasRequestedOrder(query.relation(), allocator.getSharedDefinitions())) {
      properties.put(REQUESTED_ORDER, "true");
    }
    RandomSeeds.recordSeeds(query.relation(), properties);
    for (NamedColumn column : query.columns()) {
      properties.put(NAME_PREFIX + values.size(), column.name());
      values.add(column.value());
    }
    for (SortKey key : query.order()) {
      properties.put(DESCENDING_PREFIX + values.size(), String.valueOf(key.descending()));
      properties.put(NULLS_FIRST_PREFIX + values.size(), String.valueOf(key.nullsFirst()));
      values.add(key.column());
    }
    List<String> prefixes = new ArrayList<>(Collections.nCopies(values.size(), "c"));

    ExpressionBinder binder =
        new ExpressionBinder(query, QueryBinder.createEnvironment(view, context, allocator));
    for (SortKey position : ScanMetadata.bindPositions(binder)) {
      prefixes.add(CachedOrder.POSITION_PREFIX);
      values.add(position.column());
    }
    // A reader's join removes the sort that restoreQuery marks, so the keys include that order.
    Relation rows =
        UnusedOrders.removeOrders(binder.getRelation(), Expressions.findColumns(values.stream()));
    RowOrders.Ordered ordered =
        new RowOrders(allocator, List.of())
            .deriveOrder(
                rows, Expressions.findColumns(query.columns().stream().map(NamedColumn::value)));
    RowOrigin origin = RowOrders.findOrigin(query.relation());
    for (SortKey key : ordered.keys()) {
      if (origin != RowOrigin.TABLES || !query.order().contains(key)) {
        prefixes.add(CachedOrder.formatKeyPrefix(key));
        values.add(key.column());
      }
    }
    if (origin != RowOrigin.TABLES) {
      prefixes.add(CachedOrder.formatOriginPrefix(origin));
      values.add(Expressions.TRUE);
    }
    List<Field> fields =
        IntStream.range(0, values.size())
            .mapToObj(
                index ->
                    new Field(prefixes.get(index) + index, toStoredType(values.get(index).type())))
            .toList();
    return new CacheLayout(ordered.relation(), values, new Schema(fields), properties);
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
      } else if (properties.containsKey(DESCENDING_PREFIX + index)) {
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
