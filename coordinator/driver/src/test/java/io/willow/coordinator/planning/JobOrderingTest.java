package io.willow.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.RunRequest;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.WorkCounters;
import io.willow.sql.script.CacheScope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class JobOrderingTest {
  @Test
  void readerListedFirstRunsAfterWritersButBeforeFinalDrop() {
    List<String> statements =
        List.of(
            "CREATE TABLE r AS SELECT * FROM T",
            "CREATE TABLE t AS SELECT 1",
            "INSERT INTO t SELECT 2",
            "DROP TABLE t");
    assertThat(orderJobs(statements, index -> "file" + index))
        .extracting(job -> statements.indexOf(job.describeStatement()))
        .containsExactly(1, 2, 0, 3);
  }

  @Test
  void statementsOfOneFileKeepTheirOrder() {
    List<String> statements =
        List.of("CREATE TABLE backup AS SELECT * FROM t", "CREATE OR REPLACE TABLE t AS SELECT 1");
    assertThat(orderJobs(List.of(String.join(";", statements)), _ -> "script"))
        .extracting(JobSpec::name)
        .containsExactly("backup", "t");
  }

  @Test
  void onlyMembersOfCycleAreInvalid() {
    List<JobSpec> jobs =
        orderJobs(
            List.of(
                "CREATE TABLE c AS SELECT * FROM a",
                "CREATE TABLE a AS SELECT * FROM b",
                "CREATE TABLE b AS SELECT * FROM a"),
            index -> "file" + index);

    assertThat(jobs).extracting(JobSpec::name).containsSubsequence("a", "c");
    assertThat(jobs)
        .filteredOn(job -> !job.name().equals("c"))
        .hasSize(2)
        .allSatisfy(
            job ->
                assertThat(((JobSpec.Invalid) job.statement()).error())
                    .isEqualTo("Dependency cycle: a needs b needs a"));
    assertThat(jobs)
        .filteredOn(job -> job.statement() instanceof JobSpec.Sql)
        .extracting(JobSpec::name)
        .containsExactly("c");
  }

  @Test
  void statementWithSyntaxErrorStillPrecedesItsReaders() {
    List<JobSpec> jobs =
        orderJobs(
            List.of(
                "CREATE TABLE r AS SELECT * FROM t",
                "-- the table of totals\nCREATE TABLE T AS SELEC 1"),
            index -> "file" + index);
    assertThat(jobs).extracting(JobSpec::target).containsExactly("t", "r");
    assertThat(jobs.getFirst().downstreamBytes()).isGreaterThan(jobs.getLast().downstreamBytes());
  }

  @Test
  void readerOfStoredViewFollowsTheWriterOfItsTable() {
    List<String> statements =
        List.of("CREATE TABLE r AS SELECT * FROM stored_view", "INSERT OVERWRITE t SELECT 1");

    assertThat(orderJobs(statements, index -> "file" + index))
        .extracting(JobSpec::name)
        .containsExactly("t", "r");
  }

  @Test
  void readerOfNewViewKeepsItsPositionAfterDelayedWriter() {
    List<String> statements =
        List.of(
            "CREATE TABLE t AS SELECT 1",
            "CREATE VIEW v AS SELECT * FROM t",
            "INSERT INTO t SELECT * FROM s",
            "CREATE TABLE r AS SELECT * FROM v",
            "CREATE TABLE s AS SELECT 2");

    assertThat(orderJobs(statements, index -> "file" + index))
        .extracting(JobSpec::name)
        .containsExactly("t", "v", "s", "t", "r");
  }

  @Test
  void invalidOverwriteKeepsItsQualifiedTarget() {
    List<String> statements =
        List.of("/* loads into totals */ INSERT OVERWRITE logs.`Daily Totals` SELEC 1");

    assertThat(orderJobs(statements, _ -> "file"))
        .extracting(JobSpec::target)
        .containsExactly("logs.daily totals");
  }

  @Test
  void readersOfLocationFollowItsWriter() {
    List<String> statements =
        List.of(
            "CREATE TABLE by_path AS SELECT * FROM parquet.`/d/t`",
            "CREATE TABLE by_parent AS SELECT * FROM attached",
            "CREATE TABLE by_sibling AS SELECT * FROM parquet.`/d/t2`",
            "CREATE TABLE t LOCATION '/d/t' AS SELECT 1",
            "INSERT INTO t SELECT 2");

    assertThat(orderJobs(statements, index -> "file" + index))
        .extracting(JobSpec::name)
        .containsExactly("by_sibling", "t", "t", "by_path", "by_parent");
  }

  @Test
  void cycleThroughALocationFails() {
    List<String> statements =
        List.of(
            "CREATE TABLE report AS SELECT * FROM parquet.`/d/p=1`",
            "CREATE TABLE staged AS SELECT * FROM attached",
            "CREATE TABLE t LOCATION '/d/p=1' AS SELECT * FROM staged");

    assertThat(orderJobs(statements, index -> "file" + index))
        .filteredOn(job -> job.statement() instanceof JobSpec.Invalid)
        .extracting(JobSpec::name)
        .containsExactlyInAnyOrder("staged", "t");
  }

  @Test
  void filesWithEqualNamesAreDistinct() {
    assertThat(
            orderJobs(
                List.of("CREATE TABLE r AS TABLE t", "INSERT OVERWRITE t SELECT 1"), _ -> "orders"))
        .extracting(JobSpec::name)
        .containsExactly("t", "r");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          sales.daily | USE sales; INSERT OVERWRITE daily SELEC 1
          sales.daily | SET db=sales; INSERT OVERWRITE ${db}.daily SELECT :missing
          sales.daily | INSERT OVERWRITE ${missing}.daily SELECT 1
          sales.daily | USE ${missing}; INSERT OVERWRITE daily SELECT 1
          daily       | INSERT OVERWRITE default.daily SELECT 1,, 2
          daily       | DROP TABLE scratch; /* /data/*/part */ INSERT OVERWRITE daily SELECT 1
          daily       | INSERT INTO scratch SELECT 'a; INSERT OVERWRITE daily SELECT 1
          """)
  void readerFollowsInvalidWriter(String table, String writer) {
    assertThat(orderFiles("CREATE TABLE r AS TABLE " + table, writer))
        .extracting(JobSpec::target)
        .containsSubsequence(table, "r");
  }

  @Test
  void readerLocksTheTablesOfARenamedView() {
    assertThat(
            orderFiles("ALTER VIEW stored_view RENAME TO v", "CREATE TABLE r AS TABLE v")
                .getLast()
                .inputs())
        .contains("t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE r AS TABLE stored_view; CREATE OR REPLACE VIEW stored_view AS TABLE r",
        "CREATE VIEW IF NOT EXISTS stored_view AS SELECT 1; CREATE TABLE r AS TABLE stored_view",
        "ALTER VIEW stored_view RENAME TO v; CREATE TABLE r AS TABLE v"
      })
  void readerOfChangedViewFollowsTheWriterOfItsTable(String script) {
    assertThat(orderFiles(script, "INSERT OVERWRITE t SELECT 1"))
        .extracting(JobSpec::name)
        .containsSubsequence("t", "r");
  }

  @Test
  void statementLocksNoTableOfItsPredecessor() {
    assertThat(
            orderFiles("INSERT INTO audit SELECT 1; CREATE TABLE r AS TABLE t").getLast().inputs())
        .containsExactly("t");
  }

  @Test
  void readerOfAnotherPartitionFormsNoCycle() {
    assertThat(
            orderFiles(
                "INSERT OVERWRITE a PARTITION (p = 2) SELECT v FROM b WHERE p = 1",
                "INSERT OVERWRITE b PARTITION (p = 2) SELECT v FROM a WHERE p = 2"))
        .allMatch(job -> job.statement() instanceof JobSpec.Sql)
        .extracting(JobSpec::name)
        .containsExactly("a", "b");
  }

  @Test
  void dropOfADatabaseInOneFileFormsNoCycle() {
    assertThat(listErrorsOfScratchUser("CREATE TABLE loaded AS SELECT 1")).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The drops of one database keep the order of their files",
      withExceptions = AssertionError.class)
  void dropOfADatabaseInTwoFilesFormsNoCycle() {
    assertThat(
            listErrorsOfScratchUser(
                "DROP DATABASE IF EXISTS scratch; CREATE TABLE loaded AS SELECT 1"))
        .isEmpty();
  }

  private static List<String> listErrorsOfScratchUser(String loadScript) {
    return listErrors(
        """
        CREATE TABLE scratch.a AS TABLE loaded; CREATE TABLE report AS TABLE scratch.a;
        DROP TABLE scratch.a; DROP DATABASE IF EXISTS scratch
        """,
        loadScript);
  }

  @Test
  void pathFilterWithALiteralFormsNoCycle() {
    assertThat(listErrorsOfPathReader("1")).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A filter with a subquery counts as a read of every partition",
      withExceptions = AssertionError.class)
  void pathFilterWithASubqueryFormsNoCycle() {
    assertThat(listErrorsOfPathReader("(SELECT 1)")).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A row change reads every partition of its source",
      withExceptions = AssertionError.class)
  void mergeLocksOnlyThePartitionThatItsSourceSelects() {
    String source = "(SELECT v FROM input WHERE p = 0)";
    JobSpec insert = orderFiles("INSERT INTO target SELECT * FROM " + source).getFirst();
    JobSpec merge =
        orderFiles(
                "MERGE INTO target t USING " + source + " s ON t.v = s.v WHEN MATCHED THEN DELETE")
            .getFirst();

    assertThat(merge.locks().readScopes()).containsAllEntriesOf(insert.locks().readScopes());
  }

  private static List<String> listErrorsOfPathReader(String partitionValue) {
    return listErrors(
        "CREATE TABLE r AS SELECT v FROM parquet.`/d` WHERE p = " + partitionValue,
        "INSERT OVERWRITE attached PARTITION (p = 2) TABLE r");
  }

  private static List<String> listErrors(String... scripts) {
    return orderFiles(scripts).stream()
        .map(JobSpec::statement)
        .filter(JobSpec.Invalid.class::isInstance)
        .map(statement -> ((JobSpec.Invalid) statement).error())
        .toList();
  }

  @Test
  void writersAroundAFailedCycleKeepTheirOrder() {
    String first = "INSERT OVERWRITE target PARTITION (p = 1) SELECT v FROM input";
    String second = "INSERT OVERWRITE target PARTITION (p = 1) VALUES (2)";
    assertThat(
            orderFiles(
                "INSERT INTO report SELECT v FROM b",
                first,
                "INSERT INTO a SELECT v FROM b; INSERT INTO target PARTITION (p = 2) SELECT v FROM a",
                "INSERT INTO b SELECT v FROM target WHERE p = 2",
                second,
                "INSERT INTO input SELECT v FROM c",
                "INSERT INTO c SELECT v FROM input"))
        .extracting(JobSpec::describeStatement)
        .containsSubsequence(first, second);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO attached SELECT 1 | CREATE TABLE r AS TABLE attached | INSERT OVERWRITE DIRECTORY '/d' USING parquet SELECT 2",
        "INSERT OVERWRITE DIRECTORY '/d' USING parquet SELECT 2 | CREATE TABLE r AS TABLE attached | INSERT INTO attached SELECT 1",
        "SELECT 1; CREATE TABLE r AS TABLE attached; INSERT OVERWRITE attached SELECT 1 | INSERT OVERWRITE DIRECTORY '/d' USING parquet SELECT 2",
        "INSERT OVERWRITE DIRECTORY '/d' USING parquet SELECT 2 | CREATE TABLE r AS TABLE attached | INSERT INTO attached TABLE r"
      })
  void readerKeepsItsPositionAmongWritersWithDifferentNames(String files) {
    List<JobSpec> jobs = orderFiles(files.split("\\|"));
    assertThat(jobs).allMatch(job -> job.statement() instanceof JobSpec.Sql);
    assertThat(jobs.get(1).name()).isEqualTo("r");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE r AS TABLE attached | INSERT INTO attached SELECT 1 | INSERT OVERWRITE DIRECTORY '/d' USING parquet SELECT 2",
        "DROP TABLE attached; CREATE TABLE attached (v INT) USING parquet LOCATION '/d'; CREATE TABLE r AS TABLE attached | INSERT OVERWRITE DIRECTORY '/d' USING parquet SELECT 2",
        "INSERT OVERWRITE DIRECTORY '/e/p=1' USING parquet SELECT 1 | CREATE TABLE r AS TABLE e | INSERT OVERWRITE DIRECTORY '/e/p=2' USING parquet SELECT 2; CREATE TABLE e USING parquet LOCATION '/e'"
      })
  void readerBeforeAllWritersOfItsFilesOrBeforeItsTableFollowsThem(String files) {
    List<JobSpec> jobs = orderFiles(files.split("\\|"));
    assertThat(jobs).allMatch(job -> job.statement() instanceof JobSpec.Sql);
    assertThat(jobs.getLast().name()).isEqualTo("r");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE r USING parquet LOCATION '/r' AS TABLE parquet.`/*/day=*`",
        "CREATE TABLE r USING parquet LOCATION '/d/_audit' AS TABLE attached",
        "CREATE TABLE r AS TABLE attached; INSERT OVERWRITE DIRECTORY '/d/_done' USING parquet SELECT 1",
        "INSERT OVERWRITE DIRECTORY '/d/day=9' USING parquet SELECT 1 | CREATE TABLE r AS TABLE parquet.`/d/day=[12]`",
        "INSERT OVERWRITE DIRECTORY '/d/day=9' USING parquet SELECT 1 | CREATE TABLE r AS SELECT * FROM attached WHERE day = 2",
        "INSERT OVERWRITE DIRECTORY '/d/archive' USING parquet SELECT 1 | CREATE TABLE r AS TABLE attached",
        "CREATE TABLE r AS TABLE attached; INSERT OVERWRITE DIRECTORY '/d/archive' USING parquet SELECT 1",
        "INSERT OVERWRITE DIRECTORY '/c' USING parquet SELECT 1 | CREATE TABLE r AS TABLE parquet.`/{d,e}`",
        "INSERT OVERWRITE DIRECTORY '/d/_audit' USING parquet SELECT 1 | CREATE TABLE r AS TABLE attached"
      })
  void writerOfOtherFilesDoesNotKeepAReaderBeforeItsWriter(String files) {
    assertThat(orderFiles((files + " | INSERT INTO attached SELECT 1").split("\\|")))
        .allMatch(job -> job.statement() instanceof JobSpec.Sql)
        .extracting(JobSpec::name)
        .containsSubsequence("attached", "r");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE r AS SELECT * FROM csv.`/linked` WHERE m = '2026-01' | INSERT INTO attached TABLE r",
        "CREATE TABLE r AS TABLE attached | CREATE TABLE l USING csv LOCATION '/linked'; INSERT INTO l TABLE r",
        "CREATE TABLE r AS TABLE csv.`/d/incoming` | INSERT INTO attached PARTITION (p = 1) TABLE r",
        "CREATE TABLE r AS TABLE attached | INSERT OVERWRITE DIRECTORY '/d/report' USING csv TABLE r",
        "INSERT OVERWRITE attached PARTITION (p = 2) TABLE parquet.`/d/p=1` | INSERT OVERWRITE attached PARTITION (p = 1) SELECT 1",
        "INSERT OVERWRITE DIRECTORY '/out' USING csv TABLE csv.`/d/m=2026-01` | INSERT OVERWRITE DIRECTORY '/out/detail' USING csv SELECT 1; INSERT INTO attached PARTITION (m = '2026-02') SELECT 2",
        "INSERT OVERWRITE DIRECTORY '/out/detail' USING csv SELECT 1 | CREATE TABLE r AS TABLE csv.`/out/detail` | INSERT OVERWRITE DIRECTORY '/out' USING csv SELECT 2"
      })
  void runOnNestedLocationsKeepsItsValidOrder(String files) {
    List<JobSpec> jobs = orderFiles(files.split("\\|"));
    assertThat(jobs).allMatch(job -> job.statement() instanceof JobSpec.Sql);
    assertThat(jobs)
        .extracting(job -> files.indexOf(job.describeStatement().strip()))
        .doesNotContain(-1)
        .isSorted();
  }

  @ParameterizedTest
  @CsvSource({"attached, /d/p=1/rejects", "declared, /declared/p=1/HIVE_UNION_SUBDIR_1"})
  void overwriteThatWouldDeleteALaterJobsOutputFailsAsACycle(String table, String directory) {
    assertThat(
            orderFiles(
                "INSERT OVERWRITE " + table + " PARTITION (p = 1) TABLE clean",
                "INSERT OVERWRITE DIRECTORY '"
                    + directory
                    + "' USING csv SELECT 1; CREATE TABLE clean AS SELECT 1"))
        .allMatch(job -> job.statement() instanceof JobSpec.Invalid);
  }

  @ParameterizedTest
  @CsvSource({"dates, true", "instants, false"})
  void strictDateBoundHoldsAcrossTimeZonesUnlessItsColumnHasInstants(
      String table, boolean isValid) {
    assertThat(
            orderFiles(
                "SET TIME ZONE 'Asia/Tokyo'; INSERT INTO r SELECT v FROM "
                    + table
                    + " WHERE day < '2026-01-09'",
                "INSERT INTO " + table + " PARTITION (day = '2026-01-09') TABLE r"))
        .allMatch(job -> (job.statement() instanceof JobSpec.Sql) == isValid);
  }

  private static TableDefinition defineTable(DataType dayType) {
    return new TableDefinition.Managed(Schema.of(new Field("day", dayType)), List.of("day"));
  }

  @ParameterizedTest
  @CsvSource({"attached, /d, csv.`/d/p=1/raw`", "declared, /declared, staged"})
  void overwriteFollowsTheWriterOfASubdirectoryThatItLoadsOrKeeps(
      String table, String location, String source) {
    String directory = location + "/p=1/raw";
    assertThat(
            orderFiles(
                "INSERT OVERWRITE " + table + " PARTITION (p = 1) TABLE " + source,
                "INSERT OVERWRITE DIRECTORY '"
                    + directory
                    + "' USING csv SELECT 1; CREATE TABLE staged AS SELECT 1"))
        .allMatch(job -> job.statement() instanceof JobSpec.Sql)
        .extracting(JobSpec::name)
        .containsSubsequence(directory, table);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MSCK REPAIR TABLE t | CREATE TABLE r AS TABLE t | INSERT INTO t SELECT 1",
        "MSCK REPAIR TABLE t; CREATE TABLE r AS TABLE stored_view | INSERT INTO t SELECT 1",
        "CREATE TABLE r AS TABLE t; MSCK REPAIR TABLE t | INSERT INTO t SELECT 1",
        "ALTER TABLE t ADD PARTITION (p = 1) | CREATE TABLE r AS TABLE t | INSERT INTO t SELECT 1",
        "CREATE TABLE a AS TABLE r; MSCK REPAIR TABLE t | MSCK REPAIR TABLE t; CREATE TABLE r AS TABLE t | INSERT INTO t SELECT 1"
      })
  void refreshKeepsNoReaderBeforeTheWriter(String files) {
    assertThat(orderFiles(files.split("\\|")))
        .allMatch(job -> job.statement() instanceof JobSpec.Sql)
        .extracting(job -> job.describeStatement().strip().substring(0, 14))
        .containsSubsequence("INSERT INTO t ", "CREATE TABLE r");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE TABLE t", "INSERT OVERWRITE t SELECT 1", "DELETE FROM t"})
  void readerAfterARefreshStaysBeforeTheRemovalOfItsRows(String removal) {
    assertThat(orderFiles("MSCK REPAIR TABLE t", "CREATE TABLE archive AS TABLE t", removal))
        .extracting(JobSpec::name)
        .containsExactly("t", "archive", "t");
  }

  @Test
  void orderOfGrantsYieldsToThatOfRefreshes() {
    assertThat(
            orderFiles(
                "CREATE TABLE report AS TABLE totals; GRANT SELECT ON DATABASE d TO r",
                "CREATE ROLE r; MSCK REPAIR TABLE t",
                "CREATE TABLE totals AS TABLE t"))
        .extracting(JobSpec::name)
        .containsSubsequence("t", "totals", "report");
  }

  @Test
  void readerFollowsTheRefreshesOfOtherFiles() {
    assertThat(
            orderFiles(
                "CREATE TABLE r AS TABLE t",
                "CREATE TABLE a AS TABLE b; ALTER TABLE t ADD PARTITION (p = 1)",
                "ALTER TABLE t ADD PARTITION (p = 2)",
                "CREATE TABLE b AS SELECT 1"))
        .extracting(JobSpec::name)
        .containsExactly("b", "a", "t", "t", "r");
  }

  @Test
  void revocationFollowsTheDelayedRenameOfAnEarlierFile() {
    assertThat(
            orderFiles(
                "CREATE TABLE a AS TABLE b; ALTER TABLE a RENAME TO t",
                "REVOKE SELECT ON t FROM bob",
                "CREATE TABLE b AS SELECT 1"))
        .extracting(JobSpec::name)
        .containsExactly("b", "a", "a", "$grants:t:table");
  }

  /** Each statement becomes a file for every partition. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WRITE | CREATE TABLE r# AS SELECT * FROM attached WHERE p = #",
        "WRITE | CREATE TABLE r# AS TABLE attached",
        "CREATE TABLE r# AS TABLE attached | WRITE",
        "WRITE | INSERT INTO attached SELECT #",
        "WRITE; ALTER TABLE attached ADD PARTITION (p = #)",
        "WRITE | ALTER TABLE attached ADD PARTITION (p = #)"
      })
  void writersOfPartitionDirectoriesAreOrderedWithLinearWork(String statements) {
    WorkCounters.assertLinearGrowth(50, count -> measureOrdering(statements, count));
  }

  @Test
  @ExpectedToFail(
      value = "Each glob is compared with the directory of every partition",
      withExceptions = AssertionError.class)
  void readersOfDifferentGlobsAreOrderedWithLinearWork() {
    WorkCounters.assertLinearGrowth(
        20, count -> measureOrdering("WRITE | CREATE TABLE r# AS TABLE parquet.`/d/*/q=#`", count));
  }

  @Test
  void backfillLocksOnlyTheLocationsOfEachJobsPartition() {
    String script =
        """
        ALTER TABLE declared ADD PARTITION (p = #) LOCATION '/landing/#';
        INSERT OVERWRITE declared PARTITION (p = #) SELECT 1;
        CREATE TABLE r# AS SELECT * FROM declared WHERE p = #
        """;
    List<JobSpec> jobs =
        orderFiles(
            script.replace("#", "1"), script.replace("#", "2"), "CREATE TABLE r AS TABLE declared");
    assertThat(jobs)
        .filteredOn(job -> job.describeStatement().contains("p = 2"))
        .hasSize(3)
        .allSatisfy(
            job ->
                assertThat(job.locks().locations())
                    .extracting(LocationLock::location)
                    .containsOnly("/declared", "/landing/2"));
    assertThat(jobs.getLast().locks().locations())
        .extracting(LocationLock::location)
        .containsOnly("/declared", "/landing/1", "/landing/2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE declared ADD PARTITION (p = 1) LOCATION '/declared'",
        "ALTER TABLE declared ADD PARTITION (p = 1) LOCATION '/moved'; ALTER TABLE declared SET LOCATION '/moved'"
      })
  void tableLocationStaysLockedIfAPartitionHasItToo(String definitions) {
    assertThat(
            orderFiles(definitions + "; INSERT INTO declared PARTITION (p = 2) SELECT 1")
                .getLast()
                .locks()
                .locations())
        .extracting(LocationLock::location)
        .contains(definitions.contains("/moved") ? "/moved" : "/declared");
  }

  private static long measureOrdering(String statements, int partitionCount) {
    String write = "INSERT OVERWRITE DIRECTORY '/d/p=#' USING parquet SELECT 1";
    String[] files =
        Stream.of(statements.replace("WRITE", write).split(" \\| "))
            .flatMap(
                sql -> IntStream.range(0, partitionCount).mapToObj(p -> sql.replace("#", "" + p)))
            .toArray(String[]::new);
    return WorkCounters.measureAllocatedBytes(
        () ->
            assertThat(orderFiles(files)).allMatch(job -> job.statement() instanceof JobSpec.Sql));
  }

  private static List<JobSpec> orderFiles(String... scripts) {
    return orderJobs(List.of(scripts), index -> "file" + index);
  }

  private static List<JobSpec> orderJobs(List<String> statements, IntFunction<String> sourceName) {
    List<RunRequest.JobSource> sources =
        IntStream.range(0, statements.size())
            .mapToObj(
                index -> new RunRequest.JobSource(sourceName.apply(index), statements.get(index)))
            .toList();
    return new JobOrdering(
            ParsedRun.parseRun(
                SplitRun.splitScripts(
                    new RunRequest("run", sources, 0, 0, Map.of()),
                    CacheScope.DEFAULT.kindFinder())),
            _ ->
                new NameDefinitions(
                    Map.of("stored_view", List.of("t"), "scratch.a", List.of()),
                    Map.of("attached", List.of("/d"), "declared", List.of("/declared")),
                    Map.of(
                        "declared",
                        new TableDefinition.Attached(
                            Schema.of(),
                            List.of("p"),
                            "/declared",
                            Map.of("hive.option.declared-partitions", "true"),
                            0,
                            0,
                            0),
                        "dates",
                        defineTable(DataType.DATE),
                        "instants",
                        defineTable(DataType.TIMESTAMP)),
                    location -> location,
                    (location, _, _) -> location.equals("/linked") ? List.of("/d") : List.of(),
                    record -> record.properties().containsKey("hive.option.declared-partitions")),
            _ -> new BitSet())
        .createSpecs(_ -> 1_000);
  }

  @Test
  void readerStaysBetweenTheWritersOfATableAndOfItsPartition() {
    assertThat(
            orderFiles(
                    "INSERT INTO attached SELECT 1",
                    "CREATE TABLE r AS TABLE attached",
                    "INSERT OVERWRITE DIRECTORY '/d/day=2' USING parquet SELECT 9")
                .get(1)
                .name())
        .isEqualTo("r");
  }

  @Test
  void writersOfAHiddenSubdirectoryKeepTheirOrder() {
    assertThat(
            orderFiles(
                "CREATE TABLE r USING parquet LOCATION '/d/_audit' AS TABLE attached",
                "INSERT OVERWRITE DIRECTORY '/d/_audit' USING parquet SELECT 9",
                "INSERT INTO attached SELECT 1"))
        .extracting(JobSpec::name)
        .startsWith("attached", "r");
  }

  @Test
  void targetWithoutAValueClosesNoCycleAndPrecedesTheReadersOfOtherTables() {
    Random random = new Random(1);
    for (int round = 0; round < 100; round++) {
      List<String> files = new ArrayList<>(List.of("INSERT INTO ${target} VALUES (1)"));
      files.add("CREATE TABLE t0 AS TABLE z_source");
      for (int index = 1; index < 6; index++) {
        files.add(
            "CREATE TABLE t%d AS TABLE t%d UNION TABLE t%d"
                .formatted(index, random.nextInt(index), random.nextInt(index)));
      }
      Collections.shuffle(files, random);

      List<JobSpec> jobs = orderFiles(files.toArray(String[]::new));

      assertThat(jobs)
          .as(files.toString())
          .filteredOn(job -> job.statement() instanceof JobSpec.Sql)
          .hasSize(6);
      assertThat(jobs)
          .extracting(job -> job.target() + " " + job.inputs())
          .containsSubsequence("z_source []", "t0 [z_source]");
    }
  }

  @Test
  void readerStaysBetweenATargetWithoutAValueAndALaterOverwrite() {
    assertThat(
            orderFiles(
                "INSERT INTO ${target} VALUES (1)",
                "INSERT INTO archive TABLE t",
                "INSERT OVERWRITE t VALUES (2)"))
        .extracting(job -> job.target() + " " + job.statement().getClass().getSimpleName())
        .containsSubsequence("t Invalid", "archive Sql", "t Sql");
  }
}
