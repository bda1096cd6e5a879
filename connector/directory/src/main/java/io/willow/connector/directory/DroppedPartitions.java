package io.willow.connector.directory;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.WillowException;
import io.willow.connector.directory.PartitionNames.Segment;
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
import java.util.regex.Pattern;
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

  private static final Pattern TIME_WITH_OFFSET = Pattern.compile(".*:[\\d.]+(Z|[+-][\\d:]+)");

  private final DirectoryDefinition table;
  private final PartitionSelector nameParser;
  private final List<Field> columns;
  private final Set<String> paths;

  DroppedPartitions(DirectoryDefinition table) {
    this.table = table;
    nameParser = new PartitionSelector(table, ZoneOffset.UTC);
    columns = table.getPartitionFields();
    paths = table.options().get(OPTION).orElse("").lines().collect(Collectors.toSet());
  }

  /**
   * Returns the entry of a directory. The name of a TIMESTAMP partition is a local time, which each
   * session converts with its own zone, so its entry has that time and a prefix.
   */
  private String formatEntry(List<Segment> segments) {
    String path = formatPath(nameParser.getKnownValues(segments));
    if (columns.stream().noneMatch(column -> column.type().equals(DataType.TIMESTAMP))) {
      return path;
    }
    boolean hasOffset =
        segments.stream().anyMatch(segment -> TIME_WITH_OFFSET.matcher(segment.text()).matches());
    return (hasOffset ? "instant/" : "local/") + path;
  }

  private String formatPath(Map<String, String> values) {
    return HivePartitions.formatPath(columns, values, ZoneOffset.UTC);
  }

  boolean isEmpty() {
    return paths.isEmpty();
  }

  /**
   * Returns the entries that drop a directory, which has {@code values} in the session's zone.
   * Earlier releases stored those values instead of the name.
   */
  private Stream<String> findEntries(List<Segment> segments, Map<String, String> values) {
    return paths.isEmpty() || values.size() != columns.size()
        ? Stream.empty()
        : Stream.of(formatEntry(segments), formatPath(values)).filter(paths::contains);
  }

  /** Returns false for the directory of only some columns. */
  boolean containsPartition(List<Segment> segments, PartitionSelector selector) {
    return findEntries(segments, selector.getKnownValues(segments)).findAny().isPresent();
  }

  /**
   * Returns the argument of {@link #restorePaths} for those of {@code partitions} that are dropped.
   */
  String selectPaths(Stream<Map<String, String>> partitions, ZoneId zone) {
    return paths.isEmpty()
        ? ""
        : partitions
            .filter(values -> values.size() == columns.size())
            .flatMap(
                values ->
                    findEntries(
                        PartitionNames.parsePath(HivePartitions.formatPath(columns, values, zone)),
                        values))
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
    Predicate<List<Segment>> mayBeDropped =
        segments ->
            filter.test(selector.getKnownValues(segments))
                || containsPartition(segments, selector)
                || (!paths.isEmpty() && selector.getKnownValues(segments).size() < columns.size());
    Set<String> dropped = new TreeSet<>();
    selector
        .listFiles(directory, mayBeDropped)
        .map(DirectoryWalker.Node::segments)
        .forEach(
            segments -> {
              Map<String, String> values = selector.getKnownValues(segments);
              if (values.size() == columns.size() && filter.test(values)) {
                dropped.add(formatEntry(segments));
              }
              findEntries(segments, values).forEach(dropped::add);
            });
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
