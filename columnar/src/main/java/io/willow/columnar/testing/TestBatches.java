package io.willow.columnar.testing;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Selection;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Converts rows of Java objects, as defined by {@link Values}, to and from batches. */
public final class TestBatches {
  private static final byte POISON = 0x5A;

  private TestBatches() {}

  /** Returns a scratch arena outside any pool, valid until {@code arena} is closed. */
  public static Scratch newScratch(Arena arena, long bytes) {
    return new Scratch(
        arena.allocate(bytes + Scratch.ALIGNMENT, Scratch.ALIGNMENT).fill(POISON).address(), bytes);
  }

  /** Returns a batch of flat vectors without a selection. */
  public static Batch fromRows(
      List<DataType> types, List<? extends List<?>> rows, Scratch scratch) {
    Vector[] columns = new Vector[types.size()];
    for (int column = 0; column < columns.length; column++) {
      columns[column] = Values.toVector(types.get(column), getColumn(rows, column), scratch);
    }
    return new Batch(columns, rows.size());
  }

  /**
   * Returns a batch with random encodings and possibly a selection. Undefined values are poisoned,
   * so that a kernel that dereferences one fails.
   */
  public static Batch fromRows(
      List<DataType> types, List<? extends List<?>> rows, Scratch scratch, RandomGenerator random) {
    long selection = Selection.ALL;
    if (random.nextBoolean()) {
      selection = scratch.allocate(4L * rows.size());
      int skippedCount = 0;
      for (int index = 0; index < rows.size(); index++) {
        skippedCount = Math.min(skippedCount + random.nextInt(2), Batch.MAX_ROWS - rows.size());
        Selection.set(selection, index, index + skippedCount);
      }
    }
    Batch shape = new Batch(new Vector[0], rows.size(), selection);
    Vector[] columns = new Vector[types.size()];
    for (int column = 0; column < columns.length; column++) {
      List<@Nullable Object> values = getColumn(rows, column);
      columns[column] =
          random.nextBoolean()
              ? encodeFlat(types.get(column), values, shape, scratch)
              : encodeDistinct(types.get(column), values, shape, scratch);
    }
    return shape.withColumns(columns);
  }

  private static Vector encodeFlat(DataType type, List<?> values, Batch shape, Scratch scratch) {
    Vector vector = Vector.allocateNullable(type, shape.rowLimit(), scratch);
    NativeMemory.fill(
        vector.values(), (long) shape.rowLimit() * type.physicalType().byteWidth(), POISON);
    for (int index = 0; index < values.size(); index++) {
      Values.write(vector, shape.rowAt(index), values.get(index), scratch);
    }
    return values.contains(null) ? vector : vector.withoutNulls();
  }

  private static Vector encodeDistinct(
      DataType type, List<?> values, Batch shape, Scratch scratch) {
    Map<@Nullable Object, Integer> entryIndexes = new LinkedHashMap<>();
    List<Integer> indices = new ArrayList<>();
    for (Object value : values) {
      indices.add(entryIndexes.computeIfAbsent(value, _ -> entryIndexes.size()));
    }
    if (entryIndexes.size() == 1) {
      return Values.constant(type, values.getFirst(), scratch);
    }
    Batch entryShape = new Batch(new Vector[0], entryIndexes.size());
    return Vector.dictionary(
        encodeFlat(type, new ArrayList<>(entryIndexes.keySet()), entryShape, scratch),
        entryIndexes.size(),
        Vector.newDictionaryId(),
        encodeFlat(DataType.INTEGER, indices, shape, scratch).values());
  }

  private static List<@Nullable Object> getColumn(List<? extends List<?>> rows, int column) {
    List<@Nullable Object> values = new ArrayList<>();
    rows.forEach(row -> values.add(row.get(column)));
    return values;
  }

  /** Returns the selected rows. */
  public static List<List<@Nullable Object>> toRows(Batch batch) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int index = 0; index < batch.rowCount(); index++) {
      List<@Nullable Object> row = new ArrayList<>();
      for (int column = 0; column < batch.columnCount(); column++) {
        row.add(Values.read(batch.column(column), batch.rowAt(index)));
      }
      rows.add(row);
    }
    return rows;
  }
}
