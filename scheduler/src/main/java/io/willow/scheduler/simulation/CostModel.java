package io.willow.scheduler.simulation;

/**
 * The CPU costs that depend on the cluster. bench/calibrate_simulator.py fits them.
 *
 * @param taskNanos of starting and ending a task
 * @param segmentNanos of a reducer's read from one map task
 * @param diskNanosPerByte of writing a page to disk and reading it back
 * @param networkNanosPerByte of sending and receiving
 * @param stateSpillNanosPerByte of partitioning or merging spilled operator state, beyond its I/O
 * @param scanShortageSlowdown of a scan that gets only its minimum, as a fraction of its time
 * @param tableSpillFraction the part of its input that a task spills for each broadcast table that
 *     does not fit
 * @param diskWaitFactor the time that a task waits for the disk, relative to the transfer time
 * @param smallPageSlowdown of a worker with small pages, which also has a small heap and compiles
 *     late
 */
public record CostModel(
    double taskNanos,
    double segmentNanos,
    double diskNanosPerByte,
    double networkNanosPerByte,
    double stateSpillNanosPerByte,
    double scanShortageSlowdown,
    double tableSpillFraction,
    double diskWaitFactor,
    double smallPageSlowdown) {
  public static final CostModel DEFAULT =
      new CostModel(11e6, 68_000, 5.2, 4.2, 1.9, 0.72, 0.57, 1.2, 0.17);

  /** Returns the part of a task's CPU time that does not depend on the size of its input. */
  double computeFixedNanos(int segmentCount) {
    return taskNanos + segmentCount * segmentNanos;
  }
}
