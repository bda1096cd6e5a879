package io.willow.scheduler;

/** One coordinator's view of the load on one worker. {@link TaskPlacement} updates it. */
public final class WorkerSlots {
  final String workerId;
  final int coreCount;
  final int slotCount;
  final long poolBytes;
  boolean isAccepting;

  /** The number and predicted CPU time of this coordinator's unfinished tasks on the worker. */
  int taskCount;

  long cpuNanos;

  /** The integral of the predicted memory of those tasks over their CPU time. */
  double byteNanos;

  /** The tasks of other coordinators, as of the last heartbeat. */
  int foreignTaskCount;

  /** The index in the list of workers with a free slot, or -1. */
  int freeIndex = -1;

  public WorkerSlots(String workerId, int coreCount, int slotCount, long poolBytes) {
    this.poolBytes = poolBytes;
    this.workerId = workerId;
    this.coreCount = coreCount;
    this.slotCount = slotCount;
  }

  public String getWorkerId() {
    return workerId;
  }

  public int getTaskCount() {
    return taskCount;
  }

  /**
   * Returns the fraction of the memory demand that would not fit while {@code demand} runs here.
   */
  double predictSpillFraction(TaskDemand demand) {
    // A task is as likely to be on one of the other cores as it is long.
    double neighborBytes =
        byteNanos / Math.max((double) cpuNanos, (double) demand.cpuNanos() * coreCount);
    return Math.max(
        0, 1 - poolBytes / Math.max(1, demand.peakBytes() + (coreCount - 1) * neighborBytes));
  }

  public boolean hasIdleCore() {
    return taskCount + foreignTaskCount < coreCount;
  }
}
