package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.willow.rpc.BlockId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives the table version that a job commits. */
record VersionBuilder(
    long jobId, long timeMillis, LongFunction<TableVersion> versions, PageCatalog pages) {
  TableVersion buildVersion(
      String name, @Nullable TableVersion previous, CatalogChange change, List<Segment> written) {
    TableDefinition definition =
        switch (change) {
          case CatalogChange.Put put -> put.definition();
          case CatalogChange.Alter alter -> alter.definition();
          default -> requireNonNull(previous).definition();
        };
    SegmentListBuilder files = new SegmentListBuilder(pages);
    if (previous == null) {
      written.forEach(files::addSegment);
    } else {
      addSegments(previous, change, written, files);
    }
    return new TableVersion(
        jobId,
        change instanceof CatalogChange.Rename rename ? rename.name() : name,
        definition,
        files.build(),
        timeMillis,
        previous == null ? List.of() : listHistory(previous, definition, change),
        change instanceof CatalogChange.MergeFiles);
  }

  boolean hasEffect(@Nullable TableVersion previous, CatalogChange change) {
    return switch (change) {
      case CatalogChange.None _ -> false;
      case CatalogChange.MergeFiles merge ->
          previous != null
              && findCurrentOrdinals(previous, merge).cardinality()
                  == BitSet.valueOf(merge.fileOrdinals()).cardinality();
      default -> true;
    };
  }

  /**
   * Compares files, since replicas that migrated an earlier format can differ in their segments.
   */
  private BitSet findCurrentOrdinals(TableVersion current, CatalogChange.MergeFiles merge) {
    BitSet ordinals = BitSet.valueOf(merge.fileOrdinals());
    Set<BlockId> merged = new HashSet<>();
    int first = 0;
    for (Segment segment : versions.apply(merge.versionId()).segments()) {
      ordinals.get(first, first + segment.getFileCount()).stream()
          .forEach(index -> merged.add(segment.getBlock(index).id()));
      first += segment.getFileCount();
    }
    return current.findOrdinals(merged);
  }

  /** Adds the segments that remain of {@code table}, and {@code written}. */
  private void addSegments(
      TableVersion table, CatalogChange change, List<Segment> written, SegmentListBuilder files) {
    switch (change) {
      case CatalogChange.Put _ -> {}
      case CatalogChange.Restore restore ->
          versions.apply(restore.versionId()).files().pages().forEach(files::addPage);
      case CatalogChange.ReplaceFiles replace ->
          removeFiles(table, BitSet.valueOf(replace.fileOrdinals()), List.of(), files);
      case CatalogChange.MergeFiles merge -> {
        // The rows that other jobs have appended meanwhile stay last.
        removeFiles(table, findCurrentOrdinals(table, merge), written, files);
        return;
      }
      case CatalogChange.Overwrite overwrite ->
          removePartitions(
              table,
              values -> values.entrySet().containsAll(overwrite.partitionValues().entrySet()),
              files);
      case CatalogChange.OverwriteWrittenPartitions _ ->
          removePartitions(
              table,
              written.stream().map(Segment::getPartitionValues).collect(Collectors.toSet())
                  ::contains,
              files);
      default -> table.files().pages().forEach(files::addPage);
    }
    written.forEach(files::addSegment);
  }

  private void removePartitions(
      TableVersion table, Predicate<Map<String, String>> isRemoved, SegmentListBuilder files) {
    for (SegmentPage page : table.files().pages()) {
      List<Segment> kept =
          pages.readSegments(page).stream()
              .filter(segment -> !isRemoved.test(segment.getPartitionValues()))
              .toList();
      if (kept.size() == page.segmentCount()) {
        files.addPage(page);
      } else {
        kept.forEach(files::addSegment);
      }
    }
  }

  /** {@code replacements} take the position of the last removed file, or else the first. */
  private void removeFiles(
      TableVersion table, BitSet ordinals, List<Segment> replacements, SegmentListBuilder files) {
    if (ordinals.isEmpty()) {
      replacements.forEach(files::addSegment);
    }
    int first = 0;
    for (SegmentPage page : table.files().pages()) {
      int pageEnd = first + (int) page.totals().fileCount();
      if (ordinals.get(first, pageEnd).isEmpty()) {
        files.addPage(page);
        first = pageEnd;
        continue;
      }
      for (Segment segment : pages.readSegments(page)) {
        int end = first + segment.getFileCount();
        BitSet removed = ordinals.get(first, end);
        if (first < ordinals.length() && ordinals.length() <= end) {
          BitSet withoutTail = (BitSet) removed.clone();
          withoutTail.set(removed.length(), segment.getFileCount());
          segment.addRemainder(withoutTail, files::addSegment);
          replacements.forEach(files::addSegment);
          removed.set(0, removed.length());
        }
        segment.addRemainder(removed, files::addSegment);
        first = end;
      }
    }
  }

  private List<Long> listHistory(
      TableVersion previous, TableDefinition definition, CatalogChange change) {
    // A replaced table has unrelated columns, so the files of its versions could not be restored.
    if (change instanceof CatalogChange.Put
        || !(definition instanceof TableDefinition.Managed managed)) {
      return List.of();
    }
    List<Long> history = new ArrayList<>(previous.history());
    history.add(previous.id());
    if (change instanceof CatalogChange.ExpireVersions expire) {
      history.removeAll(expire.versionIds());
    }
    // A compaction's version has the rows of its predecessor, so the two count as one.
    int remainingCount = managed.getHistoryLength();
    if (remainingCount > 0 && change instanceof CatalogChange.MergeFiles) {
      remainingCount++;
    }
    int firstIndex = history.size();
    while (firstIndex > 0 && remainingCount > 0) {
      if (!versions.apply(history.get(--firstIndex)).isCompaction()) {
        remainingCount--;
      }
    }
    return VersionHistory.shareIds(history.subList(firstIndex, history.size()), previous.history());
  }
}
