package io.willow.tests.hive;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.tests.TestCluster;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Metastore 3.1 ignores the condition of a request. */
@EnabledIfSystemProperty(named = "willow.metastores", matches = ".+")
class Metastore3Test extends MetastoreReleaseFixture {
  @Override
  int getRelease() {
    return 3;
  }

  @Test
  void icebergTableTakesNoCommitWhileAnEarlierOneMayArrive() {
    execute("CREATE TABLE ice USING iceberg AS SELECT 1 AS a");
    var _ = delayNext("alter_table");
    assertFails("INSERT INTO ice VALUES (2)", "may still apply it");
    assertFails("INSERT INTO ice VALUES (3)", "unanswered request for table default.ice");
    execute("ALTER TABLE ice" + UNSET, "INSERT INTO ice VALUES (4)");
    assertThat(queryRows("SELECT * FROM ice")).containsExactly("1", "4");
  }

  @Test
  @ExpectedToFail("A request replaces the whole entry, and has no condition")
  void insertKeepsAConcurrentChange() {
    assertInsertKeepsAConcurrentChange();
  }

  @Test
  void insertKeepsAChangeDuringTheChecksOfItsPartitions() {
    execute("CREATE TABLE checked" + PARTITIONED);
    alterEntry("checked", table -> table.putToParameters("spark.sql.statistics.totalSize", "1"));
    long changeSeconds =
        Long.parseLong(getTable("checked").getParameters().get("transient_lastDdlTime"));
    TestCluster.waitUntil(
        "the second of the change ends", () -> Instant.now().getEpochSecond() > changeSeconds);
    interceptNext(
        "partition_name_has_valid_characters",
        request -> {
          alterEntry("checked", table -> table.putToParameters("team", "etl"));
          return proxy.forwardRequest(request);
        });
    execute("INSERT INTO checked VALUES (1, 1)");
    assertThat(queryRows("SHOW TBLPROPERTIES checked")).contains("team|etl");
  }

  @Test
  void commitsARequestWhoseReplyIsLost() {
    execute("CREATE VIEW replaced AS SELECT 1 AS a");
    interceptNext(
        "alter_table",
        request -> {
          proxy.forwardRequest(request);
          return null;
        });
    execute("CREATE OR REPLACE VIEW replaced AS SELECT 2 AS a");
    assertThat(queryRows("SELECT * FROM replaced")).containsExactly("2");
  }
}
