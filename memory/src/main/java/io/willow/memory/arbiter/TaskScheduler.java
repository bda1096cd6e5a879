package io.willow.memory.arbiter;

import static io.willow.memory.TaskState.FINISHED;
import static io.willow.memory.TaskState.PAUSED;
import static io.willow.memory.TaskState.QUEUED;
import static io.willow.memory.TaskState.RUNNABLE;
import static io.willow.memory.TaskState.RUNNING;
import static io.willow.memory.TaskState.WAITING_FOR_DISK;
import static io.willow.memory.TaskState.WAITING_FOR_GRANT;
import static io.willow.memory.TaskState.WAITING_FOR_INPUT;

import io.willow.memory.AdmissionRejectedException;
import io.willow.memory.Forecast;
import io.willow.memory.MemoryPolicy;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.TaskSpec;
import io.willow.memory.TaskState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Assigns cores, scratch regions and memory to tasks. A state machine without threads, locks or a
 * clock of its own: the executor calls it under one lock, and the simulation calls it directly.
 *
 * <pre>
 * QUEUED            -> RUNNABLE (admitted), FINISHED (cancelled)
 * RUNNABLE          -> RUNNING
 * RUNNING           -> RUNNABLE, WAITING_FOR_*, PAUSED, FINISHED
 * WAITING_*, PAUSED -> RUNNABLE
 * </pre>
 *
 * <p>A free core goes to a task that must revoke, then to one that has waited a whole quantum, then
 * to the oldest. A task is admitted only when a core is free for it or a quantum ends, so queued
 * tasks hold no memory while older ones run.
 */
public final class TaskScheduler {
  /** Shared memory is all or nothing: every task that loses a join table spills its whole input. */
  private static final double SHARED_WEIGHT_PER_CORE = 4;

  /** Below this, smaller buffers lengthen the output by more than they save. */
  private static final long MIN_FAIR_SHARE_BYTES = 12 << 20;

  /** The part of a quantum that a task gets from one that would preempt it at once. */
  private static final int GUARANTEED_QUANTUM_DIVISOR = 10;

  private final ArbiterSettings settings;
  private final LongSupplier clock;
  private final Arbiter arbiter;
  private final TaskTable tasks;
  private final AdmissionPolicy admission;
  private final Forecaster forecaster;
  private final LargeTaskPolicy largeTasks;

  /** A stack, so that the region most likely to be in a CPU cache is reused first. */
  private final ArrayDeque<Integer> freeScratchRegions = new ArrayDeque<>();

  private long nextSequence;
  private long killCount;
  private long retainedBytes;

  /** Creates a scheduler; {@code clock} returns monotonic, non-negative nanoseconds. */
  public TaskScheduler(ArbiterSettings settings, LongSupplier clock) {
    this.settings = settings;
    this.clock = clock;
    this.arbiter = new Arbiter(settings, clock);
    this.tasks = new TaskTable(clock);
    this.forecaster = new Forecaster(settings, arbiter::getBudgetBytes);
    this.largeTasks = new LargeTaskPolicy(settings, arbiter, tasks, forecaster, clock);
    this.admission = new AdmissionPolicy(settings, arbiter, tasks, forecaster, largeTasks, clock);
    for (int region = 0; region < settings.scratchRegionCount(); region++) {
      freeScratchRegions.add(region);
    }
  }

  /**
   * Creates a task, to be passed to {@link #submit}.
   *
   * @throws AdmissionRejectedException if its minimum can never fit
   */
  public ScheduledTask createTask(TaskSpec spec, TaskDriver driver) {
    long maxBytes = getMaxMinimumBytes();
    if (spec.getTotalMinimumBytes() > maxBytes) {
      throw new AdmissionRejectedException(
          "Task " + spec.name(), spec.getTotalMinimumBytes(), maxBytes);
    }
    long budgetBytes = arbiter.getBudgetBytes() - arbiter.getSharedMinimumBytes();
    long guaranteedBytes = admission.computeGuaranteedBytes(spec, budgetBytes);
    ScheduledTask task =
        new ScheduledTask(spec, nextSequence++, guaranteedBytes, driver, clock.getAsLong());
    task.isKillable = admission.isKillable(guaranteedBytes, budgetBytes);
    return task;
  }

