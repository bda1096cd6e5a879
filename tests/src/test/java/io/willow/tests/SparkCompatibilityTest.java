package io.willow.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.willow.api.ApiException;
import io.willow.api.QueryResult;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Runs functions and queries on a cluster and compares their results with those recorded from
 * Spark.
 */
class SparkCompatibilityTest {
  private static final String TABLE =
      """
      WITH t AS (SELECT * FROM VALUES ('a', 'x', 1, array('p', 'q')), ('a', 'y', 2, array('y')),
          ('b', 'x', 3, NULL), ('b', NULL, NULL, slice(array('p'), 1, 0)) AS v(k, g, n, tags))
      """;

  private final TestCluster cluster = TestCluster.getShared();

  @BeforeAll
  static void createTables() throws IOException {
    try (InputStream script =
        SparkCompatibilityTest.class.getResourceAsStream("/spark-job-tables.sql")) {
      TestCluster.getShared().queryRows(new String(script.readAllBytes(), UTF_8));
    }
  }

  @ParameterizedTest
  @CsvFileSource(
      resources = {"/spark-jobs.txt", "/spark-function-queries.txt"},
      delimiterString = " => ",
      quoteCharacter = '\0')
  void jobQueryMatchesSpark(String query, String expectedRows) {
    String script =
        query.replaceFirst(
            "((?:SET [^;]*; )*)(.*)", "$1SELECT CAST(struct(*) AS STRING) FROM ($2)");
    List<List<String>> rows = assertDoesNotThrow(() -> cluster.queryRows(script), query);
    assertThat(rows.stream().map(List::getFirst).sorted().collect(joining(" ", "[", "]")))
        .as("%s", query)
        .isEqualTo(expectedRows);
  }

  /**
   * A query of the suite in which {@code reader} reads the subquery {@code view} as tested_view.
   */
  record SplitQuery(String settings, String view, String reader) {}

  /** Returns a seeded sample of the suite's queries, each split at one subquery or at its top. */
  static Stream<SplitQuery> sampleSplitQueries() throws IOException {
    List<SplitQuery> queries = new ArrayList<>();
    for (String line :
        Files.readAllLines(TestCluster.HOME.resolve("tests/src/test/resources/spark-jobs.txt"))) {
      Matcher parts = Pattern.compile("((?:SET [^;]*; )*)([^#].*?) => .*").matcher(line);
      if (!parts.matches()) {
        continue;
      }
      String query = parts.group(2);
      queries.add(new SplitQuery(parts.group(1), query, "TABLE tested_view"));
      for (MatchResult start :
          Pattern.compile("(?<=FROM |JOIN )\\(SELECT ").matcher(query).results().toList()) {
        int end = findClosingParenthesis(query, start.start());
        queries.add(
            new SplitQuery(
                parts.group(1),
                query.substring(start.start() + 1, end),
                query.substring(0, start.start()) + "tested_view" + query.substring(end + 1)));
      }
    }
    Collections.shuffle(queries, new Random(Long.getLong("willow.split.seed", 1)));
    return queries.stream().limit(Integer.getInteger("willow.split.count", 100));
  }

  private static int findClosingParenthesis(String text, int start) {
    int depth = 0;
    for (MatchResult token :
        Pattern.compile("'[^']*'|[()]")
            .matcher(text)
            .region(start, text.length())
            .results()
            .toList()) {
      depth += token.group().equals("(") ? 1 : token.group().equals(")") ? -1 : 0;
      if (depth == 0) {
        return token.start();
      }
    }
    return text.length() - 1;
  }

