package io.willow.memory;

import java.util.Arrays;
import java.util.Locale;

/**
 * How the arbiter divides the pool among tasks. Baselines serve only benchmarks; see
 * journal/packing.md.
 */
public enum MemoryPolicy {
  /** Under pressure the youngest tasks pause, so that older tasks finish in memory. The default. */
  ELASTIC,
  /**
   * Under pressure every task shrinks toward an equal share, so no task stops making progress. Off
   * by default because it spills more and took 1.2 to 3.4 times as long; choose it when no task may
   * be paused. See journal/pressure-policy.md.
   */
  SHRINK_ALL,
  /** Baseline: admission reserves each task's predicted peak for its whole run. */
  PEAK,
  /** Baseline: each task slot has a fixed share of the pool, and tasks spill within it. */
  EQUAL_SHARE,
  /**
   * Baseline for a scheduler without elasticity: admission reserves the previous night's peak, and
   * a task that requests more ends with {@link TaskKilledException}, to be restarted with twice the
   * reservation. A task that already reserves the whole budget spills instead. Off by default
   * because it repeats work and idles cores; choose it only to measure what {@link #ELASTIC} gains.
   * See journal/density-experiment.md.
   */
  KILL;

  /** Returns whether admission reserves a predicted peak for each task's whole run. */
  public boolean reservesPeaks() {
    return this == PEAK || this == KILL;
  }

  /** Returns whether shuffle output is freed early, compressed and planned for. */
  public boolean usesPacking() {
    return this == ELASTIC || reservesPeaks();
  }

  /** Parses an option value such as {@code equal-share}. */
  public static MemoryPolicy parse(String text) {
    for (MemoryPolicy policy : values()) {
      if (policy.optionName().equalsIgnoreCase(text.strip().replace('_', '-'))) {
        return policy;
      }
    }
    throw new IllegalArgumentException(
        "Unknown memory policy '%s'; expected one of %s"
            .formatted(text, Arrays.stream(values()).map(MemoryPolicy::optionName).toList()));
  }

  /** Returns the spelling used in options and configuration files. */
  public String optionName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
