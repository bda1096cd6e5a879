package io.willow.coordinator.planning;

import io.willow.coordinator.dependency.ScopeIndex;
import io.willow.spi.RowScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Selects the jobs that may write given rows. The jobs must not change after the first call. */
final class WriterSelector {
  private final NavigableMap<Integer, JobNode> writers;
  private final Map<Set<String>, ScopeIndex<Integer, JobNode>> indexesByColumns = new HashMap<>();

  private final Function<JobNode, RowScope> scopeGetter;

  WriterSelector(NavigableMap<Integer, JobNode> writers, Function<JobNode, RowScope> scopeGetter) {
    this.scopeGetter = scopeGetter;
    this.writers = writers;
  }

  /** The caller must not change the result. */
  NavigableMap<Integer, JobNode> selectWriters(RowScope rows) {
    if (rows.equals(RowScope.ALL)) {
      return writers;
    }
    List<NavigableMap<Integer, JobNode>> groups =
        indexesByColumns.computeIfAbsent(rows.ranges().keySet(), this::buildIndex).findGroups(rows);
    if (groups.size() == 1) {
      return groups.getFirst();
    }
    NavigableMap<Integer, JobNode> selected = new TreeMap<>();
    groups.forEach(selected::putAll);
    return selected;
  }

  private ScopeIndex<Integer, JobNode> buildIndex(Set<String> columns) {
    ScopeIndex<Integer, JobNode> index = new ScopeIndex<>(columns);
    writers.values().forEach(writer -> index.put(writer.index, scopeGetter.apply(writer), writer));
    return index;
  }
}
