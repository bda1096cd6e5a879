package io.willow.exec.sort;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import java.util.List;

/**
 * Emits the rows within a {@link RankLimit}, sorted by {@code keys}.
 *
 * <p>The partial form, for use below a shuffle, emits a superset in no particular order: once it
 * removes too few rows or runs out of memory, it passes the rest of its input through.
 */
public final class PartitionTopNOperator implements Operator {
  private final OperatorContext context;
  private final Operator input;
  private final RowLayout layout;
  private final List<SortColumn> keys;
  private final RankLimit rankLimit;
  private final boolean partial;
  private boolean bypassing;

  /** {@code keys} are the partition keys followed by the order keys. */
  public PartitionTopNOperator(
      OperatorContext context,
      Operator input,
      List<DataType> types,
      List<SortColumn> keys,
      RankLimit rankLimit,
      boolean partial) {
    this.context = context;
    this.input = input;
    this.layout = new RowLayout(types);
    this.keys = List.copyOf(keys);
    this.rankLimit = rankLimit;
    this.partial = partial;
  }

  @Override
  public void produce(BatchSink sink) {
    if (rankLimit.limit() <= 0) {
      return;
    }
    try (TopNSorter sorter = new TopNSorter(context, layout, keys, rankLimit)) {
      input.produce(batch -> addBatch(batch, sorter, sink));
      if (!bypassing) {
        sorter.emit(sink);
      }
    }
  }

  private void addBatch(Batch batch, TopNSorter sorter, BatchSink sink) {
    if (bypassing) {
      sink.push(batch);
      return;
    }
    sorter.add(batch);
    if (partial && (sorter.isIneffective() || sorter.hasSpilled())) {
      bypassing = true;
      sorter.emit(sink);
      sorter.close();
    }
  }
}
