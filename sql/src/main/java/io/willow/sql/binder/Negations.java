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
import java.util.HashMap;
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

  Negations(ExpressionBinder binder) {
    this.binder = binder;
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
    int index =
        switch (comparison) {
          case EQUAL -> operands.indexOf(Expressions.FALSE);
          case NOT_EQUAL -> operands.indexOf(Expressions.TRUE);
          default -> -1;
        };
    return index < 0 ? Optional.empty() : tryNegate(operands.get(1 - index));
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
    return Optional.empty();
  }

  /**
   * Returns the expression that computes {@code column}, or a mark itself, unless it lies below a
   * node that a filter cannot pass.
   */
  private static Optional<Expression> findDefinition(Relation relation, ColumnReference column) {
    return switch (relation) {
      case Project project
          when project.assignments().keySet().containsAll(project.input().columns()) ->
          column.equals(project.assignments().get(column))
              ? findDefinition(project.input(), column)
              : Optional.ofNullable(project.assignments().get(column));
      case Join join when column.equals(join.mark()) -> Optional.of(column);
      case Join join when LEFT_ONLY_JOINS.contains(join.type()) ->
          findDefinition(join.left(), column);
      // The binder puts an inner join below a filter, unless it is binding that join's condition.
      case Filter(Join join, _) when join.type() == JoinType.INNER ->
          findDefinition(join.left(), column).or(() -> findDefinition(join.right(), column));
      case Filter filter -> findDefinition(filter.input(), column);
      default -> Optional.empty();
    };
  }
}
