package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.spi.ExternalEntry;
import io.willow.spi.LinkFinder;
import io.willow.spi.RowScope;
import io.willow.spi.TableRecord;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.TargetFiles;
import io.willow.sql.TargetFiles.ManagedEffect;
import io.willow.sql.analysis.RowScopes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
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

  private final Map<String, Function<RowScope, List<String>>> partitionFinders = new HashMap<>();

  private final Set<String> namesWithoutDatabase = new HashSet<>();

  private boolean locksReadPartitions;
  private boolean locksWrittenPartitions;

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
    copy.partitionFinders.putAll(partitionFinders);
    copy.namesWithoutDatabase.addAll(namesWithoutDatabase);
    copy.locksReadPartitions = locksReadPartitions;
    copy.locksWrittenPartitions = locksWrittenPartitions;
    return copy;
  }

  public void defineExternalName(String name, ExternalEntry entry) {
    if (entry.managedLocation() instanceof String location) {
      managedLocations.put(name, location);
    }
    if (entry.lacksDatabase()) {
      namesWithoutDatabase.add(name);
    }
    Map<RowScope, List<String>> results = new HashMap<>();
    partitionFinders.put(
        name, rows -> results.computeIfAbsent(rows, entry.partitionLocationFinder()));
  }

  /** See {@link ExternalEntry#lacksDatabase}. */
  boolean lacksDatabase(String name) {
    return namesWithoutDatabase.contains(name);
  }

  /**
   * Also locks the own locations of partitions in external catalogs. Finding them takes requests
   * for each table and scope, so only a run that names paths does it.
   */
  void lockExternalPartitions(boolean readsPath, boolean writesPath) {
    locksReadPartitions = writesPath;
    locksWrittenPartitions = readsPath || writesPath;
  }

  private List<LocationLock> createPartitionLocks(String name, RowScope rows, boolean isWrite) {
    return partitionFinders.getOrDefault(name, _ -> List.of()).apply(rows).stream()
        .flatMap(location -> createLocks(name, location, rows, isWrite).stream())
        .toList();
  }

  /** See {@link io.willow.spi.FileConnector#keepsSubdirectories}. */
  boolean keepsSubdirectories(TableRecord record) {
    return keepsSubdirectories.test(record);
  }

  Map<String, List<String>> copyViewInputs() {
    return new HashMap<>(viewInputs);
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

  /** Returns the next job in the order with its indirect locks, and applies its definitions. */
  public JobSpec addLocks(JobSpec job, TargetFiles files) {
    JobSpec locked = deriveLocks(job, files);
    List<String> targetLocations =
        files.managedEffect() == ManagedEffect.MOVE && changesManagedFiles(job, files)
            ? listManagedLocation(job.locks().secondTarget())
            : listTargetLocations(job, files);
    job.listTargets().forEach(target -> locations.put(target, targetLocations));
    if (files.managedEffect() == ManagedEffect.LOCATE_DATABASE) {
      locateDatabase(requireNonNull(job.target()), files.locations().getFirst());
    }
    return locked;
  }

  private void locateDatabase(String target, String directory) {
    managedLocations.replaceAll(
        (name, location) ->
            DatabaseTargets.findCreateTarget(name).equals(target) && !hasLocations(name)
                ? directory + "/" + name.substring(name.lastIndexOf('.') + 1)
                : location);
  }

  private List<String> listManagedLocation(@Nullable String name) {
    return Stream.ofNullable(managedLocations.get(name)).toList();
  }

  /** Returns whether {@code job} deletes or moves the files of a managed table. */
  private boolean changesManagedFiles(JobSpec job, TargetFiles files) {
    return (files.managedEffect() == ManagedEffect.DELETE
            || files.managedEffect() == ManagedEffect.MOVE)
        && managedLocations.get(job.target()) instanceof String location
        && locations.getOrDefault(job.target(), List.of()).contains(location);
  }

  /** Like {@link #addLocks}, but changes no definition. */
  JobSpec deriveLocks(JobSpec job, TargetFiles files) {
    JobSpec expanded = job.expandViews(name -> viewInputs.getOrDefault(name, List.of()));
    Set<LocationLock> locks = new LinkedHashSet<>();
    for (String input : expanded.inputs()) {
      RowScope rows = expanded.locks().readScopes().getOrDefault(input, RowScope.ALL);
      // No table name has a slash.
      (input.contains("/") ? List.of(input) : locations.getOrDefault(input, List.of()))
          .forEach(location -> locks.addAll(createLocks(input, location, rows, false)));
      if (locksReadPartitions) {
        locks.addAll(createPartitionLocks(input, rows, false));
      }
    }
    RowScope writtenRows = job.locks().writeScope();
    boolean changesManagedFiles = changesManagedFiles(job, files);
    for (String target : job.listTargets()) {
      for (String location :
          changesManagedFiles ? listManagedLocation(target) : listTargetLocations(job, files)) {
        locks.addAll(
            createLocks(target, location, writtenRows, changesManagedFiles || files.isWrite()));
      }
      if (locksWrittenPartitions && files.equals(TargetFiles.OF_INSERT)) {
        locks.addAll(createPartitionLocks(target, writtenRows, true));
      }
    }
    return expanded.withLocationLocks(List.copyOf(locks));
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
