package io.willow.tests.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.CheckReport;
import io.willow.api.CheckRequest;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.script.Script;
import io.willow.sql.syntax.Statement;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.yaml.snakeyaml.Yaml;

/**
 * Tries every endpoint and kind of statement as a stranger, a reader and an owner. The owner has
 * created the database {@code sales} and may write {@code @files}; the reader may read both.
 */
class AccessMatrixTest {
  /** The least privileged user who succeeds. */
  enum Level {
    STRANGER,
    READER,
    OWNER,
    ADMINISTRATOR
  }

  /** {@code setup} runs as the owner. In both texts, {@code @t} is a name for this case alone. */
  record StatementCase(Level level, String sql, String setup) {
    StatementCase(Level level, String sql) {
      this(level, sql, "");
    }
  }

  /** {@code path} replaces the parameter in the endpoint's path, if it has one. */
  record EndpointCase(Level level, String endpoint, String path, String body) {
    EndpointCase(Level level, String endpoint) {
      this(level, endpoint, "unknown", "");
    }
  }

  private static final String TABLE =
      "CREATE TABLE @t PARTITIONED BY (p) AS SELECT 1 AS n, 2 AS m, 'a' AS p";
  private static final String DIRECTORY_TABLE =
      "CREATE TABLE @t USING parquet PARTITIONED BY (p) LOCATION '@files/@t' AS SELECT 1 AS n, 'a' AS p";

  static final List<StatementCase> STATEMENTS =
      List.of(
          new StatementCase(Level.STRANGER, "SELECT 1"),
          new StatementCase(Level.READER, "SELECT * FROM sales.secret"),
          new StatementCase(Level.READER, "SELECT 1 WHERE EXISTS (TABLE sales.secret)"),
          new StatementCase(Level.READER, "SELECT * FROM sales.secret_view"),
          new StatementCase(Level.READER, "SELECT sales.secret_function(1)"),
          new StatementCase(Level.READER, "SELECT * FROM sales.secret.snapshots"),
          new StatementCase(Level.READER, "TABLE parquet.`@files/raw`"),
          new StatementCase(Level.READER, "TABLE parquet.`@files/r*`"),
          new StatementCase(Level.READER, "EXPLAIN SELECT * FROM sales.secret"),
          new StatementCase(Level.READER, "EXPLAIN ANALYZE SELECT * FROM sales.secret"),
          new StatementCase(Level.OWNER, "EXPLAIN INSERT INTO sales.secret SELECT 1"),
          new StatementCase(Level.READER, "CACHE TABLE c AS SELECT * FROM sales.secret; TABLE c"),
          new StatementCase(Level.READER, "DESCRIBE EXTENDED sales.secret"),
          new StatementCase(Level.READER, "DESCRIBE sales.secret_view"),
          new StatementCase(Level.READER, "SHOW CREATE TABLE sales.secret"),
          new StatementCase(Level.READER, "DESCRIBE FUNCTION sales.secret_function"),
          new StatementCase(Level.READER, "DESCRIBE DATABASE sales"),
          new StatementCase(Level.STRANGER, "SHOW DATABASES"),
          new StatementCase(Level.STRANGER, "SHOW TABLES IN sales"),
          new StatementCase(Level.STRANGER, "SHOW TABLE EXTENDED IN sales LIKE 'se*'"),
          new StatementCase(Level.STRANGER, "SHOW VIEWS IN sales"),
          new StatementCase(Level.STRANGER, "SHOW USER FUNCTIONS IN sales"),
          new StatementCase(Level.STRANGER, "SHOW GRANTS"),
          new StatementCase(Level.STRANGER, "SHOW ROLES"),
          new StatementCase(Level.OWNER, "CREATE TABLE @t (n INT)"),
          new StatementCase(Level.OWNER, "CREATE TABLE @t LIKE sales.secret"),
          new StatementCase(Level.OWNER, "CREATE OR REPLACE TABLE @t AS SELECT 1 AS n", TABLE),
          new StatementCase(Level.OWNER, DIRECTORY_TABLE),
          new StatementCase(Level.OWNER, "CREATE VIEW @t AS SELECT 1 AS n"),
          new StatementCase(Level.OWNER, "CREATE FUNCTION @t(x INT) RETURNS INT RETURN x"),
          new StatementCase(Level.OWNER, "INSERT INTO @t SELECT 3, 4, 'b'", TABLE),
          new StatementCase(
              Level.OWNER, "INSERT OVERWRITE @t PARTITION (p = 'b') SELECT 3, 4", TABLE),
          new StatementCase(Level.OWNER, "UPDATE @t SET n = 2 WHERE m = 2", TABLE),
          new StatementCase(Level.OWNER, "DELETE FROM @t WHERE n = 1", TABLE),
          new StatementCase(Level.OWNER, "TRUNCATE TABLE @t", TABLE),
          new StatementCase(
              Level.OWNER, "INSERT OVERWRITE DIRECTORY '@files/@t' USING csv SELECT 1"),
          new StatementCase(Level.OWNER, "MSCK REPAIR TABLE @t", DIRECTORY_TABLE),
          new StatementCase(
              Level.OWNER,
              "ALTER TABLE @t ADD PARTITION (p = 'b') LOCATION '@files/@t_b'",
              DIRECTORY_TABLE),
          new StatementCase(Level.OWNER, "ALTER TABLE @t ADD COLUMN x INT", TABLE),
          new StatementCase(Level.OWNER, "ALTER TABLE @t DROP COLUMN m", TABLE),
          new StatementCase(Level.OWNER, "ALTER TABLE @t RENAME TO @t_new", TABLE),
          new StatementCase(Level.OWNER, "CALL system.rewrite_data_files('@t')", TABLE),
          new StatementCase(Level.OWNER, "DROP TABLE @t", TABLE),
          new StatementCase(Level.OWNER, "CREATE DATABASE created_by_owner"),
          new StatementCase(Level.OWNER, "DROP DATABASE unused", "CREATE DATABASE unused"),
          new StatementCase(Level.OWNER, "GRANT SELECT ON @t TO analysts", TABLE),
          new StatementCase(Level.OWNER, "REVOKE SELECT ON @t FROM analysts", TABLE),
          new StatementCase(Level.ADMINISTRATOR, "GRANT SELECT ON LOCATION '@files' TO analysts"),
          new StatementCase(Level.ADMINISTRATOR, "GRANT USAGE ON QUEUE batch TO analysts"),
          new StatementCase(Level.ADMINISTRATOR, "GRANT USAGE ON USER CODE TO analysts"),
          new StatementCase(Level.ADMINISTRATOR, "CREATE ROLE auditors"));

