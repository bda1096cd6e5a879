package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.willow.api.ApiException;
import io.willow.api.RunRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which statements a retry runs, when files share names and statements. */
class RunRetryTest {
  /** Orders the cache job that follows it before another file's writer. */
  private static final String LOAD = "INSERT INTO t VALUES (10, 1);";

  private static final String CACHE = "CACHE TABLE c AS SELECT amount FROM t;";
  private static final String READER = "INSERT INTO report SELECT sum(amount) FROM c;";
  private static final String FAILING_READER = READER.replace("amount", "misspelled");
  private static final String OVERWRITE = "INSERT OVERWRITE t PARTITION (day = 1) VALUES (7);";

  private final TestCluster cluster = TestCluster.getShared();
  private final String runId = UUID.randomUUID().toString();
  private final String database = "retry_" + runId.replace("-", "");

  @Test
  void equalStatementOfAnotherFileDoesNotCountAsCommitted() {
    execute("CREATE TABLE live AS SELECT 1 AS v");
    for (int attempt = 0; attempt < 2; attempt++) {
      runAttempt(
          "INSERT INTO absent TABLE live; SELECT 1; TRUNCATE TABLE live", "SELECT 2; SELECT 1");
    }
    assertThat(execute("TABLE live")).hasSize(1);
  }

  @Test
  void checkAddedBeforeACommittedStatementGuardsTheRestOfItsFile() {
    runAttempt("CREATE TABLE t AS SELECT 1 AS v; TRUNCATE TABLE absent");
    runAttempt("SELECT assert_true(false); CREATE TABLE t AS SELECT 1 AS v; TRUNCATE TABLE t");
    assertThat(execute("TABLE t")).hasSize(1);
  }

  @Test
  void statementsAreComparedByTheirTokens() {
    runAttempt("CREATE OR REPLACE TABLE t AS SELECT ' ' AS v; -- loads", "TABLE absent");
    assertThatThrownBy(
            () -> runAttempt("CREATE OR REPLACE TABLE t AS SELECT '\t' AS v; -- loads", "SELECT 1"))
        .hasMessageContaining("changed or missing");
    runAttempt(
        "CREATE OR REPLACE TABLE t AS\nSELECT ' ' AS v; INSERT INTO t SELECT 'b'", "SELECT 1");
    assertThat(execute("TABLE t")).hasSize(2);
  }

  @Test
  void ambiguousOccurrenceIsRefused() {
    execute("CREATE TABLE stage (v INT)");
    String script = "TRUNCATE TABLE stage; INSERT INTO stage SELECT 1; TABLE absent";
    runAttempt(script);
    assertThatThrownBy(
            () -> runAttempt("TRUNCATE TABLE stage; INSERT INTO stage SELECT 2;" + script))
        .hasMessageContaining("ambiguous");
  }

  @Test
  void fileRunsOnceUnderAnyOfItsPaths(@TempDir Path directory) throws IOException {
    execute("CREATE TABLE t (v INT)");
    Path file =
        Files.writeString(directory.resolve("load.sql"), "INSERT INTO " + database + ".t SELECT 1");
    cluster.runCommand("run", directory.resolve("./load.sql"), directory, "--id", runId);
    Files.move(file, Files.createDirectory(directory.resolve("moved")).resolve("other.sql"));
    cluster.runCommand("run", directory, "--id", runId, "--retry-failed");
    assertThat(execute("TABLE t")).hasSize(1);
  }

  @Test
  void linkToAnotherFileOfTheRunIsAScriptOfItsOwn(@TempDir Path directory) throws IOException {
    execute("CREATE TABLE t (v INT)");
    Path file =
        Files.writeString(directory.resolve("1.sql"), "INSERT INTO " + database + ".t SELECT 1");
    Files.createSymbolicLink(directory.resolve("2.sql"), file);
    cluster.runCommand("run", directory);
    assertThat(execute("TABLE t")).hasSize(2);
  }

  @Test
  void correctedWriterBeforeACommittedOneIsRefused() {
    execute("CREATE TABLE totals (v INT)");
    runAttempt("INSERT OVERWRITE totlas SELECT 1", "INSERT INTO totals SELECT 2");
    assertThatThrownBy(
            () -> runAttempt("INSERT OVERWRITE totals SELECT 1", "INSERT INTO totals SELECT 2"))
        .hasMessageContaining("another writer");
  }

