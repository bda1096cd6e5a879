package io.willow.coordinator.state;

import io.willow.coordinator.dependency.ScopeIndex;
import io.willow.spi.RowScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that lock one name or location, by id. The first search builds its index, so a queue
 * needs none unless a job fails. The indexes never change a result, and replicas may differ in
 * them.
 */
final class LockQueue {
  /** Bounds the heap. A search by further columns compares every job. */
  private static final int MAX_INDEX_COUNT = 4;

  private final SortedScopes scopesById = new SortedScopes();
  private @Nullable Map<Set<String>, ScopeIndex<Long, RowScope>> indexesByColumns;
  private @Nullable Map<Set<String>, Map<RowScope, NavigableSet<Long>>> idsByColumnsAndScope;

  /** The caller must not change the result. */
  SortedScopes getScopes() {
    return scopesById;
  }

  boolean isEmpty() {
    return scopesById.isEmpty();
  }

  void addJob(long jobId, RowScope scope) {
    removeFromIndexes(jobId, scopesById.putScope(jobId, scope));
    if (indexesByColumns != null) {
      indexesByColumns.values().forEach(index -> index.put(jobId, scope, scope));
    }
    if (idsByColumnsAndScope != null) {
      addToGroup(idsByColumnsAndScope, jobId, scope);
    }
  }

  void removeJob(long jobId) {
    removeFromIndexes(jobId, scopesById.removeScope(jobId));
  }

  private void removeFromIndexes(long jobId, @Nullable RowScope scope) {
    if (scope == null) {
      return;
    }
    if (indexesByColumns != null) {
      indexesByColumns.values().forEach(index -> index.remove(jobId, scope));
    }
    if (idsByColumnsAndScope != null) {
      idsByColumnsAndScope.computeIfPresent(
          scope.ranges().keySet(),
          (_, groups) -> {
            groups.computeIfPresent(
                scope, (_, ids) -> ids.remove(jobId) && ids.isEmpty() ? null : ids);
            return groups.isEmpty() ? null : groups;
          });
    }
  }

  private static void addToGroup(
      Map<Set<String>, Map<RowScope, NavigableSet<Long>>> groups, long jobId, RowScope scope) {
    groups
        .computeIfAbsent(scope.ranges().keySet(), _ -> new HashMap<>())
        .computeIfAbsent(scope, _ -> new TreeSet<>())
        .add(jobId);
  }

  /**
   * Returns the first id after {@code afterId} whose scope covers {@code scope} and that {@code
   * filter} accepts, or {@link Long#MAX_VALUE}.
   */
  long findCoveringJob(long afterId, RowScope scope, LongPredicate filter) {
    if (scopesById.findNextId(afterId) == Long.MAX_VALUE) {
      return Long.MAX_VALUE;
    }
    if (idsByColumnsAndScope == null) {
      Map<Set<String>, Map<RowScope, NavigableSet<Long>>> groups = new HashMap<>();
      scopesById.visitScopes(-1, (jobId, jobScope) -> addToGroup(groups, jobId, jobScope));
      idsByColumnsAndScope = groups;
    }
    List<NavigableSet<Long>> coveringIds = new ArrayList<>();
    idsByColumnsAndScope.forEach(
        (columns, groups) -> {
          Map<String, RowScope.Range> ranges = new HashMap<>(scope.ranges());
          ranges.keySet().retainAll(columns);
          if (groups.get(new RowScope(ranges)) instanceof NavigableSet<Long> ids) {
            coveringIds.add(ids);
          }
        });
    long jobId = afterId;
    do {
      long previousId = jobId;
      jobId = Long.MAX_VALUE;
      for (NavigableSet<Long> ids : coveringIds) {
        jobId = Math.min(jobId, Objects.requireNonNullElse(ids.higher(previousId), jobId));
      }
    } while (jobId != Long.MAX_VALUE && !filter.test(jobId));
    return jobId;
  }

  /**
   * Calls {@code visitor}, in any order, for the ids above {@code afterId} and up to {@code lastId}
   * whose scope may overlap {@code scope}. Later searches may omit an id for which it returns true.
   */
  void visitOverlappingJobs(long afterId, long lastId, RowScope scope, LongPredicate visitor) {
    if (scopesById.streamIds(afterId).limit(1).noneMatch(jobId -> jobId <= lastId)) {
      return;
    }
    ScopeIndex<Long, RowScope> index = getIndex(scope.ranges().keySet());
    Map<Long, RowScope> omittedJobs = new HashMap<>();
    for (NavigableMap<Long, RowScope> group : index.findGroups(scope)) {
      group
          .subMap(afterId, false, lastId, true)
          .forEach(
              (jobId, jobScope) -> {
                if (jobScope.mayOverlap(scope) && visitor.test(jobId)) {
                  omittedJobs.put(jobId, jobScope);
                }
              });
    }
    omittedJobs.forEach(index::remove);
  }

  boolean hasOverlappingJob(RowScope scope) {
    return getIndex(scope.ranges().keySet()).hasOverlappingEntry(scope, scope::mayOverlap);
  }

  private ScopeIndex<Long, RowScope> getIndex(Set<String> columns) {
    if (indexesByColumns == null) {
      indexesByColumns = new HashMap<>();
    }
    boolean isFull =
        indexesByColumns.size() >= MAX_INDEX_COUNT && !indexesByColumns.containsKey(columns);
    return indexesByColumns.computeIfAbsent(
        isFull ? Set.of() : columns,
        indexedColumns -> {
          ScopeIndex<Long, RowScope> index = new ScopeIndex<>(indexedColumns);
          scopesById.visitScopes(-1, (jobId, scope) -> index.put(jobId, scope, scope));
          return index;
        });
  }
}