  private static final String RUN = "{'id': '@id', 'jobs': [{'name': 'a', 'sql': 'SELECT 1'}]";

  static final List<EndpointCase> ENDPOINTS =
      List.of(
          new EndpointCase(Level.STRANGER, "GET /api/v1/cluster"),
          new EndpointCase(Level.STRANGER, "GET /api/v1/workers/{id}/timeline", "worker-1", ""),
          new EndpointCase(Level.STRANGER, "GET /api/v1/queues"),
          new EndpointCase(Level.STRANGER, "GET /health/live"),
          new EndpointCase(Level.STRANGER, "GET /health/ready"),
          new EndpointCase(Level.STRANGER, "GET /api/v1/runs"),
          new EndpointCase(Level.STRANGER, "GET /api/v1/jobs"),
          new EndpointCase(Level.STRANGER, "GET /api/v1/tables"),
          new EndpointCase(Level.STRANGER, "POST /api/v1/runs", "", RUN + "}"),
          new EndpointCase(Level.OWNER, "POST /api/v1/runs", "", RUN + ", 'queue': 'sales'}"),
          new EndpointCase(Level.STRANGER, "POST /api/v1/uploads", "", RUN + "}"),
          new EndpointCase(Level.STRANGER, "POST /api/v1/checks", "", RUN + "}"),
          new EndpointCase(
              Level.STRANGER, "POST /api/v1/sessions", "", "{'id': '@id', 'sql': 'USE a'}"),
          new EndpointCase(
              Level.READER,
              "POST /api/v1/queries",
              "",
              "{'id': '@id', 'sql': 'TABLE sales.secret'}"),
          new EndpointCase(Level.READER, "GET /api/v1/tables/{id}", "sales.secret", ""),
          new EndpointCase(Level.OWNER, "GET /api/v1/runs/{id}", "@run", ""),
          new EndpointCase(Level.OWNER, "GET /api/v1/run-analyses/{id}", "@run", ""),
          new EndpointCase(Level.OWNER, "DELETE /api/v1/runs/{id}", "@run", ""),
          new EndpointCase(Level.OWNER, "GET /api/v1/jobs/{id}", "@job", ""),
          new EndpointCase(Level.OWNER, "GET /api/v1/jobs/{id}", "sales.secret", ""),
          new EndpointCase(Level.OWNER, "DELETE /api/v1/jobs/{id}", "@job", ""),
          new EndpointCase(
              Level.OWNER,
              "POST /api/v1/attachments",
              "",
              "{'id': '@id', 'name': 'sales.attached', 'path': '@files/attached'}"),
          new EndpointCase(
              Level.OWNER,
              "POST /api/v1/imports",
              "",
              "{'id': '@id', 'name': 'sales.imported', 'path': '@files/raw'}"),
          new EndpointCase(
              Level.OWNER,
              "POST /api/v1/exports",
              "",
              "{'id': '@id', 'name': 'sales.secret', 'directory': '@files/exported'}"),
          new EndpointCase(Level.ADMINISTRATOR, "POST /api/v1/jobs/{id}/resume"),
          new EndpointCase(Level.ADMINISTRATOR, "PUT /api/v1/workers/{id}/drain"),
          new EndpointCase(Level.ADMINISTRATOR, "DELETE /api/v1/workers/{id}/drain"),
          new EndpointCase(Level.ADMINISTRATOR, "PUT /api/v1/workers/{id}/forced-drain"),
          new EndpointCase(Level.ADMINISTRATOR, "PUT /api/v1/workers/{id}/memory-budget"),
          new EndpointCase(Level.ADMINISTRATOR, "DELETE /api/v1/catalogs/{name}"),
          new EndpointCase(Level.ADMINISTRATOR, "GET /api/v1/coordinators"),
          new EndpointCase(Level.ADMINISTRATOR, "PUT /api/v1/coordinators/{id}"),
          new EndpointCase(Level.ADMINISTRATOR, "DELETE /api/v1/coordinators/{id}"),
          new EndpointCase(Level.ADMINISTRATOR, "GET /api/v1/feature-levels"),
          new EndpointCase(Level.ADMINISTRATOR, "PUT /api/v1/queues/{name}"),
          new EndpointCase(Level.ADMINISTRATOR, "POST /api/v1/backup-operations"),
          new EndpointCase(Level.ADMINISTRATOR, "GET /api/v1/backup-operations"),
          new EndpointCase(Level.ADMINISTRATOR, "GET /api/v1/backup-operations/{id}"),
          new EndpointCase(Level.ADMINISTRATOR, "DELETE /api/v1/backup-operations/{id}"),
          new EndpointCase(Level.ADMINISTRATOR, "GET /api/v1/backups"),
          new EndpointCase(Level.ADMINISTRATOR, "PUT /api/v1/restore-confirmation"),
          new EndpointCase(Level.ADMINISTRATOR, "PUT /api/v1/queue-caps/{name}"),
          new EndpointCase(Level.ADMINISTRATOR, "GET /api/v1/users"),
          new EndpointCase(Level.ADMINISTRATOR, "PUT /api/v1/users/{name}"),
          new EndpointCase(Level.ADMINISTRATOR, "DELETE /api/v1/users/{name}"),
          new EndpointCase(Level.ADMINISTRATOR, "POST /api/v1/users/{name}/tokens"),
          new EndpointCase(Level.ADMINISTRATOR, "DELETE /api/v1/tokens/{id}"),
          new EndpointCase(Level.STRANGER, "GET /metrics"));

