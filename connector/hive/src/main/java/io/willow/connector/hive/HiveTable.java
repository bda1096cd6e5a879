package io.willow.connector.hive;

import static java.util.Objects.requireNonNull;

import io.trino.hive.thrift.metastore.Partition;
import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.connector.directory.RegisteredFiles;
import io.willow.format.HivePartitions;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.file.FieldMapping;
import io.willow.plan.file.ScanSplit;
import io.willow.spi.JobContext;
import io.willow.spi.ScanRequest;
import io.willow.spi.TableCapability;
import io.willow.spi.TableChange;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import io.willow.spi.WriteMode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One job's view of a table of plain files. Only a scan's own partitions are fetched and listed.
 */
final class HiveTable implements TableSnapshot {

  private final Metastore metastore;
  private final TableLayout layout;
  private final RegisteredFiles files;
  private final JobContext job;
  private final TablePartitions partitions;
  private final TableSpec spec;
  private final boolean ownsFiles;
  private final Map<List<Object>, TableSnapshot> loadedGroups = new HashMap<>();
  private final Map<String, List<StoredPartition>> selections = new HashMap<>();
  private @Nullable Sample sample;

  /** Unlike a {@link Partition}, this does not repeat the table's columns. */
  private record StoredPartition(String name, String location, StorageFormat format) {}

  /**
   * The files of some partitions, or of the whole table, and the ratio of the table's size to
   * theirs.
   */
  private record Sample(
      TableSnapshot files, double scale, int partitionCount, List<String> locations) {}

  HiveTable(Metastore metastore, TableLayout layout, RegisteredFiles files, JobContext job) {
    this.metastore = metastore;
    this.layout = layout;
    this.files = files;
    this.job = job;
    partitions = new TablePartitions(metastore, layout.table());
    spec = layout.createSpec(metastore.toStoreLocation(layout.uri()), layout.format());
    ownsFiles = FileOwnership.ownsFiles(metastore, layout.table());
  }

  private Sample getSample() {
    if (sample == null) {
      sample =
          layout.hasRegisteredPartitions()
              ? samplePartitions()
              : new Sample(files.loadDirectory(spec), 1, 0, List.of());
    }
    return sample;
  }

  private Sample samplePartitions() {
    TablePartitions.NameSample sampled = partitions.sampleNames();
    Map<String, String> locations = new TreeMap<>();
    partitions
        .findPartitions(sampled.names())
        .forEach(
            partition -> {
              try {
                StoredPartition stored = convertPartition(partition);
                if (stored.format.equals(layout.format())) {
                  metastore.store().checkAllowed(stored.location);
                  locations.put(stored.name, stored.location);
                }
              } catch (WillowException | IOException _) {
                // A partition fails only the queries that read it.
              }
            });
    return new Sample(
        files.loadPartitions(spec, locations),
        (double) sampled.partitionCount() / Math.max(1, locations.size()),
        sampled.partitionCount(),
        List.copyOf(locations.values()));
  }

