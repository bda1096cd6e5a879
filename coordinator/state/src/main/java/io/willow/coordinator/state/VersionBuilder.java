package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.willow.rpc.BlockId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives the table version that a job commits. */
record VersionBuilder(long jobId, long timeMillis, LongFunction<TableVersion> versions) {
  TableVersion buildVersion(
      String name, @Nullable TableVersion previous, CatalogChange change, List<Segment> written) {
    TableDefinition definition =
        switch (change) {
          case CatalogChange.Put put -> put.definition();
          case CatalogChange.Alter alter -> alter.definition();
          default -> requireNonNull(previous).definition();
        };
    List<Segment> segments =
        new ArrayList<>(previous == null ? List.of() : listKeptSegments(previous, change, written));
    if (change instanceof CatalogChange.MergeFiles merge) {
      // The rows that other jobs have appended meanwhile stay last.
      BitSet ordinals = findCurrentOrdinals(requireNonNull(previous), merge);
      int index = 0;
      for (int keptCount = ordinals.length() - ordinals.cardinality(); keptCount > 0; index++) {
        keptCount -= segments.get(index).getFileCount();
      }
      segments.addAll(index, written);
    } else {
      segments.addAll(written);
    }
    return new TableVersion(
        jobId,
        change instanceof CatalogChange.Rename rename ? rename.name() : name,
        definition,
        Collections.unmodifiableList(segments),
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

  private List<Segment> listKeptSegments(
      TableVersion table, CatalogChange change, List<Segment> written) {
    return switch (change) {
      case CatalogChange.Put _ -> List.of();
      case CatalogChange.Restore restore -> versions.apply(restore.versionId()).segments();
      case CatalogChange.ReplaceFiles replace ->
          removeFiles(table, BitSet.valueOf(replace.fileOrdinals()));
      case CatalogChange.MergeFiles merge -> removeFiles(table, findCurrentOrdinals(table, merge));
      case CatalogChange.Overwrite overwrite ->
          removePartitions(
              table,
              values -> values.entrySet().containsAll(overwrite.partitionValues().entrySet()));
      case CatalogChange.OverwriteWrittenPartitions _ ->
          removePartitions(
              table,
              written.stream().map(Segment::getPartitionValues).collect(Collectors.toSet())
                  ::contains);
      default -> table.segments();
    };
  }

  private static List<Segment> removePartitions(
      TableVersion table, Predicate<Map<String, String>> isRemoved) {
    return table.segments().stream()
        .filter(segment -> !isRemoved.test(segment.getPartitionValues()))
        .toList();
  }

  private static List<Segment> removeFiles(TableVersion table, BitSet ordinals) {
    List<Segment> kept = new ArrayList<>();
    int first = 0;
    for (Segment segment : table.segments()) {
      segment.addRemainder(ordinals.get(first, first + segment.getFileCount()), kept);
      first += segment.getFileCount();
    }
    return kept;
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
    return List.copyOf(history.subList(firstIndex, history.size()));
  }
}
