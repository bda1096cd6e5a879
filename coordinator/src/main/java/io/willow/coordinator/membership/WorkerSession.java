package io.willow.coordinator.membership;

import io.willow.rpc.control.DiskReport;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import io.willow.scheduler.WorkerSlots;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One connection of one worker process to this coordinator. Compared by identity. */
public final class WorkerSession {
  private final WorkerInfo info;
  private final WorkerSlots slots;
  private final long openedAtMillis;
  final WorkerChannel channel;
  final HeartbeatMonitor monitor;
  WorkerEvent.@Nullable Heartbeat heartbeat;
  boolean isClosed;
  boolean isAvailable;
  long diskFaultMillis = Long.MIN_VALUE;
  int backoffCount;
  int heartbeatMillis = WorkerCommand.SetHeartbeatInterval.INITIAL_MILLIS;

  WorkerSession(WorkerInfo info, WorkerChannel channel, long nowMillis) {
    this.info = info;
    this.channel = channel;
    openedAtMillis = nowMillis;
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

  List<DiskReport> getDisks() {
    return heartbeat == null ? List.of() : heartbeat.disks();
  }

  boolean haveAllDisksFailed() {
    return !getDisks().isEmpty() && getDisks().stream().noneMatch(DiskReport::isUsable);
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

  /** Returns whether the connection has ended, as it does when the process exits. */
  public boolean isClosed() {
    return isClosed;
  }

  public void send(WorkerCommand command) {
    channel.send(command);
  }
}
