package io.willow.memory.executor;

import io.willow.memory.LatencySummary;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** A lock-free histogram with eight buckets per power of two. */
final class LatencyHistogram {
  private static final int MANTISSA_BITS = 3;

  private final AtomicLongArray counts = new AtomicLongArray(Long.SIZE << MANTISSA_BITS);
  private final AtomicLong maxNanos = new AtomicLong();

  void record(long nanos) {
    long value = Math.max(nanos, 1 << MANTISSA_BITS);
    int shift = Long.SIZE - 1 - Long.numberOfLeadingZeros(value) - MANTISSA_BITS;
    maxNanos.accumulateAndGet(nanos, Math::max);
    counts.incrementAndGet(
        (shift << MANTISSA_BITS) + (int) (value >> shift) - (1 << MANTISSA_BITS));
  }

  LatencySummary summarize() {
    long count = 0;
    for (int bucket = 0; bucket < counts.length(); bucket++) {
      count += counts.get(bucket);
    }
    return new LatencySummary(
        count,
        findValueAtRank(Math.ceilDiv(count, 2)),
        findValueAtRank(Math.ceilDiv(count * 99, 100)),
        maxNanos.get());
  }

  private long findValueAtRank(long rank) {
    int bucket = 0;
    for (long seen = counts.get(0); seen < rank; seen += counts.get(bucket)) {
      bucket++;
    }
    long mantissa = (1L << MANTISSA_BITS) + (bucket & ((1 << MANTISSA_BITS) - 1));
    return Math.min((mantissa + 1) << (bucket >> MANTISSA_BITS), maxNanos.get());
  }
}
