package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createInteger;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.GroupingSetRewriter;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.GroupingSets;
import io.willow.sql.syntax.ExpressionNode.Star;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.SortItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds GROUP BY and the aggregate calls of a SELECT. */
public record AggregationBinder(ExpressionBinder binder) {
  public static boolean hasAggregate(ExpressionNode node) {
    return findAggregateCalls(node, AggregateCallBinder::isAggregate).findAny().isPresent();
  }

  private static final int MAX_GROUPING_SETS = 4_096;

  void bindAggregation(Select select, List<SortItem> order) {
    List<FunctionCall> calls =
        Stream.concat(select.listOutputExpressions().stream(), order.stream().map(SortItem::key))
            .flatMap(this::findAggregateCalls)
            .toList();
    if (calls.isEmpty() && select.groupBy().items().isEmpty() && select.having() == null) {
      return;
    }
    ColumnReference rowSetIndex = bindSessionWindow(select);
    List<List<GroupingKey>> sets = List.of(List.of());
    Map<GroupingKey, ColumnReference> keys = new LinkedHashMap<>();
    for (ExpressionNode item : select.groupBy().declaredKeys()) {
      bindSets(item, select).getFirst().forEach(key -> keys.put(key, assignKey(key)));
    }
    for (ExpressionNode item : listGroupItems(select)) {
      sets =
          multiplySets(sets, binder.environment.locateErrors(item, () -> bindItem(item, select)));
    }
    if (sets.size() > 1) {
      sets = unifySpellings(keys.keySet(), sets);
    }
    sets.forEach(set -> set.forEach(key -> keys.put(key, assignKey(key))));

    Map<Measure, ColumnReference> measureColumns = new LinkedHashMap<>();
    IdentityHashMap<FunctionCall, Expression> results = new IdentityHashMap<>();
    // GROUPING SETS (()) gives no row for an empty input, unlike an aggregation without keys.
    boolean hasOnlyEmptySet =
        keys.isEmpty()
            && select.groupBy().items().stream().anyMatch(GroupingSets.class::isInstance);
    boolean isPlain =
        rowSetIndex == null
            && !hasOnlyEmptySet
            && sets.size() == 1
            && sets.getFirst().containsAll(keys.keySet());
    if (rowSetIndex != null) {
      List<List<GroupingKey>> allSets = sets;
      keys.replaceAll((key, _) -> assignKeyOfSets(key, allSets, rowSetIndex));
    }
    if (!isPlain) {

      Set<ColumnReference> usedColumns = new HashSet<>();
      keys.replaceAll((_, column) -> usedColumns.add(column) ? column : binder.copyColumn(column));
    }
    AggregateCallBinder.Groups groups =
        isPlain ? new AggregateCallBinder.Groups(List.copyOf(keys.values())) : null;
    Function<Measure, Expression> evaluator =
        measure ->
            measureColumns.computeIfAbsent(
                measure, _ -> binder.environment.allocator().createColumn(measure.getType()));
    for (FunctionCall call : calls) {

      results.put(
          call,
          binder.environment.locateErrors(
              call, () -> new AggregateCallBinder(call, binder, groups, evaluator).bindCall()));
    }
    SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>();
    measureColumns.forEach((measure, column) -> measures.put(column, measure));
    Aggregate aggregate =
        new Aggregate(
            binder.getRelation(),
            Stream.concat(keys.values().stream(), Stream.ofNullable(rowSetIndex))
                .distinct()
                .toList(),
            measures);
    if (isPlain || rowSetIndex != null) {
      binder.setAggregation(
          RowAlignment.alignMeasures(aggregate, binder.environment.allocator(), aligned -> aligned),
          Grouping.create(
              keys, results, sets, rowSetIndex == null ? createInteger(0) : rowSetIndex));
      return;
    }
    Map<GroupingKey, ColumnReference> outputKeys = new LinkedHashMap<>();
    keys.forEach(
        (key, column) -> outputKeys.put(key, binder.environment.allocator().createCopy(column)));
    ColumnReference setIndex = binder.environment.allocator().createColumn(DataType.INTEGER);
    List<List<ColumnReference>> setColumns =
        Lists.map(sets, set -> Lists.map(set, key -> requireNonNull(keys.get(key))));
    binder.setAggregation(
        RowAlignment.alignMeasures(
            aggregate,
            binder.environment.allocator(),
            aligned ->
                new GroupingSetRewriter(
                        binder.environment.allocator(),
                        binder.environment.getSettings().hasTotalOfNoRows())
                    .expandGroupingSets(
                        aligned, setColumns, Lists.concat(outputKeys.values(), List.of(setIndex)))),
        Grouping.create(outputKeys, results, sets, setIndex));
  }

