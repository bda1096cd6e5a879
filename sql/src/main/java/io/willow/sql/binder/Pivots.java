package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.requireValue;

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
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlPivot;
import org.apache.calcite.sql.SqlUnpivot;

/** Binds one PIVOT as filtered aggregates, or one UNPIVOT as an expansion. */
final class Pivots {
  private final ExpressionBinder binder;
  private final List<Expression> consumed = new ArrayList<>();
  private final List<NamedColumn> outputs = new ArrayList<>();
  private final SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>();
  private final Map<ColumnReference, Expression> results = new LinkedHashMap<>();
  private final Map<ColumnReference, Expression> nullIfAbsentResults = new LinkedHashMap<>();

  Pivots(SqlNode input, Environment environment) {
    binder = new ExpressionBinder(FromBinder.bindFrom(input, environment), environment);
  }

  BoundQuery bindPivot(SqlPivot pivot) {
    List<Expression> axes = Lists.map(pivot.axisList, this::consumeColumns);
    pivot.forEachNameValues(
        (alias, items) -> {
          List<Expression> values =
              Lists.map(requireSize(items, axes.size()), binder::bindExpression);
          // Without an alias, Calcite passes the text of the items.
          String name =
              alias.equals(String.join("_", Lists.map(items, SqlNode::toString)))
                  ? formatValues(values)
                  : alias;
          ColumnReference matches =
              binder.assignColumn(
                  createConjunction(
                      IntStream.range(0, axes.size())
                          .mapToObj(
                              index ->
                                  createCall(
                                      ScalarFunction.IS_NOT_DISTINCT_FROM,
                                      axes.get(index),
                                      values.get(index)))
                          .toList()));
          ColumnReference anyMatch = addMeasure(Measure.create(AggregateFunction.MAX, matches));
          pivot.forEachAgg(
              (suffix, aggregate) -> {
                Expression value =
                    binder.bindWithAggregates(
                        call -> bindAggregate(call, matches),
                        () -> binder.bindExpression(aggregate));
                if (!Expressions.readsOnly(value, measures.keySet())) {
                  throw Errors.createInvalid(
                      "A column in PIVOT must be inside an aggregate function");
                }
                ColumnReference result =
                    binder.environment.allocator().createColumn(requireValue(value).type());
                results.put(result, requireValue(value));
                nullIfAbsentResults.put(
                    result,
                    createCall(
                        ScalarFunction.IF,
                        anyMatch,
                        requireValue(value),
                        Expressions.UNTYPED_NULL));
                outputs.add(
                    new NamedColumn(
                        "",
                        pivot.aggList.size() == 1
                            ? name
                            : name + "_" + (suffix == null ? outputs.size() : suffix),
                        result));
              });
        });
    List<ColumnReference> keys =
        Lists.map(listKeptColumns(), column -> binder.assignColumn(column.value()));
    Relation aggregate =
        RowAlignment.alignMeasures(
            new Relation.Aggregate(
                binder.getRelation(), keys.stream().distinct().toList(), measures),
            binder.environment.allocator(),
            aligned -> aligned);
    // For a value that does not occur, Spark gives NULL, even as a count, if all results are
    // numbers
    // or booleans. Otherwise it gives each aggregate of no rows.
    boolean isNullIfAbsent =
        results.keySet().stream()
            .map(Expression::type)
            .allMatch(type -> type.isNumeric() || type.equals(DataType.BOOLEAN));
    return new BoundQuery(
        Relation.Project.appendColumns(aggregate, isNullIfAbsent ? nullIfAbsentResults : results),
        Lists.concat(listKeptColumns(), outputs));
  }

  private static String formatValues(List<Expression> values) {
    String text =
        String.join(
            ", ",
            Lists.map(
                values,
                value ->
                    value instanceof Literal literal ? String.valueOf(literal.value()) : "value"));
    return values.size() == 1 ? text : "{" + text + "}";
  }

  private Expression bindAggregate(SqlCall call, ColumnReference filter) {
    AggregateSyntax syntax = AggregateSyntax.parse(call);
    if (syntax.filter() != null) {
      throw Errors.createUnsupported("FILTER in PIVOT");
    }
    consumed.addAll(binder.bindArguments(syntax.getArguments()));
    if (!Collections.disjoint(findColumns(consumed.stream()), measures.keySet())) {
      throw Errors.createInvalid("An aggregate function is not allowed here");
    }
    return new AggregateCallBinder(
            syntax, binder, null, measure -> addMeasure(measure.withFilter(filter)))
        .bindCall();
  }

  private ColumnReference addMeasure(Measure measure) {
    ColumnReference column = binder.environment.allocator().createColumn(measure.getType());
    measures.put(column, measure);
    return column;
  }

  BoundQuery bindUnpivot(SqlUnpivot unpivot) {
    List<Expression> labels = new ArrayList<>();
    List<List<Expression>> tuples = new ArrayList<>();
    unpivot.forEachNameValues(
        (columns, label) -> {
          tuples.add(
              Lists.map(requireSize(columns, unpivot.measureList.size()), this::consumeColumns));
          labels.add(
              createString(
                  String.join("_", Lists.map(label == null ? columns : label, this::formatLabel))));
        });
    List<NamedColumn> kept = listKeptColumns();
    List<ColumnReference> keptColumns =
        List.copyOf(findColumns(kept.stream().map(NamedColumn::value)));
    ColumnReference label =
        addOutput(requireSize(unpivot.axisList, 1).getFirst(), DataType.VARCHAR);
    List<ColumnReference> values = new ArrayList<>();
    for (SqlNode name : unpivot.measureList) {
      values.add(
          addOutput(
              name,
              Expressions.findCommonType(Lists.map(tuples, tuple -> tuple.get(values.size())))));
    }
    List<List<Expression>> projections = new ArrayList<>();
    for (List<Expression> tuple : tuples) {
      List<Expression> projection = new ArrayList<>(keptColumns);
      projection.add(labels.get(projections.size()));
      for (int index = 0; index < values.size(); index++) {
        projection.add(binder.assignColumn(createCast(tuple.get(index), values.get(index).type())));
      }
      projections.add(projection);
    }
    Relation expanded =
        new Relation.Expand(
            binder.getRelation(),
            Lists.concat(keptColumns, Lists.concat(List.of(label), values)),
            projections);
    Expression hasValue =
        createCall(
            ScalarFunction.OR,
            Lists.map(values, value -> createCall(ScalarFunction.IS_NOT_NULL, value)));
    return new BoundQuery(
        Relation.Filter.create(expanded, unpivot.includeNulls ? List.of() : List.of(hasValue)),
        Lists.concat(kept, outputs));
  }

  private String formatLabel(SqlNode label) {
    return label instanceof SqlIdentifier name
        ? name.names.getLast()
        : FunctionCalls.requireConstantString(binder.bindExpression(label));
  }

  private ColumnReference addOutput(SqlNode name, DataType type) {
    ColumnReference column = binder.environment.allocator().createColumn(type);
    outputs.add(new NamedColumn("", name.toString(), column));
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

  private static List<SqlNode> requireSize(List<SqlNode> items, int size) {
    if (items.size() != size) {
      throw Errors.createInvalid("Expected a tuple of " + size + " items, got " + items.size());
    }
    return items;
  }
}