  @Test
  void addedDropDatabaseBeforeACommittedWriterIsRefused() {
    String writer = "CREATE TABLE totals AS SELECT 1 AS v";
    runAttempt(writer, "TABLE missing");
    assertThatThrownBy(
            () -> runAttempt("DROP DATABASE " + database + " CASCADE; " + writer, "SELECT 1"))
        .hasMessageContaining("another writer");
    assertThat(execute("TABLE totals")).hasSize(1);
  }

  @Test
  void addedWriterBeforeACommittedDropDatabaseIsRefused() {
    String drop = "DROP DATABASE " + database + " CASCADE";
    runAttempt(drop, "SELECT missing");
    assertThatThrownBy(() -> runAttempt("CREATE TABLE totals (v INT); " + drop, "SELECT 1"))
        .hasMessageContaining("another writer");
  }

  @ParameterizedTest
  @CsvSource({
    "parquet.`@/day=1`, parquet.`@/day=1/*.parquet`",
    "parquet.`@/day=1`, t",
    "t, parquet.`@/day=1`"
  })
  void cacheOfOverwrittenFilesUnderAnotherNameIsRefused(String firstSource, String secondSource) {
    String location = createSourceAndReport();
    String script = LOAD + "CACHE TABLE c AS SELECT amount FROM %s;";
    runAttempt(script.formatted(firstSource.replace("@", location)) + FAILING_READER, OVERWRITE);
    assertThatThrownBy(
            () ->
                runAttempt(
                    script.formatted(secondSource.replace("@", location)) + READER, OVERWRITE))
        .hasMessageContaining("cached view");
  }

  @Test
  void cacheOfOverwrittenRowsInARenamedFileIsRefused() {
    createSourceAndReport();
    runAttempt(LOAD + CACHE + FAILING_READER, OVERWRITE);
    List<RunRequest.JobSource> sources =
        List.of(createSource("corrected", CACHE + READER), createSource("file1", OVERWRITE));
    assertThatThrownBy(() -> runAttempt(sources)).hasMessageContaining("cached view");
  }

  @Test
  @ExpectedToFail(
      value = "A file that had cache jobs is compared only with its own stored jobs",
      withExceptions = AssertionError.class)
  void cacheOfOverwrittenRowsThatMovesIntoACachingFileIsKeptOrRefused() {
    String otherCache = "CACHE TABLE other AS SELECT 1 AS v; TABLE other;";
    try {
      createSourceAndReport();
      runAttempt(LOAD + CACHE + FAILING_READER, otherCache, OVERWRITE);

      Throwable refusal =
          catchThrowableOfType(
              ApiException.class, () -> runAttempt(LOAD, otherCache + CACHE + READER, OVERWRITE));

      assertThat(execute("TABLE report"))
          .as("report after a retry with refusal=%s", refusal)
          .isEqualTo(refusal == null ? List.of(List.of("10")) : List.of());
    } finally {
      cluster.queryRows("DROP DATABASE IF EXISTS " + database + " CASCADE");
    }
  }

  @Test
  void cacheOfOverwrittenRowsForAPostponedReaderIsRefused() {
    createSourceAndReport();
    execute("CREATE TABLE audit (v INT)");
    String start = LOAD + CACHE + "INSERT INTO t VALUES (0, 1);";
    String audit = "INSERT INTO audit VALUES (1);";
    runAttempt(start + FAILING_READER + audit, OVERWRITE, "TABLE absent");
    runAttempt(start + audit, OVERWRITE, "TABLE absent");
    assertThatThrownBy(() -> runAttempt(start + audit + READER, OVERWRITE, "SELECT 1"))
        .hasMessageContaining("cached view");
  }

  @Test
  @ExpectedToFail(
      value = "Every job with the source as its target counts as a write of its rows",
      withExceptions = AssertionError.class)
  void retrySeesARepairAfterAMetadataStatement() {
    createSourceAndReport();
    String creation = "CREATE TABLE IF NOT EXISTS t (amount BIGINT, day INT)";
    runAttempt(LOAD + CACHE + FAILING_READER, creation);
    execute(OVERWRITE);
    runAttempt(LOAD + CACHE + READER, creation);
    assertThat(execute("TABLE report")).containsExactly(List.of("7"));
  }

