package io.willow.sql.binder;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.UserCalls;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import java.util.List;
import java.util.function.Predicate;

/**
 * Moves filters below generators and UNPIVOT before a cache numbers their input rows. The optimizer
 * cannot move a filter below that window, and an expression there may fail for a filtered row.
 */
final class GeneratorFilters {
  private GeneratorFilters() {}

  static Relation pushFilters(Relation relation) {
    return hasGenerator(relation) ? pushFilters(relation, List.of()) : relation;
  }

  private static boolean hasGenerator(Relation relation) {
    return relation instanceof Relation.Explode
        || relation instanceof Relation.Expand
        || (!(relation instanceof Relation.Aggregate)
            && relation.inputs().stream().anyMatch(GeneratorFilters::hasGenerator));
  }

  private static Relation pushFilters(Relation relation, List<Expression> conjuncts) {
    if (relation instanceof Filter filter) {
      return pushFilters(filter.input(), Lists.concat(filter.conjuncts(), conjuncts));
    }
    boolean passesFilters =
        switch (relation) {
          case Project _, Relation.Explode _, Relation.Expand _ -> true;
          case Join join ->
              join.type() != JoinType.FULL_OUTER && join.type() != JoinType.BUILD_OUTER;
          default -> false;
        };
    if (!passesFilters) {
      return Filter.create(relation.mapInputs(GeneratorFilters::pushFilters), conjuncts);
    }
    Relation input = relation.inputs().getFirst();
    Predicate<Expression> canPush =
        conjunct ->
            !UserCalls.isNondeterministic(conjunct)
                && Expressions.readsOnly(conjunct, input.columns());
    Relation filtered = pushFilters(input, Lists.filter(conjuncts, canPush));
    return Filter.create(
        relation instanceof Join join
            ? new Join(
                join.type(), filtered, pushFilters(join.right()), join.conjuncts(), join.mark())
            : relation.mapInputs(_ -> filtered),
        Lists.filter(conjuncts, canPush.negate()));
  }
}
