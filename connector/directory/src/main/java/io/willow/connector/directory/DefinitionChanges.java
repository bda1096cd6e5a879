package io.willow.connector.directory;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.spi.TableChange;
import io.willow.spi.TableChange.ExistingPartition;
import io.willow.spi.TableSpec;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Applies ALTER TABLE to a directory table. No file changes. */
final class DefinitionChanges {
  /** The locations are part of the replicated catalog. */
  private static final int MAX_PARTITION_LOCATIONS = 10_000;

  private static final Pattern RELATIVE_PATH = Pattern.compile("(?!/|\\p{Alpha}[\\w+.-]*:/).+");

  private static final Pattern SERIALIZER_OPTION =
      Pattern.compile(".*\\.delim|serialization\\..*|(separator|quote|escape)char|encoding");

  private DefinitionChanges() {}

  static DirectoryDefinition applyChange(
      FileStore store, DirectoryDefinition table, TableChange change, ZoneId zone) {
    return switch (change) {
      case TableChange.AlterProperties alter ->
          checkSerializer(store, table, changeProperties(table, alter));
      case TableChange.AlterColumns alter ->
          changeProperties(addColumns(table, alter.changes()), alter.properties());
      case TableChange.AddPartitions add -> {
        DroppedPartitions dropped = new DroppedPartitions(addPartitions(store, table, add, zone));
        yield dropped.restorePaths(dropped.selectPaths(add.locations().keySet().stream(), zone));
      }
      case TableChange.RecoverPartitions _ -> new DroppedPartitions(table).restoreAll();
      case TableChange.SetLocation(String location) -> {
        var _ = ConcurrentIo.callUnchecked(() -> store.listDirectory(location));
        if (!table.partitionColumns().isEmpty()) {
          throw new WillowException(
              ErrorCode.UNSUPPORTED,
              "SET LOCATION is not supported for a partitioned directory table, whose partitions Spark would leave where they are. Create the table again");
        }
        yield new DirectoryDefinition(
            store.normalizeLocation(location),
            table.schema(),
            List.of(),
            table.options(),
            table.properties(),
            Map.of());
      }
      default -> throw newUnsupportedError();
    };
  }

  private static DirectoryDefinition changeProperties(
      DirectoryDefinition table, TableChange.AlterProperties change) {
    Map<String, String> properties = new TreeMap<>(table.properties());
    properties.keySet().removeAll(change.removals());
    properties.putAll(change.updates());
    for (String column : table.schema().names()) {
      String key = TableSpec.formatColumnProperty(column, "default");
      String initialKey = TableSpec.formatColumnProperty(column, TableSpec.INITIAL_DEFAULT);
      if (change.updates().containsKey(key) || change.removals().contains(key)) {
        properties.put(initialKey, TableSpec.getInitialDefault(table.properties(), column));
      }
    }
    FileOptions options = table.options();
    if (options.isSparkDialect()) {
      Map<String, String> kept = new HashMap<>(options.values());
      kept.keySet()
          .removeAll(
              FileOptions.parseSparkOptions(table.properties())
                  .without(FileOptions.FORMAT)
                  .values()
                  .keySet());
      options =
          FileOptions.parseSparkOptions(properties).without(FileOptions.FORMAT).withDefaults(kept);
    }
    return new DirectoryDefinition(
        table.location(),
        table.schema(),
        table.partitionColumns(),
        options,
        properties,
        table.partitionLocations());
  }

