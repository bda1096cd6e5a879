package io.willow.memory.arbiter;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A read-only list of tasks, oldest first, that {@link TaskTable} maintains. A worker has at most a
 * few hundred, so sorted arrays are faster than a tree, and a state transition allocates nothing.
 */
final class TaskSet extends AbstractList<ScheduledTask> {
  private final List<ScheduledTask> tasks = new ArrayList<>();

  /** The rank and the sequence number of each task, so that a search loads no task from memory. */
  private long[] keys = new long[16];

  @Override
  public ScheduledTask get(int index) {
    return tasks.get(index);
  }

  @Override
  public int size() {
    return tasks.size();
  }

  /** Returns the index that {@code task} has, or would have if it were added. */
  int countOlderTasks(ScheduledTask task) {
    int low = 0;
    int high = tasks.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      long rank = keys[2 * middle];
      if (rank < task.rank || (rank == task.rank && keys[2 * middle + 1] < task.sequence)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  void addTask(ScheduledTask task) {
    if (keys.length == 2 * tasks.size()) {
      keys = Arrays.copyOf(keys, 2 * keys.length);
    }
    int index = countOlderTasks(task);
    System.arraycopy(keys, 2 * index, keys, 2 * index + 2, 2 * (tasks.size() - index));
    keys[2 * index] = task.rank;
    keys[2 * index + 1] = task.sequence;
    tasks.add(index, task);
  }

  /** Returns whether the set contained {@code task}. */
  boolean removeTask(ScheduledTask task) {
    int index = countOlderTasks(task);
    if (index == tasks.size() || keys[2 * index + 1] != task.sequence) {
      return false;
    }
    tasks.remove(index);
    System.arraycopy(keys, 2 * index + 2, keys, 2 * index, 2 * (tasks.size() - index));
    return true;
  }
}
