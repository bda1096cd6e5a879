package io.willow.sql.binder;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.UserCalls;
import io.willow.sql.logical.ColumnDefault;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.SortKey;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Alias;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.ExpressionNode.Star;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.SortItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Binds the clauses of one SELECT in their order of evaluation. */
final class SelectBinder {
  /**
   * Later items read a larger alias as a column, or a chain of aliases could grow exponentially.
   */
  private static final int MAX_INLINED_ALIAS_NODES = 200;

  private final Select select;
  private final List<SortItem> order;
  private final BoundQuery from;
  private final ExpressionBinder binder;

  /** The items, such as a cast to the same type, that have a column's value but not its default. */
  private final List<NamedColumn> identityExpressions = new ArrayList<>();

  /** The values of the items that read the job's start time. */
  private final Set<Expression> clockValues = new HashSet<>();

  SelectBinder(Select select, List<SortItem> order, Environment environment) {
    this.select = select;
    this.order = order;
    this.from = FromBinder.bindFrom(select.from(), environment);
    this.binder = new ExpressionBinder(from, environment);
  }

  BoundQuery bindSelect() {
    applyFilter(select.where());
    binder.enterSelectList(select);
    new AggregationBinder(binder).bindAggregation(select, order);
    if (select.having() != null) {
      binder.names.runInHaving(select, () -> applyFilter(select.having()));
    }
    List<NamedColumn> outputs = new ArrayList<>();
    Map<ColumnReference, Map<String, ColumnReference>> namesByColumn = new HashMap<>();
    List<NamedColumn> items = bindItems();
    for (NamedColumn item : items) {
      String name = item.name().isEmpty() ? "_c" + outputs.size() : item.name();
      Expression value = select.distinct() ? Comparisons.normalizeKey(item.value()) : item.value();
      outputs.add(
          new NamedColumn("", name, assignOutput(new NamedColumn("", name, value), namesByColumn)));
      if (clockValues.contains(item.value())
          && outputs.getLast().value() instanceof ColumnReference column) {
        binder.environment.allocator().markClockColumn(column);
      }
    }
    for (NamedColumn item : identityExpressions) {
      binder
          .environment
          .allocator()
          .setDefaultValue(
              (ColumnReference) outputs.get(items.indexOf(item)).value(), ColumnDefault.NONE);
    }
    if (outputs.isEmpty()) {
      throw Errors.createInvalid("The select list matches no column");
    }
    Expression qualify = select.qualify() == null ? null : binder.bindPredicate(select.qualify());
    binder.names.enterOrderBy(select, outputs);
    if (qualify != null) {
      // Every window sees the rows that QUALIFY rejects.
      order.stream()
          .flatMap(item -> item.key().streamOwnNodes())
          .filter(ExpressionNode.Over.class::isInstance)
          .forEach(binder::bindExpression);
      binder.addFilter(qualify);
    }
    List<SortKey> keys = new OrderByBinder(binder, outputs).bindItems(order);
    Relation relation = binder.getRelation();
    if (select.distinct()) {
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

  /**
   * As in Spark, windows and random values apply to the output of a generator or a time window
   * wherever they are listed, but to a generator's input if the query aggregates.
   */
  private List<NamedColumn> bindItems() {
    List<ExpressionNode> items = select.items();
    items.stream()
        .flatMap(ExpressionNode::streamOwnNodes)
        .filter(
            node ->
                binder.grouping == null
                    && node instanceof FunctionCall call
                    && call.name().equals("window"))
        .forEach(binder::bindExpression);
    List<ExpressionNode> bindingOrder = new ArrayList<>(items);
    bindingOrder.sort(
        Comparator.comparing(item -> isGenerator(item.stripAlias()) == (binder.grouping != null)));
    IdentityHashMap<ExpressionNode, List<NamedColumn>> columns = new IdentityHashMap<>();
    for (ExpressionNode item : bindingOrder) {
      List<NamedColumn> bound = binder.environment.locateErrors(item, () -> bindItem(item));
      columns.put(item, bound);
      if (ClockColumns.readsClock(item)) {
        bound.forEach(column -> clockValues.add(column.value()));
      }
    }
    return items.stream().map(columns::get).flatMap(List::stream).toList();
  }

  private boolean isGenerator(ExpressionNode node) {
    return Generators.isGenerator(node) || UserFunctions.isTableFunction(node, binder.environment);
  }

  private List<NamedColumn> bindItem(ExpressionNode item) {
    if (item instanceof Star star) {
      return Lists.map(
          binder.scope.expandStar(star),
          column -> new NamedColumn("", column.name(), binder.applyGrouping(column.value())));
    }
    ExpressionNode value = item.stripAlias();
    List<String> names = item instanceof Alias alias ? alias.names() : List.of();
    if (isGenerator(value)) {
      List<NamedColumn> generated =
          Generators.bindGenerator((FunctionCall) value, binder).applyAlias("", names).columns();
      if (names.size() == 1) {
        binder.setBoundValue(value, generated.getFirst().value());
      }
      return generated;
    }
    if (names.size() > 1) {
      throw Errors.createInvalid("Only a generator can have several aliases");
    }
    Expression bound = binder.bindExpression(value);

    if (!names.isEmpty()
        && (binder.environment.allocator().getExpressionSizes().countNodes(bound)
                > MAX_INLINED_ALIAS_NODES
            || UserCalls.isNondeterministic(bound))) {
      bound = binder.rememberValue(value, binder.assignColumn(bound));
    }
    NamedColumn column = new NamedColumn("", new ExpressionNames(binder).deriveName(item), bound);
    ExpressionTypes.recordColumnName(item, column.name());
    if (bound instanceof ColumnReference && !binder.names.isPlainColumn(value)) {
      identityExpressions.add(column);
    }
    return List.of(column);
  }

  private void applyFilter(@Nullable ExpressionNode condition) {
    if (condition == null) {
      return;
    }
    if (condition instanceof Operation chain && chain.operator() == Operator.AND) {
      chain.operands().forEach(this::applyFilter);
    } else if (!binder.environment.locateErrors(
        condition, () -> new SubqueryBinder(binder).tryFilteringJoin(condition))) {
      binder.addFilter(binder.bindPredicate(condition));
    }
  }
}
