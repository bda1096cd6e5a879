package io.willow.coordinator.state;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Consecutive files of one manifest and one partition. Table versions share segments, so a commit
 * and the pruning of partitions take time in proportion to segments and not to files.
 */
public final class Segment {
  public record Snapshot(
      long manifestId, int start, int end, Map<String, String> partitionValues) {}

  private final Manifest manifest;
  private final int start;
  private final int end;
  private final Map<String, String> partitionValues;
  private final long sizeBytes;
  private final long rowCount;

  /** The number of retained versions with this segment. Confined to the event loop. */
  int referenceCount;

  Segment(Manifest manifest, int start, int end, Map<String, String> partitionValues) {
    this.manifest = manifest;
    this.start = start;
    this.end = end;
    this.partitionValues = Map.copyOf(partitionValues);
    sizeBytes = IntStream.range(start, end).mapToLong(manifest::getSizeBytes).sum();
    rowCount = IntStream.range(start, end).mapToLong(manifest::getRowCount).sum();
  }

  Manifest getManifest() {
    return manifest;
  }

  int getStart() {
    return start;
  }

  int getEnd() {
    return end;
  }

  public Map<String, String> getPartitionValues() {
    return partitionValues;
  }

  public int getFileCount() {
    return end - start;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getJobId() {
    return manifest.getJobId();
  }

  public TableVersion.Block getBlock(int index) {
    int file = start + index;
    return new TableVersion.Block(
        manifest.getBlockId(file),
        manifest.getSizeBytes(file),
        manifest.getRowCount(file),
        partitionValues);
  }

  public Stream<TableVersion.Block> streamBlocks() {
    return IntStream.range(0, getFileCount()).mapToObj(this::getBlock);
  }

  /**
   * Adds the parts of this segment that remain without the files whose index is in {@code removed}.
   */
  void addRemainder(BitSet removed, List<Segment> target) {
    if (removed.isEmpty()) {
      target.add(this);
      return;
    }
    for (int first = removed.nextClearBit(0); first < getFileCount(); ) {
      int next = removed.nextSetBit(first);
      int limit = next < 0 ? getFileCount() : next;
      target.add(new Segment(manifest, start + first, start + limit, partitionValues));
      first = removed.nextClearBit(limit);
    }
  }

  Snapshot createSnapshot() {
    return new Snapshot(manifest.id, start, end, partitionValues);
  }
}
