package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.filesystem.FileStores;
import io.willow.format.TableFile;
import io.willow.format.table.SplitPlanner;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import io.willow.spi.CompactionRequest;
import io.willow.spi.CompactionSelector;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.ScanRequest;
import io.willow.spi.SnapshotSelector;
import io.willow.spi.TableChange;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import io.willow.spi.WriteMode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/** One snapshot of an Iceberg table. */
final class IcebergTable implements TableSnapshot {
  private static final int PROFILED_FILES_PER_MANIFEST = 4;
  private static final int PROFILED_MANIFESTS = 2;

  private final TableHandle handle;
  private final TableMetadata metadata;
  private final IcebergFiles files;
  private final SplitPlanner splitPlanner;
  private @Nullable List<IcebergFiles.Entry> sample;
  private @Nullable List<TableSnapshot> equalityDeletes;

  /** Accepts every row that this job has planned to read, for the detection of conflicts. */
  private Expression readFilter = Expressions.alwaysFalse();

  IcebergTable(TableHandle handle, TableMetadata metadata, SplitPlanner splitPlanner) {
    this(handle, metadata, metadata.currentSnapshot(), metadata.schema(), splitPlanner);
    if (metadata.location().startsWith("/")
        && metadata.metadataFileLocation() instanceof String file
        && FileStores.isRemote(file)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "%s gives the table's location as %s, without a scheme, which would be a local directory; set a location with a scheme"
              .formatted(file, metadata.location()));
    }
  }

  private IcebergTable(
      TableHandle handle,
      TableMetadata metadata,
      @Nullable Snapshot snapshot,
      org.apache.iceberg.Schema schema,
      SplitPlanner splitPlanner) {
    this.handle = handle;
    this.metadata = metadata;
    this.splitPlanner = splitPlanner;
    files =
        new IcebergFiles(
            new BaseTable(
                new StaticTableOperations(metadata, handle.getIo(), null),
                handle.getName(),
                _ -> {}),
            snapshot,
            schema);
  }

  @Override
  public Metadata getMetadata() {
    Map<String, String> properties =
        ColumnProperties.resolveNames(files.schema(), metadata.properties());
    properties
        .keySet()
        .removeIf(
            key ->
                key.startsWith(FencedOperations.MARK_PREFIX)
                    || key.equals(ExternalCatalog.CREATOR_PROPERTY)
                    || TableRecord.FORMER_DIRECTORY_PROPERTY.matcher(key).matches());
    for (Types.NestedField column : files.schema().columns()) {
      if (column.writeDefault() instanceof Object value) {
        properties.putIfAbsent(
            TableSpec.formatColumnProperty(column.name(), "default"),
            IcebergTypes.formatConstant(column.type(), value));
      }
    }
    properties.put("provider", IcebergConnector.NAME);
    properties.put("format-version", Integer.toString(metadata.formatVersion()));
    properties.put(TableRecord.LOCATION, metadata.location());
    properties.put(StoredTableHandle.METADATA_LOCATION, metadata.metadataFileLocation());
    return new Metadata(
            IcebergTypes.toSchema(files.schema().columns()),
            IcebergPartitions.listFields(metadata.spec()),
            files.getTotal(SnapshotSummary.TOTAL_RECORDS_PROP),
            files.getTotal(SnapshotSummary.TOTAL_FILE_SIZE_PROP),
            true,
            properties)
        .withCapabilities(IcebergConnector.CAPABILITIES);
  }

  @Override
  public List<String> listDirectories() {
    return TableDirectories.listDirectories(metadata);
  }

  @Override
  public List<TableSnapshot> listEqualityDeletes() {
    if (equalityDeletes == null) {
      equalityDeletes =
          IcebergErrors.call(handle.getName(), files::listEqualityDeletes).entrySet().stream()
              .<TableSnapshot>map(
                  group ->
                      new EqualityDeleteTable(
                          files,
                          group.getValue(),
                          new Schema(group.getKey().stream().map(this::getKeyColumn).toList()),
                          splitPlanner))
              .toList();
    }
    return equalityDeletes;
  }

  private Field getKeyColumn(int fieldId) {
    Types.NestedField field = files.schema().findField(fieldId);
    if (field == null) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Table %s has equality deletes on the dropped column with id %d. Compact it in another engine"
              .formatted(handle.getName(), fieldId));
    }
    return new Field(files.schema().findColumnName(fieldId), IcebergTypes.toDataType(field.type()));
  }

  @Override
  public Stream<ScanSplit> openSplits(ScanRequest request) {
    Expression filter = IcebergFilters.convertFilters(files.schema(), request);
    if (request.fileFilter().equals(ScanRequest.ALL_FILES)) {
      readFilter = Expressions.or(readFilter, filter);
    }
    FileFormat.MappedParquet format = files.createFormat(request.columns());
    Stream<TableFile> matching =
        IcebergErrors.call(handle.getName(), () -> files.openEntries(filter))
            .map(entry -> files.toTableFile(entry, format, request.columns()))
            .filter(
                file ->
                    request.fileFilter().test(file.file().location())
                        && request.partitionFilter().test(file.partitionValues()));
    return splitPlanner.planSplits(
        matching, request.columns(), request.filters(), request.targetSplitBytes());
  }

  @Override
  public ColumnProfile getColumnProfile(Field column) {
    if (sample == null) {
      List<ManifestFile> manifests = IcebergErrors.call(handle.getName(), files::listDataManifests);
      sample =
          (manifests.size() <= PROFILED_MANIFESTS
                  ? manifests
                  : List.of(manifests.getFirst(), manifests.getLast()))
              .stream()
                  .flatMap(
                      manifest ->
                          files
                              .readManifest(
                                  manifest, Expressions.alwaysTrue(), PROFILED_FILES_PER_MANIFEST)
                              .stream())
                  .toList();
    }
    Schema columns = Schema.of(column);
    FileFormat format = files.createFormat(columns);
    return splitPlanner.profileColumn(
        sample.stream().map(entry -> files.toTableFile(entry.file(), format, columns)).toList(),
        column,
        files.getTotal(SnapshotSummary.TOTAL_RECORDS_PROP));
  }

  @Override
  public TableSnapshot getSnapshot(SnapshotSelector selector) {
    Snapshot snapshot = findSnapshot(selector);
    boolean isBranch =
        selector instanceof SnapshotSelector.Version(String name)
            && metadata.ref(name) instanceof SnapshotRef reference
            && reference.isBranch();
    return new IcebergTable(
        handle,
        metadata,
        snapshot,
        isBranch ? metadata.schema() : SnapshotUtil.schemaFor(files.table(), snapshot.snapshotId()),
        splitPlanner);
  }

  private Snapshot findSnapshot(SnapshotSelector selector) {
    Table table = files.table();
    Snapshot snapshot =
        switch (selector) {
          case SnapshotSelector.Version(String name) when table.refs().containsKey(name) ->
              table.snapshot(name);
          case SnapshotSelector.Version(String id) ->
              metadata.snapshots().stream()
                  .filter(candidate -> Long.toString(candidate.snapshotId()).equals(id))
                  .findFirst()
                  .orElse(null);
          case SnapshotSelector.Timestamp(Instant time) ->
              SnapshotUtil.nullableSnapshotIdAsOfTime(table, time.toEpochMilli()) instanceof Long id
                  ? table.snapshot(id)
                  : null;
        };
    if (snapshot == null) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "Table " + handle.getName() + " has no snapshot for " + selector);
    }
    return snapshot;
  }

  @Override
  public MetadataRows readMetadataTable(String name) {
    return IcebergErrors.call(handle.getName(), () -> MetadataTables.readRows(files.table(), name));
  }

  @Override
  public Set<String> selectFilesToCompact(CompactionRequest request) {
    CompactionSelector selector = new CompactionSelector();
    EarlierSpecSelector candidates = new EarlierSpecSelector(metadata, request.options());
    ScanRequest scan = DayRanges.replaceDateComparisons(request.scan());
    Expression filter = IcebergFilters.convertFilters(files.schema(), scan);
    forEachEntry(
        filter,
        (entry, location) -> {
          candidates.addFile(entry, location);
          if (entry.file().specId() == metadata.defaultSpecId()) {
            selector.addFile(
                List.of(entry.file().partition()),
                location,
                entry.file().fileSizeInBytes(),
                !entry.deletes().isEmpty());
          }
        });
    boolean isFilterExact =
        !request.hasResidualFilter() && IcebergFilters.convertsExactly(files.schema(), scan);
    // Only a move to the current spec is visible in results, so only that is worth a query.
    (candidates.movesFiles() && !isFilterExact ? selectMatchingFiles(filter, request) : candidates)
        .addSelectionTo(selector);
    return selector.getLocations();
  }

  private EarlierSpecSelector selectMatchingFiles(Expression filter, CompactionRequest request) {
    Set<String> locations = request.matchingFiles().get();
    EarlierSpecSelector selector = new EarlierSpecSelector(metadata, request.options());
    forEachEntry(
        filter,
        (entry, location) -> {
          if (locations.contains(location)) {
            selector.addFile(entry, location);
          }
        });
    return selector;
  }

  private void forEachEntry(Expression filter, BiConsumer<IcebergFiles.Entry, String> action) {
    try (Stream<IcebergFiles.Entry> entries =
        IcebergErrors.call(handle.getName(), () -> files.openEntries(filter))) {
      entries.forEach(
          entry -> action.accept(entry, StoreFileIo.toDataFile(entry.file()).location()));
    }
  }

  @Override
  public Transaction beginWrite(WriteMode mode) {
    SnapshotWriter writer =
        new SnapshotWriter(handle, metadata, IcebergPartitions.listFields(metadata.spec()));
    return new IcebergTransaction(
        handle,
        writer.getTarget(),
        List.of(),
        handle::openOperations,
        (operations, written) -> {
          if (!requireNonNull(operations.current()).uuid().equals(metadata.uuid())) {
            throw new ValidationException(
                "it was dropped and created again while the job was running");
          }
          // Every scan is planned by now. A write that scanned only selected files has read
          // anywhere.
          Expression conflictFilter =
              readFilter.op() == Expression.Operation.FALSE ? Expressions.alwaysTrue() : readFilter;
          writer.commitFiles(
              new BaseTable(operations, handle.getName(), _ -> {}),
              mode,
              written,
              files,
              conflictFilter);
        });
  }

  @Override
  public Transaction beginChange(TableChange change) {
    if (change instanceof TableChange.Rename rename) {
      return handle.beginRename(rename.name(), metadata.uuid());
    }
    if (change instanceof TableChange.SetLocation(String location)) {
      try {
        handle.getIo().getStore().checkAllowed(FileStores.toLocation(location));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    TableChange resolved =
        change instanceof TableChange.Restore restore
            ? new TableChange.Restore(
                new SnapshotSelector.Version(
                    Long.toString(findRestoredSnapshot(restore.snapshot()).snapshotId())))
            : change;
    return new MetadataChange(handle, resolved);
  }

  /** As in Spark, a time selects the latest ancestor that is strictly older. */
  private Snapshot findRestoredSnapshot(SnapshotSelector selector) {
    if (!(selector instanceof SnapshotSelector.Timestamp(Instant time))) {
      return findSnapshot(selector);
    }
    for (Snapshot ancestor : SnapshotUtil.currentAncestors(files.table())) {
      if (ancestor.timestampMillis() < time.toEpochMilli()) {
        return ancestor;
      }
    }
    throw new WillowException(
        ErrorCode.INVALID_ARGUMENT,
        "Table " + handle.getName() + " has no snapshot before " + time);
  }
}
