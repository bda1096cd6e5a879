package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.spi.RowScope;
import io.willow.sql.OrderingNames;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableLocksTest {
  private final List<Long> readyJobIds = new ArrayList<>();
  private final ClusterState state =
      new ClusterState(
          new StateListener() {
            @Override
            public void onJobChanged(Job job) {
              if (job.getState() == JobState.QUEUED) {
                readyJobIds.add(job.id());
              }
            }
          });
  private long sequence;

  private static RowScope createDays(String first, String last) {
    return new RowScope(Map.of("day", RowScope.Range.create(first, last)));
  }

  private static JobSpec createWriter(int day) {
    String date = LocalDate.of(2026, 1, 1).plusDays(day).toString();
    return new JobSpec(
        "t",
        new JobSpec.Sql(""),
        "t",
        List.of(),
        0,
        new JobSpec.Locks(Map.of(), createDays(date, date), null, List.of()));
  }

  private static JobSpec createReader(RowScope scope) {
    return new JobSpec(
        "reader",
        new JobSpec.Sql(""),
        null,
        List.of("t"),
        0,
        new JobSpec.Locks(Map.of("t", scope), RowScope.ALL, null, List.of()));
  }

  private void apply(Command command) {
    state.applyEntry(new LogEntry(1, ++sequence, 0, List.of(command)));
  }

  private void submitRun(JobSpec... jobs) {
    apply(new Command.SubmitRun(RunSpec.createDefault("run-" + sequence), List.of(jobs)));
  }

  private void runJob(long jobId, JobState outcome) {
    apply(new Command.AssignDriver(jobId, 1, 1));
    apply(
        new Command.EndJob(
            jobId,
            1,
            new JobOutcome(outcome, null, null, JobOutcome.Counters.ZERO),
            new CatalogChange.None(),
            List.of()));
  }

  @Test
  void backfillsOfDifferentDaysAreReadyTogether() {
    submitRun(IntStream.range(0, 7).mapToObj(TableLocksTest::createWriter).toArray(JobSpec[]::new));
    submitRun(
        createWriter(3),
        createReader(createDays("2026-01-02", "2026-01-03")),
        createReader(RowScope.ALL));
    assertThat(readyJobIds).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L);

    // Waiting jobs are found again after a restart.
    state.restoreSnapshot(
        StateCodec.SNAPSHOT.decode(StateCodec.SNAPSHOT.encode(state.createSnapshot())));
    while (state.hasSteps()) {
      state.runStep();
    }
    readyJobIds.clear();
    runJob(3, JobState.COMMITTED);
    runJob(4, JobState.COMMITTED);
    assertThat(readyJobIds).containsExactly(8L);
    runJob(2, JobState.COMMITTED);
    assertThat(readyJobIds).containsExactly(8L, 9L);
    LongStream.of(8, 7, 6, 5, 1).forEach(jobId -> runJob(jobId, JobState.COMMITTED));
    assertThat(readyJobIds).containsExactly(8L, 9L, 10L);
  }

  @Test
  void failedWriteSkipsOnlyTheReadersOfItsPartitions() {
    submitRun(createWriter(9), createWriter(8));
    submitRun(
        createReader(createDays("2026-01-01", "2026-01-01")),
        createReader(createDays("2026-01-05", null)));
    runJob(1, JobState.FAILED);
    assertThat(
            LongStream.rangeClosed(2, 4)
                .mapToObj(jobId -> state.getJobs().getJob(jobId).getState()))
        .containsExactly(JobState.QUEUED, JobState.QUEUED, JobState.SKIPPED);
  }

  @ParameterizedTest
  @CsvSource({"d.other, SKIPPED", "d.a, QUEUED", "d.$drop_database, QUEUED"})
  void failedDatabaseDropSkipsAnotherRunUnlessThatReplacesItsInput(
      String target, JobState expected) {
    OrderingNames ordering = new OrderingNames(List.of("DATABASE d"), List.of(), false);
    JobSpec.Sql sql = new JobSpec.Sql("");
    JobSpec.Locks locks =
        new JobSpec.Locks(Map.of(), RowScope.ALL, null, List.of(), false, ordering);
    submitRun(new JobSpec("drop", sql, "d.$drop_database", List.of(), 0, locks));
    submitRun(
        new JobSpec("first", sql, target, List.of(), 0),
        new JobSpec("second", sql, "d.b", List.of("d.a"), 0));

    runJob(1, JobState.FAILED);

    assertThat(state.getJobs().getJob(2).getState()).isEqualTo(JobState.QUEUED);
    assertThat(state.getJobs().getJob(3).getState()).isEqualTo(expected);
  }

  @Test
  void everyJobOfALongBackfillBecomesReady() {
    submitRun(
        IntStream.range(0, 1_000).mapToObj(TableLocksTest::createWriter).toArray(JobSpec[]::new));
    for (int index = 0; index < 1_000; index++) {
      assertThat(readyJobIds.size() - index).isGreaterThanOrEqualTo(Math.min(100, 1_000 - index));
      runJob(readyJobIds.get(index), JobState.COMMITTED);
    }
    assertThat(state.getJobs().getUnfinishedJobCount()).isZero();
  }

  @Test
  void submissionThatMissedAWriterOfItsNamesIsIgnored() {
    submitRun(createWriter(1));
    List<JobSpec> reader = List.of(createReader(RowScope.ALL));
    apply(new Command.TrySubmitRun(RunSpec.createDefault("stale"), reader, 1));
    apply(
        new Command.TrySubmitRun(
            RunSpec.createDefault("unrelated"), List.of(createFileJob("u", "/u", true)), 1));
    apply(new Command.TrySubmitRun(RunSpec.createDefault("current"), reader, 2));

    assertThat(state.getJobs().getRuns())
        .extracting(run -> run.spec().id())
        .containsExactly("run-0", "unrelated", "current");
  }

  @Test
  void onlyAReadyJobOfAnIdleClusterIsAdmittedAtOnce() {
    submitRun(createWriter(1));
    submitRun(createWriter(1));
    apply(new Command.AdmitIfIdle("run-0", 1, 1));
    apply(new Command.AdmitIfIdle("run-1", 1, 2));
    assertThat(state.getJobs().getRunningJobCount()).isZero();

    apply(new Command.AdmitIfIdle("run-0", 1, 2));
    assertThat(state.getJobs().getJob(1).getState()).isEqualTo(JobState.RUNNING);
  }

  private static JobSpec createFileJob(String name, String location, boolean isWrite) {
    return new JobSpec(
            name,
            new JobSpec.Sql(""),
            isWrite ? name : null,
            isWrite ? List.of() : List.of(name),
            0)
        .withLocationLocks(List.of(new LocationLock(name, location, isWrite)));
  }

  @ParameterizedTest
  @CsvSource({
    "/d/t, true",
    "/d, true",
    "/, true",
    "/d/t/day=1, true",
    "/d/*/day=1, true",
    "'/{d/t,e}', true",
    "/d/t2, false",
    "/d/*.csv, false",
    "/e*/t, false"
  })
  void readerOfOverlappingLocationWaitsForItsWriterAndFailsWithIt(
      String location, boolean overlaps) {
    submitRun(createFileJob("t", "/d/t", true));
    submitRun(createFileJob("other", location, false));
    assertThat(readyJobIds.contains(2L)).isEqualTo(!overlaps);
    runJob(1, JobState.FAILED);
    assertThat(state.getJobs().getJob(2).getState())
        .isEqualTo(overlaps ? JobState.SKIPPED : JobState.QUEUED);
  }

  @Test
  void writerOfLocationWaitsUntilEarlierReaderIsAdmitted() {
    submitRun(createFileJob("/d", "/d", false), createFileJob("t", "/d/t", true));
    assertThat(readyJobIds).containsExactly(1L);
    apply(new Command.AssignDriver(1, 1, 1));
    assertThat(readyJobIds).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @CsvSource({
    "01, 1, 1, true",
    "2, 1, 1, false",
    "9, 10, 20, true",
    "09, 10, 20, false",
    "2026-01-01, 2026, 2026, true",
    "eu, us, us, false"
  })
  void valuesThatACastCouldEquateOverlap(String value, String min, String max, boolean expected) {
    assertThat(createDays(value, value).mayOverlap(createDays(min, max))).isEqualTo(expected);
  }
}
