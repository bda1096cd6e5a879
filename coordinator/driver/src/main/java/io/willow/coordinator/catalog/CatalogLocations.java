package io.willow.coordinator.catalog;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.catalog.ExternalTableLocations.Failure;
import io.willow.coordinator.catalog.ExternalTableLocations.Overlaps;
import io.willow.coordinator.dependency.LocationOwner;
import io.willow.coordinator.dependency.TableLocationIndex;
import io.willow.coordinator.state.TableLocations;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.ExternalEntry;
import io.willow.spi.JobContext;
import io.willow.spi.RowScope;
import io.willow.spi.TableSnapshot;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.access.Securable;
import io.willow.sql.session.TableScope;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables and databases of one external catalog whose files a path reaches. No catalog can
 * be searched by location, so the first lookup loads every table. Later ones load those that jobs
 * have changed, those that other engines have added, and after each listing some of the others, in
 * turn, which other engines may have moved. A table loses its locations only when its catalog
 * answers that it does not exist. Thread-safe.
 */
final class CatalogLocations {
  private static final Duration MAX_LISTING_INTERVAL = Duration.ofMinutes(1);

  /** The interval after a listing is this many times its duration, so small catalogs stay fresh. */
  private static final int LISTING_INTERVAL_FACTOR = 20;

  private static final Duration RELOAD_TIME_LIMIT = Duration.ofSeconds(2);
  private static final int NAMES_PER_RELOAD = 64;
  private static final int NAMES_PER_BATCH = 1_000;
  private static final int CONCURRENT_TABLE_COUNT = 16;

  /** After this many failures, the remaining requests of a listing or load count as failed too. */
  private static final int MAX_FAILURE_COUNT = 8;

  /** With an {@code error}, the table may have further locations. */
  private record LoadResult(List<LocationOwner> owners, @Nullable RuntimeException error) {}

  private final CatalogManager catalogs;
  private final ExternalCatalog catalog;

  /** The key of a database is the target of its CREATE DATABASE. */
  @GuardedBy("this")
  private final TableLocationIndex index = new TableLocationIndex();

  /** They stay here until they are loaded, so a lookup that fails is continued by the next. */
  @GuardedBy("this")
  private final Set<String> staleNames = new HashSet<>();

  /** The keys that jobs have changed, until a load ends without an I/O error. */
  @GuardedBy("this")
  private final Set<String> changedNames = new HashSet<>();

  /** The indexed tables, the least recently loaded first. */
  @GuardedBy("this")
  private final SequencedSet<String> loadOrder = new LinkedHashSet<>();

  /** The least recently tried first. Each lookup tries some of them again. */
  @GuardedBy("this")
  private final SequencedMap<Securable, String> refusals = new LinkedHashMap<>();

  /** By the key of the table or database in the index. They are tried again with each listing. */
  @GuardedBy("this")
  private final Map<String, Failure> loadFailures = new HashMap<>();

  /** Those of the latest listing. */
  @GuardedBy("this")
  private final List<Failure> listingFailures = new ArrayList<>();

  /** Whether the catalog was listed without a failure at least once. */
  @GuardedBy("this")
  private boolean isListed;

  /**
   * The names that were listed or loaded. A catalog may also refuse a name that does not exist, so
   * a refusal counts only for these.
   */
  @GuardedBy("this")
  private final Set<String> existingNames = new HashSet<>();

  @GuardedBy("this")
  private long nextListingNanos = System.nanoTime();

  private final AtomicLong lookupCount = new AtomicLong();

  @GuardedBy("this")
  private long servedLookupCount;

  /** See {@link TableLocations#takeExternalChanges}. */
  private final Map<String, List<String>> pendingChanges = new ConcurrentHashMap<>();

  private final AtomicBoolean hasUnknownChanges = new AtomicBoolean();

  CatalogLocations(CatalogManager catalogs, ExternalCatalog catalog) {
    this.catalogs = catalogs;
    this.catalog = catalog;
  }

  /** Each lookup that starts after this call covers the change. */
  void addChange(String key, List<String> writtenLocations) {
    pendingChanges.merge(
        key, writtenLocations, (first, second) -> first.equals(second) ? first : List.of());
  }

