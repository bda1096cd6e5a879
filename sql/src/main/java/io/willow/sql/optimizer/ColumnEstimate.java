package io.willow.sql.optimizer;

import io.willow.plan.ColumnProfile;

/**
 * Estimates about one column of a relation.
 *
 * @param domain the values that the column can have, whatever is filtered on other columns
 * @param distinctCount how many of those values occur
 * @param sourceRowCount the rows of the table or aggregation in which the column originates
 */
record ColumnEstimate(ColumnProfile domain, double distinctCount, double sourceRowCount) {
  static ColumnEstimate create(ColumnProfile domain, double rowCount) {
    return new ColumnEstimate(
        domain, Math.max(1, Math.min(domain.distinctCount(), rowCount)), Math.max(1, rowCount));
  }

  static ColumnEstimate createUnknown(double distinctCount, double rowCount) {
    return create(ColumnProfile.createUnknown(distinctCount), rowCount);
  }

  double getDomainSize() {
    return Math.max(1, domain.distinctCount());
  }

  ColumnEstimate limitDistinctCount(double maxCount) {
    return maxCount >= distinctCount
        ? this
        : new ColumnEstimate(domain, Math.max(1, maxCount), sourceRowCount);
  }

  /**
   * Applies a predicate on this column that rejects NULL and keeps {@code fraction} of the values.
   */
  ColumnEstimate restrictDomain(double fraction) {
    return new ColumnEstimate(
        new ColumnProfile(
            domain.distinctCount() * fraction, 0, domain.min(), domain.max(), domain.meanBytes()),
        Math.max(1, distinctCount * fraction),
        sourceRowCount);
  }
}
