package io.willow.connector.directory;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileStore;
import io.willow.format.FileOptions;
import io.willow.format.table.FileCatalog;
import io.willow.format.text.CsvTableDialect;
import io.willow.plan.file.TableOptions;
import io.willow.spi.CommitLog;
import io.willow.spi.DirectoryMode;
import io.willow.spi.FileConnector;
import io.willow.spi.JobContext;
import io.willow.spi.LinkFinder;
import io.willow.spi.PartitionField;
import io.willow.spi.PinnedListings;
import io.willow.spi.RecordSwap;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import io.willow.spi.WriteMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Directories of Parquet, CSV and JSON files. */
public final class DirectoryConnector implements FileConnector {

  /** A property of an earlier release's entry, whose columns come from CREATE TABLE. */
  private static final String OLD_DECLARED_SCHEMA = "schema";

  private final FileStore store;
  private final FileCatalog catalog;

  public DirectoryConnector(FileStore store, FileCatalog catalog) {
    this.store = store;
    this.catalog = catalog;
  }

  @Override
  public boolean acceptsTable(TableSpec spec) {
    return spec.location() != null && !spec.format().equals("iceberg");
  }

  @Override
  public PinnedListings restoreListings(String text) {
    return DirectorySnapshot.decodeListings(text);
  }

  @Override
  public LinkFinder createLinkFinder() {
    return new PartitionLinks(store);
  }

  @Override
  public TableSnapshot loadFiles(TableSpec spec, JobContext job, PinnedListings listings) {
    DirectorySnapshot snapshot = (DirectorySnapshot) listings;
    DirectoryDefinition given = toDefinition(spec);
    boolean isQuick = given.options().isSparkDialect() && given.options().isSelfDescribing();
    TableInference.Result inferred =
        inferTable(
            given, isQuick ? TableSample.Budget.QUERY : TableSample.Budget.THOROUGH, snapshot);
    if (inferred.directory().getRoots().isEmpty()
        && spec.properties().containsKey(TableOptions.REQUIRES_PATH)
        && !ConcurrentIo.callUnchecked(
            () -> PathGlobs.matchesHiddenEntry(store, given.location()))) {
      throw new WillowException(
          ErrorCode.FILE_NOT_FOUND, "Path " + given.location() + " does not exist");
    }
    return createTable(inferred, job);
  }

  @Override
  public @Nullable String encodeListing(TableSpec spec) {
    DirectoryDefinition table = toDefinition(spec);
    return FileSubset.encodeEntries(
        ConcurrentIo.callUnchecked(
            () -> new TableDirectory(store, table.location(), table.options())));
  }

  private DirectoryTable createTable(TableInference.Result inferred, JobContext job) {
    return new DirectoryTable(
        store, catalog, job, inferred.definition(), inferred.directory(), inferred.record());
  }

  private TableInference.Result inferTable(
      DirectoryDefinition given, TableSample.Budget budget, DirectorySnapshot snapshot) {
    DirectoryDefinition table =
        requireNonNullElse(
            ResolvedOptions.findStatedDefinition(
                given, ResolvedOptions.resolveOptions(given.options(), store)),
            given);
    TableInference.Result result =
        ConcurrentIo.callUnchecked(
            () -> new TableInference(store, catalog, budget, snapshot).inferTable(table));
    FileOptions.checkFormatSettings(given.properties());
    FileOptions options = result.definition().options();
    options.getFileFormat().checkTable(options, result.definition().getDataColumns());
    return result;
  }

