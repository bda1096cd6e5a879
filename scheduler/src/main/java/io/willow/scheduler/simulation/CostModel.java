package io.willow.scheduler.simulation;

/**
 * The CPU costs that depend on the cluster. bench/memory/calibrate_simulator.py fits them.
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
 * @param smallWorkerSlowdown with 16 MB of pool per core, from smaller buffers and more garbage
 *     collections. It is inversely proportional to that size
 * @param symbolNanosPerByte of encoding and decoding shuffle output with symbol tables
 * @param textNanosPerByte of compressing and decompressing long strings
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
    double smallWorkerSlowdown,
    double symbolNanosPerByte,
    double textNanosPerByte) {
  public static final CostModel DEFAULT =
      new CostModel(5_500_000, 180_000, 4.4, 0.7, 1.2, 1.3, 1.1, 4.6, 0.18, 3.2, 0.87);

  /** Returns the part of a task's CPU time that does not depend on the size of its input. */
  double computeFixedNanos(int segmentCount) {
    return taskNanos + segmentCount * segmentNanos;
  }
}