  /** Replaces each key of {@code sets} by the first equivalent one. */
  private List<List<GroupingKey>> unifySpellings(
      Set<GroupingKey> declaredKeys, List<List<GroupingKey>> sets) {
    Map<GroupingKey, GroupingKey> keysByForm = new HashMap<>();
    Map<GroupingKey, GroupingKey> replacements = new HashMap<>();
    Stream.concat(declaredKeys.stream(), sets.stream().flatMap(List::stream))
        .distinct()
        .forEachOrdered(
            key ->
                replacements.put(key, keysByForm.computeIfAbsent(key.toCanonicalForm(), _ -> key)));
    return Lists.map(sets, set -> Lists.map(set, key -> requireNonNull(replacements.get(key))));
  }

  /**
   * The sessions are those of each combination of the other keys. With grouping sets, this repeats
   * each row for each set first, and returns the column with the set's index.
   */
  private @Nullable ColumnReference bindSessionWindow(Select select) {
    List<ExpressionNode> items = listGroupItems(select);
    ColumnReference setIndex = null;
    for (ExpressionNode item : items) {
      if (!(item instanceof FunctionCall call && call.name().equals("session_window"))) {
        continue;
      }
      List<List<GroupingKey>> sets = List.of(List.of());
      for (ExpressionNode other : Lists.filter(items, other -> !other.equals(item))) {
        sets = multiplySets(sets, bindItem(other, select));
      }
      List<ColumnReference> keys = new ArrayList<>();
      if (items.stream().anyMatch(GroupingSets.class::isInstance)) {
        Expression indexes =
            createCall(ScalarFunction.SEQUENCE, createInteger(0), createInteger(sets.size() - 1));
        setIndex = Generators.appendExplode(indexes, /* outer= */ false, binder).getLast();
        keys.add(setIndex);
      }
      for (GroupingKey key : sets.stream().flatMap(List::stream).distinct().toList()) {
        keys.add(setIndex == null ? assignKey(key) : assignKeyOfSets(key, sets, setIndex));
      }
      binder.timeWindows.addSessions(
          binder.bindArguments(call.arguments()), keys.stream().distinct().toList());
    }
    return setIndex;
  }

  /** Returns a column that is NULL in the rows of the sets that lack {@code key}. */
  private ColumnReference assignKeyOfSets(
      GroupingKey key, List<List<GroupingKey>> sets, ColumnReference setIndex) {
    List<Expression> operands = new ArrayList<>(List.of(setIndex));
    IntStream.range(0, sets.size())
        .filter(index -> sets.get(index).contains(key))
        .forEach(index -> operands.add(createInteger(index)));
    return binder.assignColumn(
        createCall(
            ScalarFunction.IF,
            createCall(ScalarFunction.IN, operands),
            assignKey(key),
            Expressions.UNTYPED_NULL));
  }

  /** Maps with the same entries form one group. */
  private ColumnReference assignKey(GroupingKey key) {

    return binder.assignKey(NestedReordering.sortMapEntries(key.value()));
  }

  /** Expands GROUP BY ALL. */
  private List<ExpressionNode> listGroupItems(Select select) {
    List<ExpressionNode> items = select.groupBy().items();
    if (items.size() != 1 || !binder.scope.isAllKeyword(items.getFirst())) {
      return items;
    }
    return select.items().stream()
        .filter(item -> findAggregateCalls(item).findAny().isEmpty())
        .map(ExpressionNode::stripAlias)

        // The cast keeps an integer from being read as a position.
        .map(
            item ->
                OrderByBinder.findPosition(item) == null
                    ? item
                    : new ExpressionNode.Cast(
                        item.span(), item, DataType.INTEGER, /* isTry= */ false))
        .toList();
  }

