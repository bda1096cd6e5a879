package io.willow.tests.random;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.ApiException;
import io.willow.tests.DuckDbOracle;
import io.willow.tests.TestCluster;
import io.willow.tests.random.QueryGenerator.Query;
import io.willow.tests.random.SparkGrammar.Term;
import io.willow.tests.random.SparkOracle.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Compares random queries with a real Spark, in random time zones and both ANSI modes. A seed is
 * either a query of {@link QueryGenerator}, or an expression of {@link SparkGrammar} over a file
 * that Spark wrote. docs/sql.md has the command.
 */
@EnabledIfSystemProperty(named = "willow.spark.python", matches = ".+")
class RandomSparkTest {
  private static final long FIRST_SEED = Long.getLong("willow.random.first-seed", 0);
  private static final int QUERY_COUNT = Integer.getInteger("willow.random.queries", 800);
  private static final int CLIENT_COUNT = Integer.getInteger("willow.random.clients", 3);
  private static final int RELATIONAL_PERCENT =
      Integer.getInteger("willow.random.relational-percent", 10);
  private static final List<String> ZONES =
      List.of(
          "UTC",
          "UTC",
          "America/New_York",
          "Europe/Amsterdam",
          "Asia/Kolkata",
          "Australia/Lord_Howe",
          "-08:00");

  /** Patterns of the differences that journal/spark-differential.md explains. */
  private static final Map<String, Outcome> EXPLANATIONS =
      Map.of(
          // Negating a decimal rounds it to 34 digits.
          "(\\(- |abs\\().* => expected \\[\\d+, decimal\\(3[5-8],.*",
          Outcome.SPARK_BUG,
          // That rounding takes 38 nines out of range.
          "(\\(- |abs\\().* => expected \\[NUMERIC_VALUE_OUT_OF_RANGE.*rounded half up from -?1\\.0+E\\+.*",
          Outcome.SPARK_BUG,
          // Java's formatter does not know Spark's class of decimals.
          "format_string\\(.* => expected f != org.apache.spark.sql.types.Decimal.*",
          Outcome.SPARK_BUG,
          // An empty match splits a surrogate pair.
          "(regexp_\\w+|split)\\(.*(😀.*\\\\s\\*|\\\\s\\*.*😀|\\?.*\\?.* and got .*😀).*",
          Outcome.SPARK_BUG,
          // NaN is in a set several times.
          ".*collect_set\\(.* => expected .*NaN, NaN.*",
          Outcome.SPARK_BUG,
          // Spark skips the right operand, or its implicit cast, where the left one is NULL.
          ".* => expected \\[(\\[\\d+, [^\\]]+, null](, )?)+] and got Invalid (input for a cast|bit position).*",
          Outcome.EVALUATION_ORDER,
          // Willow skips the later items of IN, and their casts, once one matches.
          ".* IN \\(.* => expected \\[CAST_INVALID_INPUT.*",
          Outcome.EVALUATION_ORDER,
          // A running sum overflows, but the total does not.
          "(try_)?(sum|avg)\\(.* => expected (\\[ARITHMETIC_OVERFLOW|\\[\\d+, \\S+, NULL]).*",
          Outcome.EVALUATION_ORDER);

  private enum Outcome {
    SAME_ROWS,
    BOTH_FAIL,
    /** An operand fails in both engines, but one of them does not need its value. */
    EVALUATION_ORDER,
    INVALID_IN_SPARK,
    /**
     * Spark fails with an internal error, or a bug that journal/spark-differential.md describes.
     */
    SPARK_BUG,
    DIFFERENT
  }

  private final Map<Outcome, Integer> counts = new ConcurrentHashMap<>();

  /** These fail the test whatever Spark answers. */
  private final Queue<String> internalErrors = new ConcurrentLinkedQueue<>();

  private SparkGrammar grammar;
  private TestCluster cluster;
  private SparkOracle spark;

