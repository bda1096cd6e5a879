package io.willow.coordinator.driver.job;

import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.driver.stage.SharedStages;
import io.willow.coordinator.driver.stage.StageGraph;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.rpc.control.WorkerEvent;
import io.willow.scheduler.JobRank;

/** The parts of a job's driver that exist once the job is planned. */
public record RunningJob(
    PreparedJob plan,
    JobRank rank,
    JobExecution execution,
    StageSequencer sequencer,
    SharedStages.Job sharedStages,
    ReattachmentBarrier adoption,
    RetryPolicy retryPolicy) {
  /** {@code changeListener} runs when a timer has changed the job. */
  public interface Factory {
    RunningJob startJob(PreparedJob plan, Runnable changeListener);
  }

  public StageGraph getGraph() {
    return execution.getGraph();
  }

  public void onWorkerEvent(WorkerSession worker, WorkerEvent event) {
    switch (event) {
      case WorkerEvent.TaskSucceeded succeeded -> execution.onTaskSucceeded(worker, succeeded);
      case WorkerEvent.TaskFailed failed -> retryPolicy.handleFailure(worker, failed);
      case WorkerEvent.TaskCrashed crash -> execution.getIsolation().onTaskCrashed(worker, crash);
      case WorkerEvent.BlockCorrupt corrupt -> execution.onBlockCorrupt(corrupt.blockId());
      case WorkerEvent.BlockReplicated replicated ->
          execution.onBlockReplicated(worker, replicated);
      case WorkerEvent.OutputCopied copied ->
          execution.getOutputs().onOutputCopied(worker, copied, execution.getRetention());
      case WorkerEvent.MergeEvent merge -> execution.getMerges().onMergeEvent(merge);
      case WorkerEvent.StageHeld held -> execution.onStageHeld(worker, held);
      case WorkerEvent.JobAdopted adopted -> execution.onJobAdopted(worker, adopted);
      default -> throw new IllegalArgumentException("Not a job event: " + event);
    }
  }

  /** Call once every stage is complete. */
  public QueryOutput getQueryOutput() {
    // A client may now receive parts, which only this plan can continue.
    getGraph().discardFallbacks();
    return new QueryOutput(
        plan.result(),
        getGraph().getFinalOutputs().stream()
            .map(
                output ->
                    new QueryOutput.Part(
                        output.worker().getInfo().address(),
                        output.id(),
                        output.startPosition(),
                        output.fingerprint()))
            .toList(),
        getGraph().getStages().stream().mapToInt(stage -> stage.invalidationCount).sum());
  }
}
