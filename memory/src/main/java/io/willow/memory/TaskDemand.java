package io.willow.memory;

/**
 * What a task is predicted to need. Predictions affect speed, never safety.
 *
 * @param cpuNanos the time on a core, or 0 if unknown
 * @param memory the reservation with which the task would not spill, or zero if unknown
 * @param spillSlowdown the extra time at a smaller grant, as a fraction of the task's time
 * @param outputBytes the size of the unpinned pages that outlive the task
 */
public record TaskDemand(
    long cpuNanos, MemoryCurve memory, double spillSlowdown, long outputBytes) {
  public static final double DEFAULT_SPILL_SLOWDOWN = 0.5;

  public TaskDemand {
    if (cpuNanos < 0 || memory.getPeakBytes() < 0 || !(spillSlowdown > 0) || outputBytes < 0) {
      throw new IllegalArgumentException(
          "spillSlowdown=%s must be positive, and cpuNanos=%d, memory=%s and outputBytes=%d must not be negative"
              .formatted(spillSlowdown, cpuNanos, memory, outputBytes));
    }
  }

  /** Creates the demand of a task that holds {@code peakBytes} throughout and has no output. */
  public TaskDemand(long cpuNanos, long peakBytes) {
    this(cpuNanos, MemoryCurve.ofConstant(peakBytes), DEFAULT_SPILL_SLOWDOWN, 0);
  }

  public long getPeakBytes() {
    return memory.getPeakBytes();
  }

  public TaskDemand scaleBy(double cpuFactor, double memoryFactor) {
    return new TaskDemand(
        (long) (cpuNanos * cpuFactor),
        memory.scaleToPeak((long) (getPeakBytes() * memoryFactor)),
        spillSlowdown,
        (long) (outputBytes * memoryFactor));
  }
}
