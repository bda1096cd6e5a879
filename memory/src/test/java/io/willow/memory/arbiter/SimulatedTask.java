package io.willow.memory.arbiter;

import io.willow.memory.TaskDemand;
import io.willow.memory.TaskSpec;
import io.willow.memory.TaskState;
import java.util.Arrays;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** A task that processes one batch per step. Batch {@code i} adds {@code demands[i]} of state. */
final class SimulatedTask implements TaskDriver {
  enum Behavior {
    /** Follows the protocol, and waits only for its own spills. */
    COMPUTE,
    /** Also waits for I/O and other tasks, holds scratch, defers revocations and is readmitted. */
    ERRATIC,
    /** Without the guard against F1: uses memory first and asks afterwards. */
    ALLOCATE_BEFORE_GRANT,
    /** Without the guard against F3: keeps its memory and retries until it gets more. */
    HOLD_AND_WAIT
  }

  private static final int SPILL_STEPS = 20;

  final ScheduledTask scheduled;
  long usedBytes;
  long spilledBytes;
  long finishStep;

  private final Simulation simulation;
  private final TaskScheduler scheduler;
  private final Random random;
  private final Behavior behavior;
  private final long[] demands;
  private int batchIndex;
  private boolean requestMade;
  private boolean signalled;
  private boolean requestDeferred;
  private boolean cancelled;
  private boolean scratchEmpty = true;
  private int deferredBatchCount;

  /** The wait in progress and its end condition; null if there is none. */
  private TaskState waitState;

  private BooleanSupplier waitCondition;

  SimulatedTask(
      Simulation simulation, Behavior behavior, long rank, long minimumBytes, long[] demands) {
    this.simulation = simulation;
    this.scheduler = simulation.scheduler;
    this.random = simulation.random;
    this.behavior = behavior;
    this.demands = demands;
    long predictedBytes =
        behavior == Behavior.ERRATIC && random.nextInt(10) == 0
            ? Math.abs(Arrays.stream(demands).sum())
            : 0;
    scheduled =
        scheduler.createTask(
            new TaskSpec(
                "task-" + simulation.allTasks.size(),
                rank,
                minimumBytes,
                0,
                new TaskDemand(1_000 * predictedBytes, predictedBytes)),
            this);
  }

  /** The simulation polls the task's state instead. */
  @Override
  public void dispatch() {}

  @Override
  public void signal() {
    signalled = true;
  }

  void cancel() {
    cancelled = true;
    if (scheduled.getState() == TaskState.QUEUED) {
      finish();
    } else {
      scheduler.interrupt(scheduled);
    }
  }

  void deliverCompletion() {
    if (waitState != null && waitCondition.getAsBoolean()) {
      waitState = null;
      scheduler.wake(scheduled);
    }
  }

  void runStep() {
    boolean atSafePoint = !requestMade && waitState != TaskState.WAITING_FOR_DISK;
    if (atSafePoint && (signalled || requestDeferred)) {
      serveRequests();
      if (scheduled.getState() != TaskState.RUNNING || signalled) {
        return;
      }
    }
    if (waitState != null) {
      scheduler.suspend(scheduled, waitState, scratchEmpty);
    } else if (batchIndex == demands.length) {
      finish();
    } else {
      processBatch();
    }
  }

  private void serveRequests() {
    signalled = false;
    if (cancelled) {
      finish();
      return;
    }
    long revocationBytes = scheduled.getRevocationBytes();
    if (revocationBytes > 0 && deferredBatchCount == 0 && behavior != Behavior.HOLD_AND_WAIT) {
      spillDownTo(getGrantedBytes() - revocationBytes);
    }
    if (scheduled.isPauseRequested() && scheduled.canPause(scratchEmpty)) {
      scheduler.suspend(scheduled, TaskState.PAUSED, scratchEmpty);
    } else if (scheduled.isYieldRequested()) {
      scheduler.suspend(scheduled, TaskState.RUNNABLE, scratchEmpty);
    }
    requestDeferred = scheduled.isVictim() || scheduled.isYieldRequested();
  }

  private void processBatch() {
    long demandBytes = demands[batchIndex];
    long missingBytes = usedBytes + demandBytes - getGrantedBytes();
    if (missingBytes > 0
        && !requestMade
        && scheduler.request(scheduled, missingBytes, missingBytes) == GrantResult.PENDING) {
      requestMade = true;
      scheduler.suspend(scheduled, TaskState.WAITING_FOR_GRANT, scratchEmpty);
      return;
    }
    requestMade = false;
    if (usedBytes + demandBytes <= getGrantedBytes()
        || behavior == Behavior.ALLOCATE_BEFORE_GRANT) {
      usedBytes = Math.max(0, usedBytes + demandBytes);
      releaseUnused();
    } else if (behavior == Behavior.HOLD_AND_WAIT) {
      return;
    } else {
      spilledBytes += demandBytes;
      spillDownTo(usedBytes / 2);
      awaitSteps(TaskState.WAITING_FOR_DISK, SPILL_STEPS);
    }
    batchIndex++;
    simulation.recordProgress();
    if (behavior == Behavior.ERRATIC) {
      chooseNextEvent();
    }
  }

  private void chooseNextEvent() {
    deferredBatchCount =
        random.nextInt(20) == 0 ? random.nextInt(30) : Math.max(0, deferredBatchCount - 1);
    scratchEmpty = random.nextInt(3) > 0;
    int event = random.nextInt(200);
    if (event < 30) {
      awaitSteps(
          event % 2 == 0 ? TaskState.WAITING_FOR_DISK : TaskState.WAITING_FOR_INPUT,
          random.nextInt(event < 2 ? 150 : 10));
    } else if (event < 40) {
      awaitEarlierTask();
    } else if (event == 40 && random.nextInt(8) == 0) {
      finish();
      simulation.submit(
          behavior,
          scheduled.spec.rank(),
          random.nextLong(scheduler.getMaxMinimumBytes()) + 1,
          Arrays.copyOfRange(demands, batchIndex, demands.length));
    }
  }

  private void awaitSteps(TaskState state, int stepCount) {
    long endStep = simulation.getCurrentStep() + stepCount;
    waitState = state;
    waitCondition = () -> simulation.getCurrentStep() >= endStep;
  }

  /** Waits as for the builder of a shared table: an admitted task, and never in a cycle. */
  private void awaitEarlierTask() {
    int index = simulation.allTasks.indexOf(this);
    SimulatedTask producer = index == 0 ? null : simulation.allTasks.get(random.nextInt(index));
    if (producer != null && producer.isAdmitted()) {
      scratchEmpty = true;
      waitState = TaskState.WAITING_FOR_INPUT;
      waitCondition = producer::isFinished;
    }
  }

  private void spillDownTo(long limitBytes) {
    spilledBytes += Math.max(0, usedBytes - limitBytes);
    usedBytes = Math.min(usedBytes, limitBytes);
    releaseUnused();
  }

  private void releaseUnused() {
    long unusedBytes = Math.min(getGrantedBytes() - usedBytes, scheduled.getRevocableBytes());
    if (unusedBytes > 0) {
      scheduler.release(scheduled, unusedBytes);
    }
  }

  private void finish() {
    finishStep = simulation.getCurrentStep();
    simulation.recordProgress();
    scheduler.finish(scheduled);
  }

  long getGrantedBytes() {
    return scheduled.getMinimumBytes() + scheduled.getRevocableBytes();
  }

  boolean isAdmitted() {
    return scheduled.getState() != TaskState.QUEUED && !isFinished();
  }

  boolean isFinished() {
    return scheduled.getState() == TaskState.FINISHED;
  }
}
