package io.willow.exec.sort;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.sort.SortColumn;
import io.willow.columnar.testing.TestBatches;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.TaskContext;
import io.willow.memory.testing.TaskHarness;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Seeded rows, operator plumbing and a reference order for the sort and window tests. */
public final class SortTestData {
  public static final int PAGE_BYTES = 4096;
  public static final List<DataType> ALL_TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.decimal(30, 2),
          DataType.FLOAT,
          DataType.DOUBLE,
          DataType.VARCHAR);

  private static final double[] SPECIAL_DOUBLES = {
    0.0, -0.0, Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, Double.MIN_VALUE
  };

  private SortTestData() {}

  /** Returns rows whose columns have random cardinality, skew and share of NULLs. */
  public static List<List<?>> generateRows(List<DataType> types, int rowCount, Random random) {
    List<Supplier<?>> generators = new ArrayList<>();
    types.forEach(type -> generators.add(createGenerator(type, random)));
    return generateRows(
        rowCount, _ -> Arrays.asList(generators.stream().map(Supplier::get).toArray()));
  }

  public static List<List<?>> generateRows(int rowCount, IntFunction<List<?>> rowGenerator) {
    return IntStream.range(0, rowCount).mapToObj(rowGenerator).toList();
  }

  public static List<DataType> chooseTypes(Random random) {
    return random
        .ints(1 + random.nextInt(10), 0, ALL_TYPES.size())
        .mapToObj(ALL_TYPES::get)
        .toList();
  }

  public static List<SortColumn> chooseKeys(int columnCount, Random random) {
    return IntStream.range(0, 1 + random.nextInt(3))
        .mapToObj(
            _ ->
                new SortColumn(
                    random.nextInt(columnCount), random.nextBoolean(), random.nextBoolean()))
        .toList();
  }

  /** Returns an operator that emits {@code rows} in random batch sizes and encodings. */
  public static Operator createSource(
      TaskContext task, List<DataType> types, List<List<?>> rows, int maxBatchRows) {
    return sink -> {
      Random random = new Random(rows.size());
      int start = 0;
      while (start < rows.size()) {
        int end = Math.min(rows.size(), start + 1 + random.nextInt(maxBatchRows));
        long mark = task.scratch().mark();
        sink.push(TestBatches.fromRows(types, rows.subList(start, end), task.scratch(), random));
        task.scratch().release(mark);
        task.safePoint();
        start = end;
      }
    };
  }

  /** Runs an operator over {@code rows} with small pages, and returns its output. */
  public static List<List<?>> runOperator(
      TaskHarness harness,
      List<DataType> types,
      List<List<?>> rows,
      BiFunction<OperatorContext, Operator, Operator> factory) {
    return harness
        .pageBytes(PAGE_BYTES)
        .call(
            task ->
                collectRows(
                    factory.apply(
                        new OperatorContext(task, PAGE_BYTES),
                        createSource(task, types, rows, 700))));
  }

  public static List<List<?>> collectRows(Operator operator) {
    List<List<?>> rows = new ArrayList<>();
    operator.produce(
        batch -> {
          assertThat(batch.rowCount()).isBetween(1, Batch.MAX_ROWS);
          rows.addAll(TestBatches.toRows(batch));
        });
    return rows;
  }

  /** Reports the first difference, since the lists are too long to print. */
  public static void assertSameRows(List<List<?>> actual, List<List<?>> expected) {
    for (int index = 0; index < Math.min(actual.size(), expected.size()); index++) {
      if (!actual.get(index).equals(expected.get(index))) {
        assertThat(actual.get(index)).as("row %d", index).isEqualTo(expected.get(index));
      }
    }
    assertThat(actual.size()).as("row count").isEqualTo(expected.size());
  }

  public static Comparator<List<?>> createKeyComparator(List<SortColumn> keys) {
    return (left, right) -> {
      for (SortColumn key : keys) {
        int result = compareValues(left.get(key.column()), right.get(key.column()), key);
        if (result != 0) {
          return result;
        }
      }
      return 0;
    };
  }

  /** Returns {@code rows} in the documented total order. */
  public static List<List<?>> sortRows(List<List<?>> rows, List<SortColumn> keys) {
    int columnCount = rows.isEmpty() ? 0 : rows.getFirst().size();
    return rows.stream()
        .sorted(
            createKeyComparator(keys)
                .thenComparing(
                    createKeyComparator(
                        IntStream.range(0, columnCount).mapToObj(SortColumn::ascending).toList()))
                .thenComparing(SortTestData::getFloatBits, Arrays::compare))
        .toList();
  }

  private static long[] getFloatBits(List<?> row) {
    return row.stream()
        .filter(value -> value instanceof Float || value instanceof Double)
        .mapToLong(value -> Double.doubleToRawLongBits(((Number) value).doubleValue()))
        .toArray();
  }

  @SuppressWarnings("unchecked")
  private static int compareValues(@Nullable Object left, @Nullable Object right, SortColumn key) {
    if (left == null || right == null) {
      return key.nullsFirst()
          ? Boolean.compare(left != null, right != null)
          : Boolean.compare(left == null, right == null);
    }
    int result =
        left instanceof Float || left instanceof Double
            ? Double.compare(
                ((Number) left).doubleValue() + 0.0, ((Number) right).doubleValue() + 0.0)
            : ((Comparable<Object>) left).compareTo(right);
    return key.descending() ? -result : result;
  }

  private static Supplier<@Nullable Object> createGenerator(DataType type, Random random) {
    int bits = new int[] {1, 3, 12, 40, 64}[random.nextInt(5)];
    double nullShare = random.nextBoolean() ? 0 : 0.2;
    double hotShare = random.nextBoolean() ? 0 : 0.7;
    String prefix = "p".repeat(random.nextBoolean() ? 0 : random.nextInt(100));
    return () -> {
      long number = random.nextDouble() < hotShare ? 1 : random.nextLong() >> (Long.SIZE - bits);
      return random.nextDouble() < nullShare ? null : createValue(type, number, prefix);
    };
  }

  private static Object createValue(DataType type, long number, String prefix) {
    int specialIndex = Math.floorMod(number, 64);
    double real =
        specialIndex < SPECIAL_DOUBLES.length ? SPECIAL_DOUBLES[specialIndex] : number / 8.0;
    return switch (type.physicalType()) {
      case BOOLEAN -> (number & 1) == 0;
      case INT32 -> (int) number;
      case INT64 -> number;
      case INT128 -> BigDecimal.valueOf(number, 2).multiply(BigDecimal.valueOf(1001));
      case FLOAT -> (float) real;
      case DOUBLE -> real;
      case VIEW -> prefix + Long.toUnsignedString(number, 3).substring(1).replace('0', '\0');
    };
  }
}