  public void submit(ScheduledTask task) {
    task.listener = () -> handleAccountChange(task);
    task.quantumEndCpuNanos = settings.quantumNanos();
    tasks.getTasks(QUEUED).addTask(task);
    assignCores();
  }

  /** Ends a running or queued task, and releases everything it holds. */
  public void finish(ScheduledTask task) {
    if (task.getState() != QUEUED) {
      requireRunning(task);
    }
    releaseScratchRegion(task);
    tasks.transition(task, FINISHED);
    largeTasks.observeFinishedTask(task);
    forecaster.observeFinishedTask(task, tasks, clock.getAsLong());
    arbiter.closeAccount(task);
    if (tasks.countTasks(PAUSED) > 0 && admission.mustResume(tasks.getTasks(PAUSED).getFirst())) {
      resume(tasks.getTasks(PAUSED).getFirst());
    }
    assignCores();
  }

  /**
   * Opens an account that belongs to no task. It serves all cores' tasks, and is weighted so.
   *
   * @param listener called under the lock when a revocation is requested or a request is decided
   * @throws AdmissionRejectedException if {@code minimumBytes} is not free, or a queued task needs
   *     it
   */
  public Account openSharedAccount(String name, long minimumBytes, Runnable listener) {
    long availableBytes = settings.capacityBytes() - arbiter.getGrantedBytes();
    for (ScheduledTask task : tasks.getTasks(QUEUED)) {
      availableBytes = Math.min(availableBytes, getMaxMinimumBytes() - task.minimumBytes);
    }
    if (minimumBytes > availableBytes) {
      throw new AdmissionRejectedException("Reservation " + name, minimumBytes, availableBytes);
    }
    // Shared accounts sort before every task, so they are never candidates for a pause.
    Account account =
        new Account(
            Long.MIN_VALUE,
            Long.MIN_VALUE + nextSequence++,
            minimumBytes,
            SHARED_WEIGHT_PER_CORE * settings.cores());
    account.listener = listener;
    arbiter.openAccount(account);
    return account;
  }

  public void closeSharedAccount(Account account) {
    arbiter.closeAccount(account);
    assignCores();
  }

  /**
   * Requests {@code bytes}, and up to {@code preferredBytes} if memory is plentiful. After {@link
   * GrantResult#PENDING} a task suspends as {@code WAITING_FOR_GRANT}.
   */
  public GrantResult request(Account account, long bytes, long preferredBytes) {
    if (account instanceof ScheduledTask task && task.isKillable) {
      task.hasExceededReservation = true;
      task.driver.signal();
      return GrantResult.REFUSED;
    }
    if (account instanceof ScheduledTask task) {
      long nowNanos = clock.getAsLong();
      if (task.revocableBytes + bytes > task.peakRequestedBytes) {
        task.peakRequestedBytes = task.revocableBytes + bytes;
        task.lastGrowthCpuNanos = task.getNanosIn(RUNNING, nowNanos);
      }
      if (largeTasks.shouldDeferRequest(task, bytes, nowNanos)) {
        task.deferredBytes = bytes;
        task.deferralStartNanos = nowNanos;
        return GrantResult.PENDING;
      }
    }
    GrantResult result = requestFromArbiter(account, bytes, preferredBytes);
    if (result != GrantResult.GRANTED) {
      assignCores();
    }
    return result;
  }

  private GrantResult requestFromArbiter(Account account, long bytes, long preferredBytes) {
    GrantResult result =
        arbiter.request(
            account, bytes, preferredBytes, deficitBytes -> isReleasedSoon(account, deficitBytes));
    if (account instanceof ScheduledTask task) {
      task.wasShort |= result != GrantResult.GRANTED;
    }
    return result;
  }

