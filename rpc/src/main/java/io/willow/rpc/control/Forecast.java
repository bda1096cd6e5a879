package io.willow.rpc.control;

/**
 * The predicted demand of a worker's unfinished tasks, from their {@link TaskResources}.
 *
 * @param remainingCpuNanos the predicted CPU time that the tasks have not used yet
 * @param stepNanos the length of each interval of {@code memoryBytes}
 * @param memoryBytes the predicted memory demand in consecutive intervals from now; 0 afterwards
 */
public record Forecast(long remainingCpuNanos, long stepNanos, long[] memoryBytes) {
  public static final Forecast IDLE = new Forecast(0, 0, new long[0]);
}
