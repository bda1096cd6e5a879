package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.coordinator.leader.CompactionPolicy;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.Segment;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.format.HivePartitions;
import io.willow.format.TableFile;
import io.willow.format.table.SplitPlanner;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FieldMapping;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.file.TableTarget;
import io.willow.rpc.BlockId;
import io.willow.spi.CompactionRequest;
import io.willow.spi.CompactionSelector;
import io.willow.spi.PartitionField;
import io.willow.spi.ScanRequest;
import io.willow.spi.SnapshotSelector;
import io.willow.spi.TableChange;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import io.willow.spi.WriteMode;
import io.willow.sql.logical.Lists;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table in the workers' replicated store. */
final class ManagedTable implements TableSnapshot {
  private static final int MAX_HISTORY_LENGTH = 100;

  private final TableVersion version;
  private final TableDefinition.Managed definition;
  private final Map<String, TableVersion> jobSnapshot;
  private final SplitPlanner splitPlanner;

  ManagedTable(
      TableVersion version, Map<String, TableVersion> jobSnapshot, SplitPlanner splitPlanner) {
    this.version = version;
    this.jobSnapshot = jobSnapshot;
    this.splitPlanner = splitPlanner;
    definition = (TableDefinition.Managed) version.definition();
  }

  static Transaction beginCreate(TableSpec spec) {
    List<String> partitionColumns = PartitionField.listIdentityColumns(spec.partitionFields());
    if (partitionColumns.size() < spec.partitionFields().size()) {
      throw createPartitioningError();
    }
    return new ManagedTransaction(
        new CatalogChange.Put(
            new TableDefinition.Managed(
                spec.schema(),
                partitionColumns,
                List.of(),
                validateProperties(spec.properties()))));
  }

  private static WillowException createPartitioningError() {
    return new WillowException(
        ErrorCode.UNSUPPORTED,
        "Partition transforms and changes of the partitioning need a table USING iceberg");
  }

