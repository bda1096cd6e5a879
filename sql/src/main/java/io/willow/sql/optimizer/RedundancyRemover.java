package io.willow.sql.optimizer;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Removes the aggregations and left joins that cannot change the columns that are read. */
record RedundancyRemover(Estimator estimator) {
  /** {@code required} includes the columns of {@code relation} that are read above it. */
  Relation removeOperators(Relation relation, Set<ColumnReference> required) {
    if (relation instanceof Join join
        && join.type() == JoinType.PROBE_OUTER
        && Collections.disjoint(required, join.right().columns())
        && matchesAtMostOnce(new JoinInput(join, false))) {
      return appendNulls(removeOperators(join.left(), required), join.right().columns());
    }
    if (relation instanceof Aggregate aggregate
        && aggregate.measures().isEmpty()
        && !aggregate.keys().isEmpty()
        && isUnique(aggregate.input(), aggregate.keys())) {
      return removeOperators(
          Project.create(aggregate.input(), aggregate.keys(), Map.of()), required);
    }
    if (relation instanceof Aggregate aggregate && aggregate.measures().isEmpty()) {
      return aggregate.mapInputs(
          input -> removeOperators(keepDuplicates(input), Set.copyOf(aggregate.keys())));
    }
    Set<ColumnReference> read = relation.findInputColumns(required);
    Relation rewritten = relation.mapInputs(input -> removeOperators(input, read));
    // As the larger input it is only probed, so its duplicates cost less than their removal.
    return rewritten instanceof Join join
            && (join.type() == JoinType.PROBE_SEMI || join.type() == JoinType.PROBE_ANTI)
            && estimator.estimateRows(join.right()) > estimator.estimateRows(join.left())
        ? new JoinInput(join, false).replaceRelation(keepDuplicates(join.right()))
        : rewritten;
  }

  static Relation appendNulls(Relation input, List<ColumnReference> columns) {
    Map<ColumnReference, Expression> nulls = new LinkedHashMap<>();
    columns.forEach(column -> nulls.put(column, new Literal(null, column.type())));
    return Project.appendColumns(input, nulls);
  }

  /** Grouping would normalize floating-point values. */
  private static Relation keepDuplicates(Relation relation) {
    return switch (relation) {
      case Project _, Relation.Union _ -> relation.mapInputs(RedundancyRemover::keepDuplicates);
      case Aggregate aggregate
          when aggregate.measures().isEmpty()
              && !aggregate.keys().isEmpty()
              && aggregate.keys().stream()
                  .noneMatch(key -> key.type().isFloatingPoint() || key.type().isNested()) ->
          Project.create(keepDuplicates(aggregate.input()), aggregate.keys(), Map.of());
      default -> relation;
    };
  }

  /** Returns whether each row of the opposite input matches at most one row of {@code input}. */
  private static boolean matchesAtMostOnce(JoinInput input) {
    return isUnique(input.getRelation(), input.listKeyColumns());
  }

  /** Returns true only if no two rows of {@code relation} are equal in {@code columns}. */
  private static boolean isUnique(Relation relation, List<ColumnReference> columns) {
    return switch (relation) {
      case Aggregate aggregate -> columns.containsAll(aggregate.keys());
      case Filter _, Relation.Limit _, Relation.Window _ ->
          isUnique(relation.inputs().getFirst(), columns);
      case Project project ->
          isUnique(
              project.input(),
              columns.stream()
                  .map(project.assignments()::get)
                  .filter(ColumnReference.class::isInstance)
                  .map(ColumnReference.class::cast)
                  .toList());
      case Join join ->
          switch (join.type()) {
            case PROBE_SEMI, PROBE_ANTI, MARK -> isUnique(join.left(), columns);
            case INNER, PROBE_OUTER ->
                matchesAtMostOnce(new JoinInput(join, false))
                    && isUnique(
                        join.left(), Lists.filter(columns, join.left().columns()::contains));
            default -> false;
          };
      default -> false;
    };
  }
}
