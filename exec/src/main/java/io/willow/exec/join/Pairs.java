package io.willow.exec.join;

import io.willow.columnar.Batch;
import io.willow.columnar.CopyKernels;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.Scratch;
import java.util.List;

/**
 * Pairs of a probe row and a build row.
 *
 * @param probeRows vector rows of {@code probe}, or {@link Selection#ALL}
 * @param buildRows addresses of table rows
 */
record Pairs(Batch probe, long probeRows, TableColumns build, long buildRows, int count) {
  /** Gathers {@code columns}, which index the probe columns followed by the build columns. */
  Batch gather(List<Integer> columns, Scratch scratch) {
    Vector[] vectors = new Vector[columns.size()];
    for (int index = 0; index < vectors.length; index++) {
      int column = columns.get(index);
      vectors[index] =
          column < probe.columnCount()
              ? Vectors.take(probe.column(column), probeRows, count, scratch)
              : build.gatherColumn(column - probe.columnCount(), buildRows, count, scratch);
    }
    return new Batch(vectors, count);
  }

  /**
   * Like {@link #gather}, for strictly ascending probe rows. If most probe rows are paired, their
   * columns pass through under a selection.
   */
  Batch gatherAscending(List<Integer> columns, Scratch scratch) {
    int rowLimit = Selection.get(probeRows, count - 1) + 1;
    if (count < rowLimit / 2) {
      return gather(columns, scratch);
    }
    long alignedRows = buildRows;
    if (count < rowLimit) {
      // Unselected rows repeat the first build row.
      alignedRows = LongArrays.allocate(rowLimit, scratch);
      CopyKernels.gather(PhysicalType.INT64, buildRows, Selection.ZEROS, rowLimit, alignedRows);
      CopyKernels.scatter(
          PhysicalType.INT64, buildRows, Selection.IDENTITY, count, alignedRows, probeRows);
    }
    return new Pairs(probe, Selection.ALL, build, alignedRows, rowLimit)
        .gather(columns, scratch)
        .withSelection(count < rowLimit ? probeRows : Selection.ALL, count);
  }

  /** Like {@link #gather}, if all pairs have the first build row. Its columns are constants. */
  Batch gatherWithOneBuildRow(List<Integer> columns, Scratch scratch) {
    Vector[] vectors = new Vector[columns.size()];
    for (int index = 0; index < vectors.length; index++) {
      int column = columns.get(index);
      vectors[index] =
          column < probe.columnCount()
              ? Vectors.take(probe.column(column), probeRows, count, scratch)
              : build.repeatValue(column - probe.columnCount(), buildRows, count, scratch);
    }
    return new Batch(vectors, count);
  }
}