  private StoredPartition convertPartition(Partition partition) {
    StorageFormat format = layout.readFormat(partition);
    if (!layout.isDataSource()
        && !format.name().matches("parquet|orc")
        && partition.getSd().getLocation().matches(".*[*?{].*")) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Hive takes the location %s of a partition of table %s for a pattern, which is not supported"
              .formatted(partition.getSd().getLocation(), layout.getKey()));
    }
    return new StoredPartition(
        partitions.formatName(partition.getValues()),
        metastore.toStoreLocation(partition.getSd().getLocation()),
        format.equals(layout.format()) ? layout.format() : format);
  }

  @Override
  public Metadata getMetadata() {
    Sample current = getSample();
    Metadata sampled = current.files.getMetadata();
    // Statistics may be older than the last write, so they only raise an estimate from few
    // partitions.
    boolean isPartial = current.partitionCount > current.locations.size();
    long rowCount =
        Math.max(
            Math.round(sampled.rowCount() * current.scale),
            isPartial ? TableStatistics.readRowCount(layout.table()) : 0);
    long sizeBytes =
        Math.max(
            Math.round(sampled.sizeBytes() * current.scale),
            isPartial ? Math.max(1, TableStatistics.readSizeBytes(layout.table())) : 0);
    Set<TableCapability> capabilities = EnumSet.noneOf(TableCapability.class);
    if (layout.hasRegisteredPartitions()) {
      capabilities.add(TableCapability.REGISTERED_PARTITIONS);
    }
    if (ownsFiles) {
      capabilities.add(TableCapability.OWNED_DIRECTORY);
    }
    return new Metadata(
        layout.hasAvroSchema() && !layout.isDataSource()
            ? layout.columns().followAvroSchema(sampled.schema())
            : spec.schema(),
        spec.partitionFields(),
        rowCount,
        sizeBytes,
        sampled.isColumnar(),
        layout.listProperties(),
        spec.format(),
        false,
        capabilities);
  }

  @Override
  public ColumnProfile getColumnProfile(Field column) {
    Sample current = getSample();
    if (layout.hasRegisteredPartitions()
        && layout.columns().getPartitionFields().contains(column)) {
      return ColumnProfile.createUnknown(
          Math.pow(Math.max(1, current.partitionCount), 1.0 / spec.partitionFields().size()));
    }
    ColumnProfile profile = current.files.getColumnProfile(column);
    if (current.scale > 1) {
      // A column that is nearly unique in the sample is assumed to be so in the table.
      boolean isUnique = 2 * profile.distinctCount() > current.files.getMetadata().rowCount();
      profile =
          new ColumnProfile(
              profile.distinctCount() * (isUnique ? current.scale : 1),
              profile.nullFraction(),
              profile.min(),
              profile.max(),
              profile.meanBytes());
    }
    return TableStatistics.refineProfile(layout.table(), column, profile);
  }

  @Override
  public Stream<ScanSplit> openSplits(ScanRequest request) {
    Stream<ScanSplit> splits = listSplits(request);
    // A rename moves the files of a managed table, and a missing directory has no files.
    return ownsFiles
        ? Stream.concat(splits, Stream.of(this).mapMulti((_, _) -> checkUnmoved()))
        : splits;
  }

  /** Follows a listing, which is empty or incomplete if the table has lost its name meanwhile. */
  private void checkUnmoved() {
    var _ = metastore.reloadTable(layout.table());
  }

  private Stream<ScanSplit> listSplits(ScanRequest request) {
    if (!layout.hasRegisteredPartitions()) {
      return getSample().files.openSplits(request);
    }
    if (!request.partitionFilter().test(Map.of())) {
      return Stream.empty();
    }
    Map<StorageFormat, Map<String, String>> locationsByFormat = new LinkedHashMap<>();
    for (StoredPartition partition : selectPartitions(request)) {
      locationsByFormat
          .computeIfAbsent(partition.format, _ -> new TreeMap<>())
          .put(partition.name, partition.location);
    }
    return locationsByFormat.entrySet().stream()
        .map(
            group -> {
              TableSnapshot table =
                  loadedGroups.computeIfAbsent(
                      List.of(group.getKey(), group.getValue()),
                      _ ->
                          files.loadPartitions(
                              layout.createSpec(requireNonNull(spec.location()), group.getKey()),
                              group.getValue()));
              if (!table.getMetadata().isColumnar()
                  && !spec.schema().names().containsAll(listNestedNames(request))) {
                throw new WillowException(
                    ErrorCode.UNSUPPORTED,
                    "Partition %s of table %s has the format %s, unlike the table, so a query of struct fields is not supported. Select the whole struct"
                        .formatted(
                            group.getValue().keySet().iterator().next(),
                            layout.getKey(),
                            group.getKey().name()));
              }
              return table.openSplits(request);
            })
        .reduce(Stream::concat)
        .orElseGet(Stream::empty);
  }

  private static List<String> listNestedNames(ScanRequest request) {
    return request.columns().names().stream()
        .filter(name -> name.contains(FieldMapping.PATH_SEPARATOR))
        .toList();
  }

  /** The scans with the same filters on partition columns share one selection. */
  private List<StoredPartition> selectPartitions(ScanRequest request) {
    PartitionFilters filters =
        new PartitionFilters(request.columns(), layout.columns().getPartitionFields());
    String key = layout.getKey() + " " + filters.describeFilters(request.filters());
    return selections.computeIfAbsent(
        key,
        _ -> {
          Function<String, Map<String, String>> parser = files.createValueParser(spec);
          List<StoredPartition> selected =
              partitions
                  .selectPartitions(
                      filters.translateFilters(request.filters()),
                      name -> request.partitionFilter().test(parser.apply(name)))
                  .map(this::convertPartition)
                  .sorted(Comparator.comparing(StoredPartition::name))
                  .toList();
          checkUnmoved();
          Map<String, String> locations = new TreeMap<>();
          selected.forEach(partition -> locations.put(partition.name, partition.location));
          Set<String> pinned = files.pinPartitions(metastore.catalog() + "." + key, locations);
          return selected.stream().filter(partition -> pinned.contains(partition.name)).toList();
        });
  }

  @Override
  public MetadataRows readMetadataTable(String name) {
    if (!name.equals("partitions") || !layout.hasRegisteredPartitions()) {
      return TableSnapshot.super.readMetadataTable(name);
    }
    List<Field> columns = layout.columns().getPartitionFields();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (Map<String, String> values :
        partitions.listNames().stream().map(files.createValueParser(spec)).toList()) {
      List<@Nullable Object> row = new ArrayList<>();
      columns.forEach(
          column ->
              row.add(
                  HivePartitions.parseValue(
                      column,
                      values.getOrDefault(
                          HivePartitions.toKey(column.name()), ScanSplit.NULL_PARTITION_VALUE))));
      rows.add(row);
    }
    return new MetadataRows(new Schema(columns), rows);
  }

  /** New directories of partitions follow the spelling of the existing ones. */
  private HiveWriter createWriter() {
    return new HiveWriter(
        metastore, layout, layout.spellDirectories(spec, getSample().locations), files, job);
  }

  @Override
  public Transaction beginInsert(WriteMode mode, Map<String, String> partitionConstants) {
    return createWriter().beginInsert(mode, partitionConstants);
  }

  /**
   * Returns whether replacing this table by the new entry {@code table} would change only its rows.
   * An external table's directory may have unregistered partitions, so it must have none at all.
   */
  boolean hasDefinition(Table table) {
    TableLayout other = TableLayout.readLayout(table);
    return ownsFiles == FileOwnership.isManaged(table)
        && (ownsFiles || spec.partitionFields().isEmpty())
        && layout.isDataSource() == other.isDataSource()
        && layout.columns().equals(other.columns())
        && metastore.isSameLocation(layout.uri(), other.uri())
        && listDefiningProperties(layout).equals(listDefiningProperties(other));
  }

  private static Map<String, String> listDefiningProperties(TableLayout layout) {
    Map<String, String> properties = layout.listProperties();
    properties
        .keySet()
        .removeAll(
            List.of(
                TableRecord.LOCATION, FileOwnership.PURGE, PendingRequests.LOCATIONS_PARAMETER));
    return properties;
  }

  @Override
  public Transaction beginWrite(WriteMode mode) {
    return mode instanceof WriteMode.Overwrite truncation
        ? createWriter().beginTruncation(truncation)
        : beginInsert(mode, Map.of());
  }

  @Override
  public Transaction beginChange(TableChange change) {
    return switch (change) {
      case TableChange.AddPartitions add -> createWriter().beginAddPartitions(add);
      case TableChange.DropPartitions drop -> createWriter().beginDropPartitions(drop);
      case TableChange.RecoverPartitions recover ->
          createWriter().beginRecoverPartitions(recover.isSync());
      default -> new EntryChanges(metastore, job).beginChange(layout, change);
    };
  }
}
