package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.findColumns;

import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.JoinType;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Membership;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Negates conditions. Spark inlines the flags of derived tables, moves NOT down to each IN
 * subquery, and only then takes an unknown IN or NOT IN as false. So the negation of a false IN can
 * be false.
 */
final class Negations {
  private static final Set<JoinType> LEFT_ONLY_JOINS =
      Set.of(JoinType.MARK, JoinType.PROBE_SEMI, JoinType.PROBE_ANTI, JoinType.PROBE_OUTER);

  private final ExpressionBinder binder;

  /** GROUP BY and ORDER BY may repeat a negation, which has extended the relation. */
  private final Map<Expression, Optional<Expression>> results = new HashMap<>();

  private final Set<Relation> conditionJoins = Collections.newSetFromMap(new IdentityHashMap<>());

  Negations(ExpressionBinder binder) {
    this.binder = binder;
  }

  /** Spark inlines no flag of the inputs of {@code join} into its ON clause. */
  void enterCondition(Join join) {
    conditionJoins.add(join);
  }

  /** Forgets the results that read other columns than {@code columns}. */
  void retainResults(Set<ColumnReference> columns) {
    results.values().removeIf(result -> !columns.containsAll(findColumns(result.stream())));
  }

  Expression negateCondition(Expression condition) {
    return tryNegate(condition).orElseGet(() -> createCall(ScalarFunction.NOT, condition));
  }

  /** Recognizes {@code flag = false} and {@code flag <> true} of a flag with an IN subquery. */
  Optional<Expression> tryNegateComparand(ScalarFunction comparison, List<Expression> operands) {
    return findComparand(comparison, operands, Expressions.FALSE, Expressions.TRUE)
        .flatMap(this::tryNegate);
  }

  /** Returns the {@code flag} of {@code flag = equal} or {@code flag <> unequal}. */
  private static Optional<Expression> findComparand(
      ScalarFunction comparison, List<Expression> operands, Expression equal, Expression unequal) {
    int index =
        switch (comparison) {
          case EQUAL -> operands.indexOf(equal);
          case NOT_EQUAL -> operands.indexOf(unequal);
          default -> -1;
        };
    return index < 0 ? Optional.empty() : Optional.of(operands.get(1 - index));
  }

  /**
   * Takes a conjunct of a filter. If that negates a flag from below a union, an aggregation or an
   * outer join, which hide the subquery's operands, this also filters where the flag is computed.
   */
  void pushNegatedFlag(Expression conjunct) {
    if (!binder.environment.allocator().hasMemberships() || !(conjunct instanceof Call call)) {
      return;
    }
    Optional<Expression> operand =
        call.function() == ScalarFunction.NOT
            ? Optional.of(call.arguments().getFirst())
            : findComparand(call.function(), call.arguments(), Expressions.FALSE, Expressions.TRUE);
    if (operand.orElse(null) instanceof ColumnReference flag) {
      binder.setRelation(filterAtDefinition(binder.getRelation(), flag));
    }
  }

  /** The filter above rejects the rows of NULLs that an outer join adds for the removed rows. */
  private Relation filterAtDefinition(Relation relation, ColumnReference flag) {
    if (!relation.columns().contains(flag)) {
      return relation;
    }
    ExpressionBinder local =
        new ExpressionBinder(new BoundQuery(relation, List.of()), binder.environment);
    if (local.negations.tryNegate(flag).orElse(null) instanceof Expression negation) {
      local.addFilter(negation);
      return Project.create(local.getRelation(), relation.columns(), Map.of());
    }
    return switch (relation) {
      case Project project when project.assignments().get(flag) instanceof ColumnReference source ->
          project.mapInputs(input -> filterAtDefinition(input, source));
      case Join join when join.left().columns().contains(flag) ->
          new Join(
              join.type(),
              filterAtDefinition(join.left(), flag),
              join.right(),
              join.conjuncts(),
              join.mark());
      case Join _, Filter _, Relation.Union _, Relation.Explode _, Relation.Aggregate _ ->
          relation.mapInputs(input -> filterAtDefinition(input, flag));
      default -> relation;
    };
  }

  /** Returns nothing unless {@code condition} has an IN subquery. */
  private Optional<Expression> tryNegate(Expression condition) {
    if (!binder.environment.allocator().hasMemberships() || binder.lambdas.isInsideLambda()) {
      return Optional.empty();
    }
    if (!results.containsKey(condition)) {
      results.put(condition, deriveNegation(condition));
    }
    return results.get(condition);
  }

  private Optional<Expression> deriveNegation(Expression condition) {
    if (binder.environment.allocator().findMembership(condition) instanceof Membership membership) {
      return findDefinition(binder.getRelation(), membership.mark())
          .map(
              mark ->
                  condition.equals(mark)
                      ? new SubqueryBinder(binder).negateMembership(membership)
                      : mark);
    }
    if (condition instanceof ColumnReference flag) {
      return findDefinition(binder.getRelation(), flag)
          .filter(value -> !value.equals(flag))
          .flatMap(this::tryNegate);
    }
    if (condition instanceof Call call
        && (call.function() == ScalarFunction.AND || call.function() == ScalarFunction.OR)
        && call.arguments().stream().anyMatch(operand -> tryNegate(operand).isPresent())) {
      return Optional.of(
          createCall(
              call.function() == ScalarFunction.AND ? ScalarFunction.OR : ScalarFunction.AND,
              Lists.map(call.arguments(), this::negateCondition)));
    }
    return condition instanceof Call call
        ? findComparand(call.function(), call.arguments(), Expressions.TRUE, Expressions.FALSE)
            .flatMap(this::tryNegate)
        : Optional.empty();
  }

  /**
   * Returns the expression that computes {@code column}, or a mark itself, unless it lies below a
   * node that a filter cannot pass.
   */
  private Optional<Expression> findDefinition(Relation relation, ColumnReference column) {
    return switch (relation) {
      case Project project
          when project.assignments().keySet().containsAll(project.input().columns()) ->
          column.equals(project.assignments().get(column))
              ? findDefinition(project.input(), column)
              : Optional.ofNullable(project.assignments().get(column));
      case Join join when column.equals(join.mark()) -> Optional.of(column);
      case Join join when conditionJoins.contains(join) -> Optional.empty();
      case Join join when LEFT_ONLY_JOINS.contains(join.type()) ->
          findDefinition(join.left(), column);
      case Join join when join.type() == JoinType.INNER ->
          findDefinition(join.left(), column).or(() -> findDefinition(join.right(), column));
      case Filter filter -> findDefinition(filter.input(), column);
      case Relation.Explode explode -> findDefinition(explode.input(), column);
      case Relation.Limit sort
          when sort.limit() == Relation.Limit.UNLIMITED && sort.offset() == 0 ->
          findDefinition(sort.input(), column);
      default -> Optional.empty();
    };
  }
}
