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
import io.willow.format.FileOptions;
import io.willow.format.HivePartitions;
import io.willow.format.RowWriter;
import io.willow.format.WriteContext;
import io.willow.memory.NativeMemory;
import io.willow.plan.file.ColumnMetrics;
import io.willow.plan.file.FieldMapping;
import io.willow.plan.node.StageOutput;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Writes a task's rows as files. One file is open at a time, and a new one starts whenever the
 * partition changes, so the input of a partitioned table should be clustered by partition.
 */
public final class TableWriter {
  private final RowWriter writer;
  private final Schema schema;
  private final int[] partitionColumns;
  private final int[] fileColumns;
  private final boolean keepsEmptyString;
  private final RequiredFields requiredFields;
  private Map<String, String> currentPartition = Map.of();

  private TableWriter(RowWriter writer, StageOutput.Table table, int[] fileColumns) {
    this.writer = writer;
    this.fileColumns = fileColumns;
    schema = table.schema();
    keepsEmptyString = table.target().keepsEmptyPartitionValues();
    partitionColumns = table.partitionColumns().stream().mapToInt(Integer::intValue).toArray();
    requiredFields = new RequiredFields(schema, table.target().fields());
  }

  /**
   * Writes all of {@code input}. No rows, no file. {@code metricsListener} receives the metrics of
   * each file just before that file is finished.
   */
  public static void writeTable(
      OperatorContext context,
      Operator input,
      StageOutput.Table table,
      OutputFileFactory files,
      Consumer<List<ColumnMetrics>> metricsListener) {
    List<FieldMapping> fields = table.target().fields();
    int[] fileColumns =
        IntStream.range(0, fields.isEmpty() ? table.schema().size() : fields.size())
            .filter(
                column ->
                    !table.target().omitsPartitionColumns()
                        || !table.partitionColumns().contains(column))
            .toArray();
    Schema fileSchema =
        new Schema(Arrays.stream(fileColumns).mapToObj(table.schema()::field).toList());
    FileOptions options = FileOptions.of(table.target().encoding().options());
    try (RowWriter writer =
        options
            .getFileFormat()
            .createWriter(
                new WriteContext(
                    context.task(), fileSchema, fields, options, files, metricsListener))) {
      TableWriter tableWriter = new TableWriter(writer, table, fileColumns);
      input.produce(
          table.partitionColumns().isEmpty()
              ? tableWriter::writeRows
              : tableWriter::writePartitions);
      writer.finishFile();
    }
  }

  private void writeRows(Batch batch) {
    requiredFields.checkBatch(batch);
    writer.writeBatch(fileColumns.length == schema.size() ? batch : batch.project(fileColumns));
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
      writeRows(batch.slice(start, end - start));
      start = end;
    }
  }

  private Map<String, String> formatPartition(Batch batch, int row) {
    Map<String, String> values = new LinkedHashMap<>();
    for (int column : partitionColumns) {
      Vector vector = batch.column(column);
      if (vector.physicalType() == PhysicalType.VIEW && !vector.isNull(row)) {
        HivePartitions.checkUtf8Length(StringView.length(vector.valueAddress(row)));
      }
      Object value = Values.read(vector, row);
      values.put(
          HivePartitions.toKey(schema.field(column).name()),
          keepsEmptyString
              ? HivePartitions.formatExactValue(value)
              : HivePartitions.formatValue(value));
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
