package io.willow.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A query, which may also be an item of a FROM clause. */
public sealed interface QueryNode extends RelationNode {
  /** {@code columns} is empty if the query's column names stay. */
  record CommonTable(String name, List<String> columns, QueryNode query) {}

  record With(Span span, List<CommonTable> tables, QueryNode body) implements QueryNode {
    @Override
    public List<Node> listChildren() {
      return Nodes.flattenParts(tables.stream().map(CommonTable::query).toList(), body);
    }
  }

  /**
   * @param declaredKeys the list before GROUPING SETS, which only orders the bits of grouping_id
   */
  record GroupBy(List<ExpressionNode> items, List<ExpressionNode> declaredKeys) {
    public static final GroupBy NONE = new GroupBy(List.of(), List.of());
  }

  record Select(
      Span span,
      boolean distinct,
      List<ExpressionNode> items,
      @Nullable RelationNode from,
      @Nullable ExpressionNode where,
      GroupBy groupBy,
      @Nullable ExpressionNode having,
      Map<String, WindowDefinition> windows,
      @Nullable ExpressionNode qualify)
      implements QueryNode {
    /** Returns {@code SELECT items FROM from}. */
    public static Select create(Span span, List<ExpressionNode> items, RelationNode from) {
      return new Select(span, false, items, from, null, GroupBy.NONE, null, Map.of(), null);
    }

    /** Returns {@code SELECT * FROM from}. */
    public static Select createAll(RelationNode from) {
      Span span = from.span();
      return create(span, List.of(new ExpressionNode.Star(span, List.of(), List.of())), from);
    }

    /** Returns the only input of a query without a filter, DISTINCT or grouping, or null. */
    public RelationNode.@Nullable TableName findProjectedTable() {
      RelationNode input =
          from instanceof RelationNode.AliasedRelation alias && alias.columns().isEmpty()
              ? alias.input()
              : from;
      // A stored view has its star in a subquery.
      RelationNode source =
          input instanceof Select inner && inner.isSelectAll() ? inner.findProjectedTable() : input;
      return source instanceof RelationNode.TableName table
              && !distinct
              && where == null
              && groupBy.equals(GroupBy.NONE)
              && having == null
              && qualify == null
          ? table
          : null;
    }

    public boolean isSelectAll() {
      return items.size() == 1
          && items.getFirst() instanceof ExpressionNode.Star star
          && star.excluded().isEmpty()
          && star.pattern() == null;
    }

    /** Returns whether the items are a star or {@code inputColumns}, which is null if unknown. */
    public boolean repeatsColumns(@Nullable List<String> inputColumns) {
      return isSelectAll()
          || (inputColumns != null
              && items.stream().allMatch(Select::isUnchangedColumn)
              && inputColumns.stream()
                  .map(name -> name.toLowerCase(Locale.ROOT))
                  .toList()
                  .equals(findColumnNames()));
    }

    private static boolean isUnchangedColumn(ExpressionNode item) {
      return item instanceof ExpressionNode.ColumnName
          || (item instanceof ExpressionNode.Alias alias
              && alias.value() instanceof ExpressionNode.ColumnName column
              && alias.names().equals(List.of(column.parts().getLast())));
    }

    /** Returns the lower-case names of the items, or null unless each is a column or an alias. */
    public @Nullable List<String> findColumnNames() {
      List<String> names = new ArrayList<>();
      for (ExpressionNode item : items) {
        switch (item) {
          case ExpressionNode.ColumnName column -> names.add(column.parts().getLast());
          case ExpressionNode.Alias alias -> names.addAll(alias.names());
          default -> {
            return null;
          }
        }
      }
      return names.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
    }

    public Select withItems(List<ExpressionNode> newItems) {
      return new Select(span, distinct, newItems, from, where, groupBy, having, windows, qualify);
    }

    public Select withWhere(ExpressionNode condition) {
      return new Select(span, distinct, items, from, condition, groupBy, having, windows, qualify);
    }

    /** Returns the expressions that are evaluated after the aggregation. */
    public List<Node> listOutputExpressions() {
      return Nodes.flattenParts(items, having, qualify, windows.values());
    }

    @Override
    public List<Node> listChildren() {
      return Nodes.flattenParts(from, where, groupBy.items, listOutputExpressions());
    }
  }

  record SetOperation(
      Span span, Kind kind, boolean keepsDuplicates, QueryNode left, QueryNode right)
      implements QueryNode {
    public enum Kind {
      UNION,
      INTERSECT,
      EXCEPT
    }

    @Override
    public List<Node> listChildren() {
      return List.of(left, right);
    }
  }

  record InlineTable(Span span, List<ExpressionNode> rows) implements QueryNode {
    @Override
    public List<Node> listChildren() {
      return List.copyOf(rows);
    }
  }

  /**
   * A query whose steps can be written only once the columns of their inputs are known, such as a
   * DataFrame's. {@code builder} runs for each binding, and must give equal steps each time.
   *
   * @param sources has all tables that the steps read
   */
  record DeferredQuery(
      Span span, List<Node> sources, Function<StepBinder, RelationNode.BoundRelation> builder)
      implements QueryNode {
    @Override
    public List<Node> listChildren() {
      return sources;
    }
  }

  /**
   * A query with any of ORDER BY, LIMIT and OFFSET.
   *
   * @param isRepartitioned whether Spark would give chosen rows to one task, which Willow does not
   */
  record OrderedQuery(
      Span span,
      QueryNode input,
      List<SortItem> order,
      @Nullable ExpressionNode limit,
      @Nullable ExpressionNode offset,
      boolean isRepartitioned)
      implements QueryNode {
    public OrderedQuery(
        Span span,
        QueryNode input,
        List<SortItem> order,
        @Nullable ExpressionNode limit,
        @Nullable ExpressionNode offset) {
      this(span, input, order, limit, offset, /* isRepartitioned= */ false);
    }

    @Override
    public List<Node> listChildren() {
      return Nodes.flattenParts(input, order, limit, offset);
    }
  }
}
