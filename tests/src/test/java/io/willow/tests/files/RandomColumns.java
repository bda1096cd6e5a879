package io.willow.tests.files;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates SQL for columns of random types whose values depend only on {@code id}. */
final class RandomColumns {
  /** Each {@code #} is a random BIGINT, or one that ascends with the id. */
  private static final List<String> LEAF_EXPRESSIONS =
      List.of(
          "# % 3 = 0",
          "CAST(# % 128 AS TINYINT)",
          "CAST(# % 32768 AS SMALLINT)",
          "CAST(# % 2147483648 AS INT)",
          "#",
          "IF(id % 300 = 0, #, id % 11)",
          "CAST(IF(id = 12345, 'NaN', CAST(# % 1000 AS STRING)) AS FLOAT)",
          "# / 7",
          "CAST(# % 1000000 / 100 AS DECIMAL(9,2))",
          "CAST(CAST(# AS DECIMAL(20,0)) * 1234567.8901 AS DECIMAL(38,5))",
          "concat('k', lpad(CAST(# AS STRING), 21, '0'), repeat(chr(233), CAST(id % 99 AS INT)))",
          "repeat('ab', CAST(pmod(#, 7) AS INT))",
          "CAST(CAST(# AS STRING) AS BINARY)",
          "date_add(DATE '1583-01-01', CAST(pmod(#, 200000) AS INT))",
          "date_add(DATE '0001-01-01', CAST(pmod(#, 500000) AS INT))",
          "timestamp_micros(1700000000000000 + # % 100000000 * 1000003)",
          "timestamp_micros(-2000000 - pmod(#, 10000000000) * 1000003)",
          "timestamp_micros(-62135000000000000 + pmod(#, 40000000000) * 1000003)",
          "CAST(timestamp_micros(# % 1000000000 * 1000003) AS TIMESTAMP_NTZ)",
          "make_ym_interval(0, CAST(# % 999 AS INT))",
          "make_dt_interval(CAST(# % 999 AS INT))");

  static final int LEAF_COUNT = LEAF_EXPRESSIONS.size();

  private final SplittableRandom random;

  RandomColumns(long seed) {
    random = new SplittableRandom(seed);
  }

  /**
   * Returns a select list of {@code id}, each leaf type as {@code c0} and on, and nested columns.
   */
  String createSelectList(int nestedCount) {
    List<String> expressions =
        new ArrayList<>(LEAF_EXPRESSIONS.stream().map(this::createLeaf).toList());
    Stream.generate(() -> createNested(2)).limit(nestedCount).forEach(expressions::add);
    return IntStream.range(0, expressions.size())
        .mapToObj(index -> expressions.get(index) + " AS c" + index)
        .collect(Collectors.joining(", ", "id, ", ""));
  }

  private String createHash() {
    return "xxhash64(id, " + random.nextInt(1000) + ")";
  }

  private String createLeaf(String template) {
    return addNulls(template.replace("#", random.nextBoolean() ? createHash() : "id"));
  }

  private String addNulls(String value) {
    String condition =
        List.of("false", createHash() + " % 5 = 0", "id BETWEEN 9000 AND 21000")
            .get(random.nextInt(3));
    return "IF(%s, NULL, %s)".formatted(condition, value);
  }

  private String createValue(int depth) {
    return depth > 0 && random.nextBoolean()
        ? createNested(depth - 1)
        : createLeaf(LEAF_EXPRESSIONS.get(random.nextInt(LEAF_COUNT)));
  }

  private String createNested(int depth) {
    String value = createValue(depth);
    return addNulls(
        switch (random.nextInt(3)) {
          case 0 -> "slice(array(%s, NULL), 1, CAST(id %% 3 AS INT))".formatted(value);
          // Spark's hash maps keep these keys in order.
          case 1 -> "map('a', %s, 'b', NULL)".formatted(value);
          default -> "named_struct('a', %s, 'b', %s)".formatted(value, createValue(depth));
        });
  }
}
