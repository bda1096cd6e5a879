package io.willow.spi;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.Supplier;

/**
 * The job on whose behalf a connector is called. Every driver of the job has the same values.
 *
 * @param id unique among the jobs of all clusters, and usable in a file name
 * @param timeZone finds the session time zone of the job's statement, which takes a parse
 */
public record JobContext(String id, Instant startTime, Supplier<ZoneId> timeZone) {
  public JobContext(String id, Instant startTime) {
    this(id, startTime, () -> ZoneOffset.UTC);
  }
}
