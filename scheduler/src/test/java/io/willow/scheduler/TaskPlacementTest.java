package io.willow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskPlacementTest {
  private final TaskPlacement placement = new TaskPlacement(new SplittableRandom(1));

  @Test
  void fillsEverySlotOfAcceptingWorkersAndNoMore() {
    List<WorkerSlots> workers = addWorkers(100);
    placement.setAccepting(workers.getFirst(), false);
    while (placement.hasFreeSlot()) {
      placement.addTask(
          placement.chooseWorker(1_000, List.of(workers.getFirst()), _ -> true), 1_000);
    }

    assertThat(workers.getFirst().getTaskCount()).isZero();
    assertThat(workers.subList(1, 100)).allMatch(worker -> worker.getTaskCount() == 4);
  }

  @Test
  void prefersLocalWorkerOnlyWhileItsQueueIsShort() {
    WorkerSlots local = addWorkers(100).getFirst();
    assertThat(placement.chooseWorker(1_000, List.of(local), _ -> true)).isSameAs(local);
    placement.addTask(local, 1_000);
    assertThat(placement.chooseWorker(1_000, List.of(local), _ -> true)).isNotSameAs(local);
  }

  private List<WorkerSlots> addWorkers(int count) {
    List<WorkerSlots> workers =
        IntStream.range(0, count).mapToObj(index -> new WorkerSlots("w" + index, 1, 4)).toList();
    workers.forEach(worker -> placement.setAccepting(worker, true));
    return workers;
  }
}
