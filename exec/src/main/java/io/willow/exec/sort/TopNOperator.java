package io.willow.exec.sort;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import java.util.List;

/** Emits {@code limit} rows of the sorted input, after skipping {@code offset} rows. */
public record TopNOperator(
    OperatorContext context,
    Operator input,
    List<DataType> types,
    List<SortColumn> keys,
    long limit,
    long offset)
    implements Operator {
  @Override
  public void produce(BatchSink sink) {
    if (limit == 0) {
      return;
    }
    long end = offset + Math.min(limit, Long.MAX_VALUE - offset);
    RankLimit rankLimit = new RankLimit(RankLimit.Kind.ROW_NUMBER, 0, end);
    try (TopNSorter sorter = new TopNSorter(context, new RowLayout(types), keys, rankLimit)) {
      input.produce(sorter::add);
      sorter.emit(new SkippingSink(sink, offset));
    }
  }

  private static final class SkippingSink implements BatchSink {
    private final BatchSink sink;
    private long remainingRowCount;

    SkippingSink(BatchSink sink, long skippedRowCount) {
      this.sink = sink;
      this.remainingRowCount = skippedRowCount;
    }

    @Override
    public void push(Batch batch) {
      int skippedCount = (int) Math.min(remainingRowCount, batch.rowCount());
      remainingRowCount -= skippedCount;
      if (skippedCount < batch.rowCount()) {
        sink.push(batch.slice(skippedCount, batch.rowCount() - skippedCount));
      }
    }
  }
}
