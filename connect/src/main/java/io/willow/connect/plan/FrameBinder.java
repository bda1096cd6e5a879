package io.willow.connect.plan;

import static io.willow.connect.plan.Syntax.NO_SPAN;

import io.willow.connect.plan.Frame.Column;
import io.willow.sql.binder.AggregationBinder;
import io.willow.sql.binder.BoundQuery;
import io.willow.sql.binder.NamedColumn;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.QueryNode.OrderedQuery;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.SortItem;
import io.willow.sql.syntax.StepBinder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has the SQL binder bind one operation over frames, and carries their lineage to its result.
 *
 * @param outer the references of the enclosing operation, inside a subquery
 */
record FrameBinder(StepBinder binder, PlanIndex index, @Nullable ColumnReferences outer) {
  /** The select list of an operation that only changes rows. It adds no column to the plan. */
  private static final List<ExpressionNode> NO_ITEMS =
      List.of(Syntax.createAlias(Syntax.NULL, "$none"));

  ExpressionTranslator createTranslator(Frame... inputs) {
    return new ExpressionTranslator(index, new ColumnReferences(List.of(inputs), outer));
  }

  /** Binds {@code node}, which reads {@code inputs}. Its columns keep the binder's qualifiers. */
  Frame bindRelation(RelationNode node, Frame... inputs) {
    BoundQuery bound = bindNode(node);
    Map<List<?>, List<Column>> origins = indexColumns(inputs);
    List<Column> columns = new ArrayList<>();
    for (NamedColumn named : bound.columns()) {
      List<Column> candidates = origins.getOrDefault(createKey(named), List.of());
      // Untyped NULLs of both inputs have one value, and keep their order.
      columns.add(
          candidates.isEmpty()
              ? Column.createNew(named)
              : new Column(
                  (candidates.size() > 1 ? candidates.removeFirst() : candidates.getFirst()).id(),
                  named));
    }
    return new Frame(bound, columns, List.of(), List.of(inputs));
  }

  Frame project(Frame input, List<ExpressionNode> items) {
    if (items.isEmpty()) {
      return input.withColumns(List.of());
    }
    BoundQuery bound = bindNode(Select.create(NO_SPAN, items, input.toNode()));
    Map<List<?>, List<Column>> origins = indexColumns(input);
    // The key of a join with USING has its input's qualifier only in the later, hidden column.
    List<Column> outputs =
        Lists.map(
            bound.columns(),
            named ->
                origins.get(createKey(named)) instanceof List<Column> candidates
                    ? new Column(candidates.getLast().id(), named)
                        .withQualifier(candidates.getLast().named().qualifier())
                    : Column.createNew(named));
    return items.stream().anyMatch(AggregationBinder::hasAggregate)
        ? new Frame(bound, outputs, List.of(), List.of(input))
        : input.withColumns(bound, outputs);
  }

  /** Returns the outputs of {@code input}, with the given values in place of some. */
  Frame replaceValues(Frame input, Map<Column, ExpressionNode> values) {
    return project(
        input,
        Lists.map(
            input.listOutputs(),
            column ->
                values.get(column) instanceof ExpressionNode value
                    ? Syntax.createAlias(value, column.getName())
                    : column.toNode()));
  }

  /** {@code condition} can name the dropped columns of {@code input}. */
  Frame filter(Frame input, ExpressionNode condition) {
    return input.withRows(bindNode(selectRows(input, List.of(condition)).withWhere(condition)));
  }

  /** {@code order} can name the dropped columns of {@code input}. */
  Frame sort(Frame input, List<SortItem> order) {
    return input.withRows(
        bindNode(
            new OrderedQuery(
                NO_SPAN, selectRows(input, Lists.map(order, SortItem::key)), order, null, null)));
  }

  Frame limit(Frame input, @Nullable ExpressionNode limit, @Nullable ExpressionNode offset) {
    Frame ordered = input.withRows((BoundQuery) binder.keepInputOrder(input.toNode()).binding());
    return ordered.withRows(
        bindNode(
            new OrderedQuery(NO_SPAN, selectRows(ordered, List.of()), List.of(), limit, offset)));
  }

  /** A query's last limit keeps rows by their arrival, unless it has a sort key. */
  Frame requireOrder(Frame input) {
    Frame ordered = input.withRows((BoundQuery) binder.keepInputOrder(input.toNode()).binding());
    return ordered.binding.order().isEmpty()
        ? sort(input, List.of(SortItem.createAscending(Syntax.createString(""))))
        : ordered;
  }

  /** Changes no row. See {@link OrderedQuery#isRepartitioned}. */
  Frame markRepartitioned(Frame input) {
    return input.withRows(
        bindNode(
            new OrderedQuery(
                NO_SPAN,
                selectRows(input, List.of()),
                List.of(),
                null,
                null,
                /* isRepartitioned= */ true)));
  }

  private BoundQuery bindNode(RelationNode node) {
    return (BoundQuery) binder.bindStep(node).binding();
  }

  /** A star in {@code expressions} must not stand for dropped columns. */
  private static Select selectRows(Frame input, List<ExpressionNode> expressions) {
    boolean hasStar =
        expressions.stream()
            .flatMap(ExpressionNode::streamOwnNodes)
            .anyMatch(ExpressionNode.Star.class::isInstance);
    return Select.create(
        NO_SPAN, NO_ITEMS, (hasStar ? input : input.restoreDroppedColumns()).toNode());
  }

  /**
   * Gives the first outputs of {@code result} the lineage of {@code origins}, for an operation that
   * passes columns on under new values.
   */
  static Frame inheritLineage(Frame result, List<@Nullable Column> origins) {
    List<Column> columns = new ArrayList<>(result.columns);
    for (int index = 0; index < origins.size(); index++) {
      if (origins.get(index) instanceof Column origin) {
        columns.set(
            index,
            new Column(origin.id(), columns.get(index).named())
                .withQualifier(origin.named().qualifier()));
      }
    }
    return new Frame(result.binding, columns, List.of(), result.inputs);
  }

  private static Map<List<?>, List<Column>> indexColumns(Frame... frames) {
    Map<List<?>, List<Column>> columns = new HashMap<>();
    for (Frame frame : frames) {
      for (Column column : frame.columns) {
        columns.computeIfAbsent(createKey(column.named()), _ -> new ArrayList<>()).add(column);
      }
    }
    return columns;
  }

  private static List<?> createKey(NamedColumn column) {
    return List.of(column.value(), column.name().toLowerCase(Locale.ROOT));
  }
}
