package io.willow.connector.directory;

import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.connector.directory.DirectoryWalker.Node;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileStore;
import io.willow.format.FileOptions;
import io.willow.format.Format;
import io.willow.format.HivePartitions;
import io.willow.format.InferredSchema;
import io.willow.format.SampledFormat;
import io.willow.format.SelfDescribingFormat;
import io.willow.format.TableFile;
import io.willow.format.table.FileCatalog;
import io.willow.format.table.SplitPlanner;
import io.willow.format.text.CsvTableDialect;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.file.FieldMapping;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.NestedChars;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.file.TableOptions;
import io.willow.spi.JobContext;
import io.willow.spi.PartitionField;
import io.willow.spi.RecordSwap;
import io.willow.spi.ScanRequest;
import io.willow.spi.TableCapability;
import io.willow.spi.TableChange;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.spi.Transaction;
import io.willow.spi.WriteMode;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One job's view of a directory table. Only a scan lists all of its partitions' files. */
final class DirectoryTable implements TableSnapshot {
  /** For a table none of whose sampled files can be read. */
  private static final double DEFAULT_ROWS_PER_BYTE = 0.01;

  /** Of the text files that inference has seen already, this many give the size of a row. */
  private static final int MEASURED_TEXT_FILE_COUNT = 2;

  /** Inferring the columns of each may take 1/32 of the heap. */
  private static final int CONCURRENT_TEXT_FILE_COUNT = 8;

  private final FileStore store;
  private final FileCatalog catalog;
  private final SplitPlanner splitPlanner;
  private final JobContext job;
  private final ZoneId zone;
  private final DirectoryDefinition definition;

  /** The definition's options, with the dialect that an earlier release did not record. */
  private final FileOptions readOptions;

  /** Fails only scans, so that ALTER TABLE can correct the options. */
  private @Nullable WillowException optionsError;

  private final TableDirectory directory;
  private final long sizeBytes;
  private final long fileCount;
  private final double rowsPerByte;

  /** Whether a scan of this job has passed over a subdirectory of a partition. */
  private volatile boolean hasSkippedSubdirectory;

  /** The sampled files that are readable. */
  private final Map<Node, InferredSchema> inspectedFiles = new LinkedHashMap<>();

  /** {@code record} has the size of the table when it was last listed thoroughly. */
  DirectoryTable(
      FileStore store,
      FileCatalog catalog,
      JobContext job,
      DirectoryDefinition fixed,
      TableDirectory directory,
      TableRecord record) {
    this.store = store;
    this.catalog = catalog;
    this.job = job;
    zone = fixed.getPartitionZone(job);
    this.directory = directory;
    splitPlanner = new SplitPlanner(catalog);
    PartitionSelector selector = new PartitionSelector(fixed, zone);
    TableSample sample =
        new TableSample(
            directory.getWalker(),
            selector.streamRoots(directory).toList(),
            selector::isTableData,
            TableSample.Budget.REFRESH);
    FileOptions resolved = fixed.options();
    try {
      resolved = ResolvedOptions.resolveOptions(resolved, store);
      Map<String, String> checked = new TreeMap<>(fixed.properties());
      // An ORC file that was written with this property states its calendar.
      checked.remove("orc.proleptic.gregorian");
      FileOptions.checkFormatSettings(checked);
    } catch (WillowException e) {
      optionsError = e;
    }
    if (resolved.isSparkDialect()
        && resolved.get(FileOptions.FORMAT).equals(Optional.of("orc"))
        && job.matchesOrcColumnsByPosition().getAsBoolean()) {
      resolved = resolved.withDefaults(Map.of(TableOptions.ORC_POSITIONAL, "true"));
    }
    readOptions =
        CsvTableDialect.isFromEarlierRelease(fixed.options())
            ? catalog.addProvenOptions(
                sample.getDataFiles(),
                CsvTableDialect.markEarlierRelease(fixed.options(), fixed.getDataColumns()))
            : resolved;
    inspectFiles(fixed, sample);
    DirectoryDefinition stated = ResolvedOptions.findStatedDefinition(fixed, readOptions);
    definition =
        stated != null || fixed.hasFixedColumns()
            ? requireNonNullElse(stated, fixed)
            : fixed.withSchema(
                TableInference.evolveSchema(
                    fixed,
                    sample,
                    inspectedFiles.entrySet().stream()
                        .filter(
                            entry ->
                                fixed.options().isSelfDescribing() || isNew(fixed, entry.getKey()))
                        .map(entry -> entry.getValue().schema())));
    sizeBytes = Math.max(sample.getSizeBytes(), sample.isTruncated() ? record.sizeBytes() : 0);
    fileCount = Math.max(sample.getFileCount(), sample.isTruncated() ? record.fileCount() : 0);
    long inspectedBytes =
        inspectedFiles.keySet().stream().mapToLong(file -> file.entry().length()).sum();
    rowsPerByte =
        inspectedBytes == 0
            ? DEFAULT_ROWS_PER_BYTE
            : inspectedFiles.values().stream().mapToDouble(InferredSchema::rowCount).sum()
                / inspectedBytes;
  }

