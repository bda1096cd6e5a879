package io.willow.coordinator.catalog;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.willow.columnar.WillowException;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.dependency.TableLocationIndex;
import io.willow.coordinator.state.TableLocations;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.ExternalEntry;
import io.willow.spi.JobContext;
import io.willow.spi.RowScope;
import io.willow.spi.TableSnapshot;
import io.willow.sql.session.TableScope;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables of external catalogs whose files a path reaches. No catalog can be searched by
 * location, so the first lookup loads every table. Later ones load those that jobs have changed,
 * those that other engines have added, and after each listing some of the others, in turn, which
 * other engines may have moved. Thread-safe.
 */
public final class ExternalTableLocations {
  private static final Duration LISTING_INTERVAL = Duration.ofMinutes(1);
  private static final Duration RELOAD_TIME_LIMIT = Duration.ofSeconds(2);
  private static final int NAMES_PER_RELOAD = 64;
  private static final int NAMES_PER_BATCH = 1_000;
  private static final int CONCURRENT_TABLE_COUNT = 16;

  private final CatalogManager catalogs;

  @GuardedBy("this")
  private final TableLocationIndex index = new TableLocationIndex();

  /** They stay here until they are loaded, so a lookup that fails is continued by the next. */
  @GuardedBy("this")
  private final Set<String> staleNames = new HashSet<>();

  /** The indexed tables, the least recently loaded first. */
  @GuardedBy("this")
  private final SequencedSet<String> loadOrder = new LinkedHashSet<>();

  @GuardedBy("this")
  private long nextListingNanos = System.nanoTime();

  ExternalTableLocations(CatalogManager catalogs) {
    this.catalogs = catalogs;
  }

  /** Throws if a catalog cannot be reached. {@code changes} knows what jobs have changed. */
  public synchronized List<LocationLock> listOverlappingTables(
      String location, TableLocations changes) {
    if (catalogs.listCatalogs().isEmpty()) {
      return List.of();
    }
    if (changes.takeExternalChanges() instanceof Set<String> names) {
      staleNames.addAll(names);
    } else {
      staleNames.addAll(index.listTables());
      nextListingNanos = System.nanoTime();
    }
    if (System.nanoTime() - nextListingNanos >= 0) {
      compareListings();
      reloadOldestTables();
      nextListingNanos = System.nanoTime() + LISTING_INTERVAL.toNanos();
    }
    loadStaleTables();
    return index.listOverlappingTables(location);
  }

  @GuardedBy("this")
  private void reloadOldestTables() {
    long deadlineNanos = System.nanoTime() + RELOAD_TIME_LIMIT.toNanos();
    for (List<String> names :
        loadOrder.stream().gather(Gatherers.windowFixed(NAMES_PER_RELOAD)).toList()) {
      staleNames.addAll(names);
      loadStaleTables();
      if (System.nanoTime() - deadlineNanos >= 0) {
        return;
      }
    }
  }

  @GuardedBy("this")
  private void loadStaleTables() {
    staleNames.removeIf(name -> !catalogs.isExternalName(name));
    for (ExternalCatalog catalog : catalogs.listCatalogs()) {
      for (List<String> batch :
          staleNames.stream()
              .filter(name -> catalog.equals(catalogs.findCatalog(name)))
              .gather(Gatherers.windowFixed(NAMES_PER_BATCH))
              .toList()) {
        loadTables(catalog, batch);
        batch.forEach(staleNames::remove);
      }
    }
  }

  @GuardedBy("this")
  private void compareListings() {
    Set<String> listed = new HashSet<>();
    for (ExternalCatalog catalog : catalogs.listCatalogs()) {
      for (String database : catalog.listAllDatabases()) {
        try {
          listed.addAll(catalog.listTables(TableScope.resolveDatabase(List.of(database))));
        } catch (WillowException _) {
          // The database has just been dropped, or the catalog hides it from this cluster.
        }
      }
    }
    Set<String> indexed = index.listTables();
    for (String name : indexed) {
      if (!listed.contains(name)) {
        index.removeTable(name);
        loadOrder.remove(name);
      }
    }
    listed.removeAll(indexed);
    staleNames.addAll(listed);
  }

  @GuardedBy("this")
  private void loadTables(ExternalCatalog catalog, List<String> names) {
    Map<String, ExternalEntry> entries = catalog.describeEntries(names);
    List<List<String>> locations =
        names.stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_TABLE_COUNT,
                    name ->
                        streamLocations(catalog, name, entries.get(name))
                            .map(TableScope::formatPathName)
                            .map(catalogs::resolveLocation)
                            .distinct()
                            .toList()))
            .toList();
    for (int position = 0; position < names.size(); position++) {
      index.putTable(names.get(position), locations.get(position));
      loadOrder.addLast(names.get(position));
    }
  }

  /** An entry has only the locations of files that a path can read, so none for Iceberg. */
  private Stream<String> streamLocations(
      ExternalCatalog catalog, String name, @Nullable ExternalEntry entry) {
    if (entry != null && (entry.view() != null || !entry.locations().isEmpty())) {
      return Stream.concat(entry.locations().stream(), streamRelocatedPartitions(entry));
    }
    try {
      return catalog.loadTable(
                  name,
                  new HashMap<>(),
                  catalogs.getFileConnector().restoreListings(""),
                  new JobContext("", Instant.now()))
              instanceof TableSnapshot table
          ? table.listDirectories().stream()
          : Stream.of();
    } catch (WillowException unreadable) {
      // Such as a table outside the allowed paths, which no path reaches either.
      return Stream.ofNullable(entry).map(ExternalEntry::managedLocation);
    }
  }

  private static Stream<String> streamRelocatedPartitions(ExternalEntry entry) {
    if (!(entry.partitionFinder() instanceof ExternalEntry.PartitionFinder finder)) {
      return Stream.of();
    }
    try {
      return finder.listRelocatedPartitions(Set.of(RowScope.ALL)).stream()
          .map(ExternalEntry.RelocatedPartition::location)
          .filter(location -> !location.startsWith(entry.locations().getFirst() + "/"));
    } catch (WillowException unreadable) {
      // The table has just been dropped, or the catalog hides its partitions from this cluster.
      return Stream.of();
    }
  }
}
