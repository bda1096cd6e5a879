package io.willow.connector.directory;

import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.connector.directory.DirectoryWalker.Node;
import io.willow.connector.directory.PartitionNames.Segment;
import io.willow.filesystem.FileEntry;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.plan.file.ScanSplit;
import io.willow.spi.FileConnector;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which files and directories belong to a table, and to which of its partitions. */
final class PartitionSelector {
  private static final Pattern UNION_OUTPUT =
      Pattern.compile("/" + FileConnector.UNION_DIRECTORY_PREFIX + "\\d+/[^/]*$");

  private final List<Field> columns;
  private final ZoneId zone;
  private final boolean isDeclared;
  private final boolean isRecursive;
  private final boolean hasOnlyListedPartitions;

  /** Spark reads such a table with Hive's input format, which fails at a subdirectory. */
  private final boolean hasHiveInputFormat;

  private final boolean isMatchedByPosition;

  /** The declared columns of a table without partition columns; otherwise empty. */
  private final Schema unpartitionedColumns;

  private final Map<String, String> partitionLocations;

  /** The files of a directory are adjacent and share their list of segments. */
  private List<Segment> lastSegments = List.of();

  private Map<String, String> lastValues = Map.of();
  private volatile @Nullable String skippedSubdirectory;

  PartitionSelector(DirectoryDefinition table, ZoneId zone) {
    this.zone = zone;
    columns = table.getPartitionFields();
    isDeclared = table.options().has(DirectoryDefinition.DECLARED_PARTITIONS);
    isRecursive = table.options().getFlag("recursivefilelookup", false);
    boolean isHiveText =
        table.options().get(FileOptions.FORMAT).orElse("").matches("textfile|opencsv");
    hasHiveInputFormat =
        isHiveText
            || table.options().getFlag("avro.hive-serde", false)
            || table.options().has("case.insensitive");
    isMatchedByPosition =
        isHiveText || table.options().get(FileOptions.FORMAT).orElse("").equals("csv");
    unpartitionedColumns =
        columns.isEmpty() && table.options().has(DirectoryDefinition.DECLARED_COLUMNS)
            ? table.options().removeCorruptColumn(table.schema())
            : Schema.of();
    partitionLocations = table.partitionLocations();
    hasOnlyListedPartitions = table.options().has(DirectoryDefinition.LISTED_PARTITIONS);
  }

