package io.willow.coordinator.driver;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.driver.task.JobAffinity;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.BackgroundQueue;
import io.willow.coordinator.runtime.CoalescedAction;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Job;
import io.willow.memory.TaskSpec;
import io.willow.rpc.control.TaskFailure;
import io.willow.rpc.control.WorkerEvent;
import io.willow.scheduler.JobQueue;
import io.willow.scheduler.QueueShares;
import io.willow.scheduler.SizingOptions;
import io.willow.scheduler.WorkerSlots;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The drivers of the jobs assigned to this coordinator. It routes worker events to them and gives
 * each free task slot to the first runnable job in rank order, as soon as either appears.
 */
public final class DriverManager implements WorkerRegistry.Listener {
  static final Comparator<JobDriver> RANK_ORDER =
      Comparator.comparingLong(JobDriver::getRank).thenComparingLong(JobDriver::getJobId);

  /** Bounds the time for which one round of placement delays other events. */
  private static final int MAX_STARTS_PER_ROUND = 128;

  private static final long MAX_ROUND_MILLIS = 10;

  /**
   * Each round examines the jobs that wait for certain workers again. The next one is delayed in
   * proportion to their number, so that this takes a few percent of the loop.
   */
  private static final int WAITING_JOBS_PER_PAUSE_MILLI = 64;

  /** Planning pauses while this many jobs wait for slots, because plans and splits are large. */
  private static final int MIN_BACKLOG_LIMIT = 128;

  /** Bridges the time until the history has a job's stages. */
  private static final int MAX_ENDED_JOB_STATISTICS = 512;

  private final long sessionId;
  private final EventLoop loop;
  private final BackgroundQueue background;
  private final ClusterState state;
  private final WorkerRegistry workers;
  private final DriverFactory factory;
  private final Runnable queryListener;
  private final Consumer<JobProgress> endListener;
  private final Map<Long, JobDriver> drivers = new LinkedHashMap<>();
  private final JobQueue<JobDriver> queue = new JobQueue<>();
  private final QueueShares<JobDriver> shares = new QueueShares<>();
  private final Collection<JobDriver> runnableDrivers = queue.getRunnableJobs();
  private final SequencedMap<Long, JobProgress> endedJobs = new LinkedHashMap<>();

  /** Kept until their job ends, to release it on workers that no later driver has reached. */
  private final Map<Long, List<JobDriver>> replacedDrivers = new LinkedHashMap<>();

  /** Assigned to this process, but without a driver until the operator resumes them. */
  private final Set<Long> heldJobIds = new TreeSet<>();

  private final SequencedSet<JobDriver> deferredDrivers = new LinkedHashSet<>();
  private final NavigableSet<JobDriver> startedDrivers = new TreeSet<>(RANK_ORDER);
  private final Set<JobDriver> preparingDrivers = new HashSet<>();
  private final StarvationDetector<JobDriver> starvation = new StarvationDetector<>();
  private final CoalescedAction preparationRound;
  private final CoalescedAction placementRound;

  /**
   * The jobs whose preferred workers have no free slot, and whether each is also delayed. A round
   * frees no slot, so that holds until its end.
   */
  private final Map<JobDriver, Boolean> delayFlagsByWaitingDriver = new HashMap<>();

  private boolean isPlacementPaused;
  private boolean hasSkippedRound;
  private final DiskPressurePolicy diskPressure;
  private final MemoryAdmission memoryAdmission;

  /** Whether the last round of placement left a free slot because jobs wait for memory. */
  private boolean isWaitingForMemory;

  /** {@code queryListener} runs after each change of the driver of a query. */
  public DriverManager(
      long sessionId,
      EventLoop loop,
      BackgroundQueue background,
      ClusterState state,
      WorkerRegistry workers,
      SizingOptions sizingOptions,
      DriverFactory factory,
      Runnable queryListener,
      Consumer<JobProgress> endListener) {
    this.endListener = endListener;
    this.sessionId = sessionId;
    this.loop = loop;
    this.background = background;
    this.state = state;
    this.workers = workers;
    this.factory = factory;
    this.queryListener = queryListener;
    preparationRound = new CoalescedAction(loop, this::prepareDeferredJobs);
    placementRound = new CoalescedAction(loop, this::runPlacementRound);
    diskPressure = new DiskPressurePolicy(loop, state, workers, drivers.values());
    memoryAdmission = new MemoryAdmission(loop, state, workers, sizingOptions, drivers.values());
  }

  public @Nullable JobDriver findDriver(long jobId) {
    return drivers.get(jobId);
  }

