package io.willow.sql.binder;

import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.SortKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.jspecify.annotations.Nullable;

/** Binds the clauses of one SELECT in their order of evaluation. */
final class SelectBinder {
  private final SqlSelect select;
  private final List<SqlNode> order;
  private final BoundQuery from;
  private final ExpressionBinder binder;

  SelectBinder(SqlSelect select, List<SqlNode> order, Environment environment) {
    this.select = select;
    this.order = order;
    this.from = FromBinder.bindFrom(select.getFrom(), environment);
    this.binder = new ExpressionBinder(from, environment);
  }

  BoundQuery bindSelect() {
    applyFilter(select.getWhere());
    binder.enterSelectList(select);
    new AggregationBinder(binder, from.order()).bindAggregation(select, order);
    applyFilter(select.getHaving());
    List<NamedColumn> outputs = new ArrayList<>();
    Map<ColumnReference, Map<String, ColumnReference>> namesByColumn = new HashMap<>();
    for (NamedColumn item : bindItems()) {
      String name = item.name().isEmpty() ? "_c" + outputs.size() : item.name();
      outputs.add(
          new NamedColumn(
              "", name, assignOutput(new NamedColumn("", name, item.value()), namesByColumn)));
    }
    applyFilter(select.getQualify());
    binder.names.enterOrderBy(select);
    List<SortKey> keys = new OrderByBinder(binder, outputs).bindItems(order);
    Relation relation = binder.getRelation();
    if (select.isDistinct()) {
      List<ColumnReference> columns =
          Lists.map(outputs, output -> binder.assignColumn(output.value()));
      relation = Aggregate.createDistinct(binder.getRelation(), columns);
      if (!columns.containsAll(Lists.map(keys, SortKey::column))) {
        // Such keys are computed from the distinct rows, so they can read only the select list.
        return QueryBinder.applyOrder(new BoundQuery(relation, outputs), order, binder.environment);
      }
    } else if (order.isEmpty() && binder.grouping == null) {
      // As in Spark, a projection of a sorted subquery stays sorted.
      keys = from.order();
    }
    return new BoundQuery(relation, outputs, keys);
  }

  /** Each further name of a value gets its own column, since grouping sets can tell them apart. */
  private Expression assignOutput(
      NamedColumn output, Map<ColumnReference, Map<String, ColumnReference>> namesByColumn) {
    if (output.value().equals(Expressions.UNTYPED_NULL)) {
      return output.value();
    }
    ColumnReference column = binder.assignColumn(output.value());
    Map<String, ColumnReference> names =
        namesByColumn.computeIfAbsent(column, _ -> new TreeMap<>(String.CASE_INSENSITIVE_ORDER));
    // A column of an outer query needs a copy that aggregates and outer joins can treat as their
    // own.
    boolean isOuter =
        binder.environment.outer() != null && !binder.getRelation().columns().contains(column);
    return names.computeIfAbsent(
        output.name(), _ -> names.isEmpty() && !isOuter ? column : binder.copyColumn(column));
  }

  /** Returns the select list without the EXCEPT clauses of its stars. */
  static List<SqlNode> listItems(SqlSelect select) {
    return Lists.filter(select.getSelectList(), item -> !Operators.isMarker(item, "$except"));
  }

  /**
   * As in Spark, windows and random values apply to a generator's output wherever they are listed,
   * but to its input if the query aggregates.
   */
  private List<NamedColumn> bindItems() {
    List<SqlNode> items = listItems(select);
    List<SqlNode> bindingOrder = new ArrayList<>(items);
    bindingOrder.sort(Comparator.comparing(item -> isGenerator(item) == (binder.grouping != null)));
    Map<SqlNode, List<NamedColumn>> columns = new HashMap<>();
    for (SqlNode item : bindingOrder) {
      columns.put(item, binder.environment.locateErrors(item, () -> bindItem(item)));
    }
    return items.stream().map(columns::get).flatMap(List::stream).toList();
  }

  private List<NamedColumn> bindItem(SqlNode item) {
    SqlNode value = SqlUtil.stripAs(item);
    if (value instanceof SqlIdentifier identifier && identifier.isStar()) {
      return Lists.map(
          binder.scope.expandStar(identifier, select),
          column -> new NamedColumn("", column.name(), binder.applyGrouping(column.value())));
    }
    if (!isGenerator(item)) {
      return List.of(new NamedColumn("", deriveName(item), binder.bindExpression(value)));
    }
    List<String> names = item.getKind() == SqlKind.AS ? List.of(deriveName(item)) : List.of();
    if (!Generators.isGenerator(value)) {
      List<SqlNode> parts = Operators.listRowFields(value);
      value = parts.getFirst();
      names = Lists.map(((SqlCall) parts.getLast()).getOperandList(), SqlNode::toString);
    }
    return Generators.bindGenerator((SqlCall) value, binder).applyAlias("", names).columns();
  }

  /** A generator with a list of aliases is parsed as a row of the call and a marker. */
  private static boolean isGenerator(SqlNode item) {
    SqlNode value = SqlUtil.stripAs(item);
    List<SqlNode> parts = Operators.listRowFields(value);
    boolean hasAliasList = parts.size() == 2 && Operators.isMarker(parts.getLast(), "$as");
    return Generators.isGenerator(hasAliasList ? parts.getFirst() : value);
  }

  /** Returns an empty string for an item without a name. */
  private static String deriveName(SqlNode item) {
    return switch (item) {
      case SqlIdentifier identifier -> identifier.names.getLast();
      case SqlCall call when TimeWindows.isTimeWindow(call) -> FunctionCalls.getName(call);
      case SqlCall call when call.getKind() == SqlKind.AS || call.getKind() == SqlKind.DOT ->
          deriveName(call.operand(1));
      case SqlCall call
          when call.operandCount() > 0
              && (FunctionCalls.getName(call)
                      .matches("(try_)?cast|date|timestamp|string|(big)?int|double")
                  || Operators.isMarker(call.getOperandList().getLast(), "$cast")) ->
          deriveName(call.operand(0));
      default -> "";
    };
  }

  private void applyFilter(@Nullable SqlNode condition) {
    if (condition == null) {
      return;
    }
    if (condition.getKind() == SqlKind.AND) {
      ((SqlCall) condition).getOperandList().forEach(this::applyFilter);
    } else if (!binder.environment.locateErrors(
        condition, () -> new SubqueryBinder(binder).tryFilteringJoin(condition))) {
      binder.addFilter(binder.bindPredicate(condition));
    }
  }
}
