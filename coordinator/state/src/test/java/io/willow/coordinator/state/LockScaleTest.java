package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.spi.RowScope;
import io.willow.sql.DatabaseTargets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How the work of a run grows with its writers of one table's partitions, and their readers. */
class LockScaleTest {
  private static final LocationLock TABLE_WRITE = new LocationLock("t", "/t", true);

  enum Workload {
    READERS_OF_PARTITIONS,
    READERS_OF_RANGES,
    READERS_OF_THE_WHOLE_TABLE,
    READERS_OF_PATHS,
    WRITERS_OF_PATHS;

    JobSpec createWriter(int index) {
      return this == WRITERS_OF_PATHS
          ? createJob(
              formatPath(index),
              "source",
              RowScope.ALL,
              RowScope.ALL,
              new LocationLock(formatPath(index), formatPath(index), true))
          : createJob("t", "source", RowScope.ALL, createPartition(index), TABLE_WRITE);
    }

    JobSpec createReader(int index) {
      String input = this == READERS_OF_PATHS ? formatPath(index) : "t";
      RowScope rows =
          switch (this) {
            case READERS_OF_PARTITIONS -> createPartition(index);
            case READERS_OF_RANGES ->
                new RowScope(
                    Map.of(
                        "tenant",
                        new RowScope.Range(RowScope.Kind.NUMBER, "" + index, "" + (index + 7))));
            default -> RowScope.ALL;
          };
      return createJob(
          "report_" + index,
          input,
          rows,
          RowScope.ALL,
          new LocationLock(input, input.equals("t") ? "/t" : input, false));
    }
  }

  @ParameterizedTest
  @EnumSource
  void dependentsAreQueuedAndSkippedWithLinearWork(Workload workload) {
    WorkCounters.assertLinearGrowth(
        300,
        count -> {
          List<JobSpec> jobs = new ArrayList<>(List.of(StateBuilder.createJob("source")));
          addJobs(jobs, count, workload::createWriter);
          addJobs(jobs, count, workload::createReader);
          StateBuilder builder = new StateBuilder();

          long bytes =
              WorkCounters.measureAllocatedBytes(
                  () -> builder.applyCommand(new Command.CancelJob(builder.submitRun(jobs), "")));
          assertThat(builder.getState().getJobs().getUnfinishedJobCount()).isZero();
          return bytes;
        });
  }

  @Test
  void dropsOfDatabasesAreQueuedWithLinearWork() {
    WorkCounters.assertLinearGrowth(
        200,
        count -> {
          List<JobSpec> jobs = new ArrayList<>();
          addJobs(jobs, count, index -> StateBuilder.createJob("tenant_" + index + ".t"));
          addJobs(
              jobs,
              count,
              index -> StateBuilder.createJob(DatabaseTargets.formatDropTarget("tenant_" + index)));
          return WorkCounters.measureAllocatedBytes(() -> new StateBuilder().submitRun(jobs));
        });
  }

  @Test
  void submissionDoesNotVisitTheUnfinishedRuns() {
    WorkCounters.assertLinearGrowth(
        100,
        runCount -> {
          StateBuilder builder = new StateBuilder();
          JobTable jobs = builder.getState().getJobs();
          long bytes =
              WorkCounters.measureAllocatedBytes(
                  () -> {
                    for (int index = 1; index <= runCount; index++) {
                      RunSpec run =
                          RunSpec.createDefault("run" + index).withParameters(Map.of("a", "b"));
                      builder.applyCommand(
                          new Command.SubmitRun(run, List.of(StateBuilder.createJob("t" + index))));
                      assertThat(jobs.countUnfinishedCharacters()).isEqualTo(2L * index);
                    }
                  });
          builder.commitJob(1, StateBuilder.CREATE, 0);
          assertThat(jobs.countUnfinishedCharacters()).isEqualTo(2L * (runCount - 1));
          return bytes;
        });
  }

