package io.willow.tests.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.QueueStatus;
import io.willow.api.RunRequest;
import io.willow.tests.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares pairs of statement kinds, in adverse orders, with their serial execution. */
class SerialOrderTest {
  private static final String SETUP =
      """
      CREATE DATABASE $db; CREATE TABLE $db.t AS SELECT 1 AS n; CREATE TABLE $db.u AS SELECT 2 AS n;
      CREATE VIEW $db.v AS TABLE $db.t; CREATE ROLE $db_role;
      GRANT SELECT ON $db.t TO bob; GRANT SELECT ON $db.u TO bob; GRANT MODIFY ON DATABASE $db TO ann""";

  /** {@code $n} differs between the two scripts of a pair. */
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO $db.t VALUES ($n)",
          "INSERT OVERWRITE $db.t VALUES ($n)",
          "CREATE OR REPLACE VIEW $db.v AS TABLE $db.u",
          "DROP TABLE $db.t; ALTER TABLE $db.u RENAME TO $db.t",
          "ALTER TABLE $db.t RENAME TO $db.renamed",
          "DROP DATABASE $db CASCADE; CREATE DATABASE $db; CREATE TABLE $db.t AS SELECT $n AS n");

  private static final String READ = "CREATE TABLE $db.copy_$n AS TABLE $db.v";

  private static final List<String> ACCESS_CHANGES =
      List.of(
          "GRANT MODIFY ON $db.t TO $db_role",
          "REVOKE SELECT ON $db.t FROM bob",
          "GRANT SELECT ON DATABASE $db TO bob",
          "REVOKE MODIFY ON DATABASE $db FROM ann",
          "DROP ROLE $db_role; CREATE ROLE $db_role");

  @AutoClose private static TestCluster cluster;

  /** The scripts run in {@code database}, and one at a time in its reference database. */
  private record Pair(String database, String first, String second) {
    String getReference() {
      return database + "_serial";
    }
  }

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start("--coordinators=1", "--workers=1", "--worker-cores=3");
    cluster.getClient().createUser("ann");
    cluster.getClient().createUser("bob");
  }

  @Test
  void laterRunOvertakesOnlyWhatItCommutesWith() {
    List<String> scripts =
        Stream.of(WRITES, List.of(READ), ACCESS_CHANGES).flatMap(List::stream).toList();
    List<Pair> pairs = preparePairs("delayed", scripts, scripts);
    cluster.queryRows("CREATE TABLE gate (n STRING)");
    cluster
        .getClient()
        .submitRun(createRun("gate", -1, false, "INSERT INTO gate " + TestCluster.ENDLESS_QUERY));
    for (Pair pair : pairs) {
      String database = pair.database();
      submitRun(database + "-1", "TRUNCATE TABLE gate;" + formatScript(pair.first(), database, 10));
      submitRun(database + "-2", formatScript(pair.second(), database, 20));
    }
    for (Pair pair : pairs) {
      TestCluster.waitUntil(
          "the second run has finished or waits for the first",
          () ->
              cluster.getClient().getRun(pair.database() + "-2", 0).jobs().stream()
                  .allMatch(SerialOrderTest::isFinishedOrBlocked));
    }
    cluster.getClient().cancelRun("gate");

    for (Pair pair : pairs) {
      cluster.awaitRun(pair.database() + "-1");
      cluster.awaitRun(pair.database() + "-2");
    }
    assertSerialResults(pairs);
  }

  @Test
  void retryAfterAFailureHasTheSerialResult() {
    List<String> laterScripts =
        List.of(
            WRITES.get(0),
            READ,
            "CREATE DATABASE IF NOT EXISTS $db; INSERT INTO $db.t VALUES ($n)");
    List<Pair> pairs = preparePairs("failed", WRITES, laterScripts);
    for (Pair pair : pairs) {
      String database = pair.database();
      String first = formatScript(pair.first(), database, 10);
      String second = formatScript(pair.second(), database, 20);
      submitRun(database, "SELECT raise_error('failure');" + first, second);
      cluster.awaitRun(database);
      cluster.getClient().submitRun(createRun(database, 0, true, first, second));
      cluster.awaitRun(database);
    }
    assertSerialResults(pairs);
  }

  @Test
  void revocationOnAMissingTableFails() {
    assertThatThrownBy(() -> cluster.queryRows("REVOKE SELECT ON missing FROM bob"))
        .hasMessageContaining("TABLE missing does not exist");
    // These remove nothing either, but their table exists or is yet to be created.
    cluster.queryRows("CREATE TABLE present (n INT); REVOKE SELECT ON present FROM bob");
    cluster.runJobs("REVOKE ALL ON pending FROM bob; CREATE TABLE pending (n INT)");
  }

  @Test
  void onlyAnOwnerDropsTheGrantsOfAnEmptyImpliedDatabase() {
    TestUser creator = TestUser.create(cluster, "creator");
    cluster.queryRows(
        "GRANT OWNERSHIP ON DATABASE project TO bob; GRANT CREATE ON CATALOG spark_catalog TO "
            + creator.name());
    String grants = "SHOW GRANTS FOR bob ON DATABASE project";
    creator.queryRows("DROP DATABASE project");
    assertThat(cluster.queryRows(grants)).hasSize(1);
    cluster.queryRows("DROP DATABASE project");
    assertThat(cluster.queryRows(grants)).isEmpty();
  }

  private static boolean isFinishedOrBlocked(JobStatus job) {
    return job.state() != JobState.RUNNING
        && (job.state() != JobState.QUEUED
            || String.valueOf(job.waitReason()).startsWith("Waiting for job"));
  }

  private static List<Pair> preparePairs(String prefix, List<String> firsts, List<String> seconds) {
    List<Pair> pairs = new ArrayList<>();
    for (String first : firsts) {
      seconds.forEach(second -> pairs.add(new Pair(prefix + pairs.size(), first, second)));
    }
    for (Pair pair : pairs) {
      submitRun(pair.database() + "-setup", formatScript(SETUP, pair.database(), 0));
      submitRun(
          pair.getReference(),
          String.join(
              ";",
              formatScript(SETUP, pair.getReference(), 0),
              formatScript(pair.first(), pair.getReference(), 10),
              formatScript(pair.second(), pair.getReference(), 20)));
    }
    for (Pair pair : pairs) {
      assertThat(cluster.awaitRun(pair.database() + "-setup").jobs())
          .allMatch(job -> job.state() == JobState.COMMITTED);
      cluster.awaitRun(pair.getReference());
    }
    return pairs;
  }

  private static void assertSerialResults(List<Pair> pairs) {
    List<List<String>> grants = cluster.queryRows("SHOW GRANTS");
    assertThat(pairs)
        .allSatisfy(
            pair ->
                assertThat(describeDatabase(pair.database(), grants))
                    .isEqualTo(describeDatabase(pair.getReference(), grants)));
  }

  /** Returns the database's rows and grants, without its name. */
  private static List<String> describeDatabase(String database, List<List<String>> grants) {
    List<String> queries =
        cluster.queryRows("SHOW TABLES IN " + database).stream()
            .map(row -> row.get(1))
            .filter(table -> !table.equals("v"))
            .map(table -> " UNION ALL SELECT '%2$s', n FROM %1$s.%2$s".formatted(database, table))
            .toList();
    return Stream.concat(
            cluster.queryRows("SELECT '', 0" + String.join("", queries)).stream(),
            grants.stream()
                .filter(
                    row -> row.stream().anyMatch(value -> value.matches(database + "(\\..*)?"))))
        .map(row -> row.toString().replace(database, ""))
        .sorted()
        .toList();
  }

  private static String formatScript(String script, String database, int value) {
    return script.replace("$db", database).replace("$n", Integer.toString(value));
  }

  private static void submitRun(String id, String... scripts) {
    cluster.getClient().submitRun(createRun(id, 0, false, scripts));
  }

  private static RunRequest createRun(String id, int priority, boolean isRetry, String... scripts) {
    return new RunRequest(
        id,
        TestUser.createFiles(scripts),
        0,
        priority,
        Map.of(),
        QueueStatus.DEFAULT_NAME,
        0,
        0,
        isRetry,
        Map.of());
  }
}
