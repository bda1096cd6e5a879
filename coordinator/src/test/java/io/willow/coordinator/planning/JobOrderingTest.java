package io.willow.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.RunRequest;
import io.willow.coordinator.state.JobSpec;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
    assertThat(orderJobs(statements, _ -> "script"))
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
  void orderByLocationYieldsToOrderByName() {
    List<String> statements =
        List.of(
            "CREATE TABLE report AS SELECT * FROM parquet.`/d/t`",
            "CREATE TABLE staged AS SELECT * FROM attached",
            "CREATE TABLE t LOCATION '/d/t' AS SELECT * FROM staged");

    assertThat(orderJobs(statements, index -> "file" + index))
        .allMatch(job -> job.statement() instanceof JobSpec.Sql)
        .extracting(JobSpec::name)
        .containsExactly("staged", "t", "report");
  }

  private static List<JobSpec> orderJobs(List<String> statements, IntFunction<String> sourceName) {
    List<RunRequest.JobSource> sources =
        IntStream.range(0, statements.size())
            .mapToObj(
                index -> new RunRequest.JobSource(sourceName.apply(index), statements.get(index)))
            .toList();
    return new JobOrdering(
            new RunRequest("run", sources, 0, 0, Map.of()),
            _ ->
                new NameDefinitions(
                    Map.of("stored_view", List.of("t")),
                    Map.of("attached", List.of("/d")),
                    location -> location))
        .createSpecs(_ -> 1_000);
  }
}
