package io.willow.scheduler.simulation;

import io.willow.memory.TaskDemand;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.StageProfile;
import io.willow.scheduler.TaskObservation;
import io.willow.scheduler.TaskSlice;
import io.willow.scheduler.WorkEstimate;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** The progress of one stage of a {@link SimulatedJob}. */
final class SimulatedStage {
  /** The assumed ratio of a table's decoded size to its stored size. */
  private static final int DECODED_SIZE_FACTOR = 3;

  final StageModel model;
  final List<SimulatedStage> producers;
  final WorkEstimate predictedWork;

  /** What the previous night showed: the same stage without variation between tasks. */
  final StageProfile history;

  StageProfile profile = StageProfile.EMPTY;
  long spilledOutputBytes;
  long meanInputBytes;
  private final Set<WorkerModel> workers = new LinkedHashSet<>();
  private final Map<WorkerModel, SharedTableModel> sharedTables = new LinkedHashMap<>();
  private final Queue<TaskSlice> pendingSlices = new ArrayDeque<>();

  /** 0 until the stage's tasks are decided. */
  private int taskCount;

  SimulatedStage(
      StageModel model,
      List<SimulatedStage> producers,
      List<TaskSlice> previousSlices,
      DemandPredictor predictor) {
    this.model = model;
    this.producers = producers;
    StageProfile previous = StageProfile.EMPTY;
    for (TaskSlice slice : previousSlices) {
      TaskDemand demand = model.computeDemand(slice);
      previous =
          previous.addTask(
              new TaskObservation(
                  slice.inputBytes(),
                  demand.cpuNanos(),
                  demand.cpuNanos(),
                  demand.memory(),
                  false,
                  demand.outputBytes()));
    }
    history = previous;
    predictedWork = predictor.predictWork(history, history.inputBytes());
  }

  boolean isScan() {
    return model.source() == StageModel.Source.SCAN;
  }

  boolean hasLayout() {
    return taskCount > 0;
  }

  boolean isComplete() {
    return hasLayout() && profile.taskCount() == taskCount;
  }

  boolean hasPendingTask() {
    return !pendingSlices.isEmpty();
  }

  void setLayout(List<TaskSlice> slices) {
    pendingSlices.addAll(slices);
    taskCount = slices.size();
    meanInputBytes = TaskSlice.getMeanInputBytes(slices);
  }

  TaskSlice getNextSlice() {
    return pendingSlices.element();
  }

  void markNextTaskStarted(WorkerModel worker) {
    pendingSlices.remove();
    workers.add(worker);
  }

  WorkEstimate getRemainingWork() {
    return hasLayout()
        ? predictedWork.getRemainder(pendingSlices.size(), taskCount)
        : predictedWork;
  }

  /** Returns the number of map tasks from which each task of this stage reads a segment. */
  int countSegments() {
    return isScan() ? 0 : producers.stream().mapToInt(producer -> producer.taskCount).sum();
  }

  TaskModel.Transfers computeTransfers(TaskSlice slice, int workerCount) {
    double share = isScan() ? 0 : (double) slice.inputBytes() / history.inputBytes();
    long fetchedBytes = 0;
    long readBytes = 0;
    for (SimulatedStage producer : producers) {
      fetchedBytes += (long) (share * producer.profile.outputBytes());
      readBytes += (long) (share * producer.spilledOutputBytes);
    }
    // A table file has one local and one remote copy. By symmetry, a worker's disk serves as many
    // remote reads and writes as its own tasks cause elsewhere.
    long tableBytes = (long) (model.getSizeRatio(slice) * model.tableBytes() / model.taskCount());
    return new TaskModel.Transfers(
        isScan() ? slice.inputBytes() / DECODED_SIZE_FACTOR : 0,
        readBytes + 2 * tableBytes,
        (fetchedBytes + tableBytes) / workerCount * (workerCount - 1));
  }

  boolean tryLoadSharedTable(WorkerModel worker) {
    return model.broadcastBytes() == 0
        || sharedTables
            .computeIfAbsent(worker, _ -> new SharedTableModel(worker, model.broadcastBytes()))
            .tryLoad();
  }

  void recordFinishedTask(TaskObservation observation) {
    profile = profile.addTask(observation);
    if (isComplete()) {
      sharedTables.values().forEach(SharedTableModel::close);
      sharedTables.clear();
    }
  }

  void releaseOutput() {
    workers.forEach(worker -> worker.releaseOutput(this));
    workers.clear();
  }
}