  DirectoryDefinition toDefinition(TableSpec spec) {
    List<String> partitionColumns = PartitionField.listIdentityColumns(spec.partitionFields());
    if (partitionColumns.size() < spec.partitionFields().size()) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, "Partition transforms need a table USING iceberg");
    }
    Map<String, String> properties = new TreeMap<>(spec.properties());
    FileOptions options;
    if (spec.format().equals(ATTACHED_FORMAT)) {
      options = FileOptions.parseAttachOptions(properties);
    } else {
      Map<String, String> withFormat = new TreeMap<>(properties);
      withFormat.put(FileOptions.FORMAT, spec.format().isEmpty() ? "parquet" : spec.format());
      options = FileOptions.parseSparkOptions(withFormat);
    }
    if (!partitionColumns.isEmpty()) {
      options = options.withDefaults(Map.of(DirectoryDefinition.DECLARED_PARTITIONS, "true"));
    }
    if (!spec.isHiveTable() && spec.format().matches("parquet|orc|")) {
      options = options.withDefaults(Map.of(DirectoryDefinition.DATA_SOURCE, "true"));
    }
    if (spec.hasQuery()) {
      options = options.withDefaults(Map.of(DirectoryDefinition.DECLARED_COLUMNS, "true"));
    }
    return new DirectoryDefinition(
        store.normalizeLocation(requireNonNull(spec.location())),
        spec.schema(),
        partitionColumns,
        options,
        properties,
        Map.of());
  }

  @Override
  public TableSnapshot loadTable(String name, @Nullable TableRecord record, JobContext job) {
    return loadTable(name, requireNonNull(record), job, new DirectorySnapshot());
  }

  @Override
  public TableSnapshot loadTable(
      String name, TableRecord record, JobContext job, PinnedListings listings) {
    DirectorySnapshot snapshot = (DirectorySnapshot) listings;
    DirectoryDefinition table = DirectoryDefinition.fromRecord(record);
    if (table == null) {
      return loadOldTable(record, job, snapshot);
    }
    TableDirectory directory =
        ConcurrentIo.callUnchecked(
            () -> new TableDirectory(store, table.location(), table.options(), snapshot));
    if (directory.getRoots().isEmpty()
        && !table.options().has(DirectoryDefinition.DECLARED_COLUMNS)) {
      throw new WillowException(
          ErrorCode.FILE_NOT_FOUND, "Path " + table.location() + " does not exist");
    }
    DirectoryDefinition identified = table.withDefaultId(name);
    return ConcurrentIo.callUnchecked(
        () -> {
          if (directory.getVersion() > 0
              && new DefinitionFiles(store, table.location())
                      .findSuccessor(identified.getId(), directory.getVersion())
                  instanceof TableRecord successor) {
            return loadTable(name, successor, job, snapshot);
          }
          TableInference.checkOnlySubdirectory(store, table);
          return new DirectoryTable(store, catalog, job, identified, directory, record);
        });
  }

  /** Such an entry lacks the format and the dialect, so they are inferred again. */
  private TableSnapshot loadOldTable(
      TableRecord record, JobContext job, DirectorySnapshot snapshot) {
    Map<String, String> options = new HashMap<>(record.properties());
    String location = requireNonNull(options.remove(TableRecord.LOCATION));
    boolean isDeclared = options.remove(OLD_DECLARED_SCHEMA) != null;
    DirectoryDefinition given = toAttachedDefinition(location, options);
    Schema dataColumns =
        new Schema(
            record.schema().fields().stream()
                .filter(field -> !record.partitionColumns().contains(field.name()))
                .toList());
    TableInference.Result inferred =
        inferTable(
            given.withDefaultOptions(
                CsvTableDialect.markEarlierRelease(given.options(), dataColumns).values()),
            TableSample.Budget.QUERY,
            snapshot);
    DirectoryDefinition table = inferred.definition();
    DirectoryDefinition fixed =
        new DirectoryDefinition(
            table.location(),
            record.schema(),
            record.partitionColumns(),
            table
                .options()
                .withDefaults(
                    isDeclared ? Map.of(DirectoryDefinition.DECLARED_COLUMNS, "true") : Map.of()),
            options,
            Map.of());
    return new DirectoryTable(store, catalog, job, fixed, inferred.directory(), record);
  }

  @Override
  public List<String> listLocations(TableRecord record) {
    return record.properties().entrySet().stream()
        .filter(
            entry ->
                record.connector().equals(NAME)
                    && (entry.getKey().equals(TableRecord.LOCATION)
                        || entry.getKey().startsWith(DirectoryDefinition.PARTITION_PREFIX)))
        .map(Map.Entry::getValue)
        .toList();
  }

  @Override
  public boolean keepsSubdirectories(TableRecord record) {
    return record.connector().equals(NAME)
        && DirectoryDefinition.fromRecord(record) instanceof DirectoryDefinition table
        && table.options().has(DirectoryDefinition.DECLARED_PARTITIONS)
        && !table.options().has("recursivefilelookup");
  }

  @Override
  public List<String> listWarnings(TableRecord record) {
    return DirectoryDefinition.fromRecord(record) instanceof DirectoryDefinition table
        ? table.options().get(DirectoryDefinition.WARNINGS).orElse("").lines().toList()
        : List.of();
  }

  @Override
  public List<String> listWarnings(String location, Map<String, String> options) {
    return listWarnings(
        inferTable(
                toAttachedDefinition(location, options),
                TableSample.Budget.THOROUGH,
                new DirectorySnapshot())
            .record());
  }

  private DirectoryDefinition toAttachedDefinition(String location, Map<String, String> options) {
    return toDefinition(
        new TableSpec(Schema.of(), List.of(), ATTACHED_FORMAT, location, options, false));
  }

  /** Deletes the files that {@code replaced} has at the same location. */
  @Override
  public Transaction beginCreate(
      String name,
      TableSpec spec,
      boolean mayReplace,
      @Nullable TableRecord replaced,
      JobContext job) {
    DirectoryDefinition given =
        toDefinition(spec).withDefaultOptions(Map.of(DirectoryDefinition.ID, job.id()));
    if (spec.hasQuery()) {
      DirectoryDefinition owner =
          replaced != null
                  && replaced.connector().equals(NAME)
                  && DirectoryDefinition.fromRecord(replaced) instanceof DirectoryDefinition table
                  && store
                      .resolveLocation(table.location())
                      .equals(store.resolveLocation(given.location()))
              ? table.withDefaultId(name)
              : null;
      return beginFill(given, DirectoryWrite.Kind.CREATE_TABLE, owner, job);
    }
    TableInference.Result inferred =
        inferTable(given, TableSample.Budget.THOROUGH, new DirectorySnapshot());
    return new RecordSwap(
        inferred.record().rowCount() > 0
            ? inferred.record()
            : createTable(inferred, job).toRecord());
  }

  @Override
  public Transaction beginDirectoryWrite(TableSpec spec, DirectoryMode mode, JobContext job) {
    DirectoryDefinition table = toDefinition(spec);
    return switch (mode) {
      case OVERWRITE -> beginFill(table, DirectoryWrite.Kind.OVERWRITE_DIRECTORY, null, job);
      case FAIL_IF_EXISTS, IGNORE_IF_EXISTS ->
          beginFill(table, DirectoryWrite.Kind.CREATE_DIRECTORY, null, job);
      case APPEND ->
          DirectoryWrite.beginInsert(
              store, table, new WriteMode.Append(), job, () -> false, _ -> true);
      case OVERWRITE_PARTITIONS -> DirectoryWrite.beginPartitionOverwrite(store, table, job);
    };
  }

  @Override
  public Transaction beginExport(TableSpec spec, JobContext job) {
    return beginFill(toDefinition(spec), DirectoryWrite.Kind.EXPORT, null, job);
  }

  private Transaction beginFill(
      DirectoryDefinition table,
      DirectoryWrite.Kind kind,
      @Nullable DirectoryDefinition replaced,
      JobContext job) {
    return ConcurrentIo.callUnchecked(
        () -> DirectoryWrite.beginFill(store, table, kind, replaced, job));
  }

  /** As for Spark's external tables, the files stay. */
  @Override
  public Transaction beginDrop(String name, JobContext job) {
    return new RecordSwap(null);
  }

  @Override
  public boolean recoverCommit(Map<String, String> intent, JobContext job, CommitLog log) {
    return ConcurrentIo.callUnchecked(() -> DirectoryWrite.recoverCommit(store, intent, job, log));
  }
}
