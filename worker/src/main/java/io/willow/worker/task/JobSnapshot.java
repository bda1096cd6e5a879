package io.willow.worker.task;

import io.willow.plan.node.InputRange;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.PartitionSizes;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.worker.shuffle.InputLostException;
import io.willow.worker.shuffle.ShuffleStore;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What a worker holds of a job at one instant: the answer to {@link WorkerCommand.AdoptJob}. */
record JobSnapshot(List<StageSnapshot> stages, Map<TaskAttemptId, InputRange> unfinishedAttempts) {
  record StageSnapshot(
      HeldStage.Definition definition, Map<TaskAttemptId, byte[]> succeededAttempts) {}

  static JobSnapshot of(HeldJob job) {
    Collection<HeldStage> stages = job.stages.values();
    return new JobSnapshot(
        stages.stream()
            .map(stage -> new StageSnapshot(stage.definition, Map.copyOf(stage.succeededAttempts)))
            .toList(),
        stages.stream()
            .flatMap(stage -> stage.unfinishedAttempts.values().stream())
            .collect(Collectors.toMap(TaskAttempt::getId, TaskAttempt::getRange)));
  }

  /** Blocks: partition sizes may be on disk, and together they may exceed the heap. */
  void sendTo(EventSink driver, WorkerCommand.AdoptJob command, ShuffleStore shuffle) {
    for (StageSnapshot stage : stages) {
      HeldStage.Definition definition = stage.definition;
      driver.send(
          new WorkerEvent.StageHeld(
              command.jobId(),
              command.epoch(),
              definition.stageId(),
              definition.partitionCount(),
              definition.driverState()));
      stage.succeededAttempts.forEach(
          (id, success) ->
              sendSuccess(driver, id, HeldStage.Success.CODEC.decode(success), shuffle));
    }
    driver.send(new WorkerEvent.JobAdopted(command.jobId(), command.epoch(), unfinishedAttempts));
  }

  private static void sendSuccess(
      EventSink driver, TaskAttemptId id, HeldStage.Success success, ShuffleStore shuffle) {
    PartitionSizes partitionSizes;
    try {
      partitionSizes = success.hasOutput() ? shuffle.readPartitionSizes(id) : PartitionSizes.NONE;
    } catch (InputLostException _) {
      return; // The driver reruns every attempt that is not reported.
    }
    driver.sendWithBackPressure(
        new WorkerEvent.TaskSucceeded(
            id,
            success.rowCount(),
            partitionSizes,
            success.encodedBytes(),
            success.maxRowBytes(),
            success.blocks(),
            success.statistics(),
            success.coverage(),
            null));
  }
}
