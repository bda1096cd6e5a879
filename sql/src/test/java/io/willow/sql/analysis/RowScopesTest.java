package io.willow.sql.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.spi.RowScope;
import io.willow.sql.StatementSummary;
import io.willow.sql.statement.SqlPlanner;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowScopesTest {
  private static final RowScope NINTH =
      SqlPlanner.summarizeStatement(
              "INSERT OVERWRITE t PARTITION (Day = '2026-01-09') SELECT 1", Map.of())
          .writeScope();

  private static boolean readsNinth(String sql) {
    return SqlPlanner.summarizeStatement(sql, Map.of())
        .readScopes()
        .getOrDefault("t", RowScope.ALL)
        .mayOverlap(NINTH);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t WHERE day = '2026-01-01' AND x > y",
        "CREATE TABLE u AS SELECT * FROM t AS a WHERE a.DAY BETWEEN date_sub('2026-01-08', 7) AND DATE '2026-01-08'",
        "SELECT * FROM t WHERE day = DATE '2026-01-09' - INTERVAL 1 DAY",
        "SELECT * FROM t WHERE day = date('2026-01-09') + INTERVAL '2' DAYS",
        "SELECT * FROM t WHERE day = to_date('2026-01-09') - 1",
        "INSERT INTO u SELECT * FROM t WHERE day >= '2026-01-01' AND day < '2026-01-05'",
        "SELECT * FROM t WHERE day IN ('2026-01-02', '2026-01-01') UNION ALL SELECT * FROM t WHERE day = '2026-01-03'",
        "SELECT * FROM t JOIN u ON u.k = t.k AND t.day = '2026-01-01'",
        "SELECT * FROM u LEFT JOIN t ON u.k = t.k AND t.day = '2026-01-01'",
        "SELECT * FROM u SEMI JOIN t ON t.day = '2026-01-01'",
        "SELECT * FROM t SEMI JOIN u ON u.k = t.k WHERE day = '2026-01-01'",
        "SELECT * FROM u JOIN t USING (day) WHERE day = '2026-01-01'",
        "SELECT * FROM t FULL JOIN u USING (k) WHERE k = 1 AND day = '2026-01-01'",
        "SELECT * FROM t FULL JOIN u USING (day) WHERE t.day = '2026-01-01'",
        "WITH c AS (SELECT * FROM t WHERE day > '2026-01-10') SELECT * FROM c",
        "CREATE TEMPORARY VIEW v AS SELECT * FROM t WHERE day = '2026-01-01'; SELECT * FROM v"
      })
  void provesThatOtherDaysAreRead(String sql) {
    assertThat(readsNinth(sql)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DATE '2026-01-10' - INTERVAL 1 DAY",
        "to_date('2026-01-06') + 1 + INTERVAL 2 DAYS",
        "DATE '2026-01-10' - INTERVAL 24 HOURS",
        "DATE '2026-01-08' - INTERVAL -1 DAY",
        "DATE '2026-02-09' - INTERVAL 1 MONTH",
        "to_date('2026-09-01', 'yyyy-dd-MM')"
      })
  void computedDayIsRead(String day) {
    assertThat(readsNinth("SELECT * FROM t WHERE day = " + day)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t WHERE day = '2026-01-09'",
        "SELECT * FROM t WHERE day = '2026-01-01' OR x = 1",
        "SELECT * FROM t WHERE NOT day = '2026-01-01'",
        "SELECT * FROM t WHERE day NOT BETWEEN '2026-01-01' AND '2026-01-02'",
        "SELECT * FROM t WHERE day NOT IN ('2026-01-01')",
        "SELECT * FROM t WHERE day = '2026-1-9'",
        "SELECT * FROM t WHERE day IN ('2026-01-01', x)",
        "SELECT * FROM t WHERE day = '2026-01-01' AND x IN (SELECT x FROM t)",
        "SELECT * FROM t AS a (day, x) WHERE day = '2026-01-01'",
        "SELECT * FROM u JOIN t ON u.k = t.k WHERE u.day = '2026-01-01'",
        "SELECT * FROM u LEFT ANTI JOIN t ON u.k = t.k WHERE day = '2026-01-01'",
        "SELECT * FROM t LEFT JOIN u ON t.day = '2026-01-01'",
        "SELECT * FROM t SEMI JOIN u ON t.day = '2026-01-01'",
        "SELECT * FROM t FULL JOIN u USING (Day) WHERE x = 1 AND day = '2026-01-01'",
        "SELECT * FROM u NATURAL FULL JOIN t WHERE day = '2026-01-01'",
        "SELECT * FROM t ANTI JOIN u ON t.day = '2026-01-01'",
        "INSERT OVERWRITE DIRECTORY '/d' USING csv SELECT x FROM u JOIN t USING (day) WHERE day = '2026-01-01'",
        "SET TIME ZONE 'UTC'; SELECT * FROM t WHERE day < '2026-01-09'",
        "SET TIME ZONE 'America/New_York'; CREATE TEMPORARY VIEW v AS SELECT * FROM t WHERE day < '2026-01-09'; RESET spark.sql.session.timeZone; TABLE v",
        "SET TIME ZONE 'America/New_York'; SELECT * FROM t WHERE day < '2026-01-09'",
        "SELECT * FROM u FULL JOIN t ON t.day = '2026-01-01'",
        "SELECT * FROM (SELECT x AS day FROM t) WHERE day = '2026-01-01'",
        "CREATE TEMPORARY VIEW v AS SELECT * FROM t; SELECT * FROM t, v WHERE t.day = '2026-01-01'",
        "DELETE FROM t WHERE x IN (SELECT x FROM t WHERE day = '2026-01-01')"
      })
  void assumesThatAnyOtherReadOverlaps(String sql) {
    assertThat(readsNinth(sql)).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          '2026-01-09' | p < '2026-01-09'                       | false
          '2026-01-08' | p < '2026-01-09'                       | true
          '2026-01-09' | p > '2026-01-09'                       | false
          '2026-01-10' | p > '2026-01-09' AND p < '2026-01-11'  | true
          23           | p BETWEEN 0 AND 5                      | false
          '05'         | p BETWEEN 0 AND 5                      | true
          23           | p BETWEEN '0' AND '5'                  | true
          23           | p >= '3' AND p <= 30                   | true
          4            | p >= '30' AND p <= 30                  | true
          6            | p < 6                                  | false
          5            | p < 6                                  | true
          23           | p IN (9, 10)                           | false
          9            | p IN (10, 9)                           | true
          '20260302'   | p >= '20260223' AND p < '20260302'     | false
          '20260301'   | p >= '20260223' AND p < '20260302'     | true
          '050'        | p >= '05' AND p < '06'                 | true
          'us'         | p IN ('de', 'fr')                      | false
          'fr'         | p IN ('fr', 'asia')                    | true
          'us'         | p = 'tw'                               | false
          """)
  void conditionOverlapsOnlyThePartitionsThatItMayMatch(
      String value, String condition, boolean expected) {
    StatementSummary summary =
        SqlPlanner.summarizeStatement(
            "INSERT INTO t PARTITION (p = %s) SELECT v FROM u WHERE %s".formatted(value, condition),
            Map.of());
    assertThat(
            summary.readScopes().getOrDefault("u", RowScope.ALL).mayOverlap(summary.writeScope()))
        .isEqualTo(expected);
  }
}
