package io.willow.format.column;

import io.willow.columnar.DataType;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;
import org.jspecify.annotations.Nullable;

/** A partition column, or a column that the file lacks. */
public record ConstantReader(DataType type, @Nullable Object value) implements ColumnReader {
  @Override
  public int prepare(int maxRows, Scratch scratch) {
    return maxRows;
  }

  @Override
  public Vector read(int rowCount, Scratch scratch) {
    return Values.constant(type, value, scratch);
  }

  @Override
  public void skip(long rowCount) {}
}
