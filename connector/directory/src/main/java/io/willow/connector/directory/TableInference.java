package io.willow.connector.directory;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.connector.directory.DirectoryWalker.Node;
import io.willow.connector.directory.PartitionNames.Segment;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.InferredSchema;
import io.willow.format.TypeMerger;
import io.willow.format.table.FileCatalog;
import io.willow.format.table.SchemaMerger;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.TableOptions;
import io.willow.spi.TableRecord;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives what a statement leaves open about a table from a sample of its files. */
final class TableInference {
  private static final int MAX_WARNING_COUNT = 50;

  private final FileStore store;
  private final FileCatalog catalog;
  private final TableSample.Budget budget;
  private final DirectorySnapshot snapshot;

  /** A definition, as a catalog entry too, with the listings that it came from. */
  record Result(DirectoryDefinition definition, TableDirectory directory, TableRecord record) {
    Result(
        DirectoryDefinition definition,
        TableDirectory directory,
        TableSample sample,
        long rowCount) {
      this(
          definition,
          directory,
          definition.toRecord(rowCount, sample.getSizeBytes(), sample.getFileCount()));
    }
  }

  TableInference(
      FileStore store, FileCatalog catalog, TableSample.Budget budget, DirectorySnapshot snapshot) {
    this.snapshot = snapshot;
    this.store = store;
    this.catalog = catalog;
    this.budget = budget;
  }

  /** Completes {@code given}, whose schema and partition columns may be empty. */
  Result inferTable(DirectoryDefinition given) throws IOException {
    return inferTable(
        given,
        given.properties().get(TableOptions.LISTING) instanceof String listing
            ? FileSubset.decodeEntries(
                listing, new TableDirectory(store, given.location(), given.options(), snapshot))
            : FileSubset.ALL);
  }

  private Result inferTable(DirectoryDefinition given, FileSubset subset) throws IOException {
    String location = given.location();
    FileOptions options = given.options();
    boolean isDeclared = given.getDataColumns().size() > 0;
    TableDirectory directory = new TableDirectory(store, location, options, snapshot, subset);
    List<Node> roots = directory.getRoots();
    if (roots.isEmpty() && !isDeclared) {
      throw new WillowException(ErrorCode.FILE_NOT_FOUND, "Path " + location + " does not exist");
    }
    if (!roots.isEmpty() && (roots.size() > 1 || roots.getFirst().isDirectory())) {
      ForeignLogs.rejectEnclosingTable(store, roots.getFirst().entry().location());
    }
    TableSample everything = new TableSample(directory.getWalker(), roots, _ -> true, budget);
    DirectoryDefinition layout =
        given.partitionColumns().isEmpty() ? inferLayout(given, everything) : given;
    if (!layout.location().equals(location)) {
      return inferTable(
          new DirectoryDefinition(
              layout.location(),
              given.schema(),
              List.of(),
              options.withDefaults(Map.of(DirectoryDefinition.GIVEN_LOCATION, location)),
              given.properties(),
              Map.of()),
          subset);
    }
    Predicate<Node> isData = new PartitionSelector(layout, ZoneOffset.UTC)::isTableData;
    TableSample sample =
        everything.streamKnownNodes().allMatch(isData)
            ? everything
            : new TableSample(directory.getWalker(), roots, isData, budget);
    if (isDeclared) {
      return new Result(
          layout.withDefaultOptions(Map.of(DirectoryDefinition.DECLARED_COLUMNS, "true")),
          directory,
          sample,
          0);
    }
    if (roots.size() == 1
        && !roots.getFirst().isDirectory()
        && roots.getFirst().entry().length() == 0) {
      throw new WillowException(ErrorCode.CORRUPT_FILE, location + " is empty");
    }
    if (sample.getFiles().isEmpty()) {
      throw new WillowException(
          ErrorCode.FILE_NOT_FOUND,
          location
              + " has no data files to infer columns from; declare them with CREATE TABLE, or set option recursiveFileLookup=true for files in subdirectories");
    }
    sample.getFiles().forEach(file -> DirectoryLog.rejectMarker(file.entry()));
    InferredSchema inferred =
        catalog.inferSchema(sample.getDataFiles(), sample.hasAllFiles(), layout.options());
    if (inferred.options().isSelfDescribing()
        && !sample.hasAllFiles()
        && options.getFlag("mergeschema", options.has("sample"))) {
      inferred = mergeFooters(inferred, directory.getWalker().listFiles(roots.stream(), isData));
    }
    snapshot.addSchema(inferred.schema());
    long sampledBytes = sample.getDataFiles().stream().mapToLong(DataFile::length).sum();
    return new Result(
        addColumns(layout, inferred, sample),
        directory,
        sample,
        Math.round((double) inferred.rowCount() * sample.getSizeBytes() / sampledBytes));
  }

