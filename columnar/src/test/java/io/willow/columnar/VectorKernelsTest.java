package io.willow.columnar;

import static java.util.Arrays.asList;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.testing.TestBatches;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.lang.foreign.Arena;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Checks that string views, gathering, hashing and nested values are independent of layout. */
class VectorKernelsTest {
  private static final List<DataType> TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.FLOAT,
          DataType.DOUBLE,
          DataType.decimal(30, 2),
          DataType.VARCHAR,
          DataType.map(DataType.VARCHAR, DataType.array(DataType.DOUBLE)));

  @AutoClose private final Arena arena = Arena.ofShared();
  private final Scratch scratch = TestBatches.newScratch(arena, 8 << 20);
  private final Random random = new Random(1);

  private List<List<Object>> generateRows() {
    List<List<Object>> rows = new ArrayList<>();
    int bound = random.nextInt(1, 30);
    int nullPercent = 50 * random.nextInt(3);
    for (int remaining = random.nextInt(1, 200); remaining > 0; remaining--) {
      int value = random.nextInt(bound);
      List<Object> row =
          asList(
              value % 2 == 0,
              value,
              -7L * value,
              value / 2f,
              value / 3d,
              BigDecimal.valueOf(-value, 2),
              "é".repeat(value),
              Map.of("\0\1".repeat(value), asList(-1.5 + value, null)));
      row.replaceAll(element -> random.nextInt(100) < nullPercent ? null : element);
      rows.add(row);
    }
    return rows;
  }

  private long[] hashRows(Batch batch) {
    int[] columns = new int[batch.columnCount()];
    Arrays.setAll(columns, index -> index);
    long address = scratch.allocate(8L * batch.rowCount());
    Hashing.hashColumns(batch, columns, address, scratch);
    long[] hashes = new long[batch.rowCount()];
    NativeMemory.copyToArray(address, hashes, 0, hashes.length);
    return hashes;
  }

  private long toView(DataType type, Object value) {
    return Values.constant(type, value, scratch).values();
  }

  @Test
  void rowsAndHashesAreTheSameInEveryEncoding() {
    for (int trial = 0; trial < 100; trial++) {
      scratch.release(0);
      List<List<Object>> rows = generateRows();
      Batch encoded = TestBatches.fromRows(TYPES, rows, scratch, random);
      assertThat(TestBatches.toRows(Vectors.flatten(encoded, scratch))).isEqualTo(rows);
      assertThat(TestBatches.toRows(Vectors.compact(encoded, scratch))).isEqualTo(rows);
      assertThat(hashRows(encoded)).isEqualTo(hashRows(TestBatches.fromRows(TYPES, rows, scratch)));
      assertThat(TestBatches.toRows(Vectors.selectNonNull(encoded.column(6), encoded, scratch)))
          .isEqualTo(rows.stream().filter(row -> row.get(6) != null).toList());
    }
  }

  @Test
  void equalFloatingPointValuesHashAlike() {
    assertThat(Hashing.hashDouble(-0.0)).isEqualTo(Hashing.hashDouble(0.0));
    assertThat(Hashing.hashDouble(Double.longBitsToDouble(-1L)))
        .isEqualTo(Hashing.hashDouble(Double.NaN));
  }

  @Test
  void everyBitOfAStringAffectsEveryBitOfItsHash() {
    Set<Long> hashes = new HashSet<>();
    for (int length = 0; length <= 100; length++) {
      for (int bit = 0; bit < 8 * length; bit++) {
        scratch.release(0);
        byte[] bytes = new byte[length];
        bytes[bit / 8] = (byte) (1 << (bit % 8));
        long view = toView(DataType.BINARY, bytes);
        assertThat(Hashing.hashBytes(StringView.dataAddress(view), length))
            .isEqualTo(Hashing.hashView(view));
        assertThat(hashes.add(Hashing.hashView(view))).isTrue();
      }
    }
    for (int bit = 0; bit < 64; bit++) {
      long mask = 1L << bit;
      assertThat(
              (double) hashes.stream().filter(hash -> (hash & mask) != 0).count() / hashes.size())
          .isBetween(0.48, 0.52);
    }
  }

  @Test
  void viewsCompareLikeUnsignedBytes() {
    for (int trial = 0; trial < 10_000; trial++) {
      byte[] left = new byte[random.nextInt(20)];
      random.nextBytes(left);
      byte[] right = Arrays.copyOf(left, random.nextInt(1, 20));
      right[random.nextInt(right.length)] ^= (byte) (random.nextInt(2) << 7);
      long leftView = toView(DataType.BINARY, left);
      long rightView = toView(DataType.BINARY, right);
      assertThat(StringView.toBytes(leftView)).isEqualTo(left);
      assertThat(StringView.equals(leftView, rightView)).isEqualTo(Arrays.equals(left, right));
      assertThat(Integer.signum(StringView.compare(leftView, rightView)))
          .isEqualTo(Integer.signum(Arrays.compareUnsigned(left, right)));
    }
  }

  @Test
  void nestedValuesSortLikeTheirElements() {
    assertArraysAscend(DataType.INTEGER, null, Integer.MIN_VALUE, -1, 0, 256);
    assertArraysAscend(
        DataType.DOUBLE, Double.NEGATIVE_INFINITY, -2.0, -1.0, 0.0, 1e300, Double.NaN);
    assertArraysAscend(
        DataType.decimal(38, 0),
        BigDecimal.TEN.pow(30).negate(),
        BigDecimal.valueOf(-1),
        BigDecimal.ONE,
        BigDecimal.TEN.pow(19));
    assertArraysAscend(DataType.VARCHAR, null, "", "\0", "\0\0", "\1", "\2", "a", "a\0", "ab");
    assertArraysAscend(
        DataType.array(DataType.BOOLEAN),
        null,
        List.of(),
        asList(null, true),
        List.of(false),
        List.of(false, false),
        List.of(true));
  }

  private void assertArraysAscend(DataType elementType, Object... elements) {
    DataType type = DataType.array(elementType);
    long previous = toView(type, List.of());
    for (Object first : elements) {
      for (Object second : elements) {
        long view = toView(type, asList(first, second));
        assertThat(Values.read(type, view)).isEqualTo(asList(first, second));
        assertThat(StringView.compare(previous, view)).isNegative();
        previous = view;
      }
    }
  }
}
