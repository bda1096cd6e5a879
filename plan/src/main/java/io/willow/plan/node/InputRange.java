package io.willow.plan.node;

/**
 * The positions {@code [start, end)} of a task's input. Positions number the input's rows in an
 * order that every attempt reproduces. A driver only compares them.
 *
 * <p>Each intermediate {@link Phase} of a task has a span of negative positions, in the order of
 * the phases. Phase numbers are negative too, and the phase that writes the task's output is 0.
 */
public record InputRange(long start, long end) {
  public static final InputRange ALL = new InputRange(0, Long.MAX_VALUE);

  private static final int PHASE_SHIFT = 56;

  static final int MAX_INTERMEDIATE_PHASE_COUNT = (1 << (Long.SIZE - 1 - PHASE_SHIFT)) - 1;

  /** Returns all positions of the phase {@code phaseNumber}. */
  public static InputRange ofPhase(int phaseNumber) {
    return phaseNumber == 0
        ? ALL
        : new InputRange((long) phaseNumber << PHASE_SHIFT, (phaseNumber + 1L) << PHASE_SHIFT);
  }

  public int getPhaseNumber() {
    return (int) Math.min(0, start >> PHASE_SHIFT);
  }

  public boolean isIntermediate() {
    return start < 0;
  }

  public boolean contains(InputRange other) {
    return start <= other.start && other.end <= end;
  }
}
