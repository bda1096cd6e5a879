package io.willow.connector.hive;

import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.Field;
import io.willow.plan.file.ColumnProfile;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The statistics that Spark and Hive keep in the parameters of tables and partitions. */
final class TableStatistics {
  static final String HIVE_PARAMETERS =
      "COLUMN_STATS_ACCURATE|numFiles|numFilesErasureCoded|numRows|rawDataSize|totalSize";
  private static final String SPARK_PREFIX = "spark.sql.statistics.";
  private static final Pattern PARAMETER =
      Pattern.compile(Pattern.quote(SPARK_PREFIX) + ".*|" + HIVE_PARAMETERS);

  private TableStatistics() {}

  /** Returns 0 if the size is unknown. */
  static long readSizeBytes(Table table) {
    return Metastore.parseCount(table.getParameters().get(SPARK_PREFIX + "totalSize"));
  }

  /** Returns 0 if the count is unknown. */
  static long readRowCount(Table table) {
    return Metastore.parseCount(
        table
            .getParameters()
            .getOrDefault(SPARK_PREFIX + "numRows", table.getParameters().get("numRows")));
  }

  /** Returns {@code sampled} with the results of Spark's ANALYZE TABLE ... FOR COLUMNS. */
  static ColumnProfile refineProfile(Table table, Field column, ColumnProfile sampled) {
    String prefix = SPARK_PREFIX + "colStats." + column.name() + ".";
    long distinctCount = Metastore.parseCount(table.getParameters().get(prefix + "distinctCount"));
    long rowCount = readRowCount(table);
    return distinctCount == 0 || rowCount == 0
        ? sampled
        : new ColumnProfile(
            (double) distinctCount,
            Math.min(
                1,
                (double) Metastore.parseCount(table.getParameters().get(prefix + "nullCount"))
                    / rowCount),
            sampled.min(),
            sampled.max(),
            sampled.meanBytes());
  }

  /** Returns whether {@code parameters} had any. */
  static boolean removeStatistics(Map<String, String> parameters) {
    return parameters.keySet().removeIf(key -> PARAMETER.matcher(key).matches());
  }

  /** Returns whether a reader would trust a row count or an analyzed size in {@code parameters}. */
  static boolean hasTrustedStatistics(Map<String, String> parameters) {
    return parameters.containsKey("COLUMN_STATS_ACCURATE")
        || readsAny(parameters, "numRows", SPARK_PREFIX + "totalSize");
  }

  private static boolean readsAny(Map<String, String> parameters, String... keys) {
    return Stream.of(keys).anyMatch(key -> Metastore.parseCount(parameters.get(key)) > 0);
  }
}
