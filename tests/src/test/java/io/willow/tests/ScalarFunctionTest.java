package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.ApiException;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Runs each function on a cluster and compares its result with one recorded from Spark. */
class ScalarFunctionTest {
  private final TestCluster cluster = TestCluster.getShared();

  @ParameterizedTest
  @CsvFileSource(
      resources = "/spark-functions.txt",
      delimiterString = " => ",
      quoteCharacter = '\0',
      nullValues = "NULL")
  void resultMatchesSpark(String expression, String expected) {
    String query = "SELECT CAST(" + expression + " AS STRING)";
    if (expected != null && expected.startsWith("ERROR ")) {
      assertThatThrownBy(() -> cluster.queryRows(query), "%s", expression)
          .isInstanceOf(ApiException.class)
          .hasMessageContaining(expected.substring("ERROR ".length()));
    } else {
      assertThat(cluster.queryRows(query))
          .as("%s", expression)
          .containsExactly(Collections.singletonList(expected));
    }
  }
}
