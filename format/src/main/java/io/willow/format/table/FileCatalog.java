package io.willow.format.table;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.format.ColumnStatistics;
import io.willow.format.HivePartitions;
import io.willow.format.MalformedDataException;
import io.willow.format.io.FileOpener;
import io.willow.format.io.FileStore;
import io.willow.format.io.InputFile;
import io.willow.format.parquet.ColumnNode;
import io.willow.format.parquet.FooterReader;
import io.willow.plan.DataFile;
import io.willow.plan.FileFormat;
import io.willow.plan.ScanSplit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** A coordinator's view of table files: schemas and splits. Thread-safe, and needs no pool. */
public final class FileCatalog {
  private static final int CONCURRENT_READS = 8;

  private final FileOpener opener;
  private final Cache<DataFile, Footer> footers =
      Caffeine.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
          .weigher((DataFile _, Footer footer) -> footer.estimateHeapBytes())
          .build();

  /** Creates a catalog that reads footers through {@code opener} and caches them by version. */
  public FileCatalog(FileOpener opener) {
    this.opener = opener;
  }

  /** Lists the file or directory at {@code location} and derives the table's schema. */
  public TableListing describe(FileStore store, String location) throws IOException {
    List<DataFile> dataFiles = store.listFiles(location);
    if (dataFiles.isEmpty()) {
      throw new WillowException(ErrorCode.FILE_NOT_FOUND, location + " has no data files");
    }
    SchemaMerger merger = new SchemaMerger();
    List<TableFile> files = new ArrayList<>();
    int rootLength = store.normalizeLocation(location).length();
    dataFiles.stream()
        .gather(Gatherers.mapConcurrent(CONCURRENT_READS, file -> Map.entry(file, getFooter(file))))
        .forEachOrdered(
            entry -> {
              DataFile file = entry.getKey();
              merger.startFile(file.location());
              for (ColumnNode column : entry.getValue().getColumns()) {
                merger.addColumn(column.name(), column.isAlwaysNull() ? null : column.type());
              }
              Map<String, String> values =
                  HivePartitions.parseDirectories(file.location().substring(rootLength));
              long rowCount = entry.getValue().getRowCount();
              files.add(new TableFile(file, FileFormat.PARQUET, values, rowCount));
            });
    List<String> partitionColumns = getPartitionColumns(files);
    for (String key : partitionColumns) {
      List<String> values =
          files.stream().map(file -> file.partitionValues().get(key)).distinct().toList();
      merger.addPartitionColumn(key, HivePartitions.inferType(values));
    }
    return new TableListing(merger.getSchema(), partitionColumns, files);
  }

  private static List<String> getPartitionColumns(List<TableFile> files) {
    TableFile first = files.getFirst();
    for (TableFile file : files) {
      if (!file.partitionValues().keySet().equals(first.partitionValues().keySet())) {
        throw new WillowException(
            ErrorCode.SCHEMA_MISMATCH,
            "%s and %s are partitioned by different columns"
                .formatted(first.file().location(), file.file().location()));
      }
    }
    return List.copyOf(first.partitionValues().keySet());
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
        .filter(file -> mayMatch.test(getPartitionStatistics(file, columns)))
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_READS,
                file -> getFooter(file.file()).splitRowGroups(file, columns, mayMatch)))
        .flatMap(splits -> mergeAdjacentSplits(splits, targetBytes).stream())
        .toList();
  }

  private static List<ColumnStatistics> getPartitionStatistics(TableFile file, Schema columns) {
    List<ColumnStatistics> statistics = new ArrayList<>();
    for (Field column : columns.fields()) {
      String text = file.partitionValues().get(HivePartitions.toKey(column.name()));
      statistics.add(
          text == null
              ? ColumnStatistics.UNKNOWN
              : ColumnStatistics.ofConstant(HivePartitions.parseValue(column, text)));
    }
    return statistics;
  }

  private static List<ScanSplit> mergeAdjacentSplits(List<ScanSplit> splits, long targetBytes) {
    List<ScanSplit> merged = new ArrayList<>();
    for (ScanSplit split : splits) {
      ScanSplit last = merged.isEmpty() ? null : merged.getLast();
      if (last == null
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
