package io.willow.coordinator.driver;

import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.BackgroundQueue;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.JobOutcome;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WorkerEvent;
import io.willow.scheduler.JobRank;
import io.willow.scheduler.QueueShares;
import org.jspecify.annotations.Nullable;

/**
 * Connects the parts that run one prepared job. An unavailable worker is forgotten entirely; if it
 * returns, its work is adopted exactly as after a driver failover.
 */
final class JobExecution {
  private static final int ATTEMPT_COUNTER_BITS = 24;

  private final BackgroundQueue background;
  private final StageGraph graph;
  private final JobAffinity affinity;
  private final WorkerLinks links;
  private final PushMerges merges;
  private final Forwarding forwarding;
  private final CrashIsolation isolation;
  private final TaskDivision division;
  private final RunningAttempts attempts;
  private final AttemptLauncher launcher;
  private final TaskOutputs outputs;
  private final JobAdoption adoption;
  private final ShuffleRetention retention;
  private final Runnable changeListener;

  JobExecution(
      DriverContext context,
      long jobId,
      long epoch,
      JobRank rank,
      QueueShares.Share<?> share,
      StageGraph graph,
      JobAffinity affinity,
      Runnable changeListener) {
    this.graph = graph;
    this.affinity = affinity;
    this.changeListener = changeListener;
    background = context.background();
    EventLoop loop = context.loop();
    ClusterState state = context.state();
    WorkerRegistry workers = context.workers();
    // The random session id keeps block ids unique even if a restored catalog reuses job ids.
    long firstAttemptNumber =
        ((context.sessionId() + epoch) << ATTEMPT_COUNTER_BITS) & Long.MAX_VALUE;
    links = new WorkerLinks(jobId, epoch);
    merges = new PushMerges(context.pushMergePolicy(), links, jobId, firstAttemptNumber);
    forwarding = new Forwarding(workers, context.pushMergePolicy(), jobId);
    isolation = new CrashIsolation(loop, workers, graph);
    division = new TaskDivision(loop, state, workers, graph, links);
    attempts =
        new RunningAttempts(
            loop,
            context.predictor(),
            state,
            workers.getPlacement(),
            share,
            links,
            isolation,
            changeListener);
    launcher =
        new AttemptLauncher(
            loop,
            state,
            workers,
            context.locator(),
            jobId,
            firstAttemptNumber,
            rank,
            share,
            affinity,
            links,
            merges,
            forwarding,
            isolation,
            attempts);
    outputs =
        new TaskOutputs(
            loop, state, workers, jobId, graph, links, merges, isolation, division, attempts);
    adoption = new JobAdoption(epoch, graph, links, division, attempts);
    retention =
        new ShuffleRetention(workers, context.sizingOptions(), links, outputs::releaseStage);
  }

  StageGraph getGraph() {
    return graph;
  }

  JobAffinity getAffinity() {
    return affinity;
  }

  Forwarding getForwarding() {
    return forwarding;
  }

  PushMerges getMerges() {
    return merges;
  }

  ShuffleRetention getRetention() {
    return retention;
  }

  TaskDivision getDivision() {
    return division;
  }

  CrashIsolation getIsolation() {
    return isolation;
  }

  RunningAttempts getAttempts() {
    return attempts;
  }

  TaskOutputs getOutputs() {
    return outputs;
  }

  int getAdoptingWorkerCount() {
    return links.getAdoptingCount();
  }

  boolean hasStartedTask() {
    return launcher.hasStartedTask();
  }

  @Nullable String getWaitReason() {
    return launcher.getWaitReason();
  }

  boolean isWaitingForDiskSpace() {
    return launcher.isWaitingForDiskSpace();
  }

  JobOutcome.Counters getCounters() {
    return launcher.getCounters(graph);
  }

  boolean shouldHoldBack(StageExecution stage) {
    return launcher.shouldHoldBack(stage);
  }

  void startNextTask(StageExecution stage, boolean mayExceedSlots) {
    launcher.startNextTask(stage, mayExceedSlots);
  }

  void speculateStragglers() {
    launcher.speculateStragglers(graph);
  }

  void onTaskSucceeded(WorkerSession worker, WorkerEvent.TaskSucceeded result) {
    outputs.onTaskSucceeded(worker, result, retention);
  }

  void releaseStage(StageExecution stage) {
    outputs.releaseStage(stage);
  }

  void discardOutput(TaskAttemptId id) {
    outputs.discardOutput(id);
  }

  void onBlockCorrupt(BlockId blockId) {
    outputs.onBlockCorrupt(blockId);
  }

  void onWorkerAvailable(WorkerSession worker) {
    adoption.onWorkerAvailable(worker);
  }

  void onStageHeld(WorkerSession worker, WorkerEvent.StageHeld held) {
    adoption.onStageHeld(worker, held);
  }

  void onJobAdopted(WorkerSession worker, WorkerEvent.JobAdopted adopted) {
    adoption.onJobAdopted(worker, adopted);
  }

  /** Keeps finished table files: they stay on disk until the job ends, even if forgotten. */
  void releaseIntermediateData() {
    launcher.clearWaitReason();
    for (StageExecution stage : graph.getStages()) {
      if (stage.plan.output() != PreparedStage.Output.TABLE) {
        releaseStage(stage);
        continue;
      }
      for (Task task : stage.getTasks()) {
        attempts.cancelAttempts(stage, task);
        task.failureCount = 0;
      }
    }
  }

  /** A worker can hold replicas of written blocks without having run a task. */
  boolean usesWorker(WorkerSession worker) {
    return links.hasWorker(worker) || outputs.hasReplicaOn(worker);
  }

  void onWorkerUnavailable(WorkerSession worker) {
    isolation.onWorkerUnavailable(worker, changeListener);
    merges.onWorkerUnavailable(worker);
    links.removeWorker(worker);
    for (StageExecution stage : graph.getStages()) {
      attempts.removeAttempts(stage, attempt -> attempt.worker().equals(worker));
    }
    outputs.onWorkerUnavailable(worker);
  }

  /** Returns all task slots. Workers keep the job's state for its next driver unless it ended. */
  void close(boolean hasJobEnded) {
    graph.getStages().forEach(stage -> attempts.removeAttempts(stage, _ -> true));
    if (hasJobEnded) {
      // One log entry may end many jobs, each with hundreds of workers.
      background.addAction(links::endJob);
    }
  }
}
