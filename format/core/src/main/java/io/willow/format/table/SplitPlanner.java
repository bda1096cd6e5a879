package io.willow.format.table;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.filesystem.FileStores;
import io.willow.format.Formats;
import io.willow.format.SelfDescribingFormat;
import io.willow.format.StatisticsPruner;
import io.willow.format.TableFile;
import io.willow.plan.expression.Expression;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ScanSplit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the files of a manifest into splits, lazily and with a bounded number of footer reads. A
 * file whose footer is not read is cut into equal byte ranges, sized from a sample of the others.
 */
public final class SplitPlanner {
  public static final int MAX_PROFILED_FILES = 32;

  /** A scan of more files reads only the footers of its largest ones. */
  private static final int MAX_DIVIDED_FILE_COUNT = 512;

  /**
   * Decoded. Whole files would make tasks, and the samples of a sort, too coarse for many cores.
   */
  private static final long MIN_RANGE_BYTES = 8 << 20;

  private static final int SAMPLE_FILE_COUNT = 8;

  /** A large scan with a filter may read the footers of this many pages of files, to skip some. */
  private static final int MAX_PRUNED_PAGE_COUNT = 32;

  private static final int PROBED_FILES_PER_PAGE = 4;

  private static final long MAX_UNDIVIDED_BYTES = 256 << 20;

  /** Reading the footer of a smaller file from object storage takes as long as scanning it. */
  private static final long MAX_UNDIVIDED_REMOTE_BYTES = 8 << 20;

  private final FileCatalog footers;

  public SplitPlanner(FileCatalog footers) {
    this.footers = footers;
  }

  /**
   * {@code sample} has up to {@link #MAX_PROFILED_FILES} files of a table with {@code rowCount}
   * rows.
   */
  public ColumnProfile profileColumn(List<TableFile> sample, Field column, long rowCount) {
    return footers.profileColumn(sample, column, rowCount);
  }

  /** Closing the result closes {@code files}. */
  public Stream<ScanSplit> planSplits(
      Stream<TableFile> files, Schema columns, List<Expression> filters, long targetBytes) {
    Stream<List<TableFile>> pages = files.gather(Gatherers.windowFixed(MAX_DIVIDED_FILE_COUNT));
    Scan scan = new Scan(columns, filters, targetBytes);

    return pages
        .flatMap(page -> scan.planPage(page).stream())
        .map(
            split ->
                ((SelfDescribingFormat) Formats.getFormat(split.format())).addWorkspace(split));
  }

  /** A table may list one file several times, also with other partition values or deletes. */
  private record SplitSource(
      DataFile file, FileFormat format, Map<String, String> partitionValues) {}

  private final class Scan {
    private final Schema columns;
    private final List<Expression> filters;
    private final long targetBytes;
    private boolean isLarge;
    private int pageCount;
    private @Nullable Sample sample;

    private record Sample(
        double bytesPerRow, long rowGroupRowCount, long workspaceBytes, long maxFileBytes) {}

    Scan(Schema columns, List<Expression> filters, long targetBytes) {
      this.columns = columns;
      this.filters = filters;
      this.targetBytes = targetBytes;
    }

    List<ScanSplit> planPage(List<TableFile> page) {
      isLarge |= page.size() == MAX_DIVIDED_FILE_COUNT;
      boolean isPruned = ++pageCount <= MAX_PRUNED_PAGE_COUNT && isLarge && canSkipFiles(page);
      Predicate<TableFile> isDivided =
          file ->
              isPruned
                  || (page.size() <= SAMPLE_FILE_COUNT && !isLarge)
                  || file.file().length() > getMaxUndividedBytes(file);
      Map<SplitSource, List<ScanSplit>> divided =
          readSplits(page.stream().filter(isDivided).toList());
      List<ScanSplit> splits = new ArrayList<>();
      for (TableFile file : page) {
        if (isDivided.test(file)) {
          splits.addAll(
              divided.getOrDefault(
                  new SplitSource(file.file(), file.format(), file.partitionValues()), List.of()));
        } else if (file.rowCount() > 0) {
          splits.addAll(estimateSplits(file, getSample(page)));
        }
      }
      return splits;
    }

