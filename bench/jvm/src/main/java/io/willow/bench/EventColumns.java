package io.willow.bench;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.Operator;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Generated events in flat off-heap columns: key, time, id and payload. The key names a user. Key
 * and payload are both integers (33 bytes per row) or both strings (about 130).
 */
public final class EventColumns {
  public static final List<SortColumn> KEY_AND_TIME =
      List.of(SortColumn.ascending(0), SortColumn.ascending(1), SortColumn.ascending(2));
  public static final int KEY_COLUMN = 0;
  public static final int TIME_COLUMN = 1;
  public static final int ID_COLUMN = 2;

  private static final int USER_COUNT = 5_000_000;
  private static final double HOT_USER_SHARE = 0.15;
  private static final long TWO_WEEKS_MICROS = 14 * 86_400_000_000L;

  private final List<DataType> types;
  private final Vector[] columns;
  private final int rowCount;
  private final Scratch memory;
  private final long[] users;

  /** With {@code skewed}, one user has 15% of the rows and the others follow Zipf's law. */
  public EventColumns(Arena arena, int rowCount, boolean skewed, boolean withStrings) {
    DataType keyType = withStrings ? DataType.VARCHAR : DataType.BIGINT;
    this.types = List.of(keyType, DataType.TIMESTAMP, DataType.BIGINT, keyType);
    this.rowCount = rowCount;
    // Includes the second copy of the string keys that sortKeys writes.
    long bytes = (withStrings ? 320L : 32L) * rowCount + 4096;
    this.memory = new Scratch(arena.allocate(bytes, Scratch.ALIGNMENT).address(), bytes);
    this.columns =
        types.stream().map(type -> Vector.allocate(type, rowCount, memory)).toArray(Vector[]::new);
    SplittableRandom random = new SplittableRandom(1);
    this.users = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      long skewedUser =
          random.nextDouble() < HOT_USER_SHARE ? 0 : 1 + sampleZipf(random, USER_COUNT, 100);
      users[row] = skewed ? skewedUser : random.nextInt(USER_COUNT);
      LongArrays.set(columns[TIME_COLUMN].values(), row, random.nextLong(TWO_WEEKS_MICROS));
      LongArrays.set(columns[ID_COLUMN].values(), row, row);
      long payload = random.nextInt(5000);
      Values.write(columns[3], row, withStrings ? "agent ".repeat(13) + payload : payload, memory);
    }
    writeKeys();
  }

  private void writeKeys() {
    boolean isString = types.get(KEY_COLUMN).equals(DataType.VARCHAR);
    for (int row = 0; row < rowCount; row++) {
      Values.write(
          columns[KEY_COLUMN],
          row,
          isString ? "user-" + users[row] + "@example.com" : users[row],
          memory);
    }
  }

  public List<DataType> getTypes() {
    return types;
  }

  /** Groups the rows by user. The other columns are independent of it, so they stay in place. */
  public void sortKeys() {
    Arrays.sort(users);
    writeKeys();
  }

  public Operator createSource(TaskContext task) {
    return sink -> {
      for (int start = 0; start < rowCount; start += Batch.MAX_ROWS) {
        Vector[] vectors = new Vector[columns.length];
        for (int column = 0; column < vectors.length; column++) {
          vectors[column] = Vector.flat(types.get(column), columns[column].valueAddress(start), 0);
        }
        sink.push(new Batch(vectors, Math.min(Batch.MAX_ROWS, rowCount - start)));
        task.safePoint();
      }
    };
  }

  private static long sampleZipf(SplittableRandom random, int count, int shift) {
    return (long) (shift * Math.pow(1 + (double) count / shift, random.nextDouble())) - shift;
  }
}
