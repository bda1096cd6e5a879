package io.willow.coordinator.driver;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.driver.commit.ExternalCommit;
import io.willow.coordinator.driver.commit.JobCommit;
import io.willow.coordinator.driver.commit.TableFileRelease;
import io.willow.coordinator.driver.job.JobExecution;
import io.willow.coordinator.driver.job.JobReattachment;
import io.willow.coordinator.driver.job.ReattachmentBarrier;
import io.willow.coordinator.driver.job.RetryPolicy;
import io.willow.coordinator.driver.job.RunningJob;
import io.willow.coordinator.driver.job.StageSequencer;
import io.willow.coordinator.driver.preparation.DriverLog;
import io.willow.coordinator.driver.preparation.JobPreparer;
import io.willow.coordinator.driver.preparation.PreparationAttempts;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.driver.shuffle.Forwarding;
import io.willow.coordinator.driver.shuffle.OutputReplicas;
import io.willow.coordinator.driver.shuffle.PushMerges;
import io.willow.coordinator.driver.shuffle.RecomputationCost;
import io.willow.coordinator.driver.shuffle.ShuffleRetention;
import io.willow.coordinator.driver.stage.SharedStages;
import io.willow.coordinator.driver.stage.StageGraph;
import io.willow.coordinator.driver.stage.WorkerLinks;
import io.willow.coordinator.driver.task.AttemptLauncher;
import io.willow.coordinator.driver.task.CrashIsolation;
import io.willow.coordinator.driver.task.JobAffinity;
import io.willow.coordinator.driver.task.RunningAttempts;
import io.willow.coordinator.driver.task.TaskDivision;
import io.willow.coordinator.driver.task.TaskOutputs;
import io.willow.coordinator.membership.BlockLocator;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.runtime.BackgroundQueue;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.runtime.Offloader;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.Run;
import io.willow.rpc.TaskAttemptId;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.JobRank;
import io.willow.scheduler.PushMergePolicy;
import io.willow.scheduler.QueueShares;
import io.willow.scheduler.SizingOptions;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds a job's driver from its parts, and gives each part only the components that it uses. */
public final class DriverFactory {
  private final long sessionId;
  private final EventLoop loop;
  private final Offloader offloader;
  private final BackgroundQueue background;
  private final ClusterState state;
  private final Proposer proposer;
  private final WorkerRegistry workers;
  private final BlockLocator locator;
  private final JobPreparer preparer;
  private final SizingOptions sizingOptions;
  private final PushMergePolicy pushMergePolicy;
  private final DemandPredictor predictor;
  private final SharedStages sharedStages;

  public DriverFactory(
      long sessionId,
      EventLoop loop,
      Offloader offloader,
      BackgroundQueue background,
      ClusterState state,
      Proposer proposer,
      WorkerRegistry workers,
      BlockLocator locator,
      JobPreparer preparer,
      SizingOptions sizingOptions,
      PushMergePolicy pushMergePolicy,
      DemandPredictor predictor) {
    this.sessionId = sessionId;
    this.loop = loop;
    this.offloader = offloader;
    this.background = background;
    this.state = state;
    this.proposer = proposer;
    this.workers = workers;
    this.locator = locator;
    this.preparer = preparer;
    this.sizingOptions = sizingOptions;
    this.pushMergePolicy = pushMergePolicy;
    this.predictor = predictor;
    sharedStages = new SharedStages(loop);
  }

  JobDriver createDriver(
      Job job, QueueShares.Share<JobDriver> share, Consumer<JobDriver> changeListener) {
    DriverLog log = new DriverLog(loop, state, proposer, job);
    ExternalCommit externalCommit = new ExternalCommit(loop, preparer, job, log);
    return new JobDriver(
        loop,
        workers,
        job,
        state.getJobs().getRun(job).spec(),
        share,
        new PreparationAttempts(loop, state, workers, preparer, job, log),
        (plan, listener) -> startJob(job, share, plan, listener),
        counters -> new JobCommit(state, proposer, externalCommit, job, counters),
        changeListener);
  }

