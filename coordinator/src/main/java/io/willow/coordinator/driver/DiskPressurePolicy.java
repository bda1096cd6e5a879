package io.willow.coordinator.driver;

import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.ControlContext;
import io.willow.rpc.control.WorkerEvent;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Resolves full spill disks: the job that ranks last gives up its intermediate data, keeps its
 * rank, and runs again once its measured need is free.
 */
final class DiskPressurePolicy {
  /** The time that released data takes to show up as free space in heartbeats. */
  private static final long SETTLE_MILLIS = 2_000;

  private static final long MAX_RETRY_MILLIS = 300_000;

  private record Suspension(long neededBytes, long retryAtMillis) {}

  private final ControlContext context;
  private final Collection<JobDriver> drivers;
  private final NavigableMap<JobDriver, Suspension> suspended =
      new TreeMap<>(DriverManager.RANK_ORDER);
  private final Map<Long, Integer> suspensionCounts = new HashMap<>();
  private long lastDecisionMillis;

  DiskPressurePolicy(ControlContext context, Collection<JobDriver> drivers) {
    this.context = context;
    this.drivers = drivers;
    lastDecisionMillis = context.loop().getElapsedMillis() - SETTLE_MILLIS;
  }

  void onDiskFull() {
    long nowMillis = context.loop().getElapsedMillis();
    JobDriver victim =
        drivers.stream().filter(JobDriver::isActive).max(DriverManager.RANK_ORDER).orElse(null);
    if (victim == null || nowMillis - lastDecisionMillis < SETTLE_MILLIS) {
      return;
    }
    // While most of the cluster's space is free, moving work away from the full disk suffices.
    if (sumOverWorkers(DiskPressurePolicy::getFreeBytes)
        > sumOverWorkers(heartbeat -> heartbeat.memory().spill().usedBytes())) {
      return;
    }
    lastDecisionMillis = nowMillis;
    int count = suspensionCounts.merge(victim.getJobId(), 1, Integer::sum);
    long delayMillis = Math.min(MAX_RETRY_MILLIS, SETTLE_MILLIS << Math.min(count - 1, 10));
    suspended.put(victim, new Suspension(victim.suspend(), nowMillis + delayMillis));
  }

  /** Resumes the first suspended job if its need is free, or periodically if it would run alone. */
  void resumeIfPossible() {
    if (suspended.isEmpty()) {
      return;
    }
    long nowMillis = context.loop().getElapsedMillis();
    long freeBytes = sumOverWorkers(DiskPressurePolicy::getFreeBytes);
    suspended.forEach(
        (driver, suspension) ->
            driver.setWaitReason(
                "The spill disks filled up: the job needs more than %,d bytes and %,d are free. Add disk space or workers if it stays queued"
                    .formatted(suspension.neededBytes(), freeBytes)));
    Suspension first = suspended.firstEntry().getValue();
    boolean mayFit =
        freeBytes > 2 * first.neededBytes() || drivers.stream().noneMatch(JobDriver::isActive);
    if (mayFit && nowMillis >= first.retryAtMillis()) {
      suspended.pollFirstEntry().getKey().resume();
    }
  }

  void removeDriver(JobDriver driver) {
    suspended.remove(driver);
    suspensionCounts.remove(driver.getJobId());
  }

  private long sumOverWorkers(ToLongFunction<WorkerEvent.Heartbeat> measure) {
    return context.workers().listAvailable().stream()
        .map(WorkerSession::getHeartbeat)
        .filter(Objects::nonNull)
        .mapToLong(measure)
        .sum();
  }

  private static long getFreeBytes(WorkerEvent.Heartbeat heartbeat) {
    var spill = heartbeat.memory().spill();
    return Math.min(heartbeat.freeDiskBytes(), spill.budgetBytes() - spill.usedBytes());
  }
}
