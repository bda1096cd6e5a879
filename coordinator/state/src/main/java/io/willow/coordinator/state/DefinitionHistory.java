package io.willow.coordinator.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The latest jobs that may have changed which tables or locations a name stands for. A submission
 * that was ordered before one of them lacks locks; see {@link Command.IfNotRedefined}.
 */
public final class DefinitionHistory {
  private static final int MAX_ENTRIES = 8_192;

  public record Entry(long jobId, String name) {}

  /** The oldest comes first. */
  private final Deque<Entry> entries = new ArrayDeque<>();

  void addJob(Job job) {
    if (job.spec().locks().getOrdering().definesTarget()) {
      job.spec().listTargets().forEach(name -> entries.addLast(new Entry(job.id(), name)));
    }
    while (entries.size() > MAX_ENTRIES) {
      entries.removeFirst();
    }
  }

  /** Returns whether a job from {@code firstJobId} on may have defined a name that matches. */
  public boolean hasDefinitionSince(long firstJobId, Predicate<String> nameFilter) {
    for (Entry entry : entries.reversed()) {
      if (entry.jobId() < firstJobId) {
        return false;
      }
      if (nameFilter.test(entry.name())) {
        return true;
      }
    }
    return entries.size() == MAX_ENTRIES;
  }

  /** Returns those of {@code names} that a job from {@code firstJobId} on may have defined. */
  public Set<String> selectDefinedSince(long firstJobId, Set<String> names) {
    if (entries.size() == MAX_ENTRIES && entries.getFirst().jobId() >= firstJobId) {
      return names;
    }
    return entries.reversed().stream()
        .takeWhile(entry -> entry.jobId() >= firstJobId)
        .map(Entry::name)
        .filter(names::contains)
        .collect(Collectors.toSet());
  }

  List<Entry> createSnapshot() {
    return List.copyOf(entries);
  }

  void restoreSnapshot(List<Entry> snapshot) {
    entries.clear();
    entries.addAll(snapshot);
  }
}
