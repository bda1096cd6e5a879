package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.Schema;
import io.willow.rpc.codec.SharedRecords;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Replaces each record of a snapshot, as soon as it is decoded, by an equal one that shares memory
 * as the running state does. So a coordinator can decode the state that it has held. An instance
 * serves one decoding.
 */
public final class SnapshotCompactor implements UnaryOperator<Object> {
  public static final Set<Class<?>> TYPES =
      Set.of(TableVersion.Snapshot.class, Schema.class, Job.class, Job.Execution.class);

  /** Finished jobs and runs are compressed as they are decoded. */
  public static final Map<Class<?>, SharedRecords.ListBuilder> LIST_BUILDERS =
      Map.of(
          Job.class, createListBuilder(Job.class, JobStore::compressIfEnded),
          Run.class,
              createListBuilder(
                  Run.class,
                  (run, compressor) -> run.isFinished() ? compressor.addRecord(run) : () -> run));

  private record LiveRecords(List<TableVersion> tables, List<Job> jobs) {}

  private final Map<Long, TableVersion.Snapshot> versions = new HashMap<>();
  private final LockPool locks = new LockPool();
  private final AtomicReference<@Nullable LiveRecords> unindexedRecords = new AtomicReference<>();
  private final Map<Schema, Schema> liveSchemas = new HashMap<>();
  private final Map<String, TableDefinition> liveDefinitions = new HashMap<>();
  private final Map<Long, JobSpec> liveSpecs = new HashMap<>();

  /**
   * Lets the records that are decoded from now on share memory with the state that the snapshot
   * will replace. Any thread may call this.
   */
  void addLiveRecords(List<TableVersion> tables, List<Job> jobs) {
    unindexedRecords.set(new LiveRecords(tables, jobs));
  }

  private static <T> SharedRecords.ListBuilder createListBuilder(
      Class<T> type, BiFunction<T, RecordCompressor<T>, Supplier<T>> storer) {
    return (size, elementReader) -> {
      RecordCompressor<T> compressor = new RecordCompressor<>(type);
      List<Supplier<T>> records = new ArrayList<>();
      while (records.size() < size) {
        records.add(storer.apply(type.cast(requireNonNull(elementReader.get())), compressor));
      }
      return new LazyList<>(records);
    };
  }

  private void indexRecords(LiveRecords records) {
    // Many tables may share one schema, whose hash code is not cached.
    Set<Schema> schemas = Collections.newSetFromMap(new IdentityHashMap<>());
    for (TableVersion table : records.tables()) {
      liveDefinitions.put(table.name(), table.definition());
      schemas.add(table.definition().schema());
    }
    schemas.forEach(schema -> liveSchemas.put(schema, schema));
    records.jobs().forEach(job -> liveSpecs.put(job.id(), job.spec()));
  }

  @Override
  public Object apply(Object record) {
    if (unindexedRecords.getAndSet(null) instanceof LiveRecords records) {
      indexRecords(records);
    }
    return switch (record) {
      case TableVersion.Snapshot version -> compactVersion(version);
      case Schema schema -> liveSchemas.getOrDefault(schema, schema);
      case Job job when job.outcome() == null ->
          job.withSpec(
              liveSpecs.get(job.id()) instanceof JobSpec live && live.equals(job.spec())
                  ? live
                  : locks.retainLocks(job.spec()));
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
            selectShared(
                selectShared(version.definition(), previous.definition()),
                liveDefinitions.getOrDefault(version.name(), previous.definition())),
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
