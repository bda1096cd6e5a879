package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.state.StoredBlocks;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThirdCopySpaceTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 786, 788, 850})
  void oneHostMakesThirdCopiesOnlyWhileMoreBytesAreFreeThanStored(long seed) {
    SimulatedCluster cluster = SimulatedCluster.createOnOneHost(seed);
    // Otherwise the model restarts the leader's repair at random, which can leave a fourth copy.
    cluster.copyMillis = 1;

    assertThat(freeSpaceAfterCommit(cluster)).containsOnly(3L);
  }

  /** A copy that was in flight during a restart may be surplus, and such copies stay. */
  @Test
  void restartedRepairAlsoWaitsForFreeSpace() {
    for (long seed = 0; seed < Long.getLong("willow.simulation.seeds", 20); seed++) {
      assertThat(freeSpaceAfterCommit(SimulatedCluster.createOnOneHost(seed)))
          .as("seed %d", seed)
          .isNotEmpty()
          .allMatch(copyCount -> copyCount >= 3);
    }
  }

  /** Expects two copies of each file while space is short. Returns the counts once it is not. */
  private static List<Long> freeSpaceAfterCommit(SimulatedCluster cluster) {
    // Each of the five workers alone stores less than is free.
    cluster.workers.forEach(worker -> worker.storedBytes = worker.diskBytes / 4);
    cluster.time.runFor(5_000);
    cluster.submitRun(List.of(ModelJobs.createSpec(ModelJobs.Operation.REPLACE, "a", List.of())));
    cluster.time.runFor(120_000);
    assertThat(listCopyCounts(cluster)).containsOnly(2L);

    cluster.workers.forEach(worker -> worker.storedBytes = worker.diskBytes / 6);
    cluster.time.runFor(10_000);
    return listCopyCounts(cluster);
  }

  private static List<Long> listCopyCounts(SimulatedCluster cluster) {
    return StoredBlocks.listBlockIds(cluster.checker.state).stream()
        .map(id -> cluster.workers.stream().filter(worker -> worker.disk.containsKey(id)).count())
        .toList();
  }
}
