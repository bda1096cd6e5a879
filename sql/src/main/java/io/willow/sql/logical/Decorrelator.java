package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns a subquery that reads columns of an outer relation into a relation and join conditions.
 *
 * <p>Correlated predicates are pulled up where that is possible. Otherwise the subquery is
 * evaluated for the domain, the distinct values of the outer columns that it reads.
 */
public final class Decorrelator {
  /**
   * Joining the outer relation with {@code relation} on {@code conjuncts} gives each row's result.
   */
  public record Result(Relation relation, List<Expression> conjuncts) {}

  private final ColumnAllocator allocator;
  private final Relation outer;
  private final Set<ColumnReference> outerColumns;

  public Decorrelator(ColumnAllocator allocator, Relation outer) {
    this.allocator = allocator;
    this.outer = outer;
    this.outerColumns = new HashSet<>(outer.columns());
  }

  public Result decorrelate(Relation subquery) {
    Result result = pullPredicates(subquery);
    return result != null ? result : joinDomain(subquery);
  }

  /** Like {@link #decorrelate}, but an outer row whose input is empty may get no group. */
  public Result decorrelateGroups(Aggregate aggregate) {
    Result result = pullThroughAggregate(aggregate);
    return result != null ? result : joinDomain(aggregate);
  }

  /** Returns the columns of the outer relation that {@code relation} reads. */
  public Set<ColumnReference> findOuterColumns(Relation relation) {
    Set<ColumnReference> columns = Expressions.findColumns(relation.streamExpressions());
    columns.retainAll(outerColumns);
    relation.inputs().forEach(input -> input.columns().forEach(columns::remove));
    relation.inputs().forEach(input -> columns.addAll(findOuterColumns(input)));
    return columns;
  }

  private boolean isCorrelated(Expression expression) {
    return !Collections.disjoint(outerColumns, Expressions.findColumns(expression));
  }

  private @Nullable Result pullPredicates(Relation relation) {
    if (findOuterColumns(relation).isEmpty()) {
      return new Result(relation, List.of());
    }
    if (RowOrders.isSortMarker(relation)) {
      return pullPredicates(relation.inputs().getFirst());
    }
    if (relation instanceof Aggregate aggregate) {
      return aggregate.keys().isEmpty() ? null : pullThroughAggregate(aggregate);
    }
    if (!(relation instanceof Filter)
        && relation.streamExpressions().anyMatch(this::isCorrelated)) {
      return null;
    }
    Result input = pullPredicates(relation.inputs().getFirst());
    if (input == null) {
      return null;
    }
    return switch (relation) {
      case Filter filter ->
          new Result(
              Filter.create(
                  input.relation,
                  Lists.filter(filter.conjuncts(), conjunct -> !isCorrelated(conjunct))),
              Lists.concat(input.conjuncts, Lists.filter(filter.conjuncts(), this::isCorrelated)));
      case Project project ->
          new Result(
              Project.create(
                  input.relation,
                  Lists.filter(
                      input.relation.columns(),
                      Expressions.findColumns(input.conjuncts.stream())::contains),
                  project.assignments()),
              input.conjuncts);
      case Join join
          when join.type().allowsBroadcast() && findOuterColumns(join.right()).isEmpty() ->
          new Result(
              new Join(join.type(), input.relation, join.right(), join.conjuncts(), join.mark()),
              input.conjuncts);
      default -> null;
    };
  }

