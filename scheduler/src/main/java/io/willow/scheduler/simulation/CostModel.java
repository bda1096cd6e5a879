package io.willow.scheduler.simulation;

/**
 * The costs that a run with ample memory does not show. bench/calibrate_simulator.py fits them.
 *
 * @param segmentNanos of a reducer's read from one map task
 * @param outputSpillNanosPerByte of writing shuffle output to disk and reading it back
 * @param stateSpillSlowdown of a reducer that spills all its state, as a fraction of its time
 * @param scanShortageSlowdown of a scan that gets only its minimum, as a fraction of its time
 * @param diskWaitFactor the time that a task waits for the disk, relative to the transfer time
 * @param smallWorkerSlowdown of the small heap, pages and buffers that go with a pool of 128 MB
 */
public record CostModel(
    double segmentNanos,
    double outputSpillNanosPerByte,
    double stateSpillSlowdown,
    double scanShortageSlowdown,
    double diskWaitFactor,
    double smallWorkerSlowdown) {
  public static final CostModel DEFAULT = new CostModel(100_000, 2, 0.8, 1, 1, 0.1);

  private static final double SMALL_POOL_BYTES = 128 << 20;

  double getCpuFactor(long poolBytes) {
    return 1 + smallWorkerSlowdown * Math.min(1, Math.sqrt(SMALL_POOL_BYTES / poolBytes));
  }
}
