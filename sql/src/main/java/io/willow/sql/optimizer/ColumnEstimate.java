package io.willow.sql.optimizer;

import io.willow.plan.file.ColumnProfile;

/**
 * Estimates about one column of a relation.
 *
 * @param domain the values that the column can have, whatever is filtered on other columns
 * @param distinctCount how many of those values occur
 * @param sourceRowCount the rows of the table or aggregation in which the column originates
 * @param isComputed whether the distinct count is only an upper bound, without statistics
 */
record ColumnEstimate(
    ColumnProfile domain, double distinctCount, double sourceRowCount, boolean isComputed) {
  static ColumnEstimate create(ColumnProfile domain, double rowCount) {
    return new ColumnEstimate(
        domain,
        Math.max(1, Math.min(domain.distinctCount(), rowCount)),
        Math.max(1, rowCount),
        false);
  }

  static ColumnEstimate createComputed(ColumnProfile domain, double rowCount) {
    ColumnEstimate estimate = create(domain, rowCount);
    return new ColumnEstimate(domain, estimate.distinctCount, estimate.sourceRowCount, true);
  }

  static ColumnEstimate createUnknown(double distinctCount, double rowCount) {
    return createComputed(ColumnProfile.createUnknown(distinctCount), rowCount);
  }

  double getDomainSize() {
    return Math.max(1, domain.distinctCount());
  }

  ColumnEstimate withDomainSize(double size) {
    return new ColumnEstimate(
        new ColumnProfile(
            size, domain.nullFraction(), domain.min(), domain.max(), domain.meanBytes()),
        distinctCount,
        sourceRowCount,
        isComputed);
  }

  ColumnEstimate limitDistinctCount(double maxCount) {
    return maxCount >= distinctCount
        ? this
        : new ColumnEstimate(domain, Math.max(1, maxCount), sourceRowCount, isComputed);
  }

  /**
   * Applies a predicate on this column that rejects NULL and keeps {@code fraction} of the values.
   */
  ColumnEstimate restrictDomain(double fraction) {
    return new ColumnEstimate(
        new ColumnProfile(
            domain.distinctCount() * fraction, 0, domain.min(), domain.max(), domain.meanBytes()),
        Math.max(1, distinctCount * fraction),
        sourceRowCount,
        isComputed);
  }
}
