package io.willow.exec.join;

import static io.willow.exec.hash.HashTestRunner.MINIMUM_BYTES;
import static io.willow.exec.hash.HashTestRunner.PAGE_BYTES;
import static io.willow.exec.hash.HashTestRunner.collectSorted;
import static io.willow.exec.hash.HashTestRunner.createSource;
import static io.willow.exec.sort.SortTestData.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.Page;
import io.willow.memory.PageLostException;
import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import io.willow.memory.TaskHandle;
import io.willow.memory.TaskSpec;
import io.willow.plan.node.JoinType;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the tasks of one broadcast join concurrently, on a real memory manager. */
class SharedJoinTableTest {
  private static final int TASK_COUNT = 6;
  private static final long POOL_BYTES = 64 << 20;
  private static final JoinCase JOIN =
      JoinCase.create(
          JoinType.PROBE_OUTER,
          false,
          6000,
          row -> row % 1500L,
          8000,
          row -> row < 5000 ? 7L : row % 2000);

  private final AtomicInteger buildCount = new AtomicInteger();
  private Consumer<TaskContext> afterBuildInput = _ -> {};

  @TempDir Path spillDirectory;

  @Test
  void buildsOneTableForAllTasks() {
    runTasks(POOL_BYTES, (_, _) -> {});
    assertThat(buildCount).hasValue(1);
  }

