package io.willow.sql.optimizer;

/**
 * Decides from estimates which join inputs are broadcast. It ignores the cluster's size, so that
 * every driver of a job derives the same plan.
 */
public final class BroadcastPolicy {

  /** Every worker builds a broadcast table, so it should fit the pool of the smallest worker. */
  private static final long MAX_BROADCAST_BYTES = 24L << 20;

  private static final long ALWAYS_BROADCAST_BYTES = 1L << 20;

  /** A broadcast pays if it avoids shuffling an input that is this many times larger. */
  private static final int MIN_BROADCAST_RATIO = 4;

  private static final long MAX_HARMLESS_BYTES = 128L << 20;

  private BroadcastPolicy() {}

  /**
   * Estimates of joins and groups can be wrong by any factor. If that could make the broadcast
   * larger than the probe input, shuffling the probe input is the smaller loss.
   */
  public static boolean isRiskBounded(double unreducedBuildBytes, double probeBytes) {
    return unreducedBuildBytes <= Math.max(MAX_HARMLESS_BYTES, probeBytes);
  }

  public static boolean shouldBroadcast(double buildBytes, double avoidedShuffleBytes) {
    return buildBytes
        <= Math.clamp(
            avoidedShuffleBytes / MIN_BROADCAST_RATIO, ALWAYS_BROADCAST_BYTES, MAX_BROADCAST_BYTES);
  }
}
