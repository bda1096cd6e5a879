package io.willow.format.avro;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.filesystem.FileOpener;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.Prefetcher.PlannedFile;
import io.willow.format.ClusterTimeZone;
import io.willow.format.FileMetadata;
import io.willow.format.FileOptions;
import io.willow.format.RemoteReads;
import io.willow.format.RowWriter;
import io.willow.format.ScanContext;
import io.willow.format.SelfDescribingFormat;
import io.willow.format.WriteContext;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.file.TableTarget;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Apache Avro's container files. */
public final class AvroFormat implements SelfDescribingFormat {
  private static final String NAME = "avro";

  /** Whole blocks are skipped by their headers. */
  private static final long SKIP_NANOS_PER_ROW = 5;

  /** The file's schema, which has every column, and its decoders. */
  private static final int SCAN_HEAP_BYTES = 512 << 10;

  @Override
  public List<String> getNames() {
    return List.of(NAME);
  }

  @Override
  public @Nullable String detectName(String location) {
    return location.toLowerCase(Locale.ROOT).endsWith(".avro") ? NAME : null;
  }

  /** An option whose other values would change the result allows only its default. */
  @Override
  public Map<String, String> getOptionPatterns() {
    return Map.ofEntries(
        Map.entry(AvroOptions.SPARK_SCHEMA, "(?s).+"),
        Map.entry(AvroOptions.HIVE_SCHEMA, "(?s).+"),
        Map.entry(AvroOptions.SPARK_SCHEMA_URL, ".+"),
        Map.entry(AvroOptions.HIVE_SCHEMA_URL, ".+"),
        Map.entry(AvroOptions.HIVE_SERDE, "(?i)true|false"),
        Map.entry(AvroOptions.EXACT_NAMES, "(?i)true|false"),
        Map.entry(AvroOptions.RECORD_NAME, ".+"),
        Map.entry(AvroOptions.RECORD_NAMESPACE, ".*"),
        Map.entry("ignoreextension", "(?i)true"),
        Map.entry("positionalfieldmatching", "(?i)false"),
        Map.entry("enablestableidentifiersforuniontype", "(?i)false"),
        Map.entry("recursivefieldmaxdepth", "-1|0"));
  }

  @Override
  public FileOptions resolveOptions(FileOptions options, FileStore store) throws IOException {
    return TableSchemas.resolveOptions(options, store);
  }

  /** Hive's schema overrides a table's declared columns, and Spark's does not. */
  @Override
  public @Nullable Schema findStatedColumns(FileOptions options, Schema declared) {
    boolean isFromSpark =
        options.has(AvroOptions.SPARK_SCHEMA) || options.has(AvroOptions.SPARK_SCHEMA_URL);
    List<Field> columns =
        isFromSpark && declared.size() > 0 ? null : TableSchemas.findGivenColumns(options);
    return columns == null ? null : new Schema(columns);
  }

  @Override
  public FileMetadata readMetadata(DataFile file, FileOpener opener) throws IOException {
    return AvroMetadata.read(file, opener);
  }

  @Override
  public FileFormat createScanFormat(FileOptions options, Schema dataColumns, Schema scanned) {
    Map<String, String> values =
        new HashMap<>(Map.of(AvroOptions.TIME_ZONE, ClusterTimeZone.getZone().getId()));
    options.get(AvroOptions.HIVE_SERDE).ifPresent(flag -> values.put(AvroOptions.HIVE_SERDE, flag));
    TableSchemas.selectResolvedFields(options, scanned.names())
        .ifPresent(schema -> values.put(AvroOptions.RESOLVED_SCHEMA, schema));
    return new FileFormat.Described(
        NAME, values, List.of(), /* hasMeasuredSplits= */ false, SCAN_HEAP_BYTES);
  }

  /** Nothing but a block itself tells its size. */
  @Override
  public ScanSplit addWorkspace(ScanSplit split) {
    return split.withWorkspaceBytes(ScanSplit.MAX_WORKSPACE_BYTES);
  }

  @Override
  public long getSkipNanosPerRow() {
    return SKIP_NANOS_PER_ROW;
  }

  @Override
  public void planFirstReads(ScanSplit split, PlannedFile file) {
    RemoteReads.planSequentialReads(split, file);
  }

  @Override
  public void scanSplit(ScanContext context, FileOpener opener, ScanSplit split, InputFile file) {
    AvroScanner.scanSplit(context, split, file);
  }

  @Override
  public TableTarget.Encoding createEncoding(FileOptions options, Schema dataColumns) {
    return AvroWriter.createEncoding(options, dataColumns);
  }

  @Override
  public String getSuffix(FileOptions options) {
    return AvroCodec.ofOptions(options).suffix + ".avro";
  }

  @Override
  public byte[] encodeEmptyFile(FileOptions options, Schema columns) {
    return AvroWriter.encodeEmptyFile(options, columns);
  }

  @Override
  public RowWriter createWriter(WriteContext context) {
    return new AvroWriter(context);
  }

  @Override
  public boolean numbersMembersByFile(FileOptions options, Schema scanned) {
    return !options.has(AvroOptions.RESOLVED_SCHEMA) && hasUnion(scanned.fields());
  }

  private static boolean hasUnion(List<Field> fields) {
    return fields.stream()
        .anyMatch(
            field ->
                field.name().matches("(?i)" + AvroSchemas.UNION_MEMBER_PREFIX + "\\d+")
                    || hasUnion(field.type().children()));
  }
}
