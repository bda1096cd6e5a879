package io.willow.format.orc.read;

import io.willow.columnar.DataType;
import io.willow.columnar.Selection;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.format.column.NullExpander;
import io.willow.format.orc.stream.BitDecoder;
import io.willow.format.orc.stream.Positions;
import io.willow.memory.Scratch;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the entries of one column, NULLs included, with the contract of {@link
 * ValueReader}. A column has no entry where its parent is NULL.
 */
final class NodeReader {
  private final DataType type;
  private final @Nullable BitDecoder present;
  private final ValueReader values;
  private final LongFunction<Positions> index;
  private final int maxStepCount;

  /** {@code present} is null if no entry is NULL. */
  NodeReader(
      DataType type,
      @Nullable BitDecoder present,
      ValueReader values,
      LongFunction<Positions> index,
      int maxStepCount) {
    this.type = type;
    this.present = present;
    this.values = values;
    this.index = index;
    this.maxStepCount = maxStepCount;
  }

  int prepare(int maxCount) {
    int count = Math.min(maxCount, maxStepCount);
    int valueCount = present == null ? count : present.countSetBits(count);
    int preparedCount = valueCount == 0 ? 0 : values.prepare(valueCount);
    return preparedCount == valueCount ? count : preparedCount;
  }

  Vector read(int count, Scratch scratch) {
    long validity = present == null ? 0 : present.readBitmap(count, scratch);
    int valueCount = count - Validity.countNulls(validity, count);
    if (valueCount == 0) {
      return Vector.constantNull(type, scratch);
    }
    Vector dense = values.read(valueCount, scratch);
    if (valueCount == count) {
      return dense;
    }
    if (dense.isDictionary()) {
      int size = dense.dictionarySize();
      long indices = NullExpander.expandInts(dense.indices(), validity, count, size - 1, scratch);
      return Vector.dictionary(dense.entries(), size, dense.dictionaryId(), indices);
    }
    if (dense.isFlat() && !dense.mayHaveNulls()) {
      int width = type.physicalType().byteWidth();
      return Vector.flat(
          type,
          NullExpander.expandValues(dense.values(), width, validity, count, scratch),
          validity);
    }
    // The field of a struct has NULLs of its own.
    long rows = scratch.allocate(4L * count);
    for (int row = 0, valueIndex = 0; row < count; row++) {
      Selection.set(rows, row, Math.min(valueIndex, valueCount - 1));
      valueIndex += Validity.getBit(validity, row);
    }
    Vector gathered = Vectors.gather(dense, rows, count, scratch);
    return Vector.flat(
        type, gathered.values(), Validity.intersect(gathered.validity(), validity, count, scratch));
  }

  void seek(long rowGroup) {
    Positions positions = index.apply(rowGroup);
    if (present != null) {
      present.seek(positions);
    }
    values.seek(positions, rowGroup);
  }
}
