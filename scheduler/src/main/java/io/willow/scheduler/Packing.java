package io.willow.scheduler;

import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The mechanisms that keep shuffle output in memory. Policies that use packing use all of them;
 * {@code scheduler.packing} selects some, to measure each. See journal/job-packing.md.
 */
public enum Packing {
  /** Workers free a partition as soon as its reader has finished. */
  FREE,
  /** A job starts when its shuffle output fits beside that of others; see {@link ShuffleBudget}. */
  ADMIT,
  /** Tasks are sized for the memory that their stage's shuffle data leaves. */
  SIZE,
  /** Where the disks are slow, maps run several times, each for the partitions that fit. */
  PASSES;

  public static Set<Packing> parseList(String names) {
    return Arrays.stream(names.split(",", -1))
        .filter(name -> !name.isBlank())
        .map(name -> valueOf(name.strip().toUpperCase(Locale.ROOT)))
        .collect(Collectors.toUnmodifiableSet());
  }
}