  void addUnknownChanges() {
    hasUnknownChanges.set(true);
  }

  Overlaps findOverlaps(String location) {
    long lookupNumber = lookupCount.incrementAndGet();
    synchronized (this) {
      // One refresh serves all lookups that were waiting when it began.
      if (lookupNumber > servedLookupCount) {
        long waitingCount = lookupCount.get();
        refreshIndex();
        servedLookupCount = waitingCount;
      }
      return new Overlaps(
          index.listOverlappingTables(location),
          new LinkedHashMap<>(refusals),
          Stream.concat(listingFailures.stream(), loadFailures.values().stream()).toList());
    }
  }

  @GuardedBy("this")
  private void refreshIndex() {
    for (String key : List.copyOf(pendingChanges.keySet())) {
      if (pendingChanges.remove(key) instanceof List<String> written && !isIndexed(key, written)) {
        changedNames.add(key);
        staleNames.add(key);
      }
    }
    if (hasUnknownChanges.getAndSet(false)) {
      staleNames.addAll(index.listTables());
      expireListing();
    }
    for (Securable refused : refusals.keySet().stream().limit(CONCURRENT_TABLE_COUNT).toList()) {
      if (refused.kind() == Securable.Kind.TABLE) {
        staleNames.add(refused.name());
      } else if (refused.kind() == Securable.Kind.CATALOG) {
        if (listingFailures.isEmpty()) {
          var _ = listDatabases();
        }
        if (!refusals.containsKey(refused)) {
          expireListing();
        }
      } else {
        listDatabase(refused.name());
      }
    }
    long startNanos = System.nanoTime();
    if (startNanos - nextListingNanos >= 0) {
      staleNames.addAll(loadFailures.keySet());
      compareListings();
      reloadOldestTables();
      long endNanos = System.nanoTime();
      nextListingNanos =
          endNanos
              + Math.min(
                  LISTING_INTERVAL_FACTOR * (endNanos - startNanos),
                  MAX_LISTING_INTERVAL.toNanos());
    }
    loadStaleTables();
  }

  /** Saves listing all partitions of a directory table again after each of its inserts. */
  @GuardedBy("this")
  private boolean isIndexed(String table, List<String> writtenLocations) {
    List<LocationOwner> owners = index.listEntries(table);
    return !writtenLocations.isEmpty()
        && writtenLocations.stream()
            .allMatch(
                location ->
                    owners.contains(new LocationOwner(Securable.ofTable(table), location, "")));
  }

  /** Makes the next lookup repeat what has failed, and find the new tables of other engines. */
  synchronized void expireListing() {
    nextListingNanos = System.nanoTime();
  }

  synchronized void expireEntry(String key) {
    if (index.hasTable(key)) {
      staleNames.add(key);
    }
  }

  @GuardedBy("this")
  private void reloadOldestTables() {
    if (!listingFailures.isEmpty()) {
      return;
    }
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
    while (!staleNames.isEmpty()) {
      List<String> tables = new ArrayList<>();
      for (String name : List.copyOf(staleNames)) {
        if (!catalog.equals(findCatalog(catalogs, name))) {
          staleNames.remove(name);
        } else if (isDatabase(name)) {
          loadDatabase(TableScope.getDatabase(name));
          staleNames.remove(name);
        } else {
          tables.add(name);
        }
      }
      loadTables(tables);
    }
  }

  static @Nullable ExternalCatalog findCatalog(CatalogManager catalogs, String key) {
    return catalogs.findCatalog(isDatabase(key) ? TableScope.getDatabase(key) : key);
  }

  private static boolean isDatabase(String key) {
    return DatabaseTargets.isCreateTarget(key) || DatabaseTargets.isDropTarget(key);
  }

  @GuardedBy("this")
  private void compareListings() {
    Set<String> unlisted = new HashSet<>(index.listTables());
    Set<String> databases = new HashSet<>();
    listingFailures.clear();
    for (String listed : listDatabases()) {
      // A catalog with upper-case names may tell them from lower-case ones.
      String database = isLowerCase(listed) ? TableScope.resolveDatabase(List.of(listed)) : listed;
      databases.add(database);
      listDatabase(database).forEach(unlisted::remove);
      String key = DatabaseTargets.formatCreateTarget(database);
      if (catalog.storesDatabases() && !unlisted.remove(key)) {
        staleNames.add(key);
      }
    }
    refusals
        .keySet()
        .removeIf(
            refused ->
                refused.kind() == Securable.Kind.DATABASE && !databases.contains(refused.name()));
    if (listingFailures.isEmpty()) {
      isListed = true;
      existingNames.removeAll(unlisted);
      staleNames.addAll(unlisted);
    }
  }

