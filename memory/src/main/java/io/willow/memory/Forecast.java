package io.willow.memory;

/**
 * The predicted demand of a worker's unfinished tasks.
 *
 * @param remainingCpuNanos the predicted CPU time that the tasks have not used yet
 * @param stepNanos the length of each interval of {@code memoryBytes}
 * @param memoryBytes the predicted memory demand in consecutive intervals from now; 0 afterwards
 * @param outputBytes the output that the tasks have yet to write to free memory, or else to disk
 */
@SuppressWarnings("ArrayRecordComponent")
public record Forecast(
    long remainingCpuNanos, long stepNanos, long[] memoryBytes, long outputBytes) {
  public static final Forecast IDLE = new Forecast(0, 1, new long[0], 0);

  public long getMemoryBytesAfter(long delayNanos) {
    long step = delayNanos / stepNanos;
    return step < memoryBytes.length ? memoryBytes[(int) step] : 0;
  }
}