  /** Passes on the deferred requests that need not wait any longer, oldest first. */
  private void reviewDeferredRequests() {
    for (ScheduledTask task : List.copyOf(tasks.getTasks(WAITING_FOR_GRANT))) {
      if (task.deferredBytes > 0
          && !largeTasks.shouldDeferRequest(task, task.deferredBytes, task.deferralStartNanos)) {
        endDeferral(task);
      }
    }
  }

  private void endDeferral(ScheduledTask task) {
    long bytes = task.deferredBytes;
    task.deferredBytes = 0;
    requestFromArbiter(task, bytes, bytes);
    handleAccountChange(task);
  }

  /** Reports that a task has ended because it exceeded its reservation. */
  public void countKill() {
    killCount++;
  }

  private boolean isReleasedSoon(Account requester, long deficitBytes) {
    return settings.policy() == MemoryPolicy.ELASTIC
        && requester instanceof ScheduledTask task
        && forecaster.predictTimelyReleases(task, tasks.getAdmittedTasks(), clock.getAsLong())
            >= deficitBytes;
  }

  public void release(Account account, long bytes) {
    arbiter.release(account, bytes);
    assignCores();
  }

  /**
   * Takes a running task's core. The task continues when its state is {@code RUNNING} again, which
   * is at once if the reason to wait has passed.
   *
   * @param state {@code RUNNABLE} to yield, {@code PAUSED}, or a waiting state
   * @param scratchEmpty whether the task's scratch region can go to another task
   */
  public void suspend(ScheduledTask task, TaskState state, boolean scratchEmpty) {
    requireRunning(task);
    if (state == WAITING_FOR_GRANT && !task.isAwaitingGrant()) {
      return;
    }
    if (state == RUNNABLE
        && (isRevoking(task) || task.yieldsOnlyToUrgentTask)
        && !hasUrgentTask()) {
      // An unconditional request to yield stands until the revocation is complete.
      task.yieldRequested = !task.yieldsOnlyToUrgentTask;
      task.yieldsOnlyToUrgentTask = false;
      return;
    }
    if (state == PAUSED) {
      boolean stillRequested = task.pauseRequested;
      task.clearRevocation();
      if (!stillRequested || admission.mustResume(task)) {
        return;
      }
    }
    if (scratchEmpty) {
      releaseScratchRegion(task);
    }
    task.yieldRequested = false;
    task.yieldsOnlyToUrgentTask = false;
    // A victim that stops between safe points has not seen its revocation yet.
    task.urgent = state == WAITING_FOR_DISK && task.isVictim();
    task.hasLentCore = state == WAITING_FOR_GRANT;
    boolean quantumEnded = state == RUNNABLE && hasQuantumEnded(task);
    tasks.transition(task, state);
    if (quantumEnded) {
      task.quantumEndCpuNanos =
          task.getNanosIn(RUNNING, clock.getAsLong()) + settings.quantumNanos();
      rotateCore(task);
    }
    assignCores();
  }

  /** Reports that what a task waits for may have happened. Harmless in any state. */
  public void wake(ScheduledTask task) {
    if (task.getState() == WAITING_FOR_DISK || task.getState() == WAITING_FOR_INPUT) {
      tasks.transition(task, RUNNABLE);
      assignCores();
    }
  }

  /** Brings an admitted task to a safe point soon, even if it is paused. */
  public void interrupt(ScheduledTask task) {
    if (task.getState() == PAUSED) {
      resume(task);
    }
    if (task.deferredBytes > 0) {
      endDeferral(task);
    }
    signalUrgently(task);
    assignCores();
  }

  public void setBudgetBytes(long budgetBytes) {
    arbiter.setBudgetBytes(budgetBytes);
    assignCores();
  }

