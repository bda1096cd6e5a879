package io.willow.coordinator.planning;

import io.willow.columnar.DataType;
import io.willow.coordinator.dependency.LocationIndex;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.filesystem.FileStores;
import io.willow.spi.ExternalEntry;
import io.willow.spi.ExternalEntry.Ownership;
import io.willow.spi.ExternalEntry.PartitionFinder;
import io.willow.spi.ExternalEntry.RelocatedPartition;
import io.willow.spi.LinkFinder;
import io.willow.spi.RowScope;
import io.willow.spi.TableRecord;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.TargetFiles;
import io.willow.sql.TargetFiles.ManagedEffect;
import io.willow.sql.analysis.RowScopes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables behind views and the locations behind tables, at one position in the job order. */
public final class NameDefinitions {
  private final Map<String, List<String>> viewInputs;
  private final Map<String, List<String>> locations;
  private final Map<String, TableDefinition> storedTables;
  private final UnaryOperator<String> locationResolver;
  private final LinkFinder linkFinder;
  private final Predicate<TableRecord> keepsSubdirectories;
  private final Map<String, String> resolvedLocations = new HashMap<>();

  /** See {@link ExternalEntry}. These have only names in external catalogs. */
  private final Map<String, String> managedLocations = new HashMap<>();

  /** The directories of existing external tables, which stay with their table after a rename. */
  private final Set<String> unmovedLocations = new HashSet<>();

  /** Those of {@link #unmovedLocations} that a drop of their table may delete. */
  private final Set<String> purgedLocations = new HashSet<>();

  private final Map<String, String> warehouseLocations = new HashMap<>();
  private final Map<String, PartitionFinder> partitionFinders = new HashMap<>();

  /**
   * The partitions that unfinished earlier jobs give locations, and those whose default directories
   * these are, by table.
   */
  private final Map<String, List<RelocatedPartition>> addedPartitions = new HashMap<>();

  /** Those of a table's {@link #locations} that it has only for partitions that this run adds. */
  private final Map<String, Set<String>> partitionOnlyLocations = new HashMap<>();

  /** Those of a table's {@link #locations} that are its own, and not only a partition's. */
  private final Map<String, List<String>> rootLocations = new HashMap<>();

  /** The {@link DatabaseTargets#findCreateTarget targets} of the databases that do not exist. */
  private final Set<String> missingDatabases = new HashSet<>();

  /** Shared by all copies. */
  private PartitionLocks partitionLocks = new PartitionLocks();

  /**
   * {@code locationResolver} gives all spellings of a location the same text. {@code linkFinder}
   * returns the targets of the links through which a location has the given rows.
   */
  public NameDefinitions(
      Map<String, List<String>> viewInputs,
      Map<String, List<String>> locations,
      Map<String, TableDefinition> storedTables,
      UnaryOperator<String> locationResolver,
      LinkFinder linkFinder,
      Predicate<TableRecord> keepsSubdirectories) {
    this.keepsSubdirectories = keepsSubdirectories;
    this.storedTables = storedTables;
    this.linkFinder = linkFinder;
    this.viewInputs = new HashMap<>(viewInputs);
    this.locations = new HashMap<>(locations);
    this.locationResolver = locationResolver;
  }

  NameDefinitions copyDefinitions() {
    NameDefinitions copy =
        new NameDefinitions(
            viewInputs,
            locations,
            storedTables,
            this::resolveLocation,
            linkFinder,
            keepsSubdirectories);
    copy.managedLocations.putAll(managedLocations);
    copy.unmovedLocations.addAll(unmovedLocations);
    copy.purgedLocations.addAll(purgedLocations);
    copy.partitionFinders.putAll(partitionFinders);
    copy.addedPartitions.putAll(addedPartitions);
    copy.partitionOnlyLocations.putAll(partitionOnlyLocations);
    copy.rootLocations.putAll(rootLocations);
    copy.warehouseLocations.putAll(warehouseLocations);
    copy.missingDatabases.addAll(missingDatabases);
    copy.partitionLocks = partitionLocks;
    return copy;
  }

