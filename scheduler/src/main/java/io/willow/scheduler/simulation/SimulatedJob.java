package io.willow.scheduler.simulation;

import io.willow.scheduler.AdaptiveSlicing;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.JobRank;
import io.willow.scheduler.Packing;
import io.willow.scheduler.ShuffleAdmission;
import io.willow.scheduler.ShuffleClaim;
import io.willow.scheduler.SizingOptions;
import io.willow.scheduler.StageSizing;
import io.willow.scheduler.TaskObservation;
import io.willow.scheduler.TaskSlice;
import io.willow.scheduler.WorkEstimate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The stages of one job of a {@link NightSimulation}. */
final class SimulatedJob implements ShuffleAdmission.Job {
  final int index;
  final WorkEstimate ownWork;
  JobRank rank;
  final List<SimulatedJob> dependents = new ArrayList<>();
  int unfinishedPredecessorCount;

  private final JobModel model;
  private final ClusterModel cluster;
  private final long scanBytes;
  private final List<SimulatedStage> stages = new ArrayList<>();
  private int partitionCount;

  /** The input of the longest chain of jobs that wait for this one. */
  long downstreamBytes;

  private SimulationResult.Task longestTask = new SimulationResult.Task(0, 0, 0);

  SimulatedJob(
      int index,
      JobModel model,
      StageSizing previousSizing,
      ClusterModel cluster,
      SplittableRandom random) {
    this.index = index;
    this.model = model;
    this.cluster = cluster;
    unfinishedPredecessorCount = model.predecessorIndexes().size();
    scanBytes =
        model.scale().scaleBytes(model.stages().stream().mapToLong(StageModel::scanBytes).sum());
    choosePartitionCount(previousSizing);
    for (StageModel stage : model.stages()) {
      // With a generator of its own, a stage draws the same tasks under every policy.
      stages.add(
          new SimulatedStage(
              stage,
              stage.exchanges().stream()
                  .map(exchange -> stages.get(exchange.stageIndex()))
                  .toList(),
              createSlices(stage, model.scale(), previousSizing),
              cluster,
              random.split()));
    }
    ownWork = getRemainingWork(1);
    rank = JobRank.of(0, 0, ownWork);
  }

  String getName() {
    return model.name();
  }

  /** {@code dependent} must have all its own dependents. */
  void addDependent(SimulatedJob dependent) {
    dependents.add(dependent);
    downstreamBytes =
        Math.max(downstreamBytes, 1 + dependent.scanBytes + dependent.downstreamBytes);
  }

  void learnProfiles(SimulatedJob previousRun) {
    for (int stageIndex = 0; stageIndex < stages.size(); stageIndex++) {
      stages.get(stageIndex).history = previousRun.stages.get(stageIndex).profile;
    }
  }

  void choosePartitionCount(StageSizing sizing) {
    partitionCount = sizing.choosePartitionCount(scanBytes);
  }

  private List<AdaptiveSlicing.Input> createInputs(StageModel stage, DataScale scale) {
    return stage.createInputs(
        scale, partitionCount, stageIndex -> stages.get(stageIndex).getTaskCount());
  }

  private List<TaskSlice> createSlices(StageModel stage, DataScale scale, StageSizing sizing) {
    return stage.createSlices(scale, createInputs(stage, scale), sizing);
  }

  /** Decides the tasks of {@code stage}, unless it switches to a plan that repeats its inputs. */
  private void startStage(SimulatedStage stage, ClusterCapacity share, int clusterCoreCount) {
    SizingOptions options = cluster.createSizingOptions();
    StageSizing sizing =
        options.createSizing(
            cluster.createShuffleBudget().getShare(share),
            stage.getShuffleFootprint(),
            stage.history.inputBytes(),
            stage.history.cpuNanos(),
            stage.history.outputBytes());
    stage.isOutputLarge =
        cluster.createShuffleBudget().getShare(share).shouldCompress(stage.history.outputBytes());
    if (cluster.usesPacking(Packing.PASSES)
        && stage.model.scanBytes() > 0
        && stages.stream().anyMatch(consumer -> consumer.allowsPassesOf(stage))) {
      stage.passCount =
          cluster
              .createShuffleBudget()
              .choosePassCount(stage.history.outputBytes(), stage.history.cpuNanos());
    }
    DataScale scale =
        stage.usesFallbackPlan ? new DataScale(model.scale().factor(), 0) : model.scale();
    if (stage.model.hasWindow()
        && !stage.usesFallbackPlan
        && AdaptiveSlicing.findStragglerBytes(
                createInputs(stage.model, scale), share.coreCount(), clusterCoreCount)
            > AdaptiveSlicing.MIN_FALLBACK_BYTES) {
      stage.usesFallbackPlan = true;
      for (SimulatedStage producer : new LinkedHashSet<>(stage.producers)) {
        producer.discardOutput();
        startStage(producer, share, clusterCoreCount);
      }
    } else {
      stage.setLayout(createSlices(stage.model, scale, sizing));
    }
  }

  WorkEstimate getRemainingWork(int coreCount) {
    WorkEstimate work = WorkEstimate.ZERO;
    for (SimulatedStage stage : stages) {
      work = work.append(stage.getRemainingWork());
    }
    return work.addDependents(downstreamBytes, coreCount);
  }

  @Override
  public ShuffleClaim getShuffleClaim(long maxStateBytes) {
    return stages.isEmpty() ? ShuffleClaim.ZERO : ShuffleClaim.of(stages.getLast(), maxStateBytes);
  }

  @Override
  public boolean isNextTaskGrowing() {
    return findRunnableStage() instanceof SimulatedStage stage && stage.isGrowing();
  }

  @Override
  public long getRank() {
    return rank.millis();
  }

  @Override
  public long getRemainingCpuNanos() {
    return getRemainingWork(1).cpuNanos();
  }

  /** Decides the tasks of each stage whose inputs are complete, and frees consumed output. */
  void advanceStages(ClusterCapacity share, int clusterCoreCount) {
    for (SimulatedStage stage : stages) {
      if (!stage.hasLayout() && stage.producers.stream().allMatch(SimulatedStage::isComplete)) {
        startStage(stage, share, clusterCoreCount);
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

  void recordFinishedTask(SimulatedStage stage, TaskObservation task) {
    stage.recordFinishedTask(task);
    double seconds = task.activeNanos() / 1e9;
    if (seconds > longestTask.seconds()) {
      longestTask = new SimulationResult.Task(stages.indexOf(stage), seconds, task.inputBytes());
    }
  }

  boolean isComplete() {
    return stages.stream().allMatch(SimulatedStage::isComplete);
  }

  SimulationResult.Job createResult(double completionSeconds) {
    return new SimulationResult.Job(
        model.name(), model.scale().factor(), completionSeconds, longestTask);
  }
}
