package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.readsOnly;
import static io.willow.sql.logical.Expressions.substitute;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.expression.Infallibility;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The scalar subqueries that must filter a scan before its conditions that can fail, as in {@code
 * day = (SELECT max(day) FROM t) AND int(v) > 2}. Spark evaluates such conjuncts in order.
 *
 * @param inputs the scan, and then the subqueries
 * @param guardedConditions to be applied after {@code inputs} are joined
 */
record ScalarGuard(List<Relation> inputs, List<Expression> guardedConditions) {
  /**
   * Returns null unless some of the {@code conditions} of an inner join need a guard on {@code
   * scan}.
   */
  static @Nullable ScalarGuard findGuard(
      Relation scan, List<Relation> joinInputs, List<Expression> conditions) {
    List<Relation> scalars = Lists.filter(joinInputs, ScalarGuard::isScalar);
    if (scalars.isEmpty()) {
      return null;
    }
    Set<ColumnReference> available = collectColumns(Lists.concat(List.of(scan), scalars));
    List<Expression> comparisons = new ArrayList<>();
    List<Expression> guarded = new ArrayList<>();
    for (Expression condition : conditions) {
      if (!readsFrom(condition, scan) || !readsOnly(condition, available)) {
        continue;
      }
      if (!readsOnly(condition, scan.columns())) {
        // A comparison that can fail may itself rely on the scan's conditions.
        if (!Infallibility.isInfallible(maskScalars(condition, scan))) {
          return null;
        }
        comparisons.add(condition);
      } else if (!comparisons.isEmpty() && !Infallibility.isInfallible(condition)) {
        if (canDefer(condition, scan)) {
          guarded.add(condition);
        } else if (!guarded.isEmpty()) {
          return null; // It stays in the scan, and may rely on the conditions before it.
        }
      }
    }
    List<Relation> compared =
        Lists.filter(
            scalars,
            scalar -> comparisons.stream().anyMatch(comparison -> readsFrom(comparison, scalar)));
    List<Relation> inputs = Lists.concat(List.of(scan), compared);
    Set<ColumnReference> columns = collectColumns(inputs);
    boolean filtersOtherInputs =
        conditions.stream()
            .filter(condition -> !readsOnly(condition, columns))
            .anyMatch(
                condition -> compared.stream().anyMatch(scalar -> readsFrom(condition, scalar)));
    return guarded.isEmpty() || filtersOtherInputs ? null : new ScalarGuard(inputs, guarded);
  }

  private static boolean isScalar(Relation relation) {
    return relation instanceof Project project
        ? isScalar(project.input())
        : relation instanceof Relation.Aggregate aggregate && aggregate.keys().isEmpty();
  }

  /**
   * Returns whether {@code condition} neither prunes partitions nor guards an expression of {@code
   * input}.
   */
  private static boolean canDefer(Expression condition, Relation input) {
    return switch (input) {
      case Relation.Filter filter -> canDefer(condition, filter.input());
      case Project project ->
          project.streamExpressions().allMatch(Infallibility::isInfallible)
              && canDefer(substitute(condition, project.assignments()), project.input());
      case Relation.Scan scan ->
          findColumns(condition).stream()
              .map(column -> scan.table().schema().field(scan.columns().indexOf(column)).name())
              .noneMatch(scan.table().partitionColumns()::contains);
      default -> false;
    };
  }

  /** Replaces the parts that are equal for all rows of {@code scan} by NULL. */
  private static Expression maskScalars(Expression expression, Relation scan) {
    if (!(expression instanceof Call call)) {
      return expression;
    }
    return readsFrom(call, scan)
        ? new Call(
            call.function(),
            Lists.map(call.arguments(), argument -> maskScalars(argument, scan)),
            call.type())
        : new Literal(null, call.type());
  }

  private static boolean readsFrom(Expression expression, Relation relation) {
    return !Collections.disjoint(findColumns(expression), relation.columns());
  }

  private static Set<ColumnReference> collectColumns(List<Relation> relations) {
    return findColumns(relations.stream().flatMap(relation -> relation.columns().stream()));
  }
}
