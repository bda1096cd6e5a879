package io.willow.memory.arbiter;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.MemoryPolicy;
import io.willow.memory.TaskSpec;
import io.willow.memory.TaskState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Calls the scheduler directly, on one core with three scratch regions. */
class VictimSchedulingTest {
  private static final long CAPACITY_BYTES = 1000;
  private static final long QUANTUM_NANOS = 1_000_000_000;

  private long nowNanos;
  private final TaskScheduler scheduler =
      new TaskScheduler(
          new ArbiterSettings(
              CAPACITY_BYTES,
              MemoryPolicy.ELASTIC,
              1,
              8,
              3,
              QUANTUM_NANOS,
              ArbiterSettings.Damping.DEFAULT),
          () -> nowNanos);

  private ScheduledTask startTask(long revocableBytes) {
    ScheduledTask task = scheduler.createTask(TaskSpec.of("task", 0), new PassiveDriver());
    scheduler.submit(task);
    assertThat(scheduler.request(task, revocableBytes, revocableBytes))
        .isEqualTo(GrantResult.GRANTED);
    return task;
  }

  private ScheduledTask startWaitingTask(long revocableBytes) {
    ScheduledTask task = startTask(revocableBytes);
    scheduler.suspend(task, TaskState.WAITING_FOR_INPUT, true);
    return task;
  }

  @Test
  void boostedTaskYieldsToALaterOneOnceItsBoostHasEnded() {
    List<ScheduledTask> tasks =
        Stream.of(0, 1)
            .map(rank -> new TaskSpec("task", rank - TaskSpec.RANK_BOOST, 0, 0, 0))
            .map(spec -> scheduler.createTask(spec, new PassiveDriver()))
            .toList();
    tasks.forEach(scheduler::submit);
    assertThat(tasks.getLast().getState()).isEqualTo(TaskState.QUEUED);

    nowNanos += TaskSpec.BOOST_NANOS;
    scheduler.tick();

    assertThat(tasks.getFirst().isYieldRequested()).isTrue();
    assertThat(tasks.getLast().getState()).isEqualTo(TaskState.RUNNABLE);
    assertThat(scheduler.listTasks()).isEqualTo(tasks.reversed());
  }

  @Test
  void sharedAccountShrinksATaskOfItsOwnSize() {
    ScheduledTask task = startWaitingTask(600);
    Account shared = scheduler.openSharedAccount("table", 0, () -> {});

    assertThat(scheduler.request(shared, 600, 600)).isEqualTo(GrantResult.PENDING);
    assertThat(task.getRevocationBytes()).isEqualTo(200);
  }

  @Test
  void victimThatDefersKeepsTheCoreForALimitedTime() {
    ScheduledTask older = startWaitingTask(0);
    ScheduledTask victim = startWaitingTask(800);
    scheduler.wake(older);
    scheduler.setBudgetBytes(500);
    scheduler.suspend(older, TaskState.RUNNABLE, true);

    scheduler.suspend(victim, TaskState.RUNNABLE, false);
    assertThat(victim.getState()).isEqualTo(TaskState.RUNNING);

    nowNanos += ArbiterSettings.VICTIM_PRIORITY_NANOS;
    scheduler.suspend(victim, TaskState.RUNNABLE, false);
    assertThat(older.getState()).isEqualTo(TaskState.RUNNING);
  }

  @Test
  void lastScratchRegionIsKeptForAVictim() {
    ScheduledTask other = startWaitingTask(0);
    ScheduledTask victim = startWaitingTask(800);
    scheduler.suspend(startTask(0), TaskState.WAITING_FOR_DISK, false);
    scheduler.suspend(startTask(0), TaskState.WAITING_FOR_DISK, false);

    scheduler.wake(other);
    scheduler.setBudgetBytes(500);

    assertThat(victim.getState()).isEqualTo(TaskState.RUNNING);
  }

  @Test
  void youngNeighborOfAHotTaskShrinksItInsteadOfPausing() {
    ScheduledTask hot = startWaitingTask(900);
    startWaitingTask(50);
    ScheduledTask neighbor = startTask(50);

    assertThat(scheduler.request(hot, 10, 10)).isEqualTo(GrantResult.REFUSED);
    assertThat(scheduler.request(neighbor, 10, 10)).isEqualTo(GrantResult.PENDING);
    assertThat(hot.getRevocationBytes()).isPositive();
  }

  @Test
  void taskOfAMuchSmallerJobTakesTheCoreIfItFits() {
    ScheduledTask running = startTask(0);
    ScheduledTask small =
        scheduler.createTask(
            new TaskSpec("small", -2 * TaskSpec.PREEMPTION_RANK_GAP, 0, 0, 0), new PassiveDriver());
    scheduler.submit(small);
    assertThat(running.isYieldRequested()).isTrue();
    scheduler.suspend(running, TaskState.RUNNABLE, true);
    assertThat(small.getState()).isEqualTo(TaskState.RUNNING);
  }

  @Test
  void onePriorityTaskPerCoreIsAdmittedBeyondTheSlots() {
    List<ScheduledTask> waiting = Stream.generate(() -> startWaitingTask(0)).limit(8).toList();
    scheduler.wake(waiting.getFirst());
    TaskSpec urgent = new TaskSpec("urgent", -6_000_000, 0, 0, 0);
    ScheduledTask first = scheduler.createTask(urgent, new PassiveDriver());
    ScheduledTask second = scheduler.createTask(urgent, new PassiveDriver());

    scheduler.submit(first);
    scheduler.submit(second);

    assertThat(first.getState()).isEqualTo(TaskState.RUNNABLE);
    assertThat(second.getState()).isEqualTo(TaskState.QUEUED);
  }

  @Test
  void laterTaskKeepsTheCoreForPartOfAQuantumDespiteWaits() {
    ScheduledTask endless = startTask(0);
    ScheduledTask later =
        scheduler.createTask(new TaskSpec("later", 6_000_000, 0, 0, 0), new PassiveDriver());
    scheduler.submit(later);
    nowNanos += QUANTUM_NANOS;
    scheduler.suspend(endless, TaskState.RUNNABLE, true);
    assertThat(later.getState()).isEqualTo(TaskState.RUNNING);
    assertThat(later.isYieldRequested()).isFalse();

    scheduler.suspend(later, TaskState.WAITING_FOR_INPUT, true);
    scheduler.wake(later);
    assertThat(endless.isYieldRequested()).isTrue();
    scheduler.suspend(endless, TaskState.RUNNABLE, true);
    assertThat(later.getState()).isEqualTo(TaskState.RUNNING);

    nowNanos += QUANTUM_NANOS / 10;
    scheduler.tick();
    assertThat(later.isYieldRequested()).isTrue();
  }

  @Test
  void queuedTaskStartsAlthoughShortTasksOfAHigherPriorityNeverEnd() {
    ScheduledTask running = startTask(0);
    ScheduledTask later =
        scheduler.createTask(new TaskSpec("later", 6_000_000, 0, 0, 0), new PassiveDriver());
    scheduler.submit(later);
    while (nowNanos < TaskTable.STARVATION_NANOS) {
      scheduler.tick();
      assertThat(later.getState()).isEqualTo(TaskState.QUEUED);
      ScheduledTask next = scheduler.createTask(TaskSpec.of("task", 0), new PassiveDriver());
      scheduler.submit(next);
      nowNanos += QUANTUM_NANOS / 2;
      scheduler.finish(running);
      running = next;
    }

    scheduler.tick();
    scheduler.finish(running);

    assertThat(later.getState()).isEqualTo(TaskState.RUNNING);
    assertThat(later.isBoosted()).isTrue();
  }
}