  /** As in Spark, an alias outside ROLLUP, CUBE and GROUPING SETS stands for its expression. */
  private List<List<GroupingKey>> bindItem(ExpressionNode item, Select select) {
    List<List<GroupingKey>> sets = bindSets(item, select);
    return item instanceof GroupingSets
        ? sets
        : List.of(Lists.map(sets.getFirst(), GroupingKey::stripAlias));
  }

  private List<List<GroupingKey>> bindSets(ExpressionNode item, Select select) {
    if (item instanceof Star star) {
      return List.of(Lists.map(binder.scope.expandStar(star), GroupingKey::createForColumn));
    }
    if (!(item instanceof GroupingSets grouping)) {
      return List.of(
          Lists.map(
              item.listRowFields(),
              key ->
                  OrderByBinder.findPosition(key) instanceof Integer position
                      ? bindPosition(position, select)
                      : bindKey(key)));
    }
    List<List<GroupingKey>> elements =
        grouping.elements().stream()
            .flatMap(element -> bindSets(element, select).stream())
            .toList();
    if (grouping.kind() == GroupingSets.Kind.SETS) {
      return elements;
    }
    List<List<GroupingKey>> sets = List.of(List.of());
    for (List<GroupingKey> element : elements) {
      sets =
          grouping.kind() == GroupingSets.Kind.CUBE
              ? multiplySets(sets, List.of(element, List.of()))
              : Lists.concat(List.of(Lists.concat(sets.getFirst(), element)), sets);
    }
    return sets;
  }

  private GroupingKey bindKey(ExpressionNode key) {
    return binder.names.findAliasedItem(key) instanceof ExpressionNode item
        ? GroupingKey.createForItem(
            item, binder.rememberValue(item, binder.bindExpression(key)), binder)
        : GroupingKey.create(key, binder.rememberValue(key, binder.bindExpression(key)), binder);
  }

  private GroupingKey bindPosition(int position, Select select) {
    List<Supplier<GroupingKey>> items = new ArrayList<>();
    for (ExpressionNode item : select.items()) {
      ExpressionNode value = item.stripAlias();
      switch (item) {
        case Star star ->
            binder
                .scope
                .expandStar(star)
                .forEach(column -> items.add(() -> GroupingKey.createForColumn(column)));
        case ColumnName name -> items.add(() -> bindColumnAtPosition(name));
        default ->
            items.add(
                () ->
                    GroupingKey.createForItem(
                        value, binder.rememberValue(value, binder.bindExpression(value)), binder));
      }
    }
    return OrderByBinder.selectByPosition(items, position).get();
  }

  /** Spark gives the field of a column an alias, which makes it a key of its own. */
  private GroupingKey bindColumnAtPosition(ColumnName name) {
    GroupingKey key = bindKey(name);
    boolean isField =
        !name.isSimple()
            && binder.scope.columns().stream()
                .noneMatch(column -> column.value().equals(key.value()));
    return isField ? GroupingKey.createForItem(name, key.value(), binder) : key;
  }

  private static List<List<GroupingKey>> multiplySets(
      List<List<GroupingKey>> left, List<List<GroupingKey>> right) {
    if ((long) left.size() * right.size() > MAX_GROUPING_SETS) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "GROUP BY has more than " + MAX_GROUPING_SETS + " grouping sets");
    }
    return left.stream()
        .flatMap(first -> right.stream().map(second -> Lists.concat(first, second)))
        .toList();
  }

  private Stream<FunctionCall> findAggregateCalls(Node node) {
    return findAggregateCalls(
        node, call -> AggregateCallBinder.isAggregate(call, binder.environment));
  }

  private static Stream<FunctionCall> findAggregateCalls(
      Node node, Predicate<FunctionCall> isAggregate) {
    return switch (node) {
      case QueryNode _ -> Stream.empty();
      case FunctionCall call when isAggregate.test(call) -> Stream.of(call);
      default ->
          node.listChildren().stream().flatMap(child -> findAggregateCalls(child, isAggregate));
    };
  }
}
