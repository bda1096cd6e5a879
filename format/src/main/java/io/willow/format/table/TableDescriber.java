package io.willow.format.table;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.InputFile;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.MalformedDataException;
import io.willow.format.parquet.ColumnNode;
import io.willow.format.text.CsvSchemaBuilder;
import io.willow.format.text.JsonSchemaBuilder;
import io.willow.format.text.TextSchemaBuilder;
import io.willow.format.text.TextSchemaBuilder.Sample;
import io.willow.plan.DataFile;
import io.willow.plan.FileFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Derives the format, schema and partitions of the files at one location. */
final class TableDescriber {
  /** The text that is sampled from all files together, and at least from each. */
  private static final long SAMPLE_CHARS = 4 << 20;

  private static final long MIN_FILE_SAMPLE_CHARS = 48 << 10;

  private final FileStore store;
  private final String location;
  private final FileOptions options;
  private final Function<DataFile, Footer> footerReader;
  private final SchemaMerger merger = new SchemaMerger();
  private final List<TableFile> files = new ArrayList<>();
  private List<String> warnings = List.of();

  TableDescriber(
      FileStore store,
      String location,
      FileOptions options,
      Function<DataFile, Footer> footerReader) {
    this.store = store;
    this.location = location;
    this.options = options;
    this.footerReader = footerReader;
  }

  TableListing describeTable(List<DataFile> dataFiles) throws IOException {
    if (dataFiles.isEmpty()) {
      throw new WillowException(ErrorCode.FILE_NOT_FOUND, location + " has no data files");
    }
    switch (options.get("format").orElseGet(() -> detectFormat(dataFiles))) {
      case "csv" -> addTextFiles(dataFiles, new CsvSchemaBuilder(options));
      case "json" -> addTextFiles(dataFiles, new JsonSchemaBuilder(options));
      default ->
          dataFiles.stream()
              .gather(
                  Gatherers.mapConcurrent(
                      FileCatalog.CONCURRENT_READS,
                      file -> Map.entry(file, footerReader.apply(file))))
              .forEachOrdered(entry -> addParquetFile(entry.getKey(), entry.getValue()));
    }
    List<String> partitionColumns = List.copyOf(files.getFirst().partitionValues().keySet());
    for (String key : partitionColumns) {
      List<String> values =
          files.stream().map(file -> file.partitionValues().get(key)).distinct().toList();
      merger.addPartitionColumn(
          key, options.getColumnTypes().getOrDefault(key, HivePartitions.inferType(values)));
    }
    Schema schema = merger.getSchema();
    for (String name : options.getColumnTypes().keySet()) {
      if (schema.indexOf(name) < 0) {
        throw new WillowException(
            ErrorCode.INVALID_ARGUMENT,
            "Option types names " + name + ", but the columns are " + schema.names());
      }
    }
    return new TableListing(schema, partitionColumns, List.copyOf(files), warnings);
  }

  private static String detectFormat(List<DataFile> dataFiles) {
    DataFile first = dataFiles.getFirst();
    for (DataFile file : dataFiles) {
      if (!getFormatByExtension(file).equals(getFormatByExtension(first))) {
        throw new WillowException(
            ErrorCode.INVALID_ARGUMENT,
            "%s and %s have different formats; move one away, or set option format"
                .formatted(first.location(), file.location()));
      }
    }
    return getFormatByExtension(first);
  }

  /** Hive and Impala write Parquet files without an extension. */
  private static String getFormatByExtension(DataFile file) {
    String name = file.location().toLowerCase(Locale.ROOT).replaceFirst("\\.gz(ip)?$", "");
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "csv", "tsv", "psv", "tab", "tbl", "txt" -> "csv";
      case "json", "jsonl", "ndjson" -> "json";
      default -> "parquet";
    };
  }

  private void addParquetFile(DataFile file, Footer footer) {
    merger.startFile(file.location());
    for (ColumnNode column : footer.getColumns()) {
      merger.addColumn(column.name(), column.getMergeableType());
    }
    addFile(file, FileFormat.PARQUET, footer.getRowCount());
  }

  private void addTextFiles(List<DataFile> dataFiles, TextSchemaBuilder builder)
      throws IOException {
    long maxChars =
        options.has("sample")
            ? Long.MAX_VALUE
            : Math.max(MIN_FILE_SAMPLE_CHARS, SAMPLE_CHARS / dataFiles.size());
    List<Sample> samples = new ArrayList<>();
    for (DataFile file : dataFiles) {
      try (InputFile input = store.open(file)) {
        samples.add(builder.sampleFile(file, input, maxChars));
      } catch (MalformedDataException e) {
        throw e.toUserError(file);
      }
    }
    Schema schema = builder.buildSchema();
    if (schema.size() == 0) {
      throw new WillowException(
          ErrorCode.CORRUPT_FILE, location + " is empty, so it has no columns");
    }
    warnings = builder.listWarnings();
    schema.fields().forEach(field -> merger.addColumn(field.name(), field.type()));
    for (int index = 0; index < samples.size(); index++) {
      Sample sample = samples.get(index);
      addFile(
          dataFiles.get(index),
          builder.completeFormat(sample.format()),
          sample.estimatedRowCount());
    }
  }

  private void addFile(DataFile file, FileFormat format, long rowCount) {
    Map<String, String> values =
        HivePartitions.parseDirectories(file.location().substring(location.length()));
    files.add(new TableFile(file, format, values, rowCount));
    if (!values.keySet().equals(files.getFirst().partitionValues().keySet())) {
      throw new WillowException(
          ErrorCode.SCHEMA_MISMATCH,
          "%s and %s are partitioned by different columns"
              .formatted(files.getFirst().file().location(), file.location()));
    }
  }
}
