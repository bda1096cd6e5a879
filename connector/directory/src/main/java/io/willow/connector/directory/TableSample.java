package io.willow.connector.directory;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.connector.directory.DirectoryWalker.Node;
import io.willow.filesystem.ConcurrentIo;
import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A bounded sample of a table's files, and estimates of the table's size from it. */
final class TableSample {
  /**
   * How much is listed.
   *
   * @param directoryCount up to this many directories of a level are listed; of more, an eighth as
   *     many
   * @param entryCount the entries that are read from each directory
   * @param skipsDeniedPartitions whether a partition that cannot be listed for lack of a permission
   *     counts as not sampled, so that it fails only the statements that use it
   */
  record Budget(int directoryCount, int entryCount, int fileCount, boolean skipsDeniedPartitions) {
    /** For attaching or importing, which happens once. */
    static final Budget THOROUGH = new Budget(16_384, Integer.MAX_VALUE, 1024, false);

    /** For a query that names a path. */
    static final Budget QUERY = new Budget(128, 10_000, 256, false);

    /** For finding the size and new columns of a known table. */
    static final Budget REFRESH = new Budget(32, 4096, 32, true);
  }

  /** Listings of at most this many entries in all are kept for the job's scans. */
  private static final int MAX_KEPT_ENTRY_COUNT = 20_000;

  private final DirectoryWalker walker;
  private final Budget budget;
  private final Predicate<Node> filter;
  private final AtomicInteger keptEntryCount = new AtomicInteger();
  private final List<Node> unlistedDirectories = new ArrayList<>();
  private List<Node> files = new ArrayList<>();
  private double fileCount;
  private double sizeBytes;
  private boolean isTruncated;

  /** What one directory has. Its sampled files are evenly spaced, and include the newest. */
  private static final class Summary {
    final List<Node> directories = new ArrayList<>();
    List<Node> files = new ArrayList<>();
    @Nullable Node newestFile;
    long stride = 1;
    long fileCount;
    long sizeBytes;
    boolean isTruncated;

    void addFile(Node file, int maxCount) {
      if (fileCount++ % stride == 0) {
        files.add(file);
      }
      if (files.size() > 2 * maxCount) {
        List<Node> all = files;
        files =
            IntStream.range(0, maxCount + 1)
                .mapToObj(index -> all.get(2 * index))
                .collect(Collectors.toCollection(ArrayList::new));
        stride *= 2;
      }
      sizeBytes += file.entry().length();
      if (newestFile == null
          || file.entry().modifiedMillis() >= newestFile.entry().modifiedMillis()) {
        newestFile = file;
      }
    }
  }

  TableSample(DirectoryWalker walker, List<Node> roots, Predicate<Node> filter, Budget budget) {
    this.walker = walker;
    this.filter = filter;
    this.budget = budget;
    double weight = 1;
    for (List<Node> level = roots; !level.isEmpty(); ) {
      boolean hasOnlyFiles = level.stream().noneMatch(Node::isDirectory);
      List<Node> listed =
          level.size() <= budget.directoryCount || hasOnlyFiles
              ? level
              : selectEvenly(level, budget.directoryCount / 8);
      if (listed.size() < level.size()) {
        isTruncated = true;
        unlistedDirectories.addAll(level);
        weight = weight * level.size() / listed.size();
      }
      level = listLevel(listed, weight);
    }
    files.sort(Comparator.comparing(file -> file.entry().location()));
    if (files.size() > budget.fileCount) {
      Set<Node> selected = new HashSet<>(selectEvenly(files, budget.fileCount - 1));
      selected.add(
          Collections.max(files, Comparator.comparingLong(file -> file.entry().modifiedMillis())));
      files = files.stream().filter(selected::contains).toList();
    }
  }

  /** Returns the directories of the next level. */
  private List<Node> listLevel(List<Node> level, double weight) {
    int maxFileCount =
        Math.max(level.size() > budget.fileCount ? 1 : 8, budget.fileCount / level.size());
    List<Node> next = new ArrayList<>();
    ConcurrentIo.map(level.stream(), directory -> trySummarizeDirectory(directory, maxFileCount))
        .forEachOrdered(
            summary -> {
              next.addAll(summary.directories);
              files.addAll(summary.files);
              if (summary.newestFile != null && !summary.files.contains(summary.newestFile)) {
                files.add(summary.newestFile);
              }
              fileCount += weight * summary.fileCount;
              sizeBytes += weight * summary.sizeBytes;
              isTruncated |= summary.isTruncated;
            });
    return next;
  }

  private Summary trySummarizeDirectory(Node directory, int maxFileCount) throws IOException {
    try {
      return summarizeDirectory(directory, maxFileCount);
    } catch (WillowException e) {
      if (e.code() != ErrorCode.PERMISSION_DENIED
          || !budget.skipsDeniedPartitions
          || directory.segments().isEmpty()) {
        throw e;
      }
      Summary skipped = new Summary();
      skipped.isTruncated = true;
      return skipped;
    }
  }

  private Summary summarizeDirectory(Node directory, int maxFileCount) throws IOException {
    Summary summary = new Summary();
    List<Node> kept = new ArrayList<>();
    int count = 0;
    Iterator<Node> children = walker.listChildren(directory, /* isPinned= */ false).iterator();
    for (; count < budget.entryCount && children.hasNext(); count++) {
      Node child = children.next();
      if (count < MAX_KEPT_ENTRY_COUNT) {
        kept.add(child);
      }
      if (filter.test(child) && child.isDirectory()) {
        summary.directories.add(child);
      } else if (filter.test(child)) {
        summary.addFile(child, maxFileCount);
      }
    }
    summary.isTruncated = children.hasNext();
    if (!summary.isTruncated && keptEntryCount.addAndGet(count) <= MAX_KEPT_ENTRY_COUNT) {
      walker.keepListing(directory, kept);
    }
    return summary;
  }

  /** Includes the first and the last node. */
  private static List<Node> selectEvenly(List<Node> nodes, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> nodes.get((int) (index * (nodes.size() - 1L) / (count - 1))))
        .toList();
  }

  List<Node> getFiles() {
    return files;
  }

  List<DataFile> getDataFiles() {
    return files.stream().map(file -> file.entry().toDataFile()).toList();
  }

  /** Returns the sampled files, and the directories that may have others. */
  Stream<Node> streamKnownNodes() {
    return Stream.concat(files.stream(), unlistedDirectories.stream());
  }

  /** Returns whether part of the table was not listed. */
  boolean isTruncated() {
    return isTruncated;
  }

  boolean hasAllFiles() {
    return !isTruncated && files.size() == getFileCount();
  }

  long getFileCount() {
    return Math.round(fileCount);
  }

  long getSizeBytes() {
    return Math.round(sizeBytes);
  }
}
