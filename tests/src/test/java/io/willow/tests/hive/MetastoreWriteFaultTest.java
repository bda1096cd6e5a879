package io.willow.tests.hive;

import java.util.List;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Faults in the commits that add files. */
@EnabledIfSystemProperty(named = "willow.spark.python", matches = ".+")
class MetastoreWriteFaultTest extends MetastoreFaultFixture {
  @Override
  List<Scenario> listScenarios() {
    return List.of(
        new Scenario(List.of(), FILL, List.of(APPEND), List.of("1|1", "9|1")),
        new Scenario(
            List.of(FILL, "ANALYZE"),
            "INSERT INTO $t VALUES (2, 1), (3, 2)",
            List.of("ALTER TABLE $t ADD COLUMNS (b INT)"),
            List.of("1|null|1", "2|null|1", "3|null|2")),
        new Scenario(
            List.of(FILL),
            "SET spark.sql.sources.partitionOverwriteMode=static; INSERT OVERWRITE $t VALUES (2, 2)",
            List.of(APPEND),
            List.of("2|2", "9|1")));
  }
}