  /** Merges in the order of the files' names, as Spark does. A listing may have another order. */
  private InferredSchema mergeFooters(InferredSchema sampled, Stream<Node> files) {
    Map<Schema, String> firstLocations =
        ConcurrentIo.map(
                files,
                file -> {
                  DirectoryLog.rejectMarker(file.entry());
                  return Map.entry(
                      catalog.inspectFile(file.entry().toDataFile(), sampled.options()).schema(),
                      file.entry().location());
                })
            .collect(
                Collectors.toMap(
                    Map.Entry::getKey,
                    Map.Entry::getValue,
                    BinaryOperator.minBy(String::compareTo)));
    List<Schema> schemas =
        firstLocations.entrySet().stream()
            .sorted(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .toList();
    return new InferredSchema(
        SchemaMerger.mergeSchemas(schemas, sampled.options().getFileFormat()),
        sampled.options(),
        sampled.rowCount(),
        sampled.warnings());
  }

  /** Decides the partition columns, and which plain subdirectories have table data. */
  private static DirectoryDefinition inferLayout(DirectoryDefinition given, TableSample sample) {
    List<Node> partitioned =
        sample.getFiles().stream().filter(file -> !file.segments().isEmpty()).toList();
    if (partitioned.isEmpty()) {
      return given.options().isSparkDialect() || given.options().has("recursivefilelookup")
          ? given
          : given.withDefaultOptions(decideRecursion(sample.getFiles()));
    }
    Node first = partitioned.getFirst();
    boolean isPattern =
        PathGlobs.isPattern(given.location()) && !first.basePath().startsWith(given.location());
    for (Node file : sample.getFiles()) {
      boolean isIgnored = file.segments().isEmpty() && file.basePath().equals(first.basePath());
      if (!isIgnored
          && !(listKeys(file).equals(listKeys(first))
              && file.basePath().equals(first.basePath()))) {
        throw new WillowException(
            ErrorCode.SCHEMA_MISMATCH,
            ("%s and %s are partitioned by different columns or beneath different directories. Move"
                    + " one away, declare PARTITIONED BY, or set option basePath or recursiveFileLookup")
                .formatted(first.entry().location(), file.entry().location()));
      }
    }
    List<Field> fields = new ArrayList<>(given.schema().fields());
    List<String> names = new ArrayList<>();
    // As in Spark, declared columns that turn out to be partitions become the last ones.
    for (Segment segment : first.segments()) {
      int index = new Schema(fields).indexOf(segment.column());
      fields.add(
          index >= 0
              ? fields.remove(index)
              : new Field(
                  segment.column(), inferPartitionType(given.options(), sample, segment.column())));
      names.add(fields.getLast().name());
    }
    return new DirectoryDefinition(
        isPattern || given.options().has("basepath") ? given.location() : first.basePath(),
        new Schema(fields),
        names,
        given.options(),
        given.properties(),
        Map.of());
  }

  private static List<String> listKeys(Node file) {
    return file.segments().stream().map(segment -> HivePartitions.toKey(segment.column())).toList();
  }

  /** Spark ignores plain subdirectories. They are data only if there is nothing else. */
  private static Map<String, String> decideRecursion(List<Node> files) {
    Optional<Node> nested = files.stream().filter(file -> file.plainDepth() > 0).findFirst();
    if (nested.isPresent() && files.stream().anyMatch(file -> file.plainDepth() == 0)) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "%s is in a subdirectory beside other files; set option recursiveFileLookup=true to read it, or recursiveFileLookup=false to skip it"
              .formatted(nested.get().entry().location()));
    }
    return nested.isPresent() ? Map.of("recursivefilelookup", "true") : Map.of();
  }

  private static DataType inferPartitionType(
      FileOptions options, TableSample sample, String column) {
    DataType inferred =
        options.getFlag(FileOptions.PARTITION_INFERENCE, true)
            ? TypeMerger.replaceType(
                streamPartitionTypes(options, sample, column)
                    .reduce(TypeMerger.UNKNOWN, PartitionNames::mergeTypes),
                DataType.TIMESTAMP,
                options.getTimestampType())
            : DataType.VARCHAR;
    return options
        .getColumnTypes()
        .getOrDefault(HivePartitions.toKey(column), TypeMerger.resolveUnknown(inferred));
  }

  private static Stream<DataType> streamPartitionTypes(
      FileOptions options, TableSample sample, String column) {
    List<String> texts =
        sample
            .streamKnownNodes()
            .flatMap(node -> node.segments().stream())
            .filter(segment -> segment.column().equalsIgnoreCase(column))
            .map(Segment::text)
            .distinct()
            .toList();
    return PartitionNames.removeRepeatedHourOffsets(texts)
        .map(
            options.getFlag(FileOptions.FIRST_RELEASE_PARTITIONS, false)
                ? PartitionNames::inferFirstReleaseType
                : PartitionNames::inferType)
        .distinct();
  }

  /** As in Spark, a column of the files that is also a partition column keeps its position. */
  private static DirectoryDefinition addColumns(
      DirectoryDefinition layout, InferredSchema inferred, TableSample sample) {
    Map<String, Field> fields = new LinkedHashMap<>();
    Stream.concat(inferred.schema().fields().stream(), layout.schema().fields().stream())
        .forEach(field -> fields.put(HivePartitions.toKey(field.name()), field));
    Schema schema = new Schema(List.copyOf(fields.values()));
    if (inferred.schema().size() == 0) {
      throw new WillowException(
          ErrorCode.CORRUPT_FILE, layout.location() + " is empty, so it has no columns");
    }
    for (String name : layout.options().getColumnTypes().keySet()) {
      if (!fields.containsKey(name)) {
        throw new WillowException(
            ErrorCode.INVALID_ARGUMENT,
            "Option types names " + name + ", but the columns are " + schema.names());
      }
    }
    long newestMillis =
        sample.getFiles().stream()
            .mapToLong(file -> file.entry().modifiedMillis())
            .max()
            .orElseThrow();
    String warnings =
        inferred.warnings().stream()
            .limit(MAX_WARNING_COUNT)
            .map(text -> text.replace('\n', ' '))
            .collect(Collectors.joining("\n"));
    return new DirectoryDefinition(
        layout.location(),
        schema,
        layout.partitionColumns(),
        inferred
            .options()
            .withDefaults(
                Map.of(
                    DirectoryDefinition.INFERRED_UNTIL,
                    Long.toString(newestMillis),
                    DirectoryDefinition.WARNINGS,
                    warnings,
                    DirectoryDefinition.FILE_PARTITION_COLUMNS,
                    layout.partitionColumns().stream()
                        .filter(name -> inferred.schema().indexOf(name) >= 0)
                        .collect(Collectors.joining("\n")))),
        layout.properties(),
        Map.of());
  }

  /** Throws if table data has arrived beside the subdirectory that inference made the location. */
  static void checkOnlySubdirectory(FileStore store, DirectoryDefinition table) {
    Optional<Node> otherFile =
        new DirectoryWalker(store, table.options())
            .listFiles(
                table.options().get(DirectoryDefinition.GIVEN_LOCATION).stream()
                    .map(location -> Node.ofRoot(FileEntry.ofDirectory(location), List.of())),
                node -> !node.entry().location().equals(table.location()))
            .findAny();
    if (otherFile.isPresent()) {
      throw new WillowException(
          ErrorCode.SCHEMA_MISMATCH,
          "%s is not beneath %s, which had all partitions when the table was defined. Move it away, or define the table again with option basePath or recursiveFileLookup"
              .formatted(otherFile.get().entry().location(), table.location()));
    }
  }

  /**
   * Returns the schema of an inferred table with the columns that {@code fileSchemas} add or widen.
   * No file can narrow, retype or remove a column.
   */
  static Schema evolveSchema(
      DirectoryDefinition table, TableSample sample, Stream<Schema> fileSchemas) {
    SchemaMerger merger = new SchemaMerger();
    merger.addSchema(table.schema());
    fileSchemas.map(schema -> matchColumns(table, schema)).forEach(merger::addSchema);
    List<Field> fields = new ArrayList<>(merger.getSchema().fields());
    Set<String> typedColumns = table.options().getColumnTypes().keySet();
    Set<Field> partitionFields = Set.copyOf(table.getPartitionFields());
    for (int index = 0; index < table.schema().size(); index++) {
      Field fixed = table.schema().field(index);
      if (typedColumns.contains(HivePartitions.toKey(fixed.name()))
          || !TypeMerger.canReadAs(fixed.type(), fields.get(index).type())
          || fixed.type().equals(DataType.VARCHAR)
          || fixed.type().isTimestamp()) {
        fields.set(index, fixed);
      } else if (partitionFields.contains(fixed)) {
        DataType widened =
            streamPartitionTypes(table.options(), sample, fixed.name())
                .filter(type -> type.isNumeric() && fixed.type().isNumeric())
                .reduce(fixed.type(), PartitionNames::mergeTypes);
        fields.set(index, widened.isNumeric() ? new Field(fixed.name(), widened) : fixed);
      }
    }
    return new Schema(fields);
  }

  /**
   * SQL's CSV is matched by position, so a header can only name additional columns. DROPMALFORMED
   * would then drop every record of the older files.
   */
  private static Schema matchColumns(DirectoryDefinition table, Schema fileSchema) {
    if (table.options().getFileFormat().lacksNames(fileSchema)) {
      return SchemaMerger.applyNames(fileSchema, table.getDataColumns());
    }
    if (!table.options().isSparkDialect() || !table.options().getFormat().equals("csv")) {
      return fileSchema;
    }
    Schema known = table.getRecordFields();
    boolean mayAddColumns =
        !table.options().get("mode").orElse("").equalsIgnoreCase("DROPMALFORMED");
    return new Schema(
        IntStream.range(0, fileSchema.size())
            .filter(index -> index < known.size() || mayAddColumns)
            .mapToObj(
                index ->
                    new Field(
                        (index < known.size() ? known : fileSchema).field(index).name(),
                        fileSchema.field(index).type()))
            .filter(field -> !field.name().isEmpty())
            .toList());
  }
}
