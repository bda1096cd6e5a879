package io.willow.scheduler.simulation;

/** A disk or a network link that serves transfers in order, at a fixed bandwidth. */
final class DeviceModel {
  private final EventQueue events;
  private final long bytesPerSecond;
  private long freeAtNanos;

  DeviceModel(EventQueue events, long bytesPerSecond) {
    this.events = events;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Queues a transfer and returns the time until it ends. */
  long transferBytes(long bytes) {
    if (bytes == 0) {
      return 0;
    }
    freeAtNanos = Math.max(freeAtNanos, events.getNanos()) + (long) (1e9 * bytes / bytesPerSecond);
    return freeAtNanos - events.getNanos();
  }
}