  @ParameterizedTest
  @MethodSource("sampleSplitQueries")
  void cachingAViewChangesNoResult(SplitQuery query) {
    // Spark's cache also stores an unknown IN as false, so NOT of that column is then true.
    assumeFalse(query.view.matches(".*IN \\(SELECT.*") && query.reader.contains("WHERE NOT "));
    // Spark removes the sort of a view below a join, but not that of a cache. See CachedViewTest.
    assumeFalse(
        query.view.matches(".* ORDER BY [^()]*")
            && query.reader.matches(".*collect_list.* FROM tested_view( a,|.* JOIN ).*"));
    String suffix =
        " tested_view AS %s; SELECT string(struct(*)) FROM (%s)"
            .formatted(query.view, query.reader);
    assertSameRows(
        query.settings + "CREATE TEMPORARY VIEW" + suffix, query.settings + "CACHE TABLE" + suffix);
  }

  @ParameterizedTest
  @MethodSource("sampleSplitQueries")
  void sharingADefinitionChangesNoResult(SplitQuery query) {
    // The second reader keeps the optimizer from inlining the definition.
    String script =
        "%s%s, tested_view AS (SELECT * FROM (%s) WHERE EXISTS (TABLE step2)) SELECT string(struct(*)), (SELECT count(*) FROM tested_view) FROM (%s) WHERE "
            .formatted(query.settings, SharedDefinitionTest.CHAIN, query.view, query.reader);
    assertSameRows(script + "true", script + SharedDefinitionTest.LONG_CHAIN_CONDITION);
  }

