package io.willow.cli.launcher;

/** The memory of each node of a host, lowered so that all of them fit in an enclosing container. */
public record MemoryAllotment(long workerMemoryBytes, long coordinatorHeapBytes) {
  private static final long MIB = 1 << 20;

  /** The launcher's own JVM, which stays with {@code --supervise}. */
  private static final long LAUNCHER_BYTES = 96 * MIB;

  /** A coordinator's metaspace, code, stacks and collector structures. */
  private static final long COORDINATOR_OVERHEAD_BYTES = 192 * MIB;

  private static final long MIN_COORDINATOR_HEAP_BYTES = 128 * MIB;

  /**
   * Coordinators seldom use their heap, so beside workers it falls to this part of the limit first.
   */
  private static final int COORDINATOR_HEAP_DIVISOR = 8;

  /** Throws an IllegalArgumentException if even the smallest nodes exceed {@code limitBytes}. */
  static MemoryAllotment fitWithin(long limitBytes, HostSettings settings, int coordinatorCount) {
    int workerCount = settings.workerCount();
    long availableBytes =
        limitBytes - LAUNCHER_BYTES - coordinatorCount * COORDINATOR_OVERHEAD_BYTES;
    long minHeapBytes = Math.min(MIN_COORDINATOR_HEAP_BYTES, settings.coordinatorHeapBytes());
    long shortfallBytes =
        workerCount * settings.getMinWorkerMemoryBytes()
            + coordinatorCount * minHeapBytes
            - availableBytes;
    if (shortfallBytes > 0) {
      throw new IllegalArgumentException(
          "%d workers and %d coordinators need at least %s, but the container's memory limit is %s. Lower --workers or --coordinators, or pass --overcommit-memory to risk kills"
              .formatted(
                  workerCount,
                  coordinatorCount,
                  ByteSizes.formatSize(limitBytes + shortfallBytes),
                  ByteSizes.formatSize(limitBytes)));
    }
    long allHeapsBytes =
        Math.min(
            Math.max(
                availableBytes - workerCount * settings.workerMemoryBytes(),
                limitBytes / COORDINATOR_HEAP_DIVISOR),
            availableBytes - workerCount * settings.getMinWorkerMemoryBytes());
    long heapBytes =
        Math.clamp(
            allHeapsBytes / Math.max(1, coordinatorCount) / MIB * MIB,
            minHeapBytes,
            settings.coordinatorHeapBytes());
    long workerBytes =
        (availableBytes - coordinatorCount * heapBytes) / Math.max(1, workerCount) / MIB * MIB;
    return new MemoryAllotment(
        workerCount == 0
            ? settings.workerMemoryBytes()
            : Math.min(workerBytes, settings.workerMemoryBytes()),
        coordinatorCount == 0 ? settings.coordinatorHeapBytes() : heapBytes);
  }
}
