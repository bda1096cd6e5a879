package io.willow.exec.join;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.exec.BatchSink;
import io.willow.memory.Scratch;
import io.willow.plan.node.JoinType;
import io.willow.plan.node.PlanNode;
import java.util.List;

/** Assembles the output batches of a join, and decides which single rows its type emits. */
final class JoinOutput {
  private final JoinSchema schema;
  private final List<Integer> outputColumns;
  private final List<DataType> outputTypes;
  private final int probeColumnCount;
  private final int markColumn;
  private final int[] buildColumns;
  private final Scratch scratch;
  private final BatchSink sink;

  JoinOutput(PlanNode.Join node, JoinSchema schema, Scratch scratch, BatchSink sink) {
    this.schema = schema;
    this.outputColumns = node.outputColumns();
    this.outputTypes = node.types();
    this.probeColumnCount = node.probe().types().size();
    this.markColumn = probeColumnCount + node.build().types().size();
    this.buildColumns =
        outputColumns.stream()
            .filter(column -> column >= probeColumnCount && column != markColumn)
            .mapToInt(column -> column - probeColumnCount)
            .toArray();
    this.scratch = scratch;
    this.sink = sink;
  }

  /** Returns the build columns that the output has. The caller must not modify the array. */
  int[] getBuildColumns() {
    return buildColumns;
  }

  /** Emits probe rows that each have one match. The output must have no build column. */
  void emitProbeRows(Batch probe) {
    emitOneSide(probe, 0, Vector.constantNull(DataType.BOOLEAN, scratch));
  }

  /** Emits matching pairs. {@code isAscending} tells that no probe row occurs twice. */
  void emitPairs(Pairs pairs, boolean isAscending) {
    sink.push(
        isAscending
            ? pairs.gatherAscending(outputColumns, scratch)
            : pairs.gather(outputColumns, scratch));
  }

  /** Emits the pairs that {@code matches} selects, all of which have the first build row. */
  void emitWithOneBuildRow(Pairs pairs, Batch matches) {
    sink.push(
        pairs
            .gatherWithOneBuildRow(outputColumns, scratch)
            .withSelection(matches.selection(), matches.rowCount()));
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
          keepsAll ? probe : Vectors.selectBoolean(flags, keepsMatched, probe, scratch), 0, flags);
    }
  }

  /** Emits what remains for build rows, with their flag column, that have met every probe row. */
  void finishBuildRows(Batch build) {
    Vector flags = build.column(build.columnCount() - 1);
    boolean keepsMatched = schema.getType() == JoinType.BUILD_SEMI;
    emitOneSide(
        Vectors.selectBoolean(flags, keepsMatched, build, scratch), probeColumnCount, flags);
  }

  /** Emits rows whose columns start at {@code firstColumn}, with NULLs for the other side. */
  private void emitOneSide(Batch rows, int firstColumn, Vector marks) {
    if (rows.rowCount() == 0) {
      return;
    }
    Vector[] columns = new Vector[outputColumns.size()];
    for (int index = 0; index < columns.length; index++) {
      int column = outputColumns.get(index) - firstColumn;
      if (outputColumns.get(index) == markColumn) {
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
