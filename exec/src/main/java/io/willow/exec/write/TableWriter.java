package io.willow.exec.write;

import io.willow.columnar.Batch;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Schema;
import io.willow.columnar.StringView;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.filesystem.OutputFileFactory;
import io.willow.format.HivePartitions;
import io.willow.format.parquet.write.ParquetWriter;
import io.willow.memory.NativeMemory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes a task's rows as Parquet files. One file is open at a time, and a new one starts whenever
 * the partition changes, so the input of a partitioned table should be clustered by partition.
 */
public final class TableWriter {
  private final ParquetWriter writer;
  private final Schema schema;
  private final int[] partitionColumns;
  private Map<String, String> currentPartition = Map.of();

  private TableWriter(ParquetWriter writer, Schema schema, List<Integer> partitionColumns) {
    this.writer = writer;
    this.schema = schema;
    this.partitionColumns = partitionColumns.stream().mapToInt(Integer::intValue).toArray();
  }

  /** Writes all of {@code input}. Files hold the partition columns too. No rows, no file. */
  public static void writeTable(
      OperatorContext context,
      Operator input,
      Schema schema,
      List<Integer> partitionColumns,
      OutputFileFactory files) {
    try (ParquetWriter writer = new ParquetWriter(context.task(), schema, files)) {
      input.produce(
          partitionColumns.isEmpty()
              ? writer::writeBatch
              : new TableWriter(writer, schema, partitionColumns)::writePartitions);
      writer.finishFile();
    }
  }

  private void writePartitions(Batch batch) {
    for (int start = 0; start < batch.rowCount(); ) {
      int end = start + 1;
      while (end < batch.rowCount()
          && isSamePartition(batch, batch.rowAt(start), batch.rowAt(end))) {
        end++;
      }
      Map<String, String> partition = formatPartition(batch, batch.rowAt(start));
      if (!partition.equals(currentPartition)) {
        writer.startPartition(partition);
        currentPartition = partition;
      }
      writer.writeBatch(batch.slice(start, end - start));
      start = end;
    }
  }

  private Map<String, String> formatPartition(Batch batch, int row) {
    Map<String, String> values = new LinkedHashMap<>();
    for (int column : partitionColumns) {
      values.put(
          HivePartitions.toKey(schema.field(column).name()),
          HivePartitions.formatValue(Values.read(batch.column(column), row)));
    }
    return values;
  }

  private boolean isSamePartition(Batch batch, int leftRow, int rightRow) {
    for (int column : partitionColumns) {
      if (!isSameValue(batch.column(column), leftRow, rightRow)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isSameValue(Vector vector, int leftRow, int rightRow) {
    if (vector.isNull(leftRow) || vector.isNull(rightRow)) {
      return vector.isNull(leftRow) && vector.isNull(rightRow);
    }
    long left = vector.valueAddress(leftRow);
    long right = vector.valueAddress(rightRow);
    return vector.physicalType() == PhysicalType.VIEW
        ? StringView.equals(left, right)
        : NativeMemory.equals(left, right, vector.physicalType().byteWidth());
  }
}
