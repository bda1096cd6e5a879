package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.dependency.LocationIndex;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.spi.ExternalEntry.PartitionFinder;
import io.willow.spi.ExternalEntry.RelocatedPartition;
import io.willow.spi.RowScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The locks of the partitions in external catalogs that have their own locations.
 *
 * <p>Until {@link #loadRequestedScopes} is called, {@link #createLocks} only records the scopes
 * that jobs use. They are then loaded concurrently, with one listing for each table.
 */
final class PartitionLocks {
  private static final int CONCURRENT_TABLE_COUNT = 8;

  /**
   * Locks are stored in the log. So a reader of more relocated partitions than this locks only the
   * last ones by name, and those that the run writes. {@link LocationCover} locks the others.
   */
  static final int MAX_UNCONDITIONAL_READ_COUNT = 64;

  private static final String ALIAS_PREFIX = "$partition:";

  /** One job's use of a table, whose partitions {@code finder} lists. */
  record Access(String name, PartitionFinder finder, RowScope rows, boolean isWrite) {}

  /**
   * {@code coveringLocks} match the partitions that {@code exactLocks} omit. They can match other
   * files too, so they make a job wait, but must not determine its position in a run.
   */
  record Selection(List<LocationLock> exactLocks, List<LocationLock> coveringLocks) {
    static final Selection EMPTY = new Selection(List.of(), List.of());
  }

  private record LoadedTable(Set<RowScope> scopes, List<RelocatedPartition> partitions) {}

  private final Map<PartitionFinder, Set<RowScope>> requestedScopes = new HashMap<>();
  private final Map<PartitionFinder, LoadedTable> loadedTables = new HashMap<>();
  private final Map<Access, Selection> locksByAccess = new HashMap<>();
  private final LocationIndex<LocationLock> writeLocks = new LocationIndex<>();
  private final Map<PartitionFinder, LocationIndex<RelocatedPartition>> partitionIndexes =
      new HashMap<>();
  private boolean isLoaded;

  /** Returns {@code lock} under a name that no table or path has. */
  static LocationLock createAlias(LocationLock lock) {
    return new LocationLock(ALIAS_PREFIX + lock.location(), lock.location(), lock.isWrite());
  }

  /**
   * Returns a write lock that conflicts, among the jobs of the table, only with those that use
   * {@code rows}. Its location need not exist: it appends their directory names to {@code
   * location}.
   */
  static LocationLock createRowAlias(String location, RowScope rows) {
    String suffix =
        rows.ranges().entrySet().stream()
            .map(range -> "/" + range.getKey() + "=" + range.getValue().min())
            .collect(Collectors.joining());
    return createAlias(new LocationLock("", location + suffix, /* isWrite= */ true));
  }

  static boolean isAlias(LocationLock lock) {
    return lock.name().startsWith(ALIAS_PREFIX);
  }

  /** {@code lockFactory} returns the locks of one location. */
  Selection createLocks(Access access, Function<String, List<LocationLock>> lockFactory) {
    requestedScopes.computeIfAbsent(access.finder(), _ -> new HashSet<>()).add(access.rows());
    return isLoaded
        ? locksByAccess.computeIfAbsent(access, _ -> selectLocks(access, lockFactory))
        : Selection.EMPTY;
  }

  private Selection selectLocks(Access access, Function<String, List<LocationLock>> lockFactory) {
    LoadedTable table = loadedTables.get(access.finder());
    if (table == null || !table.scopes().contains(access.rows())) {
      table = loadTable(access.finder());
      loadedTables.put(access.finder(), table);
    }
    List<LocationLock> locks = new ArrayList<>();
    List<String> omittedLocations = new ArrayList<>();
    for (RelocatedPartition partition : table.partitions().reversed()) {
      if (partition.rows().mayOverlap(access.rows())) {
        for (LocationLock lock : lockFactory.apply(partition.location())) {
          if (access.isWrite()
              || locks.size() < MAX_UNCONDITIONAL_READ_COUNT
              || !writeLocks.findAliases(lock).isEmpty()) {
            locks.add(lock);
          } else {
            omittedLocations.add(lock.location());
          }
        }
      }
    }
    return new Selection(
        locks,
        LocationCover.createGlobs(omittedLocations).stream()
            .map(glob -> new LocationLock(access.name(), glob, /* isWrite= */ false))
            .toList());
  }

  /**
   * Returns the relocated partitions of a table that have files at the resolved {@code location}.
   */
  List<RelocatedPartition> findOverlappingPartitions(
      PartitionFinder finder, String location, UnaryOperator<String> locationResolver) {
    return partitionIndexes
        .computeIfAbsent(finder, _ -> indexPartitions(finder, locationResolver))
        .findOverlapping(new LocationLock("", location, /* isWrite= */ false), _ -> true);
  }

  private static LocationIndex<RelocatedPartition> indexPartitions(
      PartitionFinder finder, UnaryOperator<String> locationResolver) {
    LocationIndex<RelocatedPartition> index = new LocationIndex<>();
    int count = 0;
    for (RelocatedPartition partition : finder.listRelocatedPartitions(Set.of(RowScope.ALL))) {
      index.computeIfAbsent(
          new LocationLock(
              Integer.toString(count++),
              locationResolver.apply(partition.location()),
              /* isWrite= */ false),
          () -> partition);
    }
    return index;
  }

  private LoadedTable loadTable(PartitionFinder finder) {
    Set<RowScope> scopes = Set.copyOf(requireNonNull(requestedScopes.get(finder)));
    return new LoadedTable(scopes, finder.listRelocatedPartitions(scopes));
  }

  /** Returns whether any requested scope has a relocated partition. */
  boolean loadRequestedScopes() {
    requestedScopes.keySet().stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_TABLE_COUNT, finder -> Map.entry(finder, loadTable(finder))))
        .forEach(entry -> loadedTables.put(entry.getKey(), entry.getValue()));
    isLoaded = true;
    return loadedTables.values().stream().anyMatch(table -> !table.partitions().isEmpty());
  }

  /** Makes later readers lock every partition that one of {@code locks} writes. */
  void addWriteLocks(Stream<LocationLock> locks) {
    locks
        .filter(LocationLock::isWrite)
        .forEach(lock -> writeLocks.computeIfAbsent(lock, () -> lock));
    locksByAccess.clear();
  }
}
