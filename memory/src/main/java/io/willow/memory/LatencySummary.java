package io.willow.memory;

/** A latency distribution. Percentiles are upper bounds, at most 12.5% above the true value. */
public record LatencySummary(long count, long p50Nanos, long p99Nanos, long maxNanos) {}
