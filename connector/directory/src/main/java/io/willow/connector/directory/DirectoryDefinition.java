package io.willow.connector.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.format.FileOptions;
import io.willow.format.SparkValues;
import io.willow.spi.JobContext;
import io.willow.spi.TableRecord;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What is fixed about a directory table when it is attached or declared.
 *
 * @param location a file, a directory or a pattern
 * @param options the user's options, and those that inference has decided
 * @param properties the user's properties, as they were given
 * @param partitionLocations by the partition's path, the directory that ADD PARTITION has named
 */
record DirectoryDefinition(
    String location,
    Schema schema,
    List<String> partitionColumns,
    FileOptions options,
    Map<String, String> properties,
    Map<String, String> partitionLocations) {
  /** An option of a table whose columns come from its statement and not from its files. */
  static final String DECLARED_COLUMNS = FileOptions.DECLARED_COLUMNS;

  /**
   * An option of a table that is known not to be a Hive table. Earlier releases did not record it.
   */
  static final String DATA_SOURCE = "data-source";

  /** An option of a table whose statement has PARTITIONED BY. */
  static final String DECLARED_PARTITIONS = "declared-partitions";

  /** An option with the latest modification time among the files that inference has seen. */
  static final String INFERRED_UNTIL = "inferred-until";

  /** An option of a table that has no partitions but those of {@link #partitionLocations}. */
  static final String LISTED_PARTITIONS = "listed-partitions";

  static final String WARNINGS = "warnings";

  /** An option with the id of the job that created the table. */
  static final String ID = "definition-id";

  /** An option with the statement's location, if the table is in its only subdirectory. */
  static final String GIVEN_LOCATION = "given-location";

  /** An option with a line for each partition column that the files have too. */
  static final String FILE_PARTITION_COLUMNS = "file-partition-columns";

  private static final String OPTION_PREFIX = "hive.option.";
  static final String PARTITION_PREFIX = "hive.partition.";

  /** Returns null for the record of a release that inferred everything anew in each job. */
  static @Nullable DirectoryDefinition fromRecord(TableRecord record) {
    Map<String, String> properties = new TreeMap<>(record.properties());
    Map<String, String> options = removePrefixed(properties, OPTION_PREFIX);
    Map<String, String> partitions = removePrefixed(properties, PARTITION_PREFIX);
    String location = requireNonNull(properties.remove(TableRecord.LOCATION));
    return options.isEmpty()
        ? null
        : new DirectoryDefinition(
            location,
            record.schema(),
            record.partitionColumns(),
            FileOptions.of(options),
            properties,
            partitions);
  }

  private static Map<String, String> removePrefixed(Map<String, String> properties, String prefix) {
    Map<String, String> removed = new TreeMap<>();
    properties.forEach(
        (key, value) -> {
          if (key.startsWith(prefix)) {
            removed.put(key.substring(prefix.length()), value);
          }
        });
    properties.keySet().removeIf(key -> key.startsWith(prefix));
    return removed;
  }

  TableRecord toRecord(long rowCount, long sizeBytes, long fileCount) {
    Map<String, String> all = new TreeMap<>(properties);
    all.keySet().removeIf(key -> key.startsWith(OPTION_PREFIX) || key.startsWith(PARTITION_PREFIX));
    all.put(TableRecord.LOCATION, location);
    options.values().forEach((key, value) -> all.put(OPTION_PREFIX + key, value));
    partitionLocations.forEach((path, directory) -> all.put(PARTITION_PREFIX + path, directory));
    return new TableRecord(
        DirectoryConnector.NAME, schema, partitionColumns, all, rowCount, sizeBytes, fileCount);
  }

  DirectoryDefinition withSchema(Schema newSchema) {
    return new DirectoryDefinition(
        location, newSchema, partitionColumns, options, properties, partitionLocations);
  }

  DirectoryDefinition withDefaultOptions(Map<String, String> defaults) {
    return new DirectoryDefinition(
        location,
        schema,
        partitionColumns,
        options.withDefaults(defaults),
        properties,
        partitionLocations);
  }

  /** A stored definition without an id is identified by its table's name. */
  DirectoryDefinition withDefaultId(String tableName) {
    return withDefaultOptions(
        Map.of(ID, UUID.nameUUIDFromBytes(tableName.getBytes(UTF_8)).toString()));
  }

  String getId() {
    return options.get(ID).orElseThrow();
  }

  List<Field> getPartitionFields() {
    return partitionColumns.stream().map(name -> schema.field(schema.indexOf(name))).toList();
  }

  /** Returns the zone in which the names of TIMESTAMP partitions are local times. */
  ZoneId getPartitionZone(JobContext job) {
    return getPartitionFields().stream().anyMatch(field -> field.type().equals(DataType.TIMESTAMP))
        ? options.get("timezone").map(SparkValues::parseZone).orElseGet(job.timeZone())
        : ZoneOffset.UTC;
  }

  /** Returns the fields of a text record by position. One that a partition hides has no name. */
  Schema getRecordFields() {
    Set<Field> partitionFields = Set.copyOf(getPartitionFields());
    List<String> hidden =
        options
            .get(FILE_PARTITION_COLUMNS)
            .orElse("")
            .lines()
            .filter(_ -> options.isSparkDialect() && options.getFormat().equals("csv"))
            .toList();
    return new Schema(
        schema.fields().stream()
            .filter(field -> !partitionFields.contains(field) || hidden.contains(field.name()))
            .map(field -> partitionFields.contains(field) ? new Field("", field.type()) : field)
            .toList());
  }

  /** Returns the columns that the files have. */
  Schema getDataColumns() {
    Set<Field> partitionFields = Set.copyOf(getPartitionFields());
    return new Schema(
        schema.fields().stream().filter(field -> !partitionFields.contains(field)).toList());
  }

  boolean hasFixedColumns() {
    return options.has(DECLARED_COLUMNS) || !options.getFlag("mergeschema", true);
  }
}
