package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.requireValue;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.sql.logical.GroupingSetRewriter;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.jspecify.annotations.Nullable;

/** Binds GROUP BY and the aggregate calls of a SELECT. */
record AggregationBinder(ExpressionBinder binder, List<SortKey> inputOrder) {
  private static final int MAX_GROUPING_SETS = 4_096;

  void bindAggregation(SqlSelect select, List<SqlNode> order) {
    List<SqlCall> calls =
        Stream.concat(
                Stream.of(
                    select.getSelectList(),
                    select.getHaving(),
                    select.getQualify(),
                    select.getWindowList()),
                order.stream())
            .flatMap(AggregationBinder::findAggregateCalls)
            .toList();
    if (calls.isEmpty() && select.getGroup() == null && select.getHaving() == null) {
      return;
    }
    bindSessionWindow(select);
    List<List<Expression>> sets = List.of(List.of());
    Map<Expression, ColumnReference> keys = new LinkedHashMap<>();
    for (SqlNode item : listGroupItems(select)) {
      if (Operators.isMarker(item, "$sets")) {
        // In GROUP BY a, b GROUPING SETS (...), the list only orders the bits of grouping_id.
        sets.getFirst().forEach(key -> keys.put(key, assignKey(key)));
        sets = List.of(List.of());
      } else {
        sets =
            multiplySets(sets, binder.environment.locateErrors(item, () -> bindSets(item, select)));
      }
    }
    sets.forEach(set -> set.forEach(key -> keys.put(key, assignKey(key))));
    Map<Measure, ColumnReference> measureColumns = new LinkedHashMap<>();
    Map<SqlNode, Expression> results = new HashMap<>();
    boolean isPlain = sets.size() == 1 && sets.getFirst().containsAll(keys.keySet());
    AggregateCallBinder.Groups groups =
        isPlain ? new AggregateCallBinder.Groups(List.copyOf(keys.values()), inputOrder) : null;
    Function<Measure, Expression> evaluator =
        measure ->
            measureColumns.computeIfAbsent(
                measure, _ -> binder.environment.allocator().createColumn(measure.getType()));
    for (SqlCall call : calls) {
      results.put(
          call,
          binder.environment.locateErrors(
              call,
              () ->
                  new AggregateCallBinder(AggregateSyntax.parse(call), binder, groups, evaluator)
                      .bindCall()));
    }
    SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>();
    measureColumns.forEach((measure, column) -> measures.put(column, measure));
    Aggregate aggregate =
        new Aggregate(binder.getRelation(), keys.values().stream().distinct().toList(), measures);
    if (isPlain) {
      binder.setAggregation(
          RowAlignment.alignMeasures(aggregate, binder.environment.allocator(), aligned -> aligned),
          new Grouping(keys, results, sets, createInteger(0)));
      return;
    }
    Map<Expression, ColumnReference> outputKeys = new LinkedHashMap<>();
    keys.forEach(
        (key, column) ->
            outputKeys.put(key, binder.environment.allocator().createColumn(column.type())));
    ColumnReference setIndex = binder.environment.allocator().createColumn(DataType.INTEGER);
    List<List<ColumnReference>> setColumns =
        Lists.map(sets, set -> Lists.map(set, key -> requireNonNull(keys.get(key))));
    binder.setAggregation(
        RowAlignment.alignMeasures(
            aggregate,
            binder.environment.allocator(),
            aligned ->
                new GroupingSetRewriter(binder.environment.allocator())
                    .expandGroupingSets(
                        aligned, setColumns, Lists.concat(outputKeys.values(), List.of(setIndex)))),
        new Grouping(outputKeys, results, sets, setIndex));
  }

  /** The sessions are those of each combination of the other keys. */
  private void bindSessionWindow(SqlSelect select) {
    List<SqlNode> items = listGroupItems(select);
    for (SqlNode item : items) {
      if (item instanceof SqlCall call && FunctionCalls.getName(call).equals("session_window")) {
        binder.timeWindows.addSessions(
            binder.bindArguments(call.getOperandList()),
            items.stream()
                .filter(other -> !other.equals(item))
                .flatMap(other -> bindSets(other, select).stream())
                .flatMap(List::stream)
                .map(this::assignKey)
                .distinct()
                .toList());
      }
    }
  }

