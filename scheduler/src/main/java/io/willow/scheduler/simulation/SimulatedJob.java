package io.willow.scheduler.simulation;

import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.JobRank;
import io.willow.scheduler.StageSizing;
import io.willow.scheduler.WorkEstimate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stages of one job of a {@link NightSimulation}. */
final class SimulatedJob {
  final int index;
  final JobRank rank;
  final List<SimulatedJob> dependents = new ArrayList<>();
  int unfinishedPredecessorCount;
  private final double scale;
  private final long scanBytes;
  private final int partitionCount;
  private final List<SimulatedStage> stages = new ArrayList<>();

  SimulatedJob(int index, JobModel model, StageSizing sizing, DemandPredictor predictor) {
    this.index = index;
    scale = model.scale();
    unfinishedPredecessorCount = model.predecessorIndexes().size();
    scanBytes =
        model.stages().stream()
            .filter(stage -> stage.source() == StageModel.Source.SCAN)
            .mapToLong(stage -> stage.getInputBytes(model.scale()))
            .sum();
    partitionCount = sizing.choosePartitionCount(scanBytes);
    for (StageModel stage : model.stages()) {
      stages.add(
          new SimulatedStage(
              stage,
              stage.inputIndexes().stream().map(stages::get).toList(),
              stage.createSlices(scale, sizing, partitionCount),
              predictor));
    }
    rank = JobRank.of(0, 0, getRemainingWork(1));
  }

  WorkEstimate getRemainingWork(int coreCount) {
    WorkEstimate work = WorkEstimate.ZERO;
    for (SimulatedStage stage : stages) {
      work = work.append(stage.getRemainingWork());
    }
    long downstreamBytes = 0;
    for (SimulatedJob dependent : dependents) {
      downstreamBytes = Math.max(downstreamBytes, dependent.scanBytes);
    }
    return work.addDependents(downstreamBytes, coreCount);
  }

  /** Decides the tasks of each stage whose inputs are complete, and frees consumed output. */
  void advanceStages(StageSizing sizing) {
    for (SimulatedStage stage : stages) {
      if (!stage.hasLayout() && stage.producers.stream().allMatch(SimulatedStage::isComplete)) {
        stage.setLayout(stage.model.createSlices(scale, sizing, partitionCount));
      }
      if (stage.isComplete()
          && stages.stream()
              .allMatch(other -> other.isComplete() || !other.producers.contains(stage))) {
        stage.releaseOutput();
      }
    }
  }

  /** Returns the last stage that has a task to start, or null. */
  @Nullable SimulatedStage findRunnableStage() {
    for (SimulatedStage stage : stages.reversed()) {
      if (stage.hasPendingTask()) {
        return stage;
      }
    }
    return null;
  }

  boolean isComplete() {
    return stages.getLast().isComplete();
  }
}
