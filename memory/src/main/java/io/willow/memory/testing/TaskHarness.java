package io.willow.memory.testing;

import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.Page;
import io.willow.memory.TaskBody;
import io.willow.memory.TaskContext;
import io.willow.memory.TaskHandle;
import io.willow.memory.TaskSpec;
import io.willow.memory.TaskStatistics;
import io.willow.memory.executor.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs one task on a real {@link MemoryManager} of its own, and fails if the task leaks a page. A
 * task's unchecked exception or assertion error is rethrown as is.
 *
 * {@snippet :
 * TaskHarness.withBudget(1 << 20, 4 << 20).stress().run(task -> sortRows(task));
 * }
 */
public final class TaskHarness {
  /** Covers the spill buffers and the write-back share of a small pool. */
  private static final long POOL_OVERHEAD_BYTES = 1 << 20;

  private final long minimumBytes;
  private final long budgetBytes;
  private int pageBytes = 64 << 10;
  private long scratchBytes = 2 << 20;
  private boolean stress;
  private @Nullable MemoryManager manager;
  private @Nullable MemoryStatistics statistics;
  private @Nullable TaskStatistics taskStatistics;

  /** A task without a result. */
  @FunctionalInterface
  public interface VoidTaskBody {
    void run(TaskContext task) throws Exception;
  }

  private TaskHarness(long minimumBytes, long budgetBytes) {
    this.minimumBytes = minimumBytes;
    this.budgetBytes = Math.max(minimumBytes, budgetBytes);
  }

  /** Returns a harness whose task has a minimum of 1 GB and can grow to 4 GB, touched lazily. */
  public static TaskHarness ample() {
    return new TaskHarness(1L << 30, 4L << 30);
  }

  /** Returns a harness whose task can grow from {@code minimumBytes} to {@code budgetBytes}. */
  public static TaskHarness withBudget(long minimumBytes, long budgetBytes) {
    return new TaskHarness(minimumBytes, budgetBytes);
  }

  /** Sets the standard page size; the default is 64 KB. */
  public TaskHarness pageBytes(int pageBytes) {
    this.pageBytes = pageBytes;
    return this;
  }

  /** Sets the scratch capacity, rounded up to a page size; the default is 2 MB. */
  public TaskHarness scratchBytes(long scratchBytes) {
    this.scratchBytes = Page.roundUpToPowerOfTwo(scratchBytes);
    return this;
  }

  /** Enables {@link MemoryConfig#stress()}. */
  public TaskHarness stress() {
    this.stress = true;
    return this;
  }

  public void run(VoidTaskBody body) {
    call(
        task -> {
          body.run(task);
          return true;
        });
  }

  public <T extends @Nullable Object> T call(TaskBody<T> body) {
    try {
      Path spillDirectory = Files.createTempDirectory("willow-spill");
      try (MemoryManager created = MemoryManager.create(createConfig(spillDirectory))) {
        return runAndCheckLeaks(created, body);
      } finally {
        Files.delete(spillDirectory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the running task's manager, for shared reservations. */
  public MemoryManager getManager() {
    return Objects.requireNonNull(manager, "No task has started");
  }

  /** Returns the manager's statistics at the end of the last successful task. */
  public MemoryStatistics getStatistics() {
    return Objects.requireNonNull(statistics, "No task has finished");
  }

  /** Returns the last successful task's statistics. */
  public TaskStatistics getTaskStatistics() {
    return Objects.requireNonNull(taskStatistics, "No task has finished");
  }

  private MemoryConfig createConfig(Path spillDirectory) {
    long poolBytes = (budgetBytes + 3 * scratchBytes) / 7 * 8 + POOL_OVERHEAD_BYTES;
    return MemoryConfig.builder(poolBytes, spillDirectory)
        .cores(1)
        .pageBytes(pageBytes)
        .scratchBytes(scratchBytes)
        .stress(stress)
        .build();
  }

  private <T extends @Nullable Object> T runAndCheckLeaks(MemoryManager created, TaskBody<T> body) {
    manager = created;
    created.setBudgetBytes(budgetBytes);
    TaskHandle<T> handle = created.submit(TaskSpec.of("test", minimumBytes), body);
    T value = Futures.joinUnwrapped(handle.result());
    taskStatistics = handle.getStatistics();
    statistics = created.getStatistics();
    if (statistics.pages().liveCount() != 0) {
      throw new AssertionError("The task leaked pages: " + statistics.pages());
    }
    return value;
  }
}
