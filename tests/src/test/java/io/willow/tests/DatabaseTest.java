package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.RunReport;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DatabaseTest {
  private final TestCluster cluster = TestCluster.getShared();
  private final String database = "db_" + UUID.randomUUID().toString().replace("-", "");
  private final Path directory = cluster.getFilesDirectory().resolve(database);

  private String formatScript(String script) {
    return script.replace("$db", database).replace("$location", directory.toString());
  }

  private List<List<String>> runScript(String script) {
    return cluster.queryRows(formatScript(script));
  }

  private RunReport runFiles(String... scripts) {
    return cluster.runJobs(Stream.of(scripts).map(this::formatScript).toArray(String[]::new));
  }

  @Test
  void emptyDatabaseExistsUntilItIsDropped() {
    runScript(
        "CREATE DATABASE $db COMMENT 'logs' WITH DBPROPERTIES ('a' = 'b'); CREATE SCHEMA $db");
    assertThat(runScript("SHOW DATABASES LIKE '$db'")).containsExactly(List.of(database));
    assertThat(runScript("DESCRIBE DATABASE EXTENDED $db"))
        .contains(
            List.of("Namespace Name", database),
            List.of("Comment", "logs"),
            List.of("Properties", "((a,b))"));
    assertThat(runScript("DROP DATABASE $db; SHOW DATABASES LIKE '$db'")).isEmpty();
  }

  @Test
  void cascadeDropsTablesAndViewsButKeepsExternalFiles() {
    runScript(
        """
        CREATE TABLE $db.managed AS SELECT 1 AS n;
        CREATE TABLE $db.files USING parquet LOCATION '$location' AS SELECT 2 AS n;
        CREATE VIEW $db.reader AS SELECT * FROM $db.managed;
        CREATE TABLE $db_other.kept AS SELECT 3 AS n
        """);
    assertThatThrownBy(() -> runScript("DROP DATABASE $db")).hasMessageContaining("is not empty");
    assertThatThrownBy(() -> runScript("DROP DATABASE default CASCADE"))
        .hasMessageContaining("cannot be dropped");

    assertThat(runScript("DROP DATABASE $db CASCADE; SHOW DATABASES LIKE '$db*'"))
        .containsExactly(List.of(database + "_other"));
    assertThat(runScript("SELECT n FROM parquet.`$location`")).containsExactly(List.of("2"));
  }

  @Test
  void cascadeWaitsForAnEarlierWriterAndPrecedesALaterOne() {
    runScript("CREATE TABLE $db.events (n BIGINT)");
    String writerId =
        cluster.submitJobs(
            List.of(formatScript("INSERT INTO $db.events " + TestCluster.ENDLESS_QUERY)));
    String dropId = cluster.submitJobs(List.of(formatScript("DROP DATABASE $db CASCADE")));
    String laterId =
        cluster.submitJobs(List.of(formatScript("CREATE TABLE $db.later AS SELECT 1 AS n")));
    try {
      assertThat(cluster.getClient().getRun(dropId, 2_000).finished()).isFalse();
      assertThat(cluster.getClient().getRun(laterId, 0).finished()).isFalse();
    } finally {
      cluster.getClient().cancelRun(writerId);
    }
    assertThat(cluster.awaitRun(dropId).jobs().getFirst().state()).isEqualTo(JobState.COMMITTED);
    assertThat(cluster.awaitRun(laterId).jobs().getFirst().state()).isEqualTo(JobState.COMMITTED);
    assertThat(runScript("SHOW TABLES IN $db")).map(row -> row.get(1)).containsExactly("later");
  }

  @Test
  void cascadeIsSkippedAfterAFailedWriterOfItsRun() {
    runScript("CREATE TABLE $db.events (n INT)");
    assertThat(
            runFiles("INSERT INTO $db.events SELECT missing", "DROP DATABASE $db CASCADE").jobs())
        .extracting(JobStatus::state)
        .containsExactly(JobState.FAILED, JobState.SKIPPED);
  }

  @Test
  void finalCascadeFollowsEveryReaderAndCreationsOrderNoFiles() {
    RunReport report =
        runFiles(
            "CREATE TABLE $db_result AS SELECT * FROM $db.second; CREATE DATABASE IF NOT EXISTS $db",
            "CREATE DATABASE IF NOT EXISTS $db; CREATE TABLE $db.second AS SELECT * FROM $db.first",
            "CREATE DATABASE IF NOT EXISTS $db; CREATE TABLE $db.first AS SELECT 1 AS n",
            "DROP DATABASE $db CASCADE");
    assertThat(report.jobs()).extracting(JobStatus::state).containsOnly(JobState.COMMITTED);
    assertThat(runScript("SHOW DATABASES LIKE '$db'")).isEmpty();
    assertThat(runScript("TABLE $db_result")).containsExactly(List.of("1"));
  }

  @Test
  void readerFollowsTheWriterAfterAnInitialCascade() {
    RunReport report =
        runFiles(
            "DROP DATABASE IF EXISTS $db CASCADE; CREATE DATABASE $db",
            "CREATE TABLE $db.second AS SELECT * FROM $db.first",
            "CREATE TABLE $db.first AS SELECT 1 AS n");
    assertThat(report.jobs()).extracting(JobStatus::state).containsOnly(JobState.COMMITTED);
    assertThat(runScript("TABLE $db.second")).containsExactly(List.of("1"));
  }

  @Test
  void cachedViewSeesATableThatIsCreatedAgain() {
    assertThat(
            runScript(
                """
                CREATE TABLE $db.t AS SELECT 1 AS n;
                CACHE TABLE cached AS SELECT n FROM $db.t;
                DROP DATABASE $db CASCADE;
                CREATE TABLE $db.t AS SELECT 2 AS n;
                TABLE cached
                """))
        .containsExactly(List.of("2"));
  }

  @Test
  void jdbcReportsSchemas() throws SQLException {
    runScript("CREATE DATABASE $db; CREATE TABLE $db_implied.t (n INT)");
    try (Connection connection =
        DriverManager.getConnection("jdbc:willow:" + cluster.getDirectory())) {
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(readColumn(metadata.getSchemas(null, database + "%"), "TABLE_SCHEM"))
          .containsExactly(database, database + "_implied");
      assertThat(readColumn(metadata.getTables(null, database + "%", "%", null), "TABLE_NAME"))
          .containsExactly("t");
      assertThat(readColumn(metadata.getColumns(null, database + "%", "t", "n"), "TABLE_SCHEM"))
          .containsExactly(database + "_implied");
    }
  }

  private static List<String> readColumn(ResultSet rows, String column) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getString(column));
    }
    return values;
  }

  @Test
  void currentUserIsTheOwnerUnlessAColumnHidesIt() {
    assertThat(
            runScript(
                "SELECT current_user(), user(), session_user, current_user FROM (SELECT 'column' AS current_user)"))
        .containsExactly(List.of("admin", "admin", "admin", "column"));
  }
}
