package io.willow.format.table;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.format.ColumnStatistics;
import io.willow.format.parquet.ColumnMapping;
import io.willow.format.parquet.ColumnNode;
import io.willow.format.parquet.FieldResolver;
import io.willow.format.parquet.FooterReader;
import io.willow.format.parquet.RowGroupMetadata;
import io.willow.format.parquet.SparkMetadata;
import io.willow.format.parquet.read.ParquetScanner;
import io.willow.plan.file.ScanSplit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The columns and row groups of a Parquet file. Not modified once the file has been visited. */
final class Footer implements FooterReader.Visitor {
  /** The heap that a column chunk takes with its statistics, roughly. */
  private static final int CHUNK_HEAP_BYTES = 160;

  private final List<RowGroupMetadata> rowGroups = new ArrayList<>();
  private List<ColumnNode> columns = List.of();
  private Map<String, String> stringTypes = Map.of();

  @Override
  public List<ColumnNode> selectColumns(List<ColumnNode> fileColumns) {
    columns = fileColumns;
    return columns;
  }

  @Override
  public void visitSparkMetadata(SparkMetadata metadata) {
    stringTypes = metadata.readStringTypes();
  }

  Map<String, String> getStringTypes() {
    return stringTypes;
  }

  @Override
  public void visitRowGroup(RowGroupMetadata rowGroup) {
    rowGroups.add(rowGroup);
  }

  @Override
  public void visitColumnOrders(BitSet orderedLeaves) {
    rowGroups.replaceAll(rowGroup -> rowGroup.retainDefinedBounds(orderedLeaves));
  }

  List<ColumnNode> getColumns() {
    return columns;
  }

  long getRowCount() {
    return rowGroups.stream().mapToLong(RowGroupMetadata::rowCount).sum();
  }

  int estimateHeapBytes() {
    return Math.clamp((rowGroups.size() + 1L) * columns.size() * CHUNK_HEAP_BYTES, 0, 1 << 30);
  }

  void profileColumn(TableFile file, Field column, ColumnProfiler profiler) {
    ColumnMapping mapping = mapColumns(file, Schema.of(column));
    rowGroups.forEach(rowGroup -> profiler.addRowGroup(rowGroup, mapping));
  }

  private ColumnMapping mapColumns(TableFile file, Schema scanColumns) {
    return ColumnMapping.of(
        scanColumns,
        FieldResolver.resolveColumns(file.format(), scanColumns, columns),
        file.file(),
        file.partitionValues());
  }

  /** Returns a split for each row group that may match, in file order. */
  List<ScanSplit> splitRowGroups(
      TableFile file, Schema scanColumns, Predicate<List<ColumnStatistics>> mayMatch) {
    ColumnMapping mapping = mapColumns(file, scanColumns);
    List<ColumnNode> nodes = mapping.getNodes();
    List<RowGroupMetadata> ordered =
        rowGroups.stream().sorted(Comparator.comparingLong(RowGroupMetadata::offset)).toList();
    List<ScanSplit> splits = new ArrayList<>();
    for (int index = 0; index < ordered.size(); index++) {
      RowGroupMetadata rowGroup = ordered.get(index);
      if (!mayMatch.test(mapping.getStatistics(rowGroup))) {
        continue;
      }
      long decodedBytes = rowGroup.rowCount();
      long workspaceBytes = 0;
      for (ColumnNode node : nodes) {
        decodedBytes += rowGroup.estimateDecodedBytes(node);
        workspaceBytes =
            Math.max(workspaceBytes, ParquetScanner.estimateWorkspaceBytes(rowGroup, node));
      }
      long end =
          index + 1 < ordered.size() ? ordered.get(index + 1).offset() : file.file().length();
      splits.add(
          new ScanSplit(
              file.file(),
              file.format(),
              rowGroup.offset(),
              end - rowGroup.offset(),
              file.partitionValues(),
              rowGroup.rowCount(),
              decodedBytes,
              workspaceBytes));
    }
    return splits;
  }
}
