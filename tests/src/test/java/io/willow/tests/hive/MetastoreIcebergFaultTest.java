package io.willow.tests.hive;

import java.util.List;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Faults in the commit of an Iceberg table, with its lock. */
@EnabledIfSystemProperty(named = "willow.spark.python", matches = ".+")
class MetastoreIcebergFaultTest extends MetastoreFaultFixture {
  @Override
  List<Scenario> listScenarios() {
    return List.of(
        new Scenario(
            List.of(FILL.replace("parquet", "iceberg")),
            "INSERT INTO $t VALUES (2, 2)",
            List.of(APPEND),
            List.of("1|1", "2|2", "9|1")));
  }
}
