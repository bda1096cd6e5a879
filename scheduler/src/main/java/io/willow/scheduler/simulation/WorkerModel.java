package io.willow.scheduler.simulation;

import io.willow.memory.arbiter.ArbiterSettings;
import io.willow.memory.arbiter.ScheduledTask;
import io.willow.memory.arbiter.TaskScheduler;
import io.willow.plan.MemoryMinimums;
import io.willow.scheduler.TaskPlacement;
import io.willow.scheduler.WorkerReport;
import io.willow.scheduler.WorkerSlots;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/** The production arbiter and task scheduler, with modelled devices and shuffle store. */
final class WorkerModel {
  private static final long TICK_NANOS = 50_000_000;
  private static final long QUANTUM_NANOS = 1_000_000_000;
  private static final int TICKS_PER_HEARTBEAT = 8;

  final WorkerSlots slots;
  final TaskScheduler scheduler;
  final EventQueue events;
  final ClusterModel cluster;
  final DeviceModel disk;
  final DeviceModel input;
  final DeviceModel network;
  private final TaskPlacement placement;

  /** The shuffle output in memory, in the order in which it is written out. */
  private final SequencedMap<SimulatedStage, Long> residentOutputs = new LinkedHashMap<>();

  private long residentOutputBytes;
  private boolean isTicking;
  private long tickCount;
  long stateBytes;
  long spilledBytes;
  long busyNanos;

  WorkerModel(String id, ClusterModel cluster, EventQueue events, TaskPlacement placement) {
    this.cluster = cluster;
    this.events = events;
    this.placement = placement;
    slots = new WorkerSlots(id, cluster.cores(), cluster.taskSlots(), cluster.poolBytes());
    disk = new DeviceModel(events, cluster.diskBytesPerSecond());
    input = new DeviceModel(events, cluster.inputBytesPerSecond());
    network = new DeviceModel(events, cluster.networkBytesPerSecond());
    scheduler =
        new TaskScheduler(
            new ArbiterSettings(
                cluster.grantableBytes(),
                cluster.policy(),
                cluster.cores(),
                cluster.taskSlots(),
                2 * cluster.cores() + 1,
                QUANTUM_NANOS,
                ArbiterSettings.Damping.DEFAULT,
                MemoryMinimums.USEFUL_SHARE_BYTES),
            events::getNanos);
    placement.setAccepting(slots, true);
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
    if (!isTicking || ++tickCount % TICKS_PER_HEARTBEAT == 0) {
      placement.applyReport(
          slots,
          new WorkerReport(
              slots.getTaskCount(),
              scheduler.computeForecast(),
              residentOutputBytes,
              spilledBytes == 0 ? 0 : cluster.diskBytesPerSecond()));
    }
    if (isTicking) {
      events.scheduleEvent(TICK_NANOS, this::runTick);
    }
  }

  /** Stores output of {@code stage}, and returns how much output no longer fits in memory. */
  long storeOutput(SimulatedStage stage, long bytes) {
    residentOutputs.merge(stage, bytes, Long::sum);
    residentOutputBytes += bytes;
    long evictedBytes =
        Math.clamp(
            stateBytes + residentOutputBytes - cluster.grantableBytes(), 0, residentOutputBytes);
    residentOutputBytes -= evictedBytes;
    for (long missingBytes = evictedBytes; missingBytes > 0; ) {
      Map.Entry<SimulatedStage, Long> oldest = residentOutputs.pollFirstEntry();
      long partBytes = Math.min(missingBytes, oldest.getValue());
      oldest.getKey().spilledOutputBytes += partBytes;
      missingBytes -= partBytes;
      if (partBytes < oldest.getValue()) {
        residentOutputs.putFirst(oldest.getKey(), oldest.getValue() - partBytes);
      }
    }
    return evictedBytes;
  }

  void releaseOutput(SimulatedStage stage) {
    residentOutputBytes -= Objects.requireNonNullElse(residentOutputs.remove(stage), 0L);
  }
}
