package io.willow.coordinator.driver;

import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.rpc.control.WorkerEvent;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Resolves full spill disks: the job that ranks last gives up its intermediate data, keeps its
 * rank, and runs again once its measured need is free.
 *
 * <p>Coordinators decide independently. So that their jobs cannot displace each other forever, all
 * of them protect the cluster's oldest running job, which yields only if it does not fit alone.
 */
final class DiskPressurePolicy {
  /** The time that released data takes to show up as free space in heartbeats. */
  private static final long SETTLE_MILLIS = 2_000;

  private static final long MAX_RETRY_MILLIS = 120_000;

  /** A task that fails more often probably fills any disk by itself. */
  private static final int MAX_RELOCATIONS = 3;

  /** These retries last long enough for other coordinators to suspend their jobs. */
  private static final int MAX_RELOCATIONS_OF_OLDEST_JOB = 8;

  private record Suspension(long neededBytes, long retryAtMillis, long endedJobCount) {}

  private final EventLoop loop;
  private final ClusterState state;
  private final WorkerRegistry workers;
  private final Collection<JobDriver> drivers;
  private final NavigableMap<JobDriver, Suspension> suspended =
      new TreeMap<>(DriverManager.RANK_ORDER);
  private final Map<Long, Integer> backoffCounts = new HashMap<>();
  private long lastDecisionMillis;
  private long lastUnblockedMillis;

  DiskPressurePolicy(
      EventLoop loop, ClusterState state, WorkerRegistry workers, Collection<JobDriver> drivers) {
    this.loop = loop;
    this.state = state;
    this.workers = workers;
    this.drivers = drivers;
    lastDecisionMillis = loop.getElapsedMillis() - SETTLE_MILLIS;
    lastUnblockedMillis = loop.getElapsedMillis();
  }

  /** {@code failureCount} is how often the task that met the full disk has failed. */
  void onDiskFull(int failureCount) {
    long nowMillis = loop.getElapsedMillis();
    JobDriver victim =
        drivers.stream()
            .filter(JobDriver::isActive)
            .max(
                Comparator.comparing((JobDriver driver) -> !isOldest(driver))
                    .thenComparing(DriverManager.RANK_ORDER))
            .orElse(null);
    if (victim == null || nowMillis - lastDecisionMillis < SETTLE_MILLIS) {
      return;
    }
    boolean isOnlyCause = isOldest(victim) || isMostlyFree();
    if (isOnlyCause
        && failureCount <= (isOldest(victim) ? MAX_RELOCATIONS_OF_OLDEST_JOB : MAX_RELOCATIONS)) {
      return;
    }
    lastDecisionMillis = nowMillis;
    int count = backoffCounts.merge(victim.getJobId(), isOnlyCause ? 1 : 0, Integer::sum);
    long delayMillis = Math.min(MAX_RETRY_MILLIS, SETTLE_MILLIS << Math.min(count, 10));
    suspended.put(
        victim, new Suspension(victim.suspend(), nowMillis + delayMillis, countEndedJobs()));
  }

  /** A write without a replica target never starts, so its wait stands for repeated failures. */
  void resolveBlockedWrites() {
    long nowMillis = loop.getElapsedMillis();
    if (drivers.stream().noneMatch(JobDriver::isWaitingForDiskSpace)) {
      lastUnblockedMillis = nowMillis;
    } else if (nowMillis - lastUnblockedMillis >= SETTLE_MILLIS) {
      onDiskFull(Math.toIntExact((nowMillis - lastUnblockedMillis) / SETTLE_MILLIS));
    }
  }

  /** Resumes the first suspended job whose need is free, or that would run nearly alone. */
  void resumeIfPossible() {
    if (suspended.isEmpty()) {
      return;
    }
    long nowMillis = loop.getElapsedMillis();
    long freeBytes = sumOverWorkers(DiskPressurePolicy::getFreeBytes);
    suspended.forEach(
        (driver, suspension) -> driver.setWaitReason(describeShortfall(suspension, freeBytes)));
    boolean isIdle =
        drivers.stream().noneMatch(JobDriver::isActive) && getUsedBytes() < freeBytes / 16;
    suspended.entrySet().stream()
        .filter(entry -> nowMillis >= entry.getValue().retryAtMillis())
        .filter(entry -> isIdle || isOldest(entry.getKey()) || mayFit(entry.getValue(), freeBytes))
        .map(Map.Entry::getKey)
        .findFirst()
        .ifPresent(
            driver -> {
              suspended.remove(driver);
              driver.resume();
            });
  }

  /** The measured need is a lower bound, so a retry also waits until another job has ended. */
  private boolean mayFit(Suspension suspension, long freeBytes) {
    return countEndedJobs() > suspension.endedJobCount()
        && freeBytes > 2 * suspension.neededBytes();
  }

  private long countEndedJobs() {
    return state.getJobs().getNextJobId() - 1 - state.getJobs().getUnfinishedJobCount();
  }

  private static String describeShortfall(Suspension suspension, long freeBytes) {
    return "The spill disks filled up: the job needs more than %,d bytes and %,d are free."
            .formatted(suspension.neededBytes(), freeBytes)
        + " If it keeps waiting, add workers or disk space; or --worker-memory, which limits the"
        + " number of spilled pages";
  }

  void removeDriver(JobDriver driver) {
    suspended.remove(driver);
    backoffCounts.remove(driver.getJobId());
  }

  private boolean isOldest(JobDriver driver) {
    return state.getJobs().isOldestRunningJob(driver.getJobId());
  }

  private boolean isMostlyFree() {
    return sumOverWorkers(DiskPressurePolicy::getFreeBytes) > getUsedBytes();
  }

  private long getUsedBytes() {
    return sumOverWorkers(heartbeat -> heartbeat.memory().spill().usedBytes());
  }

  private long sumOverWorkers(ToLongFunction<WorkerEvent.Heartbeat> measure) {
    return workers.listAvailable().stream()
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
