package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.createLong;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.substitute;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Decorrelator;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.AnyComparison;
import io.willow.sql.syntax.ExpressionNode.Exists;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.ExpressionNode.ScalarSubquery;
import io.willow.sql.syntax.ExpressionNode.Subquery;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.QueryNode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns subqueries in expressions into joins with the enclosing query's relation. */
record SubqueryBinder(ExpressionBinder binder) {
  /** Applies a filter condition as a semi or anti join, if it is one. */
  boolean tryFilteringJoin(ExpressionNode condition) {
    boolean negated = condition instanceof Operation not && not.operator() == Operator.NOT;
    ExpressionNode operand = negated ? ((Operation) condition).operands().getFirst() : condition;

    if (!(operand instanceof Subquery call)
        || !(call instanceof Exists || (isMembership(call) && !negated))) {
      return false;
    }
    BoundQuery subquery = bindSubquery(call.query());
    addJoin(
        negated ? JoinType.PROBE_ANTI : JoinType.PROBE_SEMI,
        subquery.relation(),
        bindComparisons(call, subquery),
        null);
    return true;
  }

  static boolean isMembership(ExpressionNode node) {
    return node instanceof AnyComparison any && any.comparison() == Operator.EQUAL;
  }

  /** Binds NOT IN, which is false unless every comparison is false. */
  Expression bindNonMembership(Subquery call) {
    if (isThreeValued(call)) {
      return createCall(ScalarFunction.NOT, bindPredicate(call));
    }
    BoundQuery subquery = bindSubquery(call.query());
    List<Expression> comparisons = bindComparisons(call, subquery);
    ColumnReference anyTrue = addMarkJoin(subquery.relation(), comparisons);
    binder.environment.allocator().getInFlags().addMark(anyTrue, createKey(call));
    return createCall(
        ScalarFunction.AND,
        createCall(ScalarFunction.NOT, anyTrue),
        createCall(ScalarFunction.NOT, addUnknownTest(subquery.relation(), comparisons)));
  }

  private boolean isThreeValued(Subquery membership) {
    return binder.environment.allocator().getInFlags().isThreeValued(createKey(membership));
  }

  /** Identifies {@code subquery} in every expansion of its CTE or view. */
  private Object createKey(Subquery subquery) {
    return List.of(binder.environment.source().getText(), subquery.span());
  }

  Expression bindValue(Subquery subquery) {
    return subquery instanceof ScalarSubquery
        ? bindScalar(subquery.query())
        : bindPredicate(subquery);
  }

  private Expression bindPredicate(Subquery call) {
    BoundQuery subquery = bindSubquery(call.query());
    List<Expression> comparisons = bindComparisons(call, subquery);
    ColumnReference anyTrue = addMarkJoin(subquery.relation(), comparisons);
    if (call instanceof Exists) {
      return anyTrue;
    }
    if (isMembership(call)
        && !isThreeValued(call)
        && !(((Call) comparisons.getFirst()).arguments().getFirst() instanceof Literal literal
            && literal.value() == null)) {
      binder.environment.allocator().getInFlags().addMark(anyTrue, createKey(call));
      return anyTrue;
    }
    return new Call(
        ScalarFunction.CASE,
        List.of(
            anyTrue,
            Expressions.TRUE,
            addUnknownTest(subquery.relation(), comparisons),
            new Literal(null, DataType.BOOLEAN),
            Expressions.FALSE),
        DataType.BOOLEAN);
  }

  /** Returns whether any row of {@code subquery} compares as NULL. */
  private Expression addUnknownTest(Relation subquery, List<Expression> comparisons) {
    if (comparisons.size() > 1) {
      return addUnknownRowTest(subquery, comparisons);
    }
    // For one column, only the presence of NULL and of other values matters: at most two rows.
    List<Expression> sides = ((Call) comparisons.getFirst()).arguments();
    ColumnReference isNull = binder.environment.allocator().createColumn(DataType.BOOLEAN);
    Relation summary =
        Aggregate.createDistinct(
            Project.appendColumns(
                subquery, Map.of(isNull, createCall(ScalarFunction.IS_NULL, sides.getLast()))),
            List.of(isNull));
    return addMarkJoin(
        summary,
        List.of(
            createCall(
                ScalarFunction.OR, isNull, createCall(ScalarFunction.IS_NULL, sides.getFirst()))));
  }

  /** Only a row with a NULL can compare as NULL, so only such rows are compared with all others. */
  private Expression addUnknownRowTest(Relation subquery, List<Expression> comparisons) {
    IntFunction<Expression> hasNull =
        side ->
            createCall(
                ScalarFunction.OR,
                Lists.map(
                    comparisons,
                    comparison ->
                        createCall(
                            ScalarFunction.IS_NULL, ((Call) comparison).arguments().get(side))));
    Expression isUnknown = createCall(ScalarFunction.IS_NULL, createConjunction(comparisons));
    // As a hash key, this constant excludes the outer rows that have no NULL.
    ColumnReference alwaysTrue = binder.environment.allocator().createColumn(DataType.BOOLEAN);
    return createCall(
        ScalarFunction.OR,
        addMarkJoin(subquery, List.of(hasNull.apply(1), isUnknown)),
        addMarkJoin(
            Project.appendColumns(subquery, Map.of(alwaysTrue, Expressions.TRUE)),
            List.of(createCall(ScalarFunction.EQUAL, hasNull.apply(0), alwaysTrue), isUnknown)));
  }

