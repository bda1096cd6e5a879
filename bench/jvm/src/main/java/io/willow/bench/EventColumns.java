package io.willow.bench;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.Operator;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Generated events in flat off-heap columns: user, time, id, and a number or two strings. */
public final class EventColumns {
  public static final List<SortColumn> USER_AND_TIME =
      List.of(SortColumn.ascending(0), SortColumn.ascending(1), SortColumn.ascending(2));
  public static final int PAYLOAD_COLUMN = 3;

  private static final int USER_COUNT = 5_000_000;
  private static final double HOT_USER_SHARE = 0.15;
  private static final long TWO_WEEKS_MICROS = 14 * 86_400_000_000L;

  private final List<DataType> types;
  private final Vector[] columns;
  private final int rowCount;

  /** With {@code skewed}, one user has 15% of the rows and the others follow Zipf's law. */
  public EventColumns(Arena arena, int rowCount, boolean skewed, boolean withStrings) {
    List<DataType> payload =
        withStrings ? List.of(DataType.VARCHAR, DataType.VARCHAR) : List.of(DataType.BIGINT);
    this.types =
        Stream.concat(
                Stream.of(DataType.BIGINT, DataType.TIMESTAMP, DataType.BIGINT), payload.stream())
            .toList();
    this.rowCount = rowCount;
    long bytes = (withStrings ? 256L : 32L) * rowCount + 4096;
    Scratch memory = new Scratch(arena.allocate(bytes, Scratch.ALIGNMENT).address(), bytes);
    this.columns =
        types.stream().map(type -> Vector.allocate(type, rowCount, memory)).toArray(Vector[]::new);
    SplittableRandom random = new SplittableRandom(1);
    for (int row = 0; row < rowCount; row++) {
      long skewedUser =
          random.nextDouble() < HOT_USER_SHARE ? 0 : 1 + sampleZipf(random, USER_COUNT, 100);
      LongArrays.set(columns[0].values(), row, skewed ? skewedUser : random.nextInt(USER_COUNT));
      LongArrays.set(columns[1].values(), row, random.nextLong(TWO_WEEKS_MICROS));
      LongArrays.set(columns[2].values(), row, row);
      if (withStrings) {
        long page = sampleZipf(random, 50_000, 5);
        Values.write(
            columns[3],
            row,
            "https://shop.example.com/section"
                + page % 12
                + "/item-"
                + page
                + "?ref="
                + sampleZipf(random, 100_000, 1),
            memory);
        Values.write(columns[4], row, "agent ".repeat(13) + random.nextInt(5000), memory);
      } else {
        LongArrays.set(columns[3].values(), row, random.nextInt(1_000_000));
      }
    }
  }

  public List<DataType> getTypes() {
    return types;
  }

  /** Groups the rows by user. The other columns are independent of it, so they stay in place. */
  public void sortUsers() {
    long[] users = new long[rowCount];
    NativeMemory.copyToArray(columns[0].values(), users, 0, rowCount);
    Arrays.sort(users);
    NativeMemory.copyFromArray(users, 0, columns[0].values(), rowCount);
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