  /** Starts, replaces or stops the job's local driver to match the replicated state. */
  public void reconcileJob(long jobId) {
    heldJobIds.remove(jobId);
    Job job = state.getJobs().findJob(jobId);
    Job.Execution execution = job == null ? null : job.execution();
    if (execution == null) {
      Stream.ofNullable(replacedDrivers.remove(jobId))
          .flatMap(List::stream)
          .forEach(replaced -> replaced.close(true));
    }
    JobDriver previous = drivers.get(jobId);
    if (previous != null) {
      if (execution != null && execution.epoch() == previous.getEpoch()) {
        return;
      }
      closeDriver(previous, execution == null);
    }
    if (job != null && execution != null && execution.sessionId() == sessionId) {
      // Only a driver can settle the pending commit of a cancelled job.
      if (state.getJobs().isHeld(jobId)
          && state.getCatalog().findDeferredCancellation(jobId) == null) {
        heldJobIds.add(jobId);
        return;
      }
      JobDriver driver =
          factory.createDriver(
              job,
              shares.addJob(state.getJobs().getRun(job).spec().scheduling().queue()),
              this::onDriverChanged);
      drivers.put(jobId, driver);
      updateShares();
      if (execution.layouts().isEmpty()
          && !driver.getShare().isNextTaskGuaranteed()
          && state.getJobs().getRun(job).spec().priority() <= 0) {
        deferredDrivers.add(driver);
        preparationRound.request();
      } else {
        driver.prepareJob();
      }
    }
  }

  /** Call after the state was replaced by a snapshot. */
  public void reconcileAllJobs() {
    List.copyOf(drivers.keySet()).forEach(this::reconcileJob);
    List.copyOf(replacedDrivers.keySet()).forEach(this::reconcileJob);
    state.getJobs().listRunningJobs().reversed().forEach(job -> reconcileJob(job.id()));
  }

  private void closeDriver(JobDriver driver, boolean hasJobEnded) {
    drivers.remove(driver.getJobId());
    deferredDrivers.remove(driver);
    diskPressure.removeDriver(driver);
    memoryAdmission.removeDriver(driver);
    startedDrivers.remove(driver);
    driver.close(hasJobEnded);
    shares.removeJob(driver.getShare());
    updateShares();
    if (hasJobEnded) {
      JobProgress progress = driver.getProgress(true);
      endedJobs.put(driver.getJobId(), progress);
      endListener.accept(progress);
      if (endedJobs.size() > MAX_ENDED_JOB_STATISTICS) {
        endedJobs.pollFirstEntry();
      }
    } else {
      replacedDrivers.computeIfAbsent(driver.getJobId(), _ -> new ArrayList<>()).add(driver);
    }
  }

  private void updateShares() {
    shares.updateShares(
        state.getJobs().getQueues().listQueues().stream()
            .filter(status -> status.runningJobCount() > 0)
            .map(
                status ->
                    new QueueShares.Load(
                        status.name(),
                        status.weight(),
                        status.runningJobCount(),
                        status.maxCoreCount()))
            .toList(),
        workers.getCapacity().coreCount());
    placementRound.request();
  }

  private void onDriverChanged(JobDriver driver) {
    driver.updateQueue(queue);
    driver.updateQueue(driver.getShare().getJobs());
    preparingDrivers.remove(driver);
    if (canPrepareJob()) {
      preparationRound.request();
    }
    if (canStartTask()) {
      placementRound.request();
    }
    if (driver.isQuery()) {
      queryListener.run();
    }
  }

  private boolean canPrepareJob() {
    return !deferredDrivers.isEmpty()
        && preparingDrivers.size() + runnableDrivers.size() - shares.countCappedJobs()
            < getBacklogLimit();
  }

  private void prepareDeferredJobs() {
    while (canPrepareJob()) {
      JobDriver driver = deferredDrivers.removeFirst();
      preparingDrivers.add(driver);
      driver.prepareJob();
    }
  }

  /** A long query that fills the cap of its queue must not block a short one. */
  private @Nullable JobDriver findJobAboveCap() {
    return shares.isContended() ? shares.findJobAboveCap(JobDriver::isStalledShortStatement) : null;
  }

  private boolean canStartTask() {
    if (findJobAboveCap() != null) {
      return true;
    }
    if (isChosenByShare()) {
      return chooseByShare() != null;
    }
    return !runnableDrivers.isEmpty()
        && (workers.getPlacement().hasFreeSlot()
            || getNextDriver().mayExceedSlots()
            || mayOvertake(getNextDriver()));
  }

  /**
   * A small stage does not wait for the slots of a job whose tasks its own would preempt. A cluster
   * of several groups frees a slot often enough, and its jobs must keep to their groups.
   */
  private boolean mayOvertake(JobDriver driver) {
    return !startedDrivers.isEmpty()
        && workers.getTopology().getGroupCount() <= 1
        && startedDrivers.last().getRank() - driver.getRank() > TaskSpec.PREEMPTION_RANK_GAP
        && driver.isNextStageSmall()
        && workers.getPlacement().hasOverflowSlot();
  }

