package io.willow.coordinator.state;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Since;
import io.willow.columnar.WillowException;
import io.willow.format.HivePartitions;
import io.willow.rpc.BlockId;
import io.willow.spi.TableRecord;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The immutable content of a table between two commits.
 *
 * @param id the id of the job that committed this version
 * @param files a managed table's files in row order; empty for other tables
 * @param history the ids of the earlier versions that the table keeps, oldest first
 * @param isCompaction an automatic compaction made the version; false before format version 7
 */
public record TableVersion(
    long id,
    String name,
    TableDefinition definition,
    SegmentList files,
    long committedAtMillis,
    List<Long> history,
    boolean isCompaction,
    Totals totals) {
  static final char HISTORY_SEPARATOR = '\0';

  /** One file of a managed table. */
  public record Block(
      BlockId id, long sizeBytes, long rowCount, Map<String, String> partitionValues) {}

  public record Totals(long rowCount, long sizeBytes, long fileCount) {}

  /** {@code segments} is empty since feature level 8, and {@code pages} before. */
  public record Snapshot(
      long id,
      String name,
      TableDefinition definition,
      List<Segment.Snapshot> segments,
      long committedAtMillis,
      List<Long> history,
      boolean isCompaction,
      @Since(8) List<SegmentPage> pages) {}

  TableVersion(
      long id,
      String name,
      TableDefinition definition,
      SegmentList files,
      long committedAtMillis,
      List<Long> history,
      boolean isCompaction) {
    this(
        id,
        name,
        definition,
        files,
        committedAtMillis,
        history,
        isCompaction,
        computeTotals(definition, files));
  }

  private static Totals computeTotals(TableDefinition definition, SegmentList files) {
    if (definition.findRecord() instanceof TableRecord record) {
      return new Totals(record.rowCount(), record.sizeBytes(), record.fileCount());
    }
    List<Totals> totals = files.pages().stream().map(SegmentPage::totals).toList();
    if (totals.size() == 1) {
      return totals.getFirst();
    }
    return new Totals(
        totals.stream().mapToLong(Totals::rowCount).sum(),
        totals.stream().mapToLong(Totals::sizeBytes).sum(),
        totals.stream().mapToLong(Totals::fileCount).sum());
  }

  /** Returns a list for one thread, which reads the segments from the store. */
  public List<Segment> segments() {
    return files.createView();
  }

  /** Returns the key of an earlier version in a job's snapshot. */
  public static String formatHistoryKey(String name, long versionId) {
    return name + HISTORY_SEPARATOR + versionId;
  }

  public long getRowCount() {
    return totals.rowCount();
  }

  public long getSizeBytes() {
    return totals.sizeBytes();
  }

  /**
   * Returns whether the table has a partition for the empty string, as version 0.1 wrote them. Such
   * a table tells that value from NULL, or a rewrite of its files would change their rows.
   */
  public boolean hasEmptyPartitionValue() {
    return files.pages().stream().anyMatch(SegmentPage::hasEmptyValue);
  }

  /**
   * Throws if a written partition has NULL where a stored one has the empty string. New rows store
   * both as NULL, so it is unknown which of the two partitions they replace.
   */
  public void checkDynamicOverwrite(Stream<Map<String, String>> writtenPartitions) {
    if (!hasEmptyPartitionValue()) {
      return;
    }
    Set<Map<String, String>> written = writtenPartitions.collect(Collectors.toSet());
    for (Segment segment : segments()) {
      Map<String, String> values = new TreeMap<>(segment.getPartitionValues());
      List<String> emptyColumns =
          values.keySet().stream().filter(column -> "".equals(values.get(column))).toList();
      emptyColumns.forEach(column -> values.put(column, HivePartitions.formatValue(null)));
      if (!emptyColumns.isEmpty() && written.contains(values)) {
        throw new WillowException(
            ErrorCode.INVALID_QUERY,
            """
            Table %1$s has a partition with %2$s = '' from an earlier release. New rows store that value \
            as NULL, so this overwrite could replace either partition. First run UPDATE %1$s SET %2$s = NULL WHERE %2$s = ''\
            """
                .formatted(name, emptyColumns.getFirst()));
      }
    }
  }

  /** Returns the positions of those {@code blockIds} that this version has. */
  public BitSet findOrdinals(Set<BlockId> blockIds) {
    Set<Long> jobIds = blockIds.stream().map(BlockId::getJobId).collect(Collectors.toSet());
    BitSet ordinals = new BitSet();
    int first = 0;
    for (Segment segment : segments()) {
      for (int index = 0;
          index < segment.getFileCount() && jobIds.contains(segment.getJobId());
          index++) {
        ordinals.set(first + index, blockIds.contains(segment.getBlock(index).id()));
      }
      first += segment.getFileCount();
    }
    return ordinals;
  }

  public Stream<Block> streamBlocks() {
    return segments().stream().flatMap(Segment::streamBlocks);
  }

  TableVersion withDefinition(TableDefinition newDefinition) {
    return new TableVersion(
        id, name, newDefinition, files, committedAtMillis, history, isCompaction, totals);
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        id, name, definition, List.of(), committedAtMillis, history, isCompaction, files.pages());
  }
}
