package io.willow.exec.sort;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Hashing;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.Scratch;
import io.willow.plan.sizing.SortMinimums;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Samples rows for a {@link RangePartitioner}. The sample is the distinct rows with the smallest
 * content hashes, so it depends neither on row order nor on how the input is divided among tasks.
 *
 * <p>The partial form emits its sample. The final form emits {@link #QUANTILE_COUNT} sorted
 * quantiles of the sample's keys, or nothing for an empty input.
 */
public final class KeySampleOperator implements Operator {
  static final int QUANTILE_COUNT = 4096;
  private static final int SAMPLE_ROWS = 16_384;

  private final OperatorContext context;
  private final Operator input;
  private final List<DataType> types;
  private final int[] inputColumns;
  private final SampledKeys keys;
  private final boolean partial;
  private long sampleRowCount;
  private long sortedRowCount;
  private int nextQuantile;

  public KeySampleOperator(
      OperatorContext context,
      Operator input,
      List<DataType> types,
      List<SortColumn> keys,
      boolean partial) {
    this.context = new OperatorContext(context.task(), SortMinimums.MAX_SAMPLE_ROW_BYTES);
    this.input = input;
    this.types = List.copyOf(types);
    this.inputColumns = IntStream.range(0, types.size()).toArray();
    this.keys = new SampledKeys(types, keys);
    this.partial = partial;
  }

  @Override
  public void produce(BatchSink sink) {
    if (partial) {
      produceSample(sink);
      return;
    }
    try (ExternalSorter sorter =
        new ExternalSorter(context, keys.getLayout(), keys.getProjectedKeys())) {
      produceSample(
          batch -> {
            sampleRowCount += batch.rowCount();
            sorter.add(keys.project(batch));
          });
      sorter.emitRows((rows, count) -> emitQuantiles(rows, count, sink));
    }
  }

  private void produceSample(BatchSink sink) {
    RowLayout layout =
        new RowLayout(Stream.concat(types.stream(), Stream.of(DataType.BIGINT)).toList());
    List<SortColumn> hashKey = List.of(SortColumn.ascending(types.size()));
    RankLimit rankLimit = new RankLimit(RankLimit.Kind.DISTINCT, 0, SAMPLE_ROWS);
    Scratch scratch = context.getScratch();
    try (TopNSorter sorter = new TopNSorter(context, layout, hashKey, rankLimit)) {
      input.produce(
          batch -> {
            long mark = scratch.mark();
            sorter.add(
                appendHash(
                    SampledKeys.truncateStrings(batch, SampledKeys.MAX_STRING_BYTES, scratch)));
            scratch.release(mark);
          });
      sorter.emit(batch -> sink.push(batch.project(inputColumns)));
    }
  }

  private Batch appendHash(Batch batch) {
    Vector hashes = Vector.allocate(DataType.BIGINT, batch.rowCount(), context.getScratch());
    Hashing.hashColumns(batch, inputColumns, hashes.values(), context.getScratch());
    Vector[] columns = Arrays.copyOf(batch.columns(), inputColumns.length + 1);
    columns[inputColumns.length] = hashes;
    return batch.withColumns(columns);
  }

  /** Emits the quantiles that lie among the next {@code count} sorted rows. */
  private void emitQuantiles(long rows, int count, BatchSink sink) {
    Scratch scratch = context.getScratch();
    int maxRows = RowGather.getMaxBatchRows(keys.getLayout(), scratch);
    int endQuantile = (int) Math.ceilDiv((sortedRowCount + count) * QUANTILE_COUNT, sampleRowCount);
    while (nextQuantile < endQuantile) {
      long mark = scratch.mark();
      int quantileCount = Math.min(maxRows, endQuantile - nextQuantile);
      long quantiles = LongArrays.allocate(quantileCount, scratch);
      for (int index = 0; index < quantileCount; index++) {
        long rowIndex = nextQuantile++ * sampleRowCount / QUANTILE_COUNT;
        LongArrays.set(quantiles, index, LongArrays.get(rows, (int) (rowIndex - sortedRowCount)));
      }
      sink.push(RowGather.gatherBatch(keys.getLayout(), quantiles, quantileCount, scratch));
      scratch.release(mark);
    }
    sortedRowCount += count;
  }
}
