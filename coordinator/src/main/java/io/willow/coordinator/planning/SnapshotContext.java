package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.coordinator.driver.JobPreparer;
import io.willow.coordinator.driver.SplitList;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import io.willow.filesystem.ExternalStorage;
import io.willow.format.StatisticsPruner;
import io.willow.format.table.FileCatalog;
import io.willow.format.table.TableFile;
import io.willow.format.table.TableListing;
import io.willow.plan.ColumnProfile;
import io.willow.plan.DataFile;
import io.willow.plan.Expression;
import io.willow.plan.FileFormat;
import io.willow.plan.PlanNode;
import io.willow.plan.ScanSplit;
import io.willow.sql.CatalogEntry;
import io.willow.sql.PlanningContext;
import io.willow.sql.parser.TableScope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One job's view of its tables. Each attached table is listed once, on first use. */
final class SnapshotContext implements PlanningContext {
  /**
   * The options of an attached table whose columns come from CREATE TABLE and not from its files.
   */
  static final Map<String, String> DECLARED_SCHEMA = Map.of("schema", "declared");

  private static final long MIN_SPLIT_BYTES = 2L << 20;

  /** Splits grow with the table so that their number stays near this. */
  private static final int MAX_SPLIT_COUNT = 16_384;

  private final JobPreparer.Request request;
  private final ExternalStorage storage;
  private final FileCatalog files;
  private final long sizeFactor;
  private final Map<String, TableListing> listings = new HashMap<>();
  private final Map<ScanKey, SplitList> splitsByScan = new HashMap<>();

  private record ScanKey(String table, List<Field> columns, List<Expression> filters) {}

  SnapshotContext(
      JobPreparer.Request request, ExternalStorage storage, FileCatalog files, long sizeFactor) {
    this.request = request;
    this.storage = storage;
    this.files = files;
    this.sizeFactor = sizeFactor;
  }

  long getSizeFactor() {
    return sizeFactor;
  }

  /** Makes the files at {@code path} available to this job as the table {@code name}. */
  TableListing attachFiles(String name, String path, Map<String, String> options) {
    try {
      TableListing listing = files.describe(storage, path, options);
      listings.put(name, listing);
      return listing;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Optional<CatalogEntry> findEntry(String name) {
    TableVersion table = request.tables().get(name);
    if (table == null && !listings.containsKey(name)) {
      TableScope.findPath(name).ifPresent(path -> attachFiles(name, path, Map.of()));
    }
    if (table != null && !listings.containsKey(name)) {
      switch (table.definition()) {
        case TableDefinition.View view -> {
          return Optional.of(new CatalogEntry.View(view.sql()));
        }
        case TableDefinition.Attached attached when attached.options().equals(DECLARED_SCHEMA) ->
            listings.put(
                name, attachFiles(name, attached.path(), Map.of()).withSchema(attached.schema()));
        case TableDefinition.Attached attached ->
            attachFiles(name, attached.path(), attached.options());
        case TableDefinition.Stored stored ->
            listings.put(
                name,
                new TableListing(
                    stored.schema(),
                    stored.partitionColumns(),
                    table.blocks().stream().map(SnapshotContext::toTableFile).toList(),
                    List.of()));
      }
    }
    return Optional.ofNullable(listings.get(name))
        .map(
            listing ->
                new CatalogEntry.Table(
                    listing.schema(),
                    listing.partitionColumns(),
                    countRows(listing) * sizeFactor,
                    sumFileBytes(listing) * sizeFactor,
                    listing.files().stream()
                        .allMatch(file -> file.format().equals(FileFormat.PARQUET))));
  }

  private static TableFile toTableFile(TableVersion.Block block) {
    return new TableFile(
        new DataFile(block.id().toLocation(), block.sizeBytes(), ""),
        FileFormat.PARQUET,
        block.partitionValues(),
        block.rowCount());
  }

  private static long countRows(TableListing listing) {
    return listing.files().stream().mapToLong(TableFile::rowCount).sum();
  }

  private static long sumFileBytes(TableListing listing) {
    return listing.files().stream().mapToLong(file -> file.file().length()).sum();
  }

  @Override
  public Map<String, String> getParameters() {
    return request.run().parameters();
  }

  @Override
  public Instant getStartTime() {
    return Instant.ofEpochMilli(request.job().startedAtMillis());
  }

  @Override
  public double estimateScannedFraction(PlanNode.Scan scan) {
    long scannedRows = planSplits(scan).getRowCount();
    return (double) scannedRows / Math.max(1, countRows(getListing(scan)));
  }

  @Override
  public ColumnProfile getColumnProfile(String table, Field column) {
    return files.profileColumn(requireNonNull(listings.get(table)).files(), column);
  }

  /** The splits do not depend on the cluster's size, so every driver of the job gets the same. */
  SplitList planSplits(PlanNode.Scan scan) {
    return splitsByScan.computeIfAbsent(
        new ScanKey(scan.table(), scan.columns(), scan.filters()),
        _ -> SplitList.collect(computeSplits(scan).iterator()));
  }

  private List<ScanSplit> computeSplits(PlanNode.Scan scan) {
    TableListing listing = getListing(scan);
    return files.planSplits(
        PartitionPruner.listMatchingFiles(listing, scan),
        new Schema(scan.columns()),
        statistics -> StatisticsPruner.mayMatch(scan.filters(), statistics),
        Math.max(MIN_SPLIT_BYTES, sumFileBytes(listing) / MAX_SPLIT_COUNT));
  }

  private TableListing getListing(PlanNode.Scan scan) {
    return requireNonNull(listings.get(scan.table()));
  }
}
