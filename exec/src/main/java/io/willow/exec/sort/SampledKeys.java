package io.willow.exec.sort;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.sort.SortColumn;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.List;
import java.util.stream.IntStream;

/** The projection of rows to their sort keys that sampling and range partitioning share. */
final class SampledKeys {
  /** Sampled strings are truncated to this length. Any value is a valid range bound. */
  static final int MAX_STRING_BYTES = 64;

  private final int[] inputColumns;
  private final RowLayout layout;
  private final List<SortColumn> projectedKeys;

  SampledKeys(List<DataType> inputTypes, List<SortColumn> keys) {
    this.inputColumns = keys.stream().mapToInt(SortColumn::column).toArray();
    this.layout = new RowLayout(keys.stream().map(key -> inputTypes.get(key.column())).toList());
    this.projectedKeys =
        IntStream.range(0, keys.size())
            .mapToObj(index -> keys.get(index).withColumn(index))
            .toList();
  }

  Batch project(Batch input) {
    return input.project(inputColumns);
  }

  RowLayout getLayout() {
    return layout;
  }

  List<SortColumn> getProjectedKeys() {
    return projectedKeys;
  }

  /** Returns {@code batch}, flattened, with strings truncated to {@code maxBytes}, above 12. */
  static Batch truncateStrings(Batch batch, int maxBytes, Scratch scratch) {
    Vector[] columns = Vectors.flatten(batch, scratch).columns();
    for (int column = 0; column < columns.length; column++) {
      if (columns[column].physicalType() == PhysicalType.VIEW) {
        columns[column] = truncateViews(columns[column], batch.rowCount(), maxBytes, scratch);
      }
    }
    return new Batch(columns, batch.rowCount());
  }

  private static Vector truncateViews(Vector vector, int count, int maxBytes, Scratch scratch) {
    long bytes = (long) StringView.BYTES * count;
    long views = scratch.allocate(bytes);
    NativeMemory.copy(vector.values(), views, bytes);
    for (long view = views; view < views + bytes; view += StringView.BYTES) {
      NativeMemory.putInt(view, Math.min(StringView.length(view), maxBytes));
    }
    return Vector.flat(vector.type(), views, vector.validity());
  }
}
