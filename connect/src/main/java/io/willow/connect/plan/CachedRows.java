package io.willow.connect.plan;

import static java.util.Objects.requireNonNull;

import io.willow.connect.plan.Frame.Column;
import io.willow.plan.expression.Expression;
import io.willow.sql.binder.BoundQuery;
import io.willow.sql.binder.NamedColumn;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.RelationNode.BoundRelation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The stored rows of a cached DataFrame: the columns of its frame, including the hidden keys of a
 * join with USING.
 */
final class CachedRows {
  private static final String OUTPUT_PREFIX = "output_";

  private CachedRows() {}

  /** Returns the outputs in {@code stored} without a lineage, which only their source has. */
  static Frame createFrame(BoundQuery stored) {
    return new Frame(
        stored,
        stored.columns().stream()
            .filter(column -> column.name().startsWith(OUTPUT_PREFIX))
            .map(
                column ->
                    Column.createNew(column)
                        .rename(column.name().substring(OUTPUT_PREFIX.length())))
            .toList(),
        List.of(),
        List.of());
  }

  static BoundRelation selectStoredColumns(Frame frame) {
    return new BoundRelation(
        Syntax.NO_SPAN,
        new BoundQuery(frame.binding.relation(), listStoredColumns(frame), frame.binding.order()));
  }

  private static List<NamedColumn> listStoredColumns(Frame frame) {
    List<NamedColumn> columns = new ArrayList<>();
    for (Column column : frame.columns) {
      String prefix = column.named().requiresQualifier() ? "key_" : OUTPUT_PREFIX;
      columns.add(new NamedColumn("", prefix + column.getName(), column.named().value()));
    }
    // A table needs a column.
    return columns.isEmpty() ? List.of(new NamedColumn("", "none", Expressions.TRUE)) : columns;
  }

  /**
   * Returns {@code frame} with its lineage, but with the {@code stored} rows and without dropped
   * columns. As in Spark, a cache no longer applies once another session has changed its columns.
   */
  static Frame replaceRows(Frame frame, BoundQuery stored) {
    List<NamedColumn> expected = listStoredColumns(frame);
    if (!describeColumns(expected).equals(describeColumns(stored.columns()))) {
      return frame;
    }
    Map<Expression, Expression> storedValues = new HashMap<>();
    for (int index = 0; index < expected.size(); index++) {
      storedValues.putIfAbsent(expected.get(index).value(), stored.columns().get(index).value());
    }
    List<Column> columns = new ArrayList<>();
    for (Column column : frame.columns) {
      NamedColumn named = column.named();
      Expression value =
          named.value() instanceof Expression.Literal
              ? named.value()
              : requireNonNull(storedValues.get(named.value()));
      columns.add(
          new Column(
              column.id(),
              new NamedColumn(named.qualifier(), named.name(), value, named.requiresQualifier())));
    }
    return new Frame(stored, columns, List.of(), List.of(frame));
  }

  private static List<List<?>> describeColumns(List<NamedColumn> columns) {
    return Lists.map(columns, column -> List.of(column.name(), column.value().type()));
  }
}
