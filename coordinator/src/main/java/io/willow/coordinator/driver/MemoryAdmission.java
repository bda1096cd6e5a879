package io.willow.coordinator.driver;

import io.willow.coordinator.runtime.ControlContext;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.Packing;
import io.willow.scheduler.ShuffleBudget;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/** Applies the {@link ShuffleBudget} to the first task of each job of this coordinator. */
final class MemoryAdmission {
  /** Summing the claims of all jobs for every task start would take too long. */
  private static final int DRIVERS_PER_CACHE_MILLI = 16;

  private final ControlContext context;
  private final Collection<JobDriver> drivers;
  private ShuffleBudget budget = new ShuffleBudget(new ClusterCapacity(0, 0, 0), 0);
  private long heldBytes;
  private long updatedAtMillis = Long.MIN_VALUE / 2;
  private long lastTickMillis;
  private long idleCoreNanos;

  MemoryAdmission(ControlContext context, Collection<JobDriver> drivers) {
    this.context = context;
    this.drivers = drivers;
  }

  boolean admitsTask(JobDriver driver) {
    if (driver.isActive()
        || driver.hasRaisedPriority()
        || !context.sizingOptions().packing().contains(Packing.ADMIT)) {
      return true;
    }
    if (context.loop().getElapsedMillis() - updatedAtMillis
        > drivers.size() / DRIVERS_PER_CACHE_MILLI) {
      updateBudget();
    }
    return budget.admitsJob(driver.getShuffleClaim(), heldBytes, idleCoreNanos);
  }

  /** A job overtakes one that waits only if it delays that one by little. */
  boolean admitsBackfill(JobDriver driver) {
    return driver.isActive()
        || driver.hasRaisedPriority()
        || budget.isSmall(driver.getShuffleClaim());
  }

  /** Call before each task start. */
  void onStartingTask(JobDriver driver) {
    if (!driver.isActive()) {
      ShuffleBudget.Claim claim = driver.getShuffleClaim();
      if (!budget.admitsJob(claim, heldBytes, 0)) {
        idleCoreNanos = 0;
      }
      heldBytes += claim.peakBytes();
    }
  }

  /** {@code idleCoreCount} cores have been idle while a job waits for memory. */
  void onTick(int idleCoreCount) {
    long nowMillis = context.loop().getElapsedMillis();
    idleCoreNanos =
        idleCoreCount == 0
            ? idleCoreNanos / 2
            : idleCoreNanos
                + idleCoreCount * TimeUnit.MILLISECONDS.toNanos(nowMillis - lastTickMillis);
    lastTickMillis = nowMillis;
  }

  private void updateBudget() {
    updatedAtMillis = context.loop().getElapsedMillis();
    ClusterCapacity capacity = context.workers().getCapacity();
    budget = new ShuffleBudget(capacity, context.workers().estimateSpillBytesPerSecond());
    long ownBytes =
        drivers.stream()
            .filter(JobDriver::isActive)
            .mapToLong(driver -> driver.getShuffleClaim().peakBytes())
            .sum();
    // The jobs of other coordinators are assumed to be alike.
    heldBytes =
        (long)
            ((double) ownBytes * context.state().getJobs().getRunningJobCount() / drivers.size());
  }
}