    /** Returns the splits of one occurrence of each entry. */
    private Map<SplitSource, List<ScanSplit>> readSplits(List<TableFile> files) {
      return footers
          .planSplits(
              files,
              columns,
              statistics -> StatisticsPruner.mayMatch(filters, statistics),
              targetBytes)
          .stream()
          .distinct()
          .collect(
              Collectors.groupingBy(
                  split -> new SplitSource(split.file(), split.format(), split.partitionValues())));
    }

    /**
     * Returns whether the filters exclude one of a few evenly spaced files. A task for each such
     * file would cost far more than its footer, and its job would be sized for rows that it never
     * reads. On object storage, each page would add round trips to every filtered scan.
     */
    private boolean canSkipFiles(List<TableFile> page) {
      if (filters.isEmpty() || FileStores.isRemote(page.getFirst().file().location())) {
        return false;
      }
      List<TableFile> probed =
          IntStream.range(0, PROBED_FILES_PER_PAGE)
              .map(index -> index * (page.size() - 1) / (PROBED_FILES_PER_PAGE - 1))
              .distinct()
              .mapToObj(page::get)
              .filter(file -> file.rowCount() > 0)
              .toList();
      return readSplits(probed).size() < probed.size();
    }

    private long getMaxUndividedBytes(TableFile file) {
      if (isLarge) {
        return MAX_UNDIVIDED_BYTES;
      }
      return FileStores.isRemote(file.file().location()) ? MAX_UNDIVIDED_REMOTE_BYTES : 0;
    }

    private Sample getSample(List<TableFile> page) {
      if (sample == null) {
        List<TableFile> largest =
            page.stream()
                .sorted(Comparator.comparingLong(file -> -file.file().length()))
                .limit(SAMPLE_FILE_COUNT)
                .toList();
        List<ScanSplit> splits = footers.planSplits(largest, columns, _ -> true, 1);
        sample =
            new Sample(
                splits.stream().mapToDouble(ScanSplit::estimatedBytes).sum()
                    / Math.max(1, splits.stream().mapToLong(ScanSplit::estimatedRowCount).sum()),
                splits.stream().mapToLong(ScanSplit::estimatedRowCount).max().orElse(1),
                ScanSplit.getMinimumBytes(splits),
                largest.getFirst().file().length());
      }
      return sample;
    }

    private List<ScanSplit> estimateSplits(TableFile file, Sample sample) {
      long length = file.file().length();
      long rowCount = file.rowCount();
      // The bitmap of deleted rows is sized from a split's row count, which must then be exact.
      boolean hasDeletes = file.format().hasDeletes();
      long rangeRowCount =
          Math.max(
              sample.rowGroupRowCount(),
              (long) (Math.max(targetBytes, MIN_RANGE_BYTES) / sample.bytesPerRow()));
      long rangeCount = hasDeletes ? 1 : Math.max(1, rowCount / Math.max(1, rangeRowCount));
      List<ScanSplit> splits = new ArrayList<>();
      for (long index = 0; index < rangeCount; index++) {
        long offset = length * index / rangeCount;
        long rows = rowCount * (index + 1) / rangeCount - rowCount * index / rangeCount;
        splits.add(
            new ScanSplit(
                file.file(),
                file.format(),
                offset,
                length * (index + 1) / rangeCount - offset,
                file.partitionValues(),
                rows,
                (long) Math.ceil(rows * sample.bytesPerRow()),
                length <= 2 * sample.maxFileBytes()
                    ? sample.workspaceBytes()
                    : ScanSplit.MAX_WORKSPACE_BYTES));
      }
      return splits;
    }
  }
}
