package io.willow.coordinator.driver.job;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.driver.preparation.PreparationAttempts;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.coordinator.driver.stage.PendingTasks;
import io.willow.coordinator.driver.stage.SharedStages;
import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.StageGraph;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.runtime.Offloader;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.runtime.ThreadEventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.StageLayout;
import io.willow.scheduler.AdaptiveSlicing;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.PushMergePolicy;
import io.willow.scheduler.QueueShares;
import io.willow.scheduler.SizingOptions;
import io.willow.scheduler.StageShape;
import io.willow.scheduler.StageSizing;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which stages of one job can run, fixes their layouts, and switches to fallback plans. */
public final class StageSequencer {
  private static final Logger LOG = LoggerFactory.getLogger(StageSequencer.class);
  private static final int MAX_LOCAL_TASK_COUNT = 4;

  private record ComputedLayout(
      StageLayout layout, PendingTasks tasks, Proposer.SizedCommand command) {}

  private final Map<StageExecution, CompletableFuture<ComputedLayout>> pendingLayouts =
      new HashMap<>();
  private final Offloader offloader;
  private final Runnable changeListener;
  private final ClusterState state;
  private final Proposer proposer;
  private final WorkerRegistry workers;
  private final SizingOptions sizingOptions;
  private final PushMergePolicy pushMergePolicy;
  private final DemandPredictor predictor;
  private final Job job;
  private final QueueShares.Share<?> share;
  private final long planFingerprint;
  private final JobExecution execution;
  private final StageGraph graph;
  private final SharedStages.Job sharedStages;
  private final long epoch;

  public StageSequencer(
      Offloader offloader,
      ClusterState state,
      Proposer proposer,
      WorkerRegistry workers,
      SizingOptions sizingOptions,
      PushMergePolicy pushMergePolicy,
      DemandPredictor predictor,
      Job job,
      QueueShares.Share<?> share,
      long planFingerprint,
      JobExecution execution,
      SharedStages.Job sharedStages,
      Runnable changeListener) {
    this.offloader = offloader;
    this.changeListener = changeListener;
    this.state = state;
    this.proposer = proposer;
    this.workers = workers;
    this.sizingOptions = sizingOptions;
    this.pushMergePolicy = pushMergePolicy;
    this.predictor = predictor;
    this.job = job;
    this.share = share;
    this.planFingerprint = planFingerprint;
    this.execution = execution;
    this.sharedStages = sharedStages;
    graph = execution.getGraph();
    epoch = requireNonNull(job.execution()).epoch();
  }

  /** Returns the stages that have a task to start now. */
  public List<StageExecution> advanceStages() {
    ClusterCapacity capacity =
        sharesSaturatedCluster()
            ? workers.getCapacity().getSaturatedShare(countCompetingJobs())
            : workers.getCapacity().getTaskShare(countCompetingJobs());
    for (StageExecution stage : graph.findStagesWithNewHotKey()) {
      if (capacity.workerCount() > 0 && trySwitchPlan(stage)) {
        break;
      }
    }
    graph.getStages().forEach(execution.getRetention()::startNextPassIfDue);
    sharedStages.updateSources();
    List<StageExecution> runnableStages =
        capacity.workerCount() == 0 ? List.of() : graph.findRunnableStages();
    sharedStages.publishProgress();
    for (StageExecution stage : runnableStages) {
      if (!stage.hasLayout()) {
        if (!pendingLayouts.containsKey(stage)) {
          if (!stage.sharing.isCopying() && trySwitchPlan(stage)) {
            return advanceStages();
          }
          if (!(prepareShape(stage, capacity) instanceof Supplier<StageShape> shape)) {
            stage.sharing.stopCopying();
            return advanceStages();
          }
          pendingLayouts.put(stage, computeLayout(stage, shape, capacity));
        }
        if (!requireNonNull(pendingLayouts.get(stage)).isDone()) {
          continue;
        }
        fixLayout(
            stage,
            ThreadEventLoop.joinUnwrapped(requireNonNull(pendingLayouts.remove(stage))),
            capacity);
        if (!stage.hasUnstartedTasks()) { // Every task waits for another pass.
          return advanceStages();
        }
      }
    }
    return runnableStages.stream()
        .filter(StageExecution::hasLayout)
        .filter(execution.getIsolation()::mayStartTask)
        .filter(
            stage ->
                stage.sharing.isCopying()
                    || (execution.getMerges().prepareInputs(stage)
                        && !execution.shouldHoldBack(stage)))
        .toList();
  }

  /** Returns whether the job's CPU time matters more than its duration. */
  private boolean sharesSaturatedCluster() {
    return state.getJobs().getRun(job).spec().priority() <= 0
        && workers.getCapacity().isSaturatedBy(countCompetingJobs());
  }

  /** Returns the number of equal parts of the cluster of which this job gets one. */
  private int countCompetingJobs() {
    int queueJobCount =
        state
            .getJobs()
            .getQueues()
            .getQueue(state.getJobs().getRun(job).spec().scheduling().queue())
            .runningJobCount();
    return Math.min(
        state.getJobs().getRunningJobCount(),
        (int) Math.ceil(queueJobCount / share.getClusterFraction()));
  }