  @Test
  void appendsOfSeparateRunsFailWithLinearWork() {
    JobSpec.Locks locks = new JobSpec.Locks(Map.of(), RowScope.ALL, null, List.of(), true);
    JobSpec append = new JobSpec("t", new JobSpec.Sql(""), "t", List.of(), 0, locks);
    // The first few hundred runs allocate 2.7 MB once, so the warm-up must include them.
    WorkCounters.assertLinearGrowth(
        500,
        count -> {
          StateBuilder builder = new StateBuilder();
          List<Long> jobIds =
              Stream.generate(() -> builder.submitRun(List.of(append))).limit(count).toList();
          return WorkCounters.measureAllocatedBytes(
              () -> jobIds.forEach(id -> builder.applyCommand(new Command.CancelJob(id, ""))));
        });
  }

  @Test
  @ExpectedToFail(
      value = "Later entries wait until each job of the run has queued each of its locks",
      withExceptions = AssertionError.class)
  void jobsWithEqualInputsAreQueuedIndependentlyOfTheirNumber() {
    WorkCounters.assertNoGrowth(
        36,
        inputCount -> {
          String[] inputs =
              IntStream.range(0, inputCount).mapToObj(day -> "day_" + day).toArray(String[]::new);
          List<JobSpec> jobs = Collections.nCopies(200, StateBuilder.createJob(null, inputs));
          return WorkCounters.measureAllocatedBytes(() -> new StateBuilder().submitRun(jobs));
        });
  }

  @Test
  @ExpectedToFail(
      value = "Later entries wait until each dependent of a failed job is skipped",
      withExceptions = AssertionError.class)
  void entryOfAFailureIsIndependentOfItsDependents() {
    WorkCounters.assertNoGrowth(
        100,
        dependentCount -> {
          StateBuilder builder = new StateBuilder();
          long sourceId = builder.submitRun(List.of(StateBuilder.createJob("source")));
          builder.submitRun(
              Collections.nCopies(dependentCount, StateBuilder.createJob(null, "source")));
          return WorkCounters.measureAllocatedBytes(
              () -> builder.applyCommand(new Command.CancelJob(sourceId, "")));
        });
  }

  @Test
  void retryComparesItsWritersWithLinearWork() {
    WorkCounters.assertLinearGrowth(
        200,
        count -> {
          AtomicLong comparisonCount = new AtomicLong();
          List<JobSpec> jobs = new ArrayList<>();
          List<FinishedJob> committed = new ArrayList<>();
          for (int tenant = 0; tenant < count; tenant++) {
            RowScope rows = WorkCounters.createCountingScope(tenant, comparisonCount);
            JobSpec job =
                createJob("t", "source", RowScope.ALL, rows, TABLE_WRITE)
                    .withOrigin(new JobSpec.Origin("file" + tenant, tenant, 0));
            jobs.add(job);
            if (tenant % 2 == 1) {
              JobOutcome outcome =
                  new JobOutcome(JobState.COMMITTED, null, null, JobOutcome.Counters.ZERO);
              committed.add(new FinishedJob(tenant, job, outcome, tenant, 0, List.of()));
            }
          }

          assertThat(RetrySelection.selectJobs(committed, jobs, true)).hasSize(count / 2);
          return comparisonCount.get();
        });
  }

  private static void addJobs(List<JobSpec> jobs, int count, IntFunction<JobSpec> factory) {
    for (int index = 0; index < count; index++) {
      jobs.add(factory.apply(index));
    }
  }

  private static String formatPath(int tenant) {
    return "/t/day=2026-01-01/tenant=" + tenant;
  }

  private static RowScope createPartition(int tenant) {
    return RowScope.parseDirectoryNames(List.of("day=2026-01-01", "tenant=" + tenant));
  }

  private static JobSpec createJob(
      String target, String input, RowScope readRows, RowScope writtenRows, LocationLock lock) {
    return new JobSpec(
        target,
        new JobSpec.Sql(""),
        target,
        List.of(input),
        0,
        new JobSpec.Locks(Map.of(input, readRows), writtenRows, null, List.of(lock)));
  }
}
