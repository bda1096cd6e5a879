package io.willow.coordinator.state;

import io.willow.coordinator.dependency.LocationIndex;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.spi.RowScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The jobs that read locations, or those that write them. */
final class LocationQueues {
  private static final int MAX_UNMERGED_QUEUES = 8;

  private final LocationIndex<LockQueue> queues = new LocationIndex<>();

  /**
   * For a directory's lock, by its literal prefix, the union of the queues of its aliases in
   * subdirectories. Each job of a table would otherwise visit the queue of every partition's path.
   */
  private final Map<String, Map<LocationLock, LockQueue>> mergedQueues = new HashMap<>();

  void addJob(long jobId, LocationLock lock) {
    queues.computeIfAbsent(lock, LockQueue::new).addJob(jobId, RowScope.ALL);
    updateMergedQueues(lock, queue -> queue.addJob(jobId, RowScope.ALL));
  }

  /** All locks of a job must be removed before the next search, since they share merged queues. */
  void removeJob(long jobId, LocationLock lock) {
    LockQueue queue = queues.computeIfAbsent(lock, LockQueue::new);
    queue.removeJob(jobId);
    if (queue.isEmpty()) {
      queues.remove(lock);
    }
    updateMergedQueues(lock, merged -> merged.removeJob(jobId));
  }

  private void updateMergedQueues(LocationLock inner, Consumer<LockQueue> update) {
    if (mergedQueues.isEmpty()) {
      return;
    }
    for (String prefix : LocationIndex.listOuterPrefixes(inner)) {
      mergedQueues.computeIfPresent(
          prefix,
          (_, queuesByLock) -> {
            queuesByLock.forEach(
                (outer, queue) -> {
                  if (LocationIndex.isAlias(inner, outer)) {
                    update.accept(queue);
                  }
                });
            queuesByLock.values().removeIf(LockQueue::isEmpty);
            return queuesByLock.isEmpty() ? null : queuesByLock;
          });
    }
  }

  /** Returns the queues of the jobs that may reach files of {@code lock} under another name. */
  List<LockQueue> findAliasQueues(LocationLock lock) {
    List<LockQueue> aliases = new ArrayList<>(queues.findOuterAliases(lock));
    String prefix = LocationLock.getLiteralPrefix(lock.location());
    if (mergedQueues.getOrDefault(prefix, Map.of()).get(lock) instanceof LockQueue merged) {
      aliases.add(merged);
      return aliases;
    }
    List<LockQueue> innerQueues = queues.findInnerAliases(lock);
    // A directory has few names, but may have thousands of globs.
    if (innerQueues.size() > MAX_UNMERGED_QUEUES && prefix.startsWith(lock.location())) {
      LockQueue merged = new LockQueue();
      innerQueues.stream()
          .flatMapToLong(queue -> queue.getScopes().streamIds(-1))
          .sorted()
          .forEach(jobId -> merged.addJob(jobId, RowScope.ALL));
      mergedQueues.computeIfAbsent(prefix, _ -> new HashMap<>()).put(lock, merged);
      aliases.add(merged);
    } else {
      aliases.addAll(innerQueues);
    }
    return aliases;
  }
}
