package io.willow.coordinator.driver;

import static java.util.Objects.requireNonNull;

import io.willow.rpc.TaskAttemptId;
import io.willow.scheduler.AdaptiveSlicing;
import io.willow.scheduler.StageProfile;
import io.willow.scheduler.StageShape;
import io.willow.scheduler.StageSizing;
import io.willow.scheduler.TaskSlice;
import io.willow.scheduler.WorkEstimate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stages of one job. Execution is demand-driven: a task runs when its output is missing and a
 * consumer needs it. The first execution and recovery after a loss are therefore the same code.
 */
final class StageGraph {
  private final SequencedMap<Integer, StageExecution> stages = new LinkedHashMap<>();
  private final long scanBytes;

  StageGraph(List<PreparedStage> plans) {
    for (PreparedStage plan : plans) {
      StageExecution stage =
          new StageExecution(
              plan,
              plan.exchanges().stream().map(exchange -> getStage(exchange.stageId())).toList());
      stage.producers.forEach(producer -> producer.consumers.add(stage));
      stages.put(plan.id(), stage);
    }
    scanBytes = plans.stream().flatMapToLong(PreparedStage::getSplitBytes).sum();
  }

  Collection<StageExecution> getStages() {
    return stages.values();
  }

  StageExecution getStage(int stageId) {
    return requireNonNull(stages.get(stageId));
  }

  @Nullable StageExecution findStage(int stageId) {
    return stages.get(stageId);
  }

  /** Returns null for an attempt under a plan or layout that this driver does not have. */
  @Nullable Task findTask(TaskAttemptId id) {
    StageExecution stage = stages.get(id.stageId());
    return stage == null || id.taskIndex() >= stage.getTasks().size()
        ? null
        : stage.getTasks().get(id.taskIndex());
  }

  long getScanBytes() {
    return scanBytes;
  }

  boolean isComplete() {
    return stages.isEmpty() || stages.sequencedValues().getLast().isComplete();
  }

  /** Returns the outputs of the complete last stage, in row order. */
  List<Task.Output> getFinalOutputs() {
    return stages.isEmpty()
        ? List.of()
        : stages.sequencedValues().getLast().getTasks().stream()
            .map(task -> requireNonNull(task.output))
            .toList();
  }

  /** Returns the needed stages that have unstarted tasks and complete inputs, consumers first. */
  List<StageExecution> findRunnableStages() {
    List<StageExecution> runnable = new ArrayList<>();
    for (StageExecution stage : stages.sequencedValues().reversed()) {
      stage.isNeeded = stage.consumers.isEmpty();
      for (StageExecution consumer : stage.consumers) {
        stage.isNeeded |= consumer.isNeeded && consumer.hasUnstartedTasks();
      }
      if (stage.isNeeded && stage.hasUnstartedTasks() && stage.areInputsComplete()) {
        runnable.add(stage);
      }
    }
    return runnable;
  }

  /** Decides the tasks of a stage whose inputs are complete. */
  StageShape chooseShape(StageExecution stage, StageSizing jobSizing) {
    List<TaskSlice> slices =
        AdaptiveSlicing.sliceStage(
            stage.plan.getSplitBytes().toArray(),
            listPartitionedInputs(stage),
            jobSizing.withBroadcastBytes(findLargestBroadcastBytes(stage)));
    return new StageShape(isPartitioned(stage) ? choosePartitionCount(jobSizing) : 1, slices);
  }

  /** All exchanges of a job have one partition count, which keeps join inputs co-partitioned. */
  private int choosePartitionCount(StageSizing sizing) {
    return stages.values().stream()
        .filter(stage -> isPartitioned(stage) && stage.hasLayout())
        .mapToInt(StageExecution::getPartitionCount)
        .findFirst()
        .orElseGet(() -> sizing.choosePartitionCount(scanBytes));
  }

  private static long findLargestBroadcastBytes(StageExecution stage) {
    return IntStream.range(0, stage.producers.size())
        .filter(index -> stage.plan.exchanges().get(index).isBroadcast())
        .mapToLong(index -> stage.producers.get(index).statistics.outputBytes)
        .max()
        .orElse(0);
  }

  private static boolean isPartitioned(StageExecution stage) {
    return stage.plan.output() == PreparedStage.Output.PARTITIONED;
  }

  private static List<AdaptiveSlicing.Input> listPartitionedInputs(StageExecution stage) {
    return IntStream.range(0, stage.producers.size())
        .filter(index -> !stage.plan.exchanges().get(index).isBroadcast())
        .mapToObj(
            index ->
                new AdaptiveSlicing.Input(
                    index,
                    stage.plan.exchanges().get(index).divisibility(),
                    stage.producers.get(index).getTasks().size(),
                    stage.producers.get(index).statistics.partitionBytes))
        .toList();
  }

  WorkEstimate getRemainingWork() {
    WorkEstimate work = WorkEstimate.ZERO;
    for (StageExecution stage : stages.values()) {
      work = work.append(stage.getRemainingWork());
    }
    return work;
  }

  /** Returns the profile of each stage, and the size of the whole job under {@code jobKey}. */
  Map<Long, StageProfile> collectProfiles(long jobKey) {
    Map<Long, StageProfile> profiles = new LinkedHashMap<>();
    WorkEstimate work = WorkEstimate.ZERO;
    for (StageExecution stage : stages.values()) {
      StageProfile profile = stage.statistics.profile;
      if (profile.taskCount() > 0) {
        work = work.append(new WorkEstimate(profile.cpuNanos(), profile.maxCpuNanos()));
        profiles.put(stage.profileKey, profile);
        profiles.put(jobKey, work.toProfile());
      }
    }
    return profiles;
  }

  List<String> listBusyWorkerIds() {
    return stages.values().stream()
        .flatMap(stage -> stage.getTasks().stream())
        .flatMap(task -> task.attempts.stream())
        .map(attempt -> attempt.worker().getId())
        .distinct()
        .toList();
  }

  double getProgress() {
    return stages.values().stream()
        .mapToDouble(
            stage ->
                (double) stage.statistics.profile.taskCount()
                    / Math.max(1, stage.getTasks().size()))
        .average()
        .orElse(0);
  }
}
