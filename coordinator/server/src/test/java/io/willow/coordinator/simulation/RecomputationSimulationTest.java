package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.rpc.TaskAttemptId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The time that a fault adds to a {@link ShuffleChainScenario}, in virtual time. {@code
 * -Dwillow.simulation.hosts=N} sets the size of the cluster.
 */
class RecomputationSimulationTest {
  private static final Logger CONTROL_PLANE_LOG = Logger.getLogger("io.willow.coordinator");
  private static final long FOREVER_MILLIS = Integer.MAX_VALUE;
  private static final int HOST_COUNT = Integer.getInteger("willow.simulation.hosts", 100);
  private static final long SEED = Long.getLong("willow.simulation.first-seed", 1);

  enum Fault {
    WORKER_DEATH,
    DRIVER_DEATH,
    RESTARTING_WORKER,
    FREEZING_WORKER,
    RACK_LOSS,
    DRIVER_AND_THEN_WORKER_DEATH;

    void inject(ShuffleChainScenario scenario) {
      SimulatedWorker worker = scenario.findBusiestWorker();
      SimulatedProcess timer = new SimulatedProcess(scenario.cluster.time);
      switch (this) {
        case WORKER_DEATH -> worker.crash(FOREVER_MILLIS);
        case DRIVER_DEATH -> scenario.findDriver().crash(FOREVER_MILLIS);
        case RESTARTING_WORKER -> repeatFault(timer, () -> worker.crash(3_000));
        case FREEZING_WORKER -> repeatFault(timer, () -> worker.process.freeze(8_000));
        case RACK_LOSS -> scenario.cluster.racks.destroyRack(worker.rack, FOREVER_MILLIS);
        case DRIVER_AND_THEN_WORKER_DEATH -> {
          DRIVER_DEATH.inject(scenario);
          timer.schedule(15_000, () -> WORKER_DEATH.inject(scenario));
        }
      }
    }

    private static void repeatFault(SimulatedProcess timer, Runnable fault) {
      fault.run();
      timer.repeat(15_000, fault);
    }
  }

  @BeforeAll
  static void reduceLogging() {
    CONTROL_PLANE_LOG.setLevel(Level.SEVERE);
  }

  /** The smaller shuffles are freed as a whole, and the larger ones by partition. */
  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.25})
  void faultLateInTheJobAddsAtMostATenth(double poolFraction) {
    long baseMillis = new ShuffleChainScenario(SEED, HOST_COUNT, poolFraction).runJob(0, _ -> {});

    for (Fault fault : Fault.values()) {
      long millis =
          new ShuffleChainScenario(SEED, HOST_COUNT, poolFraction)
              .runJob(baseMillis * 8 / 10, fault::inject);
      System.out.printf(
          "%s at %s of the pools: %d ms instead of %d%n", fault, poolFraction, millis, baseMillis);
      assertThat(millis).as("%s", fault).isLessThanOrEqualTo(baseMillis * 11 / 10);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"RESTARTING_WORKER", "FREEZING_WORKER"})
  void workerThatFlapsFromTheStartAddsAtMostATenth(Fault fault) {
    long baseMillis = new ShuffleChainScenario(SEED, HOST_COUNT, 0.05).runJob(0, _ -> {});

    assertThat(new ShuffleChainScenario(SEED, HOST_COUNT, 0.05).runJob(20_000, fault::inject))
        .isLessThanOrEqualTo(baseMillis * 11 / 10);
  }

  @Test
  @ExpectedToFail(
      value = "A cluster of fewer than 10 workers does not suspend a flapping worker",
      withExceptions = AssertionError.class)
  void freezingWorkerOfNineAddsAtMostAFifthOfTheAttempts() {
    assertThat(countAttempts(Fault.FREEZING_WORKER::inject))
        .as("task attempts")
        .isLessThanOrEqualTo(countAttempts(_ -> {}) * 6 / 5);
  }

  /** The fault starts at about 40% of the job. */
  private static int countAttempts(Consumer<ShuffleChainScenario> fault) {
    ShuffleChainScenario scenario = new ShuffleChainScenario(1, 9, 0.25);
    Set<TaskAttemptId> attemptIds = new HashSet<>();
    ToLongFunction<TaskAttemptId> taskMillis = scenario.cluster.taskMillis;
    scenario.cluster.taskMillis =
        id -> {
          if (id.jobId() == ShuffleChainScenario.JOB_ID) {
            attemptIds.add(id);
          }
          return taskMillis.applyAsLong(id);
        };
    scenario.runJob(70_000, fault);
    return attemptIds.size();
  }

  @Test
  void suspensionOfAFlappingWorkerHasAReason() {
    SimulatedCluster cluster = SimulatedCluster.createLarge(SEED, 10);
    SimulatedWorker worker = cluster.workers.getFirst();
    WorkerRegistry registry = cluster.coordinators.getFirst().controlPlane.getWorkers();
    for (int lossCount = 0; lossCount < 2; lossCount++) {
      cluster.time.runFor(10_000);
      assertThat(registry.findSuspensionReason(registry.findAvailable(worker.id))).isNull();
      worker.crash(3_000);
      cluster.time.runFor(20_000);
    }
    assertThat(registry.findSuspensionReason(registry.findAvailable(worker.id)))
        .contains("failed repeatedly");

    cluster.time.runFor(120_000);
    assertThat(registry.findSuspensionReason(registry.findAvailable(worker.id))).isNull();
  }

  @Test
  void earlierShufflesAreFreedOnceTheLastOneHasACopy() {
    ShuffleChainScenario scenario = new ShuffleChainScenario(SEED, 20, 0.05);
    List<Integer> heldStageIds = new ArrayList<>();

    scenario.runJob(
        0,
        _ ->
            new SimulatedProcess(scenario.cluster.time)
                .repeat(
                    100,
                    () -> {
                      if (scenario.cluster.checker.lastBlockId != null && heldStageIds.isEmpty()) {
                        heldStageIds.addAll(scenario.listHeldShuffleIds());
                      }
                    }));

    assertThat(heldStageIds).containsExactly(ShuffleChainScenario.LAST_SHUFFLE_STAGE);
  }
}
