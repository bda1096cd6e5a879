package io.willow.memory.arbiter;

import static io.willow.memory.arbiter.Simulation.STEP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.memory.MemoryPolicy;
import io.willow.memory.arbiter.ArbiterSettings.Damping;
import io.willow.memory.arbiter.SimulatedTask.Behavior;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random schedules, and a scenario for each of F1, F2 and F3 that must fail without its guard. */
class SimulationTest {
  private static final long CAPACITY_BYTES = 96_000;

  @Test
  void randomSchedulesKeepThePromises() {
    long seedCount = Long.getLong("willow.memory.seeds", 500);
    long pauseCount =
        LongStream.range(0, seedCount).parallel().map(SimulationTest::runRandomSchedule).sum();
    assertThat(pauseCount).as("pauses exercised").isGreaterThan(seedCount / 10);
  }

  private static long runRandomSchedule(long seed) {
    SplittableRandom choices = new SplittableRandom(seed);
    int cores = choices.nextInt(1, 5);
    MemoryPolicy policy =
        choices.nextBoolean()
            ? MemoryPolicy.ELASTIC
            : MemoryPolicy.values()[choices.nextInt(MemoryPolicy.values().length)];
    Simulation simulation =
        new Simulation(
            seed,
            new ArbiterSettings(
                CAPACITY_BYTES,
                policy,
                cores,
                choices.nextInt(1, 97),
                choices.nextInt(cores + 1, 2 * cores + 2),
                choices.nextInt(1, 50) * STEP_NANOS,
                Damping.DEFAULT,
                choices.nextBoolean() ? 1 : CAPACITY_BYTES / choices.nextInt(1, 12)));
    Random random = simulation.random;
    for (int index = random.nextInt(30); index >= 0; index--) {
      submitRandomTask(simulation);
    }
    simulation.runToCompletion(
        () -> {
          switch (random.nextInt(simulation.getCurrentStep() < 1000 ? 150 : 1500)) {
            case 0 -> simulation.scheduler.setBudgetBytes(random.nextLong(2 * CAPACITY_BYTES));
            case 1 -> simulation.allTasks.get(random.nextInt(simulation.allTasks.size())).cancel();
            case 2, 3 -> simulation.growSharedAccount(random.nextLong(1, CAPACITY_BYTES / 3));
            case 4, 5 -> submitRandomTask(simulation);
            default -> {}
          }
        });
    return simulation.scheduler.getTaskStatistics(0).pauseCount();
  }

  private static void submitRandomTask(Simulation simulation) {
    Random random = simulation.random;
    long maxMinimumBytes =
        random.nextInt(40) == 0 ? simulation.scheduler.getMaxMinimumBytes() : CAPACITY_BYTES / 50;
    long maxDemandBytes = CAPACITY_BYTES >> random.nextInt(3, 8);
    long[] demands =
        random.longs(random.nextInt(1, 120), -maxDemandBytes / 3, maxDemandBytes).toArray();
    // Tasks grow late, so that many are admitted before the pressure begins.
    Arrays.fill(demands, 0, demands.length / 2, 0);
    simulation.submit(
        Behavior.ERRATIC, random.nextInt(5), random.nextLong(maxMinimumBytes) + 1, demands);
  }

  @ParameterizedTest
  @ValueSource(ints = {48, 96})
  void hotKeyGrowthIsSafeOnlyIfTheGrantComesFirst(int taskCount) {
    checkHotKeyGrowth(taskCount, Behavior.COMPUTE);
    assertThatThrownBy(() -> checkHotKeyGrowth(taskCount, Behavior.ALLOCATE_BEFORE_GRANT))
        .hasMessageContaining("P1: used memory exceeds");
  }

