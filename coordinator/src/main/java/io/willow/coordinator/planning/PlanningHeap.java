package io.willow.coordinator.planning;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Makes long statements take turns, so that parsing and planning them cannot exhaust the heap. */
final class PlanningHeap {
  /** Estimated from long IN lists; see journal/resident-size.md. */
  private static final int HEAP_BYTES_PER_CHARACTER = 128;

  /** Shorter statements never wait. */
  private static final int MIN_BUDGETED_CHARACTERS = 64 << 10;

  static final PlanningHeap SHARED = new PlanningHeap(Runtime.getRuntime().maxMemory() / 4);

  private final int maxCharacterCount;
  private final Semaphore characters;

  PlanningHeap(long budgetBytes) {
    maxCharacterCount = Math.clamp(budgetBytes / HEAP_BYTES_PER_CHARACTER, 1, Integer.MAX_VALUE);
    characters = new Semaphore(maxCharacterCount, /* fair= */ true);
  }

  /** Runs {@code work} on {@code sql} once the budget allows it. A longer statement runs alone. */
  <T> T callWithinBudget(String sql, Supplier<T> work) {
    if (sql.length() < MIN_BUDGETED_CHARACTERS) {
      return work.get();
    }
    int characterCount = Math.min(sql.length(), maxCharacterCount);
    characters.acquireUninterruptibly(characterCount);
    try {
      return work.get();
    } finally {
      characters.release(characterCount);
    }
  }
}
