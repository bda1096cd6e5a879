package io.willow.sql.optimizer;

import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.Equality;
import io.willow.sql.logical.Lists;
import java.util.List;
import java.util.Optional;

/**
 * Estimates a join's result. The smaller key domain is taken to be part of the larger, and each
 * input to hold an independent sample of that common domain.
 */
record JoinEstimator(
    RelationEstimate left,
    RelationEstimate right,
    List<Equality> keys,
    double residualSelectivity) {
  /** Distinct counts are too rough to predict that an anti join rejects nearly every row. */
  private static final double MIN_UNMATCHED_FRACTION = 0.3;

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
        1,
        right.estimateDistinctCount(Lists.map(keys, Equality::right))
            / Math.max(
                estimateKeyDomainSize(),
                left.estimateDistinctCount(Lists.map(keys, Equality::left))));
  }

  /**
   * The columns of a composite key are correlated, so it has at most one value per row of the
   * smaller source. Where they are independent this overestimates the result, which is the safer
   * error: an underestimate leads to a large broadcast.
   */
  private double estimateKeyDomainSize() {
    double product = 1;
    double largestSize = 1;
    double leftSourceRows = 1;
    double rightSourceRows = 1;
    for (Equality key : keys) {
      ColumnEstimate leftKey = left.estimateExpression(key.left());
      ColumnEstimate rightKey = right.estimateExpression(key.right());
      double size =
          Math.max(
              Math.min(leftKey.getDomainSize(), rightKey.getDomainSize()),
              Math.max(leftKey.distinctCount(), rightKey.distinctCount()));
      product *= size;
      largestSize = Math.max(largestSize, size);
      leftSourceRows = Math.max(leftSourceRows, leftKey.sourceRowCount());
      rightSourceRows = Math.max(rightSourceRows, rightKey.sourceRowCount());
    }
    return Math.max(largestSize, Math.min(product, Math.min(leftSourceRows, rightSourceRows)));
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
