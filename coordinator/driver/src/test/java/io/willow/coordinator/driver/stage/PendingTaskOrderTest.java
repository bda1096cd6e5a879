package io.willow.coordinator.driver.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.scheduler.TaskSlice;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingTaskOrderTest {
  private static final List<TaskSlice> SLICES =
      List.of(new TaskSlice.Partitions(0, 1, 10), new TaskSlice.Partitions(1, 2, 1_000));

  @Test
  void skewedReaderStartsFirstUnlessItIsDeferred() {
    assertThat(new PendingTasks(SLICES).getFirst().index).isEqualTo(1);
    assertThat(new PendingTasks(SLICES, 500).getFirst().index).isZero();
  }
}
