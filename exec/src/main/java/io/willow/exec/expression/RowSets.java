package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.columnar.CopyKernels;
import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.exec.function.comparison.SelectKernels;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.expression.Expression.Literal;
import org.jspecify.annotations.Nullable;

/** Converts between the selections of batches and vectors. */
final class RowSets {
  private RowSets() {}

  /** Applies a selection that lists a subset of the rows of {@code batch}. */
  static Batch narrow(Batch batch, long selected, int selectedCount) {
    return selectedCount == batch.rowCount() ? batch : batch.withSelection(selected, selectedCount);
  }

  /** Selects the non-null rows whose key is {@code inside} or outside an inclusive range. */
  static Batch selectRange(
      Vector vector, Batch batch, long low, long high, boolean inside, Scratch scratch) {
    long selected = scratch.allocate(4L * batch.rowCount());
    int selectedCount =
        SelectKernels.selectRange(
            vector.physicalType(),
            low,
            high,
            inside,
            vector.values(),
            Vectors.valueIndexes(vector, batch, scratch),
            Selection.toArray(batch.selection()),
            batch.rowCount(),
            selected);
    // The range usually removes more rows, and may read the undefined value of a NULL.
    return Vectors.selectNonNull(vector, narrow(batch, selected, selectedCount), scratch);
  }

  /** Returns the rows of {@code batch} that are not in its {@code subset}. */
  static Batch subtract(Batch batch, Batch subset, Scratch scratch) {
    if (subset.rowCount() == 0 || subset.rowCount() == batch.rowCount()) {
      return batch.slice(0, batch.rowCount() - subset.rowCount());
    }
    return Vectors.selectBoolean(
        toBooleans(batch, subset, true, 0, scratch), false, batch, scratch);
  }

  /**
   * Returns a vector for {@code batch} that is {@code value} in {@code subset}, else its opposite.
   */
  static Vector toBooleans(
      Batch batch, Batch subset, boolean value, long validity, Scratch scratch) {
    long values = scratch.allocate(batch.rowLimit());
    byte bit = (byte) (value ? 1 : 0);
    NativeMemory.fill(values, batch.rowLimit(), (byte) (1 - bit));
    long rows = Selection.toArray(subset.selection());
    for (int i = 0, count = subset.rowCount(); i < count; i++) {
      NativeMemory.putByte(values + Selection.get(rows, i), bit);
    }
    return Vector.flat(DataType.BOOLEAN, values, validity);
  }

  /** Clears the bit of each selected row of {@code batch} in which {@code vector} is NULL. */
  static void copyNulls(Vector vector, Batch batch, long validity) {
    if (vector.mayHaveNulls() && vector.isFlat() && !batch.hasSelection()) {
      Validity.copyNulls(vector.validity(), batch.rowCount(), validity);
    } else if (vector.mayHaveNulls()) {
      long indexes =
          vector.isFlat()
              ? Selection.IDENTITY
              : vector.isConstant() ? Selection.ZEROS : vector.indices();
      copyNullRows(
          vector.validity(),
          indexes,
          Selection.toArray(batch.selection()),
          batch.rowCount(),
          validity);
    }
  }

  /** {@code indexes} has the value index of each row. */
  private static void copyNullRows(long source, long indexes, long rows, int count, long target) {
    for (int i = 0; i < count; i++) {
      int row = Selection.get(rows, i);
      if (!Validity.isSet(source, Selection.get(indexes, row))) {
        Validity.setNull(target, row);
      }
    }
  }

  /** Copies the selected rows of {@code source} to the same, still valid, rows of a flat vector. */
  static void copyRows(Vector source, Batch batch, Vector target, Scratch scratch) {
    CopyKernels.scatter(
        source.physicalType(),
        source.values(),
        Vectors.valueIndexes(source, batch, scratch),
        batch.rowCount(),
        target.values(),
        Selection.toArray(batch.selection()));
    copyNulls(source, batch, target.validity());
  }

  /** Narrows {@code arguments} to the rows without a NULL; clears the bits of the others. */
  static Batch removeNulls(Batch arguments, long validity, Scratch scratch) {
    // The bitmaps of flat columns are combined by words, so that their rows are selected once.
    long flatValidity = 0;
    for (int index = 0; index < arguments.columnCount(); index++) {
      Vector column = arguments.column(index);
      if (column.isFlat()) {
        flatValidity =
            Validity.intersect(flatValidity, column.validity(), arguments.rowLimit(), scratch);
      }
    }
    Batch rows = arguments;
    if (flatValidity != 0) {
      rows = Vectors.selectNonNull(Vector.flat(DataType.BOOLEAN, 0, flatValidity), rows, scratch);
      if (validity != 0 && rows.rowCount() < arguments.rowCount()) {
        // The bits of unselected rows are undefined.
        Validity.copyNulls(flatValidity, arguments.rowLimit(), validity);
      }
    }
    for (int index = 0; index < arguments.columnCount(); index++) {
      Vector column = arguments.column(index);
      if (!column.isFlat()) {
        Batch validRows = Vectors.selectNonNull(column, rows, scratch);
        if (validity != 0 && validRows.rowCount() < rows.rowCount()) {
          copyNulls(column, rows, validity);
        }
        rows = validRows;
      }
    }
    return rows;
  }

  /** Drops the bitmap of a flat vector if it marks no NULL. */
  static Vector dropUnusedValidity(Vector vector, Batch batch) {
    return Validity.countNulls(vector.validity(), batch.rowLimit()) == 0
        ? vector.withoutNulls()
        : vector;
  }

  /** Returns a heap copy of the value in row 0, or null if it exceeds {@code maxBytes}. */
  static @Nullable Literal readLiteral(Vector vector, int maxBytes) {
    if (vector.isNull(0) || vector.physicalType() != PhysicalType.VIEW) {
      return new Literal(Values.read(vector, 0), vector.type());
    }
    long view = vector.valueAddress(0);
    return StringView.length(view) > maxBytes
        ? null
        : new Literal(StringView.toBytes(view), vector.type());
  }

  /** Returns the rows of {@code batch} with one column per node. */
  static Batch evaluateAll(Node[] nodes, Batch batch, Scratch scratch) {
    Vector[] columns = new Vector[nodes.length];
    for (int index = 0; index < nodes.length; index++) {
      columns[index] = nodes[index].evaluate(batch, scratch);
    }
    return batch.withColumns(columns);
  }
}
