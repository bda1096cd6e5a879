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

  /** The smallest workers cannot share a table of this size, so their tasks build their own. */
  private static final long MAX_LARGE_BROADCAST_BYTES = 64L << 20;

  /** That still pays if it avoids shuffling an input that is this many times larger. */
  private static final int MIN_LARGE_BROADCAST_RATIO = 16;

  /** A wrong estimate may cost this many times the shuffle that the broadcast avoids. */
  private static final int MAX_LOSS_RATIO = 2;

  private static final long MAX_HARMLESS_BYTES = 128L << 20;

  private BroadcastPolicy() {}

  /**
   * Estimates of joins and groups can be wrong by any factor. If that could make the broadcast much
   * larger than the probe input, shuffling the probe input is the smaller loss.
   */
  public static boolean isRiskBounded(double unreducedBuildBytes, double probeBytes) {
    return unreducedBuildBytes <= Math.max(MAX_HARMLESS_BYTES, MAX_LOSS_RATIO * probeBytes);
  }

  public static boolean shouldBroadcast(double buildBytes, double avoidedShuffleBytes) {
    return buildBytes
            <= Math.clamp(
                avoidedShuffleBytes / MIN_BROADCAST_RATIO,
                ALWAYS_BROADCAST_BYTES,
                MAX_BROADCAST_BYTES)
        || buildBytes
            <= Math.min(avoidedShuffleBytes / MIN_LARGE_BROADCAST_RATIO, MAX_LARGE_BROADCAST_BYTES);
  }
}