  public void defineExternalName(String name, ExternalEntry entry) {
    managedLocations.put(name, entry.managedLocation());
    warehouseLocations.put(name, entry.warehouseLocation());
    if (!entry.locations().isEmpty()) {
      rootLocations.put(name, entry.locations());
    }
    if (entry.ownership() != Ownership.MANAGED) {
      unmovedLocations.addAll(entry.locations());
    }
    if (entry.ownership() == Ownership.PURGED) {
      purgedLocations.addAll(entry.locations());
    }
    if (entry.lacksDatabase()) {
      missingDatabases.add(DatabaseTargets.findCreateTarget(name));
    }
    if (entry.partitionFinder() instanceof PartitionFinder finder) {
      partitionFinders.put(name, finder);
    }
  }

  /** {@code partitions} are those that queued jobs add to the table {@code name}. */
  public void defineAddedPartitions(String name, List<RelocatedPartition> partitions) {
    List<RelocatedPartition> located = locatePartitions(name, partitions);
    addedPartitions.put(name, located);
    if (!rootLocations.containsKey(name)) {
      // A queued job may create the table. If partitions have all locations, one has the table's.
      List<String> all = locations.getOrDefault(name, List.of());
      Set<String> added =
          located.stream().map(RelocatedPartition::location).collect(Collectors.toSet());
      List<String> others =
          all.stream()
              .filter(location -> added.isEmpty() || !added.contains(resolveLocation(location)))
              .toList();
      rootLocations.put(name, others.isEmpty() ? all : others);
    }
  }

  /**
   * Returns {@code partitions} with absolute locations. One in the default directory of other rows
   * is followed by a partition with those rows.
   */
  private List<RelocatedPartition> locatePartitions(
      String table, List<RelocatedPartition> partitions) {
    if (partitions.isEmpty()) {
      return List.of();
    }
    Set<String> directories = resolveLocations(table);
    List<RelocatedPartition> located = new ArrayList<>();
    for (RelocatedPartition partition : partitions) {
      for (String location : listAbsoluteLocations(partition.location(), directories)) {
        located.add(new RelocatedPartition(partition.rows(), location));
        findOuterOverlaps(new LocationLock(table, location, false), directories).stream()
            .filter(LocationLock.Overlap::isInPartition)
            .map(LocationLock.Overlap::otherRows)
            .filter(rows -> !rows.mayOverlap(partition.rows()))
            .forEach(rows -> located.add(new RelocatedPartition(rows, location)));
      }
    }
    return located;
  }

  /** A relative {@code location} is beneath the table's, which is one of {@code directories}. */
  private List<String> listAbsoluteLocations(String location, Set<String> directories) {
    return FileStores.isLocation(location)
        ? List.of(resolveLocation(location))
        : directories.stream()
            .map(directory -> resolveLocation(directory + "/" + location))
            .toList();
  }