  @Test
  void finishesWhenTableNeverFits() {
    runTasks(2 * MINIMUM_BYTES, (_, _) -> {});
    assertThat(buildCount).hasValueGreaterThanOrEqualTo(TASK_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10, 40})
  void finishesWhileBudgetAlternates(int batchInterval) {
    runTasks(
        POOL_BYTES,
        (memory, batchCount) ->
            memory.setBudgetBytes(
                batchCount / batchInterval % 2 == 0 ? POOL_BYTES : MINIMUM_BYTES));
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void partialTableIsRevokedWhileItsBuilderWaits() {
    CompletableFuture<Boolean> rowsAppended = new CompletableFuture<>();
    CompletableFuture<Boolean> inputEnded = new CompletableFuture<>();
    try (MemoryManager memory = createManager();
        SharedJoinTable shared = new SharedJoinTable(memory)) {
      afterBuildInput =
          task -> {
            rowsAppended.complete(true);
            task.await(inputEnded);
          };
      TaskHandle<List<List<?>>> builder =
          memory.submit(
              TaskSpec.of("builder", MINIMUM_BYTES), task -> runJoin(task, shared, () -> {}));
      rowsAppended.join();
      memory.setBudgetBytes(2 * MINIMUM_BYTES);
      memory.submit(
          TaskSpec.of("needs the table's memory", MINIMUM_BYTES), _ -> inputEnded.complete(true));

      assertSameRows(builder.result().join(), JOIN.computeExpectedRows());
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void builderIsNotPausedWhileOtherTasksMayWaitForItsTable() {
    CompletableFuture<Long> pauseCount = new CompletableFuture<>();
    try (MemoryManager memory = createManager();
        SharedJoinTable shared = new SharedJoinTable(memory);
        Reservation holder = memory.newReservation("holder", 0);
        Reservation rival = memory.newReservation("rival", 0)) {
      // Only tasks beyond the target concurrency, which is 5 for three cores, can be paused.
      for (int index = 0; index < 5; index++) {
        memory.submit(TaskSpec.of("older", 0), task -> task.await(pauseCount));
      }
      afterBuildInput =
          task -> {
            assertThat(holder.tryReserve(POOL_BYTES / 2)).isTrue();
            try (Reservation state = task.newReservation("state", 0)) {
              // Refusals of two accounts are shared pressure, which requests the pause.
              assertThat(rival.tryReserve(POOL_BYTES / 2) || state.tryReserve(POOL_BYTES / 2))
                  .isFalse();
            }
            task.safePoint();
            pauseCount.complete(memory.getStatistics().tasks().pauseCount());
            holder.releaseUnused();
          };
      TaskHandle<List<List<?>>> builder =
          memory.submit(
              TaskSpec.of("builder", MINIMUM_BYTES), task -> runJoin(task, shared, () -> {}));

      assertSameRows(builder.result().join(), JOIN.computeExpectedRows());
      assertThat(pauseCount).isCompletedWithValue(0L);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void tableIsBuiltAgainAfterASpilledPageIsLost() throws IOException {
    try (MemoryManager memory = createManager();
        SharedJoinTable shared = new SharedJoinTable(memory)) {
      Supplier<List<List<?>>> joinTask =
          () ->
              memory
                  .submit(
                      TaskSpec.of("join", MINIMUM_BYTES), task -> runJoin(task, shared, () -> {}))
                  .result()
                  .join();
      assertSameRows(joinTask.get(), JOIN.computeExpectedRows());
      memory.setBudgetBytes(PAGE_BYTES);
      while (memory.getStatistics().pages().pinnedBytes() > 0) {
        Thread.onSpinWait();
      }
      memory.setBudgetBytes(POOL_BYTES);
      do {
        overfillPool(memory);
      } while (memory.getStatistics().pages().unpinnedBytes() > 0);
      try (var file = new RandomAccessFile(spillDirectory.resolve("pages.spill").toFile(), "rw")) {
        long sizeBytes = file.length();
        file.setLength(0);
        file.setLength(sizeBytes);
      }

      assertThatThrownBy(joinTask::get).hasCauseInstanceOf(PageLostException.class);
      assertSameRows(joinTask.get(), JOIN.computeExpectedRows());
      assertThat(buildCount).hasValue(2);
    }
  }

  private static void overfillPool(MemoryManager memory) {
    List<Page> pages = new ArrayList<>();
    try (Reservation filler = memory.newReservation("filler", PAGE_BYTES)) {
      while (pages.size() < 2 * POOL_BYTES / PAGE_BYTES) {
        pages.add(filler.allocate(PAGE_BYTES));
        filler.unpin(pages.getLast());
      }
    }
    pages.forEach(Page::free);
  }

  private MemoryManager createManager() {
    return MemoryManager.create(
        MemoryConfig.builder(POOL_BYTES, spillDirectory).cores(3).pageBytes(PAGE_BYTES).build());
  }

  private void runTasks(long budgetBytes, ObjIntConsumer<MemoryManager> afterOutputBatch) {
    List<List<?>> expected = JOIN.computeExpectedRows();
    AtomicInteger batchCount = new AtomicInteger();
    try (MemoryManager memory = createManager()) {
      memory.setBudgetBytes(budgetBytes);
      Runnable observer = () -> afterOutputBatch.accept(memory, batchCount.incrementAndGet());
      try (SharedJoinTable shared = new SharedJoinTable(memory)) {
        List<TaskHandle<List<List<?>>>> tasks = new ArrayList<>();
        for (int index = 0; index < TASK_COUNT; index++) {
          TaskSpec spec = TaskSpec.of("join-" + index, MINIMUM_BYTES);
          tasks.add(memory.submit(spec, task -> runJoin(task, shared, observer)));
        }
        tasks.forEach(task -> assertSameRows(task.result().join(), expected));
      }
      assertThat(memory.getStatistics().pages().liveCount()).isZero();
    }
  }

  private List<List<?>> runJoin(TaskContext task, SharedJoinTable shared, Runnable observer) {
    OperatorContext context = new OperatorContext(task, PAGE_BYTES);
    Operator build =
        sink -> {
          buildCount.incrementAndGet();
          createSource(context, JOIN.types(), JOIN.buildRows()).produce(sink);
          afterBuildInput.accept(task);
        };
    Operator probe = createSource(context, JOIN.types(), JOIN.probeRows());
    Operator join = new HashJoinOperator(context, probe, build, JOIN.createNode(), shared);
    return collectSorted(
        sink ->
            join.produce(
                batch -> {
                  sink.push(batch);
                  observer.run();
                }));
  }
}
