package io.willow.connector.hive;

import static java.util.Objects.requireNonNull;

import io.trino.hive.thrift.metastore.Partition;
import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.connector.directory.RegisteredFiles;
import io.willow.filesystem.ConcurrentIo;
import io.willow.format.HivePartitions;
import io.willow.plan.file.WrittenFile;
import io.willow.spi.CommitLog;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.JobContext;
import io.willow.spi.TableChange;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import io.willow.spi.WriteMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans one job's change of a table's files and partitions.
 *
 * @param spec has the spelling of the partition columns in new directories
 */
record HiveWriter(
    Metastore metastore,
    TableLayout layout,
    TableSpec spec,
    RegisteredFiles files,
    JobContext job) {
  private TablePartitions getPartitions() {
    return new TablePartitions(metastore, layout.table());
  }

  Transaction beginInsert(WriteMode mode, Map<String, String> constants) {
    layout.checkWritable();
    if (!layout.hasRegisteredPartitions()) {
      return createCommit(files.beginInsert(spec, mode), (_, _) -> PartitionChanges.NONE);
    }
    Function<Map<String, String>, String> formatter = files.createPathFormatter(spec);
    Set<String> staticPaths =
        constants.size() == spec.partitionFields().size()
            ? Set.of(formatter.apply(constants))
            : Set.of();
    for (String path : staticPaths) {
      for (Partition partition :
          getPartitions().findPartitions(List.of(getPartitions().toName(path))).toList()) {
        checkFormat(partition);
        if (!hasLocation(partition, path)) {
          return beginRelocatedInsert(partition, mode);
        }
      }
    }
    Map<String, Boolean> registrations = new HashMap<>();
    return createCommit(
        files.beginInsert(
            spec, mode, path -> registrations.computeIfAbsent(path, this::isRegistered)),
        (written, partitions) -> {
          Set<String> paths = new TreeSet<>(staticPaths);
          written.stream()
              .map(WrittenFile::partitionValues)
              .distinct()
              .map(formatter)
              .forEach(paths::add);
          Map<String, String> added = prepareWrittenPartitions(paths, partitions);
          Set<String> dropped = new TreeSet<>();
          if (mode instanceof WriteMode.Overwrite overwrite && staticPaths.isEmpty()) {
            dropped.addAll(listMatchingNames(overwrite));
          } else if (!(mode instanceof WriteMode.Append)) {
            dropped.addAll(listEqualNames(paths));
          } else if (!layout.isDataSource()) {
            added.forEach(this::checkHasNoFormerFiles);
          }
          paths.forEach(path -> dropped.remove(getPartitions().toName(path)));
          return new PartitionChanges(added, List.copyOf(dropped));
        });
  }

  private boolean isRegistered(String path) {
    return getPartitions()
        .findPartitions(List.of(getPartitions().toName(path)))
        .findAny()
        .isPresent();
  }

  /**
   * Returns the partitions with the values of {@code paths} in any spelling, such as {@code
   * hour=05} for {@code hour=5}. An overwrite replaces their rows.
   */
  private List<String> listEqualNames(Set<String> paths) {
    if (layout.columns().getPartitionFields().stream()
        .allMatch(column -> column.type().equals(DataType.VARCHAR))) {
      return List.of();
    }
    return listNames(
        spec.partitionFields().stream()
            .map(field -> HivePartitions.toKey(field.column()))
            .collect(Collectors.toSet()),
        paths.stream().map(files.createValueParser(spec)).collect(Collectors.toSet())::contains);
  }

  /**
   * Registering the partition would restore the rows of a dropped one. In a Hive table, Spark
   * deletes those files instead.
   */
  private void checkHasNoFormerFiles(String name, String uri) {
    if (files.findFile(metastore.toStoreLocation(uri)).orElse(null) instanceof String file
        && !file.contains(job.id())) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "Partition %s of table %s is not registered, but its directory has %s. Use INSERT OVERWRITE to replace those files, or ADD PARTITION first to keep their rows"
              .formatted(name, layout.getKey(), file));
    }
  }

  /** Writes a partition with a location of its own like a table without partitions. */
  private Transaction beginRelocatedInsert(Partition partition, WriteMode mode) {
    TableSpec directory =
        new TableSpec(
            new Schema(layout.columns().getDataColumns()),
            List.of(),
            spec.format(),
            metastore.toStoreLocation(partition.getSd().getLocation()),
            spec.properties(),
            false);
    String name = getPartitions().formatName(partition.getValues());
    return createCommit(
        files.beginInsert(
            directory,
            mode instanceof WriteMode.Overwrite ? new WriteMode.Overwrite(Map.of()) : mode),
        (_, partitions) -> {
          List<Partition> current = getPartitions().findPartitions(List.of(name)).toList();
          if (current.isEmpty()
              || !current
                  .getFirst()
                  .getSd()
                  .getLocation()
                  .equals(partition.getSd().getLocation())) {
            throw new WillowException(
                ErrorCode.FILE_CHANGED,
                "Partition %s of table %s was dropped or moved while the job was running"
                    .formatted(name, layout.getKey()));
          }
          partitions.addAll(current);
          return PartitionChanges.NONE;
        });
  }

  /**
   * Checks the existing partitions among {@code paths}, and adds them to {@code changed}. Returns
   * the locations of the others by name.
   */
  private Map<String, String> prepareWrittenPartitions(Set<String> paths, List<Partition> changed) {
    Map<String, String> pathsByName = new TreeMap<>();
    paths.forEach(path -> pathsByName.put(getPartitions().toName(path), path));
    List<Partition> existing =
        getPartitions().findPartitions(List.copyOf(pathsByName.keySet())).toList();
    for (Partition partition : existing) {
      checkFormat(partition);
      if (!hasLocation(
          partition,
          requireNonNull(pathsByName.remove(getPartitions().formatName(partition.getValues()))))) {
        throw createPartitionError(
            partition,
            "has its own location "
                + partition.getSd().getLocation()
                + ". Write it with an INSERT that gives every partition column a constant");
      }
    }
    changed.addAll(existing);
    pathsByName.replaceAll((_, path) -> layout.uri() + "/" + path);
    return pathsByName;
  }

  private boolean hasLocation(Partition partition, String path) {
    return metastore.isSameLocation(partition.getSd().getLocation(), layout.uri() + "/" + path);
  }

  private void checkFormat(Partition partition) {
    if (!layout.readFormat(partition).equals(layout.format())) {
      throw createPartitionError(
          partition,
          "has another format or other delimiters than the table. Drop the partition first");
    }
  }

  private WillowException createPartitionError(Partition partition, String problem) {
    return new WillowException(
        ErrorCode.UNSUPPORTED,
        "Partition %s of table %s %s"
            .formatted(
                getPartitions().formatName(partition.getValues()), layout.getKey(), problem));
  }

  private List<String> listMatchingNames(WriteMode.Overwrite overwrite) {
    return listNames(
        overwrite.partitionValues().keySet(),
        values -> values.entrySet().containsAll(overwrite.partitionValues().entrySet()));
  }

  /**
   * Returns the partitions that {@code filter} selects for a deletion. Other engines select by
   * spelling, so a constant for one of {@code equalityKeys} is ambiguous if it matches two.
   */
  private List<String> listNames(Set<String> equalityKeys, Predicate<Map<String, String>> filter) {
    Function<String, Map<String, String>> parser = files.createValueParser(spec);
    List<String> names =
        getPartitions().listNames().stream()
            .filter(name -> filter.test(parser.apply(name)))
            .toList();
    for (int index = 0; index < spec.partitionFields().size(); index++) {
      String key = HivePartitions.toKey(spec.partitionFields().get(index).column());
      if (equalityKeys.contains(key)) {
        checkOneSpelling(names, index, name -> parser.apply(name).get(key));
      }
    }
    return names;
  }

  /** Compares only the partitions that are in one directory at {@code level}. */
  private void checkOneSpelling(
      List<String> names, int level, Function<String, @Nullable String> valueReader) {
    Map<String, String> pathsByValue = new HashMap<>();
    for (String name : names) {
      List<String> segments = List.of(name.split("/"));
      String path = String.join("/", segments.subList(0, level + 1));
      if (valueReader.apply(name) instanceof String value
          && pathsByValue.putIfAbsent(segments.subList(0, level) + value, path)
              instanceof String other
          && !other.equals(path)) {
        throw new WillowException(
            ErrorCode.INVALID_QUERY,
            "Table %s has the partitions %s and %s with the same value, so the statement could delete either. To drop both, give DROP PARTITION a range with <= and >="
                .formatted(layout.getKey(), other, path));
      }
    }
  }

  /** As in Spark, the partitions stay, and so do the files of unregistered directories. */
  Transaction beginTruncation(WriteMode.Overwrite truncation) {
    if (!FileOwnership.ownsFiles(metastore, layout.table())) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Cannot truncate table " + layout.getKey() + ", which is external");
    }
    if (!layout.hasRegisteredPartitions()) {
      return createCommit(files.beginInsert(spec, truncation), (_, _) -> PartitionChanges.NONE);
    }
    List<String> names = listMatchingNames(truncation);
    List<String> paths = new ArrayList<>();
    for (Partition partition : getPartitions().findPartitions(names).toList()) {
      if (!(findOwnPath(partition) instanceof String path)) {
        throw createPartitionError(partition, "has its own location, so it cannot be truncated");
      }
      paths.add(path);
    }
    return createCommit(
        files.beginDeletion(spec, paths),
        (_, partitions) -> {
          getPartitions().findPartitions(names).forEach(partitions::add);
          return PartitionChanges.NONE;
        });
  }

  /**
   * Returns the relative path of a partition that is in its own directory beneath the table's, or
   * null.
   */
  private @Nullable String findOwnPath(Partition partition) {
    List<String> segments =
        List.of(metastore.toStoreLocation(partition.getSd().getLocation()).split("/", -1));
    String path =
        String.join(
            "/",
            segments.subList(
                Math.max(0, segments.size() - partition.getValuesSize()), segments.size()));
    return hasLocation(partition, path)
            && path.matches("[^/=]+=[^/]*(/[^/=]+=[^/]*)*")
            && RegisteredFiles.parsePath(path).equals(partition.getValues())
        ? path
        : null;
  }

  private void checkRegisteredPartitions() {
    if (!layout.hasRegisteredPartitions()) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY, "The metastore keeps no partitions of table " + layout.getKey());
    }
  }

  Transaction beginAddPartitions(TableChange.AddPartitions add) {
    checkRegisteredPartitions();
    if (add.ifExists() == TableChange.ExistingPartition.REPLACE) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "SET LOCATION is not supported for a partition in a Hive Metastore. Use DROP PARTITION and ADD PARTITION");
    }
    Function<Map<String, String>, String> formatter = files.createPathFormatter(spec);
    Map<String, String> uris = new TreeMap<>();
    add.locations()
        .forEach(
            (values, given) -> {
              String path = formatter.apply(values);
              String location = given.isEmpty() ? path : given;
              // As in Spark, a relative location is beneath the table's.
              String uri =
                  Metastore.toUri(
                      location.matches("/.*|\\p{Alpha}[\\w+.-]*:/.*")
                          ? location
                          : layout.uri() + "/" + location);
              metastore.checkAllowed(uri);
              uris.put(getPartitions().toName(path), uri);
            });
    PendingRequests.checkPartitions(layout.table(), uris.keySet());
    if (add.ifExists() == TableChange.ExistingPartition.FAIL) {
      // An earlier driver of this job may have added some.
      getPartitions()
          .findPartitions(uris.keySet())
          .filter(
              partition -> !job.id().equals(partition.getParameters().get(Metastore.JOB_PARAMETER)))
          .findFirst()
          .ifPresent(
              partition -> {
                throw new WillowException(
                    ErrorCode.INVALID_QUERY,
                    "Partition %s of table %s already exists"
                        .formatted(
                            getPartitions().formatName(partition.getValues()), layout.getKey()));
              });
    }
    return beginAdditions(uris, add.ifExists() == TableChange.ExistingPartition.FAIL);
  }

  Transaction beginRecoverPartitions(boolean isSync) {
    checkRegisteredPartitions();
    Map<String, String> uris = new TreeMap<>();
    files
        .discoverPartitions(spec)
        .forEach(path -> uris.put(getPartitions().toName(path), layout.uri() + "/" + path));
    List<String> names = getPartitions().listNames();
    if (isSync) {
      getPartitions()
          .findPartitions(names.stream().filter(name -> !uris.containsKey(name)).toList())
          .forEach(this::checkHasDirectory);
    }
    names.forEach(uris::remove);
    return beginAdditions(uris, /* mustBeNew= */ false);
  }

  private void checkHasDirectory(Partition partition) {
    String location = metastore.toStoreLocation(partition.getSd().getLocation());
    if (ConcurrentIo.callUnchecked(() -> metastore.store().findEntry(location) == null)) {
      throw createPartitionError(
          partition, "has no directory, and SYNC PARTITIONS does not drop it. Use DROP PARTITION");
    }
  }

  /** Adding is idempotent, so a later driver simply repeats it. */
  private Transaction beginAdditions(Map<String, String> uris, boolean mustBeNew) {
    PendingRequests.checkLocations(metastore, layout.table(), uris);
    getPartitions().checkValues(uris.keySet());
    return new EntryCommit(
        metastore,
        layout.getKey(),
        EntryCommit.Operation.REPEATABLE,
        Map.of(),
        updates -> {
          getPartitions().addPartitions(uris, job, updates);
          if (mustBeNew) {
            var _ = getPartitions().verifyLocations(uris);
          }
        });
  }

  /** Deletes only the files that a managed table has in the partitions' default directories. */
  Transaction beginDropPartitions(TableChange.DropPartitions drop) {
    checkRegisteredPartitions();
    List<String> names =
        listNames(
            drop.equalityKeys(),
            values -> values.size() == spec.partitionFields().size() && drop.filter().test(values));
    List<String> paths =
        FileOwnership.ownsFiles(metastore, layout.table())
            ? getPartitions()
                .findPartitions(names)
                .flatMap(partition -> Stream.ofNullable(findOwnPath(partition)))
                .toList()
            : List.of();
    return createCommit(
        paths.isEmpty() ? null : files.beginDeletion(spec, paths),
        (_, _) -> new PartitionChanges(Map.of(), names));
  }

  /** Runs just before the commit of the files, and may still refuse it. */
  @FunctionalInterface
  private interface PartitionPlanner {
    /** Adds the registered partitions whose files change to {@code changed}. */
    PartitionChanges planChanges(List<WrittenFile> written, List<Partition> changed);
  }

  private Transaction createCommit(@Nullable ExternalTransaction write, PartitionPlanner planner) {
    return new FileCommit(
        metastore,
        job,
        write,
        (written, log) -> {
          Table current = metastore.findTable(layout.getKey());
          if (current == null
              || !Metastore.getIdentity(current).equals(Metastore.getIdentity(layout.table()))
              || !hasSameFiles(TableLayout.readLayout(current))) {
            throw new WillowException(
                ErrorCode.FILE_CHANGED,
                "Table "
                    + layout.getKey()
                    + " was dropped, or its location, format or columns changed, while the job was running");
          }
          List<Partition> changed = new ArrayList<>();
          PartitionChanges changes = planner.planChanges(written, changed);
          Set<String> names = new HashSet<>(changes.added().keySet());
          names.addAll(changes.dropped());
          changed.forEach(
              partition -> names.add(getPartitions().formatName(partition.getValues())));
          PendingRequests.checkPartitions(current, names);
          PendingRequests.checkLocations(metastore, current, changes.added());
          getPartitions().checkValues(changes.added().keySet());
          removeStatistics(current, changed, log);
          return new FileCommit.Plan(
              layout.getKey().toString(),
              Metastore.getIdentity(current),
              null,
              changes,
              !written.isEmpty(),
              write == null || !written.isEmpty() || layout.isDataSource()
                  ? null
                  : changed.stream()
                      .filter(
                          partition ->
                              !changes
                                  .dropped()
                                  .contains(getPartitions().formatName(partition.getValues())))
                      .map(partition -> metastore.toStoreLocation(partition.getSd().getLocation()))
                      .toList());
        });
  }

  private void removeStatistics(Table current, List<Partition> partitions, CommitLog log) {
    Table changed = current.deepCopy();
    if (TableStatistics.removeStatistics(changed.getParameters())) {
      String mark = job.id() + " statistics " + UUID.randomUUID();
      runAttempt(Map.of(), updates -> updates.alterTable(current, changed, mark), log);
    }
    List<Partition> analyzed =
        partitions.stream()
            .filter(partition -> TableStatistics.hasTrustedStatistics(partition.getParameters()))
            .toList();
    for (List<Partition> batch : Metastore.splitBatches(analyzed)) {
      String locations =
          batch.stream()
              .map(
                  partition ->
                      PendingRequests.formatLocation(
                          getPartitions().formatName(partition.getValues()),
                          partition.getSd().getLocation()))
              .collect(Collectors.joining("\n"));
      runAttempt(
          Map.of(EntryCommit.LOCATIONS, locations),
          updates -> getPartitions().removeStatistics(batch, updates),
          log);
    }
  }

  /** A request before the commit needs an attempt of its own, since it may stay unanswered. */
  private void runAttempt(
      Map<String, String> details, Consumer<MetastoreUpdates> update, CommitLog log) {
    new EntryCommit(metastore, layout.getKey(), EntryCommit.Operation.REPEATABLE, details, update)
        .commit(List.of(), log);
    log.clearAttempt();
  }

  /** Added columns are NULL in the new files. */
  private boolean hasSameFiles(TableLayout current) {
    List<Field> columns = current.columns().getDataColumns();
    List<Field> planned = layout.columns().getDataColumns();
    return current.uri().equals(layout.uri())
        && current.format().equals(layout.format())
        && columns.subList(0, Math.min(columns.size(), planned.size())).equals(planned)
        && current.columns().getPartitionFields().equals(layout.columns().getPartitionFields());
  }
}
