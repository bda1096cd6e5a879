package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Alias;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.RelationNode.Pivot;
import io.willow.sql.syntax.RelationNode.Unpivot;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Binds one PIVOT as filtered aggregates, or one UNPIVOT as an expansion. */
final class Pivots {
  private final ExpressionBinder binder;
  private final List<Expression> consumed = new ArrayList<>();

  /** An untyped NULL has no column of its own, so only its name identifies it. */
  private final Set<String> consumedNullNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  private final List<NamedColumn> outputs = new ArrayList<>();
  private final SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>();
  private final Map<ColumnReference, Expression> results = new LinkedHashMap<>();
  private final Map<ColumnReference, Expression> nullIfAbsentResults = new LinkedHashMap<>();

  Pivots(RelationNode input, Environment environment) {
    binder = new ExpressionBinder(FromBinder.bindFrom(input, environment), environment);
  }

  BoundQuery bindPivot(Pivot pivot) {
    List<Expression> axes = Lists.map(pivot.columns(), this::consumeColumns);
    for (ExpressionNode item : pivot.values()) {
      List<Expression> values =
          axes.size() == 1
              ? List.of(binder.bindExpression(item.stripAlias()))
              : Lists.map(
                  requireSize(item.stripAlias().listRowFields(), axes.size()),
                  binder::bindExpression);
      String name = item instanceof Alias alias ? alias.names().getFirst() : formatValues(values);
      ColumnReference matches =
          binder.assignColumn(
              createConjunction(
                  IntStream.range(0, axes.size())
                      .mapToObj(
                          index ->
                              Comparisons.createComparison(
                                  ScalarFunction.IS_NOT_DISTINCT_FROM,
                                  axes.get(index),
                                  FunctionCalls.createCheckedCast(
                                      values.get(index), requireValue(axes.get(index)).type())))
                      .toList()));
      Expression anyMatch =
          createCall(
              ScalarFunction.GREATER_THAN,
              addMeasure(Measure.create(AggregateFunction.COUNT).withFilter(matches)),
              Expressions.createLong(0));
      for (ExpressionNode aggregate : pivot.aggregates()) {
        ColumnReference result = addResult(aggregate.stripAlias(), matches, anyMatch);
        String suffix =
            aggregate instanceof Alias alias
                ? alias.names().getFirst()
                : new ExpressionNames(binder).formatExpression(aggregate);
        outputs.add(
            new NamedColumn(
                "", pivot.aggregates().size() == 1 ? name : name + "_" + suffix, result));
      }
    }
    // For a value that does not occur, Spark gives NULL, even as a count, if all results are
    // numbers
    // or booleans. Otherwise it gives each aggregate of no rows, and FIRST and LAST skip NULL.
    boolean isNullIfAbsent =
        results.keySet().stream()
            .map(Expression::type)
            .allMatch(type -> type.isNumeric() || type.equals(DataType.BOOLEAN));

    if (!isNullIfAbsent) {
      measures.replaceAll((_, measure) -> AggregateCallBinder.ignoreNulls(measure, binder));
    }
    List<NamedColumn> keptColumns =
        Lists.map(
            pivot.keys() == null ? listKeptColumns() : Lists.map(pivot.keys(), this::bindKey),
            column ->
                new NamedColumn(
                    column.qualifier(), column.name(), binder.assignKey(column.value())));
    List<ColumnReference> keys = Lists.map(keptColumns, column -> (ColumnReference) column.value());
    Relation aggregate =
        RowAlignment.alignMeasures(
            new Relation.Aggregate(
                binder.getRelation(), keys.stream().distinct().toList(), measures),
            binder.environment.allocator(),
            aligned -> aligned);
    return new BoundQuery(
        Relation.Project.appendColumns(aggregate, isNullIfAbsent ? nullIfAbsentResults : results),
        Lists.concat(keptColumns, outputs));
  }

  private NamedColumn bindKey(ExpressionNode key) {
    Expression value = binder.bindExpression(key.stripAlias());
    return new NamedColumn("", new ExpressionNames(binder).deriveName(key), value);
  }

  private ColumnReference addResult(
      ExpressionNode aggregate, ColumnReference matches, Expression anyMatch) {
    Expression value =
        requireValue(
            binder.bindWithAggregates(
                call -> bindAggregate(call, matches), () -> binder.bindExpression(aggregate)));
    if (!Expressions.readsOnly(value, measures.keySet())) {
      throw Errors.createInvalid("A column in PIVOT must be inside an aggregate function");
    }
    ColumnReference result = binder.environment.allocator().createColumn(value.type());
    results.put(result, value);
    nullIfAbsentResults.put(
        result, createCall(ScalarFunction.IF, anyMatch, value, Expressions.UNTYPED_NULL));
    return result;
  }