  private boolean trySwitchPlan(StageExecution stage) {
    // The decision is final, so a worker that is briefly suspected must not change it.
    ClusterCapacity capacity = workers.getTopology().getMemberCapacity();
    int jobCoreCount = capacity.getJobShare(state.getJobs().getRunningJobCount()).coreCount();
    PreparedJob.Fallback fallback =
        graph
            .findFallback(
                stage, jobCoreCount, capacity.coreCount(), computeHiddenStragglerBytes(capacity))
            .orElse(null);
    if (fallback == null
        || PreparationAttempts.findRefusal(workers.listUnremovedWorkers(), fallback.stages())
            != null) {
      return false;
    }
    LOG.info(
        "Job {} switches plans: stage {} has a {}", job.id(), stage.plan.id(), fallback.trigger());
    graph.getStages().forEach(execution.getRetention()::releaseIfTrimmed);
    graph.switchPlan(fallback).forEach(execution::releaseReplacedStage);
    graph.predictWork(predictor, state.getProfiles());
    return true;
  }

  /** Other jobs hide no straggler of a job that is urgent, or that further jobs wait for. */
  private long computeHiddenStragglerBytes(ClusterCapacity capacity) {
    return job.spec().downstreamBytes() > 0 || state.getJobs().getRun(job).spec().priority() > 0
        ? 0
        : AdaptiveSlicing.computeHiddenStragglerBytes(
            share.getJobs().getOtherWorkNanos(job.id()), capacity);
  }

  /** Returns null if the stage cannot take the slices of the stage that it was to copy. */
  private @Nullable Supplier<StageShape> prepareShape(
      StageExecution stage, ClusterCapacity capacity) {
    // The partitions of the larger share reveal a hot key, and let later stages use more cores.
    int partitionCount =
        graph.choosePartitionCount(
            stage,
            createSizing(stage, workers.getCapacity().getJobShare(countCompetingJobs())),
            sharedStages::alignPartitionCount);
    if (!stage.sharing.isCopying()) {
      // A task that spans files aggregates more rows at once, but can run on fewer workers.
      BitSet colocatedStarts =
          sharesSaturatedCluster()
              ? stage.plan.findColocatedStarts(state.getCatalog()::getReplicas)
              : new BitSet();
      return graph.prepareShape(
          stage, createSizing(stage, capacity), partitionCount, colocatedStarts);
    }
    return stage.sharing.findCopiedShape(partitionCount) instanceof StageShape shape
        ? () -> shape
        : null;
  }

  private StageSizing createSizing(StageExecution stage, ClusterCapacity capacity) {
    return stage.createSizing(sizingOptions, workers.getShuffleBudget().getShare(capacity));
  }

  private CompletableFuture<ComputedLayout> computeLayout(
      StageExecution stage, Supplier<StageShape> shape, ClusterCapacity capacity) {
    long deferredBytes = sizingOptions.getDeferredTaskBytes(workers.getShuffleBudget());
    return offloader.compute(
        StageGraph.countInputs(stage),
        () -> {
          StageLayout layout = new StageLayout(epoch, shape.get());
          return new ComputedLayout(
              layout,
              new PendingTasks(layout.shape().tasks(), deferredBytes, capacity.coreCount()),
              proposer.measureCommand(
                  new Command.FixLayout(job.id(), planFingerprint, stage.plan.id(), layout)));
        },
        changeListener);
  }

  /** Returns 1 only if the output should stay on its host, whose writers then do not compress. */
  private int estimateReaderHostCount(StageExecution stage, int workerCount) {
    int hostCount = Math.min(Math.max(2, workerCount), workers.getTopology().getHostCount());
    // A single partition may be broadcast.
    if (!sharesSaturatedCluster() || stage.plan.output() != PreparedStage.Output.PARTITIONED) {
      return hostCount;
    }
    // One worker reserves a few tasks, and readers fill the slots of the workers with their input.
    int taskCount = stage.getSliceCount();
    return taskCount <= MAX_LOCAL_TASK_COUNT ? 1 : Math.min(hostCount, 1 + taskCount / 2);
  }

  private void fixLayout(StageExecution stage, ComputedLayout computed, ClusterCapacity capacity) {
    stage.setLayout(computed.layout(), computed.tasks());
    stage.isOutputLarge =
        workers.getShuffleBudget().getShare(capacity).shouldCompress(stage.predictOutputBytes());
    int workerCount = execution.getAffinity().getWorkerCount();
    if (workers.getFeatureLevel() >= 9) {
      stage.readerHostCount = estimateReaderHostCount(stage, workerCount);
    }
    // A merge could outlive the evaluation that it was made of.
    stage.mayBePushed =
        !stage.plan.isNondeterministic()
            && pushMergePolicy.mayPush(
                stage.getLayout().shape(), workerCount, workers.getCapacity());
    // Among several jobs, some use the network while others use the cores.
    if (capacity.equals(workers.getCapacity())) {
      stage.forwardTargets = execution.getForwarding().chooseTargets(stage);
    }
    // Tasks start without waiting for the log. If the layout is never committed, the next
    // driver discards their output.
    proposer.proposeLazily(computed.command());
  }
}
