package io.willow.memory.executor;

import io.willow.memory.TaskState;
import io.willow.memory.arbiter.ScheduledTask;
import io.willow.memory.arbiter.TaskScheduler;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reports, with what every task waits for, when between two checks no task has run, no task has
 * processed data, or one task has held a core without a safe point or without processing data. It
 * only observes.
 */
final class Watchdog {
  private final SchedulerLock schedulerLock;
  private final Duration timeout;
  private final AtomicLong reportCount = new AtomicLong();
  private long previousCheckNanos;
  private long previousBusyCoreNanos;

  /** The safe point counts of the tasks that the previous check signalled. */
  private Map<Task<?>, Integer> previousCounts = Map.of();

  private Map<Task<?>, Long> previousProgressCounts = Map.of();

  /** How long each task had held a core when its progress count was first seen. */
  private final Map<Task<?>, Long> runningNanosAtProgress = new HashMap<>();

  Watchdog(SchedulerLock schedulerLock, Duration timeout) {
    this.timeout = timeout;
    this.schedulerLock = schedulerLock;
  }

  /** To be called once per watchdog timeout, by one thread. */
  void checkProgress() {
    Optional<String> report = schedulerLock.call(this::findStall);
    if (report.isPresent()) {
      System.getLogger(Watchdog.class.getName()).log(Level.WARNING, report.get());
      reportCount.incrementAndGet();
    }
  }

  private Optional<String> findStall(TaskScheduler scheduler) {
    List<ScheduledTask> tasks = scheduler.listTasks();
    long busyCoreNanos = scheduler.getTaskStatistics(0).busyCoreNanos();
    Map<Task<?>, Long> progressCounts = collectProgressCounts(tasks);
    String cause = findPollingTask(tasks, progressCounts);
    if (!progressCounts.isEmpty() && progressCounts.equals(previousProgressCounts)) {
      cause = "no task has used scratch or pinned a page";
    }
    if (busyCoreNanos == previousBusyCoreNanos
        && tasks.stream().anyMatch(task -> task.getStateStartNanos() < previousCheckNanos)) {
      cause = "no task has run";
    }
    Map<Task<?>, Integer> counts = new HashMap<>();
    for (ScheduledTask scheduled : tasks) {
      if (scheduled.getState() == TaskState.RUNNING
          && scheduled.getDriver() instanceof Task<?> task) {
        Integer count = task.getServedSignalCount();
        if (count.equals(previousCounts.get(task))) {
          cause = "no safe point was reached by " + scheduled;
        }
        counts.put(task, count);
        task.signal();
      }
    }
    long nowNanos = schedulerLock.getNowNanos();
    long intervalMillis = (nowNanos - previousCheckNanos) / 1_000_000;
    previousCounts = counts;
    previousProgressCounts = progressCounts;
    previousBusyCoreNanos = busyCoreNanos;
    previousCheckNanos = nowNanos;
    return Optional.ofNullable(cause)
        .map(
            text ->
                "Watchdog: for %d ms %s. Tasks:\n  %s"
                    .formatted(
                        intervalMillis,
                        text,
                        tasks.stream()
                            .map(ScheduledTask::toString)
                            .collect(Collectors.joining("\n  "))));
  }

  private @Nullable String findPollingTask(
      List<ScheduledTask> tasks, Map<Task<?>, Long> progressCounts) {
    runningNanosAtProgress
        .keySet()
        .removeIf(
            task -> !Objects.equals(progressCounts.get(task), previousProgressCounts.get(task)));
    String cause = null;
    for (ScheduledTask scheduled : tasks) {
      long runningNanos = scheduled.getNanosIn(TaskState.RUNNING, schedulerLock.getNowNanos());
      long startNanos =
          runningNanosAtProgress.computeIfAbsent(
              (Task<?>) scheduled.getDriver(), _ -> runningNanos);
      if (runningNanos - startNanos >= timeout.toNanos()) {
        cause = "no scratch was used and no page was pinned by " + scheduled;
      }
    }
    return cause;
  }

  private static Map<Task<?>, Long> collectProgressCounts(List<ScheduledTask> tasks) {
    return tasks.stream()
        .<Task<?>>map(scheduled -> (Task<?>) scheduled.getDriver())
        .collect(Collectors.toMap(task -> task, Task::getProgressCount));
  }

  long getReportCount() {
    return reportCount.get();
  }
}
