package io.willow.exec.join;

import io.willow.columnar.Batch;
import io.willow.columnar.CopyKernels;
import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowGather;
import io.willow.exec.BatchSink;
import io.willow.exec.accumulator.Arguments;
import io.willow.memory.Scratch;
import io.willow.plan.JoinType;
import io.willow.plan.PlanNode;
import java.util.List;

/** Assembles the output batches of a join, and decides which single rows its type emits. */
final class JoinOutput {
  private final JoinSchema schema;
  private final int[] outputColumns;
  private final List<DataType> outputTypes;
  private final int probeColumnCount;
  private final int markColumn;
  private final Scratch scratch;
  private final BatchSink sink;

  JoinOutput(PlanNode.Join node, JoinSchema schema, Scratch scratch, BatchSink sink) {
    this.schema = schema;
    this.outputColumns = node.outputColumns().stream().mapToInt(Integer::intValue).toArray();
    this.outputTypes = node.types();
    this.probeColumnCount = node.probe().types().size();
    this.markColumn = probeColumnCount + node.build().types().size();
    this.scratch = scratch;
    this.sink = sink;
  }

  /**
   * Returns a column of the probe columns followed by the build columns, for {@code count} pairs.
   *
   * @param probeRows vector rows of {@code probe}, or {@link Selection#ALL}
   * @param buildRows addresses of table rows
   */
  Vector gatherColumn(int column, Batch probe, long probeRows, long buildRows, int count) {
    return column < probeColumnCount
        ? Vectors.take(probe.column(column), probeRows, count, scratch)
        : RowGather.gatherColumn(
            schema.getTableLayout(), column - probeColumnCount, buildRows, count, scratch);
  }

  /** Emits matching pairs. {@code isAscending} tells that no probe row occurs twice. */
  void emitPairs(Batch probe, long probeRows, long buildRows, int count, boolean isAscending) {
    int rowLimit = Selection.get(probeRows, count - 1) + 1;
    if (!isAscending || count < rowLimit / 2) {
      sink.push(gatherPairs(probe, probeRows, buildRows, count));
    } else if (count == rowLimit) {
      sink.push(gatherPairs(probe, Selection.ALL, buildRows, count));
    } else {
      // The probe columns pass through under a selection. Unselected rows repeat any build row.
      long alignedRows = LongArrays.allocate(rowLimit, scratch);
      CopyKernels.gather(PhysicalType.INT64, buildRows, Selection.ZEROS, rowLimit, alignedRows);
      CopyKernels.scatter(
          PhysicalType.INT64, buildRows, Selection.IDENTITY, count, alignedRows, probeRows);
      sink.push(
          gatherPairs(probe, Selection.ALL, alignedRows, rowLimit).withSelection(probeRows, count));
    }
  }

  private Batch gatherPairs(Batch probe, long probeRows, long buildRows, int count) {
    Vector[] columns = new Vector[outputColumns.length];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = gatherColumn(outputColumns[index], probe, probeRows, buildRows, count);
    }
    return new Batch(columns, count);
  }

  /**
   * Emits what remains for probe rows that have met every build row.
   *
   * @param matchFlags by vector row, a byte that is 1 if the row has a match
   */
  void finishProbeRows(Batch probe, long matchFlags) {
    if (schema.tracksProbeMatches()) {
      Vector flags = Vector.flat(DataType.BOOLEAN, matchFlags, 0);
      boolean keepsMatched = schema.getType() == JoinType.PROBE_SEMI;
      boolean keepsAll = schema.getType() == JoinType.MARK;
      emitOneSide(
          keepsAll ? probe : Arguments.selectEqual(flags, keepsMatched, probe, scratch), 0, flags);
    }
  }

  /** Emits what remains for build rows, with their flag column, that have met every probe row. */
  void finishBuildRows(Batch build) {
    Vector flags = build.column(build.columnCount() - 1);
    boolean keepsMatched = schema.getType() == JoinType.BUILD_SEMI;
    emitOneSide(
        Arguments.selectEqual(flags, keepsMatched, build, scratch), probeColumnCount, flags);
  }

  /** Emits rows whose columns start at {@code firstColumn}, with NULLs for the other side. */
  private void emitOneSide(Batch rows, int firstColumn, Vector marks) {
    if (rows.rowCount() == 0) {
      return;
    }
    Vector[] columns = new Vector[outputColumns.length];
    for (int index = 0; index < columns.length; index++) {
      int column = outputColumns[index] - firstColumn;
      if (outputColumns[index] == markColumn) {
        columns[index] = marks;
      } else if (column >= 0 && column < rows.columnCount()) {
        columns[index] = rows.column(column);
      } else {
        columns[index] = Vector.constantNull(outputTypes.get(index), scratch);
      }
    }
    sink.push(rows.withColumns(columns));
  }
}
