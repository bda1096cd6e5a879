package io.willow.worker.shuffle.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceOrderTest {
  @Test
  void prefersIdleLinksAndKeepsTheLocalWorkersPosition() {
    int[] transferCounts = {0, 9, SourceOrder.LOCAL, 2};
    SourceOrder order = new SourceOrder(4, 1, workerIndex -> transferCounts[workerIndex]);

    assertThat(chooseAll(order, 4)).containsExactly(0, 3, 1, 2);
  }

  @Test
  void repeatsOnePermutationWhileTheLoadChanges() {
    Random random = new Random(1);
    SourceOrder order = new SourceOrder(100, 250, _ -> random.nextInt(SourceOrder.LOCAL, 20));
    int[] workerIndexes = chooseAll(order, 100);

    assertThat(workerIndexes).containsExactlyInAnyOrder(IntStream.range(0, 100).toArray());
    assertThat(chooseAll(order, 100)).containsExactly(workerIndexes);
  }

  private static int[] chooseAll(SourceOrder order, int workerCount) {
    return IntStream.range(0, workerCount).map(order::chooseWorkerIndex).toArray();
  }
}