  @GuardedBy("this")
  private List<String> listDatabases() {
    try {
      List<String> databases = catalog.listAllDatabases();
      refusals.remove(getSecurable());
      return databases;
    } catch (WillowException error) {
      setRefusal(getSecurable(), error);
    } catch (UncheckedIOException error) {
      addListingFailure(error);
    }
    return List.of();
  }

  private Securable getSecurable() {
    return new Securable(Securable.Kind.CATALOG, catalog.getName());
  }

  @GuardedBy("this")
  private void addListingFailure(UncheckedIOException error) {
    listingFailures.add(new Failure(getSecurable(), error, isListed, /* isChanged= */ false));
  }

  /** Returns the tables of {@code database}, and marks those that are new as stale. */
  @GuardedBy("this")
  private List<String> listDatabase(String database) {
    // A catalog that is down would make each of its databases wait for a timeout.
    if (listingFailures.size() >= MAX_FAILURE_COUNT) {
      return List.of();
    }
    Securable securable = Securable.ofDatabase(database);
    try {
      List<String> names = catalog.listTables(database);
      for (String name : names) {
        if (existingNames.add(name)) {
          staleNames.add(name);
        }
      }
      refusals.remove(securable);
      return names;
    } catch (WillowException error) {
      // Another error means that the database has just been dropped.
      setRefusal(securable, isRefusal(error) ? error : null);
    } catch (UncheckedIOException error) {
      addListingFailure(error);
    }
    return List.of();
  }

  /** These are the statuses 400, 401 and 403, which a gateway or an expired token causes too. */
  private static boolean isRefusal(WillowException error) {
    return error.code() == ErrorCode.PERMISSION_DENIED || error.code() == ErrorCode.INVALID_QUERY;
  }

  @GuardedBy("this")
  private void setRefusal(Securable securable, @Nullable WillowException error) {
    refusals.remove(securable);
    if (error != null) {
      refusals.put(securable, String.valueOf(error.getMessage()));
    }
  }

  @GuardedBy("this")
  private void loadDatabase(String database) {
    LoadResult result;
    try {
      result =
          new LoadResult(
              createOwners(
                  Securable.ofDatabase(database),
                  Stream.ofNullable(catalog.findDatabaseLocation(database)),
                  ""),
              null);
    } catch (WillowException | UncheckedIOException error) {
      result = new LoadResult(List.of(), error);
    }
    putResult(DatabaseTargets.formatCreateTarget(database), result);
  }

  @GuardedBy("this")
  private void loadTables(List<String> names) {
    Queue<UncheckedIOException> errors = new ConcurrentLinkedQueue<>();
    for (List<String> batch :
        names.stream().gather(Gatherers.windowFixed(NAMES_PER_BATCH)).toList()) {
      Map<String, ExternalEntry> entries;
      try {
        checkFailureCount(errors);
        entries = catalog.describeEntries(batch);
      } catch (UncheckedIOException error) {
        errors.add(error);
        batch.forEach(name -> putResult(name, new LoadResult(List.of(), error)));
        batch.forEach(staleNames::remove);
        continue;
      }
      List<LoadResult> results =
          batch.stream()
              .gather(
                  Gatherers.mapConcurrent(
                      CONCURRENT_TABLE_COUNT, name -> loadTable(name, entries.get(name), errors)))
              .toList();
      boolean hasListed = false;
      for (int position = 0; position < batch.size(); position++) {
        String name = batch.get(position);
        WillowException error =
            results.get(position).error() instanceof WillowException answer ? answer : null;
        // With an entry, the catalog has answered, and the error is that of the table's storage.
        boolean isRefused = error != null && isRefusal(error) && !entries.containsKey(name);
        if (isRefused && !hasListed && !index.hasTable(name) && !existingNames.contains(name)) {
          compareListings();
          hasListed = true;
        }
        putResult(name, results.get(position));
        setRefusal(
            Securable.ofTable(name), isRefused && existingNames.contains(name) ? error : null);
        staleNames.remove(name);
      }
    }
  }

