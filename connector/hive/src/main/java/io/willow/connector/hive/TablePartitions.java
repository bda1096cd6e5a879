package io.willow.connector.hive;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.trino.hive.thrift.metastore.AddPartitionsRequest;
import io.trino.hive.thrift.metastore.DropPartitionsRequest;
import io.trino.hive.thrift.metastore.MetaException;
import io.trino.hive.thrift.metastore.Partition;
import io.trino.hive.thrift.metastore.RequestPartsSpec;
import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.connector.directory.RegisteredFiles;
import io.willow.format.HivePartitions;
import io.willow.spi.ExternalEntry.RelocatedPartition;
import io.willow.spi.JobContext;
import io.willow.spi.RowScope;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The requests for the partitions of one table. A partition's name is its {@code column=value/...}
 * path as the metastore spells it, whatever its location.
 */
record TablePartitions(Metastore metastore, Table table) {
  private static final Logger LOG = LoggerFactory.getLogger(TablePartitions.class);

  /** Bounds one reply, in which each partition repeats the table's columns. */
  private static final short MAX_FILTERED_COUNT = 1000;

  /** That of the column {@code PART_NAME} in the metastore's {@code package.jdo}. */
  private static final int MAX_NAME_LENGTH = 767;

  private static final int SAMPLED_COUNT = 8;
  private static final int CONCURRENT_BATCH_COUNT = 4;

  /** Only estimates depend on these, and listing all names is most of a job's planning time. */
  private static final Cache<String, NameSample> LARGE_TABLE_SAMPLES =
      Caffeine.newBuilder().maximumSize(10_000).expireAfterWrite(Duration.ofMinutes(10)).build();

  record NameSample(List<String> names, int partitionCount) {}

  private TableKey getKey() {
    return TableKey.fromTable(table);
  }

  String formatName(List<String> values) {
    return IntStream.range(0, values.size())
        .mapToObj(
            index ->
                HivePartitions.escape(table.getPartitionKeys().get(index).getName())
                    + "="
                    + HivePartitions.escape(values.get(index)))
        .collect(Collectors.joining("/"));
  }

  /** Returns the name of the partition in the directory at the relative {@code path}. */
  String toName(String path) {
    return formatName(RegisteredFiles.parsePath(path));
  }

  List<String> listNames() {
    return metastore
        .client()
        .runQuery(
            getKey(),
            thrift ->
                thrift.getPartitionNames(table.getDbName(), table.getTableName(), (short) -1));
  }

  /**
   * Returns evenly spaced names, the last one among them. The result of a large table may be some
   * minutes old.
   */
  NameSample sampleNames() {
    String key = metastore.catalog() + "." + getKey() + " " + Metastore.getIdentity(table);
    if (LARGE_TABLE_SAMPLES.getIfPresent(key) instanceof NameSample cached) {
      return cached;
    }
    List<String> names = listNames();
    int count = Math.min(names.size(), SAMPLED_COUNT);
    NameSample sample =
        new NameSample(
            IntStream.range(0, count)
                .mapToObj(
                    index ->
                        names.get((int) (names.size() - 1 - (long) index * names.size() / count)))
                .toList(),
            names.size());
    if (names.size() > MAX_FILTERED_COUNT) {
      LARGE_TABLE_SAMPLES.put(key, sample);
    }
    return sample;
  }

