package io.willow.connector.iceberg;

import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.format.table.SplitPlanner;
import io.willow.spi.CommitLog;
import io.willow.spi.Connector;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.JobContext;
import io.willow.spi.RecordSwap;
import io.willow.spi.TableCapability;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.exceptions.ValidationException;
import org.jspecify.annotations.Nullable;

/**
 * Iceberg tables in Willow's own catalog, and in the REST catalogs of the settings {@code
 * catalog.NAME.*}.
 */
public final class IcebergConnector implements Connector {
  public static final String NAME = "iceberg";

  static final Set<TableCapability> CAPABILITIES =
      Set.of(
          TableCapability.HIDDEN_PARTITIONING,
          TableCapability.EMPTY_PARTITION_VALUES,
          TableCapability.NATIVE_COLUMN_RULES,
          TableCapability.DATA_SOURCE_V2);

  private final StoreFileIo io;
  private final SplitPlanner splitPlanner;
  private final Map<String, RestCatalog> catalogs = new TreeMap<>();

  /** {@code catalogSettings} has the settings of each REST catalog, by its name. */
  public IcebergConnector(
      FileStore store,
      SplitPlanner splitPlanner,
      Map<String, Map<String, String>> catalogSettings) {
    io = new StoreFileIo(store);
    this.splitPlanner = splitPlanner;
    catalogSettings.forEach(
        (name, properties) -> catalogs.put(name, new RestCatalog(name, properties, io)));
  }

  /** Returns whether {@code name} is that of an outside catalog, or starts with one. */
  private boolean isExternalName(String name) {
    return findCatalog(name) != null;
  }

  @Override
  public boolean acceptsTable(TableSpec spec) {
    return spec.format().equals(NAME);
  }

  @Override
  public Set<TableCapability> getCapabilities() {
    return CAPABILITIES;
  }

  @Override
  public List<ExternalCatalog> listCatalogs() {
    return catalogs.entrySet().stream()
        .<ExternalCatalog>map(entry -> new IcebergCatalog(entry.getKey(), entry.getValue(), this))
        .toList();
  }

  private @Nullable RestCatalog findCatalog(String name) {
    return name.contains(".") ? catalogs.get(name.substring(0, name.indexOf('.'))) : null;
  }

  private RestTableHandle getRestHandle(String name, JobContext job) {
    RestCatalog catalog = findCatalog(name);
    if (catalog == null) {
      throw new WillowException(
          ErrorCode.TABLE_NOT_FOUND, "The catalog of table " + name + " is not configured");
    }
    return new RestTableHandle(name, job, io, catalog);
  }

  private TableHandle getHandle(String name, @Nullable TableRecord record, JobContext job) {
    return record == null && isExternalName(name)
        ? getRestHandle(name, job)
        : new StoredTableHandle(name, job, io);
  }

  private @Nullable TableMetadata findMetadata(TableHandle handle, @Nullable TableRecord record) {
    if (handle instanceof RestTableHandle rest) {
      return rest.findMetadata();
    }
    return StoredTableHandle.findMetadataLocation(record) instanceof String location
        ? TableMetadataParser.read(io, location)
        : null;
  }

  @Override
  public @Nullable TableSnapshot loadTable(
      String name, @Nullable TableRecord record, JobContext job) {
    TableHandle handle = getHandle(name, record, job);
    TableMetadata metadata = IcebergErrors.call(name, () -> findMetadata(handle, record));
    return metadata == null ? null : new IcebergTable(handle, metadata, splitPlanner);
  }

  /**
   * Loads a table of an outside catalog in the version that {@code pinnedVersions} has for {@code
   * name}. If it has none, loads the current version and adds it.
   */
  public @Nullable TableSnapshot loadPinnedTable(
      String name, Map<String, String> pinnedVersions, JobContext job) {
    RestTableHandle handle = getRestHandle(name, job);
    TableMetadata metadata =
        IcebergErrors.call(
            name,
            () ->
                pinnedVersions.get(name) instanceof String version
                    ? PinnedVersion.decode(version).loadMetadata(handle)
                    : handle.findMetadata());
    if (metadata == null) {
      return null;
    }
    pinnedVersions.putIfAbsent(name, PinnedVersion.of(metadata).encode());
    return new IcebergTable(handle, metadata, splitPlanner);
  }

  /** See {@link FencedOperations#isUncommitted}. */
  public boolean isUncommitted(String name, JobContext job, String directory) {
    return IcebergErrors.call(
        name,
        () ->
            FencedOperations.isUncommitted(
                getRestHandle(name, job).findMetadata(), job, directory));
  }

  /** Returns whether an outside table shows the job's commit. */
  public boolean isCommitted(String name, JobContext job) {
    return IcebergErrors.call(
        name, () -> FencedOperations.isCommitted(getRestHandle(name, job).findMetadata(), job));
  }

