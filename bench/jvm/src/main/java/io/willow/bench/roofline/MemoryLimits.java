package io.willow.bench.roofline;

import io.willow.bench.NanosecondBenchmark;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.OperationsPerInvocation;

/** Nanoseconds per byte of copying, and per random access, on huge pages as in the pool. */
@Fork(
    value = 1,
    jvmArgsAppend = {"-XX:+UseTransparentHugePages", "-XX:MaxRAMPercentage=75"})
public class MemoryLimits extends NanosecondBenchmark {
  private static final int WORD_BITS = 24;
  private static final int WORD_COUNT = 1 << WORD_BITS;
  private static final int CACHED_WORD_BITS = 15;
  private static final int PROBE_COUNT = 1 << 16;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long[] words = new SplittableRandom(1).longs(WORD_COUNT).toArray();
  private long nextKey;

  @Benchmark
  @OperationsPerInvocation(WORD_COUNT / 2 * Long.BYTES)
  public void copyByte() {
    System.arraycopy(words, 0, words, WORD_COUNT / 2, WORD_COUNT / 2);
  }

  @Benchmark
  @OperationsPerInvocation(PROBE_COUNT)
  public long probeCache() {
    return probeIndependently(CACHED_WORD_BITS);
  }

  /** The misses overlap, as in a batched hash table lookup. */
  @Benchmark
  @OperationsPerInvocation(PROBE_COUNT)
  public long probeMemory() {
    return probeIndependently(WORD_BITS);
  }

  /** Each address depends on the previous load. */
  @Benchmark
  @OperationsPerInvocation(PROBE_COUNT)
  public void chasePointer() {
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      nextKey += words[hashKey(nextKey, WORD_BITS)];
    }
  }

  private long probeIndependently(int indexBits) {
    long sum = 0;
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      sum += words[hashKey(nextKey++, indexBits)];
    }
    return sum;
  }

  private static int hashKey(long key, int indexBits) {
    return (int) ((key * key * MULTIPLIER) >>> (Long.SIZE - indexBits));
  }
}
