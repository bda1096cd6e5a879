package io.willow.format.table;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.filesystem.FileOpener;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.InputFile;
import io.willow.format.ColumnStatistics;
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.MalformedDataException;
import io.willow.format.parquet.FooterReader;
import io.willow.plan.ColumnProfile;
import io.willow.plan.DataFile;
import io.willow.plan.FileFormat;
import io.willow.plan.ScanSplit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** A coordinator's view of table files: schemas and splits. Thread-safe, and needs no pool. */
public final class FileCatalog {
  static final int CONCURRENT_READS = 8;
  private static final long MAX_UNSPLIT_TEXT_BYTES = 32 << 20;
  private static final long TEXT_SPLIT_BYTES = 8 << 20;

  /** Weights text against decoded Parquet, which takes far less time per byte. */
  private static final long TEXT_COST_FACTOR = 4;

  private static final long GZIP_RATIO = 5;
  private static final int MAX_PROFILED_FILES = 32;

  /** The approximate heap of one file or column in a listing. */
  private static final int LISTING_ENTRY_BYTES = 512;

  /** Jobs replace stored files constantly, and the footers of deleted ones would fill the cache. */
  private static final Duration STORED_FOOTER_IDLE_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration ATTACHED_FOOTER_IDLE_TIMEOUT = Duration.ofDays(2);

  private final FileOpener opener;
  private final Cache<DataFile, Footer> footers =
      Caffeine.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
          .weigher((DataFile _, Footer footer) -> footer.estimateHeapBytes())
          .expireAfter(
              Expiry.accessing(
                  (DataFile file, Footer _) ->
                      file.version().isEmpty()
                          ? STORED_FOOTER_IDLE_TIMEOUT
                          : ATTACHED_FOOTER_IDLE_TIMEOUT))
          .build();

  /** A {@link DataFile} includes its version, so a changed file gives another key. */
  private record ListingKey(String location, FileOptions options, List<DataFile> files) {}

  /** Spares each job the sampling of text files and the merging of schemas. */
  private final Cache<ListingKey, TableListing> listings =
      Caffeine.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 32 / LISTING_ENTRY_BYTES)
          .weigher(
              (ListingKey _, TableListing listing) ->
                  listing.files().size() + listing.schema().size())
          .build();

  /** Creates a catalog that reads footers through {@code opener} and caches them by version. */
  public FileCatalog(FileOpener opener) {
    this.opener = opener;
  }

  /** Lists the file or directory at {@code location} and derives the table's schema. */
  public TableListing describe(FileStore store, String location, Map<String, String> options)
      throws IOException {
    String directory = store.normalizeLocation(location);
    ListingKey key =
        new ListingKey(directory, new FileOptions(options), store.listFiles(directory));
    TableListing listing = listings.getIfPresent(key);
    if (listing == null) {
      listing =
          new TableDescriber(store, directory, key.options(), this::getFooter)
              .describeTable(key.files());
      listings.put(key, listing);
    }
    return listing;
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
    return files.stream()
        .filter(
            file -> mayMatch.test(HivePartitions.getStatistics(file.partitionValues(), columns)))
        .gather(
            Gatherers.mapConcurrent(CONCURRENT_READS, file -> splitFile(file, columns, mayMatch)))
        .flatMap(splits -> mergeAdjacentSplits(splits, targetBytes).stream())
        .toList();
  }

  /** Estimates a column's profile from evenly spaced footers, the first and the last included. */
  public ColumnProfile profileColumn(List<TableFile> files, Field column) {
    return profileColumn(files, column, files.stream().mapToLong(TableFile::rowCount).sum());
  }

  /** As above, for a sample of the files of a table with {@code rowCount} rows. */
  ColumnProfile profileColumn(List<TableFile> files, Field column, long rowCount) {
    ColumnProfiler profiler = new ColumnProfiler(column.type());
    int sampleCount = Math.min(files.size(), MAX_PROFILED_FILES);
    IntStream.range(0, sampleCount)
        .mapToObj(index -> files.get(index * (files.size() - 1) / Math.max(1, sampleCount - 1)))
        .filter(file -> !(file.format() instanceof FileFormat.Text))
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_READS, file -> Map.entry(file, getFooter(file.file()))))
        .forEachOrdered(entry -> entry.getValue().profileColumn(entry.getKey(), column, profiler));
    return profiler.createProfile(rowCount);
  }

  private List<ScanSplit> splitFile(
      TableFile file, Schema columns, Predicate<List<ColumnStatistics>> mayMatch) {
    if (!(file.format() instanceof FileFormat.Text text)) {
      return getFooter(file.file()).splitRowGroups(file, columns, mayMatch);
    }
    long length = file.file().length();
    long splitCount =
        text.encoding().isSplittable() && length > MAX_UNSPLIT_TEXT_BYTES
            ? length / TEXT_SPLIT_BYTES
            : 1;
    long costFactor = TEXT_COST_FACTOR * (text.encoding().isGzipped() ? GZIP_RATIO : 1);
    List<ScanSplit> splits = new ArrayList<>();
    for (long index = 0; index < splitCount; index++) {
      long start = length * index / splitCount;
      long bytes = length * (index + 1) / splitCount - start;
      splits.add(
          new ScanSplit(
              file.file(),
              text,
              start,
              bytes,
              file.partitionValues(),
              file.rowCount() / splitCount,
              bytes * costFactor,
              0));
    }
    return splits;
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
    return footers.get(file, this::readFooter);
  }

  private Footer readFooter(DataFile file) {
    try (InputFile input = opener.open(file)) {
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
