package io.willow.sql.optimizer;

import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;

/** Recognizes the inputs that a plan can evaluate a second time without a shuffle. */
final class RepeatableInputs {
  /** Scanning and discarding this many rows costs about as much as aggregating a copy of one. */
  static final double SCANNED_ROWS_PER_AGGREGATED_ROW = 5;

  /** A table of this many rows is broadcast, and cheap to probe a second time. */
  private static final double MAX_LOOKUP_ROWS = 200_000;

  private RepeatableInputs() {}

  static boolean isScanWithLookups(Relation relation, Estimator estimator) {
    return switch (relation) {
      case Relation.Scan _ -> true;
      case Project _, Filter _, Relation.Union _ ->
          relation.inputs().stream().allMatch(input -> isScanWithLookups(input, estimator));
      case Join join ->
          JoinInput.listInputs(join).stream()
              .anyMatch(
                  probe ->
                      !probe.isNullPadded()
                          && estimator.estimateUnreducedRows(
                                  probe.getOpposite().getRelation(), Estimator.Trust.SCAN_FILTERS)
                              <= MAX_LOOKUP_ROWS
                          && !probe.listKeyColumns().isEmpty()
                          && isScanWithLookups(probe.getRelation(), estimator));
      default -> false;
    };
  }
}
