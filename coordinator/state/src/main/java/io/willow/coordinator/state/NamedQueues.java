package io.willow.coordinator.state;

import io.willow.spi.RowScope;
import io.willow.sql.DatabaseTargets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lock queues of one kind that are not empty, by name and by database. */
final class NamedQueues {
  private static final SortedScopes NO_SCOPES = new SortedScopes();

  private final Map<String, LockQueue> queuesByName = new HashMap<>();
  private final Map<String, Set<String>> namesByDropTarget = new HashMap<>();

  @Nullable LockQueue findQueue(String name) {
    return queuesByName.get(name);
  }

  /** The caller must not change the result. */
  SortedScopes getScopes(String name) {
    return findQueue(name) instanceof LockQueue queue ? queue.getScopes() : NO_SCOPES;
  }

  /** Returns the names in the database of {@code dropTarget}, in any order. */
  Stream<String> streamDatabaseNames(String dropTarget) {
    return namesByDropTarget.getOrDefault(dropTarget, Set.of()).stream();
  }

  void addJob(String name, long jobId, RowScope scope) {
    queuesByName
        .computeIfAbsent(
            name,
            _ -> {
              namesByDropTarget
                  .computeIfAbsent(DatabaseTargets.findDropTarget(name), _ -> new HashSet<>())
                  .add(name);
              return new LockQueue();
            })
        .addJob(jobId, scope);
  }

  void removeJob(String name, long jobId) {
    if (findQueue(name) instanceof LockQueue queue) {
      queue.removeJob(jobId);
      if (queue.isEmpty()) {
        queuesByName.remove(name);
        namesByDropTarget.computeIfPresent(
            DatabaseTargets.findDropTarget(name),
            (_, names) -> names.remove(name) && names.isEmpty() ? null : names);
      }
    }
  }
}
