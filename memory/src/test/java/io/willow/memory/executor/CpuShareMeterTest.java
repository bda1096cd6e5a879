package io.willow.memory.executor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuShareMeterTest {
  private static final long SECOND = 1_000_000_000;

  private long nowNanos;
  private long runningNanos;
  private long cpuNanos = 7 * SECOND;
  private final CpuShareMeter meter = new CpuShareMeter(() -> runningNanos, () -> cpuNanos);

  @Test
  void shareIsTheCpuTimeOverTheRunningTime() {
    addInterval(4 * SECOND, SECOND);

    assertThat(meter.getShareSince(meter.getRecentSample())).isEqualTo(0.25);
  }

  @Test
  void otherThreadsDoNotCompensateForALaterOverload() {
    CpuShareMeter.Sample start = meter.getRecentSample();
    addInterval(SECOND, 9 * SECOND);
    assertThat(meter.getShareSince(start)).isEqualTo(1);

    addInterval(3 * SECOND, SECOND);
    assertThat(meter.getShareSince(start)).isEqualTo(0.5);
  }

  @Test
  void anIdleWorkerIsNotOverloaded() {
    addInterval(4 * SECOND, SECOND);
    addInterval(SECOND / 1_000, 0);

    assertThat(meter.getShareSince(meter.getRecentSample())).isEqualTo(1);
  }

  private void addInterval(long addedRunningNanos, long addedCpuNanos) {
    runningNanos += addedRunningNanos;
    cpuNanos += addedCpuNanos;
    nowNanos += SECOND;
    meter.sampleIfDue(nowNanos);
  }
}
