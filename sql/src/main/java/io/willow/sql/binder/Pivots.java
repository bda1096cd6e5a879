package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.findColumns;

import io.willow.columnar.DataType;
import io.willow.plan.AggregateFunction;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.Expression.Literal;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlPivot;
import org.apache.calcite.sql.SqlUnpivot;
import org.jspecify.annotations.Nullable;

/** Binds one PIVOT as filtered aggregates, or one UNPIVOT as an expansion. */
final class Pivots {
  private final ExpressionBinder binder;
  private final List<Expression> consumed = new ArrayList<>();
  private final List<NamedColumn> outputs = new ArrayList<>();
  private final SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>();
  private final Map<ColumnReference, Expression> results = new LinkedHashMap<>();

  Pivots(SqlNode input, Environment environment) {
    binder = new ExpressionBinder(FromBinder.bindFrom(input, environment), environment);
  }

  BoundQuery bindPivot(SqlPivot pivot) {
    Expression axis = consumeColumns(getOnlyItem(pivot.axisList));
    pivot.forEachNameValues(
        (alias, values) -> {
          SqlNode item = getOnlyItem(values);
          Expression value = binder.bindExpression(item);
          // Without an alias, Calcite passes the text of the item.
          String name =
              alias.equals(item.toString()) && value instanceof Literal literal
                  ? String.valueOf(literal.value())
                  : alias;
          ColumnReference matches =
              binder.assignColumn(createCall(ScalarFunction.IS_NOT_DISTINCT_FROM, axis, value));
          ColumnReference anyMatch = addMeasure(Measure.create(AggregateFunction.MAX, matches));
          pivot.forEachAgg(
              (suffix, aggregate) -> {
                // As in Spark, even a count is NULL for a value that does not occur.
                Expression result =
                    createCall(
                        ScalarFunction.IF,
                        anyMatch,
                        addMeasure(bindMeasure(aggregate, matches)),
                        Expressions.UNTYPED_NULL);
                outputs.add(
                    new NamedColumn(
                        "",
                        pivot.aggList.size() == 1
                            ? name
                            : name + "_" + (suffix == null ? outputs.size() : suffix),
                        binder.environment.allocator().assignColumn(result, results)));
              });
        });
    List<ColumnReference> keys =
        Lists.map(listKeptColumns(), column -> binder.assignColumn(column.value()));
    Relation aggregate =
        new Relation.Aggregate(binder.getRelation(), keys.stream().distinct().toList(), measures);
    return new BoundQuery(
        Relation.Project.appendColumns(aggregate, results),
        Lists.concat(listKeptColumns(), outputs));
  }

  private Measure bindMeasure(SqlNode node, ColumnReference filter) {
    AggregateSyntax syntax = node instanceof SqlCall call ? AggregateSyntax.parse(call) : null;
    if (syntax == null || !syntax.isAggregate() || syntax.filter() != null) {
      throw Errors.createInvalid("PIVOT needs calls of aggregate functions without FILTER");
    }
    syntax.getArguments().forEach(this::consumeColumns);
    Measure measure = syntax.bindMeasure(binder);
    return new Measure(
        measure.function(), measure.arguments(), filter, measure.distinct(), measure.orderings());
  }

  private ColumnReference addMeasure(Measure measure) {
    ColumnReference column = binder.environment.allocator().createColumn(measure.getType());
    measures.put(column, measure);
    return column;
  }

  BoundQuery bindUnpivot(SqlUnpivot unpivot) {
    List<Expression> labels = new ArrayList<>();
    unpivot.forEachNameValues(
        (columns, label) -> {
          consumeColumns(getOnlyItem(columns));
          labels.add(
              createString(
                  getOnlyItem(label == null ? columns : label) instanceof SqlIdentifier name
                      ? name.names.getLast()
                      : FunctionCalls.requireConstantString(
                          binder.bindExpression(getOnlyItem(label)))));
        });
    List<NamedColumn> kept = listKeptColumns();
    List<ColumnReference> keptColumns =
        List.copyOf(findColumns(kept.stream().map(NamedColumn::value)));
    ColumnReference label = addOutput(unpivot.axisList, DataType.VARCHAR);
    ColumnReference value = addOutput(unpivot.measureList, Expressions.findCommonType(consumed));
    List<List<Expression>> projections = new ArrayList<>();
    for (int index = 0; index < labels.size(); index++) {
      projections.add(
          Lists.concat(
              keptColumns,
              List.of(
                  labels.get(index),
                  binder.assignColumn(createCast(consumed.get(index), value.type())))));
    }
    Relation expanded =
        new Relation.Expand(
            binder.getRelation(), Lists.concat(keptColumns, List.of(label, value)), projections);
    return new BoundQuery(
        Relation.Filter.create(
            expanded,
            unpivot.includeNulls
                ? List.of()
                : List.of(createCall(ScalarFunction.IS_NOT_NULL, value))),
        Lists.concat(kept, outputs));
  }

  private ColumnReference addOutput(List<SqlNode> names, DataType type) {
    ColumnReference column = binder.environment.allocator().createColumn(type);
    outputs.add(new NamedColumn("", getOnlyItem(names).toString(), column));
    return column;
  }

  /** Binds {@code node} and excludes the columns that it reads from the output. */
  private Expression consumeColumns(SqlNode node) {
    consumed.add(binder.bindExpression(node));
    return consumed.getLast();
  }

  private List<NamedColumn> listKeptColumns() {
    Set<ColumnReference> excluded = findColumns(consumed.stream());
    return Lists.filter(
        binder.scope.expandStar(List.of()), column -> !excluded.contains(column.value()));
  }

  private static SqlNode getOnlyItem(@Nullable List<SqlNode> items) {
    if (items == null || items.size() != 1) {
      throw Errors.createUnsupported("A PIVOT or UNPIVOT over column tuples");
    }
    return items.getFirst();
  }
}
