package io.willow.coordinator.state;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * The registers of {@link Command.CompareAndSet}, which keep late copies of requests from taking
 * effect. It holds the most recently written ones, by the hash of their key.
 */
public final class FenceTable {
  /** Only cancellations, retries, settings and failed requests write a register. */
  private static final int MAX_REGISTERS = 100_000;

  private final SequencedMap<Long, Long> values = new LinkedHashMap<>();

  /** Returns 0 for a register that has not been written. */
  public long getValue(String key) {
    return values.getOrDefault(TextHash.computeHash(key), 0L);
  }

  boolean compareAndSet(Map<String, Long> expected, Map<String, Long> updates) {
    if (expected.entrySet().stream()
        .anyMatch(entry -> getValue(entry.getKey()) != entry.getValue())) {
      return false;
    }
    // Sorted, so that every replica evicts the same registers.
    new TreeMap<>(updates)
        .forEach((key, value) -> values.putLast(TextHash.computeHash(key), value));
    while (values.size() > MAX_REGISTERS) {
      values.pollFirstEntry();
    }
    return true;
  }

  Map<Long, Long> createSnapshot() {
    return new LinkedHashMap<>(values);
  }

  void restoreSnapshot(Map<Long, Long> snapshot) {
    values.clear();
    values.putAll(snapshot);
  }
}