  @Test
  void resultsMatchSpark() throws IOException, SQLException {
    grammar = new SparkGrammar();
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
        ExecutorService clients = Executors.newFixedThreadPool(CLIENT_COUNT + 1)) {
      cluster = newCluster;
      spark = newSpark;
      createTables(new Choices(~(FIRST_SEED / 1_000_000)));
      LongStream.range(FIRST_SEED, FIRST_SEED + QUERY_COUNT)
          .forEach(seed -> clients.execute(() -> recordOutcome(seed, checkSeed(seed))));
    }
    System.out.println("Outcomes: " + new TreeMap<>(counts));
    assertThat(internalErrors).isEmpty();
    assertThat(counts).doesNotContainKey(Outcome.DIFFERENT);
    // Two errors, or a query that Spark refuses, compare no rows.
    assertThat(counts.getOrDefault(Outcome.SAME_ROWS, 0))
        .isGreaterThanOrEqualTo(QUERY_COUNT * 3 / 4);
    assertThat(counts.values().stream().mapToInt(count -> count).sum()).isEqualTo(QUERY_COUNT);
  }

  private void recordOutcome(long seed, Outcome outcome) {
    counts.merge(outcome, 1, Integer::sum);
    if (seed % 1000 == 999) {
      System.out.println("Up to seed " + seed + ": " + new TreeMap<>(counts));
    }
  }

  private void createTables(Choices choices) throws IOException, SQLException {
    Map<String, String> settings = createSettings("UTC", true, false, false);
    try (DuckDbOracle duckDb = new DuckDbOracle(cluster)) {
      RandomTables.createAll(cluster, duckDb, choices);
    }
    for (RandomTables.Table table : RandomTables.TABLES) {
      spark.createView(
          table.name(),
          settings,
          "SELECT * FROM parquet.`" + cluster.getFilesDirectory().resolve(table.name()) + "`");
    }
    Path directory = cluster.getFilesDirectory().resolve("samples");
    spark.createView("samples", settings, grammar.generateSamples(choices));
    assertThat(
            spark
                .runQuery(
                    settings,
                    "INSERT OVERWRITE DIRECTORY '"
                        + directory
                        + "' USING parquet SELECT * FROM samples")
                .error())
        .isNull();
    cluster.attachTable("samples", directory);
  }

  private static Map<String, String> createSettings(
      String zone, boolean isAnsi, boolean prefersNtz, boolean usesLegacyPatterns) {
    return new TreeMap<>(
        Map.of(
            "spark.sql.session.timeZone",
            zone,
            "spark.sql.ansi.enabled",
            Boolean.toString(isAnsi),
            "spark.sql.timestampType",
            prefersNtz ? "TIMESTAMP_NTZ" : "TIMESTAMP_LTZ",
            "spark.sql.legacy.timeParserPolicy",
            usesLegacyPatterns ? "LEGACY" : "CORRECTED"));
  }

  private Outcome checkSeed(long seed) {
    Choices choices = new Choices(~seed);
    Map<String, String> settings =
        createSettings(
            choices.pickOne(ZONES),
            choices.nextBoolean(50),
            choices.nextBoolean(10),
            choices.nextBoolean(15));
    if (choices.nextBoolean(RELATIONAL_PERCENT)) {
      Query query = new QueryGenerator(seed).generateQuery();
      String sql = query.sql().replace("QUANTILE_DISC(", "PERCENTILE_APPROX(");
      Answer expected = spark.runQuery(settings, sql);
      Answer actual = runQuery(settings, sql);
      Optional<String> difference =
          expected.error() == null && actual.error() == null
              ? ResultComparator.findDifference(query, expected.rows(), actual.rows())
              : Optional.of("expected " + expected.error() + " and got " + actual.error());
      return difference.isEmpty()
          ? Outcome.SAME_ROWS
          : explainFailure(expected, actual)
              .orElseGet(() -> reportDifference(seed, settings, sql, difference.get()));
    }
    boolean aggregates = choices.nextBoolean(5);
    Term term = aggregates ? grammar.generateAggregate(choices) : grammar.generateScalar(choices);
    // One failing row fails a query, so most queries read few rows.
    int firstId = choices.nextInt(0, SparkGrammar.ROW_COUNT - 20);
    String source =
        " FROM samples WHERE id BETWEEN "
            + firstId
            + " AND "
            + (firstId + choices.pickOne(List.of(1, 4, 19)));
    Answer expected = spark.runQuery(settings, selectTerm(term, aggregates, source));
    Answer actual = runQuery(settings, selectTerm(term, aggregates, source));
    if (haveSameRows(expected, actual)) {
      return Outcome.SAME_ROWS;
    }
    return explainFailure(expected, actual)
        .orElseGet(() -> explainByOperands(seed, settings, term, source, expected, actual));
  }

  /** Reports the innermost expression that differs. */
  private Outcome explainByOperands(
      long seed,
      Map<String, String> settings,
      Term term,
      String source,
      Answer expected,
      Answer actual) {
    for (Term operand : term.operands()) {
      Answer expectedOperand = spark.runQuery(settings, selectTerm(operand, false, source));
      Answer actualOperand = runQuery(settings, selectTerm(operand, false, source));
      if (haveSameRows(expectedOperand, actualOperand)) {
        continue;
      }
      Outcome outcome =
          explainFailure(expectedOperand, actualOperand)
              .orElseGet(
                  () ->
                      explainByOperands(
                          seed, settings, operand, source, expectedOperand, actualOperand));
      if (outcome != Outcome.BOTH_FAIL) {
        return outcome;
      }
      if (expected.error() != null || actual.error() != null) {
        return Outcome.EVALUATION_ORDER;
      }
    }
    if (failsOnlyBesideNull(settings, term, source, expected, actual)) {
      return Outcome.EVALUATION_ORDER;
    }
    String difference = describeDifference(term, source, expected, actual);
    return EXPLANATIONS.entrySet().stream()
        .filter(
            explanation ->
                (term.sql() + " => " + difference).matches("(?s)" + explanation.getKey()))
        .map(Map.Entry::getValue)
        .findAny()
        .orElseGet(() -> reportDifference(seed, settings, term.sql(), difference));
  }

  /** Spark skips the implicit cast of a later operand in the rows whose first operand is NULL. */
  private boolean failsOnlyBesideNull(
      Map<String, String> settings, Term term, String source, Answer expected, Answer actual) {
    if (expected.error() != null
        || actual.error() == null
        || !actual.error().startsWith("Invalid input for a cast")
        || term.operands().size() < 2) {
      return false;
    }
    String query =
        selectTerm(
            term, false, source + " AND (" + term.operands().getFirst().sql() + ") IS NOT NULL");
    return haveSameRows(spark.runQuery(settings, query), runQuery(settings, query));
  }

  private String describeDifference(Term term, String source, Answer expected, Answer actual) {
    if (expected.error() != null || actual.error() != null) {
      return "expected " + summarize(expected) + " and got " + summarize(actual);
    }
    List<List<String>> actualRows = normalizeRows(actual);
    List<String> expectedRow =
        normalizeRows(expected).stream()
            .filter(row -> !actualRows.contains(row))
            .findFirst()
            .orElseThrow();
    String names =
        Pattern.compile("\\b[a-z]+\\d+\\b(?!\\()")
            .matcher(term.sql())
            .results()
            .map(name -> ", " + name.group())
            .collect(joining());
    return "expected %s and got %s for %s"
        .formatted(
            expectedRow,
            actualRows.stream()
                .filter(row -> row.getFirst().equals(expectedRow.getFirst()))
                .toList(),
            summarize(
                runQuery(
                    Map.of(),
                    "SELECT id" + names + source + " AND id = " + expectedRow.getFirst())));
  }

  private static Object summarize(Answer answer) {
    return answer.error() != null
        ? answer.error().lines().findFirst().orElse("")
        : answer.rows().stream().limit(5).toList();
  }

  private static String selectTerm(Term term, boolean aggregates, String source) {
    return "SELECT %s AS id, typeof(%2$s), CAST(%2$s AS STRING)"
            .formatted(aggregates ? "min(id)" : "id", term.sql())
        + source;
  }

  private static boolean haveSameRows(Answer expected, Answer actual) {
    return expected.error() == null
        && actual.error() == null
        && normalizeRows(expected).equals(normalizeRows(actual));
  }

  private static List<List<String>> normalizeRows(Answer answer) {
    return answer.rows().stream()
        .map(row -> row.stream().map(text -> text == null ? "NULL" : text).toList())
        .sorted(Comparator.comparing(List::getFirst))
        .toList();
  }

  private static Optional<Outcome> explainFailure(Answer expected, Answer actual) {
    if (expected.error() == null) {
      return Optional.empty();
    }
    if (expected.isRefusal()) {
      return Optional.of(Outcome.INVALID_IN_SPARK);
    }
    if (actual.error() != null) {
      return Optional.of(Outcome.BOTH_FAIL);
    }
    return expected.error().matches("(?s).*(INTERNAL_ERROR|None.get|key not found).*")
        ? Optional.of(Outcome.SPARK_BUG)
        : Optional.empty();
  }

  private static Outcome reportDifference(
      long seed, Map<String, String> settings, String sql, String difference) {
    System.out.printf(
        "Seed %d %s: %s => %s%n", seed, settings.values(), sql, difference.replace("\n", "\\n"));
    return Outcome.DIFFERENT;
  }

  private Answer runQuery(Map<String, String> settings, String sql) {
    String prefix =
        settings.entrySet().stream().map(setting -> "SET " + setting + ";\n").collect(joining());
    try {
      return new Answer(cluster.queryRows(prefix + sql), null, false);
    } catch (ApiException failure) {
      if (failure.getKind() != ApiException.Kind.INVALID_REQUEST) {
        internalErrors.add(prefix + sql + " => " + failure.getMessage());
      }
      return new Answer(null, failure.getMessage(), false);
    }
  }
}
