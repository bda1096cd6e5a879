package io.willow.coordinator.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Replaces each record of a snapshot, as soon as it is decoded, by an equal one that shares memory
 * as the running state does. So a coordinator can decode the state that it has held. An instance
 * serves one decoding.
 */
public final class SnapshotCompactor implements UnaryOperator<Object> {
  public static final Set<Class<?>> TYPES =
      Set.of(TableVersion.Snapshot.class, JobSpec.class, Job.Execution.class);

  private final Map<Long, TableVersion.Snapshot> versions = new HashMap<>();
  private final LockPool locks = new LockPool();

  @Override
  public Object apply(Object record) {
    return switch (record) {
      case TableVersion.Snapshot version -> compactVersion(version);
      case JobSpec job -> locks.retainLocks(job);
      case Job.Execution execution -> compactExecution(execution);
      default -> record;
    };
  }

  /** Versions are stored in the order of their commits. */
  private TableVersion.Snapshot compactVersion(TableVersion.Snapshot version) {
    TableVersion.Snapshot previous =
        version.history().isEmpty()
            ? version
            : versions.getOrDefault(version.history().getLast(), version);
    TableVersion.Snapshot compacted =
        new TableVersion.Snapshot(
            version.id(),
            selectShared(version.name(), previous.name()),
            selectShared(version.definition(), previous.definition()),
            List.copyOf(version.segments()),
            version.committedAtMillis(),
            VersionHistory.shareIds(version.history(), previous.history()),
            version.isCompaction(),
            List.copyOf(version.pages()));
    versions.put(version.id(), compacted);
    return compacted;
  }

  private static <T> T selectShared(T value, T candidate) {
    return value.equals(candidate) ? candidate : value;
  }

  /** The catalog precedes the jobs. */
  private Job.Execution compactExecution(Job.Execution execution) {
    SortedMap<String, VersionMap.Table<Long>> tables = new TreeMap<>();
    execution
        .snapshot()
        .forEach(
            (key, id) -> {
              if (!VersionMap.isHistoryKey(key)
                  && versions.get(id) instanceof TableVersion.Snapshot version) {
                tables.put(
                    selectShared(key, version.name()),
                    new VersionMap.Table<>(id, version.history(), version.history()));
              }
            });
    Map<String, Long> snapshot = new VersionMap<>(tables);
    return snapshot.equals(execution.snapshot())
        ? new Job.Execution(
            execution.epoch(),
            execution.sessionId(),
            snapshot,
            execution.planFingerprint(),
            execution.layouts(),
            execution.externalUse())
        : execution;
  }
}