  private static void checkFailureCount(Queue<UncheckedIOException> errors) {
    if (errors.stream().skip(MAX_FAILURE_COUNT - 1).findFirst().orElse(null)
        instanceof UncheckedIOException error) {
      throw error;
    }
  }

  @GuardedBy("this")
  private void putResult(String key, LoadResult result) {
    loadFailures.remove(key);
    if (result.error() instanceof UncheckedIOException error) {
      Securable object =
          isDatabase(key)
              ? Securable.ofDatabase(TableScope.getDatabase(key))
              : Securable.ofTable(key);
      loadFailures.put(
          key,
          new Failure(
              object, error, !index.listEntries(key).isEmpty(), changedNames.contains(key)));
    } else {
      changedNames.remove(key);
    }
    List<LocationOwner> owners =
        result.error() == null
            ? result.owners()
            : Stream.concat(index.listEntries(key).stream(), result.owners().stream())
                .distinct()
                .toList();
    if (owners.isEmpty() && result.error() == null) {
      // Another engine may create the name again before the next listing.
      existingNames.remove(key);
    } else if (result.error() == null) {
      existingNames.add(key);
    }
    if (owners.isEmpty() && !existingNames.contains(key)) {
      index.removeTable(key);
      loadOrder.remove(key);
    } else {
      index.putTable(key, owners);
      loadOrder.addLast(key);
    }
  }

  /** An entry has only the locations of files that a path can read, so none for Iceberg. */
  private LoadResult loadTable(
      String name, @Nullable ExternalEntry entry, Queue<UncheckedIOException> errors) {
    Securable table = Securable.ofTable(name);
    try {
      checkFailureCount(errors);
      if (entry != null && (entry.view() != null || !entry.locations().isEmpty())) {
        return new LoadResult(
            createOwners(
                table,
                Stream.concat(entry.locations().stream(), streamRelocatedPartitions(entry)),
                ""),
            null);
      }
      if (!(catalog.loadTable(
              name,
              new HashMap<>(),
              catalogs.getFileConnector().restoreListings(""),
              new JobContext("", Instant.now()))
          instanceof TableSnapshot snapshot)) {
        return new LoadResult(List.of(), null);
      }
      String identity = String.valueOf(catalog.findIdentity(name));
      String lowerCaseName = name.toLowerCase(Locale.ROOT);
      // Grants have lower-case names, under which a case-insensitive catalog has the same table.
      boolean hasAlias = !isLowerCase(name) && identity.equals(catalog.findIdentity(lowerCaseName));
      return new LoadResult(
          createOwners(
              hasAlias ? Securable.ofTable(lowerCaseName) : table,
              snapshot.listDirectories().stream(),
              identity),
          null);
    } catch (UncheckedIOException error) {
      errors.add(error);
      return new LoadResult(List.of(), error);
    } catch (WillowException error) {
      Stream<String> known =
          Stream.ofNullable(entry)
              .map(
                  described ->
                      described.locations().isEmpty()
                          ? described.managedLocation()
                          : described.locations().getFirst());
      return new LoadResult(createOwners(table, known, name), error);
    }
  }

  private static boolean isLowerCase(String name) {
    return name.equals(name.toLowerCase(Locale.ROOT));
  }

  private List<LocationOwner> createOwners(
      Securable securable, Stream<String> locations, String fileSetId) {
    return locations
        .map(TableScope::formatPathName)
        .map(catalogs::resolveLocation)
        .distinct()
        .map(location -> new LocationOwner(securable, location, fileSetId))
        .toList();
  }

  private static Stream<String> streamRelocatedPartitions(ExternalEntry entry) {
    return entry.partitionFinder() instanceof ExternalEntry.PartitionFinder finder
        ? finder.listRelocatedPartitions(Set.of(RowScope.ALL)).stream()
            .map(ExternalEntry.RelocatedPartition::location)
            .filter(location -> !location.startsWith(entry.locations().getFirst() + "/"))
        : Stream.of();
  }
}
