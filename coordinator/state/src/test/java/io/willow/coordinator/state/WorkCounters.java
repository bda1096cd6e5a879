package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.willow.spi.RowScope;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.lang.ref.Reference;
import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/** Measures work without a clock, so that neither the machine nor its load changes the result. */
public final class WorkCounters {
  private WorkCounters() {}

  /** Asserts that ten times {@code size} takes at most 15 times the work. */
  public static void assertLinearGrowth(int size, IntToLongFunction workCounter) {
    assertGrowth(size, 15, workCounter);
  }

  /** Asserts that ten times {@code size} takes at most twice the work. */
  public static void assertNoGrowth(int size, IntToLongFunction workCounter) {
    assertGrowth(size, 2, workCounter);
  }

  private static void assertGrowth(int size, int maxFactor, IntToLongFunction workCounter) {
    // The first call also loads and initializes classes.
    var _ = workCounter.applyAsLong(size);
    long smallCount = workCounter.applyAsLong(size);
    assertThat(workCounter.applyAsLong(10 * size))
        .as("work at size %d, after %d at size %d", 10 * size, smallCount, size)
        .isLessThanOrEqualTo(maxFactor * smallCount);
  }

  /** Returns the bytes that the current thread allocates during {@code action}. */
  public static long measureAllocatedBytes(Runnable action) {
    long initialBytes = getAllocatedBytes();
    action.run();
    return getAllocatedBytes() - initialBytes;
  }

  /** Returns the growth of the live heap while the result of {@code builder} is reachable. */
  public static long measureRetainedBytes(Supplier<Object> builder) {
    long initialBytes = measureLiveBytes();
    Object result = builder.get();
    try {
      return measureLiveBytes() - initialBytes;
    } finally {
      Reference.reachabilityFence(result);
    }
  }

  /** Reads the usage at the end of the collection, which excludes other threads' later buffers. */
  private static long measureLiveBytes() {
    System.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .map(MemoryPoolMXBean::getCollectionUsage)
        .filter(Objects::nonNull)
        .mapToLong(MemoryUsage::getUsed)
        .sum();
  }

  /** Returns the bytes that the current thread has allocated since its start. */
  public static long getAllocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }

  /** Returns the scope of one tenant's partition, which counts its comparisons with others. */
  public static RowScope createCountingScope(int tenant, AtomicLong comparisonCount) {
    Map<String, RowScope.Range> ranges =
        RowScope.parseDirectoryNames(List.of("tenant=" + tenant)).ranges();
    return new RowScope(
        new AbstractMap<>() {
          @Override
          public Set<Map.Entry<String, RowScope.Range>> entrySet() {
            comparisonCount.incrementAndGet();
            return ranges.entrySet();
          }
        });
  }
}
