package io.willow.exec.range;

import static io.willow.memory.NativeMemory.putByte;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.PagedLongs;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.expression.PredicateEvaluator;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinInequality;
import io.willow.plan.node.JoinType;
import io.willow.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Joins by sorting both inputs, indexing one and streaming the other through the {@link
 * DominanceIndex}. The whole join condition decides among the index's candidates. Nothing but the
 * sorts and the index's cache exceeds the minimum reservation.
 */
final class SortedRangeJoin {
  private final OperatorContext context;
  private final Scratch scratch;
  private final Reservation reservation;
  private final BatchSink sink;
  private final List<Integer> outputColumns;
  private final List<DataType> outputTypes;
  private final int markColumn;

  /** The join type in which the streamed input is the probe. */
  private final JoinType type;

  private final RangeInput streamed;
  private final RangeInput indexed;
  private final List<Integer> conditionColumns = new ArrayList<>();
  private final PredicateEvaluator condition;

  /** {@code reservation} has two free row pages. */
  SortedRangeJoin(
      OperatorContext context, Reservation reservation, PlanNode.Join node, BatchSink sink) {
    List<JoinInequality> inequalities = JoinInequality.findIndexable(node, context.maxRowBytes());
    boolean streamsBuild =
        !node.joinType().allowsBroadcast() && node.joinType() != JoinType.FULL_OUTER;
    this.context = context;
    this.scratch = context.getScratch();
    this.reservation = reservation;
    this.sink = sink;
    this.outputColumns = node.outputColumns();
    this.outputTypes = node.types();
    this.markColumn = node.probe().types().size() + node.build().types().size();
    this.type = streamsBuild ? node.joinType().swapInputs() : node.joinType();
    this.streamed = new RangeInput(node, inequalities, streamsBuild, false);
    this.indexed = new RangeInput(node, inequalities, !streamsBuild, true);
    this.condition = new PredicateEvaluator(renumberColumns(createCondition(node)), scratch);
  }

  private static Expression createCondition(PlanNode.Join node) {
    List<Expression> conjuncts = new ArrayList<>();
    List<DataType> probeTypes = node.probe().types();
    for (int key = 0; key < node.probeKeys().size(); key++) {
      DataType keyType = probeTypes.get(node.probeKeys().get(key));
      conjuncts.add(
          new Call(
              node.nullSafeKeys().get(key)
                  ? ScalarFunction.IS_NOT_DISTINCT_FROM
                  : ScalarFunction.EQUAL,
              List.of(
                  new ColumnReference(node.probeKeys().get(key), keyType),
                  new ColumnReference(probeTypes.size() + node.buildKeys().get(key), keyType)),
              DataType.BOOLEAN));
    }
    conjuncts.add(requireNonNull(node.residual()));
    return conjuncts.size() == 1
        ? conjuncts.getFirst()
        : new Call(ScalarFunction.AND, conjuncts, DataType.BOOLEAN);
  }

  private Expression renumberColumns(Expression expression) {
    return expression.mapColumns(
        column -> {
          if (!conditionColumns.contains(column)) {
            conditionColumns.add(column);
          }
          return conditionColumns.indexOf(column);
        });
  }

  void run(Operator probe, Operator build) {
    int[] ownColumns = IntStream.range(0, indexed.getTypes().size()).toArray();
    try (BufferedRows indexedRows = new BufferedRows(context, reservation, indexed.getTypes());
        BufferedRows streamedRows =
            new BufferedRows(context, reservation, streamed.getTypesWithCoordinates());
        DominanceIndex index = new DominanceIndex(context.task());
        PagedLongs matchedEntries = new PagedLongs(context.task(), "range join matches")) {
      indexed.sortRows(
          context,
          indexed.isBuild() ? build : probe,
          rows -> {
            indexedRows.appendBatch(rows.project(ownColumns));
            index.addEntries(rows);
          });
      indexedRows.finishWriting();
      index.buildTree();
      // A row may have any number of matches, and the sort could not be revoked while it pushes.
      streamed.sortRows(context, streamed.isBuild() ? build : probe, streamedRows::appendBatch);
      streamedRows.finishWriting();
      try (RowBufferReader reader = indexedRows.getBuffer().openReader()) {
        reader.setPrefetchBytes(0);
        streamedRows.produce(
            rows ->
                new BatchJoin(rows, indexedRows.getBuffer(), reader, matchedEntries)
                    .joinRows(index));
      }
      if (type == JoinType.FULL_OUTER) {
        emitUnmatchedEntries(indexedRows, matchedEntries);
      }
    }
  }

  private void emitUnmatchedEntries(BufferedRows indexedRows, PagedLongs matchedEntries) {
    long[] nextEntry = {0};
    indexedRows.produce(
        rows -> {
          Vector flags = Vector.allocate(DataType.BOOLEAN, rows.rowCount(), scratch);
          for (int row = 0; row < rows.rowCount(); row++) {
            long entry = nextEntry[0]++;
            putByte(
                flags.valueAddress(row),
                (byte) ((matchedEntries.get(entry / Long.SIZE) >>> entry) & 1));
          }
          emitSingleRows(indexed, Vectors.selectBoolean(flags, false, rows, scratch), flags);
        });
  }

