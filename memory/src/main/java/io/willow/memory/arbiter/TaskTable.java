package io.willow.memory.arbiter;

import io.willow.memory.MemoryStatistics;
import io.willow.memory.TaskSpec;
import io.willow.memory.TaskState;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The unfinished tasks, indexed by state and ordered oldest first, and their activity counters. */
final class TaskTable {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  /** Ranks that differ by less are of one priority class. */
  private static final long PRIORITY_RANK_GAP = 300_000;

  /** The wait after which a queued task is boosted, and the interval between two such boosts. */
  static final long STARVATION_NANOS = 10 * NANOS_PER_SECOND;

  /** Heap shares are summed as multiples of this, so that no rounding error accumulates. */
  private static final double HEAP_UNIT = 0x1p-40;

  private final LongSupplier clock;
  private final List<TaskSet> tasksByState =
      Stream.generate(TaskSet::new).limit(TaskState.values().length).toList();
  private final TaskSet admittedTasks = new TaskSet();

  private long admittedPeakBytes;
  private long admittedHeapUnits;
  private long admissionVersion;
  private long admissionCount;
  private long pauseCount;
  private long busyCoreNanos;
  private long activeTaskSeconds;
  private long activeSeconds;
  private long lastActiveSecond = -1;
  private long lastStarvationNanos;

  TaskTable(LongSupplier clock) {
    this.clock = clock;
  }

  TaskSet getTasks(TaskState state) {
    return tasksByState.get(state.ordinal());
  }

  int countTasks(TaskState state) {
    return getTasks(state).size();
  }

  TaskSet getAdmittedTasks() {
    return admittedTasks;
  }

  /** Returns the sum of the predicted peaks of the admitted tasks. */
  long getAdmittedPeakBytes() {
    return admittedPeakBytes;
  }

  double getAdmittedHeapShare() {
    return admittedHeapUnits * HEAP_UNIT;
  }

  /** Returns a number that changes whenever the set of admitted tasks does. */
  long getAdmissionVersion() {
    return admissionVersion;
  }

  /** Counts the admitted tasks that will progress whatever other tasks and nodes do. */
  int countSelfSufficientTasks() {
    return admittedTasks.size()
        - countTasks(TaskState.PAUSED)
        - countTasks(TaskState.WAITING_FOR_INPUT);
  }

  /** Returns whether no admitted task can progress, and the oldest waiter has waited long. */
  boolean isStalledOnInput(long stallNanos) {
    TaskSet waitingTasks = getTasks(TaskState.WAITING_FOR_INPUT);
    return countSelfSufficientTasks() == 0
        && !waitingTasks.isEmpty()
        && clock.getAsLong() - waitingTasks.getFirst().getStateStartNanos() >= stallNanos;
  }

  /** Returns whether {@code task} has a higher priority class than a running task. */
  boolean outranksRunningTask(ScheduledTask task) {
    return getRankLead(task, 0) > PRIORITY_RANK_GAP;
  }

  /** Returns whether {@code task} takes a core, when the {@code takenCount} youngest are taken. */
  boolean preemptsRunningTask(ScheduledTask task, int takenCount) {
    return getRankLead(task, takenCount) > TaskSpec.PREEMPTION_RANK_GAP;
  }

  private long getRankLead(ScheduledTask task, int skippedCount) {
    TaskSet running = getTasks(TaskState.RUNNING);
    int index = running.size() - 1 - skippedCount;
    return index < 0 ? 0 : running.get(index).rank - task.rank;
  }

  /**
   * Boosts the task that has been queued longest behind a higher priority class, whose tasks would
   * otherwise overtake it for as long as their job lasts.
   */
  void boostStarvedTask() {
    TaskSet queued = getTasks(TaskState.QUEUED);
    long latestStartNanos = clock.getAsLong() - STARVATION_NANOS;
    if (lastStarvationNanos > latestStartNanos) {
      return;
    }
    ScheduledTask starved = null;
    for (ScheduledTask task : queued.reversed()) {
      if (task.isBoosted() || getRankLead(task, 0) >= -PRIORITY_RANK_GAP) {
        break;
      }
      if (task.getStateStartNanos() <= latestStartNanos) {
        starved = task;
        latestStartNanos = task.getStateStartNanos();
      }
    }
    if (starved != null) {
      queued.removeTask(starved);
      starved.rank -= TaskSpec.RANK_BOOST;
      queued.addTask(starved);
      lastStarvationNanos = clock.getAsLong();
    }
  }

  /** Ends the boosts of the running tasks that have used them up. */
  void expireBoosts(Arbiter arbiter) {
    TaskSet running = getTasks(TaskState.RUNNING);
    for (int index = 0; index < running.size() && running.get(index).isBoosted(); ) {
      ScheduledTask task = running.get(index);
      if (task.getNanosIn(TaskState.RUNNING, clock.getAsLong()) < TaskSpec.BOOST_NANOS) {
        index++;
        continue;
      }
      running.removeTask(task);
      admittedTasks.removeTask(task);
      arbiter.changeRank(task, task.rank + TaskSpec.RANK_BOOST);
      running.addTask(task);
      admittedTasks.addTask(task);
    }
  }

  void transition(ScheduledTask task, TaskState newState) {
    long nowNanos = clock.getAsLong();
    if (task.getState() == TaskState.RUNNING) {
      busyCoreNanos += nowNanos - task.getStateStartNanos();
      recordActivity(task, nowNanos);
    }
    getTasks(task.getState()).removeTask(task);
    if (newState == TaskState.FINISHED) {
      if (admittedTasks.removeTask(task)) {
        admittedPeakBytes -= task.spec.predictedPeakBytes();
        admittedHeapUnits -= (long) (task.spec.heapShare() / HEAP_UNIT);
      }
      admissionVersion++;
    } else {
      getTasks(newState).addTask(task);
      if (task.getState() == TaskState.QUEUED) {
        admittedTasks.addTask(task);
        admissionCount++;
        admittedPeakBytes += task.spec.predictedPeakBytes();
        admittedHeapUnits += (long) (task.spec.heapShare() / HEAP_UNIT);
        admissionVersion++;
      }
    }
    task.paused = newState == TaskState.PAUSED;
    if (task.paused) {
      task.pauseCount++;
      pauseCount++;
    }
    task.setState(newState, nowNanos);
  }

  /** Counts a running task as active in the current second. */
  void recordActivity(ScheduledTask task, long nowNanos) {
    long second = nowNanos / NANOS_PER_SECOND;
    if (task.lastActiveSecond != second) {
      task.lastActiveSecond = second;
      activeTaskSeconds++;
    }
    if (lastActiveSecond != second) {
      lastActiveSecond = second;
      activeSeconds++;
    }
  }

  MemoryStatistics.Tasks getStatistics(long watchdogReportCount, long killCount) {
    long nowNanos = clock.getAsLong();
    long totalBusyNanos = busyCoreNanos;
    for (ScheduledTask task : getTasks(TaskState.RUNNING)) {
      totalBusyNanos += nowNanos - task.getStateStartNanos();
    }
    return new MemoryStatistics.Tasks(
        countTasks(TaskState.QUEUED),
        admittedTasks.size(),
        countTasks(TaskState.RUNNING),
        countTasks(TaskState.PAUSED),
        pauseCount,
        totalBusyNanos,
        activeTaskSeconds,
        activeSeconds,
        watchdogReportCount,
        admissionCount,
        killCount);
  }
}
