package io.willow.coordinator.driver;

import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.Packing;
import io.willow.scheduler.ShuffleBudget;
import io.willow.scheduler.SizingOptions;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Applies the {@link ShuffleBudget}, and a limit on the number of outputs, to the first task of
 * each job of this coordinator.
 */
final class MemoryAdmission {
  /** Summing the claims of all jobs for every task start would take too long. */
  private static final int DRIVERS_PER_CACHE_MILLI = 16;

  /** Gives the entries of outputs about a tenth of a small worker's heap. */
  private static final int POOL_BYTES_PER_OUTPUT = 12 << 10;

  private final EventLoop loop;
  private final ClusterState state;
  private final WorkerRegistry workers;
  private final SizingOptions sizingOptions;
  private final Collection<JobDriver> drivers;
  private ShuffleBudget budget = new ShuffleBudget(new ClusterCapacity(0, 0, 0), 0);
  private long heldBytes;
  private long heldOutputCount;
  private long updatedAtMillis = Long.MIN_VALUE / 2;
  private long lastTickMillis;
  private long idleCoreNanos;

  MemoryAdmission(
      EventLoop loop,
      ClusterState state,
      WorkerRegistry workers,
      SizingOptions sizingOptions,
      Collection<JobDriver> drivers) {
    this.loop = loop;
    this.state = state;
    this.workers = workers;
    this.sizingOptions = sizingOptions;
    this.drivers = drivers;
  }

  boolean admitsTask(JobDriver driver) {
    if (driver.isActive() || isExempt(driver)) {
      return true;
    }
    if (loop.getElapsedMillis() - updatedAtMillis > drivers.size() / DRIVERS_PER_CACHE_MILLI) {
      updateBudget();
    }
    return fitsHeaps(driver)
        && (!sizingOptions.packing().contains(Packing.ADMIT)
            || budget.admitsJob(driver.getShuffleClaim(), heldBytes, idleCoreNanos));
  }

  /**
   * Every task output has an entry on its worker's heap until its job ends, however small it is.
   */
  private boolean fitsHeaps(JobDriver driver) {
    long maxOutputCount = budget.capacity().poolBytes() / POOL_BYTES_PER_OUTPUT;
    int outputCount = driver.countOutputs();
    return heldOutputCount <= maxOutputCount / 2
        || heldOutputCount + outputCount <= maxOutputCount
        || outputCount <= budget.capacity().coreCount();
  }

  /** A job overtakes one that waits only if it delays that one by little. */
  boolean admitsBackfill(JobDriver driver) {
    return driver.isActive()
        || isExempt(driver)
        || (budget.isSmall(driver.getShuffleClaim()) && fitsHeaps(driver));
  }

  private static boolean isExempt(JobDriver driver) {
    return driver.hasRaisedPriority() || driver.getShare().isNextTaskGuaranteed();
  }

  /** Call before each task start. */
  void onStartingTask(JobDriver driver) {
    if (!driver.isActive()) {
      ShuffleBudget.Claim claim = driver.getShuffleClaim();
      if (!budget.admitsJob(claim, heldBytes, 0)) {
        idleCoreNanos = 0;
      }
      heldBytes += claim.peakBytes();
      heldOutputCount += driver.countOutputs();
    }
  }

  /** {@code idleCoreCount} cores have been idle while a job waits for memory. */
  void onTick(int idleCoreCount) {
    long nowMillis = loop.getElapsedMillis();
    idleCoreNanos =
        idleCoreCount == 0
            ? idleCoreNanos / 2
            : idleCoreNanos
                + idleCoreCount * TimeUnit.MILLISECONDS.toNanos(nowMillis - lastTickMillis);
    lastTickMillis = nowMillis;
  }

  private void updateBudget() {
    updatedAtMillis = loop.getElapsedMillis();
    ClusterCapacity capacity = workers.getCapacity();
    budget = new ShuffleBudget(capacity, workers.estimateSpillBytesPerSecond());
    heldBytes = sumActiveJobs(driver -> driver.getShuffleClaim().peakBytes());
    heldOutputCount = sumActiveJobs(JobDriver::countOutputs);
  }

  /** The jobs of other coordinators are assumed to be alike. */
  private long sumActiveJobs(ToLongFunction<JobDriver> measure) {
    double ownTotal =
        (double) drivers.stream().filter(JobDriver::isActive).mapToLong(measure).sum();
    return (long) (ownTotal * state.getJobs().getRunningJobCount() / drivers.size());
  }
}
