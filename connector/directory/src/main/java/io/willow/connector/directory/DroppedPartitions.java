package io.willow.connector.directory;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.WillowException;
import io.willow.format.HivePartitions;
import io.willow.spi.CommitLog;
import io.willow.spi.TableRecord;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The partitions that DROP PARTITION has removed from a table. Their files stay, as Spark leaves
 * those of an external table, so a listing alone would find them again. ADD PARTITION, MSCK REPAIR
 * and a write to the partition restore one with its files.
 */
final class DroppedPartitions {
  /** An option with a line for each partition. */
  static final String OPTION = "dropped-partitions";

  /** The paths are part of the replicated catalog. */
  private static final int MAX_COUNT = 20_000;

  private final DirectoryDefinition table;
  private final List<Field> columns;
  private final Set<String> paths;

  DroppedPartitions(DirectoryDefinition table) {
    this.table = table;
    columns = table.getPartitionFields();
    paths = table.options().get(OPTION).orElse("").lines().collect(Collectors.toSet());
  }

  /** Unlike a directory's name, this does not depend on the session's time zone. */
  private String formatPath(Map<String, String> values) {
    return HivePartitions.formatPath(columns, values, ZoneOffset.UTC);
  }

  boolean isEmpty() {
    return paths.isEmpty();
  }

  /** Returns false for the values of only some columns. */
  boolean containsPartition(Map<String, String> values) {
    return !paths.isEmpty()
        && values.size() == columns.size()
        && paths.contains(formatPath(values));
  }

  /**
   * Returns the argument of {@link #restorePaths} for those of {@code partitions} that are dropped.
   */
  String selectPaths(Stream<Map<String, String>> partitions) {
    return paths.isEmpty()
        ? ""
        : partitions
            .filter(this::containsPartition)
            .map(this::formatPath)
            .distinct()
            .collect(Collectors.joining("\n"));
  }

  DirectoryDefinition restorePaths(String restoredPaths) {
    Set<String> remaining = new TreeSet<>(paths);
    restoredPaths.lines().forEach(remaining::remove);
    return replacePaths(remaining, table.partitionLocations());
  }

  DirectoryDefinition restoreAll() {
    return replacePaths(Set.of(), table.partitionLocations());
  }

  /** Restores paths in the current entry, which writers of other partitions may have changed. */
  static void commitRestoration(String restoredPaths, CommitLog log) {
    while (!restoredPaths.isEmpty()
        && log.readRecord() instanceof TableRecord current
        && DirectoryDefinition.fromRecord(current) instanceof DirectoryDefinition table) {
      TableRecord restored =
          new DroppedPartitions(table)
              .restorePaths(restoredPaths)
              .toRecord(current.rowCount(), current.sizeBytes(), current.fileCount());
      if (log.trySwapRecord(current, restored)) {
        return;
      }
    }
  }

  /** Also forgets the dropped partitions whose files have been deleted since. */
  DirectoryDefinition dropPartitions(
      Predicate<Map<String, String>> filter, TableDirectory directory, ZoneId zone) {
    PartitionSelector ownLocations = new PartitionSelector(table, zone);
    Map<String, String> locations = new TreeMap<>(table.partitionLocations());
    locations
        .keySet()
        .removeIf(path -> filter.test(ownLocations.getKnownValues(PartitionNames.parsePath(path))));
    // A partition that loses its own location may have files in its default directory too.
    PartitionSelector selector = new PartitionSelector(replacePaths(paths, locations), zone);
    Predicate<Map<String, String>> mayBeDropped =
        values ->
            filter.test(values)
                || containsPartition(values)
                || (!paths.isEmpty() && values.size() < columns.size());
    Set<String> dropped = new TreeSet<>();
    selector
        .listFiles(directory, segments -> mayBeDropped.test(selector.getKnownValues(segments)))
        .map(file -> selector.getKnownValues(file.segments()))
        .filter(values -> values.size() == columns.size())
        .forEach(values -> dropped.add(formatPath(values)));
    if (dropped.size() > MAX_COUNT) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "%,d dropped partitions would still have files in %s, but the limit is %,d. Delete or move their directories"
              .formatted(dropped.size(), table.location(), MAX_COUNT));
    }
    return replacePaths(dropped, locations);
  }

  private DirectoryDefinition replacePaths(Set<String> newPaths, Map<String, String> locations) {
    return new DirectoryDefinition(
        table.location(),
        table.schema(),
        table.partitionColumns(),
        table
            .options()
            .without(OPTION)
            .withDefaults(
                newPaths.isEmpty() ? Map.of() : Map.of(OPTION, String.join("\n", newPaths))),
        table.properties(),
        locations);
  }
}
