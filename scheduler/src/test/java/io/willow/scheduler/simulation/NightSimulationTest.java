package io.willow.scheduler.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.MemoryPolicy;
import io.willow.memory.TaskDemand;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NightSimulationTest {
  private static final long SECOND = 1_000_000_000;
  private static final long MEGABYTE = 1 << 20;

  /** 400 CPU seconds on 8 cores; one task needs 400 MB and the others about 50 MB. */
  private static final List<List<StageModel>> JOBS =
      List.of(
          List.of(
              new StageModel(
                  List.of(),
                  400,
                  new TaskDemand(SECOND, 50 * MEGABYTE),
                  new TaskDemand(SECOND, 400 * MEGABYTE),
                  0)));

  @Test
  void elasticPolicyFillsTheCoresThatPeakReservationsLeaveIdle() {
    assertThat(simulateNight(MemoryPolicy.ELASTIC, 1_000).makespanSeconds()).isBetween(49.9, 53.0);
    assertThat(simulateNight(MemoryPolicy.PEAK, 1_000).makespanSeconds()).isBetween(99.0, 103.0);
  }

  @Test
  void smallPoolSpillsAndStillFinishesEveryTask() {
    NightSimulation.Result result = simulateNight(MemoryPolicy.ELASTIC, 64);
    assertThat(result.taskCount()).isEqualTo(400);
    assertThat(result.spilledBytes()).isPositive();
  }

  private static NightSimulation.Result simulateNight(MemoryPolicy policy, long poolMegabytes) {
    return NightSimulation.simulateNight(
        new ClusterModel(
            2,
            4,
            16,
            poolMegabytes * MEGABYTE,
            1_000 * MEGABYTE,
            policy,
            ClusterModel.Prediction.PROFILES),
        JOBS,
        new SplittableRandom(1));
  }
}
