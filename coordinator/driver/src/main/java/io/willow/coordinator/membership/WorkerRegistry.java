package io.willow.coordinator.membership;

import io.willow.coordinator.runtime.BackgroundQueue;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.Members;
import io.willow.rpc.control.DiskReport;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.ShuffleBudget;
import io.willow.scheduler.TaskPlacement;
import io.willow.scheduler.WorkerReport;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The workers connected to this coordinator, and its failure detector. Each coordinator has its own
 * view. A wrong suspicion costs repeated work and never affects a result.
 */
public final class WorkerRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerRegistry.class);

  /** Outlasts the restart of a worker's process. */
  public static final long RESTART_TIMEOUT_MILLIS = 15_000;

  /** A longer gap between two checks means that this process was paused, not the workers. */
  private static final long LOCAL_PAUSE_MILLIS = 1_500;

  /** Fewer late workers may have been paused independently. See journal/thousand-workers.md. */
  private static final int MIN_OVERLOADED_WORKERS = 8;

  /** Every driver handles each loss, which takes about 6 ms in all. Further ones are queued. */
  private static final int MAX_INLINE_LOSSES_PER_CHECK = 8;

  /** Exceeds the longest interval between the heartbeats of an idle worker. */
  private static final long MAX_EVENT_AGE_MILLIS = 5_000;

  private static final long ABORT_INTERVAL_MILLIS = 1_000;
  private static final long MIN_FREE_DISK_BYTES = 64L << 20;

  /** The heartbeat interval grows in steps of this many workers, which bounds the total rate. */
  private static final int WORKERS_PER_HEARTBEAT_STEP = 100;

  private static final int MAX_HEARTBEAT_MILLIS = 1_000;

  /** A connected worker that gets no session. */
  public record Refusal(WorkerInfo worker, String reason) {}

  /** Observes availability changes. The two calls alternate for each session. */
  public interface Listener {
    void onWorkerAvailable(WorkerSession worker);

    void onWorkerUnavailable(WorkerSession worker);

    /** The worker stays available, but gets no work while it {@link WorkerSession#isSlow}. */
    void onWorkerSlow(WorkerSession worker);
  }

  private final EventLoop loop;
  private final Members members;
  private final Listener listener;
  private final TaskPlacement placement;
  private final PlacementPolicy placementPolicy;
  private final Map<String, WorkerSession> sessions = new LinkedHashMap<>();
  private final Map<String, OverloadPeriod> overloadsByHost = new HashMap<>();
  private final Map<WorkerChannel, Refusal> refusals = new LinkedHashMap<>();
  private final Map<String, Long> lossMillisByWorkerId = new HashMap<>();
  private final BackgroundQueue pendingLosses;
  private final FlapDetector flaps = new FlapDetector();
  private final SlowHosts slowHosts = new SlowHosts();
  private final long startMillis;
  private int inlineLossCount;
  private long lastCheckMillis;
  private long lastAbortMillis;
  private long lastChangeMillis;
  private long lastCorruptionMillis = Long.MIN_VALUE;

  /** The available workers that are neither draining nor slow; computed on demand. */
  private @Nullable WorkerTopology topology;

  /** Each stage's layout needs it. Computed on demand, and -1 after a change. */
  private long spillBytesPerSecond = -1;

  public WorkerRegistry(
      EventLoop loop, RandomGenerator random, Members members, Listener listener) {
    this.loop = loop;
    this.members = members;
    this.listener = listener;
    placement = new TaskPlacement(random);
    pendingLosses = new BackgroundQueue(loop);
    placementPolicy = new PlacementPolicy(members, this::getTopology, random);
    startMillis = loop.getElapsedMillis();
    lastCheckMillis = startMillis;
    lastAbortMillis = lastCheckMillis;
  }

  public TaskPlacement getPlacement() {
    return placement;
  }

  public @Nullable WorkerSession findAvailable(String workerId) {
    WorkerSession worker = sessions.get(workerId);
    return worker != null && worker.isAvailable ? worker : null;
  }

  public boolean isAvailable(String workerId) {
    return findAvailable(workerId) != null;
  }

  /** Returns whether a worker that can take tasks has over {@code memoryBytes}. */
  public boolean hasLargerWorker(long memoryBytes) {
    return listAvailable().stream()
        .anyMatch(
            worker ->
                worker.getInfo().memoryBytes() > memoryBytes
                    && hasDiskSpace(worker)
                    && !worker.haveAllDisksFailed()
                    && !members.isDraining(worker.getId()));
  }

  /** Returns whether a member with over {@code memoryBytes} may be restarting. */
  public boolean hasRecentlyLostLargerWorker(long memoryBytes) {
    return listUnremovedWorkers().stream()
        .anyMatch(
            worker ->
                worker.memoryBytes() > memoryBytes
                    && !isAvailable(worker.id())
                    && loop.getElapsedMillis()
                            - lossMillisByWorkerId.getOrDefault(worker.id(), startMillis)
                        < RESTART_TIMEOUT_MILLIS);
  }

  /** Returns the members, without those that have been drained and then stopped. */
  public List<WorkerInfo> listUnremovedWorkers() {
    return members.getWorkers().stream()
        .filter(worker -> !members.isDraining(worker.id()) || isAvailable(worker.id()))
        .toList();
  }

  /**
   * Returns whether every member has been available, with all its disks, for this long. A draining
   * one may be down instead.
   */
  public boolean isCompleteFor(long durationMillis) {
    return loop.getElapsedMillis() - lastChangeMillis >= durationMillis
        && members.getWorkers().stream()
            .allMatch(
                worker ->
                    findAvailable(worker.id()) instanceof WorkerSession session
                        ? session.hasAllDisks()
                        : members.isDraining(worker.id()));
  }

  /** The read error may be transient, so {@link #isCompleteFor} starts again. */
  public void recordCorruptBlock() {
    lastChangeMillis = loop.getElapsedMillis();
    lastCorruptionMillis = lastChangeMillis;
  }

  public boolean hasCorruptBlockWithin(long durationMillis) {
    return lastCorruptionMillis > loop.getElapsedMillis() - durationMillis;
  }

  /** Returns how many active workers are on time. Others may not be suspected yet. */
  public int countResponsiveWorkers() {
    return (int) streamResponsiveWorkers().count();
  }

  /** As above, but without the workers that are on time only because this process was paused. */
  public int countRecentlyHeardWorkers() {
    return (int)
        streamResponsiveWorkers()
            .filter(
                worker -> loop.getElapsedMillis() - worker.lastEventMillis <= MAX_EVENT_AGE_MILLIS)
            .count();
  }

  private Stream<WorkerSession> streamResponsiveWorkers() {
    long nowMillis = loop.getElapsedMillis();
    return listAvailable().stream()
        .filter(worker -> !members.isDraining(worker.getId()))
        .filter(
            worker ->
                worker.monitor.getSilenceMillis(nowMillis) <= HeartbeatMonitor.MIN_TIMEOUT_MILLIS);
  }

  public List<WorkerSession> listAvailable() {
    return sessions.values().stream().filter(WorkerSession::isAvailable).toList();
  }

  /** Also reaches the workers that are suspected of having failed. */
  public void broadcastCommand(WorkerCommand command) {
    sessions.values().stream()
        .filter(worker -> !worker.isClosed)
        .forEach(worker -> worker.send(command));
  }

  /** Returns the active feature level, which every available worker supports. */
  public int getFeatureLevel() {
    return members.getFeatureLevel();
  }

  public PlacementPolicy getPlacementPolicy() {
    return placementPolicy;
  }

  public ClusterCapacity getCapacity() {
    return getTopology().getCapacity();
  }

  public void recordHostProcessors(WorkerSession worker, int count) {
    worker.hostProcessorCount = count;
    topology = null;
  }

  /** Leaves out the cores that the workers of a host have beyond its processors. */
  public int countIdleProcessors() {
    return Math.max(
        0,
        getPlacement().countIdleCores()
            - getCapacity().coreCount()
            + getTopology().getProcessorCount());
  }

  public WorkerTopology getTopology() {
    if (topology == null) {
      topology =
          new WorkerTopology(
              members.getWorkers().stream()
                  .filter(worker -> !members.isDraining(worker.id()))
                  .toList(),
              listAvailable().stream()
                  .filter(worker -> !members.isDraining(worker.getId()) && !worker.isSlow)
                  .toList());
    }
    return topology;
  }

  public boolean hasDrainingWorkerWithTaskState() {
    return sessions.values().stream()
        .anyMatch(
            worker ->
                (worker.getSlots().getTaskCount() > 0
                        || (worker.heartbeat != null && worker.heartbeat.hasTaskState()))
                    && members.isDraining(worker.getId()));
  }

  /** Extrapolates from the workers that have measured their spill disks; 0 if none has. */
  public long estimateSpillBytesPerSecond() {
    if (spillBytesPerSecond < 0) {
      spillBytesPerSecond =
          (long)
              (getTopology().getRing().stream()
                      .mapToLong(WorkerRegistry::getSpillBytesPerSecond)
                      .filter(rate -> rate > 0)
                      .average()
                      .orElse(0)
                  * getCapacity().workerCount());
    }
    return spillBytesPerSecond;
  }

  private static long getSpillBytesPerSecond(WorkerSession worker) {
    return worker.heartbeat == null ? 0 : worker.heartbeat.memory().spill().writeBytesPerSecond();
  }

  public ShuffleBudget getShuffleBudget() {
    return new ShuffleBudget(getCapacity(), estimateSpillBytesPerSecond());
  }

  public boolean hasFullDisk() {
    return listAvailable().stream()
        .anyMatch(worker -> !hasDiskSpace(worker) && !worker.haveAllDisksFailed());
  }

  /** Returns the active workers that can take no copy. */
  public List<String> listWorkersWithoutDiskSpace() {
    return listAvailable().stream()
        .filter(worker -> !hasDiskSpace(worker) && !members.isDraining(worker.getId()))
        .map(WorkerSession::getId)
        .toList();
  }

  static boolean hasDiskSpace(WorkerSession worker) {
    return worker.heartbeat == null || worker.heartbeat.freeDiskBytes() >= MIN_FREE_DISK_BYTES;
  }

  public Collection<Refusal> getRefusals() {
    return Collections.unmodifiableCollection(refusals.values());
  }

  public void addRefusal(WorkerChannel channel, Refusal refusal) {
    if (!refusal.equals(refusals.put(channel, refusal))) {
      LOG.warn("{} is refused. {}", refusal.worker().id(), refusal.reason());
    }
  }

  public void removeRefusal(WorkerChannel channel) {
    refusals.remove(channel);
  }

  /** Starts a session, which replaces any earlier one of the same worker. */
  public WorkerSession openSession(WorkerInfo info, WorkerChannel channel) {
    WorkerSession previous = sessions.get(info.id());
    if (previous != null) {
      closeSession(previous);
    }
    WorkerSession worker = new WorkerSession(info, channel, loop.getElapsedMillis());
    worker.isSlow = slowHosts.isAvoided(getHost(worker));
    sessions.put(info.id(), worker);
    setAvailable(worker, true);
    return worker;
  }

  /** Like {@link #closeSession}, but possibly in a later turn of the loop. */
  public void onDisconnected(WorkerSession worker) {
    handleLoss(worker, () -> closeSession(worker));
  }

  /** Noticing a loss later is always safe, and keeps a burst of them from stalling the loop. */
  private void handleLoss(WorkerSession worker, Runnable loss) {
    if (inlineLossCount++ < MAX_INLINE_LOSSES_PER_CHECK) {
      loss.run();
      return;
    }
    worker.isLossPending = true;
    updateAccepting(worker);
    pendingLosses.addAction(
        () -> {
          worker.isLossPending = false;
          loss.run();
          updateAccepting(worker);
        });
  }

  public void closeSession(WorkerSession worker) {
    if (!worker.isClosed) {
      LOG.info("{} disconnected", worker.getId());
      worker.isClosed = true;
      worker.channel.close();
      setAvailable(worker, false);
    }
  }

  /** Records a sign of life, and returns false if the event is from a closed session. */
  public boolean recordEvent(WorkerSession worker, WorkerEvent event) {
    if (worker.isClosed) {
      return false;
    }
    worker.monitor.recordMessage(loop.getElapsedMillis());
    worker.lastEventMillis = loop.getElapsedMillis();
    setAvailable(worker, true);
    if (event instanceof WorkerEvent.Heartbeat heartbeat) {
      List<DiskReport> previousDisks = worker.getDisks();
      if (heartbeat.memory().spill().writeBytesPerSecond() != getSpillBytesPerSecond(worker)) {
        spillBytesPerSecond = -1;
      }
      worker.heartbeat = heartbeat;
      applyDiskChanges(worker, previousDisks);
      worker.monitor.expectDelay(loop.getElapsedMillis(), heartbeat.idleDelayMillis());
      adjustHeartbeatInterval(worker);
      recordHostLoad(worker.getInfo().address().host(), heartbeat.isHostOverloaded());
      var tasks = heartbeat.memory().tasks();
      placement.applyReport(
          worker.getSlots(),
          new WorkerReport(
              tasks.queuedCount() + tasks.admittedCount(),
              heartbeat.forecast(),
              heartbeat.memory().pages().unpinnedBytes(),
              heartbeat.memory().spill().writeBytesPerSecond()));
    }
    return true;
  }

  /**
   * A worker whose disk drops out or returns is treated as if it had been away: drivers write its
   * uncommitted files again, and the leader lists its blocks and repairs the missing ones.
   */
  private void applyDiskChanges(WorkerSession worker, List<DiskReport> previousDisks) {
    boolean hasChanged = false;
    for (int index = 0; index < worker.getDisks().size(); index++) {
      DiskReport disk = worker.getDisks().get(index);
      DiskReport previous = previousDisks.isEmpty() ? null : previousDisks.get(index);
      if (disk.faultCount() > (previous == null ? 0 : previous.faultCount())) {
        LOG.warn("{}: {} {}", worker.getId(), disk.directory(), disk.lastFault());
        worker.diskFaultMillis =
            Math.max(worker.diskFaultMillis, loop.getElapsedMillis() - disk.faultAgeMillis());
        hasChanged = true;
      }
      hasChanged |= previous != null && previous.isUsable() != disk.isUsable();
    }
    if (hasChanged) {
      setAvailable(worker, false);
      setAvailable(worker, true);
    }
  }

  private void adjustHeartbeatInterval(WorkerSession worker) {
    int stepCount = Math.ceilDiv(sessions.size(), WORKERS_PER_HEARTBEAT_STEP);
    int millis =
        Math.min(
            MAX_HEARTBEAT_MILLIS, stepCount * WorkerCommand.SetHeartbeatInterval.INITIAL_MILLIS);
    if (millis != worker.heartbeatMillis) {
      worker.heartbeatMillis = millis;
      worker.send(new WorkerCommand.SetHeartbeatInterval(millis));
    }
  }

  /** Places no task on {@code worker} for a while, so that one that fails fast attracts no work. */
  public void suspendPlacement(WorkerSession worker, long durationMillis) {
    worker.backoffCount++;
    updateAccepting(worker);
    loop.schedule(
        durationMillis,
        () -> {
          worker.backoffCount--;
          updateAccepting(worker);
        });
  }

  /** Applies a change of the worker's replicated draining flag. */
  public void refreshWorker(String workerId) {
    topology = null;
    spillBytesPerSecond = -1;
    WorkerSession worker = sessions.get(workerId);
    if (worker != null) {
      updateAccepting(worker);
    }
  }

  public void detectFailures() {
    long nowMillis = loop.getElapsedMillis();
    List<WorkerSession> available = listAvailable();
    if (nowMillis - lastCheckMillis > LOCAL_PAUSE_MILLIS) {
      available.forEach(worker -> worker.monitor.restartTimeout(nowMillis));
    }
    lastCheckMillis = nowMillis;
    checkSlowHosts(available, nowMillis);
    placementPolicy.checkSecondRack(nowMillis);
    inlineLossCount = 0;
    List<WorkerSession> overdue =
        available.stream().filter(worker -> isOverdue(worker, nowMillis)).toList();
    // When most workers are late at once, shared overload is likelier than independent failures.
    boolean isWidespread = overdue.size() * 2 > available.size() || areManyWorkersLate(available);
    overloadsByHost.values().removeIf(period -> period.isExpired(nowMillis));
    boolean hasNewSuspects = false;
    for (WorkerSession worker : overdue) {
      boolean mayBeOverloaded = isWidespread || isHostOverloaded(worker);
      long silenceMillis = worker.monitor.getSilenceMillis(nowMillis);
      if (!worker.isLossPending
          && (!mayBeOverloaded || silenceMillis > HeartbeatMonitor.MAX_TIMEOUT_MILLIS)) {
        hasNewSuspects = true;
        handleLoss(worker, () -> suspectIfOverdue(worker));
      }
    }
    if (nowMillis - lastAbortMillis >= ABORT_INTERVAL_MILLIS || hasNewSuspects) {
      lastAbortMillis = nowMillis;
      abortTransfers();
    }
  }

  public void recordStalls(WorkerSession worker, WorkerEvent.TransfersStalled event) {
    slowHosts.recordStalls(
        worker.getId(), getHost(worker), event.bytesPerSecondByHost(), loop.getElapsedMillis());
  }

  private static String getHost(WorkerSession worker) {
    return worker.getInfo().address().host();
  }

  private void checkSlowHosts(List<WorkerSession> available, long nowMillis) {
    for (String host : slowHosts.releaseHosts(host -> isNeeded(host, available), nowMillis)) {
      LOG.info("{} gets tasks and replicas again", host);
      setSlow(host, false);
    }
    String slowHost =
        slowHosts.findSlowHost(
            getTopology().getHostCount(), host -> isPausedOrOverloaded(host, nowMillis), nowMillis);
    if (slowHost == null || isNeeded(slowHost, available)) {
      return;
    }
    LOG.warn(
        "Transfers with {} are slow; its work moves elsewhere for {} ms",
        slowHost,
        slowHosts.avoidHost(slowHost, nowMillis));
    List<WorkerSession> slowWorkers = setSlow(slowHost, true);
    // Scans go on with another replica, and writers without this one.
    broadcastCommand(
        new WorkerCommand.AbortTransfers(slowWorkers.stream().map(WorkerSession::getId).toList()));
    slowWorkers.stream().filter(WorkerSession::isAvailable).forEach(listener::onWorkerSlow);
  }

  private boolean isPausedOrOverloaded(String host, long nowMillis) {
    return overloadsByHost.containsKey(host)
        || getTopology().getHostWorkers(host.toLowerCase(Locale.ROOT)).stream()
            .allMatch(
                worker -> worker.monitor.getSilenceMillis(nowMillis) > SlowHosts.REPORT_TTL_MILLIS);
  }

  /** Returns whether files would get fewer hosts or racks, or tasks less memory, without it. */
  private boolean isNeeded(String host, List<WorkerSession> available) {
    List<WorkerInfo> usable =
        available.stream()
            .filter(worker -> !worker.isSlow || getHost(worker).equals(host))
            .filter(worker -> hasDiskSpace(worker) && !members.isDraining(worker.getId()))
            .map(WorkerSession::getInfo)
            .toList();
    List<WorkerInfo> others =
        usable.stream().filter(worker -> !worker.address().host().equals(host)).toList();
    return others.stream().map(placementPolicy::getFailureDomain).distinct().count()
            < PlacementPolicy.MAX_COPY_COUNT
        || countRacksUpToTwo(others) < countRacksUpToTwo(usable)
        || findMaxMemoryBytes(others) < findMaxMemoryBytes(usable);
  }

  private static long countRacksUpToTwo(List<WorkerInfo> workers) {
    return workers.stream().map(WorkerInfo::getRackKey).distinct().limit(2).count();
  }

  private static long findMaxMemoryBytes(List<WorkerInfo> workers) {
    return workers.stream().mapToLong(WorkerInfo::memoryBytes).max().orElse(0);
  }

  /** Returns the workers of {@code host}. */
  private List<WorkerSession> setSlow(String host, boolean isSlow) {
    List<WorkerSession> hostWorkers =
        sessions.values().stream().filter(worker -> getHost(worker).equals(host)).toList();
    for (WorkerSession worker : hostWorkers) {
      worker.isSlow = isSlow;
      refreshWorker(worker.getId());
    }
    return hostWorkers;
  }

  private void suspectIfOverdue(WorkerSession worker) {
    long nowMillis = loop.getElapsedMillis();
    if (worker.isAvailable && isOverdue(worker, nowMillis)) {
      LOG.warn(
          "{} has sent nothing for {} ms; its work moves elsewhere",
          worker.getId(),
          worker.monitor.getSilenceMillis(nowMillis));
      setAvailable(worker, false);
    }
  }

  /**
   * The timeout of an unstable worker does not adapt, or readers would wait out its every pause.
   */
  private boolean isOverdue(WorkerSession worker, long nowMillis) {
    return worker.monitor.isOverdue(nowMillis)
        || (worker.monitor.getSilenceMillis(nowMillis) > HeartbeatMonitor.MIN_TIMEOUT_MILLIS
            && isUnstable(worker));
  }

  /** See {@link FlapDetector#isUnstable}. */
  public boolean isUnstable(WorkerSession worker) {
    return flaps.isUnstable(
        worker.getId(), members.getActiveWorkerCount(), loop.getElapsedMillis());
  }

  private void recordHostLoad(String host, boolean isOverloaded) {
    long nowMillis = loop.getElapsedMillis();
    if (isOverloaded) {
      overloadsByHost.merge(
          host, new OverloadPeriod(nowMillis, nowMillis), OverloadPeriod::extendTo);
    } else {
      overloadsByHost.computeIfPresent(
          host, (_, period) -> period.isPastBurst(nowMillis) ? null : period);
    }
  }

  /** Returns whether a worker on the host of {@code worker} recently reported a long run queue. */
  public boolean isHostOverloaded(WorkerSession worker) {
    return overloadsByHost.containsKey(worker.getInfo().address().host())
        || (worker.heartbeat != null && worker.heartbeat.isHostOverloaded());
  }

  private static boolean areManyWorkersLate(List<WorkerSession> available) {
    long lateCount = available.stream().filter(worker -> worker.monitor.wasRecentlyLate()).count();
    return lateCount >= Math.max(MIN_OVERLOADED_WORKERS, available.size() / 10);
  }

  /**
   * Unblocks tasks and planners that wait for a transfer with a connected but unresponsive worker.
   */
  private void abortTransfers() {
    List<String> workerIds =
        sessions.values().stream()
            .filter(worker -> !worker.isAvailable && !worker.isClosed)
            .map(WorkerSession::getId)
            .toList();
    if (workerIds.isEmpty()) {
      return;
    }
    for (WorkerSession worker : sessions.values()) {
      if (!worker.isAvailable) {
        worker.getReadCancellations().forEach(Runnable::run);
      } else if (worker.getSlots().getTaskCount() > 0) {
        worker.send(new WorkerCommand.AbortTransfers(workerIds));
      }
    }
  }

  private void setAvailable(WorkerSession worker, boolean isAvailable) {
    if (worker.isAvailable == isAvailable) {
      return;
    }
    worker.isAvailable = isAvailable;
    lastChangeMillis = loop.getElapsedMillis();
    topology = null;
    spillBytesPerSecond = -1;
    updateAccepting(worker);
    if (isAvailable) {
      suspendIfFlapping(worker);
      listener.onWorkerAvailable(worker);
    } else {
      lossMillisByWorkerId.put(worker.getId(), lastChangeMillis);
      if (!members.isDraining(worker.getId())) {
        flaps.recordLoss(worker.getId(), lastChangeMillis);
      }
      listener.onWorkerUnavailable(worker);
    }
  }

  private void suspendIfFlapping(WorkerSession worker) {
    long durationMillis =
        flaps.computeSuspensionMillis(
            worker.getId(), members.getActiveWorkerCount(), loop.getElapsedMillis());
    if (durationMillis > 0) {
      LOG.warn(
          "{} has failed repeatedly, and gets no tasks for {} ms", worker.getId(), durationMillis);
      suspendPlacement(worker, durationMillis);
      worker.flapSuspensionEndMillis = loop.getElapsedMillis() + durationMillis;
    }
  }

  /** Returns why an available worker gets no tasks for minutes, or null. */
  public @Nullable String findSuspensionReason(WorkerSession worker) {
    long nowMillis = loop.getElapsedMillis();
    if (nowMillis < worker.flapSuspensionEndMillis) {
      return "It has failed repeatedly, and gets no tasks for another %d s"
          .formatted(Math.ceilDiv(worker.flapSuspensionEndMillis - nowMillis, 1_000));
    }
    return worker.isSlow ? "It gets no tasks while transfers with its host are slow" : null;
  }

  private void updateAccepting(WorkerSession worker) {
    placement.setAccepting(
        worker.getSlots(),
        worker.isAvailable
            && !worker.isLossPending
            && worker.backoffCount == 0
            && !worker.isSlow
            && !worker.haveAllDisksFailed()
            && !members.isDraining(worker.getId()));
  }
}
