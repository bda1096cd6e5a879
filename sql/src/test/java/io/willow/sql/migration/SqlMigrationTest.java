package io.willow.sql.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.plan.node.PlanPrinter;
import io.willow.sql.CatalogEntry;
import io.willow.sql.PlannedStatement;
import io.willow.sql.PlanningContext;
import io.willow.sql.TestCatalog;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.statement.SqlPlanner;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the plans of migrated texts with those of their current equivalents. */
class SqlMigrationTest {
  private static final String VERSION_2_PREFIX = "SET willow.firstReleaseView=false; ";

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '\0',
      textBlock =
          """
          SELECT "url" || "x" || '\\d' AS a FROM events => SELECT url || 'x' || r'\\d' AS a FROM events
          SELECT tier::DOUBLE PRECISION FROM users FETCH FIRST 2 ROWS ONLY => SELECT tier::DOUBLE FROM users LIMIT 2
          SELECT tier FROM users ORDER BY 1 OFFSET 1 ROW FETCH NEXT 2 ROWS ONLY => SELECT tier FROM users ORDER BY 1 LIMIT 2 OFFSET 1
          SELECT tier FROM users ORDER BY 1 OFFSET 1 LIMIT 2 => SELECT tier FROM users ORDER BY 1 LIMIT 2 OFFSET 1
          SELECT tier FROM users ORDER BY 1 LIMIT 1, 2 => SELECT tier FROM users ORDER BY 1 LIMIT 2 OFFSET 1
          SELECT tier FROM users WHERE tier > ALL ((SELECT 1)) => SELECT tier FROM users WHERE tier > ALL (SELECT 1)
          SELECT u.tier FROM users AS u TABLESAMPLE (5 PERCENT) REPEATABLE (1) => SELECT u.tier FROM users TABLESAMPLE (5 PERCENT) REPEATABLE (1) u
          SELECT tier FROM users TABLESAMPLE (5 PERCENT) REPEATABLE (1) u => SELECT tier FROM users TABLESAMPLE (5 PERCENT) REPEATABLE (1) u
          SELECT count(*) FROM users GROUP BY () => SELECT count(*) FROM users
          SELECT tier FROM users GROUP BY (), tier => SELECT tier FROM users GROUP BY tier
          SELECT p.a FROM pages PIVOT (count(*) FOR category IN (1 AS a)) AS p => SELECT a FROM pages PIVOT (count(*) FOR category IN (1 AS a))
          SELECT k FROM pages UNPIVOT (v FOR k IN (category AS 'x y')) => SELECT k FROM pages UNPIVOT (v FOR k IN (category AS `x y`))
          SELECT x.n FROM users LATERAL VIEW OUTER posexplode(array(tier)) x AS p, n JOIN pages ON n = page_id => SELECT x.n FROM users CROSS JOIN LATERAL posexplode_outer(array(tier)) x(p, n) JOIN pages ON n = page_id
          """)
  void viewOfVersion1KeepsItsSyntax(String storedText, String equivalentQuery) {
    assertThat(formatView(storedText)).isEqualTo(formatStages(equivalentQuery, new TestCatalog()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '\0',
      textBlock =
          """
          SELECT (tier + 1), -tier, CAST(tier AS STRING), "x" FROM users => _c0,_c1,tier,x
          SELECT _c0 + 1 FROM (SELECT -tier FROM default.t) => _c0
          SELECT rank() OVER (ORDER BY tier), tier IN (SELECT 1), (SELECT 1) FROM users => _c0,_c1,_c2
          """)
  void viewOfVersion1KeepsItsColumnAndTableNames(String storedText, String expectedNames) {
    PlannedStatement.Query query =
        (PlannedStatement.Query) SqlPlanner.planStatement("TABLE v", createCatalog(storedText));
    assertThat(query.plan().schema().names()).containsExactly(expectedNames.split(","));
  }

  @Test
  void decodeWithoutADefaultKeepsItsType() {
    String query =
        "SET spark.sql.ansi.enabled=false; SELECT max(decode(tier, 1, 9, 2, 10%s)) AS a FROM users";
    assertThat(formatView(VERSION_2_PREFIX + query.formatted("")))
        .isEqualTo(formatStages(query.formatted(", NULL"), new TestCatalog()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT tier, count(*) AS n, rand(1) IS NULL AS r FROM (SELECT 1 AS tier) GROUP BY tier",
        "SELECT approx_count_distinct(tier) FROM users",
        "SELECT *, tier + 1 FROM users",
        "SELECT rand(7) AS a, rand(7) AS b FROM users",
        "SELECT CAST(tier AS STRING) FROM users ORDER BY coalesce(tier, NULL) LIMIT 1",
        "SELECT tier + 1 AS a, (tier + 1) * 2 AS b FROM users GROUP BY ROLLUP (tier, a)",
        "SELECT grouping_id() AS g FROM users GROUP BY ROLLUP (tier > user_id, user_id < tier)"
      })
  void viewWithoutAProvableRewriteFailsWithTheRemedy(String storedText) {
    assertThatThrownBy(() -> formatView(storedText))
        .hasMessageContainingAll("has changed", "the view v", "CREATE OR REPLACE VIEW");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT u.tier, count(DISTINCT url) AS n FROM events e JOIN users u ON e.user_id = u.user_id GROUP BY 1 HAVING count(*) > 1 ORDER BY n + 1 LIMIT 5",
        "WITH t AS (SELECT DISTINCT tier FROM users) SELECT first(tier) AS f, collect_list(tier) AS l FROM t -- a comment",
        "SELECT tier FROM users WHERE tier IN (SELECT category FROM pages) AND tier NOT IN (SELECT page_id FROM pages)",
        "SELECT u.* FROM users u JOIN events USING (user_id) WHERE url LIKE 'a\\_%' AND url NOT LIKE 'b%'",
        "SELECT tier FROM users u WHERE rand(7) < 0.5"
      })
  void ordinaryViewKeepsItsPlan(String query) {
    String expected = formatStages(query, new TestCatalog());
    assertThat(formatView(query)).isEqualTo(expected);
    assertThat(formatView(VERSION_2_PREFIX + query)).isEqualTo(expected);
  }

  @Test
  void rewrittenExpressionKeepsItsColumnName() {
    String query = "SELECT decode(tier, 1, 9) FROM users";
    assertThat(
            ((PlannedStatement.Query)
                    SqlPlanner.planStatement("TABLE v", createCatalog(VERSION_2_PREFIX + query)))
                .plan()
                .schema()
                .names())
        .isEqualTo(
            ((PlannedStatement.Query) SqlPlanner.planStatement(query, new TestCatalog()))
                .plan()
                .schema()
                .names());
  }

  @Test
  void textOfTheCurrentRulesIsNotRewritten() {
    String query = "SELECT decode(tier, 1, 9) FROM users";
    String version3 = VERSION_2_PREFIX + "SET willow.earlierRelease=false; " + query;
    assertThat(
            SqlMigration.createViewEntry("v", query, 4, List.of(), new TestCatalog()).query().get())
        .isEqualTo(query);
    assertThat(
            SqlMigration.createViewEntry("v", version3, 3, List.of(), new TestCatalog())
                .query()
                .get())
        .isEqualTo(version3);
    assertThat(SqlMigration.migrateJob(query, 3, null, new TestCatalog())).isEqualTo(query);
  }

  @Test
  void jobIsRewrittenInItsTemporaryViewsAndVariables() {
    String job =
        "SET c=tier; CREATE TEMP VIEW t AS SELECT ${c} + 1, \"x\" FROM users; CREATE TABLE default.copy AS TABLE t";
    String migrated = SqlMigration.migrateJob(job, 1, "default.copy", new TestCatalog());
    PlannedStatement.CreateTable create =
        (PlannedStatement.CreateTable) SqlPlanner.planStatement(migrated, new TestCatalog());
    assertThat(create.spec().schema().names()).containsExactly("_c0", "x");
    assertThat(SqlPlanner.summarizeStatement(migrated, Map.of()).target())
        .isEqualTo("default.copy");
  }

  @Test
  void maintenanceStatementsBeforeAnOldJobHaveNoEffect() {
    String job =
        "CREATE DATABASE d; ALTER TABLE default . events RECOVER PARTITIONS; ALTER TABLE events ADD IF NOT EXISTS PARTITION (day = 1); MSCK REPAIR TABLE events; TABLE users";
    assertThat(
            formatStages(
                SqlMigration.migrateJob(job, 3, null, new TestCatalog()), new TestCatalog()))
        .isEqualTo(formatStages("TABLE users", new TestCatalog()));
    String withLocation = "ALTER TABLE events ADD PARTITION (day = 1) LOCATION '/x'";
    assertThat(SqlMigration.migrateJob(withLocation, 3, "events", new TestCatalog()))
        .isEqualTo(withLocation);
  }

  @Test
  void oldViewKeepsTheNameOfASubscriptedField() {
    String view =
        "SET willow.firstReleaseView=false;SET willow.earlierRelease=false;SELECT `s[a]` FROM (SELECT s['a'] FROM (SELECT named_struct('a', 1) s))";
    String migrated =
        SqlMigration.createViewEntry("v", view, 3, List.of(), new TestCatalog()).query().get();
    assertThat(
            SqlPlanner.describeQuery(
                    StatementParser.parseStatement(migrated, Map.of()), new TestCatalog())
                .names())
        .containsExactly("s[a]");
  }

  @Test
  void oldJobKeepsItsCachedViewUnlessThatHasAClock() {
    String job =
        "CACHE TABLE c AS SELECT %s AS t FROM users;SET willow.cacheHistory=CACHE|temporary.c|1,;SELECT t, now() FROM c";
    assertThat(
            formatStages(
                SqlMigration.migrateJob(job.formatted("tier"), 3, null, new TestCatalog()),
                new TestCatalog()))
        .contains("users");
    assertThatThrownBy(
            () -> SqlMigration.migrateJob(job.formatted("now()"), 3, null, new TestCatalog()))
        .hasMessageContainingAll("CACHE TABLE", "submit it again");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '\0',
      textBlock =
          """
          1 => t => CREATE TABLE t LOCATION '/x' AS SELECT 1 AS a
          1 => t => CREATE TABLE t USING iceberg AS SELECT 1 AS a
          1 => t => CREATE TABLE t (a INT NOT NULL)
          2 => other.t => USE lake.db; DROP TABLE other.t
          """)
  void jobWithoutAProvableRewriteFailsWithTheRemedy(int version, String target, String sql) {
    assertThatThrownBy(() -> SqlMigration.migrateJob(sql, version, target, new TestCatalog()))
        .hasMessageContainingAll("has changed", "submit it again");
  }

  private static PlanningContext createCatalog(String viewText) {
    return new TestCatalog() {
      @Override
      public Optional<CatalogEntry> findEntry(String name) {
        return name.equals("v")
            ? Optional.of(SqlMigration.createViewEntry(name, viewText, 3, List.of(), this))
            : super.findEntry(name.equals("default.t") ? "users" : name);
      }
    };
  }

  private static String formatView(String viewText) {
    return formatStages("TABLE v", createCatalog(viewText));
  }

  private static String formatStages(String sql, PlanningContext context) {
    return PlanPrinter.formatPlan(
        ((PlannedStatement.Query) SqlPlanner.planStatement(sql, context)).plan());
  }
}