  /**
   * Returns the partitions in {@code scopes} that are not in their default directories beneath
   * {@code tableLocation}, ordered by name.
   */
  List<RelocatedPartition> listRelocatedPartitions(String tableLocation, Set<RowScope> scopes) {
    List<String> names =
        listNames().stream()
            .filter(name -> scopes.stream().anyMatch(parseScope(name)::mayOverlap))
            .sorted()
            .toList();
    return Metastore.splitBatches(names).stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_BATCH_COUNT, batch -> findRelocatedPartitions(tableLocation, batch)))
        .flatMap(List::stream)
        .toList();
  }

  private List<RelocatedPartition> findRelocatedPartitions(
      String tableLocation, List<String> names) {
    Map<String, RelocatedPartition> relocated = new TreeMap<>();
    for (Partition partition : findPartitions(names).toList()) {
      String name = formatName(partition.getValues());
      String location = metastore.toStoreLocation(partition.getSd().getLocation());
      if (!location.equalsIgnoreCase(tableLocation + "/" + name)) {
        relocated.put(name, new RelocatedPartition(parseScope(name), location));
      }
    }
    return List.copyOf(relocated.values());
  }

  private static RowScope parseScope(String name) {
    return RowScope.parseDirectoryNames(List.of(name.split("/")));
  }

  /** Omits the names that do not exist. The stream is lazy. */
  Stream<Partition> findPartitions(Collection<String> names) {
    return Metastore.splitBatches(names).stream()
        .flatMap(
            batch ->
                metastore
                    .client()
                    .runQuery(
                        getKey(),
                        thrift ->
                            thrift.getPartitionsByNames(
                                table.getDbName(), table.getTableName(), batch))
                    .stream());
  }

  /**
   * Returns the partitions whose name {@code mayMatch}. The metastore applies {@code filter} first,
   * if it can.
   */
  Stream<Partition> selectPartitions(String filter, Predicate<String> mayMatch) {
    if (!filter.isEmpty() && tryFilter(filter).orElse(null) instanceof List<Partition> partitions) {
      return partitions.stream()
          .filter(partition -> mayMatch.test(formatName(partition.getValues())));
    }
    return findPartitions(listNames().stream().filter(mayMatch).toList());
  }

  private Optional<List<Partition>> tryFilter(String filter) {
    return metastore
        .client()
        .runQuery(
            getKey(),
            thrift -> {
              try {
                return Optional.of(
                        thrift.getPartitionsByFilter(
                            table.getDbName(), table.getTableName(), filter, MAX_FILTERED_COUNT))
                    .filter(partitions -> partitions.size() < MAX_FILTERED_COUNT);
              } catch (MetaException unsupported) {
                // The supported types and column names depend on the metastore's version and
                // database.
                LOG.debug("The metastore cannot apply {} to {}", filter, getKey(), unsupported);
                return Optional.empty();
              }
            });
  }

  /** Adds the missing ones of {@code uris}, which are the locations by name. */
  void addPartitions(Map<String, String> uris, JobContext job, MetastoreUpdates updates) {
    for (List<String> names : Metastore.splitBatches(uris.keySet())) {
      List<Partition> partitions =
          names.stream()
              .map(name -> createPartition(name, requireNonNull(uris.get(name)), job))
              .toList();
      AddPartitionsRequest request =
          new AddPartitionsRequest(
              table.getDbName(), table.getTableName(), partitions, /* ifNotExists= */ true);
      request.setNeedResult(false);
      updates.applyUpdate(
          getKey(),
          thrift -> thrift.addPartitionsReq(request),
          () -> findPartitions(names).count() == names.size());
    }
  }

  /**
   * Returns the partitions of {@code uris} that no job of Willow has registered, and throws unless
   * each has its location. Another engine may have added one just before this job.
   */
  List<Partition> verifyLocations(Map<String, String> uris) {
    Map<String, Partition> registered =
        findPartitions(uris.keySet())
            .collect(
                Collectors.toMap(
                    partition -> formatName(partition.getValues()), partition -> partition));
    uris.forEach(
        (name, uri) -> {
          if (!(registered.get(name) instanceof Partition partition
              && metastore.isSameLocation(partition.getSd().getLocation(), uri))) {
            throw new WillowException(
                ErrorCode.FILE_CHANGED,
                "Partition %s of table %s is not registered with the location %s, because another program has added or dropped it meanwhile"
                    .formatted(name, getKey(), uri));
          }
        });
    return registered.values().stream()
        .filter(partition -> !partition.getParameters().containsKey(Metastore.JOB_PARAMETER))
        .toList();
  }

  /** The metastore would refuse such a partition only after its files are committed. */
  void checkValues(Collection<String> names) {
    List<String> values =
        names.stream()
            .flatMap(name -> RegisteredFiles.parsePath(name).stream())
            .distinct()
            .toList();
    names.forEach(this::checkLength);
    if (!values.isEmpty()) {
      var _ =
          metastore
              .client()
              .runQuery(
                  getKey(),
                  thrift ->
                      thrift.partitionNameHasValidCharacters(values, /* throwException= */ true));
    }
  }

  private void checkLength(String name) {
    if (name.codePointCount(0, name.length()) > MAX_NAME_LENGTH) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "Table %s cannot have partition %s, since a metastore limits its name to %d characters"
              .formatted(getKey(), name, MAX_NAME_LENGTH));
    }
  }

  private Partition createPartition(String name, String uri, JobContext job) {
    Partition partition = new Partition();
    partition.setDbName(table.getDbName());
    partition.setTableName(table.getTableName());
    partition.setValues(RegisteredFiles.parsePath(name));
    partition.setSd(table.getSd().deepCopy());
    partition.getSd().setLocation(uri);
    partition.putToParameters(Metastore.JOB_PARAMETER, job.id());
    return partition;
  }

  /** Sends one request, which never deletes files: a delayed copy could meet later ones. */
  void dropPartitions(List<String> names, Runnable beforeSending) {
    DropPartitionsRequest request =
        new DropPartitionsRequest(
            table.getDbName(), table.getTableName(), RequestPartsSpec.names(names));
    request.setDeleteData(false);
    request.setIfExists(true);
    request.setNeedResult(false);
    metastore
        .client()
        .runUpdate(getKey(), beforeSending, thrift -> thrift.dropPartitionsReq(request));
  }

  /** Hive would answer {@code count(*)} from the row counts of {@code analyzed} after a write. */
  void removeStatistics(List<Partition> analyzed, MetastoreUpdates updates) {
    analyzed.forEach(partition -> TableStatistics.removeStatistics(partition.getParameters()));
    updates.applyUpdate(
        getKey(),
        thrift ->
            thrift.alterPartitionsWithEnvironmentContext(
                table.getDbName(), table.getTableName(), analyzed, Metastore.createContext()),
        () -> false);
  }
}
