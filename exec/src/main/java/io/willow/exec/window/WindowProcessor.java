package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.RowSpool;
import io.willow.columnar.row.RowSpoolReader;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.BatchSink;
import io.willow.exec.RowDemand;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.expression.WindowCall;
import io.willow.plan.node.PlanNode;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Drives the evaluators of a window operator.
 *
 * <p>If every function {@linkplain WindowCall#isStreaming streams}, input batches pass through with
 * the results appended. Otherwise rows are spooled until some partitions are complete, and then
 * replayed. Either way a batch may span many partitions, and a partition any number of pages.
 */
final class WindowProcessor {
  /** Spooled rows are replayed at the first partition boundary after this size. */
  private static final long FLUSH_BYTES = 256 << 10;

  private final WindowStorage storage;
  private final Scratch scratch;
  private final BatchSink sink;
  private final List<WindowCall> calls;
  private final @Nullable RowDemand demand;
  private final List<WindowEvaluator> evaluators;
  private final boolean streaming;
  private final boolean usesPeers;
  private final GroupDetector partitionDetector;
  private final GroupDetector peerDetector;
  private final GroupExtents partitions;
  private final GroupExtents peers;
  private final RowSpool spool;
  private final RowSpoolReader reader;
  private long rowCount;

  /** The next output rows that the consumer discards. */
  private long skippedRowCount;

  WindowProcessor(
      WindowStorage storage, PlanNode.Window node, @Nullable RowDemand demand, BatchSink sink) {
    List<DataType> types = node.input().types();
    this.storage = storage;
    this.scratch = storage.getScratch();
    this.sink = sink;
    this.calls = node.calls();
    this.demand = demand;
    this.skippedRowCount = demand == null ? 0 : demand.getSkippedRowCount();
    this.evaluators =
        node.calls().stream().map(new EvaluatorFactory(storage, node)::createEvaluator).toList();
    this.streaming = node.calls().stream().allMatch(WindowCall::isStreaming);
    this.usesPeers = node.calls().stream().anyMatch(WindowCall::usesPeers);
    this.partitionDetector =
        new GroupDetector(
            storage, types, node.partitionKeys().stream().mapToInt(Integer::intValue).toArray());
    this.peerDetector =
        new GroupDetector(
            storage, types, node.orderKeys().stream().mapToInt(SortColumn::column).toArray());
    this.partitions = new GroupExtents(storage);
    this.peers = new GroupExtents(storage);
    this.spool = storage.createSpool(new RowLayout(types));
    this.reader = storage.openReader(spool);
  }

  void add(Batch batch) {
    int maxRows = streaming ? getMaxEvaluatedRows() : Batch.MAX_ROWS;
    for (int start = 0; start < batch.rowCount(); start += maxRows) {
      long mark = scratch.mark();
      addBlock(batch.slice(start, Math.min(maxRows, batch.rowCount() - start)));
      scratch.release(mark);
    }
  }

  /** Emits the spooled rows, which must end at a partition boundary. */
  void flush() {
    if (spool.getRowCount() == 0) {
      return;
    }
    partitions.finishRecording(rowCount);
    peers.finishRecording(rowCount);
    storage.finishWriting();
    evaluators.forEach(WindowEvaluator::finishCollecting);
    int maxRows =
        Math.min(getMaxEvaluatedRows(), RowGather.getMaxBatchRows(spool.getLayout(), scratch));
    while (reader.getRemainingRowCount() > 0) {
      long mark = scratch.mark();
      replayBlock(
          demand == null
              ? maxRows
              : (int)
                  Math.min(
                      maxRows, skippedRowCount > 0 ? skippedRowCount : demand.getStepRowCount()));
      scratch.release(mark);
      storage.getTask().safePoint();
    }
    storage.clearSpools();
    rowCount = 0;
  }

  private void addBlock(Batch block) {
    int count = block.rowCount();
    long partitionFlags = scratch.allocateZeroed(count);
    partitionDetector.markStarts(block, partitionFlags);
    long peerFlags = partitionFlags;
    if (usesPeers) {
      peerFlags = scratch.allocate(count);
      NativeMemory.copy(partitionFlags, peerFlags, count);
      peerDetector.markStarts(block, peerFlags);
    }
    if (streaming) {
      long partitionStarts = partitions.computeStarts(partitionFlags, rowCount, count);
      long peerStarts = usesPeers ? peers.computeStarts(peerFlags, rowCount, count) : 0;
      emitResults(
          new WindowBatch(
              Vectors.compact(block, scratch), rowCount, partitionStarts, 0, peerStarts, 0));
      rowCount += count;
      return;
    }
    int flushRow =
        spool.getAllocatedBytes() > FLUSH_BYTES ? findFirstFlag(partitionFlags, count) : count;
    spoolRows(block.slice(0, flushRow), partitionFlags, peerFlags);
    if (flushRow < count) {
      flush();
      spoolRows(
          block.slice(flushRow, count - flushRow), partitionFlags + flushRow, peerFlags + flushRow);
    }
  }

  private void spoolRows(Batch rows, long partitionFlags, long peerFlags) {
    if (rows.rowCount() == 0) {
      return;
    }
    partitions.recordStarts(partitionFlags, rowCount, rows.rowCount());
    if (usesPeers) {
      peers.recordStarts(peerFlags, rowCount, rows.rowCount());
    }
    spool.append(rows, scratch);
    for (WindowEvaluator evaluator : evaluators) {
      long mark = scratch.mark();
      evaluator.collect(rows);
      scratch.release(mark);
    }
    rowCount += rows.rowCount();
  }

  private void replayBlock(int maxRows) {
    long firstRowIndex = reader.getPosition();
    long rows = LongArrays.allocate(maxRows, scratch);
    int count = reader.read(rows, maxRows);
    WindowBatch batch =
        new WindowBatch(
            RowGather.gatherBatch(spool.getLayout(), rows, count, scratch),
            firstRowIndex,
            LongArrays.allocate(count, scratch),
            LongArrays.allocate(count, scratch),
            usesPeers ? LongArrays.allocate(count, scratch) : 0,
            usesPeers ? LongArrays.allocate(count, scratch) : 0);
    partitions.replayExtents(firstRowIndex, count, batch.partitionStarts(), batch.partitionEnds());
    if (usesPeers) {
      peers.replayExtents(firstRowIndex, count, batch.peerStarts(), batch.peerEnds());
    }
    emitResults(batch);
  }

  private void emitResults(WindowBatch batch) {
    int inputColumnCount = batch.rows().columnCount();
    Vector[] columns = Arrays.copyOf(batch.rows().columns(), inputColumnCount + evaluators.size());
    for (int index = 0; index < evaluators.size(); index++) {
      WindowEvaluator evaluator = evaluators.get(index);
      columns[inputColumnCount + index] =
          skippedRowCount >= batch.getRowCount() && evaluator.canStartAtAnyRow()
              ? Values.constant(calls.get(index).type(), null, scratch)
              : evaluator.evaluate(batch);
    }
    skippedRowCount = Math.max(0, skippedRowCount - batch.getRowCount());
    sink.push(batch.rows().withColumns(columns));
  }

  private int getMaxEvaluatedRows() {
    long rowBytes = 1;
    for (WindowEvaluator evaluator : evaluators) {
      rowBytes += evaluator.getScratchBytesPerRow(partitions.getMaxGroupRows());
    }
    return Math.clamp(scratch.capacityBytes() / 4 / rowBytes, 1, Batch.MAX_ROWS);
  }

  private static int findFirstFlag(long flags, int count) {
    int row = 0;
    while (row < count && NativeMemory.getByte(flags + row) == 0) {
      row++;
    }
    return row;
  }
}