  private static TestCluster cluster;

  /** By the ordinal of their level. */
  private static List<TestUser> users;

  private static String ownerRunId;
  private static String ownerJobId;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.start("--coordinators=1", "--workers=1", "--worker-memory=256m");
    TestUser reader = TestUser.create(cluster, "reader");
    TestUser owner = TestUser.create(cluster, "owner");
    users =
        List.of(
            TestUser.create(cluster, "stranger"),
            reader,
            owner,
            TestUser.connectAdministrator(cluster));
    cluster.queryRows(
        """
        CREATE ROLE analysts;
        GRANT CREATE ON CATALOG spark_catalog TO %1$s;
        GRANT USAGE ON QUEUE sales TO %1$s;
        GRANT MODIFY ON LOCATION '%3$s' TO %1$s;
        GRANT SELECT ON LOCATION '%3$s' TO %2$s
        """
            .formatted(owner.name(), reader.name(), cluster.getFilesDirectory()));
    owner.queryRows(
        """
        CREATE DATABASE sales;
        GRANT SELECT ON DATABASE sales TO %1$s;
        CREATE FUNCTION sales.secret_function(x INT) RETURNS INT RETURN x;
        INSERT OVERWRITE DIRECTORY '%2$s/raw' USING parquet SELECT 1 AS n;
        INSERT OVERWRITE DIRECTORY '%2$s/attached' USING parquet SELECT 1 AS n
        """
            .formatted(reader.name(), cluster.getFilesDirectory()));
    ownerRunId =
        owner.submitRun(
            0,
            "CREATE TABLE sales.secret AS SELECT 1 AS n",
            "CREATE VIEW sales.secret_view AS TABLE sales.secret");
    ownerJobId = owner.awaitRun(ownerRunId).jobs().getFirst().id();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void tableHasEveryKindOfStatement() {
    assertThat(
            STATEMENTS.stream()
                .map(row -> expandNames(row.sql(), "sales.t"))
                .flatMap(sql -> Script.splitJobs(sql, Map.of()).stream())
                .<Class<?>>map(
                    job ->
                        StatementParser.parseStatement(job.sql(), Map.of()).statement().getClass())
                .collect(Collectors.toSet()))
        .as("add a row to STATEMENTS, and a case to StatementAuthorizer")
        .containsExactlyInAnyOrder(Statement.class.getPermittedSubclasses());
  }

