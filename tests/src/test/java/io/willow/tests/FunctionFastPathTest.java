package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

/**
 * Compares the byte-level paths of JSON, date and split functions with the libraries that they
 * bypass.
 */
class FunctionFastPathTest {
  /** Replaces, inserts or deletes one character of {@code text}, in every possible way. */
  private static final String MUTANTS =
      """
      SELECT overlay(text PLACING replacement FROM int(p.id) FOR int(n.id)) AS s
      FROM (SELECT r'%s' AS text), range(1, 90) p, range(2) n,
        (SELECT explode(array_append(split(r'%s', ''), '')) AS replacement)
      WHERE p.id <= length(text) + 1
      """;

  private final TestCluster cluster = TestCluster.getShared();

  /** Padding makes a document too long for the scanner. */
  @Test
  void jsonScannerAgreesWithJackson() {
    String documents =
        MUTANTS.formatted(
            """
            {"a":null,"b":{"a":-10,"c":[1.5e+3,true,{}]},"c":"x\\"y","a":"long é text","b":{"b":false}}\
            """,
            "{}[]\\\",:0-e.ab u");
    assertSameResults(
        "get_json_object(s, path)",
        "get_json_object(s || space(33000), path)",
        "(" + documents + ") LATERAL VIEW explode(array('$.a', '$.b.a', '$.b.b', '$.c')) AS path");
  }

  /** An empty optional section makes a pattern too complex for the digit parser. */
  @Test
  void digitPatternAgreesWithDateTimeFormatter() {
    assertSameResults(
        "date_format(try_to_timestamp(s, 'yyyy-MM-dd HH:mm:ss'), 'yyyyMMdd HH:00:ss')",
        "date_format(try_to_timestamp(s, 'yyyy-MM-dd HH:mm:ss[]'), 'yyyyMMdd HH:00:ss[]')",
        "(" + MUTANTS.formatted("0004-02-29 20:50:50", "0123469+-: T") + ")");
  }

  @Test
  void literalSplitAgreesWithRegularExpression() {
    assertSameResults(
        "IF(s LIKE 'x%', NULL, split(s, '::', 4) || split(s, r'\\|'))",
        "IF(s LIKE 'x%', NULL, split(s, '(::)', 4) || split(s, '[|]'))",
        "(" + MUTANTS.formatted("::a:::é|b::long text::", ":|x") + ")");
  }

  private void assertSameResults(String fast, String reference, String table) {
    assertThat(
            cluster.queryRows(
                "SELECT max(IF(a <=> b, NULL, s)), count(a) > 50, count(a) < count(*) FROM (SELECT s, %s AS a, %s AS b FROM %s)"
                    .formatted(fast, reference, table)))
        .containsExactly(Arrays.asList(null, "true", "true"));
  }
}
