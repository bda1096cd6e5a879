package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.WillowException;
import io.willow.coordinator.state.Database;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.SegmentList;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSnapshot.Metadata;
import io.willow.sql.StatementSummary;
import io.willow.sql.access.Securable;
import io.willow.sql.session.TableScope;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The catalog as the jobs of a check would leave it. Concurrent jobs must write different names,
 * and read none that another one writes.
 */
final class DryRunCatalog {
  private final Map<String, TableVersion> storedVersions;
  private final Map<String, Database> databases;

  /** Empty for a dropped name. A path has the files that a job would write there. */
  private final Map<String, Optional<Entry>> changedEntries = new ConcurrentHashMap<>();

  private final Set<String> droppedDatabases = ConcurrentHashMap.newKeySet();
  private final Set<String> createdDatabases = ConcurrentHashMap.newKeySet();
  private final Map<String, LoadedMetadata> loadedMetadata = new ConcurrentHashMap<>();

  /** Whether each role that the checked jobs have created or dropped exists now. */
  private final Map<String, Boolean> changedRoles = new ConcurrentHashMap<>();

  /** {@code metadata} is null for a view. */
  record Entry(TableDefinition definition, @Nullable Metadata metadata) {
    static Entry ofTable(Metadata metadata) {
      return new Entry(new TableDefinition.Managed(metadata.schema(), List.of()), metadata);
    }
  }

  private static final class LoadedMetadata {
    boolean isLoaded;
    @Nullable Metadata value;
    @Nullable RuntimeException failure;
  }

  /** {@code storedVersions} has the keys of a job's snapshot, for all tables. */
  DryRunCatalog(Map<String, TableVersion> storedVersions, Map<String, Database> storedDatabases) {
    databases = new ConcurrentHashMap<>(storedDatabases);
    this.storedVersions = storedVersions;
  }

  /** Returns whether a checked job has defined or dropped {@code name}. */
  boolean isChanged(String name) {
    return changedEntries.containsKey(name)
        || droppedDatabases.contains(TableScope.getDatabase(name));
  }

  /** Does not know the stored tables of external catalogs. */
  boolean hasEntry(String name) {
    return isChanged(name) ? findChangedEntry(name) != null : storedVersions.containsKey(name);
  }

  @Nullable Entry findChangedEntry(String name) {
    return changedEntries.getOrDefault(name, Optional.empty()).orElse(null);
  }

  /** A null {@code entry} drops the name. */
  void setEntry(String name, @Nullable Entry entry) {
    changedEntries.put(name, Optional.ofNullable(entry));
  }

  /** No other job may run concurrently. */
  void dropDatabase(String database) {
    databases.remove(database);
    droppedDatabases.add(database);
    changedEntries
        .keySet()
        .removeIf(name -> !name.contains("/") && TableScope.getDatabase(name).equals(database));
  }

  void createDatabase(String name) {
    databases.putIfAbsent(name, new Database(Identity.ADMINISTRATOR, Map.of()));
  }

  /** Records that the check's user would own the database. */
  void claimDatabase(String name) {
    createdDatabases.add(name);
  }

  void setRoleExists(String name, boolean exists) {
    changedRoles.put(name, exists);
  }

  boolean hasRole(String name, boolean isStored) {
    return changedRoles.getOrDefault(name, isStored);
  }

  /** Only an owner can define a name, so the check's user would own what the check has defined. */
  boolean isCreated(Securable securable) {
    return switch (securable.kind()) {
      case TABLE -> findChangedEntry(securable.name()) != null;
      case DATABASE -> createdDatabases.contains(securable.name());
      default -> false;
    };
  }

  Map<String, Database> getDatabases() {
    return databases;
  }

  Map<String, TableVersion> createSnapshot(JobSpec job) {
    Set<String> names = new HashSet<>(job.inputs());
    names.addAll(job.listTargets());
    if (names.contains(StatementSummary.CATALOG_LISTING)) {
      // The other keys name earlier versions, which are added with their table.
      storedVersions.forEach(
          (key, version) -> {
            if (key.equals(version.name())) {
              names.add(key);
            }
          });
      changedEntries.keySet().stream().filter(name -> !name.contains("/")).forEach(names::add);
    }
    Map<String, TableVersion> snapshot = new HashMap<>();
    for (String name : names) {
      if (findChangedEntry(name) instanceof Entry entry) {
        snapshot.put(
            name,
            new TableVersion(
                0,
                name,
                entry.definition,
                SegmentList.EMPTY,
                0,
                List.of(),
                false,
                new TableVersion.Totals(0, 0, 0)));
      } else if (!isChanged(name) && storedVersions.get(name) instanceof TableVersion version) {
        snapshot.put(name, version);
        for (long versionId : version.history()) {
          String key = TableVersion.formatHistoryKey(name, versionId);
          snapshot.put(key, requireNonNull(storedVersions.get(key)));
        }
      }
    }
    return snapshot;
  }

  /**
   * Loads an unchanged table once for all jobs, also if that fails. Returns null if there is none.
   */
  @Nullable Metadata loadMetadata(String name, Supplier<@Nullable TableSnapshot> loader) {
    LoadedMetadata loaded = loadedMetadata.computeIfAbsent(name, _ -> new LoadedMetadata());
    synchronized (loaded) {
      if (!loaded.isLoaded) {
        try {
          loaded.value = loader.get() instanceof TableSnapshot table ? table.getMetadata() : null;
        } catch (WillowException | UncheckedIOException failure) {
          loaded.failure = failure;
        }
        loaded.isLoaded = true;
      }
      if (loaded.failure != null) {
        throw loaded.failure;
      }
      return loaded.value;
    }
  }
}