  /** Applies timeouts and ends quanta. To be called every few milliseconds unless idle. */
  public void tick() {
    arbiter.enforceTimeouts();
    reviewDeferredRequests();
    tasks.expireBoosts(arbiter);
    tasks.boostStarvedTask();
    if (tasks.countTasks(PAUSED) > 0 && admission.canResumeAnotherTask()) {
      resume(tasks.getTasks(PAUSED).getFirst());
    }
    assignCores();
    boolean contended = tasks.countTasks(RUNNABLE) + tasks.countTasks(QUEUED) > 0;
    for (ScheduledTask task : tasks.getTasks(RUNNING)) {
      tasks.recordActivity(task, clock.getAsLong());
      if (contended && hasQuantumEnded(task)) {
        requestYield(task);
      }
    }
  }

  public int countRunningTasks() {
    return tasks.countTasks(RUNNING);
  }

  /** Returns whether {@link #tick} has nothing to do. */
  public boolean isIdle() {
    return tasks.getAdmittedTasks().isEmpty()
        && tasks.countTasks(QUEUED) == 0
        && !arbiter.hasRevocableGrants();
  }

  private void handleAccountChange(ScheduledTask task) {
    if (task.isVictim()) {
      // A victim must not wait for memory: it has to reach a safe point.
      task.deferredBytes = 0;
    }
    if (task.getState() == WAITING_FOR_GRANT && !task.isAwaitingGrant()) {
      tasks.transition(task, RUNNABLE);
    }
    if (task.isVictim()) {
      task.wasShort = true;
      signalUrgently(task);
    }
  }

  private void signalUrgently(ScheduledTask task) {
    task.urgent = task.getState() != RUNNING;
    task.driver.signal();
    if (task.getState() == WAITING_FOR_INPUT) {
      tasks.transition(task, RUNNABLE);
    }
  }

  private void resume(ScheduledTask task) {
    task.protectedUntilNanos = clock.getAsLong() + settings.damping().protectionNanos();
    tasks.transition(task, RUNNABLE);
  }

  private boolean hasQuantumEnded(ScheduledTask task) {
    return task.getNanosIn(RUNNING, clock.getAsLong()) >= task.quantumEndCpuNanos;
  }

  /** Gives the core of a task whose quantum ended to a new task, or else the longest waiter. */
  private void rotateCore(ScheduledTask previous) {
    ScheduledTask next = !hasUrgentTask() ? admitNextTask() : null;
    if (next == null) {
      next = selectRunnableTask(0);
    }
    if (next != null) {
      if (next.rank - previous.rank > TaskSpec.PREEMPTION_RANK_GAP) {
        next.guaranteeEndCpuNanos =
            next.getNanosIn(RUNNING, clock.getAsLong())
                + settings.quantumNanos() / GUARANTEED_QUANTUM_DIVISOR;
      }
      dispatch(next);
    }
  }

  private void assignCores() {
    arbiter.clearAdmissionClaim();
    while (tasks.countTasks(RUNNING) < settings.cores()) {
      ScheduledTask next = selectRunnableTask(settings.quantumNanos());
      if (next == null) {
        next = admitNextTask();
      }
      if (next == null) {
        // An admission that lacks memory wakes its victims.
        next = selectRunnableTask(settings.quantumNanos());
      }
      if (next == null) {
        return;
      }
      dispatch(next);
    }
    if (admission.findOldestEligibleTask() instanceof ScheduledTask oldest
        && admission.wouldPreempt(oldest)) {
      admitNextTask();
    }
    preemptForUrgentTasks();
  }

  private @Nullable ScheduledTask admitNextTask() {
    if (tasks.countTasks(QUEUED) == 0) {
      return null;
    }
    ScheduledTask task = admission.findCandidate();
    if (task == null || !canGetScratchRegion(task) || !admission.tryAdmit(task)) {
      return null;
    }
    tasks.transition(task, RUNNABLE);
    return task;
  }

  private boolean hasPrecedence(ScheduledTask task) {
    return task.hasLentCore || isRevoking(task) || hasGuaranteedTime(task);
  }

  /** The guarantee outlasts waits for I/O, each of which would otherwise cost a whole quantum. */
  private boolean hasGuaranteedTime(ScheduledTask task) {
    return task.guaranteeEndCpuNanos > 0
        && task.getNanosIn(RUNNING, clock.getAsLong()) < task.guaranteeEndCpuNanos;
  }