  /**
   * Hive copies the serializer's properties into each new partition, but Willow has only one set.
   */
  private static DirectoryDefinition checkSerializer(
      FileStore store, DirectoryDefinition table, DirectoryDefinition changed) {
    if (table.partitionColumns().isEmpty()
        || !table.options().getFormat().matches("textfile|opencsv")) {
      return changed;
    }
    for (String key : table.options().values().keySet()) {
      if (SERIALIZER_OPTION.matcher(key).matches()
          && !table.options().get(key).equals(changed.options().get(key))
          && (!table.partitionLocations().isEmpty()
              || DirectoryWalker.listAllFiles(store, table.location()).findAny().isPresent())) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "Changing %s would apply to the existing partitions too, unlike in Spark. Create the table again if all files have the new value"
                .formatted(key));
      }
    }
    return changed;
  }

  private static DirectoryDefinition addPartitions(
      FileStore store, DirectoryDefinition table, TableChange.AddPartitions add, ZoneId zone) {
    Map<String, String> locations = new TreeMap<>(table.partitionLocations());
    DroppedPartitions dropped = new DroppedPartitions(table);
    for (Map.Entry<Map<String, String>, String> partition : add.locations().entrySet()) {
      if (partition.getKey().size() != table.partitionColumns().size()) {
        throw new WillowException(
            ErrorCode.INVALID_QUERY,
            "A partition needs a value for each of %s, but has %s"
                .formatted(table.partitionColumns(), partition.getKey()));
      }
      String path = HivePartitions.formatPath(table.getPartitionFields(), partition.getKey(), zone);
      if (partition.getValue().isEmpty()
          || (add.ifExists() == ExistingPartition.KEEP && locations.containsKey(path))) {
        continue;
      }
      // As in Spark, a relative location is beneath the table's.
      String given = partition.getValue();
      String defaultLocation = store.normalizeLocation(table.location() + "/" + path);
      String location =
          unifySpelling(
              store,
              store.normalizeLocation(
                  RELATIVE_PATH.matcher(given).matches() ? table.location() + "/" + given : given),
              defaultLocation);
      var _ = ConcurrentIo.callUnchecked(() -> store.listDirectory(location));
      String currentLocation = locations.getOrDefault(path, defaultLocation);
      if (add.ifExists() != ExistingPartition.REPLACE
          && dropped.selectPaths(Stream.of(partition.getKey()), zone).isEmpty()
          && !location.equals(currentLocation)
          && (locations.containsKey(path)
              || hasOtherFiles(store, table, defaultLocation, location))) {
        throw new WillowException(
            ErrorCode.INVALID_QUERY,
            "Partition %s already exists in %s. Use PARTITION (...) SET LOCATION to replace it"
                .formatted(path, currentLocation));
      }
      locations.put(path, location);
      locations.remove(path, defaultLocation);
    }
    if (locations.size() > MAX_PARTITION_LOCATIONS) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "At most %,d partitions can be outside their name=value directories"
              .formatted(MAX_PARTITION_LOCATIONS));
    }
    return new DirectoryDefinition(
        table.location(),
        table.schema(),
        table.partitionColumns(),
        table.options(),
        table.properties(),
        locations);
  }

  /** A NameNode's address and its nameservice are two spellings of one remote directory. */
  private static String unifySpelling(FileStore store, String location, String defaultLocation) {
    return FileStores.isRemote(location)
            && store.resolveLocation(location).equals(store.resolveLocation(defaultLocation))
        ? defaultLocation
        : location;
  }

  /**
   * Returns whether the partition in {@code directory} has data, unless {@code newLocation} is a
   * subdirectory with all of it.
   */
  private static boolean hasOtherFiles(
      FileStore store, DirectoryDefinition table, String directory, String newLocation) {
    // A declared partition has only the files directly in its directory.
    boolean isDeclared = table.options().has(DirectoryDefinition.DECLARED_PARTITIONS);
    return DirectoryWalker.listAllFiles(store, directory)
        .filter(file -> !isDeclared || file.location().equals(directory + "/" + file.getName()))
        .anyMatch(
            file ->
                !newLocation.startsWith(directory + "/")
                    || !file.location().startsWith(newLocation + "/"));
  }

  /**
   * New columns precede the partition columns, as in Spark, unless those are fields of a record.
   */
  private static DirectoryDefinition addColumns(
      DirectoryDefinition table, List<TableChange.ColumnChange> changes) {
    List<Field> fields =
        new ArrayList<>(
            table.getRecordFields().size() == table.getDataColumns().size()
                ? table.getDataColumns().fields()
                : table.schema().fields());
    for (TableChange.ColumnChange change : changes) {
      if (change instanceof TableChange.WidenColumn(List<String> path, DataType type)
          && path.size() == 1
          && table.schema().fields().stream()
              .anyMatch(
                  field ->
                      field.name().equalsIgnoreCase(path.getFirst())
                          && field.type().equals(type))) {
        continue; // Hive's CHANGE COLUMN repeats the type.
      }
      if (!(change instanceof TableChange.AddColumn added) || added.path().size() > 1) {
        throw newUnsupportedError();
      }
      String name = added.path().getFirst();
      if (table.schema().indexOf(name) >= 0 || new Schema(fields).indexOf(name) >= 0) {
        throw new WillowException(ErrorCode.INVALID_QUERY, "Column " + name + " already exists");
      }
      fields.add(new Field(name, added.type()));
    }
    fields.addAll(
        table.getPartitionFields().stream().filter(field -> !fields.contains(field)).toList());
    return table.withSchema(new Schema(fields));
  }

  private static WillowException newUnsupportedError() {
    return new WillowException(
        ErrorCode.UNSUPPORTED,
        "A directory table can only change its properties and partitions, and add top-level columns. Other changes need a table USING iceberg");
  }
}
