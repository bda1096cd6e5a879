package io.willow.format.parquet.read;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.format.ColumnProfiler;
import io.willow.format.ColumnStatistics;
import io.willow.format.FileMetadata;
import io.willow.format.FileOptions;
import io.willow.format.InferredSchema;
import io.willow.format.TableFile;
import io.willow.format.TypeMerger;
import io.willow.format.parquet.ColumnMapping;
import io.willow.format.parquet.ColumnNode;
import io.willow.format.parquet.FieldResolver;
import io.willow.format.parquet.FooterReader;
import io.willow.format.parquet.RowGroupMetadata;
import io.willow.format.parquet.SparkMetadata;
import io.willow.plan.file.ScanSplit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The columns and row groups of a Parquet file. Not modified once the file has been visited. */
public final class Footer implements FooterReader.Visitor, FileMetadata {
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

  @Override
  public void visitRowGroup(RowGroupMetadata rowGroup) {
    rowGroups.add(rowGroup);
  }

  @Override
  public void visitColumnOrders(BitSet orderedLeaves) {
    rowGroups.replaceAll(rowGroup -> rowGroup.retainDefinedBounds(orderedLeaves));
  }

  @Override
  public InferredSchema inferSchema(FileOptions options) {
    boolean readsBinaryAsString = options.getFlag("binaryasstring", false);
    List<Field> fields = new ArrayList<>();
    for (ColumnNode column : columns) {
      DataType type = column.getMergeableType();
      fields.add(
          new Field(
              column.name(),
              readsBinaryAsString
                  ? TypeMerger.replaceType(type, DataType.BINARY, DataType.VARCHAR)
                  : type));
    }
    return new InferredSchema(
        new Schema(fields),
        options.withStringTypes(stringTypes),
        rowGroups.stream().mapToLong(RowGroupMetadata::rowCount).sum(),
        List.of());
  }

  @Override
  public int estimateHeapBytes() {
    return Math.clamp((rowGroups.size() + 1L) * columns.size() * CHUNK_HEAP_BYTES, 0, 1 << 30);
  }

  @Override
  public void profileColumn(TableFile file, Field column, ColumnProfiler profiler) {
    ColumnMapping mapping = mapColumns(file, Schema.of(column));
    ColumnMapping.Source source = mapping.sources().getFirst();
    for (RowGroupMetadata rowGroup : rowGroups) {
      if (!profiler.addRowGroup(rowGroup.rowCount(), mapping.getStatistics(rowGroup).getFirst())) {
        continue;
      }
      switch (source.node()) {
        case null -> profiler.addConstant(requireNonNull(source.constant()));
        case ColumnNode.Leaf leaf -> {
          RowGroupMetadata.Chunk chunk = rowGroup.getChunk(leaf);
          profiler.addChunk(
              new ColumnProfiler.Chunk(
                  chunk.statistics(),
                  chunk.valueCount() - chunk.nullCount(),
                  chunk.nullCount(),
                  chunk.estimatedDistinctCount(),
                  chunk.uncompressedBytes()));
        }
        case ColumnNode nested -> profiler.addNestedValues(rowGroup.estimateDecodedBytes(nested));
      }
    }
  }

  private ColumnMapping mapColumns(TableFile file, Schema scanColumns) {
    return ColumnMapping.of(
        scanColumns,
        FieldResolver.resolveColumns(file.format(), scanColumns, columns),
        file.file(),
        file.partitionValues());
  }

  @Override
  public List<ScanSplit> splitFile(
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
