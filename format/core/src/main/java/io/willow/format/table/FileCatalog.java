package io.willow.format.table;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileOpener;
import io.willow.format.ColumnProfiler;
import io.willow.format.ColumnStatistics;
import io.willow.format.FileMetadata;
import io.willow.format.FileOptions;
import io.willow.format.Formats;
import io.willow.format.HivePartitions;
import io.willow.format.InferredSchema;
import io.willow.format.MalformedDataException;
import io.willow.format.SampledFormat;
import io.willow.format.SelfDescribingFormat;
import io.willow.format.TableFile;
import io.willow.format.TypeMerger;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.ScanSplit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A coordinator's view of table files: schemas and splits. Thread-safe, and needs no pool. */
public final class FileCatalog {

  private static final int MAX_PROFILED_FILES = 32;

  /** The footers of more attached files are also processed concurrently if they are cached. */
  private static final int MAX_SEQUENTIAL_FILES = 64;

  /** Jobs replace stored files constantly, and the footers of deleted ones would fill the cache. */
  private static final Duration STORED_FOOTER_IDLE_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration ATTACHED_FOOTER_IDLE_TIMEOUT = Duration.ofDays(2);

  /**
   * The version of a local file is its modification time, which archives and copies preserve. The
   * inode and the change time are not part of it, because hosts can disagree on them.
   */
  private record FooterKey(SelfDescribingFormat format, DataFile file, Map<String, Object> inode) {
    static FooterKey of(TableFile file) {
      return of((SelfDescribingFormat) Formats.getFormat(file.format()), file.file());
    }

    static FooterKey of(SelfDescribingFormat format, DataFile file) {
      if (file.version().isEmpty() || !file.location().startsWith("/")) {
        return new FooterKey(format, file, Map.of());
      }
      try {
        return new FooterKey(
            format, file, Files.readAttributes(Path.of(file.location()), "unix:ino,ctime"));
      } catch (IOException _) {
        // Opening the file reports the cause.
        return new FooterKey(format, file, Map.of());
      }
    }
  }

  private final FileOpener opener;
  private final Map<SampledFormat, SampledFormat.Sampler> samplers = new ConcurrentHashMap<>();
  private final Cache<FooterKey, FileMetadata> footers =
      Caffeine.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
          .weigher((FooterKey _, FileMetadata footer) -> footer.estimateHeapBytes())
          .expireAfter(
              Expiry.accessing(
                  (FooterKey key, FileMetadata _) ->
                      key.file.version().isEmpty()
                          ? STORED_FOOTER_IDLE_TIMEOUT
                          : ATTACHED_FOOTER_IDLE_TIMEOUT))
          // The default wakes a thread of the common pool for each new footer.
          .executor(Runnable::run)
          .build();

  /** Jobs that are planned together often scan the same files. A failed read has no result. */
  private final Map<FooterKey, CompletableFuture<Optional<FileMetadata>>> pendingReads =
      new ConcurrentHashMap<>();

  /** Creates a catalog that reads footers through {@code opener} and caches them by version. */
  public FileCatalog(FileOpener opener) {
    this.opener = opener;
  }

  /**
   * Infers a table's format and columns from some of its files.
   *
   * @param hasAllFiles whether the table has no other files
   */
  public InferredSchema inferSchema(List<DataFile> files, boolean hasAllFiles, FileOptions given) {
    FileOptions options = given.withFormatOf(files);
    SchemaMerger merger = new SchemaMerger();
    if (options.getFileFormat() instanceof SampledFormat format) {
      InferredSchema sample = getSampler(format).sampleTable(files, hasAllFiles, options);
      merger.addSchema(sample.schema());
      return new InferredSchema(
          merger.getSchema(), sample.options(), sample.rowCount(), sample.warnings());
    }
    List<InferredSchema> samples =
        ConcurrentIo.map(files.stream(), file -> inspectFile(file, options)).toList();
    return new InferredSchema(
        SchemaMerger.mergeSchemas(
            samples.stream()
                .limit(options.getFlag("mergeschema", true) ? samples.size() : 1)
                .map(InferredSchema::schema)
                .toList(),
            options.getFileFormat()),
        samples.getFirst().options(),
        samples.stream().mapToLong(InferredSchema::rowCount).sum(),
        List.of());
  }

  /**
   * Returns the columns of one file, from its footer or its first records. A column without values
   * has {@link TypeMerger#UNKNOWN}, or is missing.
   */
  public InferredSchema inspectFile(DataFile file, FileOptions options) {
    return switch (options.getFileFormat()) {
      case SampledFormat format -> getSampler(format).sampleFile(file, options);
      case SelfDescribingFormat format ->
          getFooter(FooterKey.of(format, file)).inferSchema(options);
    };
  }

  /** Returns {@code options} with the dialect that the attached {@code files} prove. */
  public FileOptions addProvenOptions(List<DataFile> files, FileOptions options) {
    return options.getFileFormat() instanceof SampledFormat format
        ? getSampler(format).addProvenOptions(files, options)
        : options;
  }

