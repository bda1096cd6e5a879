package io.willow.coordinator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApplyBacklogTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entryWaitsUntilAnotherIsAppliedOrTheLogCloses(boolean closesLog) throws Exception {
    ApplyBacklog backlog = new ApplyBacklog();
    backlog.addEntry(2 * ApplyBacklog.MAX_BYTES);
    Thread applier = Thread.ofPlatform().daemon().start(() -> backlog.addEntry(1));
    while (applier.isAlive() && applier.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    assertThat(applier.isAlive()).isTrue();

    if (closesLog) {
      backlog.close();
    } else {
      backlog.removeEntry(2 * ApplyBacklog.MAX_BYTES);
    }

    assertThat(applier.join(Duration.ofMinutes(2))).isTrue();
  }
}
