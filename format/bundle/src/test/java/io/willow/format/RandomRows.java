package io.willow.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Seeded schemas and values, with the runs, repetitions and extremes that encodings depend on. */
public final class RandomRows {
  private static final List<DataType> LEAF_TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.TINYINT,
          DataType.SMALLINT,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.FLOAT,
          DataType.DOUBLE,
          DataType.decimal(9, 2),
          DataType.decimal(18, 18),
          DataType.decimal(38, 7),
          DataType.VARCHAR,
          DataType.BINARY,
          DataType.DATE,
          DataType.TIMESTAMP,
          DataType.TIMESTAMP_NTZ,
          DataType.INTERVAL_YEAR_MONTH,
          DataType.INTERVAL_DAY_TIME);

  private final SplittableRandom random;

  public RandomRows(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Has every leaf type, and {@code nestedCount} random types. */
  public Schema createSchema(int nestedCount) {
    List<DataType> types = new ArrayList<>(LEAF_TYPES);
    Stream.generate(() -> createNestedType(2)).limit(nestedCount).forEach(types::add);
    return new Schema(nameFields(types));
  }

  private static List<Field> nameFields(List<DataType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(index -> new Field("c" + index, types.get(index)))
        .toList();
  }

  private DataType createType(int depth) {
    return depth > 0 && random.nextBoolean()
        ? createNestedType(depth - 1)
        : LEAF_TYPES.get(random.nextInt(LEAF_TYPES.size()));
  }

  private DataType createNestedType(int depth) {
    return switch (random.nextInt(3)) {
      case 0 -> DataType.array(createType(depth));
      case 1 -> DataType.map(DataType.VARCHAR, createType(depth));
      default ->
          DataType.struct(
              nameFields(
                  Stream.generate(() -> createType(depth)).limit(random.nextInt(1, 4)).toList()));
    };
  }

  public List<List<Object>> createRows(Schema schema, int rowCount) {
    List<List<Object>> rows =
        Stream.<List<Object>>generate(ArrayList::new).limit(rowCount).toList();
    for (DataType type : schema.types()) {
      for (int start = 0, end; start < rowCount; start = end) {
        end = Math.min(rowCount, start + random.nextInt(1, 1500));
        int nullPercent = new int[] {0, 0, 10, 100}[random.nextInt(4)];
        int pattern = random.nextInt(4);
        long number = random.nextLong() >> random.nextInt(64);
        int shift = random.nextInt(64);
        for (List<Object> row : rows.subList(start, end)) {
          number =
              pattern == 0
                  ? number
                  : pattern == 1
                      ? number - 3
                      : pattern == 2 ? number + random.nextInt(9) : random.nextLong() >> shift;
          row.add(random.nextInt(100) < nullPercent ? null : createValue(type, number));
        }
      }
    }
    return rows;
  }

  private Object createElement(DataType type) {
    return random.nextInt(6) == 0
        ? null
        : createValue(type, random.nextLong() >> random.nextInt(64));
  }

  private Object createValue(DataType type, long number) {
    return switch (type.kind()) {
      case BOOLEAN -> (number & 1) == 0;
      case TINYINT -> (int) (byte) number;
      case SMALLINT -> (int) (short) number;
      case INTEGER, INTERVAL_YEAR_MONTH -> (int) number;
      case BIGINT, INTERVAL_DAY_TIME -> number;
      case FLOAT -> number % 50 == 7 ? Float.NaN : (float) number / 8;
      case DOUBLE -> number % 50 == 7 ? Double.NEGATIVE_INFINITY : (double) number / 8;
      case DECIMAL ->
          new BigDecimal(
              BigInteger.valueOf(number).pow(3).remainder(BigInteger.TEN.pow(type.precision())),
              type.scale());
      case VARCHAR -> ("\u00e9\0" + number).repeat((int) (number & 3));
      case BINARY -> BigInteger.valueOf(number).toByteArray();
      // The legacy calendar lacks ten days of 1582, and ORC the last second of 1969.
      case DATE -> createDate(number);
      case TIMESTAMP, TIMESTAMP_NTZ ->
          createDate(number >> 8)
              .atStartOfDay()
              .plusNanos(1000 * Math.floorMod(number, 86_399_000_000L));
      case ARRAY ->
          Stream.generate(() -> createElement(type.elementType())).limit(number & 3).toList();
      case STRUCT -> type.children().stream().map(field -> createElement(field.type())).toList();
      case MAP -> {
        Map<Object, Object> map = new LinkedHashMap<>();
        for (int index = 0; index < (number & 3); index++) {
          map.put("key" + index, createElement(type.valueType()));
        }
        yield map;
      }
      case UNREADABLE -> throw new IllegalArgumentException(type.toString());
    };
  }

  private static LocalDate createDate(long number) {
    LocalDate date = LocalDate.ofEpochDay(number % 700_000);
    return date.getYear() == 1582 ? date.plusYears(1) : date;
  }

  /** Returns a form of {@code value} in which byte arrays are equal by content. */
  public static Object normalizeValue(Object value) {
    return switch (value) {
      case byte[] bytes -> HexFormat.of().formatHex(bytes);
      case List<?> list -> list.stream().map(RandomRows::normalizeValue).toList();
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(entry -> Arrays.asList(entry.getKey(), normalizeValue(entry.getValue())))
              .toList();
      case null, default -> value;
    };
  }

  public static void assertSameRows(List<List<Object>> actual, List<List<Object>> expected) {
    for (int row = 0; row < Math.min(actual.size(), expected.size()); row++) {
      if (!normalizeValue(actual.get(row)).equals(normalizeValue(expected.get(row)))) {
        assertThat(normalizeValue(actual.get(row)))
            .as("row " + row)
            .isEqualTo(normalizeValue(expected.get(row)));
      }
    }
    assertThat(actual.size()).isEqualTo(expected.size());
  }
}
