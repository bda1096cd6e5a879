package io.willow.spi;

import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The job on whose behalf a connector is called. Every driver of the job has the same values.
 *
 * @param id unique among the jobs of all clusters, and usable in a file name
 * @param isRestored the job came from a backup, or from a copy that the cluster has recognized
 * @param timeZone finds the session time zone of the job's statement, which takes a parse
 * @param readsHiveSubdirectories finds whether its settings ask for the subdirectories of a Hive
 *     table of a format
 * @param matchesOrcColumnsByPosition finds whether its settings make ORC tables ignore the column
 *     names in their files
 */
public record JobContext(
    String id,
    Instant submissionTime,
    Instant startTime,
    boolean isRestored,
    Supplier<ZoneId> timeZone,
    Predicate<String> readsHiveSubdirectories,
    BooleanSupplier matchesOrcColumnsByPosition) {
  public JobContext(String id, Instant startTime) {
    this(id, startTime, startTime, false, () -> ZoneOffset.UTC, _ -> false, () -> false);
  }

  /**
   * Returns whether the job is restored, or is older than this process and so may be from a volume
   * snapshot. The original cluster may have committed its files to an outside table, which can
   * since have lost its name and all traces of that commit.
   */
  public boolean mayBeRestored() {
    return isRestored
        || submissionTime.toEpochMilli() < ManagementFactory.getRuntimeMXBean().getStartTime();
  }
}