  /** Returns whether others wait for {@code task} to complete a recent revocation. */
  private boolean isRevoking(ScheduledTask task) {
    return task.getRevocationBytes() > 0
        && clock.getAsLong() - task.revocationStartNanos < ArbiterSettings.VICTIM_PRIORITY_NANOS;
  }

  /**
   * Prefers an urgent task, one with precedence, the longest wait of {@code overdueNanos} or more,
   * and then rank.
   */
  private @Nullable ScheduledTask selectRunnableTask(long overdueNanos) {
    ScheduledTask selected = null;
    ScheduledTask preferred = null;
    // Otherwise younger tasks would in turn grow into the memory of paused ones, and spill it too.
    boolean rotatesCores = tasks.countTasks(PAUSED) == 0;
    long earliestStartNanos = clock.getAsLong() - overdueNanos + 1;
    for (ScheduledTask task : tasks.getTasks(RUNNABLE)) {
      if (!canGetScratchRegion(task)) {
        continue;
      }
      if (task.urgent) {
        return task;
      }
      if (preferred == null && hasPrecedence(task)) {
        preferred = task;
      }
      if (selected == null || (rotatesCores && task.getStateStartNanos() < earliestStartNanos)) {
        selected = task;
        earliestStartNanos = Math.min(earliestStartNanos, task.getStateStartNanos());
      }
    }
    return preferred == null ? selected : preferred;
  }

  /**
   * The last region is kept for victims and priority tasks, unless no other task would ever release
   * one.
   */
  private boolean canGetScratchRegion(ScheduledTask task) {
    if (!task.needsScratchRegion() || freeScratchRegions.size() > 1) {
      return true;
    }
    if (freeScratchRegions.size() == 1 && tasks.outranksRunningTask(task)) {
      return true;
    }
    return !freeScratchRegions.isEmpty()
        && task.getState() != QUEUED
        && (task.urgent
            || isRevoking(task)
            || tasks.countSelfSufficientTasks() == tasks.countTasks(RUNNABLE));
  }

  private void dispatch(ScheduledTask task) {
    if (task.needsScratchRegion()) {
      task.scratchRegion = freeScratchRegions.pop();
    }
    if (task.urgent && tasks.countTasks(RUNNABLE) > 1) {
      // The task skipped the queue only in order to revoke.
      requestYield(task);
    }
    task.urgent = false;
    tasks.transition(task, RUNNING);
    task.driver.dispatch();
  }