  private static boolean isNew(DirectoryDefinition table, Node file) {
    return file.entry().modifiedMillis()
        > table
            .options()
            .get(DirectoryDefinition.INFERRED_UNTIL)
            .map(Long::valueOf)
            .orElse(Long.MAX_VALUE);
  }

  private void inspectFiles(DirectoryDefinition table, TableSample sample) {
    List<Node> files = sample.getFiles();
    Stream<Node> selected =
        IntStream.range(0, files.size())
            .filter(
                index ->
                    table.options().isSelfDescribing()
                        || index >= files.size() - MEASURED_TEXT_FILE_COUNT
                        || isNew(table, files.get(index)))
            .mapToObj(files::get);
    boolean isSelfDescribing = table.options().isSelfDescribing();
    selected
        .gather(
            Gatherers.mapConcurrent(
                isSelfDescribing
                    ? TableSample.Budget.REFRESH.fileCount()
                    : CONCURRENT_TEXT_FILE_COUNT,
                file -> Map.entry(file, tryInspectFile(catalog, file, readOptions))))
        .forEachOrdered(
            entry ->
                entry
                    .getValue()
                    .ifPresent(
                        inferred -> {
                          // The columns of a self-describing file share the heap of its cached
                          // footer.
                          if (!isSelfDescribing) {
                            directory.getSnapshot().addSchema(inferred.schema());
                          }
                          inspectedFiles.put(entry.getKey(), inferred);
                        }));
  }

  /** A file fails only the queries that read it. */
  private static Optional<InferredSchema> tryInspectFile(
      FileCatalog catalog, Node file, FileOptions options) {
    try {
      return Optional.of(catalog.inspectFile(file.entry().toDataFile(), options));
    } catch (WillowException _) {
      return Optional.empty();
    }
  }

  TableRecord toRecord() {
    return definition.toRecord(getMetadata().rowCount(), sizeBytes, fileCount);
  }

  @Override
  public Metadata getMetadata() {
    Map<String, String> properties = new TreeMap<>(definition.properties());
    readOptions
        .values()
        .forEach(
            (key, type) -> {
              if (key.startsWith(FileOptions.STRING_TYPE_PREFIX)) {
                properties.putIfAbsent(
                    TableSpec.formatColumnProperty(
                        key.substring(FileOptions.STRING_TYPE_PREFIX.length()), "type"),
                    type);
              } else if (key.startsWith(FileOptions.NESTED_CHARS_PREFIX)) {
                properties.putIfAbsent(
                    TableSpec.formatColumnProperty(
                        key.substring(FileOptions.NESTED_CHARS_PREFIX.length()),
                        NestedChars.PROPERTY),
                    type);
              }
            });
    properties.put(TableRecord.LOCATION, definition.location());
    properties.put("provider", definition.options().getFormat());
    return new Metadata(
        definition.schema(),
        definition.partitionColumns().stream().map(PartitionField::ofColumn).toList(),
        Math.round(sizeBytes * rowsPerByte),
        sizeBytes,
        definition.options().getFileFormat().isColumnar(),
        properties,
        definition.options().getFormat(),
        !definition.options().isSparkDialect(),
        definition.options().has(DirectoryDefinition.DATA_SOURCE)
            ? Set.of(TableCapability.FILE_DATA_SOURCE)
            : Set.of());
  }

