package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.dependency.LocationOwner;
import io.willow.coordinator.dependency.TableLocationIndex;
import io.willow.spi.TableRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables of the catalog whose files a path reaches. Resolving links needs I/O, so the
 * event loop only queues each change, and the next lookup indexes it. Thread-safe.
 */
public final class TableLocations {
  private static final int MAX_EXTERNAL_CHANGES = 100_000;

  private final Object queueLock = new Object();

  @GuardedBy("queueLock")
  private final Map<String, Optional<TableRecord>> queuedRecords = new HashMap<>();

  @GuardedBy("queueLock")
  private final Set<String> indexedTables = new HashSet<>();

  /** Null while nobody follows the changes. */
  @GuardedBy("queueLock")
  private @Nullable Map<String, List<String>> externalChanges;

  /** The results of the running calls of {@link #collectEndedJobs}. */
  @GuardedBy("queueLock")
  private final Map<Object, List<Job>> endedJobsByCall = new HashMap<>();

  /** They stay here until they are indexed, so a lookup that fails is continued by the next. */
  @GuardedBy("this")
  private final Map<String, Optional<TableRecord>> pendingRecords = new HashMap<>();

  @GuardedBy("this")
  private final TableLocationIndex index = new TableLocationIndex();

  /** {@code record} is null if {@code table} is dropped, or has no files outside the cluster. */
  void setRecord(String table, @Nullable TableRecord record) {
    synchronized (queueLock) {
      if (record == null && !indexedTables.contains(table)) {
        queuedRecords.remove(table);
      } else {
        queuedRecords.put(table, Optional.ofNullable(record));
      }
    }
  }

  /**
   * Returns the tables at, above and below the resolved {@code location}, which may be a pattern.
   *
   * @param resolver returns the resolved locations of a table from its name and record
   */
  public synchronized List<LocationOwner> listOverlappingTables(
      String location, BiFunction<String, TableRecord, List<LocationOwner>> resolver) {
    pendingRecords.putAll(takeQueuedRecords());
    for (String table : List.copyOf(pendingRecords.keySet())) {
      if (pendingRecords.getOrDefault(table, Optional.empty()).orElse(null)
          instanceof TableRecord record) {
        index.putTable(table, resolver.apply(table, record));
      } else {
        index.removeTable(table);
      }
      pendingRecords.remove(table);
    }
    return index.listOverlappingTables(location);
  }

  private Map<String, Optional<TableRecord>> takeQueuedRecords() {
    synchronized (queueLock) {
      Map<String, Optional<TableRecord>> records = new HashMap<>(queuedRecords);
      queuedRecords.clear();
      indexedTables.addAll(records.keySet());
      records.forEach(
          (table, record) -> {
            if (record.isEmpty()) {
              indexedTables.remove(table);
            }
          });
      return records;
    }
  }

  /** Records that the running {@code job}, which ends, may have changed an external catalog. */
  void addExternalChanges(Job job, Catalog catalog) {
    // The locations of a name that may get another owner are always loaded again.
    List<LocationLock> locks =
        requireNonNull(job.execution()).externalUse().accessChanges().isEmpty()
            ? job.spec().locks().locations()
            : List.of();
    job.spec().listTargets().stream()
        .filter(name -> catalog.findTable(name) == null)
        .forEach(name -> addExternalChange(name, locks));
    synchronized (queueLock) {
      endedJobsByCall.values().forEach(jobs -> jobs.add(job));
    }
  }

  /** Returns the jobs that {@link #addExternalChanges} gets while {@code action} runs. */
  public List<Job> collectEndedJobs(Runnable action) {
    Object call = new Object();
    List<Job> jobs = new ArrayList<>();
    synchronized (queueLock) {
      endedJobsByCall.put(call, jobs);
    }
    try {
      action.run();
    } finally {
      synchronized (queueLock) {
        endedJobsByCall.remove(call);
      }
    }
    return jobs;
  }

  private void addExternalChange(String name, List<LocationLock> locks) {
    List<String> written =
        locks.stream()
            .filter(lock -> lock.isWrite() && lock.name().equals(name))
            .map(LocationLock::location)
            .toList();
    synchronized (queueLock) {
      if (externalChanges != null) {
        externalChanges.merge(
            name, written, (earlier, later) -> earlier.equals(later) ? later : List.of());
        if (externalChanges.size() > MAX_EXTERNAL_CHANGES) {
          externalChanges = null;
        }
      }
    }
  }

  /**
   * Returns the names since the previous call, or null if any name may have changed. Each has the
   * only locations in which it can have gained files, or none if those are unknown.
   */
  public @Nullable Map<String, List<String>> takeExternalChanges() {
    synchronized (queueLock) {
      Map<String, List<String>> names = externalChanges;
      externalChanges = new HashMap<>();
      return names;
    }
  }
}
