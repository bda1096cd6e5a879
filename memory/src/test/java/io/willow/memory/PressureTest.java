package io.willow.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.testing.TaskHarness;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs real tasks, threads and disk I/O on a pool that is much smaller than their data. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PressureTest {
  private static final int PAGE_BYTES = 64 << 10;
  private static final long POOL_BYTES = 12 << 20;

  @TempDir Path directory;

  private MemoryManager createManager(MemoryPolicy policy) {
    return MemoryManager.create(
        MemoryConfig.builder(POOL_BYTES, directory)
            .cores(2)
            .policy(policy)
            .quantum(Duration.ofMillis(1))
            .build());
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "KILL")
  void everyTaskFinishesWithinThePool(MemoryPolicy policy) {
    int pageCount = 80;
    try (MemoryManager manager = createManager(policy)) {
      List<TaskHandle<Long>> handles = new ArrayList<>();
      for (int index = 0; index < 24; index++) {
        handles.add(
            manager.submit(
                TaskSpec.of("task-" + index, PAGE_BYTES),
                new ReverseSequenceTask(index == 0 ? 4 * pageCount : pageCount)));
      }
      for (int index = 0; index < handles.size(); index++) {
        assertThat(handles.get(index).result().join())
            .isEqualTo(
                ReverseSequenceTask.computeExpectedSum(
                    index == 0 ? 4 * pageCount : pageCount, PAGE_BYTES));
        assertThat(handles.get(index).getStatistics().pauseCount()).isLessThanOrEqualTo(3);
      }
      MemoryStatistics statistics = manager.getStatistics();
      assertThat(statistics.spill().spilledBytes()).isBetween(1L, 27L * pageCount * PAGE_BYTES);
      assertThat(directory.toFile().list()).hasSize(1);
      assertWithinPoolAndReleased(statistics);
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void revocationFreeAndCancellationRaceWithoutDeadlockOrLeak() {
    Random random = new Random(1);
    try (MemoryManager manager = createManager(MemoryPolicy.ELASTIC)) {
      for (int round = 0; round < 20; round++) {
        List<TaskHandle<Long>> handles = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
          handles.add(
              manager.submit(
                  new TaskSpec("task", random.nextInt(4), PAGE_BYTES, 0, 0),
                  new ReverseSequenceTask(70)));
        }
        for (TaskHandle<Long> handle : handles) {
          manager.setBudgetBytes(random.nextLong(POOL_BYTES));
          handles.get(random.nextInt(handles.size())).cancel();
          Object outcome =
              handle
                  .result()
                  .<Object>handle((sum, failure) -> failure == null ? sum : failure.getClass())
                  .join();
          assertThat(outcome)
              .isIn(
                  ReverseSequenceTask.computeExpectedSum(70, PAGE_BYTES),
                  TaskCancelledException.class);
        }
      }
      assertWithinPoolAndReleased(manager.getStatistics());
    }
  }

  @Test
  void resultIsTheSameAtEveryBudget() {
    long expected = ReverseSequenceTask.computeExpectedSum(100, PAGE_BYTES);
    for (long budgetBytes = PAGE_BYTES; budgetBytes < 16 << 20; budgetBytes *= 3) {
      TaskHarness harness = TaskHarness.withBudget(PAGE_BYTES, budgetBytes);
      assertThat(harness.call(new ReverseSequenceTask(100))).isEqualTo(expected);
      assertThat(harness.getTaskStatistics().peakBytes())
          .isEqualTo(Math.min(budgetBytes, 100L * PAGE_BYTES));
      assertThat(harness.stress().call(new ReverseSequenceTask(100))).isEqualTo(expected);
    }
    assertThat(TaskHarness.ample().call(new ReverseSequenceTask(100))).isEqualTo(expected);
  }

  private static void assertWithinPoolAndReleased(MemoryStatistics statistics) {
    assertThat(statistics.grants().peakGrantedBytes()).isLessThanOrEqualTo(POOL_BYTES);
    assertThat(statistics.pages().peakResidentBytes()).isLessThanOrEqualTo(POOL_BYTES);
    assertThat(statistics.grants().grantedBytes()).isEqualTo(statistics.grants().minimumBytes());
    assertThat(statistics.pages().liveCount()).isZero();
    assertThat(statistics.tasks().watchdogReportCount()).isZero();
  }
}
