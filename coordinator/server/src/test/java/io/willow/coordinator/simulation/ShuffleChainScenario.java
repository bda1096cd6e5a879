package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.columnar.Schema;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.coordinator.driver.preparation.SplitList;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.ExternalUse;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.ScanSplit;
import io.willow.rpc.TaskAttemptId;
import io.willow.scheduler.AdaptiveSlicing;
import io.willow.scheduler.PushMergePolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One job with four large shuffles, in a queue that has a tenth of a cluster. The tasks of another
 * queue occupy every slot.
 */
final class ShuffleChainScenario {
  private static final int BACKGROUND_JOB_COUNT = 16;
  private static final int BACKGROUND_TASKS_PER_HOST = 25;
  static final long JOB_ID = BACKGROUND_JOB_COUNT + 1;
  private static final int CORES_PER_HOST = 4;
  private static final int SHUFFLE_COUNT = 4;

  /**
   * Each stage then has 10 tasks for each of the job's cores, or 5 of twice the size for a scan.
   */
  private static final int SPLITS_PER_HOST = 42;

  private static final long SPLIT_BYTES = 3 * SimulatedWorker.ROW_BYTES;
  private static final long TASK_MILLIS = 4_000;

  private static final int FIRST_STAGE = ModelJobs.WRITE_STAGE + 1;
  static final int LAST_SHUFFLE_STAGE = FIRST_STAGE + SHUFFLE_COUNT - 1;

  final SimulatedCluster cluster;
  private final int splitCount;

  /** The size of each shuffle is {@code poolFraction} of all pools. */
  ShuffleChainScenario(long seed, int hostCount, double poolFraction) {
    splitCount = SPLITS_PER_HOST * hostCount;
    cluster =
        SimulatedCluster.createLarge(
            seed,
            hostCount,
            CORES_PER_HOST,
            new PushMergePolicy(Integer.MAX_VALUE, 1),
            (worker, index) -> {
              worker.rack = "rack-" + index % 10;
              worker.maxPoolBytes = (long) (SPLITS_PER_HOST * SPLIT_BYTES / poolFraction);
            });
    // Model workers queue no tasks, so only a driver that knows both jobs can keep the shares.
    cluster.unshardedJobCount = Integer.MAX_VALUE;
    cluster.coordinators.forEach(node -> node.crash(100));
    cluster.time.runFor(10_000);
    cluster.planner = this::prepareJob;
    cluster.taskCpuNanos = id -> TimeUnit.MILLISECONDS.toNanos(getMeanTaskMillis(id));
    cluster.taskMillis = id -> (long) (getMeanTaskMillis(id) * cluster.random.nextDouble(0.8, 1.2));
  }

  private static long getMeanTaskMillis(TaskAttemptId id) {
    return id.stageId() == FIRST_STAGE ? 2 * TASK_MILLIS : TASK_MILLIS;
  }

  private PreparedJob prepareJob(Job job) {
    List<PreparedStage> stages = new ArrayList<>();
    if (job.id() != JOB_ID) {
      stages.add(
          createScanStage(
              PreparedStage.Output.SINGLE,
              BACKGROUND_TASKS_PER_HOST * cluster.workers.size(),
              128 << 20));
    } else {
      stages.add(createScanStage(PreparedStage.Output.PARTITIONED, splitCount, SPLIT_BYTES));
      for (int index = 1; index <= SHUFFLE_COUNT; index++) {
        boolean isLast = index == SHUFFLE_COUNT;
        stages.add(
            ModelJobs.createStage(
                isLast ? ModelJobs.WRITE_STAGE : FIRST_STAGE + index,
                isLast ? PreparedStage.Output.TABLE : PreparedStage.Output.PARTITIONED,
                List.of(),
                new PreparedStage.Exchange(
                    0, stages.getLast().id(), false, AdaptiveSlicing.Divisibility.NONE)));
      }
    }
    return new PreparedJob(
        job.id(),
        stages,
        List.of(),
        new CatalogChange.Put(new TableDefinition.Managed(Schema.of(), List.of())),
        null,
        ExternalUse.NONE,
        new PreparedJob.NoResult());
  }

