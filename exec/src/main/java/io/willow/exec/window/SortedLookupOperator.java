package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.Scratch;
import io.willow.plan.node.PlanNode;
import io.willow.plan.sizing.WindowMinimums;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** Runs a {@link PlanNode.SortedLookup} with one forward cursor over the buffered table. */
public record SortedLookupOperator(
    OperatorContext context, Operator input, Operator table, PlanNode.SortedLookup node)
    implements Operator {
  @Override
  public void produce(BatchSink sink) {
    long minimumBytes =
        new WindowMinimums(context.getPageBytes(), context.maxRowBytes(), context.maxValueBytes())
            .getLookupBytes(node);
    Scratch scratch = context.getScratch();
    try (WindowStorage storage = new WindowStorage(context, minimumBytes)) {
      BufferedTable buffered = new BufferedTable(storage, node.table().types());
      table.produce(buffered::appendRows);
      storage.finishWriting();
      int maxRows = buffered.getMaxBatchRows();
      input.produce(
          batch -> {
            for (int start = 0; start < batch.rowCount(); start += maxRows) {
              long mark = scratch.mark();
              Batch rows =
                  Vectors.compact(
                      batch.slice(start, Math.min(maxRows, batch.rowCount() - start)), scratch);
              sink.push(
                  rows.appendColumns(
                      buffered.findValues(rows.column(node.key()), rows.rowCount())));
              scratch.release(mark);
            }
          });
    }
  }

  private static final class BufferedTable {
    private final Scratch scratch;
    private final IndexBuffer keys;
    private final LongUnaryOperator keyReader;
    private final ArgumentBuffer values;
    private final int[] valueColumns;
    private long position = -1;
    private long currentKey = Long.MIN_VALUE;

    BufferedTable(WindowStorage storage, List<DataType> types) {
      scratch = storage.getScratch();
      keys = new IndexBuffer(storage);
      keyReader = keys.openReader();
      values = new ArgumentBuffer(storage, types.subList(1, types.size()));
      valueColumns = IntStream.range(1, types.size()).toArray();
    }

    void appendRows(Batch batch) {
      for (int index = 0; index < batch.rowCount(); index++) {
        keys.append(batch.column(0).getLong(batch.rowAt(index)));
      }
      values.append(batch.project(valueColumns));
    }

    int getMaxBatchRows() {
      long rowBytes =
          2L * Scratch.ALIGNMENT
              + (long) StringView.BYTES * valueColumns.length
              + values.getMaxRowBytes();
      return Math.clamp(scratch.capacityBytes() / 8 / rowBytes, 1, Batch.MAX_ROWS);
    }

    Vector[] findValues(Vector inputKeys, int count) {
      long rowIndexes = LongArrays.allocate(count, scratch);
      for (int row = 0; row < count; row++) {
        long key = inputKeys.getLong(row);
        while (currentKey < key) {
          currentKey =
              ++position < values.getRowCount() ? keyReader.applyAsLong(position) : Long.MAX_VALUE;
        }
        LongArrays.set(rowIndexes, row, currentKey == key ? position : -1);
      }
      return values.copyRows(rowIndexes, count).columns();
    }
  }
}
