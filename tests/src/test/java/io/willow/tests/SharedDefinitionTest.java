package io.willow.tests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A chain of CTEs that makes the planner share definitions changes no other part of its statement.
 */
class SharedDefinitionTest {
  /** True, but only a statement that shares its definitions can afford it. */
  static final String LONG_CHAIN_CONDITION = "(SELECT one FROM step8) = 1";

  /** Each CTE reads the previous one twice. A definition that reads step2 can be shared. */
  static final String CHAIN =
      IntStream.range(0, 8)
          .mapToObj(
              index ->
                  "step%d AS (SELECT a.one FROM step%d a JOIN step%<d b ON a.one = b.one)"
                      .formatted(index + 1, index))
          .collect(joining(", ", "WITH step0 AS (SELECT 1 AS one), ", ""));

  private static final TestCluster CLUSTER = TestCluster.getShared();

  /** The conditions of a definition that has no repeated references, and of one that has some. */
  private static final List<String> CONDITIONS = List.of("true", "EXISTS (TABLE step2)");

  @BeforeAll
  static void createTable() {
    CLUSTER.queryRows("CREATE TABLE shared_scores AS SELECT id, id % 97 AS score FROM range(3000)");
  }

  /** Defines v, three levels above {@code source}. */
  private static String formatDefinitions(String source, String items, String condition) {
    return "%s, raw AS (%s), cleaned AS (SELECT * FROM raw WHERE %s), v AS (SELECT %s FROM cleaned) "
        .formatted(CHAIN, source, condition, items);
  }