  /** If {@code replaced} is an Iceberg table, the new table continues its history. */
  @Override
  public Transaction beginCreate(
      String name,
      TableSpec spec,
      boolean mayReplace,
      @Nullable TableRecord replaced,
      JobContext job) {
    TableHandle handle = getHandle(name, replaced, job);
    return IcebergErrors.call(
        name,
        () -> {
          if (spec.schema().size() == 0) {
            return beginRegistration(handle, spec);
          }
          TableMetadata existing = mayReplace ? findMetadata(handle, replaced) : null;
          return existing == null
              ? beginNewTable(handle, spec)
              : beginReplacement(handle, existing, spec);
        });
  }

  private Transaction beginRegistration(TableHandle handle, TableSpec spec) {
    if (!(handle instanceof StoredTableHandle
        && spec.location() instanceof String location
        && location.endsWith(".metadata.json"))) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "An Iceberg table needs columns, a query or, in Willow's own catalog, the LOCATION of a .metadata.json file");
    }
    return new RecordSwap(
        StoredTableHandle.createRecord(TableMetadataParser.read(io, location), location, location));
  }

  private static Transaction beginNewTable(TableHandle handle, TableSpec spec) {
    Schema schema = ColumnProperties.createSchema(spec);
    PartitionSpec partitioning = IcebergPartitions.createSpec(schema, spec.partitionFields());
    if (handle instanceof RestTableHandle rest) {
      BaseTransaction staged =
          rest.catalog()
              .stageTable(
                  handle.getName(), schema, partitioning, spec.location(), spec.properties());
      return new TableCreation(
              handle,
              spec,
              staged.currentMetadata(),
              log -> new FencedOperations(rest, staged.underlyingOps(), log))
          .toTransaction();
    }
    if (spec.location() == null) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "Iceberg table "
              + handle.getName()
              + " needs a LOCATION, or a name in an outside catalog");
    }
    TableMetadata metadata =
        TableMetadata.newTableMetadata(
            schema,
            partitioning,
            SortOrder.unsorted(),
            handle.getIo().getStore().normalizeLocation(FileStores.toLocation(spec.location())),
            spec.properties());
    return new TableCreation(handle, spec, metadata, handle::openOperations).toTransaction();
  }

  private static Transaction beginReplacement(
      TableHandle handle, TableMetadata existing, TableSpec spec) {
    Schema schema = ColumnProperties.createSchema(spec);
    UnaryOperator<TableMetadata> replace =
        base ->
            base.buildReplacement(
                schema,
                IcebergPartitions.createSpec(schema, spec.partitionFields()),
                SortOrder.unsorted(),
                requireNonNullElse(spec.location(), base.location()),
                spec.properties());
    SnapshotWriter writer =
        new SnapshotWriter(handle, replace.apply(existing), spec.partitionFields());
    return new IcebergTransaction(
        handle,
        writer.getTarget(),
        List.of(),
        handle::openOperations,
        (operations, files) -> {
          TableMetadata base = operations.current();
          ValidationException.check(
              Objects.equals(base.uuid(), existing.uuid()),
              "another table has taken its name while the job was running");
          TableMetadata start = replace.apply(base);
          if (!start.schema().sameSchema(writer.planned().schema())
              || !start.spec().equals(writer.planned().spec())) {
            throw new ValidationException(
                "its columns or partitioning changed while the job was running");
          }
          // The library's own commit would refresh the base without rebuilding the replacement.
          BaseTransaction transaction =
              (BaseTransaction)
                  Transactions.replaceTableTransaction(handle.getName(), operations, start);
          ColumnProperties.declareColumns(transaction, spec);
          writer.appendFiles(transaction, files);
          operations.commit(base, transaction.currentMetadata());
        });
  }

  private record TableCreation(
      TableHandle handle,
      TableSpec spec,
      TableMetadata metadata,
      Function<CommitLog, TableOperations> opener) {
    Transaction toTransaction() {
      SnapshotWriter writer = new SnapshotWriter(handle, metadata, spec.partitionFields());
      return new IcebergTransaction(
          handle,
          writer.getTarget(),
          TableDirectories.listDirectories(metadata),
          opener,
          (operations, files) -> {
            var transaction =
                Transactions.createTableTransaction(handle.getName(), operations, metadata);
            ColumnProperties.declareColumns(transaction, spec);
            if (!files.isEmpty()) {
              writer.appendFiles(transaction, files);
            }
            transaction.commitTransaction();
          });
    }
  }

  /** The table's files stay, since other engines may use them. */
  @Override
  public Transaction beginDrop(String name, JobContext job) {
    return isExternalName(name)
        ? IcebergErrors.call(name, getRestHandle(name, job)::beginDrop)
        : new RecordSwap(null);
  }

  @Override
  public boolean recoverCommit(Map<String, String> intent, JobContext job, CommitLog log) {
    String name = RestTableHandle.getTableName(intent);
    return IcebergErrors.call(name, () -> getRestHandle(name, job).recoverCommit(intent, log));
  }
}
