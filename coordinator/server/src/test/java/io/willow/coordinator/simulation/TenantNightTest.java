package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** All times are virtual. */
class TenantNightTest {
  private static final int HOST_COUNT = 40;
  private static final int TENANT_COUNT = 8;
  private static final double SCALE = 0.6;

  @Test
  void scansAreLocalWhileTheCoresStayBusy() {
    TenantNight.Result result = createNight(10).runNight();

    assertThat(result.counters().remoteScanBytes).isLessThan(0.15 * result.counters().scanBytes);
    assertThat(result.busyFraction()).isGreaterThan(0.85);
  }

  /** Readers on random workers would fetch 15 of 16 bytes. */
  @Test
  void smallJobsShuffleWithinAHostWhileTheCoresStayBusy() {
    TenantNight.Result result =
        new TenantNight(new TimedCluster.Options(1, 16, 4, 3, 10, 0.4, 0.1), 16, 0.15).runNight();

    assertThat(result.counters().remoteShuffleBytes)
        .isLessThan(0.65 * result.counters().shuffleBytes);
    assertThat(result.busyFraction()).isGreaterThan(0.85);
  }

  /** The profiles of the first night rank the small jobs first. */
  @Test
  void largeJobsUseTheCoresWhilePlannersBoundTheSmallOnes() {
    TenantNight night = createNight(100);
    night.runNight();

    assertThat(night.runNight().busyPercents().subList(1, 4)).allMatch(percent -> percent > 50);
  }

  private static TenantNight createNight(double planMillis) {
    return new TenantNight(
        new TimedCluster.Options(1, HOST_COUNT, 2, 3, planMillis, 0.4, 0.1), TENANT_COUNT, SCALE);
  }
}