  @Test
  @ExpectedToFail(
      value = "The job that finds the cached rows current has no committed reader",
      withExceptions = ApiException.class)
  void retryKeepsAFilteredCacheThatACommittedJobHasRead() {
    createSourceAndReport();
    execute("CREATE TABLE archive (amount BIGINT)");
    String start =
        LOAD + "CACHE TABLE c AS SELECT amount FROM t WHERE day = 1; INSERT INTO archive TABLE c;";
    String writer =
        "SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT OVERWRITE t VALUES (7, 1)";
    runAttempt(start + FAILING_READER, writer);
    runAttempt(start + READER, writer);
    assertThat(execute("TABLE report")).containsExactly(List.of("10"));
  }

  /** Returns the location of the source table. */
  private String createSourceAndReport() {
    String location = cluster.getFilesDirectory().resolve(database).toString();
    execute(
        "CREATE TABLE t (amount BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION '%s'"
            .formatted(location));
    execute("CREATE TABLE report (total BIGINT)");
    return location;
  }

  /** A statement of the serial model, which keeps its identity while its file is edited. */
  private static final class ModelStatement {
    final int value;
    boolean isFailing;
    boolean isCommitted;

    ModelStatement(Random random) {
      value = random.nextInt(8);
      isFailing = random.nextInt(4) == 0;
    }

    String formatSql() {
      return isFailing
          ? "SELECT assert_true(false)"
          : "INSERT INTO t PARTITION (p = " + value + ") SELECT 1";
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void randomRetriesMatchASerialModelOrAreRefused(int seed) {
    Random random = new Random(seed);
    execute("CREATE TABLE t (v INT, p INT) PARTITIONED BY (p)");
    List<List<ModelStatement>> files = new ArrayList<>();
    List<List<String>> expectedRows = new ArrayList<>();
    for (int attempt = 0; attempt < 4; attempt++) {
      for (int count = attempt == 0 ? 3 : random.nextInt(4) / 3; count > 0; count--) {
        files.add(
            new ArrayList<>(Stream.generate(() -> new ModelStatement(random)).limit(4).toList()));
      }
      for (List<ModelStatement> file : files) {
        if (random.nextInt(4) == 0) {
          file.add(random.nextInt(file.size() + 1), new ModelStatement(random));
        }
        file.forEach(statement -> statement.isFailing &= random.nextInt(3) > 0);
      }
      List<RunRequest.JobSource> sources =
          IntStream.range(0, files.size())
              .mapToObj(
                  index ->
                      createSource(
                          "main" + index % 2,
                          files.get(index).stream()
                              .map(ModelStatement::formatSql)
                              .collect(Collectors.joining(";"))))
              .toList();
      try {
        runAttempt(sources);
      } catch (ApiException refusal) {
        assertThat(attempt).isPositive();
        assertThat(refusal).hasMessageContaining("The run has committed");
        break;
      }
      // A failure skips the rest of its file, and the later writers of what that would have
      // written.
      Set<Integer> skippedValues = new HashSet<>();
      for (List<ModelStatement> file : files) {
        boolean hasFailed = false;
        for (ModelStatement statement : file) {
          hasFailed |= statement.isFailing;
          if (statement.isFailing || statement.isCommitted) {
            continue;
          }
          hasFailed |= skippedValues.contains(statement.value);
          if (hasFailed) {
            skippedValues.add(statement.value);
          } else {
            statement.isCommitted = true;
            expectedRows.add(List.of("1", Integer.toString(statement.value)));
          }
        }
      }
      assertThat(execute("TABLE t"))
          .as("after %s", sources)
          .containsExactlyInAnyOrderElementsOf(expectedRows);
    }
    assertThat(execute("TABLE t")).containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  private List<List<String>> execute(String sql) {
    return cluster.queryRows("USE " + database + ";" + sql);
  }

  private RunRequest.JobSource createSource(String name, String sql) {
    return new RunRequest.JobSource(name, "USE " + database + ";" + sql);
  }

  private void runAttempt(String... scripts) {
    runAttempt(
        IntStream.range(0, scripts.length)
            .mapToObj(index -> createSource("file" + index, scripts[index]))
            .toList());
  }

  private void runAttempt(List<RunRequest.JobSource> sources) {
    cluster
        .getClient()
        .submitRun(new RunRequest(runId, sources, 0, 0, Map.of(), "default", 0, 0, true));
    cluster.awaitRun(runId);
  }
}