  private static Map<String, String> validateProperties(Map<String, String> properties) {
    String length = properties.getOrDefault(TableDefinition.Managed.HISTORY_LENGTH, "0");
    if (!length.matches("\\d{1,3}") || Integer.parseInt(length) > MAX_HISTORY_LENGTH) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "Property %s is '%s', but must be 0 to %d"
              .formatted(TableDefinition.Managed.HISTORY_LENGTH, length, MAX_HISTORY_LENGTH));
    }
    return new TreeMap<>(properties);
  }

  @Override
  public Metadata getMetadata() {
    return new Metadata(
        definition.schema(),
        definition.partitionColumns().stream().map(PartitionField::ofColumn).toList(),
        version.getRowCount(),
        version.getSizeBytes(),
        true,
        definition.properties());
  }

  private static TableFile toTableFile(TableVersion.Block block, FileFormat format) {
    return new TableFile(
        new DataFile(block.id().toLocation(), block.sizeBytes(), ""),
        format,
        block.partitionValues(),
        block.rowCount());
  }

  private FileFormat getFormat(Schema columns) {
    return definition.fields().isEmpty()
        ? FileFormat.PARQUET
        : new FileFormat.MappedParquet(
            FieldMapping.selectColumns(definition.schema(), definition.fields(), columns),
            List.of());
  }

  @Override
  public Stream<ScanSplit> openSplits(ScanRequest request) {
    FileFormat format = getFormat(request.columns());
    return splitPlanner.planSplits(
        version.segments().stream()
            .filter(segment -> request.partitionFilter().test(segment.getPartitionValues()))
            .flatMap(Segment::streamBlocks)
            .map(block -> toTableFile(block, format))
            .filter(file -> request.fileFilter().test(file.file().location())),
        request.columns(),
        request.filters(),
        request.targetSplitBytes());
  }

  /**
   * Returns the rows of the splits of {@code request}. The catalog has those of whole partitions.
   */
  long countScannedRows(ScanRequest request) {
    List<String> keys = Lists.map(definition.partitionColumns(), HivePartitions::toKey);
    if (request.fileFilter().equals(ScanRequest.ALL_FILES)
        && request.columns().fields().stream()
            .allMatch(column -> keys.contains(HivePartitions.toKey(column.name())))) {
      return version.segments().stream()
          .filter(segment -> request.partitionFilter().test(segment.getPartitionValues()))
          .mapToLong(Segment::getRowCount)
          .sum();
    }
    try (Stream<ScanSplit> splits = openSplits(request)) {
      return splits.mapToLong(ScanSplit::estimatedRowCount).sum();
    }
  }

  @Override
  public ColumnProfile getColumnProfile(Field column) {
    return ColumnProfileCache.getProfile(version, column, () -> profileColumn(column));
  }

  private ColumnProfile profileColumn(Field column) {
    FileFormat format = getFormat(Schema.of(column));
    long fileCount = version.totals().fileCount();
    long sampleCount = Math.min(fileCount, SplitPlanner.MAX_PROFILED_FILES);
    List<TableFile> sample = new ArrayList<>();
    long first = 0;
    for (Segment segment : version.segments()) {
      for (long next;
          sample.size() < sampleCount
              && (next = sample.size() * (fileCount - 1) / Math.max(1, sampleCount - 1))
                  < first + segment.getFileCount(); ) {
        sample.add(toTableFile(segment.getBlock((int) (next - first)), format));
      }
      first += segment.getFileCount();
    }
    return splitPlanner.profileColumn(sample, column, version.getRowCount());
  }

  /** Includes the current version. */
  private List<TableVersion> listVersions() {
    return Stream.concat(
            version.history().stream()
                .map(
                    id ->
                        requireNonNull(
                            jobSnapshot.get(TableVersion.formatHistoryKey(version.name(), id)))),
            Stream.of(version))
        .toList();
  }

  private TableVersion getVersion(SnapshotSelector selector) {
    for (TableVersion candidate : listVersions().reversed()) {
      boolean matches =
          switch (selector) {
            case SnapshotSelector.Version id -> id.version().equals(Long.toString(candidate.id()));
            case SnapshotSelector.Timestamp at ->
                candidate.committedAtMillis() <= at.time().toEpochMilli();
          };
      if (matches) {
        return candidate;
      }
    }
    throw new WillowException(
        ErrorCode.INVALID_ARGUMENT,
        "Table %s has no snapshot for %s. Its versions are %s; property %s sets how many earlier ones it keeps"
            .formatted(
                version.name(),
                selector,
                listVersions().stream().map(TableVersion::id).toList(),
                TableDefinition.Managed.HISTORY_LENGTH));
  }

  @Override
  public TableSnapshot getSnapshot(SnapshotSelector selector) {
    return new ManagedTable(getVersion(selector), jobSnapshot, splitPlanner);
  }

  @Override
  public MetadataRows readMetadataTable(String name) {
    if (!name.equals("snapshots")) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, "The only metadata table of a managed table is snapshots");
    }
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (TableVersion entry : listVersions()) {
      rows.add(
          Arrays.asList(
              LocalDateTime.ofInstant(
                  Instant.ofEpochMilli(entry.committedAtMillis()), ZoneOffset.UTC),
              entry.id(),
              entry.getRowCount(),
              entry.totals().fileCount()));
    }
    return new MetadataRows(
        Schema.of(
            new Field("committed_at", DataType.TIMESTAMP),
            new Field("snapshot_id", DataType.BIGINT),
            new Field("total_records", DataType.BIGINT),
            new Field("total_data_files", DataType.BIGINT)),
        rows);
  }

  @Override
  public Set<String> selectFilesToCompact(CompactionRequest request) {
    CompactionSelector selector = new CompactionSelector();
    version.segments().stream()
        .filter(segment -> request.scan().partitionFilter().test(segment.getPartitionValues()))
        .flatMap(Segment::streamBlocks)
        .forEach(
            block ->
                selector.addFile(
                    block.partitionValues(), block.id().toLocation(), block.sizeBytes(), false));
    return selector.getLocations();
  }

  /** Returns the files that {@link CompactionPolicy} merges without being asked. */
  Set<String> selectSmallAppends() {
    return CompactionPolicy.selectSegments(version, Integer.MAX_VALUE).stream()
        .flatMap(Segment::streamBlocks)
        .map(block -> block.id().toLocation())
        .collect(Collectors.toSet());
  }

  @Override
  public Transaction beginWrite(WriteMode mode) {
    return new ManagedTransaction(
        createTarget(),
        switch (mode) {
          case WriteMode.Append _ -> new CatalogChange.Append();
          case WriteMode.Overwrite overwrite ->
              new CatalogChange.Overwrite(overwrite.partitionValues());
          case WriteMode.OverwriteWrittenPartitions _ ->
              new CatalogChange.OverwriteWrittenPartitions();
          case WriteMode.ReplaceFiles replace ->
              new CatalogChange.ReplaceFiles(findOrdinals(replace.locations()));
        });
  }

  Transaction beginMerge(Set<String> locations) {
    return new ManagedTransaction(
        createTarget(), new CatalogChange.MergeFiles(version.id(), findOrdinals(locations)));
  }

  private TableTarget createTarget() {
    return new TableTarget(
        null,
        false,
        definition.fields(),
        TableTarget.Encoding.PARQUET,
        version.hasEmptyPartitionValue());
  }

  /** If the job has locked the whole table, the positions still hold when it commits. */
  private long[] findOrdinals(Set<String> locations) {
    return version
        .findOrdinals(locations.stream().map(BlockId::parseLocation).collect(Collectors.toSet()))
        .toLongArray();
  }

  private static CatalogChange alterProperties(
      TableDefinition.Managed table, TableChange.AlterProperties alter) {
    Map<String, String> properties = new TreeMap<>(table.properties());
    properties.keySet().removeAll(alter.removals());
    properties.putAll(alter.updates());
    return new CatalogChange.Alter(
        new TableDefinition.Managed(
            table.schema(),
            table.partitionColumns(),
            table.fields(),
            validateProperties(properties)));
  }

  @Override
  public Transaction beginChange(TableChange change) {
    return new ManagedTransaction(
        switch (change) {
          case TableChange.Rename rename -> new CatalogChange.Rename(rename.name());
          case TableChange.AlterColumns alter ->
              alterProperties(
                  new ColumnEvolution(definition, version.id()).applyChanges(alter.changes()),
                  alter.properties());
          case TableChange.AlterProperties alter -> alterProperties(definition, alter);
          case TableChange.AddPartitions _,
              TableChange.DropPartitions _,
              TableChange.RecoverPartitions _ ->
              throw new WillowException(
                  ErrorCode.UNSUPPORTED,
                  "Only a table with a LOCATION can have partitions with one");
          case TableChange.SetLocation _, TableChange.SetReference _, TableChange.DropReference _ ->
              throw new WillowException(
                  ErrorCode.UNSUPPORTED, "A managed table has no location, tags or branches");
          // The coordinators do both by themselves.
          case TableChange.RewriteManifests _, TableChange.RemoveOrphanFiles _ ->
              new CatalogChange.None();
          case TableChange.AlterPartitioning _ -> throw createPartitioningError();
          case TableChange.Restore restore ->
              new CatalogChange.Restore(getVersion(restore.snapshot()).id());
          case TableChange.ExpireSnapshots expire -> expireVersions(expire);
        });
  }

  /**
   * A version counts as a snapshot only if it has changed the files and is no automatic compaction.
   */
  private CatalogChange expireVersions(TableChange.ExpireSnapshots expire) {
    List<TableVersion> versions = listVersions();
    int firstRetained = versions.size() - 1;
    int snapshotCount = 1;
    while (firstRetained > 0 && snapshotCount < expire.retainedCount()) {
      firstRetained--;
      if (!versions.get(firstRetained + 1).isCompaction()
          && !versions
              .get(firstRetained)
              .segments()
              .equals(versions.get(firstRetained + 1).segments())) {
        snapshotCount++;
      }
    }
    List<Long> expired =
        versions.subList(0, firstRetained).stream()
            .filter(entry -> entry.committedAtMillis() < expire.olderThan().toEpochMilli())
            .map(TableVersion::id)
            .toList();
    // The expiry's own version would evict the oldest one from a full history.
    return expired.isEmpty() ? new CatalogChange.None() : new CatalogChange.ExpireVersions(expired);
  }
}