  /** A subquery is no valid view if it reads a CTE or an outer column, or has a failing column. */
  private void assertSameRows(String referenceScript, String script) {
    List<List<String>> expected;
    try {
      expected = cluster.queryRows(referenceScript);
    } catch (ApiException invalid) {
      expected = abort(invalid.getMessage());
    }
    assertThat(assertDoesNotThrow(() -> cluster.queryRows(script), script))
        .as("%s", script)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/spark-queries.txt", delimiterString = " => ", quoteCharacter = '\0')
  void queryMatchesSpark(String query, String expectedRows) throws IOException {
    try (QueryResult result =
        assertDoesNotThrow(() -> cluster.getClient().executeQuery(TABLE + query), query)) {
      assertThat(
              new String(result.rows().readAllBytes(), UTF_8)
                  .lines()
                  .sorted()
                  .collect(joining(" ")))
          .as("%s", query)
          .isEqualTo(expectedRows);
    }
  }

  @ParameterizedTest
  @CsvFileSource(
      resources = "/spark-functions.txt",
      delimiterString = " => ",
      quoteCharacter = '\0',
      nullValues = "NULL")
  void expressionMatchesSpark(String expression, String expected) {
    String query = "SELECT CAST(" + expression + " AS STRING)";
    if (expected != null && expected.startsWith("ERROR ")) {
      assertThatThrownBy(() -> cluster.queryRows(query), "%s", expression)
          .isInstanceOf(ApiException.class)
          .hasMessageContaining(expected.substring("ERROR ".length()));
    } else {
      assertThat(assertDoesNotThrow(() -> cluster.queryRows(query), expression))
          .as("%s", expression)
          .containsExactly(Collections.singletonList(expected));
    }
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/spark-columns.txt", delimiterString = " => ", quoteCharacter = '\0')
  void columnHasSparksNameAndType(String expression, String expected) {
    assertThat(
            cluster
                .queryRows(
                    "DESCRIBE SELECT "
                        + expression
                        + " FROM (SELECT 1 AS n, 'x' AS s, array(1) AS a, DATE '2026-03-01' AS d) t")
                .getFirst()
                .subList(0, 2))
        .containsExactly(expected.split(": ", 2));
  }

  /** The expected rows follow from the SQL standard. docs/sql.md lists these bugs of Spark. */
  @ParameterizedTest
  @CsvFileSource(
      resources = "/standard-sql-queries.txt",
      delimiterString = " => ",
      quoteCharacter = '\0')
  void queryFollowsTheStandardWhereSparkContradictsItself(String query, String expectedRows) {
    jobQueryMatchesSpark(query, expectedRows);
  }

  @Test
  void toCsvOfAThousandColumnsFitsASmallWorker() {
    String columns =
        IntStream.range(0, 1000).mapToObj(index -> "id AS c" + index).collect(joining(", "));
    assertThat(
            cluster.queryRows(
                "SELECT length(to_csv(struct(*))) FROM (SELECT " + columns + " FROM range(1))"))
        .containsExactly(List.of("1999"));
  }

  @Test
  void doctypeLoadsNoFileAndExpandsWithinALimit() throws IOException {
    Path file = Files.writeString(cluster.getFilesDirectory().resolve("entity.txt"), "content");
    assertThat(
            cluster.queryRows(
                "SELECT xpath_string('<!DOCTYPE a SYSTEM \"%1$s\" [<!ENTITY e SYSTEM \"%1$s\">]><a>x&e;</a>', '/a')"
                    .formatted(file.toUri())))
        .containsExactly(List.of("x"));
    assertThatThrownBy(
            () ->
                cluster.queryRows(
                    "SELECT xpath_string('<!DOCTYPE a [<!ENTITY e \"' || repeat('x', 1000) || '\">]><a>' || repeat('&e;', 100) || '</a>', '/a')"))
        .hasMessageContaining("size of entities");
  }

  @Test
  void endAnchorBeforeALineBreakTakesLinearTime() {
    assertThat(cluster.queryRows("SELECT repeat('a', 100000) || '!\\n' RLIKE '^(a+)+$'"))
        .containsExactly(List.of("false"));
  }

  @Test
  void pivotDoesNotGroupByTheSortKeysOfItsAggregates() {
    assertThat(
            cluster.queryRows(
                """
                SELECT * FROM (SELECT id AS x, id % 2 AS k FROM range(6))
                PIVOT (percentile_cont(0.5) WITHIN GROUP (ORDER BY x) FOR k IN (0, 1))
                """))
        .containsExactly(List.of("2.0", "3.0"));
    assertThat(
            cluster.queryRows(
                """
                SELECT * FROM (SELECT id div 4 AS g, id AS x, string(id) AS s, id % 2 AS k FROM range(6))
                PIVOT (listagg(s, '-') WITHIN GROUP (ORDER BY x + 1 DESC) FOR k IN (0, 1)) ORDER BY g
                """))
        .containsExactly(List.of("0", "2-0", "3-1"), List.of("1", "4", "5"));
  }

  @Test
  void decodeInANewViewHasSparksType() {
    cluster.queryRows("CREATE VIEW decoded AS SELECT typeof(decode(id, 0, 9)) AS t FROM range(1)");
    assertThat(cluster.queryRows("SELECT t FROM decoded")).containsExactly(List.of("bigint"));
  }

  /** Spark fails with an internal error. */
  @Test
  void filteredDistinctListSortsByItsComputedArgument() {
    assertThat(
            cluster.queryRows(
                "SELECT listagg(DISTINCT upper(s), ',') WITHIN GROUP (ORDER BY upper(s)) FILTER (WHERE k > 1) FROM op_items"))
        .containsExactly(List.of("A,E"));
  }

  @ParameterizedTest
  @CsvSource({
    "+10000-01-01, 10000-01-01",
    "-0044-01-01, 0045-01-01",
    "0000-01-01, 0001-01-01",
    "1582-10-10, 1582-10-15",
    "2026-03-01, 2026-03-01"
  })
  void dateCastToAStringFollowsTheLegacyParserPolicy(String date, String expected) {
    assertThat(
            cluster.queryRows(
                """
                SET spark.sql.legacy.timeParserPolicy=LEGACY;
                SELECT string(DATE '%s'), concat(d, ''), string(array(d)), string(timestamp(d))
                FROM (SELECT DATE '%1$s' + int(id) AS d FROM range(1))
                """
                    .formatted(date)))
        .containsExactly(List.of(expected, expected, "[" + expected + "]", date + " 00:00:00"));
  }

  @Test
  void toCsvIsNullOnlyForAnEmptyRecord() {
    assertThat(
            cluster
                .queryRows(
                    """
                    SELECT to_csv(struct(int(NULL))), to_csv(struct(nullif(id, 0))), to_csv(struct(id)),
                      to_csv(struct('')), to_csv(struct(int(NULL), int(NULL))),
                      to_csv(struct(int(NULL)), map('nullValue', 'N'))
                    FROM range(1)
                    """)
                .getFirst())
        .containsExactly(null, null, "0", "\"\"", ",", "N");
  }

  @ParameterizedTest
  @CsvSource({"04, 04", "05, 15", "10, 15", "14, 15", "15, 15", "16, 16"})
  void legacyPatternsFormatASkippedDayAsTheDayAfterTheGap(String day, String expectedDay) {
    String expected = "1582-10-" + expectedDay;
    assertThat(
            cluster
                .queryRows(
                    """
                    SET spark.sql.legacy.timeParserPolicy=LEGACY;
                    SELECT to_csv(struct(d)), to_csv(struct(DATE '1582-10-%1$s')),
                      date_format(d + INTERVAL 13 HOURS, 'yyyy-MM-dd HH')
                    FROM (SELECT DATE '1582-10-%1$s' + int(id) AS d FROM range(1))
                    """
                        .formatted(day))
                .getFirst())
        .containsExactly(expected, expected, expected + " 13");
  }

  @Test
  void calendarIntervalIsReturnedAsText() {
    assertThat(cluster.queryRows("SELECT make_interval(1, 2, 0, 3)"))
        .containsExactly(List.of("1 years 2 months 3 days"));
  }

  @Test
  void voidColumnIsStoredAsIntegerOrString() {
    cluster.queryRows("CREATE TABLE voids AS SELECT max(NULL) AS n, array() AS a");
    assertThat(cluster.queryRows("SELECT typeof(n), typeof(a) FROM voids"))
        .containsExactly(List.of("int", "array<string>"));
  }

  @Test
  void randomFunctionsHaveTheirDistributions() {
    assertThat(
            cluster.queryRows(
                "SELECT abs(avg(r)) < 0.05, round(stddev(r), 1), min(u), max(u), count(DISTINCT s) > 9990, count(DISTINCT a) FROM (SELECT randn(1) r, uniform(3, 7, 2) u, randstr(5, 3) s, shuffle(array(1, 2, 3), 4) a FROM range(10000))"))
        .containsExactly(List.of("true", "1.0", "3", "6", "true", "6"));
  }

  @Test
  void viewKeepsItsSettingsAndResultsUseTheSessionZone() {
    cluster.queryRows(
        "SET spark.sql.ansi.enabled=false; SET TIME ZONE 'Asia/Tokyo'; CREATE VIEW tokyo AS SELECT int('x') AS n, timestamp('1970-01-01 09:00:00') AS t");
    assertThat(cluster.queryRows("SET TIME ZONE '-01:00'; SELECT n IS NULL, t FROM tokyo"))
        .containsExactly(List.of("true", "1969-12-31 23:00:00"));
    assertThatThrownBy(() -> cluster.queryRows("SET TIME ZONE 'Mars'; SELECT 1"))
        .hasMessageContaining("'Mars' is not a time zone");
  }

  @Test
  void variablesAndFunctionsConvertValuesInTheTimeZoneOfTheirDefinition() {
    assertThat(
            cluster.queryRows(
                """
  DECLARE cutoff TIMESTAMP = '2026-03-01 12:00:00';
  DECLARE restored TIMESTAMP = '2026-03-01 12:00:00';
  DECLARE assigned TIMESTAMP;
  DECLARE first_zone = current_timezone();
  CREATE TEMPORARY FUNCTION parse_time(t STRING) RETURNS TIMESTAMP RETURN t;
  SET TIME ZONE 'Asia/Tokyo';
  SET VAR assigned = DATE '2026-03-01';
  SET TIME ZONE 'America/New_York';
  SET VAR restored = DEFAULT;
  SELECT hour(cutoff), hour(restored), hour(assigned), first_zone, hour(parse_time('2026-03-01 12:00:00'))
  """))
        .containsExactly(List.of("7", "12", "10", "UTC", "7"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      product(a INT) RETURN a * 10 | SELECT product(id) FROM range(1, 2) | 10
      product(a INT) RETURN a * 10 | SELECT sum(product(id)) FROM range(3) | 30
      product(a INT) RETURN a * 10 | SELECT product(id) FROM range(1, 2) GROUP BY ALL | 10
      negate(b BOOLEAN) RETURN NOT b | SELECT count(*) FROM range(1) WHERE negate(id IN (SELECT int(NULL))) | 0
      show(t TIMESTAMP) RETURN string(t) | SET TIME ZONE 'Asia/Tokyo'; SELECT show('2020-01-01 03:00:00') | 2020-01-01 03:00:00
      same(s STRING) RETURN s | CREATE TABLE padded (c CHAR(4)); INSERT INTO padded VALUES ('a'); SELECT same(c) = 'a' FROM padded | false
      """)
  void functionCallMatchesSpark(String definition, String script, String expected) {
    assertThat(cluster.queryRows("CREATE TEMPORARY FUNCTION " + definition + ";" + script))
        .containsExactly(List.of(expected));
  }

  @Test
  void functionCastsInTheAnsiModeOfItsDefinition() {
    assertThat(
            cluster.queryRows(
                """
                SET spark.sql.ansi.enabled=false;
                CREATE TEMPORARY FUNCTION take(x INT) RETURN x;
                CREATE TEMPORARY FUNCTION give(x STRING) RETURNS INT RETURN x;
                SET spark.sql.ansi.enabled=true;
                SELECT take('a') IS NULL, give('a') IS NULL
                """))
        .containsExactly(List.of("true", "true"));
  }

  @Test
  void measureIsNotEvaluatedForAReaderThatOmitsIt() {
    cluster.queryRows(
        "CREATE TABLE mixed_amounts AS SELECT id % 2 AS kind, if(id % 2 = 0, 'n/a', '10') AS amount FROM range(1000)");
    assertThat(
            cluster.queryRows(
                """
                WITH totals AS (SELECT kind, count(*) AS n, sum(int(amount)) AS total FROM mixed_amounts GROUP BY kind)
                SELECT a.n, b.total FROM totals a, totals b WHERE a.kind = 0 AND b.kind = 1
                """))
        .containsExactly(List.of("500", "5000"));
    String pivots =
        IntStream.range(0, 24)
            .mapToObj("sum(CASE WHEN kind = %d THEN int(amount) END) AS total%<d"::formatted)
            .collect(joining(", "));
    assertThat(cluster.queryRows("SELECT total1 FROM (SELECT " + pivots + " FROM mixed_amounts)"))
        .containsExactly(List.of("5000"));
  }

  @Test
  void medianKeepsTheSignOfZero() {
    cluster.queryRows(
        "CREATE TABLE signed_zeros AS SELECT int(id % 7) AS k, -0.0D * (id % 5) AS x FROM range(700)");
    String median = "string(median(x) FILTER (WHERE k = %d))";
    assertThat(
            cluster.queryRows(
                IntStream.range(0, 3)
                    .mapToObj(median::formatted)
                    .collect(joining(", ", "SELECT ", " FROM signed_zeros"))))
        .containsExactly(List.of("-0.0", "-0.0", "-0.0"));
  }

  @Test
  void insertOverflowsOutsideAnsiModeToo() {
    assertThatThrownBy(
            () ->
                cluster.queryRows(
                    "SET spark.sql.ansi.enabled=false; CREATE TABLE narrow (n TINYINT); INSERT INTO narrow VALUES (300)"))
        .hasMessageContaining("overflow");
  }

  /** In a query, @ is sorted by k, and starts with the rows (id, k) = (7, 9), (4, 8), (1, 7). */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT explode(array(id, k)) FROM @ | 7 9 4
          SELECT explode(array(id, k)) FROM @ WHERE k > (SELECT min(low) FROM op_bands) | 7 9 4
          SELECT explode(array(id, k)) FROM @ WHERE id IN (SELECT id FROM op_ties) | 7 9 4
          SELECT r FROM (SELECT rank() OVER (ORDER BY k) r FROM @ ORDER BY r DESC) WHERE r > (SELECT min(low) FROM op_bands) | 10 9 8
          SELECT id * 10 + row_number() OVER (ORDER BY (SELECT NULL)) * 0 FROM @ | 70 40 10
          """)
  void limitFollowsTheOrderOfItsInput(String query, String expectedValues) {
    assertFirstValues(query, expectedValues);
  }

  @Test
  @ExpectedToFail(
      value = "The binder discards the sort keys at a join",
      withExceptions = AssertionError.class)
  void limitFollowsTheSortBelowASemiJoin() {
    assertFirstValues("SELECT id FROM @ LEFT SEMI JOIN op_ties o ON o.id = s.id", "7 4 1");
  }

  @Test
  @ExpectedToFail(
      value = "The binder discards the sort keys at a sample",
      withExceptions = AssertionError.class)
  void limitFollowsTheSortBelowASample() {
    assertFirstValues("SELECT id FROM (SELECT * FROM @) TABLESAMPLE (100 PERCENT)", "7 4 1");
  }

  @Test
  @ExpectedToFail(
      value = "LIMIT ignores the order of a window",
      withExceptions = AssertionError.class)
  void limitFollowsAnOrderedWindow() {
    assertFirstValues("SELECT id * 10 + row_number() OVER (ORDER BY id DESC) FROM @", "91 82 73");
  }

  @Test
  @ExpectedToFail(
      value = "The binder discards the sort keys at UNPIVOT",
      withExceptions = AssertionError.class)
  void limitFollowsTheSortBelowUnpivot() {
    assertFirstValues("SELECT v FROM @ UNPIVOT (v FOR n IN (k, id))", "9 7 8");
  }

  private void assertFirstValues(String query, String expectedValues) {
    String view = insertSortedSubquery(query);
    for (String script :
        List.of("%s LIMIT 3", "CACHE TABLE tested_view AS %s; TABLE tested_view LIMIT 3")) {
      assertThat(cluster.queryRows(script.formatted(view)).stream().map(List::getFirst))
          .as(script)
          .containsExactly(expectedValues.split(" "));
    }
  }

  private static String insertSortedSubquery(String query) {
    return query.replace(
        "@",
        "(SELECT id, max(id * 7 % 10) AS k FROM op_ties WHERE id < 10 GROUP BY id ORDER BY k DESC) s");
  }

  @Test
  void windowsAboveAGeneratorFollowADescendingSort() {
    assertThat(
            cluster.queryRows(
                insertSortedSubquery(
                    """
                    SELECT y, first(y) OVER (), sum(y) OVER (ROWS UNBOUNDED PRECEDING), row_number() OVER (ORDER BY 1)
                    FROM @ LATERAL VIEW explode(array(id * 2, id * 2 + 1)) e AS y WHERE k > 7""")))
        .map(row -> String.join(" ", row))
        .containsExactlyInAnyOrder("14 14 14 1", "15 14 29 2", "8 14 37 3", "9 14 46 4");
  }

  /** The sort key fails for id 0. */
  @ParameterizedTest
  @CsvSource({
    "LATERAL VIEW explode(array(id)) e AS y WHERE id > 0",
    "UNPIVOT (v FOR n IN (k)) WHERE id > 0",
    "LEFT SEMI JOIN range(1000) r ON r.id + 1 = s.id",
    "LATERAL VIEW explode(array(id)) e AS y WHERE id IN (SELECT id + 1 FROM op_ties)",
    "'LATERAL VIEW explode(array_repeat(id, int(sign(id)))) e AS y'"
  })
  void sortKeyIsNotEvaluatedForRemovedRows(String clauses) {
    for (String limit : List.of("", " LIMIT 3")) {
      assertThat(cluster.queryRows(formatFailingSort(clauses) + limit))
          .map(List::getFirst)
          .containsExactlyInAnyOrder("1", "2", "3");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "LATERAL VIEW explode(array(id)) e AS y WHERE id > 0",
    "LEFT SEMI JOIN range(1000) r ON r.id + 1 = s.id",
    "LATERAL VIEW explode(array(id)) e AS y WHERE id IN (SELECT id + 1 FROM op_ties)"
  })
  void cacheEvaluatesNoSortKeyForRemovedRows(String clauses) {
    String view = formatFailingSort(clauses);
    assertThat(cluster.queryRows("CACHE TABLE tested_view AS " + view + "; TABLE tested_view"))
        .map(List::getFirst)
        .containsExactlyInAnyOrder("1", "2", "3");
  }

  @Test
  @ExpectedToFail("A cache evaluates the sort key below a window, which no filter passes")
  void cacheOfUnpivotEvaluatesNoSortKeyForRemovedRows() {
    cacheEvaluatesNoSortKeyForRemovedRows("UNPIVOT (v FOR n IN (k)) WHERE id > 0");
  }

  private static String formatFailingSort(String clauses) {
    return "SELECT id FROM (SELECT id, id AS k FROM op_ties WHERE id < 4 ORDER BY 100 div id) s "
        + clauses;
  }

  /** Each condition fails for id 0, for which the computed column n is 0. */
  @ParameterizedTest
  @CsvSource({"6 div id = 2", "a[0] = 3", "CAST(txt AS INT) = 3"})
  void cacheOfAGeneratorEvaluatesAConditionAfterItsGuard(String condition) {
    assertThat(
            cluster.queryRows(
                """
                CREATE OR REPLACE TABLE op_guarded AS
                SELECT id, IF(id = 0, array(), array(id)) a, IF(id = 0, 'n/a', string(id)) txt FROM range(4);
                CACHE TABLE tested_view AS
                SELECT y FROM (SELECT *, size(a) n FROM op_guarded) LATERAL VIEW explode(a) e AS y WHERE n > 0 AND %s;
                TABLE tested_view"""
                    .formatted(condition)))
        .containsExactly(List.of("3"));
  }

  @Test
  void generatorAboveASortAddsNoUnselectedSortKey() {
    List<String> lines =
        cluster
            .queryRows(
                """
                CREATE OR REPLACE TABLE op_documents AS SELECT id, repeat('x,', 9) payload FROM range(4);
                EXPLAIN SELECT id, substr(payload, 1, 3), explode(split(payload, ','))
                FROM (TABLE op_documents ORDER BY id DESC)""")
            .stream()
            .map(List::getFirst)
            .toList();
    assertThat(lines)
        .filteredOn(line -> line.contains("Sort ["))
        .singleElement()
        .asString()
        .endsWith("Sort [#0 DESC NULLS LAST]");
  }

  @Test
  void filterAboveAGeneratorOfSortedRowsNeedsNoWindow() {
    assertThat(
            cluster
                .queryRows(
                    insertSortedSubquery(
                        "EXPLAIN SELECT y FROM @ LATERAL VIEW explode(array(k, id)) e AS y WHERE id = 7 LIMIT 1"))
                .toString())
        .containsIgnoringCase("explode")
        .doesNotContainIgnoringCase("row_number");
  }

  @Test
  @ExpectedToFail(
      value = "The elements of one row are ordered by value, not by index",
      withExceptions = AssertionError.class)
  void resultHasTheElementsOfSortedRowsInTheirOrder() {
    assertThat(
            cluster.queryRows(
                "SELECT explode(array(high, low)) FROM (TABLE op_bands ORDER BY low DESC LIMIT 2)"))
        .hasToString("[[999], [995], [994], [990]]");
  }

  @Test
  void aliasIsNotDefinedInsideItsOwnItem() {
    assertThat(cluster.queryRows("DECLARE VARIABLE x INT DEFAULT 1; SELECT x + 1 AS x"))
        .containsExactly(List.of("2"));
  }

  @Test
  void scriptCannotSetAnotherQueue() {
    assertThatThrownBy(() -> cluster.queryRows("SET willow.queue=nightly; SELECT 1"))
        .hasMessageContaining("from queue default to nightly");
    assertThat(cluster.queryRows("SET willow.queue=default; SELECT 1"))
        .containsExactly(List.of("1"));
    assertThat(cluster.queryRows("SET willow.queue='default'; SELECT 1"))
        .containsExactly(List.of("1"));
  }

  @Test
  void backtrackingBeyondItsLimitsFailsWithTheCause() {
    assertThatThrownBy(() -> cluster.queryRows("SELECT repeat('ab', 50000) RLIKE '^(?=a)(a|b)*$'"))
        .hasMessageContaining("repeats too often");
    assertThatThrownBy(() -> cluster.queryRows("SELECT repeat('a', 5000) RLIKE '(?=a)a*a*a*a*b'"))
        .hasMessageContaining("backtracks");
  }

  @Test
  void conditionOnAPartitionColumnKeepsItsGuardAfterAScalarSubquery() {
    cluster.queryRows(
        "CREATE TABLE guarded_codes PARTITIONED BY (p) AS SELECT * FROM VALUES (1, 'bad', 1), (1, '7', 1) t(day, v, p)");
    assertThat(
            cluster.queryRows(
                "SELECT v FROM guarded_codes WHERE day = (SELECT max(day) FROM guarded_codes) AND v RLIKE '^[0-9]+$' AND (p = 0 OR int(v) > 0)"))
        .containsExactly(List.of("7"));
  }

  @Test
  void countedGroupDoesNotDependOnTheLengthOfTheText() {
    assertThat(
            cluster.queryRows(
                "SELECT length(regexp_extract(repeat('a', n), '(?:(?:^|,)([^,]*)){2}', 1)) FROM VALUES (10), (5000), (100000) t(n)"))
        .containsExactly(List.of("0"), List.of("0"), List.of("0"));
  }

  @Test
  @ExpectedToFail("Only the backtracking matcher is exact for this group, and it has a size limit")
  void countedGroupThatPrefersAnEmptyMatchSearchesAnyText() {
    assertThat(
            cluster.queryRows(
                "SELECT length(regexp_extract(repeat('a', n), '((^|,)a*){3}', 0)) FROM VALUES (1100000) t(n)"))
        .containsExactly(List.of("0"));
  }

  @Test
  void countedGroupEndsAtAnEmptyMatchInLongText() {
    assertThat(
            cluster.queryRows(
                "SELECT length(regexp_extract(repeat('a', n), '(?:(?:^|,)([^,]*)){2}', 1)) FROM VALUES (200000), (1000000) t(n)"))
        .containsExactly(List.of("0"), List.of("0"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          (?:(?:^|,)([^,]*)){2}(x)?(x)?(x)?(x)?(x)?(x)?(x)?(x)?(x)?(x)?(x)?(x)?
          (?:(?:\\b|,)(a*)){2}b
          ^(?:(^|a+)){2}b
          (a*,?){2}b
          """)
  void countedGroupMatchesAsInJava(String pattern) {
    for (String text : List.of("aaab", "a".repeat(300) + "b")) {
      Matcher expected = Pattern.compile(pattern).matcher(text);
      boolean isFound = expected.find();
      assertThat(
              cluster.queryRows(
                  "SELECT length(regexp_extract(s, r'%1$s', 1)), s RLIKE r'%1$s' FROM (SELECT if(id = 0, '%2$s', '') AS s FROM range(1))"
                      .formatted(pattern, text)))
          .containsExactly(
              List.of(
                  Integer.toString(isFound ? expected.group(1).length() : 0),
                  Boolean.toString(isFound)));
    }
  }
}
