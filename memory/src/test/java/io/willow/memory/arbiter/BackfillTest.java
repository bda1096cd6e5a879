package io.willow.memory.arbiter;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.MemoryPolicy;
import io.willow.memory.TaskSpec;
import io.willow.memory.TaskState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A long task holds most of the pool, and another such task is the oldest in the queue. */
class BackfillTest {
  private long nowNanos;
  private final TaskScheduler scheduler =
      new TaskScheduler(
          new ArbiterSettings(
              1000, MemoryPolicy.ELASTIC, 4, 16, 9, 1_000_000_000, ArbiterSettings.Damping.DEFAULT),
          () -> nowNanos);

  private ScheduledTask submitTask(long minimumBytes, double heapShare) {
    ScheduledTask task =
        scheduler.createTask(
            TaskSpec.of("task", minimumBytes).withHeapShare(heapShare), new PassiveDriver());
    scheduler.submit(task);
    return task;
  }

  @ParameterizedTest
  @CsvSource({"900, 0", "10, 0.9"})
  void smallTasksOvertakeOnlyWhileTheOldestCannotFit(long minimumBytes, double heapShare) {
    ScheduledTask running = submitTask(minimumBytes, heapShare);
    nowNanos += 200_000_000;
    ScheduledTask oldest = submitTask(minimumBytes + 90, heapShare * 1.1);
    ScheduledTask backfilled = submitTask(50, 0.05);
    assertThat(oldest.getState()).isEqualTo(TaskState.QUEUED);
    assertThat(backfilled.getState()).isEqualTo(TaskState.RUNNING);

    nowNanos += 200_000_000;
    scheduler.finish(running);
    assertThat(submitTask(50, 0.05).getState()).isEqualTo(TaskState.QUEUED);
    scheduler.finish(backfilled);
    assertThat(oldest.getState()).isEqualTo(TaskState.RUNNING);
  }
}
