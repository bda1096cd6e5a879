package io.willow.coordinator.driver;

import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.Packing;
import io.willow.scheduler.ShuffleAdmission;
import io.willow.scheduler.ShuffleBudget;
import io.willow.scheduler.SizingOptions;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Applies {@link ShuffleAdmission} to the tasks of this coordinator's jobs, and a limit on the
 * number of outputs to each job's first task. Other coordinators' jobs are assumed to be alike.
 */
final class MemoryAdmission {
  /** Summing the claims of all jobs for every task start would take too long. */
  private static final int DRIVERS_PER_CACHE_MILLI = 16;

  private static final int FEW_DRIVERS = 80;
  private static final long MAX_CACHE_MILLIS = 250;

  /** Gives the entries of outputs about a tenth of a small worker's heap. */
  private static final int POOL_BYTES_PER_OUTPUT = 12 << 10;

  /** Lets an urgent job start beside the largest other job, within a third of that heap. */
  private static final int EXEMPT_OUTPUT_FACTOR = 4;

  private final EventLoop loop;
  private final ClusterState state;
  private final WorkerRegistry workers;
  private final boolean plansShuffles;
  private final Collection<JobDriver> drivers;
  private final ShuffleAdmission<JobDriver> shuffles;
  private long maxOutputCount;
  private long heldOutputCount;
  private long updatedAtMillis = Long.MIN_VALUE / 2;
  private boolean hasRemovedClaim;
  private long lastTickMillis;

  MemoryAdmission(
      EventLoop loop,
      ClusterState state,
      WorkerRegistry workers,
      SizingOptions sizingOptions,
      Collection<JobDriver> drivers) {
    this.loop = loop;
    this.state = state;
    this.workers = workers;
    this.plansShuffles = sizingOptions.packing().contains(Packing.ADMIT);
    this.drivers = drivers;
    shuffles = new ShuffleAdmission<>(workers.getPlacement()::isBacklogged);
  }

  boolean admitsTask(JobDriver driver) {
    // The claim of a removed job can only cause a refusal.
    if (loop.getElapsedMillis() - updatedAtMillis > getCacheMillis()
        || (hasRemovedClaim && !fitsClaims(driver))) {
      updateClaims();
    }
    return fitsClaims(driver);
  }

  /** Among hundreds of jobs, one job's change matters little, and the sum is expensive. */
  private long getCacheMillis() {
    long linearMillis = drivers.size() / DRIVERS_PER_CACHE_MILLI;
    return Math.min(MAX_CACHE_MILLIS, linearMillis * Math.max(1, drivers.size() / FEW_DRIVERS));
  }

  private boolean fitsClaims(JobDriver driver) {
    return fitsHeaps(driver) && (isExempt(driver) || shuffles.admitsTask(driver));
  }

  boolean admitsBackfill(JobDriver driver) {
    return fitsHeaps(driver) && (isExempt(driver) || shuffles.admitsBackfill(driver));
  }

  /**
   * Every task output has an entry on its worker's heap until its job ends, however small it is.
   */
  private boolean fitsHeaps(JobDriver driver) {
    long maxCount = isExempt(driver) ? EXEMPT_OUTPUT_FACTOR * maxOutputCount : maxOutputCount;
    if (driver.isActive() || heldOutputCount <= maxCount / 2) {
      return true;
    }
    int outputCount = driver.countOutputs();
    return heldOutputCount + outputCount <= maxCount
        || outputCount <= workers.getCapacity().coreCount();
  }

  private static boolean isExempt(JobDriver driver) {
    return driver.hasRaisedPriority() || driver.getShare().isNextTaskGuaranteed();
  }

  /** Call before each task start. */
  void onStartingTask(JobDriver driver) {
    shuffles.onStartingTask(driver);
    if (!driver.isActive()) {
      heldOutputCount += driver.countOutputs();
    }
  }

  void removeDriver(JobDriver driver) {
    shuffles.removeJob(driver);
    hasRemovedClaim = true;
  }

  /** {@code idleCoreCount} cores have been idle while a job waits for memory. */
  void onTick(int idleCoreCount) {
    long nowMillis = loop.getElapsedMillis();
    shuffles.addIdleTime(idleCoreCount * TimeUnit.MILLISECONDS.toNanos(nowMillis - lastTickMillis));
    lastTickMillis = nowMillis;
  }

  private void updateClaims() {
    updatedAtMillis = loop.getElapsedMillis();
    hasRemovedClaim = false;
    ClusterCapacity capacity = workers.getCapacity();
    double ownFraction =
        Math.min(1, (double) drivers.size() / state.getJobs().getRunningJobCount());
    ClusterCapacity share = capacity.scaleBy(ownFraction);
    maxOutputCount = share.poolBytes() / POOL_BYTES_PER_OUTPUT;
    heldOutputCount =
        drivers.stream().filter(JobDriver::isActive).mapToLong(JobDriver::countOutputs).sum();
    shuffles.updateClaims(
        new ShuffleBudget(capacity, plansShuffles ? workers.estimateSpillBytesPerSecond() : 0)
            .getShare(share));
  }
}
