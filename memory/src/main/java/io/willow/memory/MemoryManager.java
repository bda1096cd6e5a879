package io.willow.memory;

import java.util.List;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** One process's page pool, arbiter, spill disks and task executor. Thread-safe. */
public interface MemoryManager extends AutoCloseable {
  /** Maps the pool, without touching it, and creates the spill files. */
  static MemoryManager create(MemoryConfig config) {
    return ServiceLoader.load(MemoryManagerProvider.class, MemoryManager.class.getClassLoader())
        .findFirst()
        .orElseThrow()
        .createManager(config);
  }

  /**
   * Queues a task. It starts once a task slot and its minimum are free, oldest first.
   *
   * @throws AdmissionRejectedException if the minimum exceeds {@link #getMaxMinimumBytes()}
   */
  <T extends @Nullable Object> TaskHandle<T> submit(TaskSpec spec, TaskBody<T> body);

  /**
   * Returns a thread-safe reservation that belongs to no task: for serving shuffle data, a shared
   * table or a cache. Its {@link Revocable} runs on a background thread, with no lock held. A task
   * that waits for disk through it gives up its core as usual.
   *
   * @param minimumBytes must be free now, so create reservations with a minimum at startup
   * @throws AdmissionRejectedException if {@code minimumBytes} is not free
   */
  Reservation newReservation(String name, long minimumBytes);

  /** Returns an empty, unpinned gather page. */
  GatherPage newGatherPage();

  /**
   * Returns how much may be read ahead in total. It is 0 unless the spill disks take milliseconds
   * for each read, so that long reads are worth the evictions that they cause.
   */
  long getReadAheadBudgetBytes();

  /**
   * Starts to read a prefix of {@code pages}, keeps them until their first pin or for a minute, and
   * returns its length. The prefix has at least {@code minCount} pages, and ends where the next
   * page would need a seek, if possible. Never waits: without room it starts to make some, and
   * returns 0.
   */
  int readAhead(List<Page> pages, int minCount);

  /** Returns the standard page size. */
  int pageBytes();

  /** Returns whether spill writes have been measured, and are not slow for this many cores. */
  boolean hasFastDisks();

  /** Returns the capacity of each of the executor's scratch regions. */
  long scratchBytes();

  /** Returns the largest task minimum, including private scratch, that can be admitted. */
  long getMaxMinimumBytes();

  /**
   * Changes the budget for grants, up to the pool size. Memory above it is revoked, except for
   * minimums; one task is always admitted.
   */
  void setBudgetBytes(long budgetBytes);

  MemoryStatistics getStatistics();

  /** Returns a part of {@link #getStatistics} without the scheduler's lock. */
  MemoryStatistics.Pages getPageStatistics();

  /** Returns a part of {@link #getStatistics} without the scheduler's lock. */
  MemoryStatistics.Spill getSpillStatistics();

  /** Predicts the demand of the unfinished tasks from their specifications and their progress. */
  Forecast computeForecast();

  /** Returns a snapshot of every unfinished task, oldest first. */
  List<TaskStatistics> listTasks();

  /** Cancels all tasks, waits for them to end, and releases the pool and the spill files. */
  @Override
  void close();
}
