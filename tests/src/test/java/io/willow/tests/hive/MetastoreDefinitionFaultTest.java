package io.willow.tests.hive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Faults in the commits that change tables and partitions. */
@EnabledIfSystemProperty(named = "willow.spark.python", matches = ".+")
class MetastoreDefinitionFaultTest extends MetastoreFaultFixture {
  @Override
  List<Scenario> listScenarios() {
    return List.of(
        new Scenario(List.of(), CREATE, List.of(APPEND), List.of("9|1")),
        new Scenario(
            List.of(FILL), "ALTER TABLE $t DROP PARTITION (p=1)", List.of(APPEND), List.of("9|1")),
        new Scenario(
            List.of(CREATE), "ALTER TABLE $t ADD PARTITION (p=1)", List.of(APPEND), List.of("9|1")),
        new Scenario(
            List.of(FILL),
            "ALTER TABLE $t ADD COLUMNS (b INT)",
            List.of("ALTER TABLE $t ADD COLUMNS (c INT)"),
            List.of("1|null|null|1")),
        new Scenario(List.of(FILL), "DROP TABLE $t", List.of(CREATE, APPEND), List.of("9|1")));
  }

  /** The message is Derby's for {@code 'a b'} beside {@code 'a b '}, which takes 20 s each time. */
  @Test
  void partitionThatTheDatabaseRejectsEndsTheJob() {
    execute(FILL.replace("$t", "rejected"));
    proxy.setInterceptor(
        request ->
            request.header().name.startsWith("add_partitions")
                ? MetastoreProxy.createError(
                    request, "One or more instances could not be made persistent")
                : proxy.forwardRequest(request));
    try {
      assertFails(
          "INSERT INTO rejected VALUES (2, 2)",
          "are committed, but its entries in the metastore are incomplete");
    } finally {
      proxy.setInterceptor(proxy::forwardRequest);
    }
    execute("MSCK REPAIR TABLE rejected");
    assertThat(queryRows("SELECT * FROM rejected")).containsExactly("1|1", "2|2");
  }

  @Test
  void namesAMissingPermissionAndChangesNothing() {
    execute(FILL.replace("$t", "guarded"));
    proxy.setInterceptor(
        request ->
            UPDATE.matcher(request.header().name).matches()
                ? MetastoreProxy.createError(request, "Permission denied: user=etl")
                : proxy.forwardRequest(request));
    try {
      assertFails("DROP TABLE guarded", "Permission denied: user=etl");
      assertFails(CREATE.replace("$t", "unguarded"), "Permission denied: user=etl");
      assertThat(queryRows("SELECT * FROM guarded")).containsExactly("1|1");
      assertFails(
          "INSERT INTO guarded VALUES (2, 2)",
          "are committed, but its entries in the metastore are incomplete");
    } finally {
      proxy.setInterceptor(proxy::forwardRequest);
    }
    execute("MSCK REPAIR TABLE guarded");
    assertThat(queryRows("SELECT * FROM guarded")).containsExactly("1|1", "2|2");
  }
}
