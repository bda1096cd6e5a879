package io.willow.scheduler.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.MemoryCurve;
import io.willow.memory.MemoryPolicy;
import io.willow.memory.TaskDemand;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NightSimulationTest {
  private static final long SECOND = 1_000_000_000;
  private static final long MEGABYTE = 1 << 20;

  /** 200 CPU seconds that write 4,000 MB of shuffle output. */
  private static final StageModel SCAN =
      new StageModel(
          List.of(),
          StageModel.Source.SCAN,
          200,
          128 * MEGABYTE,
          128 * MEGABYTE,
          new TaskDemand(SECOND, MemoryCurve.ofConstant(MEGABYTE), 1, 20 * MEGABYTE),
          MEGABYTE,
          0,
          0);

  /** 400 CPU seconds; one task needs 400 MB and the others about 50 MB. */
  private static final StageModel SKEWED_REDUCE =
      new StageModel(
          List.of(0),
          StageModel.Source.PARTITIONS,
          400,
          64 * MEGABYTE,
          512 * MEGABYTE,
          new TaskDemand(SECOND, 50 * MEGABYTE),
          MEGABYTE,
          0,
          0);

  private static final JobModel JOB = new JobModel(List.of(), List.of(SCAN, SKEWED_REDUCE), 1);

  private MemoryPolicy policy = MemoryPolicy.ELASTIC;
  private int workerCount = 2;
  private long poolBytes = 1_000 * MEGABYTE;
  private long networkBytesPerSecond = 1_000 * MEGABYTE;

  @Test
  void elasticPolicyFillsTheCoresThatPeakReservationsLeaveIdle() {
    assertThat(simulateNight(JOB).makespanSeconds()).isBetween(74.0, 79.0);
    policy = MemoryPolicy.PEAK;
    assertThat(simulateNight(JOB).makespanSeconds()).isBetween(123.0, 129.0);
  }

  @Test
  void smallPoolGetsSmallerTasksSpillsAndFinishesEveryTask() {
    long largePoolTaskCount = simulateNight(JOB).taskCount();
    poolBytes = 64 * MEGABYTE;
    NightSimulation.Result result = simulateNight(JOB);
    assertThat(largePoolTaskCount).isEqualTo(601);
    assertThat(result.taskCount()).isEqualTo(3_912);
    assertThat(result.spilledBytes()).isGreaterThan(3_800 * MEGABYTE);
  }

  @Test
  void hotKeyGrowsWithTheDataAndDelaysDependents() {
    workerCount = 200;
    poolBytes = 16_000 * MEGABYTE;
    JobModel first = new JobModel(List.of(), JOB.stages(), 10);
    assertThat(simulateNight(first).makespanSeconds()).isBetween(60.0, 90.0);
    assertThat(simulateNight(first, new JobModel(List.of(0), JOB.stages(), 10)).makespanSeconds())
        .isBetween(120.0, 180.0);
  }

  @Test
  void slowNetworkBoundsTheShuffle() {
    networkBytesPerSecond = MEGABYTE;
    assertThat(simulateNight(JOB).makespanSeconds()).isBetween(990.0, 1_100.0);
  }

  private NightSimulation.Result simulateNight(JobModel... jobs) {
    return NightSimulation.simulateNight(
        new ClusterModel(
            workerCount,
            4,
            16,
            poolBytes,
            poolBytes,
            1_000 * MEGABYTE,
            1_000 * MEGABYTE,
            networkBytesPerSecond,
            policy,
            ClusterModel.Prediction.PROFILES,
            new CostModel(0, 0, 1, 1, 1, 0, 0)),
        List.of(jobs),
        new SplittableRandom(1));
  }
}
