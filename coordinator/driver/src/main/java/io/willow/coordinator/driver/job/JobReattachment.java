package io.willow.coordinator.driver.job;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.StageGraph;
import io.willow.coordinator.driver.stage.Task;
import io.willow.coordinator.driver.stage.WorkerLinks;
import io.willow.coordinator.driver.task.RunningAttempts;
import io.willow.coordinator.driver.task.TaskDivision;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.plan.node.InputCoverage;
import io.willow.plan.node.InputRange;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WorkerEvent;
import java.util.List;

/** Takes over what a worker holds of one job, after a driver failover or the worker's return. */
public final class JobReattachment {
  private final long epoch;
  private final StageGraph graph;
  private final WorkerLinks links;
  private final TaskDivision division;
  private final RunningAttempts attempts;

  public JobReattachment(
      long epoch,
      StageGraph graph,
      WorkerLinks links,
      TaskDivision division,
      RunningAttempts attempts) {
    this.epoch = epoch;
    this.graph = graph;
    this.links = links;
    this.division = division;
    this.attempts = attempts;
  }

  void onWorkerAvailable(WorkerSession worker) {
    if (links.needsAdoption(worker)) {
      links.beginAdoption(worker);
    }
  }

  void onStageHeld(WorkerSession worker, WorkerEvent.StageHeld held) {
    if (held.epoch() == epoch && links.isAdopting(worker)) {
      links.adoptStage(worker, held, graph.findStage(held.stageId()));
    }
  }

  void onJobAdopted(WorkerSession worker, WorkerEvent.JobAdopted adopted) {
    if (adopted.epoch() != epoch || !links.isAdopting(worker)) {
      return;
    }
    adopted.unfinishedAttempts().forEach((id, range) -> adoptAttempt(worker, id, range));
    links.endAdoption(worker);
  }

  private void adoptAttempt(WorkerSession worker, TaskAttemptId id, InputRange range) {
    Task task = division.findUncoveredPart(id, range);
    if (task == null
        || !links.isAdoptable(worker, id)
        || (!task.range.equals(range) && !task.attempts.isEmpty())) {
      links.cancelAttempt(worker, id);
      return;
    }
    StageExecution stage = graph.getStage(id.stageId());
    Task part =
        division.extractPart(
            stage, task, new InputCoverage(range, task.share / 2, 0, List.of(), 0));
    attempts.addAttempt(stage, requireNonNull(part), id, worker, /* isAdopted= */ true);
  }
}
