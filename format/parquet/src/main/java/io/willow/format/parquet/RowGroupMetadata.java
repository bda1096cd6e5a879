package io.willow.format.parquet;

import static java.util.Objects.requireNonNull;

import io.willow.format.ColumnStatistics;
import io.willow.format.parquet.ColumnNode.Leaf;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.parquet.format.CompressionCodec;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a row group's metadata that planning and scanning use.
 *
 * @param offset the position of its first page, which decides the split that it belongs to
 * @param chunks by leaf index; null for leaves that were not requested
 */
public record RowGroupMetadata(long offset, long rowCount, List<@Nullable Chunk> chunks) {
  /** The pages of one leaf column. The byte range is known to lie within the file. */
  public record Chunk(
      long offset,
      long length,
      long uncompressedBytes,
      long valueCount,
      long nullCount,
      long estimatedDistinctCount,
      CompressionCodec codec,
      ColumnStatistics statistics,
      boolean needsColumnOrder) {
    private Chunk removeBounds() {
      return new Chunk(
          offset,
          length,
          uncompressedBytes,
          valueCount,
          nullCount,
          estimatedDistinctCount,
          codec,
          new ColumnStatistics(null, null, statistics.mayHaveNulls(), statistics.mayHaveValues()),
          false);
    }
  }

  /** Removes the bounds that are undefined because their leaf is not in {@code orderedLeaves}. */
  public RowGroupMetadata retainDefinedBounds(BitSet orderedLeaves) {
    List<@Nullable Chunk> retained = new ArrayList<>(chunks);
    for (int index = orderedLeaves.nextClearBit(0);
        index < chunks.size();
        index = orderedLeaves.nextClearBit(index + 1)) {
      if (chunks.get(index) instanceof Chunk chunk && chunk.needsColumnOrder()) {
        retained.set(index, chunk.removeBounds());
      }
    }
    return new RowGroupMetadata(offset, rowCount, retained);
  }

  public Chunk getChunk(Leaf leaf) {
    return requireNonNull(chunks.get(leaf.index()));
  }

  public ColumnStatistics getStatistics(ColumnNode column) {
    return column instanceof Leaf leaf ? getChunk(leaf).statistics() : ColumnStatistics.UNKNOWN;
  }

  /** Estimates the size of {@code column} as vectors. */
  public long estimateDecodedBytes(ColumnNode column) {
    return column
        .streamLeaves()
        .mapToLong(
            leaf -> Math.max(getChunk(leaf).uncompressedBytes(), rowCount * leaf.storedWidth()))
        .sum();
  }
}
