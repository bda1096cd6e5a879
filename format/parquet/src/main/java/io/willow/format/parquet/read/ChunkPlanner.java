package io.willow.format.parquet.read;

import io.willow.filesystem.Prefetcher.Range;
import io.willow.format.ScanContext;
import io.willow.format.parquet.ColumnMapping;
import io.willow.format.parquet.ColumnNode;
import io.willow.format.parquet.FooterReader;
import io.willow.format.parquet.RowGroupMetadata;
import io.willow.plan.file.ScanSplit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Reports the column chunks of each row group that {@link ParquetScanner} is going to read. */
public final class ChunkPlanner implements FooterReader.Visitor {
  /** Bounds the heap. The chunks after these are read on demand. */
  private static final int MAX_CHUNK_COUNT = 4096;

  private final ScanContext context;
  private final ScanSplit split;
  private final Consumer<List<Range>> listener;
  private final List<RowGroupMetadata> rowGroups = new ArrayList<>();
  private ColumnMapping mapping = new ColumnMapping(List.of());

  public ChunkPlanner(ScanContext context, ScanSplit split, Consumer<List<Range>> listener) {
    this.context = context;
    this.split = split;
    this.listener = listener;
  }

  @Override
  public List<ColumnNode> selectColumns(List<ColumnNode> columns) {
    mapping = ParquetScanner.mapColumns(context, split, columns);
    return mapping.getNodes();
  }

  @Override
  public boolean needsChunks(long offset) {
    return ParquetScanner.isInSplit(offset, split);
  }

  @Override
  public void visitRowGroup(RowGroupMetadata rowGroup) {
    if (needsChunks(rowGroup.offset())
        && rowGroups.size() * rowGroup.chunks().size() < MAX_CHUNK_COUNT) {
      rowGroups.add(rowGroup);
    }
  }

  @Override
  public void visitColumnOrders(BitSet orderedLeaves) {
    for (RowGroupMetadata rowGroup : rowGroups) {
      if (context
              .filter()
              .bindStatistics(mapping.getStatistics(rowGroup.retainDefinedBounds(orderedLeaves)))
          != null) {
        listener.accept(
            mapping.getNodes().stream()
                .flatMap(ColumnNode::streamLeaves)
                .map(rowGroup::getChunk)
                .map(chunk -> new Range(chunk.offset(), chunk.offset() + chunk.length()))
                .distinct()
                .toList());
      }
    }
  }
}
