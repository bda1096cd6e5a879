package io.willow.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class TaskExecutorTest extends ManagerTestBase {
  private final CompletableFuture<Long> input = new CompletableFuture<>();

  /** Takes all free memory, revocably, and waits for {@link #input}. */
  private TaskHandle<Long> startHolder() {
    TaskHandle<Long> handle =
        manager.submit(
            TaskSpec.of("holder", PAGE_BYTES),
            task -> {
              try (Reservation memory = task.newReservation("state", PAGE_BYTES)) {
                List<Page> pages = allocateAll(memory);
                memory.setRevocable(_ -> pages.forEach(memory::free));
                task.await(input);
                return memory.reservedBytes();
              }
            });
    waitForState(handle, TaskState.WAITING_FOR_INPUT);
    return handle;
  }

  /** The tasks block without giving up their cores, as if they were in the kernel's run queue. */
  @Test
  void timeOnACoreWithoutAProcessorIsNoCpuTime() {
    startManager(newConfig().cores(8));
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    List<TaskHandle<Boolean>> handles = new ArrayList<>();
    for (int rank = 0; rank < 8; rank++) {
      handles.add(
          manager.submit(new TaskSpec("starved", rank, PAGE_BYTES, 0, 0), _ -> release.join()));
    }
    try {
      TaskHandle<Boolean> first = handles.getFirst();
      waitUntil(
          () -> {
            TaskStatistics statistics = first.getStatistics();
            return statistics.cpuNanos() + statistics.queuedNanos()
                > Duration.ofSeconds(2).toNanos();
          });

      TaskStatistics statistics = first.getStatistics();
      assertThat(statistics.cpuNanos()).isLessThan(statistics.queuedNanos());
    } finally {
      release.complete(true);
    }
  }

  @Test
  void leavesCoresIdleRatherThanAdmitTasksBelowAUsefulShare() {
    startManager(newConfig().cores(4).usefulShareBytes(10 << 20));
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    List<TaskHandle<Long>> handles = new ArrayList<>();
    for (int rank = 0; rank < 3; rank++) {
      handles.add(
          manager.submit(
              new TaskSpec("large", rank, PAGE_BYTES, 0, 16 << 20),
              task -> {
                task.awaitUninterruptibly(release);
                return task.getFairShareBytes();
              }));
    }
    waitForState(handles.get(1), TaskState.WAITING_FOR_DISK);
    assertThat(handles.get(2).getStatistics().state()).isEqualTo(TaskState.QUEUED);
    release.complete(true);
    assertThat(handles)
        .allSatisfy(
            handle -> assertThat(handle.result().join()).isBetween(10L << 20, POOL_BYTES / 2));
  }

  @Test
  void minimumThatCannotFitIsRefusedWithTheNumbers() {
    startManager(newConfig());
    long maxBytes = manager.getMaxMinimumBytes();
    assertThatThrownBy(() -> manager.submit(TaskSpec.of("wide", maxBytes + 7), _ -> 1))
        .isInstanceOf(AdmissionRejectedException.class)
        .hasMessageContainingAll("wide", "guarantee " + maxBytes, "at least 7 bytes");
    assertThat(manager.submit(TaskSpec.of("fits", maxBytes), _ -> 1).result().join()).isEqualTo(1);
  }

  @Test
  void admissionRevokesFromATaskThatIsBlockedOnInput() {
    startManager(newConfig());
    TaskHandle<Long> holder = startHolder();
    manager.submit(TaskSpec.of("producer", POOL_BYTES / 2), _ -> input.complete(0L));
    assertThat(holder.result().join()).isEqualTo(PAGE_BYTES);
    assertThat(manager.getStatistics().latencies().firstFreedBytes().count()).isPositive();
  }

  @Test
  void taskFinishesAtItsMinimumWhileARivalTakesEveryFreedByte() {
    startManager(newConfig());
    TaskHandle<Long> handle =
        manager.submit(
            TaskSpec.of("small", PAGE_BYTES),
            task -> task.await(input) + new ReverseSequenceTask(100).run(task));
    try (Reservation rival = manager.newReservation("rival", 0)) {
      do {
        allocateAll(rival);
        input.complete(0L);
      } while (!handle.result().isDone());
    }
    assertThat(handle.result().join())
        .isEqualTo(ReverseSequenceTask.computeExpectedSum(100, PAGE_BYTES));
    assertThat(handle.getStatistics().peakBytes()).isEqualTo(PAGE_BYTES);
  }

  @Test
  void queuedTasksStartOldestFirstAndHoldNoMemory() {
    startManager(newConfig().taskSlots(1));
    startHolder();
    List<Integer> startOrder = new CopyOnWriteArrayList<>();
    List<TaskHandle<Boolean>> handles = new ArrayList<>();
    for (int rank : List.of(3, 1, 2)) {
      handles.add(
          manager.submit(new TaskSpec("task", rank, PAGE_BYTES, 0, 0), _ -> startOrder.add(rank)));
    }
    assertThat(manager.listTasks().subList(1, 4))
        .allMatch(task -> task.state() == TaskState.QUEUED && task.grantedBytes() == 0);
    input.complete(0L);
    handles.forEach(handle -> handle.result().join());
    assertThat(startOrder).containsExactly(1, 2, 3);
  }

  @Test
  void cancellationEndsQueuedWaitingAndRunningTasks() {
    startManager(newConfig().taskSlots(2));
    TaskHandle<Long> waiting = startHolder();
    TaskHandle<Long> running = manager.submit(TaskSpec.of("running", 0), this::spinUntilInput);
    TaskHandle<Long> queued = manager.submit(TaskSpec.of("queued", 0), _ -> 0L);
    for (TaskHandle<Long> handle : List.of(queued, running, waiting)) {
      handle.cancel();
      assertThatThrownBy(handle.result()::join).hasCauseInstanceOf(TaskCancelledException.class);
    }
    assertThat(manager.getStatistics().pages().pinnedBytes()).isZero();
  }

  @Test
  void heapSharesLimitAdmission() {
    startManager(newConfig());
    TaskHandle<Long> first =
        manager.submit(TaskSpec.of("first", 0).withHeapShare(1.5), this::spinUntilInput);
    TaskHandle<Long> second =
        manager.submit(TaskSpec.of("second", 0).withHeapShare(0.1), this::spinUntilInput);
    waitForState(first, TaskState.RUNNING);
    assertThat(second.getStatistics().state()).isEqualTo(TaskState.QUEUED);
    first.cancel();
    waitForState(second, TaskState.RUNNING);
  }

  private long spinUntilInput(TaskContext task) {
    long address = task.scratch().allocate(Long.BYTES);
    NativeMemory.putLong(address, 42);
    while (!input.isDone()) {
      task.safePoint();
    }
    return NativeMemory.getLong(address);
  }

  @Test
  void quantumSharesOneCoreAndPreservesScratch() {
    startManager(newConfig().cores(1).quantum(Duration.ofMillis(1)));
    TaskHandle<Long> spinner = manager.submit(TaskSpec.of("spinner", 0), this::spinUntilInput);
    manager.submit(
        TaskSpec.of("producer", 0),
        task -> input.complete(task.scratch().allocateZeroed(task.scratch().capacityBytes())));
    assertThat(spinner.result().join()).isEqualTo(42);
  }

  @Test
  void privateScratchCanExceedTheSharedRegions() {
    startManager(newConfig());
    TaskBody<Long> body = task -> task.scratch().allocateZeroed(8 << 20);
    assertThatThrownBy(manager.submit(TaskSpec.of("shared", 0), body).result()::join)
        .hasCauseInstanceOf(ScratchExhaustedException.class);
    assertThat(manager.submit(new TaskSpec("private", 0, 0, 8 << 20, 0), body).result().join())
        .isPositive();
    assertThat(manager.getStatistics().pages().liveCount()).isZero();
  }

  @Test
  void blockingCallRethrowsItsIoException() {
    startManager(newConfig());
    TaskBody<Long> body =
        task ->
            task.callBlocking(
                () -> {
                  throw new NoSuchFileException("missing");
                });
    assertThatThrownBy(manager.submit(TaskSpec.of("reader", 0), body).result()::join)
        .hasCauseInstanceOf(NoSuchFileException.class);
  }

  @Test
  void sharedReservationIsRevokedForAnAdmission() {
    startManager(newConfig());
    try (Reservation table = manager.newReservation("table", 0)) {
      List<Page> pages = allocateAll(table);
      table.setRevocable(_ -> pages.forEach(table::free));
      long maxBytes = manager.getMaxMinimumBytes();
      assertThat(
              manager
                  .submit(TaskSpec.of("wide", maxBytes), _ -> table.reservedBytes())
                  .result()
                  .join())
          .isZero();
    }
  }

  @Test
  void equalShareLimitsATaskToItsSlot() {
    startManager(newConfig().policy(MemoryPolicy.parse("equal-share")).taskSlots(8));
    manager.setBudgetBytes(POOL_BYTES / 2);
    TaskBody<Integer> body = task -> allocateAll(task.newReservation("state", 0)).size();
    assertThat(manager.submit(TaskSpec.of("task", 0), body).result().join())
        .isEqualTo((int) (POOL_BYTES / 2 / 8 / PAGE_BYTES));
  }

  @Test
  void peakPolicyQueuesATaskUntilItsPeakIsFree() {
    startManager(newConfig().policy(MemoryPolicy.PEAK));
    manager.setBudgetBytes(POOL_BYTES / 2);
    TaskSpec spec = new TaskSpec("task", 0, PAGE_BYTES, 0, 10 * POOL_BYTES);
    TaskHandle<Long> first = manager.submit(spec, task -> task.await(input));
    TaskHandle<Long> second = manager.submit(spec, _ -> 2L);
    assertThat(first.getStatistics().grantedBytes()).isEqualTo(POOL_BYTES / 2 / 32 * 31);
    assertThat(second.getStatistics().state()).isEqualTo(TaskState.QUEUED);
    input.complete(1L);
    assertThat(second.result().join()).isEqualTo(2);
  }

  @Test
  void watchdogReportsAStall() {
    startManager(newConfig().watchdogTimeout(Duration.ofMillis(50)));
    TaskHandle<Long> holder = startHolder();
    waitUntil(() -> manager.getStatistics().tasks().watchdogReportCount() > 0);
    assertThat(holder.result()).isNotDone();
  }

  @Test
  void watchdogReportsATaskThatPollsForMemory() {
    startManager(newConfig().watchdogTimeout(Duration.ofMillis(500)));
    TaskBody<Long> poller =
        task -> {
          Reservation memory = task.newReservation("state", 0);
          while (!memory.tryReserve(POOL_BYTES) && !input.isDone()) {
            task.safePoint();
          }
          return memory.reservedBytes();
        };
    TaskHandle<Long> handle = manager.submit(TaskSpec.of("poller", 0), poller);

    waitUntil(() -> manager.getStatistics().tasks().watchdogReportCount() > 0);
    input.complete(0L);
    assertThat(handle.result().join()).isZero();
  }

  @Test
  void watchdogReportsATaskThatPollsBesideAWorkingOne() {
    startManager(newConfig().watchdogTimeout(Duration.ofMillis(500)));
    for (boolean isWorking : new boolean[] {true, false}) {
      var _ =
          manager.submit(
              TaskSpec.of(isWorking ? "worker" : "poller", 0),
              task -> {
                while (!input.isDone()) {
                  if (isWorking) {
                    task.scratch().allocate(0);
                  }
                  task.safePoint();
                }
                return true;
              });
    }

    try {
      waitUntil(() -> manager.getStatistics().tasks().watchdogReportCount() > 0);
    } finally {
      input.complete(0L);
    }
  }

  @Test
  void watchdogReportsATaskWithoutSafePoints() {
    startManager(newConfig().watchdogTimeout(Duration.ofMillis(50)));
    AtomicBoolean stopped = new AtomicBoolean();
    TaskHandle<Boolean> handle =
        manager.submit(
            TaskSpec.of("spinner", 0),
            _ -> {
              waitUntil(stopped::get);
              return true;
            });
    waitUntil(() -> manager.getStatistics().tasks().watchdogReportCount() > 0);
    stopped.set(true);
    assertThat(handle.result().join()).isTrue();
  }
}