  private boolean hasUrgentTask() {
    for (ScheduledTask task : tasks.getTasks(RUNNABLE)) {
      if (task.urgent && canGetScratchRegion(task)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Asks the youngest running tasks to yield, one for each task that is revoking or outranks them.
   * An urgent task gets the core of whichever task reaches a safe point first.
   */
  private void preemptForUrgentTasks() {
    int waitingCount = 0;
    for (ScheduledTask task : tasks.getTasks(RUNNABLE)) {
      if (!task.urgent
          && (hasPrecedence(task) || tasks.preemptsRunningTask(task, waitingCount))
          && canGetScratchRegion(task)) {
        waitingCount++;
      }
    }
    boolean hasUrgentTask = hasUrgentTask();
    if (waitingCount == 0 && !hasUrgentTask) {
      return;
    }
    for (ScheduledTask task : tasks.getTasks(RUNNING).reversed()) {
      if (!isRevoking(task) && waitingCount-- > 0 && !hasGuaranteedTime(task)) {
        requestYield(task);
      } else if (hasUrgentTask && !task.yieldRequested) {
        requestYield(task);
        task.yieldsOnlyToUrgentTask = true;
      }
    }
  }

  private static void requestYield(ScheduledTask task) {
    task.yieldRequested = true;
    task.yieldsOnlyToUrgentTask = false;
    task.driver.signal();
  }

  private void releaseScratchRegion(ScheduledTask task) {
    if (task.scratchRegion != ScheduledTask.NO_REGION) {
      freeScratchRegions.push(task.scratchRegion);
      task.scratchRegion = ScheduledTask.NO_REGION;
    }
  }

  private static void requireRunning(ScheduledTask task) {
    if (task.getState() != RUNNING) {
      throw new IllegalStateException("Expected a running task, but got " + task);
    }
  }

  /** Returns the largest minimum that a task can have. */
  public long getMaxMinimumBytes() {
    return settings.capacityBytes() - arbiter.getSharedMinimumBytes();
  }

  /**
   * Estimates the total that {@code task} could hold: its part of the free memory, or its share.
   */
  public long estimateGrantableBytes(ScheduledTask task) {
    if (settings.policy() == MemoryPolicy.EQUAL_SHARE) {
      return task.minimumBytes;
    }
    int competitorCount =
        Math.clamp(tasks.getAdmittedTasks().size(), 1, arbiter.getTargetConcurrency());
    long reachableBytes =
        task.revocableBytes + arbiter.getUnclaimedBytes() / Math.min(competitorCount, 2);
    return task.minimumBytes
        + Math.max(reachableBytes, arbiter.getElasticBytes() / competitorCount);
  }

  /**
   * Reports the size of the unpinned pages that are still to be read, and the bandwidth of the
   * spill disks, which is 0 until the first write.
   */
  public void setRetainedBytes(long residentBytes, long diskBytes, long diskBytesPerSecond) {
    retainedBytes = settings.policy().usesPacking() ? residentBytes + diskBytes : 0;
    admission.setDiskState(
        MemoryStatistics.Spill.isSlow(diskBytesPerSecond, settings.cores()), residentBytes);
    largeTasks.setDiskState(diskBytesPerSecond, residentBytes);
  }

  /**
   * Divides what shared accounts and retained pages leave among the unpaused tasks, counting idle
   * cores too. A larger optional buffer would cost a write and a read of as many retained bytes.
   */
  public long getFairShareBytes() {
    int taskCount = tasks.getAdmittedTasks().size() - tasks.countTasks(PAUSED);
    int shareCount =
        Math.max(Math.min(settings.cores(), arbiter.getTargetConcurrency()), taskCount);
    long budgetBytes = arbiter.getTaskBudgetBytes();
    long minBytes =
        Math.min(
            budgetBytes / shareCount, Math.max(MIN_FAIR_SHARE_BYTES, budgetBytes / shareCount / 8));
    return Math.max(minBytes, (budgetBytes - retainedBytes) / shareCount);
  }

  /** Returns the admitted tasks and then the queued ones, each oldest first. */
  public List<ScheduledTask> listTasks() {
    List<ScheduledTask> result = new ArrayList<>(tasks.getAdmittedTasks());
    result.addAll(tasks.getTasks(QUEUED));
    return result;
  }

  public Forecast computeForecast() {
    return forecaster.computeForecast(listTasks(), settings.cores(), clock.getAsLong());
  }

  /** Returns the ledger, with {@code fixedBytes} of permanent buffers counted as minimums. */
  public MemoryStatistics.Grants getGrantStatistics(
      long poolBytes, long fixedBytes, long revocationCount, long arbiterNanos) {
    return new MemoryStatistics.Grants(
        poolBytes,
        Math.min(poolBytes, fixedBytes + arbiter.getBudgetBytes()),
        fixedBytes + arbiter.getGrantedBytes(),
        fixedBytes + arbiter.getPeakGrantedBytes(),
        fixedBytes + arbiter.getMinimumBytes(),
        arbiter.getRefusalCount(),
        revocationCount,
        arbiterNanos);
  }

  public MemoryStatistics.Tasks getTaskStatistics(long watchdogReportCount) {
    return tasks.getStatistics(watchdogReportCount, killCount);
  }

  /** Returns the sum of the minimums of all admitted tasks and shared reservations. */
  public long getMinimumBytes() {
    return arbiter.getMinimumBytes();
  }
}
