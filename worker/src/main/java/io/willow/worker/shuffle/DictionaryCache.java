package io.willow.worker.shuffle;

import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.worker.shuffle.chunk.StageKey;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Copies of other workers' stage dictionaries, which this worker's readers share. They are
 * discardable pages, so they never cause a spill. Thread-safe.
 */
public final class DictionaryCache {
  private static final int MAX_ENTRY_COUNT = 1024;
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  public record Key(String workerId, StageKey stage, int dictionaryId) {}

  private record Source(String workerId, StageKey stage) {}

  /** The first {@code usedBytes} of a dictionary, which only ever grows. */
  public record Copy(Page page, int usedBytes) {}

  private record Entry(Copy copy, long lastUseNanos) {}

  /** The least recently used comes first. */
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

  /** A source has several dictionaries of a stage if it holds copies of others' outputs. */
  private final Map<Source, Integer> copyCounts = new HashMap<>();

  public synchronized boolean hasCopy(String workerId, StageKey stage) {
    return copyCounts.containsKey(new Source(workerId, stage));
  }

  /** Returns a copy of at least {@code minBytes} that {@code reservation} has pinned, or null. */
  public @Nullable Copy tryPinCopy(Key key, int minBytes, Reservation reservation) {
    Copy copy = findCopy(key);
    return copy != null && copy.usedBytes >= minBytes && reservation.pinIfResident(copy.page)
        ? copy
        : null;
  }

  private synchronized @Nullable Copy findCopy(Key key) {
    Entry entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    entries.putLast(key, new Entry(entry.copy, System.nanoTime()));
    return entry.copy;
  }

  /** Takes ownership of the page, which its reader keeps pinned for as long as it needs it. */
  public synchronized void addCopy(Key key, Copy copy) {
    Entry replaced = entries.putLast(key, new Entry(copy, System.nanoTime()));
    if (replaced != null) {
      replaced.copy.page.free();
    } else {
      copyCounts.merge(new Source(key.workerId, key.stage), 1, Integer::sum);
    }
    if (entries.size() > MAX_ENTRY_COUNT) {
      freeOldestCopy();
    }
  }

  synchronized void freeIdleCopies() {
    while (!entries.isEmpty()
        && System.nanoTime() - entries.firstEntry().getValue().lastUseNanos > MAX_IDLE_NANOS) {
      freeOldestCopy();
    }
  }

  public synchronized void freeAllCopies() {
    while (!entries.isEmpty()) {
      freeOldestCopy();
    }
  }

  private void freeOldestCopy() {
    Map.Entry<Key, Entry> oldest = entries.pollFirstEntry();
    copyCounts.computeIfPresent(
        new Source(oldest.getKey().workerId, oldest.getKey().stage),
        (_, count) -> count == 1 ? null : count - 1);
    oldest.getValue().copy.page.free();
  }
}
