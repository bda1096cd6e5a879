package io.willow.format.table;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.filesystem.BufferedInputFile;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileOpener;
import io.willow.filesystem.InputFile;
import io.willow.format.ColumnStatistics;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.InferredSchema;
import io.willow.format.MalformedDataException;
import io.willow.format.TypeMerger;
import io.willow.format.parquet.ColumnNode;
import io.willow.format.parquet.FooterReader;
import io.willow.format.text.CsvTableDialect;
import io.willow.format.text.TextSampler;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.ScanSplit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A coordinator's view of table files: schemas and splits. Thread-safe, and needs no pool. */
public final class FileCatalog {
  /** Most footers fit, so one request reads them. */
  private static final int FOOTER_READ_BYTES = 64 << 10;

  private static final int MAX_PROFILED_FILES = 32;

  /** The approximate heap of one file or column in a cached schema. */
  private static final int SCHEMA_ENTRY_BYTES = 512;

  /** Jobs replace stored files constantly, and the footers of deleted ones would fill the cache. */
  private static final Duration STORED_FOOTER_IDLE_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration ATTACHED_FOOTER_IDLE_TIMEOUT = Duration.ofDays(2);

  /**
   * The version of a local file is its modification time, which archives and copies preserve. The
   * inode and the change time are not part of it, because hosts can disagree on them.
   */
  private record FooterKey(DataFile file, Map<String, Object> inode) {
    static FooterKey of(DataFile file) {
      if (file.version().isEmpty() || !file.location().startsWith("/")) {
        return new FooterKey(file, Map.of());
      }
      try {
        return new FooterKey(
            file, Files.readAttributes(Path.of(file.location()), "unix:ino,ctime"));
      } catch (IOException _) {
        // Opening the file reports the cause.
        return new FooterKey(file, Map.of());
      }
    }
  }

  private final FileOpener opener;
  private final CsvTableDialect csvDialect;
  private final Cache<FooterKey, Footer> footers =
      Caffeine.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
          .weigher((FooterKey _, Footer footer) -> footer.estimateHeapBytes())
          .expireAfter(
              Expiry.accessing(
                  (FooterKey key, Footer _) ->
                      key.file.version().isEmpty()
                          ? STORED_FOOTER_IDLE_TIMEOUT
                          : ATTACHED_FOOTER_IDLE_TIMEOUT))
          .build();

  /** A {@link DataFile} includes its version, so a changed file gives another key. */
  private record SampleKey(
      List<DataFile> files, boolean hasAllFiles, FileOptions options, long sampleChars) {}