  /** OpenApiDocumentTest compares that document with the routes. */
  @Test
  void tableHasEveryEndpoint() {
    Map<String, Map<String, Map<String, ?>>> document =
        new Yaml().load(sendRequest(users.getFirst(), "GET", "/openapi.yaml", "").body());
    List<String> documented = new ArrayList<>();
    document
        .get("paths")
        .forEach(
            (path, operations) ->
                operations.keySet().stream()
                    .filter(key -> !key.equals("parameters"))
                    .forEach(
                        method -> documented.add(method.toUpperCase(Locale.ROOT) + " " + path)));
    assertThat(ENDPOINTS.stream().map(EndpointCase::endpoint).distinct())
        .as("add a row to ENDPOINTS; only Routes.USER_ROUTES are open to users")
        .containsExactlyInAnyOrderElementsOf(documented);
  }

  @ParameterizedTest
  @FieldSource("STATEMENTS")
  void statementNeedsItsLevel(StatementCase row) {
    String table = "sales.t" + STATEMENTS.indexOf(row);
    if (!row.setup().isEmpty()) {
      users.get(Level.OWNER.ordinal()).queryRows(expandNames(row.setup(), table));
    }
    String sql = expandNames(row.sql(), table);
    for (TestUser user : users.subList(0, row.level().ordinal())) {
      // A database without a privilege is hidden.
      String expected =
          sql.startsWith("DESCRIBE DATABASE") ? "does not exist" : "Permission denied";
      assertThat(checkScript(user, sql).error()).as("check by %s", user.name()).contains(expected);
      assertThat(user.awaitRun(user.submitRun(0, sql)).jobs().getFirst().error())
          .as("run by %s", user.name())
          .contains(expected);
    }
    TestUser permitted = users.get(row.level().ordinal());
    assertThat(checkScript(permitted, sql).error()).isNull();
    List<List<String>> rows = permitted.queryRows(sql);
    if (row.level() == Level.STRANGER) {
      assertThat(rows.toString()).doesNotContain("secret", "sales]");
      Stream.of(Level.READER, Level.OWNER)
          .forEach(level -> users.get(level.ordinal()).queryRows(sql));
    } else if (row.level() == Level.READER) {
      assertThat(users.get(Level.OWNER.ordinal()).queryRows(sql)).isNotEmpty();
    }
  }

  private static CheckReport.FileResult checkScript(TestUser user, String sql) {
    return user.client()
        .checkJobs(new CheckRequest(TestUser.createFiles(sql), Map.of(), Map.of()))
        .files()
        .getFirst();
  }

  @ParameterizedTest
  @FieldSource("ENDPOINTS")
  void endpointNeedsItsLevel(EndpointCase row) {
    String[] parts = row.endpoint().split(" ");
    String path =
        parts[1]
            .replaceFirst("\\{\\w+}", row.path())
            .replace("@run", ownerRunId)
            .replace("@job", ownerJobId);
    for (Level level : List.of(Level.STRANGER, Level.READER, Level.OWNER)) {
      TestUser.Response response =
          sendRequest(
              users.get(level.ordinal()),
              parts[0],
              path,
              expandNames(row.body(), "")
                  .replace('\'', '"')
                  .replace("@id", UUID.randomUUID().toString()));
      if (level.compareTo(row.level()) >= 0) {
        assertThat(response.status()).as("%s: %s", level, response).isEqualTo(200);
      } else if (row.level() == Level.ADMINISTRATOR) {
        assertThat(response.body()).as("%s", level).contains("needs the administrator's token");
      } else {
        assertThat(response.status()).as("%s: %s", level, response).isIn(403, 404);
      }
      if (level == Level.STRANGER && response.status() == 200) {
        assertThat(response.body()).doesNotContain("sales.secret\",\"kind", ownerRunId);
      }
    }
  }

  private static TestUser.Response sendRequest(
      TestUser user, String method, String path, String body) {
    AtomicReference<TestUser.Response> response = new AtomicReference<>();
    TestCluster.waitUntil(
        "the coordinator is available",
        () -> {
          response.set(user.sendRequest(user.urls().getFirst(), method, path, body));
          return response.get().status() != 503;
        });
    return response.get();
  }

  private static String expandNames(String text, String table) {
    return text.replace("@t", table).replace("@files", cluster.getFilesDirectory().toString());
  }
}
