package io.willow.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeartbeatMonitorTest {
  @Test
  void timeoutGrowsWithRecentDelaysAndDecaysAfterwards() {
    HeartbeatMonitor monitor = new HeartbeatMonitor(0);
    assertThat(monitor.isOverdue(3_000)).isTrue();

    monitor.recordMessage(2_000);
    assertThat(monitor.isOverdue(6_000)).isFalse();

    for (long millis = 2_500; millis <= 120_000; millis += 500) {
      monitor.recordMessage(millis);
    }
    assertThat(monitor.isOverdue(123_000)).isTrue();
  }

  @Test
  void timeoutIsBoundedAfterLongFreeze() {
    HeartbeatMonitor monitor = new HeartbeatMonitor(0);
    monitor.recordMessage(600_000);
    assertThat(monitor.isOverdue(600_001 + HeartbeatMonitor.MAX_TIMEOUT_MILLIS)).isTrue();
  }

  @Test
  void announcedDelayPostponesOneTimeoutAndIsNotLateness() {
    HeartbeatMonitor monitor = new HeartbeatMonitor(0);
    monitor.expectDelay(0, 3_000);
    assertThat(monitor.isOverdue(4_000)).isFalse();
    monitor.recordMessage(4_000);
    assertThat(monitor.wasRecentlyLate()).isFalse();
    assertThat(monitor.isOverdue(7_000)).isTrue();
  }

  @Test
  void otherMessageKeepsTheAnnouncedDelay() {
    HeartbeatMonitor monitor = new HeartbeatMonitor(0);
    monitor.expectDelay(0, 3_000);
    monitor.recordMessage(100);
    assertThat(monitor.isOverdue(4_000)).isFalse();
    assertThat(monitor.isOverdue(6_000)).isTrue();
  }
}
