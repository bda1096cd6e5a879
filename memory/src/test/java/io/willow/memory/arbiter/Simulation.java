package io.willow.memory.arbiter;

import io.willow.memory.MemoryStatistics;
import io.willow.memory.TaskState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Drives the production scheduler with modelled tasks and a virtual clock, and checks P1 and P4
 * after every step. A run is a function of its seed.
 */
final class Simulation {
  static final long STEP_NANOS = 1_000_000;
  private static final int STEPS_PER_TICK = 5;

  /** Longer than every timeout and window of the scheduler. */
  private static final int STALL_STEPS = 3_000;

  final ArbiterSettings settings;
  final TaskScheduler scheduler;
  final Random random;
  final List<SimulatedTask> allTasks = new ArrayList<>();
  private final List<SimulatedTask> liveTasks = new ArrayList<>();
  private final Account sharedAccount;
  private final long seed;
  private long step;
  private long lastProgressStep;

  Simulation(long seed, ArbiterSettings settings) {
    this.seed = seed;
    this.settings = settings;
    random = new Random(seed);
    scheduler = new TaskScheduler(settings, () -> step * STEP_NANOS);
    sharedAccount = scheduler.openSharedAccount("shared", settings.capacityBytes() / 100, () -> {});
  }

  long getCurrentStep() {
    return step;
  }

  SimulatedTask submit(
      SimulatedTask.Behavior behavior, long rank, long minimumBytes, long... demands) {
    SimulatedTask task = new SimulatedTask(this, behavior, rank, minimumBytes, demands);
    allTasks.add(task);
    liveTasks.add(task);
    scheduler.submit(task.scheduled);
    return task;
  }

  void recordProgress() {
    lastProgressStep = step;
  }

  void growSharedAccount(long bytes) {
    scheduler.request(sharedAccount, bytes, bytes);
  }

  /** Runs until every task has finished, calling {@code environment} once per virtual step. */
  void runToCompletion(Runnable environment) {
    while (!liveTasks.isEmpty()) {
      if (++step % STEPS_PER_TICK == 0) {
        scheduler.tick();
      }
      environment.run();
      if (sharedAccount.isVictim() && random.nextInt(4) == 0) {
        scheduler.release(sharedAccount, sharedAccount.getRevocableBytes());
      }
      liveTasks.forEach(SimulatedTask::deliverCompletion);
      checkInvariants();
      List<SimulatedTask> runningTasks = new ArrayList<>(liveTasks);
      runningTasks.removeIf(task -> task.scheduled.getState() != TaskState.RUNNING);
      Collections.shuffle(runningTasks, random);
      for (SimulatedTask task : runningTasks) {
        task.runStep();
        checkInvariants();
      }
      liveTasks.removeIf(SimulatedTask::isFinished);
      require(step - lastProgressStep < STALL_STEPS, "P4: no task progresses");
    }
    scheduler.closeSharedAccount(sharedAccount);
    require(getGrants().grantedBytes() == 0 && scheduler.isIdle(), "a grant leaked");
  }

  private void checkInvariants() {
    long usedBytes = sharedAccount.getMinimumBytes() + sharedAccount.getRevocableBytes();
    long grantedBytes = usedBytes;
    int runningCount = 0;
    int admittedCount = 0;
    ScheduledTask oldest = null;
    BitSet scratchRegions = new BitSet();
    for (SimulatedTask task : liveTasks) {
      if (!task.isAdmitted()) {
        continue;
      }
      ScheduledTask scheduled = task.scheduled;
      admittedCount++;
      usedBytes += task.usedBytes;
      grantedBytes += task.getGrantedBytes();
      require(task.getGrantedBytes() >= scheduled.spec.minimumBytes(), "P4: a minimum was revoked");
      oldest = oldest == null || scheduled.compareTo(oldest) < 0 ? scheduled : oldest;
      if (scheduled.getScratchRegion() != ScheduledTask.NO_REGION) {
        require(!scratchRegions.get(scheduled.getScratchRegion()), "tasks share a scratch region");
        scratchRegions.set(scheduled.getScratchRegion());
      }
      if (scheduled.getState() == TaskState.RUNNING) {
        runningCount++;
        require(!scheduled.needsScratchRegion(), "a running task has no scratch region");
      }
    }
    require(usedBytes <= settings.capacityBytes(), "P1: used memory exceeds the capacity");
    require(grantedBytes == getGrants().grantedBytes(), "the ledger differs from the accounts");
    require(
        getGrants().peakGrantedBytes() <= settings.capacityBytes(),
        "P1: grants exceed the capacity");
    require(runningCount <= settings.cores(), "more tasks run than there are cores");
    require(admittedCount <= settings.taskSlots(), "more tasks are admitted than there are slots");
    require(
        oldest == null || oldest.getState() != TaskState.PAUSED, "P4: the oldest task is paused");
  }

  MemoryStatistics.Grants getGrants() {
    return scheduler.getGrantStatistics(settings.capacityBytes(), 0, 0, 0);
  }

  private void require(boolean condition, String violation) {
    if (!condition) {
      throw new AssertionError(
          "%s at step %d of seed %d with %s: %s"
              .formatted(violation, step, seed, settings, scheduler.listTasks()));
    }
  }
}
