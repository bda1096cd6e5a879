package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.columnar.sort.KeyChanges;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.BatchSink;
import io.willow.exec.RowDemand;
import io.willow.memory.Scratch;
import io.willow.plan.expression.WindowCall;
import io.willow.plan.node.PlanNode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Drives the evaluators of a window operator.
 *
 * <p>If every function {@linkplain WindowCall#isStreaming streams}, input batches pass through with
 * the results appended. Otherwise the evaluators collect their arguments, and a row is emitted once
 * its {@link Lookahead} has arrived. Only the rows that a batch leaves incomplete are buffered. A
 * batch may span many partitions, and a partition any number of pages.
 */
final class WindowProcessor {
  /** A round ends at the next partition boundary once its arguments have this many rows. */
  private static final long MIN_ROUND_ROWS = 8192;

  /** Buffering fewer rows costs less than evaluating them as a batch of their own. */
  private static final int MIN_EVALUATED_ROWS = 256;

  /** Bounds the rows that are buffered only because they are few. */
  private static final long MAX_DEFERRED_BYTES = 256 << 10;

  private final WindowStorage storage;
  private final Scratch scratch;
  private final BatchSink sink;
  private final List<WindowCall> calls;
  private final @Nullable RowDemand demand;
  private final List<WindowEvaluator> evaluators;
  private final List<FrameLocator> locators;
  private final Lookahead lookahead;
  private final boolean streaming;
  private final boolean usesPeers;
  private final GroupDetector partitionDetector;
  private final GroupDetector peerDetector;
  private final GroupExtents partitions;
  private final GroupExtents peers;
  private final SpillableRowBuffer buffer;
  private final RowBufferReader reader;

  /** The collected rows of the round. Those after {@code emittedRowCount} are in the buffer. */
  private long rowCount;

  private long emittedRowCount;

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
    EvaluatorFactory factory = new EvaluatorFactory(storage, node);
    this.evaluators = node.calls().stream().map(factory::createEvaluator).toList();
    this.locators = factory.getLocators();
    this.lookahead =
        IntStream.range(0, calls.size())
            .filter(index -> !calls.get(index).isStreaming())
            .mapToObj(index -> evaluators.get(index).getLookahead())
            .reduce(Lookahead.NONE, Lookahead::union);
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
    this.buffer = storage.createBuffer(new RowLayout(types));
    this.reader = storage.openReader(buffer);
  }

  void add(Batch batch) {
    int maxRows = streaming ? getMaxEvaluatedRows() : Batch.MAX_ROWS;
    for (int start = 0; start < batch.rowCount(); start += maxRows) {
      long mark = scratch.mark();
      addBlock(batch.slice(start, Math.min(maxRows, batch.rowCount() - start)));
      scratch.release(mark);
    }
  }

  /** Emits the remaining rows, after the last batch. */
  void finish() {
    if (!streaming) {
      emitBufferedRows(rowCount);
    }
  }

  private void addBlock(Batch block) {
    int count = block.rowCount();
    long partitionFlags = partitionDetector.findStarts(block);
    long peerFlags = usesPeers ? peerDetector.findStarts(block) : 0;
    for (int index = 0; usesPeers && index * Long.SIZE < count; index++) {
      LongArrays.set(
          peerFlags,
          index,
          LongArrays.get(peerFlags, index) | LongArrays.get(partitionFlags, index));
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
    int start = 0;
    int lastPartitionStart = KeyChanges.findLast(partitionFlags, count);
    if (lastPartitionStart >= 0
        && (lookahead.isWholePartition()
            ? !isDeferred(lastPartitionStart)
            : rowCount >= MIN_ROUND_ROWS)) {
      start = lastPartitionStart;
      collectRows(block, 0, start, partitionFlags, peerFlags);
      emitRows(block.slice(0, start), rowCount);
      startRound();
    }
    collectRows(block, start, count, partitionFlags, peerFlags);
    long completeRowCount =
        lookahead.isWholePartition() || isDeferred(count - start)
            ? emittedRowCount
            : lookahead.countCompleteRows(
                rowCount, partitions.getLastGroupStart(), peers.getLastGroupStart());
    emitRows(block.slice(start, count - start), completeRowCount);
  }

  private boolean isDeferred(int newRowCount) {
    return newRowCount < MIN_EVALUATED_ROWS && buffer.getAllocatedBytes() <= MAX_DEFERRED_BYTES;
  }

  private void collectRows(Batch block, int start, int end, long partitionFlags, long peerFlags) {
    if (start == end) {
      return;
    }
    partitions.recordStarts(partitionFlags, start, end);
    if (usesPeers) {
      peers.recordStarts(peerFlags, start, end);
    }
    Batch rows = block.slice(start, end - start);
    locators.forEach(locator -> locator.collect(rows));
    for (WindowEvaluator evaluator : evaluators) {
      long mark = scratch.mark();
      evaluator.collect(rows);
      scratch.release(mark);
    }
    rowCount += end - start;
  }

  /** Emits the rows before {@code endIndex}, and buffers the rest of the last collected rows. */
  private void emitRows(Batch lastRows, long endIndex) {
    int count = lastRows.rowCount();
    long firstIndex = rowCount - count;
    if (endIndex > emittedRowCount) {
      emitBufferedRows(Math.min(endIndex, firstIndex));
      while (emittedRowCount < endIndex) {
        long mark = scratch.mark();
        Batch rows = lastRows.slice((int) (emittedRowCount - firstIndex), getStepRows(endIndex));
        replayRows(Vectors.compact(rows, scratch));
        scratch.release(mark);
        storage.getTask().safePoint();
      }
      storage.finishReading();
    }
    int start = Math.clamp(emittedRowCount - firstIndex, 0, count);
    if (start < count) {
      buffer.append(lastRows.slice(start, count - start), scratch);
    }
  }

  private void emitBufferedRows(long endIndex) {
    storage.finishWriting();
    if (emittedRowCount == 0 && rowCount > 0) {
      evaluators.forEach(WindowEvaluator::startEvaluating);
    }
    while (emittedRowCount < endIndex) {
      long mark = scratch.mark();
      int maxRows =
          Math.min(getStepRows(endIndex), RowGather.getMaxBatchRows(buffer.getLayout(), scratch));
      long rows = LongArrays.allocate(maxRows, scratch);
      replayRows(
          RowGather.gatherBatch(buffer.getLayout(), rows, reader.read(rows, maxRows), scratch));
      scratch.release(mark);
      storage.getTask().safePoint();
    }
    if (reader.getRemainingRowCount() == 0) {
      reader.close();
      reader.setPosition(0);
      buffer.close();
    }
  }

  private void startRound() {
    storage.clearBuffers();
    partitions.reset();
    peers.reset();
    rowCount = 0;
    emittedRowCount = 0;
  }

  /** Returns the size of the next output batch, of the rows before {@code endIndex}. */
  private int getStepRows(long endIndex) {
    long maxRows = Math.min(getMaxEvaluatedRows(), endIndex - emittedRowCount);
    if (demand != null) {
      maxRows = Math.min(maxRows, skippedRowCount > 0 ? skippedRowCount : demand.getStepRowCount());
    }
    return (int) maxRows;
  }

  private void replayRows(Batch rows) {
    int count = rows.rowCount();
    WindowBatch batch =
        new WindowBatch(
            rows,
            emittedRowCount,
            LongArrays.allocate(count, scratch),
            LongArrays.allocate(count, scratch),
            usesPeers ? LongArrays.allocate(count, scratch) : 0,
            usesPeers ? LongArrays.allocate(count, scratch) : 0);
    partitions.replayExtents(
        emittedRowCount, count, batch.partitionStarts(), batch.partitionEnds());
    if (usesPeers) {
      peers.replayExtents(emittedRowCount, count, batch.peerStarts(), batch.peerEnds());
    }
    locators.forEach(locator -> locator.locateFrames(batch));
    emittedRowCount += count;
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
    long rowBytes = 1 + 2L * Long.BYTES * locators.size();
    for (WindowEvaluator evaluator : evaluators) {
      rowBytes += evaluator.getScratchBytesPerRow(partitions.getMaxGroupRows());
    }
    return Math.clamp(scratch.capacityBytes() / 4 / rowBytes, 1, Batch.MAX_ROWS);
  }
}