  private List<String> listColumnsWithDefault(Schema columns) {
    return columns.names().stream()
        .map(path -> path.split(FieldMapping.PATH_SEPARATOR, -1)[0])
        .filter(name -> TableSpec.hasInitialDefault(definition.properties(), name))
        .filter(name -> !definition.partitionColumns().contains(name))
        .toList();
  }

  private @Nullable String findInitialValue(String column) {
    return definition
        .properties()
        .get(TableSpec.formatColumnProperty(column, TableSpec.INITIAL_VALUE));
  }

  /** A column that a file lacks is constant in it, like a partition column. */
  private Stream<TableFile> addMissingColumns(
      Stream<TableFile> files, Schema scanned, List<String> names) {
    return names.isEmpty()
        ? files
        : ConcurrentIo.map(
            files,
            file -> {
              Map<String, String> constants = new LinkedHashMap<>(file.partitionValues());
              for (String name : names) {
                if (!catalog.hasColumn(file, scanned, name)) {
                  if (!(findInitialValue(name) instanceof String value)) {
                    throw FileOptions.newMissingDefaultError(name);
                  }
                  constants.putIfAbsent(HivePartitions.toKey(name), value);
                }
              }
              return new TableFile(file.file(), file.format(), constants, file.rowCount());
            });
  }

  @Override
  public Stream<ScanSplit> openSplits(ScanRequest request) {
    if (optionsError != null) {
      throw optionsError;
    }
    checkNamedColumns(request.columns());
    PartitionSelector selector = new PartitionSelector(definition, zone);
    DroppedPartitions dropped = new DroppedPartitions(definition);
    Predicate<List<PartitionNames.Segment>> mayMatch =
        segments ->
            (dropped.isEmpty() || !dropped.containsPartition(segments, selector))
                && request
                    .partitionFilter()
                    .test(selector.getKnownValues(segments, request::hasEqualityFilter));
    FileFormat format = createScanFormat(request.columns());
    Stream<TableFile> files =
        directory
            .omitLaterFiles(selector.listFiles(directory, mayMatch), mayMatch)
            .filter(file -> request.fileFilter().test(file.entry().location()))
            .map(file -> toTableFile(file, selector, format));
    return Stream.concat(
        planSplits(files, request),
        Stream.of(selector).mapMulti((finished, _) -> rejectSkippedSubdirectory(finished)));
  }

  /**
   * A table that was inferred from files without column names gains the names of newer files as
   * further columns. The older files have those values too, but under the placeholders.
   */
  private void checkNamedColumns(Schema scanned) {
    Format format = readOptions.getFileFormat();
    Schema placeholder =
        new Schema(definition.getDataColumns().fields().stream().limit(1).toList());
    if (definition.options().has(DirectoryDefinition.DECLARED_COLUMNS)
        || placeholder.size() == 0
        || !format.lacksNames(placeholder)) {
      return;
    }
    inspectedFiles.forEach(
        (file, inferred) -> {
          Schema named = inferred.schema();
          if (!format.lacksNames(named)
              && named.indexOf(placeholder.field(0).name()) < 0
              && scanned.names().stream()
                  .anyMatch(
                      path ->
                          named.indexOf(path.split(FieldMapping.PATH_SEPARATOR, -1)[0]) >= 0
                              && !definition.partitionColumns().contains(path))) {
            throw new WillowException(
                ErrorCode.SCHEMA_MISMATCH,
                "The table has the columns %s and so on, but %s names them. Define the table again"
                    .formatted(placeholder.field(0).name(), file.entry().location()));
          }
        });
  }

