package io.willow.tests.hive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Spark and Willow take turns on one table, and Spark alone runs the same statements on its twin.
 */
@EnabledIfSystemProperty(named = "willow.spark.python", matches = ".+")
class RandomMetastoreTest extends SparkMetastoreFixture {
  private static final long SEED = Long.getLong("willow.random.seed", 1);
  private static final int STATEMENT_COUNT = Integer.getInteger("willow.random.statements", 8);
  private static final String MODE = "spark.sql.sources.partitionOverwriteMode";
  private static final List<String> REGIONS = List.of("'eu'", "'a/b=c'", "'x y:%'", "NULL");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "USING parquet",
        "USING csv OPTIONS (sep '|')",
        "USING json",
        "STORED AS PARQUET",
        "USING orc",
        "STORED AS ORC",
        "STORED AS AVRO",
        "ROW FORMAT DELIMITED FIELDS TERMINATED BY ','"
      })
  void enginesTakeTurns(String format) {
    Random random = new Random(SEED * 31 + format.hashCode());
    String mixed = "mixed_" + Integer.toHexString(format.hashCode());
    String twin = mixed + "_twin";
    boolean isExternal = random.nextBoolean();
    // Spark reads a NULL string partition of a Hive text or Avro table as
    // __HIVE_DEFAULT_PARTITION__.
    int regionCount = REGIONS.size() - (format.matches("ROW FORMAT.*|STORED AS AVRO") ? 1 : 0);
    List<String> history = new ArrayList<>();
    String statement =
        "CREATE TABLE $t (id BIGINT, Amount DECIMAL(9,2), note STRING, Region STRING, day DATE) "
            + format
            + " PARTITIONED BY (Region, day)"
            + (isExternal ? " LOCATION '" + directory + "/$t'" : "");
    for (int index = 0;
        index <= STATEMENT_COUNT;
        index++, statement = generateStatement(random, isExternal, regionCount)) {
      String mode = random.nextBoolean() ? "static" : "dynamic";
      boolean usesWillow = random.nextInt(3) > 0;
      history.add((usesWillow ? "Willow, " : "Spark, ") + mode + ": " + statement);
      executeInSpark("SET " + MODE + "=" + mode, statement.replace("$t", twin));
      if (usesWillow) {
        execute("SET " + MODE + "=" + mode + "; " + statement.replace("$t", mixed));
      } else {
        executeInSpark(statement.replace("$t", mixed));
      }
      String description = String.join("\n", history);
      for (String query : List.of("SELECT * FROM $t", "SHOW PARTITIONS $t")) {
        List<String> expected = querySpark(query.replace("$t", twin));
        assertThat(querySpark(query.replace("$t", mixed)))
            .as("Spark reads after%n%s", description)
            .isEqualTo(expected);
        assertThat(queryRows(query.replace("$t", mixed)))
            .as("Willow reads after%n%s", description)
            .isEqualTo(expected);
      }
      String filter = generateFilter(random);
      assertThat(queryRows("SELECT * FROM " + mixed + " WHERE " + filter))
          .as("%s after%n%s", filter, description)
          .isEqualTo(querySpark("SELECT * FROM " + twin + " WHERE " + filter));
    }
  }

  private static String generateStatement(Random random, boolean isExternal, int regionCount) {
    String insert = "INSERT " + (random.nextBoolean() ? "INTO" : "OVERWRITE") + " TABLE $t ";
    String region = "region=" + REGIONS.get(random.nextInt(3));
    String partition = "PARTITION (" + region + ", day='" + generateDay(random) + "')";
    return switch (random.nextInt(9)) {
      case 0, 1 -> insert + partition + generateRows(random, 0, regionCount);
      case 2 -> insert + "PARTITION (" + region + ", day)" + generateRows(random, 1, regionCount);
      case 3, 4, 5 -> insert + generateRows(random, 2, regionCount);
      case 6 -> "ALTER TABLE $t ADD IF NOT EXISTS " + partition;
      case 7 ->
          "ALTER TABLE $t DROP IF EXISTS "
              + (random.nextBoolean() ? partition : "PARTITION (" + region + ")");
      default -> isExternal ? "MSCK REPAIR TABLE $t" : "TRUNCATE TABLE $t";
    };
  }

  private static String generateDay(Random random) {
    return "2026-03-0" + (1 + random.nextInt(3));
  }

  private static String generateRows(Random random, int dynamicColumnCount, int regionCount) {
    List<String> rows = new ArrayList<>();
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      List<String> values =
          new ArrayList<>(
              List.of(
                  Integer.toString(random.nextInt(1000)),
                  random.nextInt(100) + ".25",
                  random.nextInt(4) == 0
                      ? "CAST(NULL AS STRING)"
                      : "'n" + random.nextInt(9) + "'"));
      if (dynamicColumnCount == 2) {
        values.add("CAST(" + REGIONS.get(random.nextInt(regionCount)) + " AS STRING)");
      }
      if (dynamicColumnCount > 0) {
        values.add("DATE '" + generateDay(random) + "'");
      }
      rows.add("(" + String.join(", ", values) + ")");
    }
    return " SELECT * FROM VALUES "
        + String.join(", ", rows)
        + (random.nextInt(6) == 0 ? " WHERE col1 < 0" : "");
  }

  private static String generateFilter(Random random) {
    String day = "DATE '" + generateDay(random) + "'";
    List<String> filters =
        List.of(
            "day = " + day,
            "day >= " + day + " AND id > 100",
            "region IN ('eu', 'a/b=c') AND " + day + " > day",
            "region IS NULL OR day = " + day,
            "region <> 'eu'",
            "upper(region) = 'EU' OR id < 300");
    return filters.get(random.nextInt(filters.size()));
  }
}
