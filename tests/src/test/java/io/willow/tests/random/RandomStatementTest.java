package io.willow.tests.random;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.ApiException;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Runs random sequences of statements on a managed or an Iceberg table, and on an Iceberg table of
 * a real Spark, and compares the rows after each. bench/README.md has the command.
 */
@EnabledIfSystemProperty(named = "willow.spark.python", matches = ".+")
class RandomStatementTest {
  private static final long FIRST_SEED = Long.getLong("willow.random.first-seed", 0);
  private static final int SEQUENCE_COUNT = Integer.getInteger("willow.random.sequences", 4);
  private static final int CLIENT_COUNT = Integer.getInteger("willow.random.clients", 2);
  private static final List<String> FORMATS =
      List.of(System.getProperty("willow.random.formats", "parquet,iceberg").split(","));
  private static final int SEQUENCE_LENGTH = 15;
  private static final String OVERWRITE_MODE = "spark.sql.sources.partitionOverwriteMode";

  private enum Outcome {
    SAME_ROWS,
    BOTH_FAIL,
    /** Spark fails with an internal error, or cannot plan a valid statement. */
    SPARK_FAILS,
    /** Without WHEN MATCHED, Spark's MERGE copies a target row once for each of its matches. */
    SPARK_DUPLICATES_ROWS,
    DIFFERENT
  }

  private final Map<Outcome, Integer> counts = new ConcurrentHashMap<>();
  private final Queue<Long> finishedSeeds = new ConcurrentLinkedQueue<>();
  private TestCluster cluster;
  private SparkOracle spark;

  @Test
  void rowsMatchSpark() throws IOException {
    try (TestCluster newCluster =
            TestCluster.start(
                "--coordinators=1",
                "--coordinator-heap=1g",
                "--workers=2",
                "--worker-cores=2",
                "--worker-memory=512m");
        SparkOracle newSpark =
            new SparkOracle(
                System.getProperty("willow.spark.python"),
                CLIENT_COUNT,
                newCluster.getFilesDirectory().getParent());
        ExecutorService clients = Executors.newFixedThreadPool(CLIENT_COUNT)) {
      cluster = newCluster;
      spark = newSpark;
      LongStream.range(FIRST_SEED, FIRST_SEED + SEQUENCE_COUNT)
          .forEach(seed -> clients.execute(() -> checkSequence(seed)));
    }
    System.out.println("Outcomes: " + new TreeMap<>(counts));
    assertThat(counts).doesNotContainKey(Outcome.DIFFERENT);
    assertThat(counts.getOrDefault(Outcome.SAME_ROWS, 0))
        .isGreaterThanOrEqualTo(SEQUENCE_COUNT * SEQUENCE_LENGTH / 2);
    assertThat(finishedSeeds).hasSize(SEQUENCE_COUNT);
  }

  private void checkSequence(long seed) {
    Choices choices = new Choices(seed);
    String format = choices.pickOne(FORMATS);
    String table = "changes.t" + seed;
    StatementGenerator generator = new StatementGenerator(choices, table, format.equals("iceberg"));
    Map<String, String> settings =
        new TreeMap<>(
            Map.of(
                "spark.sql.catalog.lake", "org.apache.iceberg.spark.SparkCatalog",
                "spark.sql.catalog.lake.cache-enabled", "false",
                "spark.sql.catalog.lake.type", "hadoop",
                "spark.sql.catalog.lake.warehouse",
                    cluster.getFilesDirectory().resolve("spark").toString()));
    settings.put(OVERWRITE_MODE, choices.pickOne(List.of("static", "dynamic")));
    assertThat(runInSpark(settings, generator.generateCreate("iceberg")).error()).isNull();
    String location = " LOCATION '" + cluster.getFilesDirectory().resolve(table) + "'";
    List<String> history =
        new ArrayList<>(
            List.of(generator.generateCreate(format) + (format.equals("iceberg") ? location : "")));
    cluster.queryRows(history.getFirst());
    Outcome outcome = Outcome.SAME_ROWS;
    while (history.size() <= SEQUENCE_LENGTH
        && outcome != Outcome.DIFFERENT
        && outcome != Outcome.SPARK_DUPLICATES_ROWS) {
      history.add(generator.generateStatement());
      outcome = checkStatement(settings, history, generator.generateCheck());
      counts.merge(outcome, 1, Integer::sum);
    }
    finishedSeeds.add(seed);
  }

  private Outcome checkStatement(Map<String, String> settings, List<String> history, String check) {
    String statement = history.getLast();
    String sparkError = runInSpark(settings, statement).error();
    if (sparkError != null && !sparkError.contains("MERGE_CARDINALITY_VIOLATION")) {
      System.out.println("Spark fails: " + sparkError + "\n  " + history.removeLast());
      return Outcome.SPARK_FAILS;
    }
    String error = null;
    try {
      cluster.queryRows(
          "SET " + OVERWRITE_MODE + "=" + settings.get(OVERWRITE_MODE) + ";" + statement);
    } catch (ApiException failure) {
      error = failure.getMessage();
    }
    List<String> expectedRows = sortRows(runInSpark(settings, check).rows());
    List<String> rows = sortRows(cluster.queryRows(check));
    boolean endsAlike =
        error == null
            ? sparkError == null
            : sparkError != null && error.contains("MERGE_CARDINALITY_VIOLATION");
    if (endsAlike && rows.equals(expectedRows)) {
      return error == null ? Outcome.SAME_ROWS : Outcome.BOTH_FAIL;
    }
    if (endsAlike
        && statement.contains("BY SOURCE")
        && !statement.contains("WHEN MATCHED")
        && expectedRows.size() > rows.size()
        && Set.copyOf(expectedRows).equals(Set.copyOf(rows))) {
      return Outcome.SPARK_DUPLICATES_ROWS;
    }
    System.out.printf(
        "Difference in mode %s after%n%s%nSpark: %s %s%nWillow: %s %s%n",
        settings.get(OVERWRITE_MODE),
        String.join(";\n", history),
        sparkError,
        expectedRows,
        error,
        rows);
    return Outcome.DIFFERENT;
  }

  private SparkOracle.Answer runInSpark(Map<String, String> settings, String sql) {
    return spark.runQuery(settings, sql.replace("changes.t", "lake.changes.t"));
  }

  private static List<String> sortRows(List<List<String>> rows) {
    return rows.stream().map(List::getFirst).sorted().toList();
  }
}