  private final Cache<SampleKey, InferredSchema> textSchemas =
      Caffeine.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 32 / SCHEMA_ENTRY_BYTES)
          .weigher(
              (SampleKey key, InferredSchema inferred) ->
                  key.files.size()
                      + inferred.schema().size()
                      + (int)
                          (InferredSchema.estimateHeapBytes(inferred.schema().fields())
                              / SCHEMA_ENTRY_BYTES))
          .build();

  /** Creates a catalog that reads footers through {@code opener} and caches them by version. */
  public FileCatalog(FileOpener opener) {
    this.opener = opener;
    csvDialect = new CsvTableDialect(opener);
  }

  /**
   * Infers a table's format and columns from some of its files.
   *
   * @param hasAllFiles whether the table has no other files
   */
  public InferredSchema inferSchema(List<DataFile> files, boolean hasAllFiles, FileOptions given) {
    FileOptions options = given.withFormatOf(files);
    SchemaMerger merger = new SchemaMerger();
    if (!options.isParquet()) {
      InferredSchema sample = sampleTable(files, hasAllFiles, options);
      merger.addSchema(sample.schema());
      return new InferredSchema(
          merger.getSchema(), sample.options(), sample.rowCount(), sample.warnings());
    }
    List<InferredSchema> samples =
        ConcurrentIo.map(files.stream(), file -> inspectFile(file, options)).toList();
    samples.stream()
        .limit(options.getFlag("mergeschema", true) ? samples.size() : 1)
        .forEach(sample -> merger.addSchema(sample.schema()));
    return new InferredSchema(
        merger.getSchema(),
        samples.getFirst().options(),
        samples.stream().mapToLong(InferredSchema::rowCount).sum(),
        List.of());
  }

  /**
   * Returns the columns of one file, from its footer or its first records. A column without values
   * has {@link TypeMerger#UNKNOWN}, or is missing.
   */
  public InferredSchema inspectFile(DataFile file, FileOptions options) {
    if (!options.isParquet()) {
      return sampleText(new SampleKey(List.of(file), false, options.without("sample"), 0));
    }
    Footer footer = getFooter(file);
    boolean readsBinaryAsString = options.getFlag("binaryasstring", false);
    List<Field> fields = new ArrayList<>();
    for (ColumnNode column : footer.getColumns()) {
      DataType type = column.getMergeableType();
      fields.add(
          new Field(
              column.name(),
              readsBinaryAsString
                  ? TypeMerger.replaceType(type, DataType.BINARY, DataType.VARCHAR)
                  : type));
    }
    Map<String, String> stringTypes = new HashMap<>();
    footer
        .getStringTypes()
        .forEach((column, type) -> stringTypes.put(FileOptions.STRING_TYPE_PREFIX + column, type));
    return new InferredSchema(
        new Schema(fields),
        stringTypes.isEmpty() ? options : options.withDefaults(stringTypes),
        footer.getRowCount(),
        List.of());
  }

  /** Samples {@code files} in order, and again if a later one decides an earlier one's dialect. */
  private InferredSchema sampleTable(
      List<DataFile> files, boolean hasAllFiles, FileOptions options) {
    long sampleChars = TextSampler.getDefaultSampleChars(options);
    try {
      return sampleText(new SampleKey(files, hasAllFiles, options, sampleChars));
    } catch (WillowException e) {
      if (!CsvTableDialect.isAmbiguity(e)) {
        throw e;
      }
      return sampleText(
          new SampleKey(files, hasAllFiles, addCsvDialect(files, options), sampleChars));
    }
  }

  /** Returns {@code options} with the dialect that the attached CSV {@code files} prove. */
  public FileOptions addCsvDialect(List<DataFile> files, FileOptions options) {
    return csvDialect.addProvenOptions(files, options);
  }

  private InferredSchema sampleText(SampleKey key) {
    InferredSchema inferred = textSchemas.getIfPresent(key);
    if (inferred == null) {
      inferred =
          TextSampler.inferSchema(opener, key.files, key.hasAllFiles, key.options, key.sampleChars);
      textSchemas.put(key, inferred);
    }
    return inferred;
  }

  /**
   * Returns splits of at most about {@code targetBytes} of decoded {@code columns}, in file order,
   * without the partitions and row groups that {@code mayMatch} rejects.
   */
  public List<ScanSplit> planSplits(
      List<TableFile> files,
      Schema columns,
      Predicate<List<ColumnStatistics>> mayMatch,
      long targetBytes) {
    return ConcurrentIo.map(
            files.stream()
                .filter(
                    file ->
                        mayMatch.test(
                            HivePartitions.getStatistics(file.partitionValues(), columns))),
            file -> getFooter(file.file()).splitRowGroups(file, columns, mayMatch))
        .flatMap(splits -> mergeAdjacentSplits(splits, targetBytes).stream())
        .toList();
  }

  /**
   * Estimates a column's profile from evenly spaced footers of a table with {@code rowCount} rows.
   */
  ColumnProfile profileColumn(List<TableFile> files, Field column, long rowCount) {
    ColumnProfiler profiler = new ColumnProfiler(column.type());
    int sampleCount = Math.min(files.size(), MAX_PROFILED_FILES);
    ConcurrentIo.map(
            IntStream.range(0, sampleCount)
                .mapToObj(
                    index -> files.get(index * (files.size() - 1) / Math.max(1, sampleCount - 1))),
            file -> Map.entry(file, getFooter(file.file())))
        .forEachOrdered(entry -> entry.getValue().profileColumn(entry.getKey(), column, profiler));
    return profiler.createProfile(rowCount);
  }

  /** Joins contiguous ranges of a file into splits of at most {@code targetBytes}. */
  public static List<ScanSplit> mergeAdjacentSplits(List<ScanSplit> splits, long targetBytes) {
    List<ScanSplit> merged = new ArrayList<>();
    for (ScanSplit split : splits) {
      ScanSplit last = merged.isEmpty() ? null : merged.getLast();
      if (last == null
          || !last.file().equals(split.file())
          || last.offset() + last.length() != split.offset()
          || last.estimatedBytes() + split.estimatedBytes() > targetBytes) {
        merged.add(split);
        continue;
      }
      merged.set(
          merged.size() - 1,
          new ScanSplit(
              last.file(),
              last.format(),
              last.offset(),
              last.length() + split.length(),
              last.partitionValues(),
              last.estimatedRowCount() + split.estimatedRowCount(),
              last.estimatedBytes() + split.estimatedBytes(),
              Math.max(last.workspaceBytes(), split.workspaceBytes())));
    }
    return merged;
  }

  private Footer getFooter(DataFile file) {
    // Loading inside the cache would block the readers of other files in the same hash bucket.
    FooterKey key = FooterKey.of(file);
    Footer footer = footers.getIfPresent(key);
    if (footer == null) {
      footer = readFooter(file);
      footers.put(key, footer);
    }
    return footer;
  }

  private Footer readFooter(DataFile file) {
    try (InputFile input =
        BufferedInputFile.readRange(
            opener, file, Math.max(0, file.length() - FOOTER_READ_BYTES), FOOTER_READ_BYTES)) {
      Footer footer = new Footer();
      FooterReader.readFooter(input, file.length(), footer);
      return footer;
    } catch (MalformedDataException e) {
      throw e.toUserError(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
