package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.splitConjuncts;
import static io.willow.sql.logical.Expressions.substitute;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Equality;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives hash keys for joins on ranges and on alternatives, which would compare all pairs of rows.
 */
record JoinKeyDeriver(ColumnAllocator allocator, Estimator estimator) {
  private static final double MIN_INPUT_ROWS = 100;
  private static final int MAX_ALTERNATIVES = 4;

  /** Each rewrite copies its inputs, so stacked rewrites multiply the plan. */
  private static final int MAX_COPIED_NODES = 300;

  Relation deriveKeys(Relation relation) {
    Relation rewritten = relation.mapInputs(this::deriveKeys);
    if (!(rewritten instanceof Join join)
        || join.type() == JoinType.FULL_OUTER
        || hasKey(join, join.conjuncts())
        || join.inputs().stream().anyMatch(input -> estimator.estimateRows(input) < MIN_INPUT_ROWS)
        || Optimizer.countNodes(join, 0) > MAX_COPIED_NODES) {
      return rewritten;
    }
    return requireNonNullElse(
        join.type() == JoinType.INNER ? rewriteInnerJoin(join) : rewriteOtherJoin(join), join);
  }

  private static boolean hasKey(Join join, List<Expression> conjuncts) {
    List<ColumnReference> leftColumns = join.left().columns();
    return conjuncts.stream()
        .anyMatch(conjunct -> Equality.match(conjunct, leftColumns).isPresent());
  }

  private @Nullable Relation rewriteInnerJoin(Join join) {
    for (Expression conjunct : join.conjuncts()) {
      List<Expression> alternatives = Expressions.flattenCalls(ScalarFunction.OR, conjunct);
      if (alternatives.size() <= MAX_ALTERNATIVES
          && alternatives.stream()
              .allMatch(alternative -> hasKey(join, splitConjuncts(alternative)))) {
        return joinAlternatives(
            join, alternatives, Lists.filter(join.conjuncts(), other -> !other.equals(conjunct)));
      }
    }
    List<RangeCondition> ranges =
        RangeCondition.find(join).map(List::of).orElseGet(() -> RangeCondition.splitOverlap(join));
    List<Relation> branches = Lists.map(ranges, range -> range.joinByBins(allocator));
    return branches.isEmpty()
        ? null
        : branches.size() == 1 ? branches.getFirst() : new Relation.Union(branches, join.columns());
  }

  /** Each pair of rows comes from the first alternative that it satisfies. */
  private static Relation joinAlternatives(
      Join join, List<Expression> alternatives, List<Expression> commonConjuncts) {
    List<Expression> residuals = new ArrayList<>(commonConjuncts);
    List<Relation> branches = new ArrayList<>();
    for (Expression alternative : alternatives) {
      branches.add(
          createFilteredJoin(
              join.left(), join.right(), Lists.concat(splitConjuncts(alternative), residuals)));
      residuals.add(
          createCall(ScalarFunction.NOT, createCall(ScalarFunction.IS_TRUE, alternative)));
    }
    return new Relation.Union(branches, join.columns());
  }

  /**
   * An inner join finds the matches of each distinct left value, and the left rows look them up.
   */
  private @Nullable Relation rewriteOtherJoin(Join join) {
    if (join.streamExpressions().anyMatch(JoinKeyDeriver::mayObserveSignOfZero)) {
      return null;
    }
    Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
    Map<ColumnReference, ColumnReference> copies = new HashMap<>();
    for (ColumnReference column :
        Lists.filter(join.left().columns(), findColumns(join.streamExpressions())::contains)) {
      ColumnReference copy = allocator.createColumn(column.type());
      copies.put(column, copy);
      assignments.put(copy, column);
    }
    Relation values =
        Aggregate.createDistinct(
            Project.create(join.left(), List.of(), assignments), List.copyOf(assignments.keySet()));
    Relation matches =
        rewriteInnerJoin(
            createFilteredJoin(
                values,
                join.right(),
                Lists.map(join.conjuncts(), conjunct -> substitute(conjunct, copies))));
    return matches == null
        ? null
        : new Join(
            join.type(), join.left(), matches, Equality.equateCopies(assignments), join.mark());
  }

  /** A conjunct of one input precedes the keys, because it may guard a key against an error. */
  private static Join createFilteredJoin(
      Relation left, Relation right, List<Expression> conjuncts) {
    List<Expression> remaining = new ArrayList<>(conjuncts);
    List<Relation> inputs = new ArrayList<>();
    for (Relation input : List.of(left, right)) {
      List<Expression> filters =
          Lists.filter(remaining, conjunct -> Expressions.readsOnly(conjunct, input.columns()));
      remaining.removeAll(filters);
      inputs.add(Relation.Filter.create(input, filters));
    }
    return new Join(JoinType.INNER, inputs.getFirst(), inputs.getLast(), remaining);
  }

  /** Grouping merges -0.0 with 0.0, which a cast to a string or {@code atan2} tells apart. */
  private static boolean mayObserveSignOfZero(Expression expression) {
    if (!(expression instanceof Call call)) {
      return false;
    }
    boolean ignoresSign =
        switch (call.function()) {
          case ADD, SUBTRACT, MULTIPLY, DIVIDE, NEGATE, ABS, ROUND, FLOOR, CEIL -> true;
          case CASE, IF, GREATEST, LEAST, COALESCE, IS_NULL, IS_NOT_NULL, GET_FIELD -> true;
          case CAST -> call.type().isNumeric();
          default -> Expressions.COMPARISONS.contains(call.function());
        };
    return call.arguments().stream()
        .anyMatch(
            argument ->
                (!ignoresSign && hasFloatingPoint(argument.type()))
                    || mayObserveSignOfZero(argument));
  }

  private static boolean hasFloatingPoint(DataType type) {
    return type.isFloatingPoint()
        || type.children().stream().anyMatch(child -> hasFloatingPoint(child.type()));
  }
}
