package io.willow.spi;

import java.time.Instant;

/**
 * The job on whose behalf a connector is called. Every driver of the job has the same values.
 *
 * @param id unique among the jobs of all clusters, and usable in a file name
 */
public record JobContext(String id, Instant startTime) {}
