package io.willow.scheduler.simulation;

/** A disk or a network link that serves transfers in order, at a fixed bandwidth. */
final class SimulatedDevice {
  private final EventQueue events;
  private final long bytesPerSecond;
  private long freeAtNanos;
  private long transferNanos;

  SimulatedDevice(EventQueue events, long bytesPerSecond) {
    this.events = events;
    this.bytesPerSecond = bytesPerSecond;
  }

  long computeTransferNanos(long bytes) {
    return (long) (1e9 * bytes / bytesPerSecond);
  }

  long getBusyNanos() {
    return transferNanos - Math.max(0, freeAtNanos - events.getNanos());
  }

  /** Queues a transfer and returns the time until it ends. */
  long transferBytes(long bytes) {
    if (bytes == 0) {
      return 0;
    }
    long nanos = computeTransferNanos(bytes);
    transferNanos += nanos;
    freeAtNanos = Math.max(freeAtNanos, events.getNanos()) + nanos;
    return freeAtNanos - events.getNanos();
  }
}