  private static String formatValues(List<Expression> values) {
    return values.size() == 1 ? formatValue(values.getFirst()) : "{" + formatList(values) + "}";
  }

  private static String formatList(List<Expression> values) {
    return String.join(", ", Lists.map(values, Pivots::formatValue));
  }

  /** Returns the text of a cast to a string. */
  private static String formatValue(Expression value) {
    return switch (value) {
      case Call call when call.function() == ScalarFunction.MAKE_STRUCT ->
          "{" + formatList(call.arguments()) + "}";
      case Call call when call.function() == ScalarFunction.MAKE_ARRAY ->
          "[" + formatList(call.arguments()) + "]";
      case Literal(BigDecimal decimal, _) -> decimal.toPlainString();
      case Literal literal
          when !value.type().isTimestamp()
              && !value.type().isInterval()
              && !value.type().equals(DataType.BINARY) ->
          String.valueOf(literal.value());
      default -> {
        if (createCast(value, DataType.VARCHAR) instanceof Literal(String text, _)) {
          yield text;
        }
        throw Errors.createInvalid("A computed value of PIVOT needs an alias");
      }
    };
  }

  private Expression bindAggregate(FunctionCall syntax, ColumnReference filter) {
    if (syntax.filter() != null) {
      throw Errors.createUnsupported("FILTER in PIVOT");
    }

    consumed.addAll(binder.bindArguments(AggregateCallBinder.listArguments(syntax)));
    syntax.order().forEach(item -> consumeColumns(item.key()));
    if (!Collections.disjoint(findColumns(consumed.stream()), measures.keySet())) {
      throw Errors.createInvalid("An aggregate function is not allowed here");
    }
    return new AggregateCallBinder(
            syntax,
            binder,
            null,
            measure -> addMeasure(AggregateCallBinder.addCondition(measure, filter, binder)))
        .bindCall();
  }

  private ColumnReference addMeasure(Measure measure) {
    ColumnReference column = binder.environment.allocator().createColumn(measure.getType());
    measures.put(column, measure);
    return column;
  }

  BoundQuery bindUnpivot(Unpivot unpivot) {
    List<Expression> labels = new ArrayList<>();
    List<List<Expression>> tuples = new ArrayList<>();
    for (ExpressionNode source : unpivot.sources()) {
      List<ExpressionNode> columns = source.stripAlias().listRowFields();
      tuples.add(
          Lists.map(requireSize(columns, unpivot.valueColumns().size()), this::consumeColumns));
      List<String> names =
          source instanceof Alias alias
              ? alias.names()
              : Lists.map(columns, column -> ((ColumnName) column).parts().getLast());
      labels.add(createString(String.join("_", names)));
    }
    List<NamedColumn> kept = listKeptColumns();
    List<ColumnReference> keptColumns =
        List.copyOf(findColumns(kept.stream().map(NamedColumn::value)));
    ColumnReference label = addOutput(unpivot.nameColumn(), DataType.VARCHAR);
    List<ColumnReference> values = new ArrayList<>();
    for (String name : unpivot.valueColumns()) {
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
        Relation.Filter.create(expanded, unpivot.includesNulls() ? List.of() : List.of(hasValue)),
        Lists.concat(kept, outputs));
  }

  private ColumnReference addOutput(String name, DataType type) {
    ColumnReference column = binder.environment.allocator().createColumn(type);
    outputs.add(new NamedColumn("", name, column));
    return column;
  }

  /** Binds {@code node} and excludes the columns that it reads from the output. */
  private Expression consumeColumns(ExpressionNode node) {
    consumed.add(binder.bindExpression(node));
    if (node instanceof ColumnName name && consumed.getLast().equals(Expressions.UNTYPED_NULL)) {
      consumedNullNames.add(name.parts().getLast());
    }
    return consumed.getLast();
  }

  private List<NamedColumn> listKeptColumns() {
    Set<ColumnReference> excluded = findColumns(consumed.stream());
    return Lists.filter(
        binder.scope.expandStar(List.of()),
        column -> !excluded.contains(column.value()) && !consumedNullNames.contains(column.name()));
  }

  private static List<ExpressionNode> requireSize(List<ExpressionNode> items, int size) {
    if (items.size() != size) {
      throw Errors.createInvalid("Expected a tuple of " + size + " items, got " + items.size());
    }
    return items;
  }
}
