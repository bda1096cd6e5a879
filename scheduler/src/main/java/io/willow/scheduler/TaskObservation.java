package io.willow.scheduler;

import io.willow.memory.MemoryCurve;

/**
 * What a finished task needed.
 *
 * @param activeNanos the time on a core or waiting for the disk
 * @param wasShort whether the task was refused memory or had to give some back
 * @param outputBytes the encoded size of its shuffle output
 */
public record TaskObservation(
    long inputBytes,
    long cpuNanos,
    long activeNanos,
    MemoryCurve memory,
    boolean wasShort,
    long outputBytes) {
  /** Returns the peak to learn. A reducer that had to shrink would have held its whole input. */
  public static long estimateNeededBytes(TaskSlice slice, long peakBytes, boolean wasShort) {
    return wasShort && slice instanceof TaskSlice.Partitions
        ? Math.max(peakBytes, slice.inputBytes())
        : peakBytes;
  }
}