  /** Emits rows of one input, with NULL for the other. */
  private void emitSingleRows(RangeInput input, Batch rows, Vector marks) {
    if (rows.rowCount() == 0) {
      return;
    }
    int columnCount = input.getTypes().size();
    Vector[] columns = new Vector[outputColumns.size()];
    Arrays.setAll(
        columns,
        index -> {
          int column = outputColumns.get(index) - input.getFirstColumn();
          return outputColumns.get(index) == markColumn
              ? marks
              : column >= 0 && column < columnCount
                  ? rows.column(column)
                  : Vector.constantNull(outputTypes.get(index), scratch);
        });
    sink.push(rows.withColumns(columns));
  }

  /** Joins one streamed batch. The pending pairs all refer to one pinned page of indexed rows. */
  private final class BatchJoin {
    private final Batch rows;
    private final SpillableRowBuffer entries;
    private final RowBufferReader reader;
    private final PagedLongs matchedEntries;
    private final int firstIndexedColumn = indexed.getFirstColumn();
    private final int firstStreamedColumn = streamed.getFirstColumn();
    private final int maxPairCount;
    private final long matchFlags;
    private final long pairRows;
    private final long pairAddresses;
    private final long pairEntries;
    private int pairCount;
    private int pageIndex;

    BatchJoin(
        Batch rows, SpillableRowBuffer entries, RowBufferReader reader, PagedLongs matchedEntries) {
      this.rows = rows;
      this.entries = entries;
      this.reader = reader;
      this.matchedEntries = matchedEntries;
      long pairBytes = (long) StringView.BYTES * (conditionColumns.size() + outputColumns.size());
      this.maxPairCount = Math.clamp(scratch.availableBytes() / 4 / pairBytes, 1, Batch.MAX_ROWS);
      this.matchFlags = scratch.allocateZeroed(rows.rowCount());
      this.pairRows = scratch.allocate(4L * maxPairCount);
      this.pairAddresses = LongArrays.allocate(maxPairCount, scratch);
      this.pairEntries = LongArrays.allocate(maxPairCount, scratch);
    }

    void joinRows(DominanceIndex index) {
      index.findMatches(
          rows,
          type.emitsPairs() ? scratch.allocateZeroed(rows.rowCount()) : matchFlags,
          this::addPairs);
      flushPairs();
      Vector flags = Vector.flat(DataType.BOOLEAN, matchFlags, 0);
      if (type != JoinType.INNER) {
        emitSingleRows(
            streamed,
            type == JoinType.MARK
                ? rows
                : Vectors.selectBoolean(flags, type == JoinType.PROBE_SEMI, rows, scratch),
            flags);
      }
    }

    private void addPairs(long entry, long matchingRows, int count) {
      int entryPageIndex = entries.findPageIndex(entry);
      if (entryPageIndex != pageIndex) {
        flushPairs();
        pageIndex = entryPageIndex;
      }
      long address = reader.getRow(entry);
      for (int index = 0; index < count; index++) {
        Selection.set(pairRows, pairCount, Selection.get(matchingRows, index));
        LongArrays.set(pairAddresses, pairCount, address);
        LongArrays.set(pairEntries, pairCount, entry);
        if (++pairCount == maxPairCount) {
          flushPairs();
        }
      }
    }

    private void flushPairs() {
      if (pairCount == 0) {
        return;
      }
      long mark = scratch.mark();
      Batch matches = condition.filter(gatherPairs(conditionColumns));
      if (type != JoinType.INNER) {
        recordMatches(matches);
      }
      if (type.emitsPairs() && matches.rowCount() > 0) {
        sink.push(matches.withColumns(gatherPairs(outputColumns).columns()));
      }
      scratch.release(mark);
      pairCount = 0;
      context.task().safePoint();
    }

    private void recordMatches(Batch matches) {
      for (int index = 0; index < matches.rowCount(); index++) {
        int pair = matches.rowAt(index);
        putByte(matchFlags + Selection.get(pairRows, pair), (byte) 1);
        if (type == JoinType.FULL_OUTER) {
          long entry = LongArrays.get(pairEntries, pair);
          matchedEntries.set(
              entry / Long.SIZE, matchedEntries.get(entry / Long.SIZE) | (1L << entry));
        }
      }
    }

    private Batch gatherPairs(List<Integer> columns) {
      RowLayout layout = entries.getLayout();
      Vector[] vectors = new Vector[columns.size()];
      Arrays.setAll(
          vectors,
          index -> {
            int column = columns.get(index) - firstIndexedColumn;
            return column >= 0 && column < layout.getColumnCount()
                ? RowGather.gatherColumn(layout, column, pairAddresses, pairCount, scratch)
                : Vectors.gather(
                    rows.column(columns.get(index) - firstStreamedColumn),
                    pairRows,
                    pairCount,
                    scratch);
          });
      return new Batch(vectors, pairCount);
    }
  }
}
