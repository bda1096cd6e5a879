package io.willow.format.orc.metadata;

import io.willow.filesystem.Prefetcher.Range;

/** The location of a stripe. Its streams precede its footer. */
public record Stripe(int index, long offset, Range footer, long rowCount) {}