  /**
   * Follows Spark: a declared partition has only the files directly in its directory, an inferred
   * one all beneath it, and other subdirectories are ignored. Thread-safe.
   */
  boolean isTableData(Node node) {
    List<Segment> segments = node.segments();
    // Unlike Spark's own listing, Hive's also hides a file with '=' in such a name.
    if (hasHiveInputFormat && !node.isDirectory() && node.entry().getName().startsWith("_")) {
      return false;
    }
    if (hasHiveInputFormat
        && !isRecursive
        && node.plainDepth() > 0
        && segments.size() == columns.size()) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "The Hive table has the subdirectory %s. Move it away, or set the option recursiveFileLookup=true on a table without partitions"
              .formatted(node.entry().location()));
    }
    if (columns.isEmpty()) {
      return isRecursive || node.plainDepth() == 0;
    }
    if (segments.isEmpty()) {
      return node.isDirectory() && node.plainDepth() == 0;
    }
    return !isDeclared
        || (node.plainDepth() == 0
            && countMatchingSegments(segments) == segments.size()
            && (node.isDirectory() || segments.size() == columns.size()));
  }

  private int countMatchingSegments(List<Segment> segments) {
    int count = 0;
    while (count < Math.min(segments.size(), columns.size())
        && segments.get(count).column().equalsIgnoreCase(columns.get(count).name())) {
      count++;
    }
    return count;
  }

  /** Returns the files and directories at or beneath which all of the table's files are. */
  Stream<Node> streamRoots(TableDirectory directory) {
    return Stream.concat(
        hasOnlyListedPartitions ? Stream.of() : directory.getRoots().stream(),
        streamAddedPartitions());
  }

  /** Returns the directories that ADD PARTITION has named. */
  Stream<Node> streamAddedPartitions() {
    return partitionLocations.entrySet().stream()
        .map(
            entry ->
                Node.ofRoot(
                    FileEntry.ofDirectory(entry.getValue()),
                    PartitionNames.parsePath(entry.getKey())));
  }

  /** Returns the table's files, without listing a directory that {@code mayMatch} rejects. */
  Stream<Node> listFiles(TableDirectory directory, Predicate<List<Segment>> mayMatch) {
    return listFiles(directory, mayMatch, this::isTableData);
  }

  /** Also returns the files that Hive has written for the partitions, but scans do not read. */
  Stream<Node> listReplacedFiles(TableDirectory directory, Predicate<List<Segment>> isReplaced) {
    return listFiles(directory, isReplaced, node -> isUnionOutput(node) || isTableData(node));
  }

  /**
   * Hive writes each branch of a UNION ALL to a subdirectory of the partition. No other name proves
   * that a subdirectory belongs to the table.
   */
  boolean isUnionOutput(Node node) {
    return node.plainDepth() == 1
        && node.segments().size() == columns.size()
        && countMatchingSegments(node.segments()) == columns.size()
        && UNION_OUTPUT.matcher(node.entry().location() + (node.isDirectory() ? "/" : "")).find();
  }

  private Stream<Node> listFiles(
      TableDirectory directory, Predicate<List<Segment>> mayMatch, Predicate<Node> isIncluded) {
    Stream<Node> roots = streamRoots(directory);
    return directory
        .getWalker()
        .listFiles(
            roots.filter(root -> mayMatch.test(root.segments())),
            node -> {
              boolean isData = isIncluded.test(node);
              if (!isData && node.isDirectory() && node.segments().size() == columns.size()) {
                skippedSubdirectory = node.entry().location();
              }
              return isData
                  && (!node.isDirectory() || (!isReplaced(node) && mayMatch.test(node.segments())));
            });
  }

  /** Returns a subdirectory of a partition that {@link #listFiles} has skipped, or null. */
  @Nullable String findSkippedSubdirectory() {
    return skippedSubdirectory;
  }

  /**
   * Returns whether {@code node} is a partition that {@link #streamAddedPartitions} lists instead.
   */
  private boolean isReplaced(Node node) {
    return !hasOnlyListedPartitions
        && !partitionLocations.isEmpty()
        && countMatchingSegments(node.segments()) == columns.size()
        && partitionLocations.get(
                HivePartitions.formatPath(columns, getKnownValues(node.segments()), zone))
            instanceof String location
        && !(location.equals(node.entry().location()) && location.equals(node.basePath()));
  }

  /** Returns whether {@code segments} spell each selected column's value as a write would. */
  boolean hasCanonicalSpelling(List<Segment> segments, Predicate<Field> isSelected) {
    return IntStream.range(0, countMatchingSegments(segments))
        .filter(index -> isSelected.test(columns.get(index)))
        .allMatch(index -> isCanonical(columns.get(index), segments.get(index).text()));
  }

  /** A text that is no value of {@code column} has no other spelling. */
  private boolean isCanonical(Field column, String text) {
    return !(PartitionNames.toSplitValue(column.type(), text, zone) instanceof String value)
        || PartitionNames.parsePath(
                HivePartitions.formatPath(
                    List.of(column), Map.of(HivePartitions.toKey(column.name()), value), zone))
            .getFirst()
            .text()
            .equals(text);
  }

  /** Returns the relative path of the partition in {@code segments}, in their own spelling. */
  String formatPath(List<Segment> segments) {
    return segments.stream()
        .limit(columns.size())
        .map(
            segment ->
                HivePartitions.escape(segment.column())
                    + "="
                    + HivePartitions.escape(segment.text()))
        .collect(Collectors.joining("/"));
  }

  Map<String, String> getKnownValues(List<Segment> segments) {
    return getKnownValues(segments, _ -> false);
  }

  /**
   * Returns the values for pruning. A name such as {@code day=tmp} is no partition of a declared
   * table, and equals no constant, like NULL. Any other filter may match it, so it is left out, as
   * is a number that overflows its column.
   */
  Map<String, String> getKnownValues(List<Segment> segments, Predicate<Field> hasEqualityFilter) {
    Map<String, String> values = new LinkedHashMap<>();
    for (int index = 0; index < countMatchingSegments(segments); index++) {
      Field column = columns.get(index);
      String text = segments.get(index).text();
      String value = PartitionNames.toSplitValue(column.type(), text, zone);
      if (value != null
          || isDeclared
          || (hasEqualityFilter.test(column) && !PartitionNames.inferType(text).isNumeric())) {
        values.put(
            HivePartitions.toKey(column.name()),
            requireNonNullElse(value, ScanSplit.NULL_PARTITION_VALUE));
      }
    }
    return values;
  }

  /** Returns the values of a file that a scan reads. */
  Map<String, String> getFileValues(Node file) {
    List<Segment> segments = file.segments();
    if (segments.equals(lastSegments) && !lastValues.isEmpty()) {
      return lastValues;
    }
    if (countMatchingSegments(segments) < columns.size()) {
      throw new WillowException(
          ErrorCode.SCHEMA_MISMATCH,
          "%s is not in directories of the partition columns %s"
              .formatted(file.entry().location(), columns));
    }
    Map<String, String> values = new LinkedHashMap<>();
    for (int index = 0; index < segments.size(); index++) {
      Field column =
          index < columns.size() ? columns.get(index) : findUnpartitionedColumn(file, index);
      if (column == null) {
        continue;
      }
      String text = segments.get(index).text();
      String value = PartitionNames.toSplitValue(column.type(), text, zone);
      if (value == null) {
        throw new WillowException(
            ErrorCode.SCHEMA_MISMATCH,
            "'%s' in %s is not a value of partition column %s; rename the directory, or define the table again"
                .formatted(text, file.entry().location(), column));
      }
      values.put(HivePartitions.toKey(column.name()), value);
    }
    lastSegments = segments;
    lastValues = values;
    return values;
  }

  /**
   * A table that was declared over an empty directory has no partition columns, but a later
   * directory such as {@code day=7} still holds the value of its column.
   */
  private @Nullable Field findUnpartitionedColumn(Node file, int segmentIndex) {
    int index = unpartitionedColumns.indexOf(file.segments().get(segmentIndex).column());
    if (index < 0) {
      return null;
    }
    long namedColumnCount =
        file.segments().stream()
            .filter(segment -> unpartitionedColumns.indexOf(segment.column()) >= 0)
            .count();
    if (isMatchedByPosition && index < unpartitionedColumns.size() - namedColumnCount) {
      throw new WillowException(
          ErrorCode.SCHEMA_MISMATCH,
          "%s is partitioned by %s, but the table is not; define the table again"
              .formatted(file.entry().location(), unpartitionedColumns.field(index).name()));
    }
    return unpartitionedColumns.field(index);
  }
}
