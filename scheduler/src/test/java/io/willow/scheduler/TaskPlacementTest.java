package io.willow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.Forecast;
import io.willow.memory.MemoryCurve;
import io.willow.memory.TaskDemand;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskPlacementTest {
  private static final TaskDemand DEMAND = new TaskDemand(1_000, 0);

  private final TaskPlacement placement = new TaskPlacement(new SplittableRandom(1));

  @Test
  void fillsEverySlotOfAcceptingWorkersAndNoMore() {
    List<WorkerSlots> workers = addWorkers(100);
    placement.setAccepting(workers.getFirst(), false);
    while (placement.hasFreeSlot()) {
      placement.addTask(
          placement.chooseWorker(DEMAND, List.of(workers.getFirst()), _ -> true), DEMAND);
    }

    assertThat(workers.getFirst().getTaskCount()).isZero();
    assertThat(workers.subList(1, 100)).allMatch(worker -> worker.getTaskCount() == 4);
  }

  @Test
  void underloadedWorkerNearTheInputIsChosenUnlessAnotherHasAnIdleCore() {
    WorkerSlots near = new WorkerSlots("near", 1, 4, 1_000);
    WorkerSlots far = new WorkerSlots("far", 1, 4, 1_000);
    List.of(near, far).forEach(worker -> placement.setAccepting(worker, true));

    for (WorkerSlots expected : List.of(near, far, near, far)) {
      assertThat(placement.chooseUnderloadedWorker(_ -> true, near::equals)).isSameAs(expected);
      placement.addTask(expected, DEMAND);
    }
    assertThat(placement.hasUnderloadedWorker()).isFalse();
  }

  @Test
  void overtakingTasksLeaveRoomForAnUrgentOneOnOneCore() {
    WorkerSlots worker = new WorkerSlots("small", 1, 2, 1_000);
    placement.setAccepting(worker, true);
    while (placement.hasOverflowSlot()) {
      placement.addTask(worker, DEMAND);
    }
    assertThat(TaskPlacement.chooseOverflowWorker(List.of(worker), _ -> true)).isSameAs(worker);
  }

  @Test
  void overtakingTasksLeaveRoomForTheShareOfASecondQueue() {
    WorkerSlots worker = new WorkerSlots("odd", 3, 4, 1_000);
    placement.setAccepting(worker, true);
    while (placement.hasOverflowSlot()) {
      placement.addTask(worker, DEMAND);
    }
    placement.addTask(worker, DEMAND);
    assertThat(TaskPlacement.chooseOverflowWorker(List.of(worker), _ -> true)).isSameAs(worker);
  }

  @Test
  void prefersLocalWorkerOnlyWhileItsQueueIsShort() {
    WorkerSlots local = addWorkers(100).getFirst();
    assertThat(placement.chooseWorker(DEMAND, List.of(local), _ -> true)).isSameAs(local);
    placement.addTask(local, DEMAND);
    assertThat(placement.chooseWorker(DEMAND, List.of(local), _ -> true)).isNotSameAs(local);
  }

  @Test
  void placesLargeTaskBesideSmallOnesDespiteALongerQueue() {
    WorkerSlots full = new WorkerSlots("full", 2, 4, 1_000);
    WorkerSlots empty = new WorkerSlots("empty", 2, 4, 1_000);
    List.of(full, empty).forEach(worker -> placement.setAccepting(worker, true));
    placement.addTask(full, new TaskDemand(2_000, 900));
    placement.addTask(empty, new TaskDemand(2_200, 10));
    assertThat(placement.chooseWorker(new TaskDemand(1_000, 900), List.of(), _ -> true))
        .isSameAs(empty);
    assertThat(placement.chooseWorker(new TaskDemand(1_000, 10), List.of(), _ -> true))
        .isSameAs(full);
  }

  @Test
  void avoidsWorkerWhoseForecastShowsTasksOfAnotherCoordinator() {
    List<WorkerSlots> workers = addWorkers(2);
    placement.addTask(workers.getLast(), DEMAND);
    placement.applyReport(
        workers.getFirst(), new WorkerReport(1, new Forecast(5_000, 1, new long[0], 0), 0, 0));
    assertThat(placement.chooseWorker(DEMAND, List.of(), _ -> true)).isSameAs(workers.getLast());
  }

  @Test
  void alignsThePeakOfATaskWithTheTroughOfAForecast() {
    List<WorkerSlots> workers = addWorkers(2);
    placement.applyReport(
        workers.getFirst(),
        new WorkerReport(1, new Forecast(0, 500, new long[] {900, 0}, 0), 0, 0));
    placement.applyReport(
        workers.getLast(), new WorkerReport(1, new Forecast(0, 500, new long[] {0, 900}, 0), 0, 0));
    TaskDemand latePeak = new TaskDemand(1_000, new MemoryCurve(0, 0, 900, 900), 1, 0);
    TaskDemand earlyPeak = new TaskDemand(1_000, new MemoryCurve(900, 900, 0, 0), 1, 0);
    assertThat(placement.chooseWorker(latePeak, List.of(), _ -> true)).isSameAs(workers.getFirst());
    assertThat(placement.chooseWorker(earlyPeak, List.of(), _ -> true)).isSameAs(workers.getLast());
  }

  @Test
  void sendsOnlyTasksWithoutOutputToAFullWorkerWithASlowDisk() {
    List<WorkerSlots> workers = addWorkers(2);
    placement.applyReport(workers.getFirst(), new WorkerReport(0, Forecast.IDLE, 1_000, 1_000_000));
    placement.applyReport(
        workers.getLast(), new WorkerReport(0, Forecast.IDLE, 1_000, 1_000_000_000));
    placement.addTask(workers.getLast(), DEMAND);
    assertThat(
            placement.chooseWorker(
                new TaskDemand(1_000, MemoryCurve.ZERO, 1, 500), List.of(), _ -> true))
        .isSameAs(workers.getLast());
    assertThat(placement.chooseWorker(DEMAND, List.of(), _ -> true)).isSameAs(workers.getFirst());
  }

  @Test
  void prefersIdleCoresBesideOneLongTaskToAQueueOfShortTasks() {
    List<WorkerSlots> workers = addWorkers(2, 8);
    placement.addTask(workers.getFirst(), new TaskDemand(1_000_000, 0));
    IntStream.range(0, 16).forEach(_ -> placement.addTask(workers.getLast(), DEMAND));
    assertThat(placement.chooseWorker(DEMAND, List.of(), _ -> true)).isSameAs(workers.getFirst());
  }

  @Test
  void withoutPredictionsChoosesTheWorkerWithTheFewestTasks() {
    List<WorkerSlots> workers = addWorkers(4, 48);
    TaskDemand unknown = DemandPredictor.NO_PREDICTION;
    placement.applyReport(
        workers.getFirst(), new WorkerReport(0, new Forecast(5_000, 1, new long[0], 0), 0, 0));
    for (int count = 0; count < 100; count++) {
      placement.addTask(placement.chooseWorker(unknown, List.of(), _ -> true), unknown);
    }
    assertThat(workers).extracting(WorkerSlots::getTaskCount).containsOnly(25);
  }

  @Test
  void samplesBeyondWorkersThatAreNotEligible() {
    for (WorkerSlots worker : addWorkers(50)) {
      assertThat(placement.chooseWorker(DEMAND, List.of(), worker::equals)).isSameAs(worker);
    }
  }

  private List<WorkerSlots> addWorkers(int count) {
    return addWorkers(count, 1);
  }

  private List<WorkerSlots> addWorkers(int count, int coreCount) {
    List<WorkerSlots> workers =
        IntStream.range(0, count)
            .mapToObj(index -> new WorkerSlots("w" + index, coreCount, 4 * coreCount, 1_000))
            .toList();
    workers.forEach(worker -> placement.setAccepting(worker, true));
    return workers;
  }
}