  /** F1: tasks hold 90% of the pool, and the oldest grows to 20 times its size in 19 batches. */
  private static void checkHotKeyGrowth(int taskCount, Behavior hotBehavior) {
    Simulation simulation = createSimulation(Damping.DEFAULT);
    long stateBytes = CAPACITY_BYTES * 9 / 10 / taskCount;
    long[] steadyDemands = new long[100];
    steadyDemands[0] = stateBytes;
    long[] hotDemands = steadyDemands.clone();
    Arrays.fill(hotDemands, 40, 59, stateBytes);
    SimulatedTask hotTask = simulation.submit(hotBehavior, 0, 10, hotDemands);
    for (int index = 1; index < taskCount; index++) {
      simulation.submit(Behavior.COMPUTE, 0, 10, steadyDemands);
    }
    simulation.runToCompletion(() -> {});
    assertThat(hotTask.spilledBytes).isPositive();
    assertThat(simulation.allTasks.subList(1, taskCount)).allMatch(task -> task.spilledBytes == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {48, 96})
  void simultaneousGrowthThrashesOnlyWithoutDamping(int taskCount) {
    checkSimultaneousGrowth(taskCount, Damping.DEFAULT);
    assertThatThrownBy(
            () -> checkSimultaneousGrowth(taskCount, new Damping(Integer.MAX_VALUE, false, 0)))
        .hasMessageContaining("pauses of one task");
  }

  /** F2: every task holds state, and then repeatedly grows to 10 times its share. */
  private static void checkSimultaneousGrowth(int taskCount, Damping damping) {
    Simulation simulation = createSimulation(damping);
    long shareBytes = CAPACITY_BYTES / taskCount;
    long[] demands = new long[400];
    demands[0] = shareBytes * 8 / 10;
    for (int index = 20; index < demands.length; index++) {
      demands[index] = index % 20 == 19 ? -9 * shareBytes : shareBytes / 2;
    }
    for (int index = 0; index < taskCount; index++) {
      simulation.submit(Behavior.COMPUTE, 0, 10, demands);
    }
    simulation.runToCompletion(() -> {});
    assertThat(
            simulation.allTasks.stream()
                .mapToInt(task -> task.scheduled.pauseCount())
                .max()
                .orElseThrow())
        .as("pauses of one task")
        .isBetween(1, 3);
  }

  @Test
  void competingTasksDeadlockOnlyIfTheyHoldAndWait() {
    checkCompetingTasks(Behavior.COMPUTE);
    assertThatThrownBy(() -> checkCompetingTasks(Behavior.HOLD_AND_WAIT))
        .hasMessageContaining("P4: no task progresses");
  }

  /** F3: each task fits alone, but needs memory that the others hold. */
  private static void checkCompetingTasks(Behavior behavior) {
    Simulation simulation = createSimulation(Damping.DEFAULT);
    long[] demands = new long[8];
    Arrays.fill(demands, CAPACITY_BYTES / 10);
    for (int index = 0; index < 4; index++) {
      simulation.submit(behavior, 0, 10, demands);
    }
    simulation.runToCompletion(() -> {});
    assertThat(simulation.getGrants().refusalCount()).isPositive();
  }

  @Test
  void largeMinimumIsNotStarvedByYoungerTasks() {
    Simulation simulation = createSimulation(Damping.DEFAULT);
    simulation.submit(Behavior.COMPUTE, 1, 100, new long[20]);
    SimulatedTask wideTask =
        simulation.submit(Behavior.COMPUTE, 0, simulation.scheduler.getMaxMinimumBytes(), 0);
    simulation.runToCompletion(
        () -> {
          if (simulation.getCurrentStep() < 200) {
            simulation.submit(Behavior.COMPUTE, 1, 100, new long[3]);
          }
        });
    assertThat(wideTask.finishStep).isLessThan(30);
  }

  private static Simulation createSimulation(Damping damping) {
    return new Simulation(
        1,
        new ArbiterSettings(
            CAPACITY_BYTES, MemoryPolicy.ELASTIC, 4, 96, 9, 2 * STEP_NANOS, damping));
  }
}
