package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.state.StoredBlocks;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThirdCopySpaceTest {
  @Test
  void oneHostMakesThirdCopiesOnlyWhileMoreBytesAreFreeThanStored() {
    SimulatedCluster cluster = SimulatedCluster.createOnOneHost(1);
    // Each of the five workers alone stores less than is free.
    cluster.workers.forEach(worker -> worker.storedBytes = worker.diskBytes / 4);
    cluster.time.runFor(5_000);
    cluster.submitRun(List.of(ModelJobs.createSpec(ModelJobs.Operation.REPLACE, "a", List.of())));
    cluster.time.runFor(120_000);
    assertThat(listCopyCounts(cluster)).containsOnly(2L);

    cluster.workers.forEach(worker -> worker.storedBytes = worker.diskBytes / 6);
    cluster.time.runFor(10_000);
    assertThat(listCopyCounts(cluster)).containsOnly(3L);
  }

  private static List<Long> listCopyCounts(SimulatedCluster cluster) {
    return StoredBlocks.listBlockIds(cluster.checker.state).stream()
        .map(id -> cluster.workers.stream().filter(worker -> worker.disk.containsKey(id)).count())
        .toList();
  }
}