  /** In a statement, @ is the condition with the long chain. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO shared_a a USING (SELECT id FROM v WHERE rand(1) < 0.01) s ON a.id = s.id WHEN MATCHED THEN UPDATE SET flag = int(@) WHEN NOT MATCHED THEN INSERT (id, flag) VALUES (id, 2)",
        "UPDATE shared_a SET flag = int(@) WHERE id IN (SELECT id FROM (SELECT id, score FROM v ORDER BY id < 0 LIMIT 100) WHERE score >= 0)",
        "FROM (SELECT id, rand(1) AS r FROM v) INSERT INTO shared_a SELECT id + 3000, 0, 0 WHERE r < 0.5 INSERT INTO shared_a SELECT id + 3000, 1, 0 WHERE r >= 0.5 AND @",
        "FROM (SELECT *, row_number() OVER (PARTITION BY id DIV 100 ORDER BY id DIV 1000) AS n FROM v) INSERT INTO shared_a SELECT id + 3000, 0, 0 WHERE n = 1 INSERT INTO shared_a SELECT id + 3000, 1, 0 WHERE n > 1 AND @"
      })
  void queriesOfOneStatementSelectTheSameRows(String statement) {
    for (String condition : CONDITIONS) {
      List<List<List<String>>> results =
          List.of("true", LONG_CHAIN_CONDITION).stream()
              .map(
                  guard ->
                      CLUSTER.queryRows(
                          "CREATE OR REPLACE TABLE shared_a PARTITIONED BY (part) AS SELECT id, 0 AS flag, id DIV 200 AS part FROM shared_scores;"
                              + formatDefinitions("TABLE shared_scores", "score, id", condition)
                              + statement.replace("@", guard)
                              + "; SELECT count(*) - count(DISTINCT id), count(*) % 3000, sum(flag * id) FROM shared_a"))
              .toList();
      assertThat(results.getLast().getFirst()).as(condition).startsWith("0", "0");
      assertThat(results.getLast()).as(condition).isEqualTo(results.getFirst());
    }
  }

  /** In a source, @ is a directory whose CSV file has the lines z, b, y, a. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      TABLE csv.`@` | SELECT min_by(_c0, n) FROM (SELECT *, monotonically_increasing_id() AS n FROM v) | z
      TABLE csv.`@` | SELECT DISTINCT substring_index(input_file_name(), '/', -1) FROM v | a.csv
      VALUES (3), (1), (2) | SELECT * FROM v LIMIT 1 | 3
      VALUES (3), (1), (2) | SELECT collect_list(col1) FROM (SELECT 9 AS col1 UNION ALL TABLE v) | [9,3,1,2]
      """)
  void readerKeepsTheRowOrderAndTheFilesOfItsDefinition(
      String source, String query, String expected) throws IOException {
    Path directory = Files.createTempDirectory(CLUSTER.getFilesDirectory(), "lines");
    Files.writeString(directory.resolve("a.csv"), "z\nb\ny\na\n");
    // A join hides the positions in a file, whether or not its definition is shared.
    for (String condition : query.contains("monotonically") ? List.of("true") : CONDITIONS) {
      assertThat(
              CLUSTER.queryRows(
                  formatDefinitions(source.replace("@", directory.toString()), "*", condition)
                      + "SELECT * FROM (%s) WHERE %s".formatted(query, LONG_CHAIN_CONDITION)))
          .as(condition)
          .containsExactly(List.of(expected));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id > 0", "id % 7 = 3"})
  void columnIsNotEvaluatedForTheRowsOfAnotherReader(String filter) {
    for (String condition : CONDITIONS) {
      assertThat(
              CLUSTER.queryRows(
                  formatDefinitions(
                          "SELECT *, 9 DIV id AS a FROM shared_scores",
                          "id, a + 6 DIV id AS b",
                          condition)
                      + "SELECT sum(b) > 0, (SELECT count(*) FROM v) FROM v WHERE %s AND %s"
                          .formatted(filter, LONG_CHAIN_CONDITION)))
          .as(condition)
          .containsExactly(List.of("true", "3000"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM c6 JOIN c6 b USING (id) ORDER BY 1 DESC LIMIT 1",
        "SELECT max(id) FROM c6 JOIN c6 b USING (id) WHERE rand(1) < 2"
      })
  void tiesAboveAChainOfALargeSourceRun(String query) {
    assertThat(CLUSTER.queryRows(formatLargeChain() + query)).containsExactly(List.of("2999"));
  }

  /** One clause reads other columns and definitions than the other. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT id, b.n, id % 2 AS r FROM c6 JOIN c6 b USING (id) ORDER BY id < 0 LIMIT 100 | 100
      SELECT id, b.n, rand(1) AS r FROM c6 JOIN c6 b USING (id) | 3000
      SELECT id, b.n, row_number() OVER (ORDER BY id DIV 100) % 2 AS r FROM c6 JOIN c6 b USING (id) | 3000
      """)
  void multiInsertWithTiesAboveAChainOfALargeSourceRuns(String source, String expectedCount) {
    assertThat(
            CLUSTER.queryRows(
                "CREATE OR REPLACE TABLE shared_d (id BIGINT);"
                    + formatLargeChain()
                    + """
                    FROM (%s) INSERT INTO shared_d SELECT id WHERE r < 0.5
                    INSERT INTO shared_d SELECT id WHERE r >= 0.5 AND n > 0 AND EXISTS (TABLE c2 LIMIT 1);
                    SELECT count(*), count(DISTINCT id) FROM shared_d
                    """
                        .formatted(source)))
        .containsExactly(List.of(expectedCount, expectedCount));
  }

  @Test
  void twoStatementsSplitAChainOfALargeSourceAlike() {
    String chain = formatLargeChain() + ", v AS (SELECT id, rand(1) AS r FROM c5) ";
    assertThat(
            CLUSTER.queryRows(
                "CREATE TABLE shared_e AS %s SELECT id FROM v WHERE r < 0.5;".formatted(chain)
                    + "INSERT INTO shared_e %s SELECT id FROM v JOIN c6 USING (id) JOIN c6 b USING (id) WHERE r >= 0.5;"
                        .formatted(chain)
                    + "SELECT count(*), count(DISTINCT id) FROM shared_e"))
        .containsExactly(List.of("3000", "3000"));
  }

  @Test
  void multiInsertWithTiesAndOtherReadersOfAChainRuns() {
    assertThat(
            CLUSTER.queryRows(
                "CREATE TABLE shared_f (id BIGINT);"
                    + formatLargeChain()
                    + """
                    FROM (SELECT id FROM (TABLE c6 ORDER BY id LIMIT 2) JOIN c6 a USING (id) JOIN c6 b USING (id))
                    INSERT INTO shared_f SELECT id WHERE id = 0 INSERT INTO shared_f SELECT id WHERE id > 0;
                    SELECT count(*) FROM shared_f
                    """))
        .containsExactly(List.of("2"));
  }

  /** Defines c6. Its copies of a source with 31 branches would exceed the limit of operators. */
  private static String formatLargeChain() {
    String source =
        IntStream.range(0, 31)
            .mapToObj("SELECT id, score + 1 AS n FROM shared_scores WHERE id %% 31 = %d"::formatted)
            .collect(joining(" UNION ALL "));
    return IntStream.range(0, 6)
        .mapToObj(
            index ->
                "c%d AS (SELECT a.id, a.n + b.n AS n FROM c%d a JOIN c%<d b ON a.id = b.id)"
                    .formatted(index + 1, index))
        .collect(joining(", ", "WITH c0 AS (" + source + "), ", " "));
  }

