package io.willow.scheduler;

/** One coordinator's view of the load on one worker. {@link TaskPlacement} updates it. */
public final class WorkerSlots {
  final String workerId;
  final int coreCount;
  final int slotCount;
  boolean isAccepting;

  /** The number and predicted CPU time of this coordinator's unfinished tasks on the worker. */
  int taskCount;

  long cpuNanos;

  /** The tasks of other coordinators, as of the last heartbeat. */
  int foreignTaskCount;

  /** The index in the list of workers with a free slot, or -1. */
  int freeIndex = -1;

  public WorkerSlots(String workerId, int coreCount, int slotCount) {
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

  public boolean hasIdleCore() {
    return taskCount + foreignTaskCount < coreCount;
  }
}
