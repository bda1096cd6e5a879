package io.willow.tests.hive;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.tests.random.SparkOracle;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;

/**
 * Adds a Spark session that shares the metastore, and has its Iceberg tables in the catalog {@code
 * ice}.
 */
abstract class SparkMetastoreFixture extends MetastoreFixture {
  @AutoClose SparkOracle spark;

  @BeforeAll
  void startSpark() throws IOException {
    Map<String, String> settings = new HashMap<>(metastore.getSparkSettings());
    settings.putAll(
        Map.of(
            "spark.sql.session.timeZone",
            "UTC",
            "spark.sql.catalog.ice",
            "org.apache.iceberg.spark.SparkCatalog",
            "spark.sql.catalog.ice.type",
            "hive",
            "spark.sql.catalog.ice.uri",
            metastore.getUri(),
            "spark.sql.catalog.ice.cache-enabled",
            "false",
            // Otherwise Spark would not notice the commits of another program.
            "spark.sql.filesourceTableRelationCacheSize",
            "0",
            "spark.sql.hive.filesourcePartitionFileCacheSize",
            "0"));
    spark = new SparkOracle(System.getProperty("willow.spark.python"), 1, directory, settings);
  }

  void executeInSpark(String... statements) {
    Stream.of(statements).forEach(this::querySpark);
  }

  List<String> querySpark(String statement) {
    SparkOracle.Answer answer = spark.runQuery(Map.of(), statement);
    assertThat(answer.error()).as(statement).isNull();
    return formatRows(answer.rows());
  }

  void assertBothRead(String query, String... expected) {
    assertThat(querySpark(query)).as("Spark: " + query).containsExactlyInAnyOrder(expected);
    assertThat(queryRows(query)).as("Willow: " + query).containsExactlyInAnyOrder(expected);
  }
}
