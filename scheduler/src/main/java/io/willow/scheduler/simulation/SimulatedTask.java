package io.willow.scheduler.simulation;

import static io.willow.memory.MemoryCurve.PHASE_COUNT;

import io.willow.memory.TaskDemand;
import io.willow.memory.TaskSpec;
import io.willow.memory.TaskState;
import io.willow.memory.arbiter.GrantResult;
import io.willow.memory.arbiter.ScheduledTask;
import io.willow.memory.arbiter.TaskDriver;
import io.willow.memory.arbiter.TaskScheduler;
import io.willow.scheduler.TaskObservation;
import java.util.List;
import java.util.function.Consumer;

/** A task that follows its memory curve, with a safe point before each phase. */
final class SimulatedTask implements TaskDriver {
  /** An operator that runs out of memory spills at least this fraction of its state. */
  private static final double MIN_SPILLED_FRACTION = 0.5;

  private final SimulatedWorker worker;
  private final TaskScheduler scheduler;
  private final ScheduledTask scheduled;
  private final TaskWork work;
  private final TaskDemand demand;
  private final List<SimulatedTable> tables;
  private final Consumer<TaskObservation> completionListener;
  private final long outputBytes;
  private final double compressionNanos;
  private int phase;
  private long peakUsedBytes;
  private long usedBytes;
  private boolean awaitsGrant;
  private int dispatchCount;

  /** The largest part of the task's state that did not fit so far, and what was paid for. */
  private double spilledFraction;

  private double chargedFraction;

  SimulatedTask(
      SimulatedWorker worker,
      TaskSpec spec,
      TaskWork work,
      Consumer<TaskObservation> completionListener) {
    this.worker = worker;
    this.scheduler = worker.scheduler;
    this.work = work;
    this.demand = work.demand();
    StageModel.MeasuredTask measured = work.stage().model.meanTask();
    double fraction =
        measured.getCompressedFraction(
            worker.isSpillLikely(), work.stage().isOutputLarge || worker.shouldCompress());
    this.outputBytes = (long) (demand.outputBytes() * fraction);
    this.compressionNanos =
        fraction == 1
            ? 0
            : demand.outputBytes()
                * (measured.hasTextOutput()
                    ? worker.costs.textNanosPerByte()
                    : worker.costs.symbolNanosPerByte());
    this.tables = worker.openTables(work.stage());
    this.completionListener = completionListener;
    this.scheduled = scheduler.createTask(spec, this);
  }

  void submitTask() {
    scheduler.submit(scheduled);
  }

  @Override
  public void dispatch() {
    dispatchCount++;
    worker.events.scheduleEvent(0, this::runPhase);
  }

  @Override
  public void signal() {
    // A real task reaches a safe point within a millisecond, long before its phase ends.
    if (scheduled.getRevocationBytes() > 0) {
      worker.events.scheduleEvent(0, this::serveRevocation);
    }
  }

  private void serveRevocation() {
    long revokedBytes = scheduled.getRevocationBytes();
    if (revokedBytes > 0) {
      useMemory(usedBytes, getGrantedBytes() - revokedBytes);
    }
  }

  private void runPhase() {
    if (phase == PHASE_COUNT) {
      finishTask();
      return;
    }
    if (!awaitsGrant && suspendIfRequested()) {
      return;
    }
    long neededBytes = demand.memory().getBytes(phase);
    awaitsGrant =
        !awaitsGrant
            && requestMemory(neededBytes) == GrantResult.PENDING
            && trySuspend(TaskState.WAITING_FOR_GRANT);
    if (!awaitsGrant) {
      useMemory(neededBytes, getGrantedBytes());
      phase++;
      computePhase();
    }
  }

  /** Grows to what is likely to be granted first, as an operator does that grows page by page. */
  private GrantResult requestMemory(long neededBytes) {
    GrantResult result =
        requestTotal(Math.min(neededBytes, scheduler.estimateGrantableBytes(scheduled) / 2));
    while (result == GrantResult.GRANTED && getGrantedBytes() < neededBytes) {
      result = requestTotal(Math.min(neededBytes, getGrantedBytes() * 5 / 4 + 1));
    }
    return result;
  }

  private GrantResult requestTotal(long totalBytes) {
    long bytes = totalBytes - getGrantedBytes();
    return bytes <= 0 ? GrantResult.GRANTED : scheduler.request(scheduled, bytes, bytes);
  }

  private boolean suspendIfRequested() {
    return (scheduled.isPauseRequested()
            && scheduled.canPause(true)
            && trySuspend(TaskState.PAUSED))
        || (scheduled.isYieldRequested() && trySuspend(TaskState.RUNNABLE));
  }