  /** See {@link FileMetadata#hasColumn}. The file's format is self-describing. */
  public boolean hasColumn(TableFile file, Schema scanned, String name) {
    return getFooter(file).hasColumn(file, scanned, name);
  }

  /**
   * Fails if two of {@code files} have different records as one union member of {@code scanned}.
   */
  public Stream<TableFile> checkUnions(Stream<TableFile> files, Schema scanned) {
    Map<String, Map.Entry<String, String>> firstMembers = new ConcurrentHashMap<>();
    return ConcurrentIo.map(
        files,
        file -> {
          String location = file.file().location();
          for (Map.Entry<String, String> member : getFooter(file).getUnionMembers().entrySet()) {
            String path = member.getKey();
            Map.Entry<String, String> first =
                firstMembers.computeIfAbsent(path, _ -> Map.entry(member.getValue(), location));
            if (!first.getKey().equals(member.getValue())
                && scanned.indexOf(path.substring(0, path.indexOf('.'))) >= 0) {
              throw new WillowException(
                  ErrorCode.SCHEMA_MISMATCH,
                  "%s is the record %s in %s, but %s in %s. Give the table a schema with option avroSchema"
                      .formatted(
                          path, first.getKey(), first.getValue(), member.getValue(), location));
            }
          }
          return file;
        });
  }

  private SampledFormat.Sampler getSampler(SampledFormat format) {
    return samplers.computeIfAbsent(format, _ -> format.createSampler(opener));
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
    List<TableFile> matching =
        files.stream()
            .filter(
                file ->
                    mayMatch.test(HivePartitions.getStatistics(file.partitionValues(), columns)))
            .toList();
    return mapFooters(matching, (file, footer) -> footer.splitFile(file, columns, mayMatch))
        .flatMap(splits -> mergeAdjacentSplits(splits, targetBytes).stream())
        .toList();
  }

  /**
   * Estimates a column's profile from evenly spaced footers of a table with {@code rowCount} rows.
   */
  ColumnProfile profileColumn(List<TableFile> files, Field column, long rowCount) {
    ColumnProfiler profiler = new ColumnProfiler(column.type());
    int sampleCount = Math.min(files.size(), MAX_PROFILED_FILES);
    List<TableFile> sample =
        IntStream.range(0, sampleCount)
            .mapToObj(index -> files.get(index * (files.size() - 1) / Math.max(1, sampleCount - 1)))
            .toList();
    mapFooters(sample, Map::entry)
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

  /** Maps in order. Using a cached footer costs far less than handing it to another thread. */
  private <R> Stream<R> mapFooters(
      List<TableFile> files, BiFunction<TableFile, FileMetadata, R> mapper) {
    if (files.size() > MAX_SEQUENTIAL_FILES && !files.stream().allMatch(this::isCachedStoredFile)) {
      return ConcurrentIo.map(files.stream(), file -> mapper.apply(file, getFooter(file)));
    }
    FileMetadata[] found = new FileMetadata[files.size()];
    Map<Integer, FooterKey> missing = new LinkedHashMap<>();
    for (int index = 0; index < found.length; index++) {
      FooterKey key = FooterKey.of(files.get(index));
      if (footers.getIfPresent(key) instanceof FileMetadata footer) {
        found[index] = footer;
      } else {
        missing.put(index, key);
      }
    }
    if (missing.size() == 1) {
      missing.forEach((index, key) -> found[index] = getFooter(key));
    } else if (!missing.isEmpty()) {
      ConcurrentIo.map(
              missing.entrySet().stream(),
              entry -> Map.entry(entry.getKey(), getFooter(entry.getValue())))
          .forEachOrdered(entry -> found[entry.getKey()] = entry.getValue());
    }
    return IntStream.range(0, found.length)
        .mapToObj(index -> mapper.apply(files.get(index), found[index]));
  }

  /** The key of such a file takes no system call. */
  private boolean isCachedStoredFile(TableFile file) {
    return file.file().version().isEmpty() && footers.asMap().containsKey(FooterKey.of(file));
  }

  private FileMetadata getFooter(TableFile file) {
    return getFooter(FooterKey.of(file));
  }

  /** Loading inside the cache would block the readers of other files in the same hash bucket. */
  private FileMetadata getFooter(FooterKey key) {
    FileMetadata footer = footers.getIfPresent(key);
    if (footer != null) {
      return footer;
    }
    CompletableFuture<Optional<FileMetadata>> read = new CompletableFuture<>();
    if (pendingReads.putIfAbsent(key, read)
        instanceof CompletableFuture<Optional<FileMetadata>> earlier) {
      // The earlier read may have failed only because its job was cancelled.
      return earlier.join().orElseGet(() -> readFooter(key.format, key.file));
    }
    try {
      footer = readFooter(key.format, key.file);
      footers.put(key, footer);
      return footer;
    } finally {
      pendingReads.remove(key);
      read.complete(Optional.ofNullable(footer));
    }
  }

  private FileMetadata readFooter(SelfDescribingFormat format, DataFile file) {
    try {
      return format.readMetadata(file, opener);
    } catch (MalformedDataException e) {
      throw e.toUserError(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
