package io.willow.memory.executor;

import static io.willow.memory.MemoryCurve.PHASE_COUNT;

import io.willow.memory.MemoryCurve;
import java.util.Arrays;

/** Records a task's memory over its CPU time, whose length is not known in advance. */
final class MemoryCurveRecorder {
  private static final int INTERVAL_COUNT = 16;

  /** The maximum in each interval. Adjacent intervals merge whenever the task outlasts them all. */
  private final long[] maxBytes = new long[INTERVAL_COUNT];

  private long intervalNanos = 1 << 18;
  private int lastIndex;
  private long lastBytes;

  /** Records that the task needs {@code bytes} from {@code cpuNanos} on. */
  void recordBytes(long cpuNanos, long bytes) {
    while (cpuNanos >= intervalNanos * INTERVAL_COUNT) {
      Arrays.setAll(
          maxBytes,
          index ->
              index < INTERVAL_COUNT / 2
                  ? Math.max(maxBytes[2 * index], maxBytes[2 * index + 1])
                  : 0);
      intervalNanos *= 2;
      lastIndex /= 2;
    }
    while (cpuNanos >= (lastIndex + 1) * intervalNanos) {
      maxBytes[++lastIndex] = lastBytes;
    }
    maxBytes[lastIndex] = Math.max(maxBytes[lastIndex], bytes);
    lastBytes = bytes;
  }

  MemoryCurve createCurve(long totalCpuNanos) {
    recordBytes(totalCpuNanos, lastBytes);
    int count = lastIndex + 1;
    return MemoryCurve.ofPhases(
        phase ->
            Arrays.stream(
                    maxBytes,
                    phase * count / PHASE_COUNT,
                    Math.ceilDiv((phase + 1) * count, PHASE_COUNT))
                .max()
                .orElseThrow());
  }
}
