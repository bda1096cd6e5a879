package io.willow.scheduler.simulation;

import io.willow.memory.TaskDemand;
import io.willow.memory.TaskSpec;
import io.willow.memory.TaskState;
import io.willow.memory.arbiter.GrantResult;
import io.willow.memory.arbiter.ScheduledTask;
import io.willow.memory.arbiter.TaskDriver;
import io.willow.memory.arbiter.TaskScheduler;
import java.util.function.LongConsumer;

/** A task that grows linearly to its peak in a few steps, with a safe point before each. */
final class TaskModel implements TaskDriver {
  static final long MINIMUM_BYTES = 4L << 20;
  private static final int STEP_COUNT = 3;

  /** The CPU time to write a byte and read it back, calibrated in journal/packing.md. */
  private static final double SPILL_NANOS_PER_BYTE = 4;

  private final WorkerModel worker;
  private final TaskScheduler scheduler;
  private final ScheduledTask scheduled;
  private final TaskDemand demand;
  private final long outputBytes;
  private final LongConsumer completionListener;
  private int stepIndex;
  private long usedBytes;
  private long residentOutputBytes;
  private boolean awaitsGrant;

  /** {@code completionListener} receives the part of the output that stayed in memory. */
  TaskModel(
      WorkerModel worker,
      TaskSpec spec,
      TaskDemand demand,
      long outputBytes,
      LongConsumer completionListener) {
    this.worker = worker;
    this.scheduler = worker.scheduler;
    this.demand = demand;
    this.outputBytes = outputBytes;
    this.completionListener = completionListener;
    this.scheduled = scheduler.createTask(spec, this);
  }

  void submitTask() {
    worker.submitTask(scheduled);
  }

  @Override
  public void dispatch() {
    worker.events.scheduleEvent(0, this::runStep);
  }

  @Override
  public void signal() {
    // Every step examines the requests.
  }

  private void runStep() {
    if (stepIndex == STEP_COUNT) {
      worker.stateBytes -= usedBytes;
      scheduler.finish(scheduled);
      completionListener.accept(residentOutputBytes);
      return;
    }
    if (!awaitsGrant && serveRequests()) {
      return;
    }
    long neededBytes = usedBytes + demand.getPeakBytes() / STEP_COUNT;
    long missingBytes = neededBytes - getGrantedBytes();
    awaitsGrant =
        missingBytes > 0
            && !awaitsGrant
            && scheduler.request(scheduled, missingBytes, missingBytes) == GrantResult.PENDING;
    if (awaitsGrant) {
      scheduler.suspend(scheduled, TaskState.WAITING_FOR_GRANT, true);
      return;
    }
    setUsedBytes(Math.min(neededBytes, getGrantedBytes()));
    long keptBytes = Math.min(outputBytes / STEP_COUNT, worker.getFreeBytes());
    residentOutputBytes += keptBytes;
    worker.residentOutputBytes += keptBytes;
    stepIndex++;
    computeAndSpill(
        demand.cpuNanos() / STEP_COUNT,
        neededBytes - usedBytes + outputBytes / STEP_COUNT - keptBytes);
  }

  /** Returns whether a request of the arbiter took the place of this step. */
  private boolean serveRequests() {
    long revokedBytes =
        Math.min(scheduled.getRevocationBytes(), usedBytes - scheduled.minimumBytes());
    if (revokedBytes > 0) {
      setUsedBytes(usedBytes - revokedBytes);
      computeAndSpill(0, revokedBytes);
    } else if (scheduled.isPauseRequested() && scheduled.canPause(true)) {
      scheduler.suspend(scheduled, TaskState.PAUSED, true);
    } else if (scheduled.isYieldRequested()) {
      scheduler.suspend(scheduled, TaskState.RUNNABLE, true);
    } else {
      return false;
    }
    return true;
  }

  private void computeAndSpill(long cpuNanos, long spilledBytes) {
    long busyNanos = cpuNanos + (long) (spilledBytes * SPILL_NANOS_PER_BYTE);
    long diskWaitNanos = spilledBytes == 0 ? 0 : worker.spillBytes(spilledBytes) - busyNanos;
    worker.busyNanos += busyNanos;
    worker.events.scheduleEvent(
        busyNanos,
        () -> {
          if (diskWaitNanos > 0) {
            scheduler.suspend(scheduled, TaskState.WAITING_FOR_DISK, true);
            worker.events.scheduleEvent(diskWaitNanos, () -> scheduler.wake(scheduled));
          } else {
            runStep();
          }
        });
  }

  private void setUsedBytes(long bytes) {
    worker.stateBytes += bytes - usedBytes;
    usedBytes = bytes;
    long unusedBytes = Math.min(getGrantedBytes() - bytes, scheduled.revocableBytes());
    if (unusedBytes > 0) {
      scheduler.release(scheduled, unusedBytes);
    }
  }

  private long getGrantedBytes() {
    return scheduled.minimumBytes() + scheduled.revocableBytes();
  }
}