  /** Maps with the same entries form one group. */
  private ColumnReference assignKey(Expression key) {
    return binder.assignColumn(NestedReordering.sortMapEntries(requireValue(key)));
  }

  /** Rewrites GROUP BY ALL, WITH ROLLUP and WITH CUBE as standard items. */
  private List<SqlNode> listGroupItems(SqlSelect select) {
    SqlNodeList items = requireNonNullElse(select.getGroup(), SqlNodeList.EMPTY);
    if (items.size() == 1 && binder.scope.isAllKeyword(items.getFirst())) {
      return SelectBinder.listItems(select).stream()
          .filter(item -> findAggregateCalls(item).findAny().isEmpty())
          .map(SqlUtil::stripAs)
          .filter(item -> !(item instanceof SqlNumericLiteral))
          .toList();
    }
    for (SqlOperator operator : List.of(SqlStdOperatorTable.ROLLUP, SqlStdOperatorTable.CUBE)) {
      if (items.size() > 1 && Operators.isMarker(items.getLast(), "$" + operator.getName())) {
        return List.of(
            operator.createCall(items.getParserPosition(), items.subList(0, items.size() - 1)));
      }
    }
    return items;
  }

  private List<List<Expression>> bindSets(SqlNode item, SqlSelect select) {
    if (item instanceof SqlIdentifier name && name.isStar()) {
      return List.of(Lists.map(binder.scope.expandStar(name, select), NamedColumn::value));
    }
    if (!item.isA(Set.of(SqlKind.GROUPING_SETS, SqlKind.ROLLUP, SqlKind.CUBE))) {
      List<SqlNode> keys = item instanceof SqlNodeList list ? list : Operators.listRowFields(item);
      return List.of(
          Lists.map(
              keys,
              key ->
                  key instanceof SqlNumericLiteral position
                      ? bindPosition(position, select)
                      : binder.bindExpression(key)));
    }
    List<List<Expression>> elements =
        ((SqlCall) item)
            .getOperandList().stream()
                .flatMap(operand -> bindSets(operand, select).stream())
                .toList();
    if (item.getKind() == SqlKind.GROUPING_SETS) {
      return elements;
    }
    List<List<Expression>> sets = List.of(List.of());
    for (List<Expression> element : elements) {
      sets =
          item.getKind() == SqlKind.CUBE
              ? multiplySets(sets, List.of(element, List.of()))
              : Lists.concat(List.of(Lists.concat(sets.getFirst(), element)), sets);
    }
    return sets;
  }

  private Expression bindPosition(SqlNumericLiteral position, SqlSelect select) {
    List<Supplier<Expression>> items = new ArrayList<>();
    for (SqlNode item : SelectBinder.listItems(select)) {
      if (item instanceof SqlIdentifier name && name.isStar()) {
        binder.scope.expandStar(name, select).forEach(column -> items.add(column::value));
      } else {
        items.add(() -> binder.bindExpression(SqlUtil.stripAs(item)));
      }
    }
    return OrderByBinder.selectByPosition(items, position).get();
  }

  private static List<List<Expression>> multiplySets(
      List<List<Expression>> left, List<List<Expression>> right) {
    if ((long) left.size() * right.size() > MAX_GROUPING_SETS) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "GROUP BY has more than " + MAX_GROUPING_SETS + " grouping sets");
    }
    return left.stream()
        .flatMap(first -> right.stream().map(second -> Lists.concat(first, second)))
        .toList();
  }

  private static Stream<SqlCall> findAggregateCalls(@Nullable SqlNode node) {
    return switch (node) {
      case SqlNodeList list -> list.stream().flatMap(AggregationBinder::findAggregateCalls);
      case SqlCall call when call.getKind() == SqlKind.OVER -> {
        AggregateSyntax function = AggregateSyntax.parse(call.operand(0));
        yield Stream.concat(
                function.getArguments().stream(),
                Stream.of(function.filter(), call.<SqlNode>operand(1)))
            .flatMap(AggregationBinder::findAggregateCalls);
      }
      case SqlCall call when !call.isA(SqlKind.QUERY) ->
          AggregateSyntax.parse(call).isAggregate()
              ? Stream.of(call)
              : call.getOperandList().stream().flatMap(AggregationBinder::findAggregateCalls);
      case null, default -> Stream.empty();
    };
  }
}
