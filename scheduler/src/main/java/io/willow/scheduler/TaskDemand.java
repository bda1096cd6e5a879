package io.willow.scheduler;

/**
 * What a task needs: {@code peakBytes} of memory, or 0 if unknown, for {@code cpuNanos} on a core.
 */
public record TaskDemand(long cpuNanos, long peakBytes) {
  double getByteNanos() {
    return (double) cpuNanos * peakBytes;
  }
}
