package io.willow.memory;

/**
 * A snapshot of one task.
 *
 * @param name the name from {@link TaskSpec}
 * @param state what the task does or waits for
 * @param minimumBytes the irrevocable part of the grant
 * @param grantedBytes the current grant, including the minimum
 * @param peakBytes the most that the task has needed at once, including the minimum
 * @param memoryCurve the need over time, once the task has finished
 * @param cpuNanos time holding a core, without the estimated part in which the host had no
 *     processor for it
 * @param queuedNanos time waiting for admission, a core or a processor
 * @param diskWaitNanos time waiting for disk I/O
 * @param inputWaitNanos time in {@link TaskContext#await}
 * @param pausedNanos time paused or waiting for a grant
 * @param pauseCount how often the task was paused
 * @param shrinkCount how often the task was refused a grant or gave memory back on request
 * @param spilledBytes bytes written to disk so far from pages that the task allocated
 */
public record TaskStatistics(
    String name,
    TaskState state,
    long minimumBytes,
    long grantedBytes,
    long peakBytes,
    MemoryCurve memoryCurve,
    long cpuNanos,
    long queuedNanos,
    long diskWaitNanos,
    long inputWaitNanos,
    long pausedNanos,
    int pauseCount,
    long shrinkCount,
    long spilledBytes) {

  /** Returns the time on a core or waiting for I/O. */
  public long getActiveNanos() {
    return cpuNanos + diskWaitNanos + inputWaitNanos;
  }
}
