package io.willow.coordinator.planning;

import io.willow.columnar.DataType;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.spi.LinkFinder;
import io.willow.spi.RowScope;
import io.willow.spi.TableRecord;
import io.willow.sql.TargetFiles;
import io.willow.sql.analysis.RowScopes;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    return new NameDefinitions(
        viewInputs,
        locations,
        storedTables,
        this::resolveLocation,
        linkFinder,
        keepsSubdirectories);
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
    List<String> targetLocations = listTargetLocations(job, files);
    job.listTargets().forEach(target -> locations.put(target, targetLocations));
    return locked;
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
    }
    List<String> targetLocations = listTargetLocations(job, files);
    for (String target : job.listTargets()) {
      targetLocations.forEach(
          location ->
              locks.addAll(
                  createLocks(target, location, job.locks().writeScope(), files.isWrite())));
    }
    return expanded.withLocationLocks(List.copyOf(locks));
  }

  private List<String> listTargetLocations(JobSpec job, TargetFiles files) {
    Set<String> targetLocations = new LinkedHashSet<>(files.locations());
    if (files.keepsLocations()) {
      targetLocations.addAll(locations.getOrDefault(job.target(), List.of()));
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
