package io.willow.coordinator.state;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.willow.coordinator.dependency.LocationOwner;
import io.willow.coordinator.dependency.TableLocationIndex;
import io.willow.spi.TableRecord;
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
  private @Nullable Set<String> externalChanges;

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

  /** Records that a job may have changed {@code name} in an external catalog. */
  void addExternalChange(String name) {
    synchronized (queueLock) {
      if (externalChanges != null
          && externalChanges.add(name)
          && externalChanges.size() > MAX_EXTERNAL_CHANGES) {
        externalChanges = null;
      }
    }
  }

  /** Returns the names since the previous call, or null if any name may have changed. */
  public @Nullable Set<String> takeExternalChanges() {
    synchronized (queueLock) {
      Set<String> names = externalChanges;
      externalChanges = new HashSet<>();
      return names;
    }
  }
}
