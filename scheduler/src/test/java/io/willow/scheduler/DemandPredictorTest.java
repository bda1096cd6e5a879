package io.willow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DemandPredictorTest {
  private static final long GIGABYTE = 1 << 30;
  private static final StageProfile HISTORY =
      StageProfile.EMPTY
          .addTask(GIGABYTE, new TaskDemand(1_000, 100))
          .addTask(GIGABYTE, new TaskDemand(3_000, 300));

  @Test
  void historyScalesWithInputUntilASiblingFinishes() {
    assertThat(
            DemandPredictor.DEFAULT
                .predictDemand(StageProfile.EMPTY, HISTORY, 2 * GIGABYTE)
                .peakBytes())
        .isBetween(399L, 400L);
    TaskDemand sibling = new TaskDemand(50, 7);
    assertThat(
            DemandPredictor.DEFAULT.predictDemand(
                StageProfile.EMPTY.addTask(GIGABYTE, sibling), HISTORY, GIGABYTE))
        .isEqualTo(sibling);
  }

  @Test
  void peakBaselineReservesTheLargestTaskForEveryTask() {
    assertThat(
            new DemandPredictor(true, 1).predictDemand(StageProfile.EMPTY, HISTORY, 1).peakBytes())
        .isEqualTo(300);
  }
}
