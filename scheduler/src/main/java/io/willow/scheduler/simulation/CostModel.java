package io.willow.scheduler.simulation;

/**
 * The costs that a run with ample memory does not show. bench/calibrate_simulator.py fits them.
 *
 * @param segmentNanos of a reducer's read from one map task
 * @param outputSpillNanosPerByte of writing shuffle output to disk and reading it back
 * @param stateSpillSlowdown of a reducer that spills all its state, as a fraction of its time
 * @param scanShortageSlowdown of a scan that gets only its minimum, as a fraction of its time
 * @param tableSpillFraction the part of its input that a scan spills if its broadcast table does
 *     not fit
 * @param diskWaitFactor the time that a task waits for the disk, relative to the transfer time
 * @param smallWorkerSlowdown of 8 cores that share the small heap and the late compilation of a
 *     worker below 2 GB
 */
public record CostModel(
    double segmentNanos,
    double outputSpillNanosPerByte,
    double stateSpillSlowdown,
    double scanShortageSlowdown,
    double tableSpillFraction,
    double diskWaitFactor,
    double smallWorkerSlowdown) {
  public static final CostModel DEFAULT = new CostModel(100_000, 4, 3, 0.75, 0.6, 1, 0.2);

  private static final long MAX_SMALL_POOL_BYTES = 1_500L << 20;

  /** Contention grows with the number of pairs of cores. More than 8 were not measured. */
  double getCpuFactor(long poolBytes, int cores) {
    return poolBytes > MAX_SMALL_POOL_BYTES
        ? 1
        : 1 + smallWorkerSlowdown * Math.pow(Math.min(1, cores / 8.0), 2);
  }
}
