package io.willow.tests.random;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.willow.tests.DuckDbOracle;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random pipelines under the plans for small, medium and large tables.
 *
 * <p>{@code -Dwillow.random.first-seed=S -Dwillow.random.pipelines=1} replays seed S.
 */
class RandomPipelineTest {
  private static final long FIRST_SEED = Long.getLong("willow.random.first-seed", 0);
  private static final int PIPELINE_COUNT = Integer.getInteger("willow.random.pipelines", 100);

  @AutoClose private static TestCluster smallPlans;
  @AutoClose private static TestCluster mediumPlans;
  @AutoClose private static TestCluster largePlans;
  @AutoClose private static DuckDbOracle oracle;

  @BeforeAll
  static void startClusters() throws IOException, SQLException {
    smallPlans = startCluster(1);
    mediumPlans = startCluster(2_000);
    largePlans = startCluster(1_000_000);
    oracle = new DuckDbOracle(smallPlans);
    Path file =
        oracle.createTable(
            "facts",
            "SELECT i % 1000 % 7 AS k, i % 1000 % 3 AS g, CAST(hash(i % 1000) % 500 AS BIGINT) AS v, i % 1000 AS id FROM range(1200) AS indexes(i)");
    for (TestCluster cluster : List.of(mediumPlans, largePlans)) {
      cluster.attachTable(
          "facts", Files.copy(file, cluster.getFilesDirectory().resolve(file.getFileName())));
    }
  }

  private static TestCluster startCluster(int sizeFactor) {
    return TestCluster.start(
        "--coordinators=1",
        "--workers=1",
        "--worker-cores=4",
        "--worker-memory=512m",
        "--set=planner.size-factor=" + sizeFactor,
        "--set=coordinator.max-task-bytes=4000");
  }

  static LongStream listSeeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + PIPELINE_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void pipelineWithoutTiesMatchesDuckDb(long seed) throws SQLException {
    String query =
        new PipelineGenerator(seed, false).generateDefinitions() + "SELECT * FROM result";

    assertRows(seed % 2 == 0 ? mediumPlans : largePlans, query, oracle.queryRows(query));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void tiesDoNotDependOnThePlan(long seed) {
    Choices choices = new Choices(~seed);
    String query =
        new PipelineGenerator(seed, true).generateDefinitions()
            + "SELECT "
            + String.join(
                ", ", choices.pickDistinct(PipelineGenerator.COLUMNS, choices.nextInt(1, 4)))
            + " FROM result";
    List<List<String>> expected = smallPlans.queryRows(query);

    assertRows(mediumPlans, query, expected);
    assertRows(largePlans, query, expected);
  }

  /**
   * The three readers use different columns. Each id must occur as often in the last as in the
   * others.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void filterAndComplementReturnEachRowOnce(long seed) {
    Choices choices = new Choices(~seed);
    String query =
        new PipelineGenerator(seed, true).generateDefinitions()
            + """
        SELECT id, sum(weight), max(extra) FROM (
          SELECT id, 1 AS weight, %2$s AS extra FROM result WHERE %1$s
          UNION ALL SELECT id, 1, 0 FROM result WHERE NOT %1$s
          UNION ALL SELECT id, -1, 0 FROM result)
        GROUP BY id HAVING sum(weight) <> 0
        """
                .formatted(
                    choices.pickOne("g = 1", "g <= 2", "v = 1", "k < 3", "id % 2 = 0"),
                    choices.pickOne("v", "v + k", "g"));

    assertRows(choices.pickOne(List.of(smallPlans, mediumPlans, largePlans)), query, List.of());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void arraysStructsAndMapsKeepEachRow(long seed) throws SQLException {
    String plain =
        new PipelineGenerator(seed, false).generateDefinitions() + "SELECT * FROM result";
    assertRows(
        new Choices(~seed).pickOne(List.of(smallPlans, mediumPlans, largePlans)),
        new PipelineGenerator(seed, false).generateNestedDefinitions() + "SELECT * FROM nested",
        oracle.queryRows(plain));
  }

  private static void assertRows(TestCluster cluster, String query, List<List<String>> expected) {
    assertThat(sortRows(assertDoesNotThrow(() -> cluster.queryRows(query), query)))
        .as("%s", query)
        .isEqualTo(sortRows(expected));
  }

  private static List<String> sortRows(List<List<String>> rows) {
    return rows.stream().map(Object::toString).sorted().toList();
  }
}
