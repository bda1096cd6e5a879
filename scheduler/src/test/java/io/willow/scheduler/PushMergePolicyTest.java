package io.willow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PushMergePolicyTest {
  @ParameterizedTest
  @CsvSource({"25, 40, 25, 40", "1000, 1, 42, 24", "1, 200, 4, 64", "125, 8, 42, 24"})
  void groupsKeepEachWorkersPeersFew(
      int hostCount, int workersPerHost, int groupCount, int groupSize) {
    List<Integer> workers = IntStream.range(0, hostCount * workersPerHost).boxed().toList();
    List<List<Integer>> groups =
        PushMergePolicy.groupWorkers(workers, worker -> "host" + worker / workersPerHost);
    assertThat(groups).hasSize(groupCount);
    assertThat(groups.getFirst()).hasSize(groupSize);
    assertThat(groups.stream().flatMap(List::stream)).containsExactlyElementsOf(workers);
  }

  @ParameterizedTest
  @CsvSource({"64, 100, false", "65, 100, true", "400, 5600, false", "1000, 5600, true"})
  void pushesOnlyAmongMoreWorkersThanOneStaysConnectedTo(
      int workerCount, long poolMebibytes, boolean expected) {
    List<TaskSlice> tasks = Collections.nCopies(workerCount, new TaskSlice.Partitions(0, 1, 1));
    ClusterCapacity capacity =
        new ClusterCapacity(workerCount, workerCount, workerCount * (poolMebibytes << 20));
    PushMergePolicy policy = new PushMergePolicy(PushMergePolicy.DEFAULT_MIN_SOURCE_COUNT, 2);
    assertThat(policy.mayPush(new StageShape(1, tasks), workerCount, capacity)).isEqualTo(expected);
  }

  @Test
  void rangesFillTheColumnsAndExcludeLargeReaders() {
    long[] partitionBytes = {1, 1, 1, 1, 1, 500, 1, 1};
    List<TaskSlice> readers =
        IntStream.range(0, 8)
            .<TaskSlice>mapToObj(index -> new TaskSlice.Partitions(index, index + 1, 1))
            .toList();
    assertThat(new PushMergePolicy(4, 100, 2).chooseRanges(4, 2, 2, partitionBytes, readers))
        .containsExactly(
            new TaskSlice.Partitions(0, 4, 4),
            new TaskSlice.Partitions(4, 5, 1),
            new TaskSlice.Partitions(6, 8, 2));
  }
}
