package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.driver.preparation.JobPreparer;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.node.PlanNode;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.ScanRequest;
import io.willow.spi.SnapshotSelector;
import io.willow.spi.TableChange;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSnapshot.Metadata;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import io.willow.spi.WriteMode;
import io.willow.sql.CatalogEntry;
import io.willow.sql.access.Securable;
import io.willow.sql.session.TableScope;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A checked job's view of a {@link DryRunCatalog}. It plans no splits and begins no transaction.
 */
final class DryRunContext extends SnapshotContext {
  private final DryRunCatalog catalog;
  private final boolean isSecurableUnknown;
  private final Map<String, Metadata> writtenFiles = new HashMap<>();

  /** {@code loader} gives the whole table, for its history. */
  private record MetadataOnlyTable(Metadata metadata, Supplier<TableSnapshot> loader)
      implements TableSnapshot {
    @Override
    public Metadata getMetadata() {
      return metadata;
    }

    @Override
    public Stream<ScanSplit> openSplits(ScanRequest request) {
      return Stream.of();
    }

    @Override
    public ColumnProfile getColumnProfile(Field column) {
      return ColumnProfile.createUnknown((double) metadata.rowCount());
    }

    @Override
    public TableSnapshot getSnapshot(SnapshotSelector selector) {
      return loader.get().getSnapshot(selector);
    }

    @Override
    public MetadataRows readMetadataTable(String name) {
      return loader.get().readMetadataTable(name);
    }

    @Override
    public Transaction beginWrite(WriteMode mode) {
      throw new IllegalStateException("A check must not write");
    }

    @Override
    public Transaction beginChange(TableChange change) {
      throw new IllegalStateException("A check must not change a table");
    }
  }

  DryRunContext(
      JobPreparer.Request request,
      CatalogManager catalogs,
      PlannerSettings settings,
      DryRunCatalog catalog) {
    super(request, catalogs, settings, catalogs.getFileConnector().restoreListings(""));
    this.catalog = catalog;
    isSecurableUnknown = request.isSecurableUnknown();
  }

  boolean isSecurableUnknown() {
    return isSecurableUnknown;
  }

  @Override
  boolean isCreatedByCheck(Securable securable) {
    return catalog.isCreated(securable);
  }

  @Override
  boolean hasRole(String name) {
    return catalog.hasRole(name, super.hasRole(name));
  }

  @Override
  boolean hasEntry(String name) {
    return catalog.isChanged(name) ? catalog.findChangedEntry(name) != null : super.hasEntry(name);
  }

  @Override
  @Nullable TableSnapshot findTable(String name) {
    Metadata metadata;
    if (writtenFiles.containsKey(name)) {
      metadata = writtenFiles.get(name);
    } else if (name.contains("/") || name.indexOf('$') > 0) {
      // The files of a path and the earlier versions of a table are loaded for this job only.
      metadata = super.findTable(name) instanceof TableSnapshot table ? table.getMetadata() : null;
    } else if (catalog.isChanged(name)) {
      metadata =
          catalog.findChangedEntry(name) instanceof DryRunCatalog.Entry entry
              ? entry.metadata()
              : null;
    } else {
      metadata = catalog.loadMetadata(name, () -> super.findTable(name));
    }
    return metadata == null
        ? null
        : new MetadataOnlyTable(metadata, () -> requireNonNull(super.findTable(name)));
  }

  @Override
  public Optional<CatalogEntry> findEntry(String name) {
    return !name.contains("/")
            && name.indexOf('$') <= 0
            && catalog.isChanged(name)
            && catalog.findChangedEntry(name) == null
        ? Optional.empty()
        : super.findEntry(name);
  }

  /** A table that a job of the check defines has no history yet, but later jobs may name one. */
  @Override
  public String findVersion(String name, SnapshotSelector selector) {
    return catalog.isChanged(name) ? name : super.findVersion(name, selector);
  }

  @Override
  String loadFiles(TableSpec files) {
    String path = TableScope.formatPathName(requireNonNull(files.location()));
    if (catalog.findChangedEntry(path) instanceof DryRunCatalog.Entry(_, Metadata written)) {
      String name = path + "$written" + writtenFiles.size();
      writtenFiles.put(
          name,
          new Metadata(
              inferSchema(files, written.schema()),
              written.partitionFields(),
              0,
              0,
              written.isColumnar(),
              Map.of()));
      return name;
    }
    return super.loadFiles(files);
  }

  /** Predicts the columns that a reader of {@code files} finds once {@code written} is there. */
  private static Schema inferSchema(TableSpec files, Schema written) {
    if (files.schema().size() > 0) {
      return files.schema();
    }
    Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    options.putAll(files.properties());
    boolean hasHeader = "true".equalsIgnoreCase(options.get("header"));
    boolean infersTypes = "true".equalsIgnoreCase(options.get("inferSchema"));
    return switch (files.format()) {
      case "text" -> Schema.of(new Field("value", DataType.VARCHAR));
      case "csv" ->
          new Schema(
              IntStream.range(0, written.size())
                  .mapToObj(
                      index ->
                          new Field(
                              hasHeader ? written.field(index).name() : "_c" + index,
                              infersTypes ? written.field(index).type() : DataType.VARCHAR))
                  .toList());
      default -> written;
    };
  }

  /** An external catalog cannot choose a location in a database that only the check has created. */
  @Override
  public TableSpec resolveSpec(String name, TableSpec spec) {
    String database = TableScope.getDatabase(name);
    return catalog.getDatabases().containsKey(database)
            && findCatalog(name) instanceof ExternalCatalog external
            && external.storesDatabases()
            && !external.hasDatabase(database)
        ? spec
        : super.resolveSpec(name, spec);
  }

  @Override
  public double estimateScannedFraction(PlanNode.Scan scan) {
    return 1;
  }
}
