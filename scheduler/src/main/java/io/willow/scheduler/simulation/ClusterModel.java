package io.willow.scheduler.simulation;

import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryPolicy;
import io.willow.memory.executor.PoolLayout;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.Packing;
import io.willow.scheduler.ShuffleBudget;
import io.willow.scheduler.SizingOptions;
import java.util.Set;

/** The simulated workers and their policy. */
public record ClusterModel(
    int workerCount,
    MemoryConfig worker,
    Bandwidths bandwidths,
    Prediction prediction,
    CostModel costs) {
  private static final double SMALL_POOL_BYTES_PER_CORE = 16 << 20;

  /** What placement and admission know about a task. */
  public enum Prediction {
    NONE,
    PROFILES,
    PERFECT
  }

  /**
   * Bytes per second of each worker.
   *
   * @param spill the part of {@code disk} that spills may use
   * @param input the rate at which it reads table files
   */
  public record Bandwidths(long disk, long spill, long input, long network) {
    public Bandwidths {
      if (disk < 1 || spill < 1 || input < 1 || network < 1) {
        throw new IllegalArgumentException(
            "The bandwidths disk=%d, spill=%d, input=%d and network=%d must be positive"
                .formatted(disk, spill, input, network));
      }
      spill = Math.min(spill, disk);
    }
  }

  public ClusterModel {
    if (workerCount < 1) {
      throw new IllegalArgumentException("workers must be positive, but is " + workerCount);
    }
    if (worker.policy() == MemoryPolicy.KILL) {
      throw new IllegalArgumentException("The simulator does not model the policy 'kill'");
    }
    if (worker.policy() == MemoryPolicy.PEAK && prediction == Prediction.NONE) {
      throw new IllegalArgumentException(
          "The policy 'peak' reserves predicted peaks, so prediction cannot be 'none'");
    }
  }

  ClusterCapacity getCapacity() {
    return new ClusterCapacity(
        workerCount, workerCount * worker.cores(), workerCount * worker.poolBytes());
  }

  SizingOptions createSizingOptions() {
    return worker.policy().usesPacking()
        ? SizingOptions.DEFAULT
        : new SizingOptions(Long.MAX_VALUE, 100, Set.of());
  }

  boolean usesPacking(Packing mechanism) {
    return createSizingOptions().packing().contains(mechanism);
  }

  ShuffleBudget createShuffleBudget() {
    return new ShuffleBudget(getCapacity(), workerCount * bandwidths.spill);
  }

  DemandPredictor createPredictor() {
    return new DemandPredictor(worker.policy(), true, prediction == Prediction.NONE ? 0 : 1);
  }

  long getFairShareBytes() {
    return PoolLayout.of(worker).grantableBytes() / worker.cores();
  }

  double getCpuFactor() {
    return 1
        + costs.smallWorkerSlowdown()
            * SMALL_POOL_BYTES_PER_CORE
            * worker.cores()
            / worker.poolBytes();
  }
}
