package io.willow.plan.node;

import java.util.List;

/**
 * What an attempt has processed. If that ends before its assigned range does, the rest is its
 * continuation.
 *
 * @param share the estimated fraction of the task's input in {@code range}
 * @param fingerprint identifies the rows at all positions of the phase. Outputs of one phase may be
 *     combined only if it is equal
 * @param cutPositions divide the continuation into parts of equal size, each worth a task
 * @param remainingNanos the predicted time for the continuation
 * @param intervalCount how many checkpoint intervals the attempt has worked
 */
public record InputCoverage(
    InputRange range,
    double share,
    long fingerprint,
    List<Long> cutPositions,
    long remainingNanos,
    double intervalCount) {
  public static final InputCoverage ALL = new InputCoverage(InputRange.ALL, 1, 0, List.of(), 0);

  public InputCoverage(
      InputRange range,
      double share,
      long fingerprint,
      List<Long> cutPositions,
      long remainingNanos) {
    this(range, share, fingerprint, cutPositions, remainingNanos, 0);
  }

  public InputCoverage withoutContinuation() {
    return new InputCoverage(range, share, fingerprint, List.of(), 0, intervalCount);
  }

  public InputCoverage withIntervalCount(double count) {
    return new InputCoverage(range, share, fingerprint, cutPositions, remainingNanos, count);
  }

  public InputCoverage withFingerprint(long newFingerprint) {
    return new InputCoverage(
        range, share, newFingerprint, cutPositions, remainingNanos, intervalCount);
  }
}
