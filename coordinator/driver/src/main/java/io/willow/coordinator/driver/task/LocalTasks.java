package io.willow.coordinator.driver.task;

import io.willow.coordinator.driver.stage.PendingTasks;
import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.Task;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The pending tasks of one stage, by the workers and racks that hold their input. Once slots free
 * up one at a time, the next task in order is rarely local to the worker that has the slot, so that
 * worker picks from here instead. See journal/large-jobs.md.
 */
final class LocalTasks {
  /** Finding a scan's replicas reads its splits, so the index grows in steps. */
  private static final int MAX_INDEXED_PER_CALL = 64;

  private final StageExecution stage;
  private final Function<Task, List<String>> holderFinder;
  private final Map<String, ArrayDeque<Task>> tasksByHolder = new HashMap<>();

  /** Like {@link #tasksByHolder}, but a task is dropped once another holder has reserved it. */
  private final Map<String, ArrayDeque<Task>> preferredTasksByHolder = new HashMap<>();

  private final Map<Task, String> reservingHolders = new HashMap<>();
  private @Nullable Task lastIndexed;
  private boolean hasHolders;

  LocalTasks(StageExecution stage, Function<Task, List<String>> holderFinder) {
    this.stage = stage;
    this.holderFinder = holderFinder;
  }

  /** Indexes the next few pending tasks. */
  void extendIndex() {
    PendingTasks pendingTasks = stage.getPendingTasks();
    // If the first tasks have no holder, the stage reads outside files or pulls.
    boolean isIndexing = lastIndexed == null || hasHolders;
    for (int count = 0; isIndexing && count < MAX_INDEXED_PER_CALL; count++) {
      Task task =
          lastIndexed == null ? pendingTasks.getFirst() : pendingTasks.findNext(lastIndexed);
      if (task == null) {
        break;
      }
      lastIndexed = task;
      for (String key : holderFinder.apply(task)) {
        tasksByHolder.computeIfAbsent(key, _ -> new ArrayDeque<>()).add(task);
        preferredTasksByHolder.computeIfAbsent(key, _ -> new ArrayDeque<>()).add(task);
        hasHolders = true;
      }
    }
  }

  /** Returns the first indexed task that is pending and local to the worker or rack, or null. */
  @Nullable Task findTask(String holderKey) {
    ArrayDeque<Task> queue = tasksByHolder.get(holderKey);
    for (Task task; queue != null && (task = queue.peek()) != null; queue.poll()) {
      if (isUnstarted(task)) {
        return task;
      }
    }
    return null;
  }

  /** Like {@link #findTask}, without the tasks that another worker has reserved. */
  @Nullable Task findPreferredTask(String workerId) {
    ArrayDeque<Task> queue = preferredTasksByHolder.get(workerId);
    for (Task task; queue != null && (task = queue.peek()) != null; queue.poll()) {
      if (isUnstarted(task) && reservingHolders.getOrDefault(task, workerId).equals(workerId)) {
        return task;
      }
    }
    return null;
  }

  /** Reserves the first {@code maxCount} local tasks of a worker that no other has reserved. */
  void reserveTasks(String workerId, int maxCount) {
    if (preferredTasksByHolder.get(workerId) instanceof ArrayDeque<Task> queue) {
      queue.stream()
          .filter(task -> isUnstarted(task) && !reservingHolders.containsKey(task))
          .limit(maxCount)
          .forEach(task -> reservingHolders.put(task, workerId));
    }
  }

  private boolean isUnstarted(Task task) {
    return task.startCount == 0 && stage.getPendingTasks().contains(task);
  }

  /** Returns a view of the keys of all indexed tasks, including those that have started. */
  Set<String> getHolderKeys() {
    return tasksByHolder.keySet();
  }

  boolean hasHolders() {
    return hasHolders;
  }
}
