package io.willow.memory.arbiter;

import io.willow.memory.MemoryPolicy;

/**
 * The parameters of the arbiter and the task scheduler.
 *
 * @param capacityBytes the memory that can be granted
 * @param policy how it is divided
 * @param cores how many tasks run at once
 * @param taskSlots how many tasks may be admitted at once
 * @param scratchRegionCount the number of scratch regions, more than {@code cores}
 * @param quantumNanos how long a task keeps its core while others wait
 * @param damping the guards against thrashing
 * @param usefulShareBytes see {@link io.willow.memory.MemoryConfig}
 */
public record ArbiterSettings(
    long capacityBytes,
    MemoryPolicy policy,
    int cores,
    int taskSlots,
    int scratchRegionCount,
    long quantumNanos,
    Damping damping,
    long usefulShareBytes) {
  /** How long a request waits for its victims before it is refused. */
  static final long GRANT_TIMEOUT_NANOS = 50_000_000;

  /** How long a victim may defer a revocation before the request is withdrawn as stale. */
  static final long REVOCATION_TIMEOUT_NANOS = 500_000_000;

  /** How long a victim has precedence for a core. Bounded, so that it cannot starve others. */
  static final long VICTIM_PRIORITY_NANOS = REVOCATION_TIMEOUT_NANOS / 2;

  /** How long a shortage counts as pressure, which stops optional admissions and resumptions. */
  static final long PRESSURE_WINDOW_NANOS = 200_000_000;

  /**
   * The guards against a loop of pausing and resuming.
   *
   * @param maxPauseCount how often one task may be asked to pause
   * @param resumeNeedsUsefulGrant whether a paused task waits for free memory and an idle core
   * @param protectionNanos how long a resumed task cannot be paused
   */
  public record Damping(int maxPauseCount, boolean resumeNeedsUsefulGrant, long protectionNanos) {
    public static final Damping DEFAULT = new Damping(3, true, 1_000_000_000);
  }

  /** Creates the settings for tasks that make good use of any share. */
  public ArbiterSettings(
      long capacityBytes,
      MemoryPolicy policy,
      int cores,
      int taskSlots,
      int scratchRegionCount,
      long quantumNanos,
      Damping damping) {
    this(capacityBytes, policy, cores, taskSlots, scratchRegionCount, quantumNanos, damping, 1);
  }

  /**
   * Returns how many tasks share the pool under pressure: one per core, and half as many again to
   * use the cores while those wait for I/O, but no more than get a useful share. That many of the
   * oldest tasks are never paused.
   */
  int getTargetConcurrency(long taskBudgetBytes) {
    return Math.clamp(taskBudgetBytes / usefulShareBytes, 1, cores + (cores + 1) / 2);
  }
}