  /** Returns false if the task keeps its core, in which case no dispatch follows. */
  private boolean trySuspend(TaskState state) {
    int previousCount = dispatchCount;
    scheduler.suspend(scheduled, state, true);
    return scheduled.getState() != TaskState.RUNNING || dispatchCount > previousCount;
  }

  private void useMemory(long neededBytes, long availableBytes) {
    if (availableBytes < neededBytes) {
      double missingFraction = 1 - (double) availableBytes / neededBytes;
      spilledFraction =
          Math.max(
              spilledFraction, Math.max(missingFraction, work.isScan() ? 0 : MIN_SPILLED_FRACTION));
    }
    long bytes = Math.min(neededBytes, availableBytes);
    worker.stateBytes += bytes - usedBytes;
    usedBytes = bytes;
    peakUsedBytes = Math.max(peakUsedBytes, bytes);
    long unusedBytes = Math.min(getGrantedBytes() - bytes, scheduled.getRevocableBytes());
    if (unusedBytes > 0) {
      scheduler.release(scheduled, unusedBytes);
    }
  }

  /** Holds the core for the phase's CPU time, and then waits for the rest of its transfers. */
  private void computePhase() {
    CostModel costs = worker.costs;
    double newFraction = spilledFraction - chargedFraction;
    chargedFraction = spilledFraction;
    // A scan that is short of memory writes short runs, which it has to merge.
    long stateBytes = (long) (newFraction * (work.isScan() ? outputBytes : demand.getPeakBytes()));
    for (SimulatedTable table : tables) {
      if (!table.tryLoad(
          Math.max(getGrantedBytes() - usedBytes, work.stage().model.minimumBytes()))) {
        stateBytes += (long) (costs.tableSpillFraction() * work.slice().inputBytes() / PHASE_COUNT);
      }
    }
    long evictedBytes =
        work.stage().passCount
            * worker.storeOutput(work.stage(), outputBytes / PHASE_COUNT / work.stage().passCount);
    long spilledBytes = stateBytes + evictedBytes;
    worker.spilledBytes += spilledBytes;
    long awaitedSpillBytes = 2 * stateBytes + work.transfers().spilledInputBytes() / PHASE_COUNT;
    long awaitedBytes = awaitedSpillBytes + work.transfers().tableBytes() / PHASE_COUNT;
    long networkBytes = work.transfers().networkBytes() / PHASE_COUNT;
    double slowdown = work.isScan() ? newFraction * costs.scanShortageSlowdown() : 0;
    long busyNanos =
        (long)
            (demand.cpuNanos() * (1.0 / PHASE_COUNT + slowdown)
                + compressionNanos / PHASE_COUNT
                + stateBytes * costs.stateSpillNanosPerByte()
                + spilledBytes * costs.diskNanosPerByte()
                + networkBytes * costs.networkNanosPerByte());
    long transferNanos =
        Math.max(
            Math.max(
                worker.disk.transferBytes(awaitedBytes + evictedBytes),
                worker.spillThrottle.transferBytes(awaitedSpillBytes + evictedBytes)),
            Math.max(
                worker.input.transferBytes(work.transfers().inputBytes() / PHASE_COUNT),
                worker.network.transferBytes(networkBytes)));
    // Output is written back asynchronously, so only the other transfers delay the task.
    long latencyNanos =
        (long) (costs.diskWaitFactor() * worker.disk.computeTransferNanos(awaitedBytes));
    worker.events.scheduleEvent(
        busyNanos, () -> awaitTransfers(Math.max(latencyNanos, transferNanos - busyNanos)));
  }

  private void awaitTransfers(long remainingNanos) {
    if (remainingNanos > 0) {
      scheduler.suspend(scheduled, TaskState.WAITING_FOR_DISK, false);
      worker.events.scheduleEvent(remainingNanos, () -> scheduler.wake(scheduled));
    } else {
      runPhase();
    }
  }

  private void finishTask() {
    worker.stateBytes -= usedBytes;
    scheduler.finish(scheduled);
    long nowNanos = worker.events.getNanos();
    long cpuNanos = scheduled.getNanosIn(TaskState.RUNNING, nowNanos);
    long activeNanos = cpuNanos + scheduled.getNanosIn(TaskState.WAITING_FOR_DISK, nowNanos);
    completionListener.accept(
        new TaskObservation(
            work.slice().inputBytes(),
            cpuNanos,
            activeNanos,
            demand
                .memory()
                .scaleToPeak(
                    TaskObservation.estimateNeededBytes(
                        work.slice(), peakUsedBytes, spilledFraction > 0)),
            spilledFraction > 0,
            outputBytes));
  }

  private long getGrantedBytes() {
    return scheduled.getMinimumBytes() + scheduled.getRevocableBytes();
  }
}
