package io.willow.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.willow.api.ApiException;
import io.willow.api.QueryResult;
import java.io.IOException;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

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
}