  /** A small stage of raised priority, such as a query's, precedes the jobs of every queue. */
  private boolean isChosenByShare() {
    return shares.isContended()
        && !runnableDrivers.isEmpty()
        && (!getNextDriver().mayExceedSlots() || getNextDriver().getShare().isAtCap());
  }

  private @Nullable JobDriver chooseByShare() {
    return shares.chooseJob(workers.getPlacement().hasFreeSlot());
  }

  private JobDriver getNextDriver() {
    return queue.getNextJob(workers.getCapacity().coreCount());
  }

  private void runPlacementRound() {
    if (isPlacementPaused) {
      hasSkippedRound = true;
      return;
    }
    startTasks();
    long pauseMillis = delayFlagsByWaitingDriver.size() / WAITING_JOBS_PER_PAUSE_MILLI;
    delayFlagsByWaitingDriver.clear();
    if (pauseMillis > 0) {
      isPlacementPaused = true;
      loop.schedule(pauseMillis, this::resumePlacement);
    }
  }

  private void resumePlacement() {
    isPlacementPaused = false;
    if (hasSkippedRound) {
      hasSkippedRound = false;
      placementRound.request();
    }
  }

  /**
   * The jobs of one run end together, so only another run's can make a job wait without a bound.
   */
  private boolean isWaitingForOtherRun(JobDriver driver) {
    return driver.isWaitingForSlot()
        && !startedDrivers.isEmpty()
        && !startedDrivers.first().getRunId().equals(driver.getRunId());
  }

  /** The boost keeps the task from waiting again on its worker. */
  private void startStarvedTask() {
    long nowMillis = loop.getElapsedMillis();
    if ((workers.getPlacement().hasFreeSlot() || workers.getPlacement().hasOverflowSlot())
        && starvation.findStarvedJob(
                candidate -> candidate.isWaitingForSlot() && !candidate.getShare().isAtCap(),
                this::getNextDriver,
                nowMillis)
            instanceof JobDriver driver) {
      starvation.recordStart(driver, nowMillis);
      if (memoryAdmission.admitsTask(driver)) {
        memoryAdmission.onStartingTask(driver);
        startedDrivers.add(driver);
        driver.startNextTask(/* overtakes= */ true, driver.getRank() - TaskSpec.RANK_BOOST);
      }
    }
  }

  private void startTasks() {
    isWaitingForMemory = false;
    startStarvedTask();
    long endMillis = loop.getElapsedMillis() + MAX_ROUND_MILLIS;
    for (int count = 0;
        count < MAX_STARTS_PER_ROUND && loop.getElapsedMillis() < endMillis && canStartTask();
        count++) {
      JobDriver driver = chooseDriver();
      if (driver == null) {
        return;
      }
      if (!memoryAdmission.admitsTask(driver)) {
        if (!workers.getPlacement().hasFreeSlot()) {
          return;
        }
        driver =
            runnableDrivers.stream()
                .limit(getBacklogLimit())
                .filter(candidate -> !candidate.getShare().isAtCap())
                .filter(memoryAdmission::admitsBackfill)
                .findFirst()
                .orElse(null);
      }
      if (driver == null) {
        isWaitingForMemory = true;
        return;
      }
      memoryAdmission.onStartingTask(driver);
      startedDrivers.add(driver);
      delayFlagsByWaitingDriver.remove(driver);
      driver.startNextTask(
          mayOvertake(driver), queue.getInheritedRank(driver, workers.getCapacity().coreCount()));
    }
  }

  /**
   * Returns the first runnable job that accepts a free worker, or else the first that is not
   * delayed. Returns null if all are delayed, and no worker is about to run out of tasks.
   */
  private @Nullable JobDriver chooseDriver() {
    if (findJobAboveCap() instanceof JobDriver driver) {
      return driver;
    }
    if (isChosenByShare()) {
      JobDriver next = requireNonNull(chooseByShare());
      return next.isDelayed() ? chooseUndelayedDriver(next.getShare().getJobs()) : next;
    }
    if ((workers.getTopology().getGroupCount() > 1 || workers.getCapacity().hasSeveralPageCaches())
        && workers.getPlacement().sampleFreeWorker() instanceof WorkerSlots worker) {
      JobDriver accepting = chooseDriver(queue, driver -> acceptsWorker(driver, worker));
      if (!accepting.isDelayed() && memoryAdmission.admitsTask(accepting)) {
        return accepting;
      }
    }
    return chooseUndelayedDriver(queue);
  }

