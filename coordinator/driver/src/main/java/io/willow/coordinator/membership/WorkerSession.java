package io.willow.coordinator.membership;

import io.willow.rpc.control.DiskReport;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import io.willow.scheduler.WorkerSlots;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One connection of one worker process to this coordinator. Compared by identity. */
public final class WorkerSession {
  /** Checking the stored jobs at each heartbeat took a tenth of a busy event loop. */
  private static final long JOB_CHECK_INTERVAL_MILLIS = 2_000;

  private final WorkerInfo info;
  private final WorkerSlots slots;
  private final long openedAtMillis;
  final WorkerChannel channel;
  final HeartbeatMonitor monitor;
  WorkerEvent.@Nullable Heartbeat heartbeat;

  /** The jobs with blocks on the worker that had not ended, on this replica, at the last check. */
  private final Set<Long> storedJobIds = new HashSet<>();

  private List<Long> reportedJobIds = List.of();
  private long nextJobCheckMillis = Long.MIN_VALUE;

  private final Set<Runnable> readCancellations = ConcurrentHashMap.newKeySet();

  boolean isClosed;
  boolean isAvailable;

  /** The loss is queued behind others, and the worker gets no tasks meanwhile. */
  boolean isLossPending;

  /** Volatile for the threads that choose a replica to read. */
  volatile boolean isSlow;

  /** Unlimited until the worker reports it, which one of feature level 8 never does. */
  int hostProcessorCount = Integer.MAX_VALUE;

  long lastEventMillis;
  long diskFaultMillis = Long.MIN_VALUE;
  int backoffCount;
  long flapSuspensionEndMillis = Long.MIN_VALUE;
  int heartbeatMillis = WorkerCommand.SetHeartbeatInterval.INITIAL_MILLIS;

  WorkerSession(WorkerInfo info, WorkerChannel channel, long nowMillis) {
    this.info = info;
    this.channel = channel;
    openedAtMillis = nowMillis;
    lastEventMillis = nowMillis;
    slots = new WorkerSlots(info.id(), info.cores(), info.taskSlots(), info.poolBytes());
    monitor = new HeartbeatMonitor(nowMillis);
  }

  public String getId() {
    return info.id();
  }

  public WorkerInfo getInfo() {
    return info;
  }

  public long getOpenedAtMillis() {
    return openedAtMillis;
  }

  /** Returns whether files that the worker wrote after {@code millis} may be lost with a disk. */
  public boolean hasDiskFaultSince(long millis) {
    return diskFaultMillis >= millis;
  }

  /** Changes with each process, and whenever a disk has a fault or returns with its blocks. */
  public long getDiskIncarnation() {
    return info.incarnation()
        + getDisks().stream()
            .mapToLong(disk -> 2L * disk.faultCount() - (disk.isUsable() ? 0 : 1))
            .sum();
  }

  /** The worker forgets a job once any coordinator has seen it end, so each keeps its own set. */
  public void recordStoredJobs(WorkerEvent.Heartbeat report, Predicate<Long> hasEnded) {
    List<Long> jobIds = report.storedJobIds();
    if (!jobIds.equals(reportedJobIds)) {
      reportedJobIds = jobIds;
      storedJobIds.addAll(jobIds);
    }
    // With task state, the worker holds unfinished work whichever jobs have ended.
    if (report.hasTaskState() && lastEventMillis < nextJobCheckMillis) {
      return;
    }
    nextJobCheckMillis = lastEventMillis + JOB_CHECK_INTERVAL_MILLIS;
    storedJobIds.removeIf(hasEnded);
    List<Long> endedIds = jobIds.stream().filter(hasEnded).toList();
    if (!endedIds.isEmpty()) {
      send(new WorkerCommand.ForgetJobs(endedIds));
    }
  }

  /** Returns whether the worker may hold an attempt, shuffle output or uncommitted blocks. */
  public boolean holdsUnfinishedWork() {
    return heartbeat == null || heartbeat.hasTaskState() || !storedJobIds.isEmpty();
  }

  public List<DiskReport> getDisks() {
    return heartbeat == null ? List.of() : heartbeat.disks();
  }

  public boolean hasAllDisks() {
    return getDisks().stream().allMatch(DiskReport::isUsable);
  }

  boolean haveAllDisksFailed() {
    return !getDisks().isEmpty() && getDisks().stream().noneMatch(DiskReport::isUsable);
  }

  /**
   * One entry for each read of this coordinator from the worker, which the reading thread adds and
   * removes. The entries run on the loop, repeatedly, while the worker is suspected.
   */
  public Set<Runnable> getReadCancellations() {
    return readCancellations;
  }

  public WorkerSlots getSlots() {
    return slots;
  }

  public WorkerEvent.@Nullable Heartbeat getHeartbeat() {
    return heartbeat;
  }

  /** Returns whether the connection is open and the worker is not suspected of having failed. */
  public boolean isAvailable() {
    return isAvailable;
  }

  /** Returns whether the worker is avoided for its slow transfers. Its files remain readable. */
  public boolean isSlow() {
    return isSlow;
  }

  /** Returns whether the connection has ended, as it does when the process exits. */
  public boolean isClosed() {
    return isClosed;
  }

  public void send(WorkerCommand command) {
    channel.send(command);
  }
}
