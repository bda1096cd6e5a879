package io.willow.scheduler.simulation;

/**
 * How a job's data differs from that of the measured run.
 *
 * @param factor the size of the data, relative to the measured run
 * @param maxKeyBytes a hot key keeps its share of a shuffle until it has this size
 */
public record DataScale(double factor, long maxKeyBytes) {
  public static final DataScale MEASURED = new DataScale(1, Long.MAX_VALUE);

  long scaleBytes(long measuredBytes) {
    return (long) (measuredBytes * factor);
  }

  long scaleKeyBytes(long measuredBytes) {
    return Math.min(scaleBytes(measuredBytes), maxKeyBytes);
  }
}