  private boolean acceptsWorker(JobDriver driver, WorkerSlots worker) {
    if (delayFlagsByWaitingDriver.containsKey(driver)) {
      return false;
    }
    boolean isAccepted = driver.acceptsWorker(worker);
    if (!isAccepted && !isDelayed(driver) && driver.isGroupFull()) {
      delayFlagsByWaitingDriver.put(driver, false);
    }
    return isAccepted;
  }

  private boolean isDelayed(JobDriver driver) {
    if (delayFlagsByWaitingDriver.get(driver) instanceof Boolean wasDelayed) {
      return wasDelayed;
    }
    boolean isDelayed = driver.isDelayed();
    if (isDelayed) {
      delayFlagsByWaitingDriver.put(driver, true);
    }
    return isDelayed;
  }

  private @Nullable JobDriver chooseUndelayedDriver(JobQueue<JobDriver> jobs) {
    JobDriver driver = chooseDriver(jobs, candidate -> !isDelayed(candidate));
    return driver.isDelayed() && !workers.getPlacement().hasUnderloadedWorker() ? null : driver;
  }

  private JobDriver chooseDriver(JobQueue<JobDriver> jobs, Predicate<JobDriver> isPreferred) {
    return jobs.chooseJob(
        workers.getCapacity().coreCount(),
        getBacklogLimit(),
        driver -> !driver.getShare().isAtCap() && isPreferred.test(driver));
  }

  private int getBacklogLimit() {
    return Math.max(
        MIN_BACKLOG_LIMIT, JobAffinity.MIN_JOBS_PER_GROUP * workers.getTopology().getGroupCount());
  }

  public void onJobEvent(long jobId, WorkerSession worker, WorkerEvent event) {
    JobDriver driver = drivers.get(jobId);
    if (driver != null) {
      driver.onWorkerEvent(worker, event);
      if (event instanceof WorkerEvent.TaskFailed failed
          && failed.failure() instanceof TaskFailure.DiskFull) {
        diskPressure.onDiskFull(driver, driver.getFailureCount(failed.attemptId()));
      }
    }
  }

  /**
   * A merge event may cause a command to every source worker, so task starts overtake it. That is
   * safe because a driver ignores the events of a merge that it has discarded meanwhile.
   */
  public void onMergeEvent(WorkerSession worker, WorkerEvent.MergeEvent event) {
    background.addAction(() -> onJobEvent(event.outputId().jobId(), worker, event));
  }

  @Override
  public void onWorkerAvailable(WorkerSession worker) {
    drivers.values().forEach(driver -> driver.onWorkerAvailable(worker));
  }

  @Override
  public void onWorkerUnavailable(WorkerSession worker) {
    drivers.values().forEach(driver -> driver.onWorkerUnavailable(worker));
  }

  @Override
  public void onWorkerSlow(WorkerSession worker) {
    drivers.values().forEach(driver -> driver.onWorkerSlow(worker));
  }

  public void onTick() {
    List.copyOf(heldJobIds).forEach(this::reconcileJob);
    updateShares();
    diskPressure.resolveBlockedWrites();
    diskPressure.resumeIfPossible();
    drivers.values().forEach(JobDriver::retryDelayedCommit);
    if (workers.hasDrainingWorkerWithTaskState()) {
      drivers.values().forEach(JobDriver::evacuateDrainingWorkers);
    }
    int idleCoreCount = workers.countIdleProcessors();
    memoryAdmission.onTick(isWaitingForMemory ? idleCoreCount : 0);
    if (!shares.hasRunnableJob() || isWaitingForMemory) {
      for (JobDriver driver : drivers.values()) {
        if (!driver.getShare().isAtCap()) {
          idleCoreCount -= driver.divideStragglers(idleCoreCount);
        }
      }
      drivers.values().forEach(JobDriver::speculateStragglers);
      drivers.values().forEach(JobDriver::abandonStalledSources);
    }
    starvation.updateWaitingJobs(
        runnableDrivers, this::isWaitingForOtherRun, loop.getElapsedMillis());
    if (!runnableDrivers.isEmpty()) {
      // A worker's backoff or drain may have ended, which no driver observes.
      placementRound.request();
    }
  }

  /** Returns the progress, without stages, of every job that this coordinator drives. */
  public List<JobProgress> listProgress() {
    return drivers.values().stream().map(driver -> driver.getProgress(false)).toList();
  }

  /** Returns the progress, with stages, of a job that runs here or ended here recently. */
  public @Nullable JobProgress findProgress(long jobId) {
    JobDriver driver = drivers.get(jobId);
    return driver == null ? endedJobs.get(jobId) : driver.getProgress(true);
  }
}
