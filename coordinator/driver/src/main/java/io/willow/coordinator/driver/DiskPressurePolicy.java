package io.willow.coordinator.driver;

import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.rpc.control.DiskReport;
import io.willow.rpc.control.WorkerEvent;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Resolves full spill disks: the job that ranks last gives up its intermediate data and uncommitted
 * table files, keeps its rank, and runs again once its measured need is free.
 *
 * <p>Coordinators decide independently. So that their jobs cannot displace each other forever, all
 * of them protect the cluster's oldest running job, which yields only if it does not fit alone. It
 * is then oversized: its retries displace only other oversized jobs.
 */
final class DiskPressurePolicy {
  /** The time that released data takes to show up as free space in heartbeats. */
  private static final long SETTLE_MILLIS = 2_000;

  private static final long MAX_RETRY_MILLIS = 120_000;

  /** A task that fails more often probably fills any disk by itself. */
  private static final int MAX_RELOCATIONS = 3;

  /** These retries last long enough for other coordinators to suspend their jobs. */
  private static final int MAX_RELOCATIONS_OF_OLDEST_JOB = 8;

  /** Suspending a job that has produced less would free nothing. */
  private static final long MIN_VICTIM_BYTES = 1 << 20;

  private record Suspension(long neededBytes, long retryAtMillis, long endedJobCount) {}

  private final EventLoop loop;
  private final ClusterState state;
  private final WorkerRegistry workers;
  private final Collection<JobDriver> drivers;
  private final NavigableMap<JobDriver, Suspension> suspended =
      new TreeMap<>(DriverManager.RANK_ORDER);
  private final Map<Long, Integer> backoffCounts = new HashMap<>();
  private final Set<Long> oversizedJobIds = new HashSet<>();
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

  /**
   * {@code failureCount} is how often the task of {@code requester} that met the full disk has
   * failed.
   */
  void onDiskFull(JobDriver requester, int failureCount) {
    long nowMillis = loop.getElapsedMillis();
    JobDriver victim =
        nowMillis - lastDecisionMillis < SETTLE_MILLIS ? null : chooseVictim(requester);
    if (victim == null) {
      return;
    }
    if (victim.isCompaction()) {
      // Nobody asked for it, and while it waited it would hold the table's write lock.
      lastDecisionMillis = nowMillis;
      victim.refuseJob("The disks have no space for the compacted files");
      return;
    }
    boolean isOnlyCause = isOldest(victim) || isMostlyFree();
    if (isOnlyCause
        && failureCount <= (isOldest(victim) ? MAX_RELOCATIONS_OF_OLDEST_JOB : MAX_RELOCATIONS)) {
      return;
    }
    lastDecisionMillis = nowMillis;
    if (isOldest(victim)) {
      oversizedJobIds.add(victim.getJobId());
    }
    int count = backoffCounts.merge(victim.getJobId(), isOnlyCause ? 1 : 0, Integer::sum);
    long delayMillis = Math.min(MAX_RETRY_MILLIS, SETTLE_MILLIS << Math.min(count, 10));
    suspended.put(
        victim, new Suspension(victim.suspend(), nowMillis + delayMillis, countEndedJobs()));
  }

  private @Nullable JobDriver chooseVictim(JobDriver requester) {
    return drivers.stream()
        .filter(driver -> driver.isActive() || driver.mayHoldEarlierFiles())
        .filter(
            driver ->
                driver.equals(requester)
                    || ((!isOversized(requester) || isOversized(driver))
                        && (driver.mayHoldEarlierFiles()
                            || driver.getProducedBytes() >= MIN_VICTIM_BYTES)))
        .max(
            Comparator.comparing(JobDriver::isCompaction)
                .thenComparing(this::isOversized)
                .thenComparing(driver -> !isOldest(driver))
                .thenComparing(DriverManager.RANK_ORDER))
        .orElse(null);
  }

  /** A write without a replica target never starts, so its wait stands for repeated failures. */
  void resolveBlockedWrites() {
    long nowMillis = loop.getElapsedMillis();
    JobDriver blocked =
        drivers.stream()
            .filter(JobDriver::isWaitingForDiskSpace)
            .min(Comparator.comparing(this::isOversized).thenComparingLong(JobDriver::getJobId))
            .orElse(null);
    if (blocked == null) {
      lastUnblockedMillis = nowMillis;
    } else if (nowMillis - lastUnblockedMillis >= SETTLE_MILLIS) {
      onDiskFull(blocked, Math.toIntExact((nowMillis - lastUnblockedMillis) / SETTLE_MILLIS));
    }
  }

  /** Resumes the first suspended job whose need is free, or that would run nearly alone. */
  void resumeIfPossible() {
    if (suspended.isEmpty()) {
      return;
    }
    long nowMillis = loop.getElapsedMillis();
    long freeBytes = getFreeBytes();
    suspended.forEach(
        (driver, suspension) -> driver.setWaitReason(describeShortfall(suspension, freeBytes)));
    // A query whose result is complete needs no more space, however long its client takes.
    boolean isIdle =
        drivers.stream().noneMatch(driver -> driver.isActive() && !driver.hasQueryOutput())
            && getUsedBytes() < freeBytes / 16;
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
    oversizedJobIds.remove(driver.getJobId());
  }

  private boolean isOldest(JobDriver driver) {
    return state.getJobs().isOldestRunningJob(driver.getJobId(), oversizedJobIds);
  }

  private boolean isOversized(JobDriver driver) {
    return oversizedJobIds.contains(driver.getJobId());
  }

  private boolean isMostlyFree() {
    return getFreeBytes() > getUsedBytes();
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

  private long getFreeBytes() {
    return sumFreeBytes(
        workers.listAvailable().stream()
            .filter(worker -> worker.getHeartbeat() != null)
            .collect(
                Collectors.groupingBy(
                    worker -> worker.getInfo().address().host(),
                    Collectors.mapping(WorkerSession::getHeartbeat, Collectors.toList()))));
  }

  /** Counts a file system once, although each worker of its host reports all of its free space. */
  static long sumFreeBytes(Map<String, List<WorkerEvent.Heartbeat>> heartbeatsByHost) {
    long totalBytes = 0;
    for (List<WorkerEvent.Heartbeat> heartbeats : heartbeatsByHost.values()) {
      Map<Long, Long> freeBytesByDevice = new HashMap<>();
      heartbeats.stream()
          .flatMap(heartbeat -> heartbeat.disks().stream())
          .filter(DiskReport::isUsable)
          .forEach(
              disk -> freeBytesByDevice.merge(disk.id().device(), disk.freeBytes(), Math::max));
      long workerBytes = heartbeats.stream().mapToLong(DiskPressurePolicy::getSpillableBytes).sum();
      totalBytes +=
          freeBytesByDevice.values().stream()
              .reduce(Long::sum)
              .map(deviceBytes -> Math.min(deviceBytes, workerBytes))
              .orElse(workerBytes);
    }
    return totalBytes;
  }

  private static long getSpillableBytes(WorkerEvent.Heartbeat heartbeat) {
    var spill = heartbeat.memory().spill();
    return Math.min(heartbeat.freeDiskBytes(), spill.budgetBytes() - spill.usedBytes());
  }
}