  private Expression bindScalar(QueryNode query) {
    BoundQuery subquery = bindSubquery(query);
    if (subquery.columns().size() != 1) {
      throw Errors.createInvalid(
          "A scalar subquery must have one column, got " + subquery.columns().size());
    }
    if (findRandomItem(query) instanceof ExpressionNode item) {
      // Spark inlines such a subquery, so each outer row has its own value.
      return binder.bindOperand(item);
    }
    Expression value = subquery.columns().getFirst().value();
    Expression overAggregate = value;
    Relation relation = subquery.relation();
    while (relation instanceof Project project) {
      overAggregate = substitute(overAggregate, project.assignments());
      relation = project.input();
    }
    if (relation instanceof Aggregate aggregate && aggregate.keys().isEmpty()) {
      return joinAggregate(aggregate, overAggregate);
    }
    // The row count is checked after the join, since groups that no outer row reads may be larger.
    ColumnAllocator allocator = binder.environment.allocator();
    ColumnReference input = allocator.createColumn(value.type());
    ColumnReference result = allocator.createColumn(value.type());
    ColumnReference rowCount = allocator.createColumn(DataType.BIGINT);
    SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>();
    measures.put(result, Measure.create(AggregateFunction.MIN, input));
    measures.put(rowCount, Measure.create(AggregateFunction.COUNT));
    Expression error =
        createCall(
            ScalarFunction.RAISE_ERROR,
            createCall(
                ScalarFunction.CONCAT,
                createString("A scalar subquery returned more than one row: "),
                rowCount));
    Expression check =
        new Call(
            ScalarFunction.CASE,
            List.of(createCall(ScalarFunction.GREATER_THAN, rowCount, createLong(1)), error),
            DataType.VARCHAR);
    return joinAggregate(
        new Aggregate(
            Project.appendColumns(subquery.relation(), Map.of(input, value)), List.of(), measures),
        new Call(
            ScalarFunction.CASE,
            List.of(createCall(ScalarFunction.IS_NULL, check), result),
            result.type()));
  }

  /** Returns the expression of a subquery that consists of one expression with a random value. */
  private static @Nullable ExpressionNode findRandomItem(QueryNode query) {
    if (!(query instanceof QueryNode.Select select) || select.listChildren().size() != 1) {
      return null;
    }
    ExpressionNode item = select.items().getFirst().stripAlias();
    return item.streamOwnNodes()
                .anyMatch(node -> node instanceof FunctionCall call && call.isRandom())
            && item.streamOwnNodes()
                .noneMatch(
                    node ->
                        node instanceof ExpressionNode.Over
                            || Generators.isGenerator(node)
                            || (node instanceof FunctionCall call
                                && AggregateCallBinder.isAggregate(call)))
        ? item
        : null;
  }

  private Expression joinAggregate(Aggregate aggregate, Expression value) {
    Relation outer = binder.getRelation();
    Decorrelator.Result groups =
        new Decorrelator(binder.environment.allocator(), outer).decorrelateGroups(aggregate);
    // An uncorrelated aggregate has exactly one row, and an inner join can be reordered.
    binder.setRelation(
        new Join(
            groups.conjuncts().isEmpty() ? JoinType.INNER : JoinType.PROBE_OUTER,
            outer,
            groups.relation(),
            groups.conjuncts()));
    Map<ColumnReference, Expression> results = new HashMap<>();
    aggregate
        .measures()
        .forEach((column, measure) -> results.put(column, measure.restoreEmptyResult(column)));
    return substitute(value, results);
  }

  private BoundQuery bindSubquery(QueryNode query) {
    return QueryBinder.bindQuery(query, binder.environment.withOuter(binder));
  }

  private List<Expression> bindComparisons(Subquery call, BoundQuery subquery) {
    if (!(call instanceof AnyComparison any)) {
      return List.of();
    }
    List<Expression> values = binder.bindRow(any.value());
    if (values.size() != subquery.columns().size()) {
      throw Errors.createInvalid(
          "The subquery has " + subquery.columns().size() + " columns, expected " + values.size());
    }
    ScalarFunction comparison = Operators.getFunction(any.comparison());
    if (values.size() > 1 && !isMembership(any)) {
      // Only an equality of rows is a conjunction over their columns.
      List<String> names =
          IntStream.range(0, values.size()).mapToObj(index -> "col" + index).toList();
      return List.of(
          Comparisons.createComparison(
              comparison,
              NestedValues.createStruct(names, values),
              NestedValues.createStruct(names, Lists.map(subquery.columns(), NamedColumn::value))));
    }
    return IntStream.range(0, values.size())
        .mapToObj(
            index ->
                createCall(
                    comparison,
                    Comparisons.normalizeKey(values.get(index)),
                    Comparisons.normalizeKey(subquery.columns().get(index).value())))
        .toList();
  }

  private ColumnReference addMarkJoin(Relation subquery, List<Expression> conjuncts) {
    ColumnReference mark = binder.environment.allocator().createColumn(DataType.BOOLEAN);
    addJoin(JoinType.MARK, subquery, conjuncts, mark);
    return mark;
  }

  private void addJoin(
      JoinType type,
      Relation subquery,
      List<Expression> conjuncts,
      @Nullable ColumnReference mark) {
    Relation outer = binder.getRelation();
    Decorrelator.Result result =
        new Decorrelator(binder.environment.allocator(), outer).decorrelate(subquery);
    binder.setRelation(
        new Join(
            type, outer, result.relation(), Lists.concat(result.conjuncts(), conjuncts), mark));
  }
}
