package io.willow.memory;

import java.util.function.IntToLongFunction;

/** The most memory, in bytes, that a task needs in each quarter of its CPU time. */
public record MemoryCurve(long first, long second, long third, long fourth) {
  public static final int PHASE_COUNT = 4;
  public static final MemoryCurve ZERO = ofConstant(0);

  public static MemoryCurve ofConstant(long bytes) {
    return new MemoryCurve(bytes, bytes, bytes, bytes);
  }

  public static MemoryCurve ofPhases(IntToLongFunction bytesByPhase) {
    return new MemoryCurve(
        bytesByPhase.applyAsLong(0),
        bytesByPhase.applyAsLong(1),
        bytesByPhase.applyAsLong(2),
        bytesByPhase.applyAsLong(3));
  }

  /** Returns 0 for a phase after the task's end. */
  public long getBytes(long phase) {
    return switch ((int) Math.min(phase, PHASE_COUNT)) {
      case 0 -> first;
      case 1 -> second;
      case 2 -> third;
      case 3 -> fourth;
      default -> 0;
    };
  }

  public long getPeakBytes() {
    return Math.max(Math.max(first, second), Math.max(third, fourth));
  }

  /** Returns a curve of the same shape with a peak of {@code peakBytes}. */
  public MemoryCurve scaleToPeak(long peakBytes) {
    double ownPeakBytes = (double) getPeakBytes();
    return ownPeakBytes == 0
        ? ofConstant(peakBytes)
        : ofPhases(phase -> (long) (getBytes(phase) / ownPeakBytes * peakBytes));
  }
}
