package io.willow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.MemoryCurve;
import io.willow.memory.MemoryPolicy;
import io.willow.memory.TaskDemand;
import org.junit.jupiter.api.Test;

class DemandPredictorTest {
  private static final long GIGABYTE = 1 << 30;
  private static final TaskSlice SLICE = new TaskSlice.Partitions(0, 1, GIGABYTE);
  private static final StageProfile HISTORY =
      StageProfile.EMPTY
          .addTask(createTask(1_000, 100, false))
          .addTask(createTask(3_000, 300, false));

  @Test
  void historyScalesWithInputUntilASiblingFinishes() {
    TaskDemand demand =
        DemandPredictor.DEFAULT.predictDemand(
            StageProfile.EMPTY, HISTORY, new TaskSlice.Partitions(0, 1, 2 * GIGABYTE));
    assertThat(demand.getPeakBytes()).isBetween(399L, 400L);
    assertThat(demand.memory().first()).isBetween(98L, 100L);
    assertThat(
            DemandPredictor.DEFAULT.predictDemand(
                StageProfile.EMPTY.addTask(createTask(50, 8, false)), HISTORY, SLICE))
        .isEqualTo(
            new TaskDemand(50, new MemoryCurve(2, 4, 8, 8), TaskDemand.DEFAULT_SPILL_SLOWDOWN, 10));
  }

  @Test
  void reducerWithoutHistoryIsPredictedToHoldItsInput() {
    assertThat(
            new DemandPredictor(MemoryPolicy.ELASTIC, false, 1)
                .predictDemand(StageProfile.EMPTY, HISTORY, SLICE)
                .getPeakBytes())
        .isEqualTo(GIGABYTE);
  }

  @Test
  void slowdownIsLearnedFromTasksThatWereShortOfMemory() {
    StageProfile profile = StageProfile.EMPTY;
    for (int index = 0; index < 100; index++) {
      profile =
          profile.addTask(createTask(1_000, 100, false)).addTask(createTask(2_500, 100, true));
    }
    assertThat(profile.predictDemand(GIGABYTE).spillSlowdown()).isBetween(1.45, 1.5);
  }

  @Test
  void peakBaselineReservesTheLargestTaskForEveryTask() {
    assertThat(
            new DemandPredictor(MemoryPolicy.PEAK, true, 1)
                .predictDemand(StageProfile.EMPTY, HISTORY, new TaskSlice.Partitions(0, 1, 1))
                .getPeakBytes())
        .isEqualTo(300);
  }

  @Test
  void killBaselineReservesThePreviousNightsPeakIfThereIsOne() {
    DemandPredictor predictor = new DemandPredictor(MemoryPolicy.KILL, true, 1);
    StageProfile current = StageProfile.EMPTY.addTask(createTask(50, 9_000, false));
    assertThat(predictor.predictDemand(current, HISTORY, SLICE).getPeakBytes()).isEqualTo(300);
    assertThat(predictor.predictDemand(current, StageProfile.EMPTY, SLICE).getPeakBytes())
        .isEqualTo(9_000);
  }

  private static TaskObservation createTask(long cpuNanos, long peakBytes, boolean wasShort) {
    return new TaskObservation(
        GIGABYTE,
        cpuNanos,
        cpuNanos,
        new MemoryCurve(peakBytes / 4, peakBytes / 2, peakBytes, peakBytes),
        wasShort,
        10);
  }
}
