package io.willow.scheduler;

/** One coordinator's view of the load on one worker. {@link TaskPlacement} updates it. */
public final class WorkerSlots {
  final String workerId;
  final int coreCount;
  final int slotCount;
  final PredictedLoad load;
  boolean isAccepting;

  /** The number of this coordinator's unfinished tasks on the worker. */
  int taskCount;

  /** The sum of the minimum reservations of those tasks. */
  long minimumBytes;

  /** The tasks of other coordinators, as of the last heartbeat. */
  int foreignTaskCount;

  // This worker's parts of the sums in TaskPlacement.
  int backlogCount;
  int overflowRoom;

  boolean hasFreeSlot;

  public WorkerSlots(String workerId, int coreCount, int slotCount, long poolBytes) {
    load = new PredictedLoad(coreCount, poolBytes);
    this.workerId = workerId;
    this.coreCount = coreCount;
    this.slotCount = slotCount;
  }

  public String getWorkerId() {
    return workerId;
  }

  public int getSlotCount() {
    return slotCount;
  }

  public int getTaskCount() {
    return taskCount;
  }

  public boolean hasIdleCore() {
    return taskCount + foreignTaskCount < coreCount;
  }

  public boolean hasFreeSlot() {
    return hasFreeSlot;
  }

  /** Includes the tasks of other coordinators. */
  public double getTasksPerCore() {
    return (double) (taskCount + foreignTaskCount) / coreCount;
  }

  public long getMinimumBytes() {
    return minimumBytes;
  }

  public void addMinimumBytes(long bytes) {
    minimumBytes += bytes;
  }
}
