package io.willow.connector.directory;

import io.willow.columnar.Field;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.format.HivePartitions;
import io.willow.format.table.FileCatalog;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.JobContext;
import io.willow.spi.PinnedListings;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.WriteMode;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One job's access to the files of tables that an external catalog defines. Such a catalog lists
 * the partitions, so a directory that it lacks has no rows. Each {@link TableSpec} has a location.
 */
public final class RegisteredFiles {
  private final DirectoryConnector connector;
  private final FileStore store;
  private final FileCatalog catalog;
  private final JobContext job;
  private final DirectorySnapshot snapshot;
  private final List<DirectoryTable> loadedTables = new CopyOnWriteArrayList<>();

  public RegisteredFiles(
      FileStore store, FileCatalog catalog, JobContext job, PinnedListings listings) {
    connector = new DirectoryConnector(store, catalog);
    this.store = store;
    this.catalog = catalog;
    this.job = job;
    snapshot = (DirectorySnapshot) listings;
  }

  private DirectoryDefinition toDefinition(TableSpec spec) {
    return connector
        .toDefinition(spec)
        .withDefaultOptions(Map.of(DirectoryDefinition.DECLARED_COLUMNS, "true"));
  }

  /**
   * Returns all files at the location of {@code spec}, with the partitions that it has directories
   * for.
   */
  public TableSnapshot loadDirectory(TableSpec spec) {
    return loadTable(toDefinition(spec));
  }

  /**
   * {@code locations} has the directory of each partition, by its {@code column=value/...} path.
   */
  public TableSnapshot loadPartitions(TableSpec spec, Map<String, String> locations) {
    DirectoryDefinition table =
        toDefinition(spec)
            .withDefaultOptions(Map.of(DirectoryDefinition.LISTED_PARTITIONS, "true"));
    return loadTable(
        new DirectoryDefinition(
            table.location(),
            table.schema(),
            table.partitionColumns(),
            table.options(),
            table.properties(),
            locations));
  }

  private TableSnapshot loadTable(DirectoryDefinition table) {
    TableDirectory directory =
        ConcurrentIo.callUnchecked(
            () -> new TableDirectory(store, table.location(), table.options(), snapshot));
    DirectoryTable loaded =
        new DirectoryTable(store, catalog, job, table, directory, table.toRecord(0, 0, 0));
    loadedTables.add(loaded);
    return loaded;
  }

  /**
   * Returns those of {@code locations} that the job's first call with {@code key} had, also on an
   * earlier driver. Fails, upon which the job is planned again, if one of those has gone.
   */
  public Set<String> pinPartitions(String key, Map<String, String> locations) {
    Stream<FileEntry> entries =
        locations.entrySet().stream()
            .map(entry -> new FileEntry(entry.getKey(), true, 0, entry.getValue(), 0));
    List<FileEntry> listed = entries.toList();
    return ConcurrentIo.callUnchecked(
            () -> snapshot.getListing("partitions", key).listEntries(key, listed::stream))
        .map(FileEntry::location)
        .collect(Collectors.toSet());
  }

  /**
   * Returns a function from the path of a partition to its values as in a split, without the
   * invalid ones.
   */
  public Function<String, Map<String, String>> createValueParser(TableSpec spec) {
    DirectoryDefinition table = toDefinition(spec);
    List<Field> columns = table.getPartitionFields();
    ZoneId zone = table.getPartitionZone(job);
    return path -> {
      Map<String, String> values = new HashMap<>();
      List<PartitionNames.Segment> segments = PartitionNames.parsePath(path);
      for (int index = 0; index < Math.min(segments.size(), columns.size()); index++) {
        Field column = columns.get(index);
        if (PartitionNames.toSplitValue(column.type(), segments.get(index).text(), zone)
            instanceof String value) {
          values.put(HivePartitions.toKey(column.name()), value);
        }
      }
      return values;
    };
  }

  /** Returns the unescaped text of each level of a partition's path. */
  public static List<String> parsePath(String path) {
    return PartitionNames.parsePath(path).stream().map(PartitionNames.Segment::text).toList();
  }

  /**
   * Returns a function from the values of a partition to the path, without a final slash, of its
   * new files.
   */
  public Function<Map<String, String>, String> createPathFormatter(TableSpec spec) {
    DirectoryDefinition table = toDefinition(spec);
    ZoneId zone = table.getPartitionZone(job);
    return values ->
        HivePartitions.formatPath(table.getPartitionFields(), values, zone).replaceFirst("/$", "");
  }

  /** Returns the relative paths of the partition directories at the location of {@code spec}. */
  public List<String> discoverPartitions(TableSpec spec) {
    DirectoryDefinition table = toDefinition(spec);
    Stream<FileEntry> level = Stream.of(FileEntry.ofDirectory(table.location()));
    for (String column : table.partitionColumns()) {
      level =
          ConcurrentIo.map(level, parent -> store.listDirectory(parent.location()).toList())
              .flatMap(List::stream)
              .filter(
                  entry ->
                      entry.isDirectory()
                          && PartitionNames.parseName(entry.getName())
                              instanceof PartitionNames.Segment segment
                          && segment.column().equalsIgnoreCase(column));
    }
    return level
        .map(entry -> entry.location().substring(table.location().length() + 1))
        .sorted()
        .toList();
  }

  /** Begins a write of a table without registered partitions. */
  public ExternalTransaction beginInsert(TableSpec spec, WriteMode mode) {
    return beginInsert(spec, mode, _ -> true);
  }

  /**
   * {@code isRegistered} tells at the commit whether a relative path is a partition of the table.
   */
  public ExternalTransaction beginInsert(
      TableSpec spec, WriteMode mode, Predicate<String> isRegistered) {
    DirectoryDefinition table = toDefinition(spec);
    if (ConcurrentIo.callUnchecked(() -> ForeignLogs.hasStreamingLog(store, table.location()))) {
      throw ForeignLogs.newStreamingOutputError(table.location());
    }
    return DirectoryWrite.beginInsert(
        store,
        table,
        mode,
        job,
        () -> loadedTables.stream().anyMatch(DirectoryTable::hasSkippedSubdirectory),
        isRegistered);
  }

  /**
   * Begins the deletion of the files in the partition directories at the relative {@code paths}.
   */
  public ExternalTransaction beginDeletion(TableSpec spec, List<String> paths) {
    return DirectoryWrite.beginDeletion(store, toDefinition(spec), paths, job);
  }

  /** Returns a file beneath {@code location} that a reader may take for data. */
  public Optional<String> findFile(String location) {
    return DirectoryWalker.listAllFiles(store, store.normalizeLocation(location))
        .map(FileEntry::location)
        .findAny();
  }
}