  private static PreparedStage createScanStage(
      PreparedStage.Output output, int splitCount, long splitBytes) {
    SplitList splits =
        SplitList.collect(
            IntStream.range(0, splitCount)
                .mapToObj(index -> ScanSplit.ofFile(new DataFile("" + index, splitBytes, "")))
                .iterator());
    return ModelJobs.createStage(FIRST_STAGE, output, List.of(new PreparedStage.Scan(0, splits)));
  }

  /**
   * Runs the job with a fault at {@code faultMillis}, checks its rows, and returns its duration.
   */
  long runJob(long faultMillis, Consumer<ShuffleChainScenario> fault) {
    cluster.propose(new Command.SetQueueWeight("background", 9), () -> {});
    cluster.propose(new Command.SetQueueWeight("chain", 1), () -> {});
    cluster.time.runFor(5_000);
    submitJobs("background", BACKGROUND_JOB_COUNT);
    cluster.time.runFor(5_000);
    long startMillis = cluster.time.getMillis();
    submitJobs("chain", 1);
    cluster.time.schedule(faultMillis, () -> fault.accept(this));
    cluster.time.runUntil(() -> cluster.checker.state.getJobs().hasEnded(JOB_ID), 700_000);

    assertThat(cluster.checker.state.getJobs().getJob(JOB_ID).getState())
        .isEqualTo(JobState.COMMITTED);
    assertThat(cluster.checker.state.getJobs().getUnfinishedJobCount())
        .as("the cluster is still busy")
        .isPositive();
    assertThat(cluster.checker.readRows(cluster.checker.state.getCatalog().findTable("chain0")))
        .isEqualTo(computeExpectedRows());
    return cluster.time.getMillis() - startMillis;
  }

  private void submitJobs(String name, int jobCount) {
    RunSpec.Scheduling scheduling = new RunSpec.Scheduling(name, 0, 0);
    cluster.propose(
        new Command.SubmitRun(
            new RunSpec(name, 0, 0, 0, Map.of(), RunSpec.NO_RESULT_SESSION, scheduling),
            IntStream.range(0, jobCount)
                .mapToObj(
                    index ->
                        ModelJobs.createSpec(ModelJobs.Operation.REPLACE, name + index, List.of()))
                .toList()),
        () -> {});
  }

  private List<Long> computeExpectedRows() {
    List<Long> rows =
        IntStream.range(0, splitCount)
            .boxed()
            .flatMap(index -> ModelJobs.generateSourceRows(index).stream())
            .toList();
    for (int index = 0; index <= SHUFFLE_COUNT; index++) {
      rows = ModelJobs.transformRows(JOB_ID, rows, List.of());
    }
    return rows.stream().sorted().toList();
  }

  List<Integer> listHeldShuffleIds() {
    return cluster.workers.stream()
        .flatMap(worker -> worker.getOutputIds(JOB_ID).stream())
        .map(TaskAttemptId::stageId)
        .filter(id -> id != ModelJobs.WRITE_STAGE)
        .distinct()
        .toList();
  }

  SimulatedCoordinator findDriver() {
    long sessionId = cluster.checker.state.getJobs().getJob(JOB_ID).execution().sessionId();
    return cluster.coordinators.stream()
        .filter(
            node ->
                cluster.checker.state.getMembers().findCoordinator(node.id).sessionId()
                    == sessionId)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the worker that holds the most shuffle outputs of the job. */
  SimulatedWorker findBusiestWorker() {
    return cluster.workers.stream()
        .max(Comparator.comparingInt(worker -> worker.getOutputIds(JOB_ID).size()))
        .orElseThrow();
  }
}
