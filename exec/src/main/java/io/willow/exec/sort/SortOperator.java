package io.willow.exec.sort;

import io.willow.columnar.DataType;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import java.util.List;

/** Sorts by {@code keys}, breaking ties by the remaining columns. */
public record SortOperator(
    OperatorContext context, Operator input, List<DataType> types, List<SortColumn> keys)
    implements Operator {
  @Override
  public void produce(BatchSink sink) {
    try (ExternalSorter sorter = new ExternalSorter(context, new RowLayout(types), keys)) {
      input.offerRowMemory(sorter.getBufferReservation());
      input.produce(sorter::add);
      sorter.emit(sink);
    }
  }
}
