package io.willow.scheduler.simulation;

import io.willow.memory.arbiter.ArbiterSettings;
import io.willow.memory.arbiter.ScheduledTask;
import io.willow.memory.arbiter.TaskScheduler;
import io.willow.scheduler.WorkerSlots;

/** The production arbiter and task scheduler, with a modelled disk and shuffle store. */
final class WorkerModel {
  private static final long TICK_NANOS = 50_000_000;

  final WorkerSlots slots;
  final TaskScheduler scheduler;
  final EventQueue events;
  private final ClusterModel cluster;
  private long diskFreeAtNanos;
  private boolean isTicking;

  long stateBytes;
  long residentOutputBytes;
  long spilledBytes;
  long busyNanos;

  WorkerModel(String id, ClusterModel cluster, EventQueue events) {
    this.cluster = cluster;
    this.events = events;
    slots = new WorkerSlots(id, cluster.cores(), cluster.taskSlots(), cluster.poolBytes());
    scheduler =
        new TaskScheduler(
            new ArbiterSettings(
                cluster.poolBytes(),
                cluster.policy(),
                cluster.cores(),
                cluster.taskSlots(),
                2 * cluster.cores() + 1,
                TICK_NANOS,
                ArbiterSettings.Damping.DEFAULT),
            events::getNanos);
  }

  void submitTask(ScheduledTask task) {
    scheduler.submit(task);
    if (!isTicking) {
      runTick();
    }
  }

  private void runTick() {
    scheduler.tick();
    isTicking = !scheduler.isIdle();
    if (isTicking) {
      events.scheduleEvent(TICK_NANOS, this::runTick);
    }
  }

  long getFreeBytes() {
    return Math.max(0, cluster.poolBytes() - stateBytes - residentOutputBytes);
  }

  /** Queues a write and its later read, and returns the time until the disk has done both. */
  long spillBytes(long bytes) {
    spilledBytes += bytes;
    diskFreeAtNanos =
        Math.max(diskFreeAtNanos, events.getNanos())
            + (long) (2e9 * bytes / cluster.diskBytesPerSecond());
    return diskFreeAtNanos - events.getNanos();
  }
}
