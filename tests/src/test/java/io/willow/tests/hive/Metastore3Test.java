package io.willow.tests.hive;

import static org.assertj.core.api.Assertions.assertThat;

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