  private RunningJob startJob(
      Job job, QueueShares.Share<?> share, PreparedJob plan, Runnable changeListener) {
    Job.Execution assignment = requireNonNull(job.execution());
    Run run = state.getJobs().getRun(job);
    StageGraph graph = new StageGraph(plan);
    // A different fingerprint means that attached files changed: the job then starts afresh.
    if (assignment.planFingerprint() == plan.fingerprint()) {
      graph.restoreLayouts(assignment.layouts());
    }
    graph.predictWork(predictor, state.getProfiles());
    JobRank rank =
        JobRank.ofStartedJob(
            run.submittedAtMillis(),
            run.spec().priority(),
            graph.getRemainingWork(),
            loop.getWallClockMillis() - run.submittedAtMillis(),
            run.jobCount(),
            workers.getCapacity());
    JobAffinity affinity =
        new JobAffinity(state, workers, graph.getScanBytes(), run.spec().priority());
    JobExecution execution =
        createExecution(
            job.id(),
            assignment.epoch(),
            rank,
            share,
            graph,
            affinity,
            plan.committer() == null
                ? new TableFileRelease(state, proposer, workers, job.id(), assignment.epoch())
                : null,
            changeListener);
    ReattachmentBarrier adoption = new ReattachmentBarrier(loop, job, execution, changeListener);
    adoption.beginAdoption(workers);
    SharedStages.Job shared =
        sharedStages.addJob(job.runId(), rank.millis(), graph, changeListener);
    return new RunningJob(
        plan,
        rank,
        execution,
        new StageSequencer(
            offloader,
            state,
            proposer,
            workers,
            sizingOptions,
            pushMergePolicy,
            predictor,
            job,
            share,
            plan.fingerprint(),
            execution,
            shared,
            changeListener),
        shared,
        adoption,
        new RetryPolicy(workers, execution));
  }

  private JobExecution createExecution(
      long jobId,
      long epoch,
      JobRank rank,
      QueueShares.Share<?> share,
      StageGraph graph,
      JobAffinity affinity,
      @Nullable TableFileRelease tableFiles,
      Runnable changeListener) {
    long firstAttemptNumber = TaskAttemptId.computeFirstAttempt(sessionId, epoch);
    WorkerLinks links = new WorkerLinks(jobId, epoch);
    PushMerges merges = new PushMerges(workers, pushMergePolicy, links, jobId, firstAttemptNumber);
    Forwarding forwarding = new Forwarding(workers, pushMergePolicy, jobId);
    CrashIsolation isolation = new CrashIsolation(loop, workers, graph);
    TaskDivision division = new TaskDivision(loop, state, workers, graph, links);
    RunningAttempts attempts =
        new RunningAttempts(
            loop,
            predictor,
            state,
            workers.getPlacement(),
            share,
            links,
            isolation,
            changeListener);
    AttemptLauncher launcher =
        new AttemptLauncher(
            loop,
            state,
            workers,
            locator,
            jobId,
            firstAttemptNumber,
            rank,
            share,
            affinity,
            links,
            merges,
            forwarding,
            isolation,
            attempts,
            division);
    OutputReplicas replicas = new OutputReplicas(loop, state, workers, graph, links);
    TaskOutputs outputs =
        new TaskOutputs(
            loop, state, workers, jobId, graph, links, merges, isolation, division, attempts,
            replicas);
    JobReattachment adoption = new JobReattachment(epoch, graph, links, division, attempts);
    ShuffleRetention retention =
        new ShuffleRetention(
            workers,
            sizingOptions,
            graph,
            links,
            replicas,
            new RecomputationCost(workers, share::getJobFraction),
            outputs::releaseStage);
    return new JobExecution(
        background,
        graph,
        affinity,
        links,
        merges,
        forwarding,
        isolation,
        division,
        attempts,
        launcher,
        outputs,
        adoption,
        retention,
        tableFiles,
        changeListener);
  }
}
