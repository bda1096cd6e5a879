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

  private static final long MAX_RETRY_MILLIS = 120_000;

  /** A task that fails more often probably fills any disk by itself. */
  private static final int MAX_RELOCATIONS = 3;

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

  /** {@code failureCount} is how often the task that met the full disk has failed. */
  void onDiskFull(int failureCount) {
    long nowMillis = context.loop().getElapsedMillis();
    JobDriver victim =
        drivers.stream().filter(JobDriver::isActive).max(DriverManager.RANK_ORDER).orElse(null);
    if (victim == null || nowMillis - lastDecisionMillis < SETTLE_MILLIS) {
      return;
    }
    // While most of the cluster's space is free, moving work away from the full disk suffices.
    if (failureCount <= MAX_RELOCATIONS
        && sumOverWorkers(DiskPressurePolicy::getFreeBytes)
            > sumOverWorkers(heartbeat -> heartbeat.memory().spill().usedBytes())) {
      return;
    }
    lastDecisionMillis = nowMillis;
    // Only a job that did not fit alone backs off further.
    boolean wasAlone = drivers.stream().filter(JobDriver::isActive).count() == 1;
    int count = suspensionCounts.merge(victim.getJobId(), wasAlone ? 1 : 0, Integer::sum);
    long delayMillis = Math.min(MAX_RETRY_MILLIS, SETTLE_MILLIS << Math.min(count, 10));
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
    JobDriver first =
        suspended.entrySet().stream()
            .filter(entry -> nowMillis >= entry.getValue().retryAtMillis())
            .findFirst()
            .filter(
                entry ->
                    freeBytes > 2 * entry.getValue().neededBytes()
                        || drivers.stream().noneMatch(JobDriver::isActive))
            .map(Map.Entry::getKey)
            .orElse(null);
    if (first != null) {
      suspended.remove(first);
      first.resume();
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