  private void rejectSkippedSubdirectory(PartitionSelector selector) {
    if (selector.findSkippedSubdirectory() != null) {
      hasSkippedSubdirectory = true;
    }
    if (selector.findSkippedSubdirectory() instanceof String path
        && definition.options().isSparkDialect()
        && !definition.options().has(DirectoryDefinition.DATA_SOURCE)
        && job.readsHiveSubdirectories().test(definition.options().getFormat())) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Reading the subdirectory %s with Hive's reader, which spark.sql.hive.convertMetastoreOrc or convertMetastoreParquet selects, is not supported. Move its files up, or define the table without PARTITIONED BY and with the option recursiveFileLookup"
              .formatted(path));
    }
  }

  private Stream<ScanSplit> planSplits(Stream<TableFile> files, ScanRequest request) {
    List<String> columnsWithDefault = listColumnsWithDefault(request.columns());
    if (!(definition.options().getFileFormat() instanceof SampledFormat format)) {
      Stream<TableFile> checked =
          readOptions.getFileFormat() instanceof SelfDescribingFormat described
                  && described.numbersMembersByFile(readOptions, request.columns())
              ? catalog.checkUnions(files, request.columns())
              : files;
      return splitPlanner.planSplits(
          UnsampledColumns.checkFiles(
              addMissingColumns(checked, request.columns(), columnsWithDefault),
              definition,
              request.columns(),
              catalog),
          request.columns(),
          request.filters(),
          request.targetSplitBytes());
    }
    FileOptions options =
        readOptions
            .without(DirectoryDefinition.WARNINGS)
            .without(DirectoryDefinition.ID)
            .without(DroppedPartitions.OPTION)
            .without(DirectoryDefinition.INFERRED_UNTIL);
    if (!columnsWithDefault.isEmpty()) {
      options =
          options.withDefaults(
              Map.of(FileOptions.COLUMNS_WITH_DEFAULT, String.join("\n", columnsWithDefault)));
    }
    for (String name : columnsWithDefault) {
      if (findInitialValue(name) instanceof String value) {
        options =
            options.withDefaults(
                Map.of(FileOptions.DEFAULT_VALUE_PREFIX + HivePartitions.toKey(name), value));
      }
    }
    SampledFormat.Splitter splitter =
        format.createSplitter(
            options, definition.getRecordFields(), request.columns(), rowsPerByte);
    return files.flatMap(file -> splitter.splitFile(file.file(), file.partitionValues()).stream());
  }

  /** The splitter of a sampled format ignores the result, and decides for each file. */
  private FileFormat createScanFormat(Schema scanned) {
    return readOptions.getFileFormat() instanceof SelfDescribingFormat format
        ? format.createScanFormat(readOptions, definition.getDataColumns(), scanned)
        : FileFormat.PARQUET;
  }

  /** The row count is an estimate, and at least 1, so that the file is read. */
  private TableFile toTableFile(Node file, PartitionSelector selector, FileFormat format) {
    DirectoryLog.rejectMarker(file.entry());
    return new TableFile(
        file.entry().toDataFile(),
        format,
        selector.getFileValues(file),
        Math.max(1, Math.round(file.entry().length() * rowsPerByte)));
  }

  @Override
  public ColumnProfile getColumnProfile(Field column) {
    PartitionSelector selector = new PartitionSelector(definition, zone);
    long rowCount = getMetadata().rowCount();
    try {
      FileFormat format = createScanFormat(Schema.of(column));
      return splitPlanner.profileColumn(
          inspectedFiles.keySet().stream()
              .filter(_ -> definition.options().isSelfDescribing())
              .map(file -> toTableFile(file, selector, format))
              .toList(),
          column,
          rowCount);
    } catch (WillowException _) {
      // The query may prune the file whose column or partition value does not fit.
      return ColumnProfile.createUnknown((double) rowCount);
    }
  }

  @Override
  public Transaction beginWrite(WriteMode mode) {
    if (directory.hasStreamingLog()) {
      throw ForeignLogs.newStreamingOutputError(definition.location());
    }
    return DirectoryWrite.beginInsert(
        store, definition, mode, job, this::hasSkippedSubdirectory, _ -> true);
  }

  boolean hasSkippedSubdirectory() {
    return hasSkippedSubdirectory;
  }

  @Override
  public Transaction beginChange(TableChange change) {
    DirectoryDefinition changed =
        change instanceof TableChange.DropPartitions drop
            ? new DroppedPartitions(definition).dropPartitions(drop.filter(), directory, zone)
            : DefinitionChanges.applyChange(store, definition, change, zone);
    if (!changed.options().equals(definition.options())) {
      var _ = ResolvedOptions.resolveOptions(changed.options(), store);
    }
    return new RecordSwap(changed.toRecord(getMetadata().rowCount(), sizeBytes, fileCount));
  }
}
