package io.willow.format.parquet;

import io.willow.format.ColumnStatistics;
import io.willow.format.parquet.ColumnNode.Group;
import io.willow.format.parquet.ColumnNode.Leaf;
import io.willow.plan.file.ColumnMetrics;
import io.willow.plan.file.FieldMapping;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.jspecify.annotations.Nullable;

/** Merges the statistics of a file's column chunks as they are written. */
public final class MetricsCollector {
  /** Bounds what a driver holds for each file until the commit. */
  private static final int MAX_COLUMN_COUNT = 32;

  private static final int MAX_BOUND_BYTES = 64;

  private static final class Column {
    final Leaf leaf;
    final int fieldId;
    long sizeBytes;
    long nullCount;
    ColumnStatistics range = ColumnStatistics.ALL_NULL;

    Column(Leaf leaf, int fieldId) {
      this.leaf = leaf;
      this.fieldId = fieldId;
    }
  }

  private final List<Column> columns = new ArrayList<>();

  /** {@code fields} is empty, or has an element for each of {@code nodes}. */
  public MetricsCollector(List<ColumnNode> nodes, List<FieldMapping> fields) {
    addColumns(nodes, fields);
  }

  private void addColumns(List<ColumnNode> nodes, List<FieldMapping> fields) {
    for (int index = 0; index < fields.size(); index++) {
      FieldMapping field = fields.get(index);
      if (nodes.get(index) instanceof Group group) {
        addColumns(group.children(), field.children());
      } else if (nodes.get(index) instanceof Leaf leaf
          && leaf.repetitionLevel() == 0
          && field.id() != FieldMapping.NO_ID
          && columns.size() < MAX_COLUMN_COUNT) {
        columns.add(new Column(leaf, field.id()));
      }
    }
  }

  public void addRowGroup(List<ColumnChunk> chunks) {
    for (Column column : columns) {
      ColumnMetaData metadata = chunks.get(column.leaf.index()).getMeta_data();
      column.sizeBytes += metadata.getTotal_compressed_size();
      column.nullCount += StatisticsReader.readNullCount(metadata);
      ColumnStatistics chunk = StatisticsReader.readStatistics(column.leaf, metadata);
      if (!column.range.mayHaveValues()) {
        column.range = chunk;
      } else if (chunk.mayHaveValues()) {
        column.range =
            new ColumnStatistics(
                mergeBounds(column.range.min(), chunk.min(), -1),
                mergeBounds(column.range.max(), chunk.max(), 1),
                true,
                true);
      }
    }
  }

  private static @Nullable Object mergeBounds(
      @Nullable Object left, @Nullable Object right, int sign) {
    if (left == null || right == null) {
      return null;
    }
    return sign * Integer.signum(ColumnStatistics.compareBounds(left, right)) >= 0 ? left : right;
  }

  /** Returns the metrics of the row groups since the last call. */
  public List<ColumnMetrics> takeMetrics() {
    List<ColumnMetrics> metrics =
        columns.stream()
            .map(
                column ->
                    new ColumnMetrics(
                        column.fieldId,
                        column.sizeBytes,
                        column.nullCount,
                        filterBound(column.range.min()),
                        filterBound(column.range.max())))
            .toList();
    columns.replaceAll(column -> new Column(column.leaf, column.fieldId));
    return metrics;
  }

  /** Floating-point bounds are of no use without a count of NaNs. */
  private static @Nullable Object filterBound(@Nullable Object bound) {
    return bound instanceof Double
            || (bound instanceof byte[] bytes && bytes.length > MAX_BOUND_BYTES)
        ? null
        : bound;
  }
}
