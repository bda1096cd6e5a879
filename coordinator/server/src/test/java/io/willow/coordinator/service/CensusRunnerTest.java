package io.willow.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.service.CensusRunner.Census;
import io.willow.coordinator.service.CensusRunner.Conditions;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CensusRunnerTest {
  @Test
  @Timeout(60)
  void requestsShareASlowCensusUntilTheWorkersChange() {
    Conditions conditions = new Conditions(1, Set.of());
    Semaphore completions = new Semaphore(0);
    AtomicInteger startCount = new AtomicInteger();
    CensusRunner runner =
        new CensusRunner(
            () -> {
              startCount.incrementAndGet();
              completions.acquireUninterruptibly();
              return new Census(
                  conditions, Set.of(), new UnderReplicatedFiles(), System.nanoTime());
            },
            Duration.ofMillis(10));
    assertThat(runner.findRecentCensus(conditions)).isEmpty();
    assertThat(runner.findRecentCensus(conditions)).isEmpty();
    assertThat(startCount).hasValueLessThanOrEqualTo(1);

    completions.release();
    while (runner.findRecentCensus(conditions).isEmpty()) {
      Thread.onSpinWait();
    }

    assertThat(runner.findRecentCensus(conditions)).isPresent();
    assertThat(runner.findRecentCensus(new Conditions(2, Set.of()))).isEmpty();
  }

  @Test
  void requestsRightAfterACensusStartNoOther() {
    Conditions conditions = new Conditions(1, Set.of());
    AtomicInteger startCount = new AtomicInteger();
    CensusRunner runner =
        new CensusRunner(
            () -> {
              startCount.incrementAndGet();
              // The duration of the census, which sets the length of the pause.
              LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
              return new Census(
                  conditions, Set.of(), new UnderReplicatedFiles(), System.nanoTime());
            },
            Duration.ofMinutes(1));

    for (int index = 0; index < 20; index++) {
      assertThat(runner.findRecentCensus(conditions)).isPresent();
    }

    assertThat(startCount).hasValueLessThan(10);
  }
}
