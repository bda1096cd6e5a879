package io.willow.sql.optimizer;

import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.JoinType;
import io.willow.sql.logical.Equality;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation.Join;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Estimates a join's result. The smaller key domain is taken to be part of the larger, and each
 * input to hold an independent sample of that common domain.
 */
final class JoinEstimator {
  /** Distinct counts are too rough to predict that an anti join rejects nearly every row. */
  private static final double MIN_UNMATCHED_FRACTION = 0.3;

  private final RelationEstimate left;
  private final RelationEstimate right;
  private final List<Equality> keys = new ArrayList<>();
  private final double residualSelectivity;

  JoinEstimator(Join join, RelationEstimate left, RelationEstimate right) {
    this.left = left;
    this.right = right;
    List<ColumnReference> leftColumns = join.left().columns();
    join.conjuncts()
        .forEach(conjunct -> Equality.match(conjunct, leftColumns).ifPresent(keys::add));
    this.residualSelectivity = keys.size() < join.conjuncts().size() ? Selectivity.DEFAULT : 1;
  }

  RelationEstimate estimateResult(JoinType type) {
    double leftRows = left.getRowCount();
    double pairCount =
        leftRows * right.getRowCount() * residualSelectivity / estimateKeyDomainSize();
    return switch (type) {
      case INNER ->
          new RelationEstimate(pairCount, column -> restrictToMatches(column, findColumn(column)));
      case PROBE_OUTER -> new RelationEstimate(Math.max(leftRows, pairCount), this::findColumn);
      case FULL_OUTER ->
          new RelationEstimate(
              Math.max(leftRows + right.getRowCount(), pairCount), this::findColumn);
      case PROBE_SEMI ->
          new RelationEstimate(
              leftRows * estimateMatchedFraction(),
              column -> restrictToMatches(column, left.findColumn(column)));
      case PROBE_ANTI ->
          left.withRowCount(
              leftRows * Math.max(MIN_UNMATCHED_FRACTION, 1 - estimateMatchedFraction()));
      default -> left;
    };
  }

  double estimateMatchedFraction() {
    return Math.min(
        1, right.estimateDistinctCount(Lists.map(keys, Equality::right)) / estimateKeyDomainSize());
  }

  /** The keys between two tables form a composite key, with at most one value per row of either. */
  private double estimateKeyDomainSize() {
    Map<List<Double>, Double> sizesBySources = new LinkedHashMap<>();
    for (Equality key : keys) {
      ColumnEstimate leftKey = left.estimateExpression(key.left());
      ColumnEstimate rightKey = right.estimateExpression(key.right());
      double size =
          Math.max(
              Math.min(leftKey.getDomainSize(), rightKey.getDomainSize()),
              Math.max(leftKey.distinctCount(), rightKey.distinctCount()));
      double maxSize = Math.min(leftKey.sourceRowCount(), rightKey.sourceRowCount());
      sizesBySources.merge(
          List.of(leftKey.sourceRowCount(), rightKey.sourceRowCount()),
          size,
          (first, second) -> Math.max(Math.max(first, second), Math.min(maxSize, first * second)));
    }
    return sizesBySources.values().stream().reduce(1.0, (first, second) -> first * second);
  }

  private Optional<ColumnEstimate> findColumn(ColumnReference column) {
    return left.findColumn(column).or(() -> right.findColumn(column));
  }

  private Optional<ColumnEstimate> restrictToMatches(
      ColumnReference column, Optional<ColumnEstimate> estimate) {
    for (Equality key : keys) {
      if (!key.nullSafe() && (key.left().equals(column) || key.right().equals(column))) {
        double commonCount =
            Math.min(
                left.estimateExpression(key.left()).distinctCount(),
                right.estimateExpression(key.right()).distinctCount());
        return estimate.map(value -> value.restrictDomain(1).limitDistinctCount(commonCount));
      }
    }
    return estimate;
  }
}