  @Test
  void longChainWithTiesAtEachLevelRuns() {
    String chain =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    "c%d AS (SELECT a.id, row_number() OVER (ORDER BY b.score) AS score FROM c%d a JOIN c%<d b USING (id))"
                        .formatted(index + 1, index))
            .collect(joining(", ", "WITH c0 AS (TABLE shared_scores), ", " "));
    assertThat(
            CLUSTER.queryRows(
                "CREATE TABLE shared_b (id BIGINT);"
                    + chain
                    + "FROM c20 INSERT INTO shared_b SELECT id WHERE score <= 10 INSERT INTO shared_b SELECT id WHERE score > 10;"
                    + chain
                    + "SELECT count(*), count(DISTINCT id) FROM c20 JOIN shared_b USING (id)"))
        .containsExactly(List.of("3000", "3000"));
  }

  @Test
  void clausesSelectTheSameRowsOfALongChainIfOneUsesItsOrder() {
    assertThat(
            CLUSTER.queryRows(
                "CREATE TABLE shared_c (id BIGINT);"
                    + formatDefinitions(
                        "SELECT *, rank() OVER (ORDER BY id) FROM shared_scores",
                        "id",
                        LONG_CHAIN_CONDITION)
                    + """
                    FROM (SELECT id, rand(1) AS r FROM v)
                    INSERT INTO shared_c SELECT explode(collect_list(id)) WHERE r < 0.5
                    INSERT INTO shared_c SELECT id WHERE r >= 0.5;
                    SELECT count(*), count(DISTINCT id) FROM shared_c
                    """))
        .containsExactly(List.of("3000", "3000"));
  }

  /** The outputs are listed in another order than their sources, and lack some of them. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(hash(n, rand(1))) FROM v",
        "SELECT sum(hash(n, r)) FROM (SELECT n, rand(1) AS r FROM v a JOIN v b USING (n))",
        "SELECT sum(hash(n, s)) FROM (TABLE v ORDER BY s < 0 LIMIT 50)",
        "SELECT sum(hash(n, s, r)) FROM (SELECT *, row_number() OVER (ORDER BY s DIV 50) AS r FROM v)",
        "SELECT sum(hash(n, r)) FROM (SELECT n, monotonically_increasing_id() AS r FROM v)"
      })
  void sharingChangesNoTieOrRandomValue(String query) {
    String script =
        formatDefinitions("TABLE shared_scores", "-id AS n, score AS s", "EXISTS (TABLE step2)")
            + "SELECT *, (SELECT count(*) FROM v) FROM (%s) WHERE ".formatted(query);
    assertThat(CLUSTER.queryRows(script + LONG_CHAIN_CONDITION))
        .isEqualTo(CLUSTER.queryRows(script + "true"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "LIMIT 2"})
  void generatorAboveASortedChainRuns(String limit) {
    String chain =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    "c%d AS (SELECT id FROM c%d JOIN c%<d b USING (id))"
                        .formatted(index + 1, index))
            .collect(joining(", ", "WITH c0 AS (TABLE shared_scores), ", " "));
    assertThat(
            CLUSTER.queryRows(
                chain + "SELECT explode(array(0, id)) FROM (TABLE c20 ORDER BY id DESC) " + limit))
        .startsWith(List.of("0"), List.of("2999"));
  }

  @Test
  @ExpectedToFail("A CTE that may read the columns of an enclosing query is never shared")
  void longChainInASubqueryExpressionRuns() {
    String chain =
        IntStream.range(0, 16)
            .mapToObj(
                index ->
                    "c%d AS (SELECT a.id FROM c%d a JOIN c%<d b ON a.id = b.id)"
                        .formatted(index + 1, index))
            .collect(joining(", ", "WITH c0 AS (SELECT 1 AS id), ", " "));
    assertThat(CLUSTER.queryRows("SELECT (" + chain + "SELECT max(id) FROM c16)"))
        .containsExactly(List.of("1"));
  }

  @Test
  @ExpectedToFail("A shared definition computes its measures for the groups of all readers")
  void measureIsNotEvaluatedForTheGroupsOfAnotherReader() {
    assertThat(
            CLUSTER.queryRows(
                CHAIN
                    + ", v AS (SELECT id, sum(6 DIV id) AS a FROM shared_scores WHERE EXISTS (TABLE step2) GROUP BY id)"
                    + "SELECT a, (SELECT count(*) FROM v) FROM v WHERE id = 3 AND "
                    + LONG_CHAIN_CONDITION))
        .containsExactly(List.of("2", "3000"));
  }
}