  private Set<String> resolveLocations(String table) {
    return locations.getOrDefault(table, List.of()).stream()
        .filter(FileStores::isLocation)
        .map(this::resolveLocation)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Returns how {@code partition} is nested in each of {@code directories} that is above it. */
  private static List<LocationLock.Overlap> findOuterOverlaps(
      LocationLock partition, Set<String> directories) {
    return LocationIndex.listOuterPrefixes(partition).stream()
        .map(prefix -> prefix.substring(0, prefix.length() - 1))
        .filter(directories::contains)
        .flatMap(
            directory ->
                Stream.ofNullable(
                    partition.findOverlap(new LocationLock(partition.name(), directory, false))))
        .toList();
  }

  /** See {@link ExternalEntry#lacksDatabase}. */
  boolean lacksDatabase(String name) {
    return missingDatabases.contains(DatabaseTargets.findCreateTarget(name));
  }

  PartitionLocks getPartitionLocks() {
    return partitionLocks;
  }

  private PartitionLocks.Selection createPartitionLocks(
      String name, RowScope rows, boolean isWrite) {
    return partitionFinders.get(name) instanceof PartitionFinder finder
        ? partitionLocks.createLocks(
            new PartitionLocks.Access(name, finder, rows, isWrite),
            location -> createLocks(name, location, rows, isWrite))
        : PartitionLocks.Selection.EMPTY;
  }

  /** Returns the read locks that {@link #deriveLocks} has omitted from {@code lockedJob}. */
  List<LocationLock> createCoveringLocks(JobSpec lockedJob) {
    return lockedJob.inputs().stream()
        .map(input -> createPartitionLocks(input, lockedJob.locks().getReadScope(input), false))
        .flatMap(selection -> selection.coveringLocks().stream())
        .toList();
  }

  /** See {@link io.willow.spi.FileConnector#keepsSubdirectories}. */
  boolean keepsSubdirectories(TableRecord record) {
    return keepsSubdirectories.test(record);
  }

  Map<String, List<String>> copyViewInputs() {
    return new HashMap<>(viewInputs);
  }

  /** {@code name} may stand for {@code target}, which is another name or a location. */
  public record Reference(String name, String target) {}

  public List<Reference> listReferences() {
    return Stream.concat(viewInputs.entrySet().stream(), locations.entrySet().stream())
        .flatMap(
            entry -> entry.getValue().stream().map(target -> new Reference(entry.getKey(), target)))
        .toList();
  }

  boolean isStored(String name) {
    return storedTables.containsKey(name);
  }

  @Nullable TableDefinition findStoredTable(String name) {
    return storedTables.get(name);
  }

  /** Returns the rows that {@code job} reads of {@code input}, given its stored column types. */
  RowScope findReadScope(JobSpec job, String input) {
    RowScope rows = job.locks().readScopes().getOrDefault(input, RowScope.ALL);
    return !rows.equals(RowScope.ALL) && storedTables.get(input) instanceof TableDefinition table
        ? RowScopes.removeTimeZones(
            rows,
            table.schema().fields().stream()
                .filter(field -> Set.of(DataType.DATE, DataType.VARCHAR).contains(field.type()))
                .map(field -> field.name())
                .toList())
        : rows;
  }

  boolean hasLocations(String name) {
    return !locations.getOrDefault(name, List.of()).isEmpty();
  }

  void defineView(String name, List<String> inputs) {
    viewInputs.put(name, inputs);
  }

  /** A query waits for no writer, so it needs no request for the locations of partitions. */
  public JobSpec addQueryLocks(JobSpec query) {
    return deriveLocks(
        query, TargetFiles.NONE, /* mayWriteRelocatedPartition= */ false, /* keepsRows= */ true);
  }

  /** Returns a job that is not part of a run with its indirect locks. */
  public JobSpec addLocks(JobSpec job, TargetFiles files) {
    boolean keepsRows = job.locks().keepsRows();
    JobSpec locked = deriveLocks(job, files, /* mayWriteRelocatedPartition= */ true, keepsRows);
    if (!partitionLocks.loadRequestedScopes()) {
      return locked;
    }
    locked = deriveLocks(job, files, /* mayWriteRelocatedPartition= */ true, keepsRows);
    return locked.withLocationLocks(
        Stream.concat(locked.locks().locations().stream(), createCoveringLocks(locked).stream())
            .toList());
  }

  void applyDefinitions(JobSpec job, TargetFiles files) {
    List<String> targetLocations =
        files.managedEffect() == ManagedEffect.MOVE && changesManagedFiles(job, files)
            ? Stream.concat(
                    listManagedLocation(job.locks().secondTarget()).stream(),
                    streamAddedLocations(job.target()))
                .toList()
            : listTargetLocations(job, files);
    List<String> roots = findRootLocations(job, files, targetLocations);
    job.listTargets().forEach(target -> rootLocations.put(target, roots));
    Set<String> partitionOnly = findPartitionOnlyLocations(job, files);
    job.listTargets().forEach(target -> partitionOnlyLocations.put(target, partitionOnly));
    job.listTargets().forEach(target -> locations.put(target, targetLocations));
    List<RelocatedPartition> partitions =
        files.keepsLocations() && job.target() != null
            ? Stream.concat(
                    addedPartitions.getOrDefault(job.target(), List.of()).stream(),
                    locatePartitions(job.listTargets().getFirst(), files.addedPartitions())
                        .stream())
                .toList()
            : List.of();
    job.listTargets().forEach(target -> addedPartitions.put(target, partitions));
    if (!(job.target() instanceof String target)) {
      return;
    }
    if (job.locks().secondTarget() instanceof String newName
        && partitionFinders.get(target) instanceof PartitionFinder finder) {
      partitionFinders.put(newName, finder);
    }
    if (DatabaseTargets.isDropTarget(target)) {
      missingDatabases.add(DatabaseTargets.findCreateTarget(target));
    } else if (DatabaseTargets.isCreateTarget(target) && missingDatabases.remove(target)) {
      // CREATE DATABASE IF NOT EXISTS does not move a database that exists.
      locateDatabase(target, files.locations().stream().findFirst().orElse(null));
    }
  }

  /** Returns those of {@code targetLocations} that are {@link #rootLocations} after {@code job}. */
  private List<String> findRootLocations(
      JobSpec job, TargetFiles files, List<String> targetLocations) {
    List<String> earlierRoots = rootLocations.getOrDefault(job.target(), List.of());
    if (!files.keepsLocations()) {
      return targetLocations;
    }
    if (!files.addedPartitions().isEmpty()) {
      return earlierRoots;
    }
    Set<String> earlierLocations = Set.copyOf(locations.getOrDefault(job.target(), List.of()));
    return targetLocations.stream()
        .filter(location -> earlierRoots.contains(location) || !earlierLocations.contains(location))
        .toList();
  }

  /** Returns the {@link #partitionOnlyLocations} of the target after {@code job}. */
  private Set<String> findPartitionOnlyLocations(JobSpec job, TargetFiles files) {
    if (!files.keepsLocations()) {
      return Set.of();
    }
    Set<String> result = new HashSet<>(partitionOnlyLocations.getOrDefault(job.target(), Set.of()));
    List<String> earlierLocations = locations.getOrDefault(job.target(), List.of());
    for (String location : files.locations()) {
      if (files.addedPartitions().isEmpty()) {
        result.remove(location);
      } else if (FileStores.isLocation(location) && !earlierLocations.contains(location)) {
        result.add(location);
      }
    }
    return result;
  }

  /**
   * Returns {@code candidates} without the locations of added partitions that {@code isUsed}
   * rejects. Otherwise the locks of a backfill would be quadratic in its partitions.
   */
  private List<String> selectUsedLocations(
      String table, List<String> candidates, Predicate<RelocatedPartition> isUsed) {
    Set<String> partitionOnly = partitionOnlyLocations.getOrDefault(table, Set.of());
    if (partitionOnly.isEmpty()) {
      return candidates;
    }
    Set<String> usedLocations =
        addedPartitions.getOrDefault(table, List.of()).stream()
            .filter(isUsed)
            .map(RelocatedPartition::location)
            .collect(Collectors.toSet());
    return candidates.stream()
        .filter(
            location ->
                !partitionOnly.contains(location)
                    || usedLocations.contains(resolveLocation(location)))
        .toList();
  }

  /** A null {@code directory} means the default one in the warehouse. */
  private void locateDatabase(String target, @Nullable String directory) {
    warehouseLocations.forEach(
        (name, warehouseLocation) -> {
          if (DatabaseTargets.findCreateTarget(name).equals(target) && !hasLocations(name)) {
            managedLocations.put(
                name,
                directory == null
                    ? warehouseLocation
                    : directory + "/" + name.substring(name.lastIndexOf('.') + 1));
          }
        });
  }

  private List<String> listManagedLocation(@Nullable String name) {
    return Stream.ofNullable(managedLocations.get(name)).toList();
  }

  /**
   * Returns the locations of {@code name} that a rename may leave in place: those of an external
   * table, and those that earlier jobs give partitions.
   */
  private Stream<String> streamAddedLocations(@Nullable String name) {
    return locations.getOrDefault(name, List.of()).stream()
        .filter(
            location ->
                !location.equals(managedLocations.get(name))
                    || unmovedLocations.contains(location));
  }

  /** Returns whether {@code job} may delete the files of an external table. */
  private boolean purgesFiles(JobSpec job, TargetFiles files) {
    return files.managedEffect() == ManagedEffect.DELETE
        && !files.keepsLocations()
        && locations.getOrDefault(job.target(), List.of()).stream()
            .anyMatch(purgedLocations::contains);
  }

  /** Returns whether {@code job} deletes or moves the files of a managed table. */
  private boolean changesManagedFiles(JobSpec job, TargetFiles files) {
    return (files.managedEffect() == ManagedEffect.DELETE
            || files.managedEffect() == ManagedEffect.MOVE)
        && managedLocations.get(job.target()) instanceof String location
        && locations.getOrDefault(job.target(), List.of()).contains(location);
  }

  /**
   * Returns {@code job} with the exact locks of the names that it reaches. Unlike the flag in its
   * locks, {@code keepsRows} is false for an overwrite that may be dynamic.
   */
  JobSpec deriveLocks(
      JobSpec job, TargetFiles files, boolean mayWriteRelocatedPartition, boolean keepsRows) {
    JobSpec expanded = job.expandViews(name -> viewInputs.getOrDefault(name, List.of()));
    Set<LocationLock> locks = new LinkedHashSet<>();
    for (String input : expanded.inputs()) {
      RowScope rows = expanded.locks().readScopes().getOrDefault(input, RowScope.ALL);
      // No table name has a slash.
      List<String> inputLocations =
          input.contains("/") ? List.of(input) : locations.getOrDefault(input, List.of());
      selectUsedLocations(input, inputLocations, partition -> partition.rows().mayOverlap(rows))
          .forEach(location -> locks.addAll(createLocks(input, location, rows, false)));
      locks.addAll(addAliasLocks(input, createPartitionLocks(input, rows, false).exactLocks()));
    }
    RowScope writtenRows = job.locks().writeScope();
    boolean changesManagedFiles = changesManagedFiles(job, files);
    for (String target : job.listTargets()) {
      for (String location :
          changesManagedFiles ? listManagedLocation(target) : listUsedTargetLocations(job, files)) {
        locks.addAll(
            createLocks(target, location, writtenRows, changesManagedFiles || files.isWrite()));
      }
      if (files.equals(TargetFiles.OF_INSERT)) {
        List<LocationLock> relocated =
            mayWriteRelocatedPartition
                ? createPartitionLocks(target, writtenRows, true).exactLocks()
                : List.of();
        locks.addAll(addAliasLocks(target, relocated));
        locks.addAll(createSharingLocks(target, writtenRows, relocated));
        if (mayWriteRelocatedPartition && !keepsRows) {
          locks.addAll(createRootLocks(target, writtenRows, relocated));
        }
      } else if ((changesManagedFiles && files.managedEffect() == ManagedEffect.DELETE)
          || purgesFiles(job, files)) {
        locks.addAll(createPartitionLocks(target, writtenRows, true).exactLocks());
        streamAddedLocations(target)
            .forEach(location -> locks.addAll(createLocks(target, location, writtenRows, true)));
      }
    }
    return expanded.withLocationLocks(List.copyOf(locks));
  }

  /**
   * Jobs on different rows of one table never conflict under its name. So a relocated partition
   * that may share its directory with another partition is also locked under a name of its own.
   */
  private List<LocationLock> addAliasLocks(String table, List<LocationLock> relocated) {
    if (relocated.isEmpty()) {
      return relocated;
    }
    Set<String> directories = resolveLocations(table);
    return Stream.concat(
            relocated.stream(),
            relocated.stream()
                .filter(lock -> needsAlias(lock, directories))
                .map(PartitionLocks::createAlias))
        .toList();
  }

  /**
   * Every job of the table locks its {@code directories}. An alias of one of them, or of a plain
   * subdirectory, would therefore conflict with all; see {@link #createSharingLocks}. Outside them,
   * an alias of the written partition suffices.
   */
  private static boolean needsAlias(LocationLock partition, Set<String> directories) {
    List<LocationLock.Overlap> overlaps = findOuterOverlaps(partition, directories);
    return overlaps.isEmpty()
        ? partition.isWrite() && !directories.contains(partition.location())
        : overlaps.stream().anyMatch(LocationLock.Overlap::isInPartition);
  }

  /**
   * Returns locks on the rows of the other partitions whose files a write of {@code rows} changes.
   * Those of {@code relocated} that have an alias need none.
   */
  private List<LocationLock> createSharingLocks(
      String table, RowScope rows, List<LocationLock> relocated) {
    if (rows.equals(RowScope.ALL)) {
      return List.of();
    }
    Set<String> directories = resolveLocations(table);
    return streamWrittenLocations(
            table, rows, relocated.stream().filter(lock -> !needsAlias(lock, directories)))
        .distinct()
        .map(location -> findOverlappingPartitions(table, location))
        .filter(
            partitions -> partitions.stream().map(RelocatedPartition::rows).distinct().count() > 1)
        .flatMap(List::stream)
        .filter(partition -> !rows.covers(partition.rows()))
        .map(
            partition ->
                PartitionLocks.createRowAlias(
                    resolveLocation(partition.location()), partition.rows()))
        .toList();
  }

  /**
   * An overwrite of a partition at or above its table's directory deletes the default directories
   * of all others. Returns an alias of that directory, which conflicts with every job of the table.
   */
  private List<LocationLock> createRootLocks(
      String table, RowScope rows, List<LocationLock> relocated) {
    List<String> writtenPrefixes =
        streamWrittenLocations(table, rows, relocated.stream())
            .map(location -> location.endsWith("/") ? location : location + "/")
            .toList();
    return rootLocations.getOrDefault(table, List.of()).stream()
        .filter(FileStores::isLocation)
        .map(this::resolveLocation)
        .filter(root -> writtenPrefixes.stream().anyMatch((root + "/")::startsWith))
        .map(root -> PartitionLocks.createAlias(new LocationLock(table, root, /* isWrite= */ true)))
        .toList();
  }

  /** Returns the locations of {@code relocated}, and of the added partitions with {@code rows}. */
  private Stream<String> streamWrittenLocations(
      String table, RowScope rows, Stream<LocationLock> relocated) {
    return Stream.concat(
        relocated.map(LocationLock::location),
        addedPartitions.getOrDefault(table, List.of()).stream()
            .filter(partition -> partition.rows().mayOverlap(rows))
            .map(RelocatedPartition::location));
  }

  private List<RelocatedPartition> findOverlappingPartitions(String table, String location) {
    return Stream.concat(
            Stream.ofNullable(partitionFinders.get(table))
                .flatMap(
                    finder ->
                        partitionLocks
                            .findOverlappingPartitions(finder, location, this::resolveLocation)
                            .stream()),
            addedPartitions.getOrDefault(table, List.of()).stream()
                .filter(partition -> LocationLock.mayOverlap(partition.location(), location)))
        .toList();
  }

  /** ADD PARTITION uses none of the earlier partitions, unless it repeats their location. */
  private List<String> listUsedTargetLocations(JobSpec job, TargetFiles files) {
    List<String> candidates = listTargetLocations(job, files);
    if (!(job.target() instanceof String target)) {
      return candidates;
    }
    Set<String> declaredLocations =
        files.addedPartitions().stream()
            .map(partition -> resolveLocation(partition.location()))
            .collect(Collectors.toSet());
    return selectUsedLocations(
        target,
        candidates,
        partition ->
            declaredLocations.isEmpty()
                ? partition.rows().mayOverlap(job.locks().writeScope())
                : declaredLocations.contains(partition.location()));
  }

  private List<String> listTargetLocations(JobSpec job, TargetFiles files) {
    if (files.managedEffect() == ManagedEffect.LOCATE_DATABASE) {
      return List.of();
    }
    Set<String> targetLocations = new LinkedHashSet<>(files.locations());
    if (files.keepsLocations()) {
      targetLocations.addAll(locations.getOrDefault(job.target(), List.of()));
    }
    if (files.managedEffect() == ManagedEffect.CREATE && targetLocations.isEmpty()) {
      return listManagedLocation(job.target());
    }
    return List.copyOf(targetLocations);
  }

  private String resolveLocation(String location) {
    return resolvedLocations.computeIfAbsent(location, locationResolver);
  }

  private List<LocationLock> createLocks(
      String name, String location, RowScope rows, boolean isWrite) {
    String resolved = resolveLocation(location);
    return Stream.concat(
            Stream.of(resolved), linkFinder.listTargets(resolved, rows, isWrite).stream())
        .map(reached -> new LocationLock(name, reached, isWrite))
        .toList();
  }
}
