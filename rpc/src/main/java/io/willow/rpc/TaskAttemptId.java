package io.willow.rpc;

/**
 * One execution of a task.
 *
 * @param attempt non-negative and never reused for the task, not even by a later driver of the job
 */
public record TaskAttemptId(long jobId, int stageId, int taskIndex, long attempt) {
  private static final int COUNTER_BITS = 24;
  private static final int EPOCH_BITS = 12;
  private static final long MAX_ENCODED_EPOCH = (1 << EPOCH_BITS) - 1;

  /**
   * Returns the number from which a driver counts each task's attempts. The random {@code
   * sessionId} keeps block ids unique even if a restored catalog reuses job ids.
   */
  public static long computeFirstAttempt(long sessionId, long epoch) {
    long prefix = ((sessionId + epoch) << EPOCH_BITS) | Math.min(epoch, MAX_ENCODED_EPOCH);
    return (prefix << COUNTER_BITS) & Long.MAX_VALUE;
  }

  /** Returns true only if a driver before that of {@code epoch} started this attempt. */
  public boolean precedesEpoch(long epoch) {
    return ((attempt >> COUNTER_BITS) & MAX_ENCODED_EPOCH) < Math.min(epoch, MAX_ENCODED_EPOCH);
  }

  @Override
  public String toString() {
    return jobId + "." + stageId + "." + taskIndex + "." + attempt;
  }
}