  private @Nullable Result pullThroughAggregate(Aggregate aggregate) {
    Result input = pullPredicates(aggregate.input());
    if (input == null || aggregate.streamExpressions().anyMatch(this::isCorrelated)) {
      return null;
    }
    Set<ColumnReference> keys = new LinkedHashSet<>(aggregate.keys());
    Map<ColumnReference, Expression> computedKeys = new LinkedHashMap<>();
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : input.conjuncts) {
      Equality equality = Equality.match(conjunct, input.relation.columns()).orElse(null);
      if (equality == null) {
        return null;
      }
      ColumnReference key = allocator.assignColumn(equality.left(), computedKeys);
      keys.add(key);
      conjuncts.add(new Equality(key, equality.right(), equality.nullSafe()).toExpression());
    }
    return new Result(
        new Aggregate(
            Project.appendColumns(input.relation, computedKeys),
            List.copyOf(keys),
            aggregate.measures()),
        conjuncts);
  }

  private Result joinDomain(Relation subquery) {
    List<ColumnReference> keys = List.copyOf(findOuterColumns(subquery));
    List<Expression> checks =
        keys.stream()
            .filter(key -> key.type().isFloatingPoint() && observesSignOfZero(subquery))
            .map(Decorrelator::rejectNegativeZero)
            .toList();
    Relation domain =
        Aggregate.createDistinct(Filter.create(skipSubqueryJoins(outer, keys), checks), keys);
    return renameDomain(pushDomain(subquery, domain), domain);
  }

  private static boolean observesSignOfZero(Relation relation) {
    return relation.streamExpressions().anyMatch(Decorrelator::observesSignOfZero)
        || relation.inputs().stream().anyMatch(Decorrelator::observesSignOfZero);
  }

  private static boolean observesSignOfZero(Expression expression) {
    if (!(expression instanceof Call call)) {
      return false;
    }
    boolean usesSign =
        call.type().equals(DataType.VARCHAR)
            || call.function() == ScalarFunction.ATAN2
            || call.function() == ScalarFunction.POWER;
    return call.arguments().stream()
        .anyMatch(
            argument ->
                (usesSign && argument.type().isFloatingPoint()) || observesSignOfZero(argument));
  }

  /** The domain merges -0.0 with 0.0, so a row with -0.0 would get the result for 0.0. */
  private static Expression rejectNegativeZero(ColumnReference key) {
    return Expressions.createCall(
        ScalarFunction.IF,
        Expressions.createCall(
            ScalarFunction.EQUAL,
            Expressions.createCast(key, DataType.VARCHAR),
            Expressions.createString("-0.0")),
        Expressions.createFailingCondition(
            "This correlated subquery cannot distinguish the outer value -0.0 from 0.0; use a"
                + " join"),
        Expressions.TRUE);
  }

  /** Without this, each subquery would copy the ones before it, and the plan would double. */
  private static Relation skipSubqueryJoins(Relation relation, List<ColumnReference> keys) {
    boolean keepsEveryRow =
        relation instanceof Project
            || (relation instanceof Join join
                && (join.type() == JoinType.PROBE_OUTER || join.type() == JoinType.MARK));
    return keepsEveryRow && relation.inputs().getFirst().columns().containsAll(keys)
        ? skipSubqueryJoins(relation.inputs().getFirst(), keys)
        : relation;
  }

  /** Gives the domain's columns in {@code relation} new ids, and equates them with the old ones. */
  private Result renameDomain(Relation relation, Relation domain) {
    Map<ColumnReference, Expression> copies = new LinkedHashMap<>();
    domain.columns().forEach(column -> copies.put(allocator.createColumn(column.type()), column));
    return new Result(
        Project.create(
            relation,
            Lists.filter(relation.columns(), column -> !copies.containsValue(column)),
            copies),
        Equality.equateCopies(copies));
  }

  /**
   * Returns {@code relation} evaluated for each row of {@code domain}, with the domain's columns.
   */
  private Relation pushDomain(Relation relation, Relation domain) {
    if (findOuterColumns(relation).isEmpty()) {
      return new Join(JoinType.INNER, relation, domain, List.of());
    }
    List<ColumnReference> keys = domain.columns();
    if (relation instanceof Join join
        && join.type().allowsBroadcast()
        && findOuterColumns(join.right()).isEmpty()) {
      return new Join(
          join.type(),
          pushDomain(join.left(), domain),
          join.right(),
          join.conjuncts(),
          join.mark());
    }
    Relation rewritten = relation.mapInputs(input -> pushDomain(input, domain));
    return switch (rewritten) {
      case Project project -> Project.create(project.input(), keys, project.assignments());
      case Aggregate aggregate -> groupByDomain(aggregate, domain);
      case Relation.Expand expand ->
          new Relation.Expand(
              expand.input(),
              Lists.concat(expand.columns(), keys),
              Lists.map(expand.projections(), projection -> Lists.concat(projection, keys)));
      case Relation.Window window ->
          new Relation.Window(
              window.input(),
              Lists.union(keys, window.partitionKeys()),
              window.orderKeys(),
              window.call(),
              window.operands(),
              window.output());
      case Relation.Union union ->
          new Relation.Union(union.inputs(), Lists.concat(union.columns(), keys));
      case Relation.Limit limit when RowOrders.isSortMarker(limit) -> limit.input();
      case Relation.Limit limit -> {
        ColumnReference number = limit.ties().id();
        yield new Filter(
            Relation.Window.createRowNumber(limit.input(), keys, limit.keys(), number),
            List.of(
                Expressions.createCall(
                    ScalarFunction.LESS_THAN_OR_EQUAL,
                    number,
                    Expressions.createLong(limit.offset() + limit.limit())),
                Expressions.createCall(
                    ScalarFunction.GREATER_THAN, number, Expressions.createLong(limit.offset()))));
      }
      case Join join -> {
        if (!join.type().allowsBroadcast()) {
          throw new WillowException(
              ErrorCode.UNSUPPORTED,
              "A FULL JOIN that reads columns of an outer query is not supported");
        }
        Result right = renameDomain(join.right(), domain);
        yield new Join(
            join.type(),
            join.left(),
            right.relation,
            Lists.concat(join.conjuncts(), right.conjuncts),
            join.mark());
      }
      default -> rewritten;
    };
  }

  private Relation groupByDomain(Aggregate aggregate, Relation domain) {
    if (!aggregate.keys().isEmpty()) {
      return new Aggregate(
          aggregate.input(), Lists.union(domain.columns(), aggregate.keys()), aggregate.measures());
    }
    // A global aggregate has a row for every domain value, including those without input rows.
    SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>();
    Map<ColumnReference, Expression> results = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (output, measure) -> {
              ColumnReference column = allocator.createColumn(output.type());
              measures.put(column, measure);
              results.put(output, measure.restoreEmptyResult(column));
            });
    Result groups =
        renameDomain(new Aggregate(aggregate.input(), domain.columns(), measures), domain);
    return Project.create(
        new Join(JoinType.PROBE_OUTER, domain, groups.relation, groups.conjuncts),
        domain.columns(),
        results);
  }
}
