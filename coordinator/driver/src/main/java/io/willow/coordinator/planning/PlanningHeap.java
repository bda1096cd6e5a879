package io.willow.coordinator.planning;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Makes long statements take turns, so that parsing and planning them cannot exhaust the heap. */
final class PlanningHeap {
  /** Estimated from long IN lists; see journal/resident-size.md. */
  private static final int HEAP_BYTES_PER_CHARACTER = 128;

  /** Shorter statements never wait. */
  private static final int MIN_BUDGETED_CHARACTERS = 64 << 10;

  /** A match in a string or a comment only selects the other budget. */
  private static final Pattern ROW_CHANGE =
      Pattern.compile("(?i)\\b(DELETE|UPDATE|MERGE|REPLACE\\s++WHERE)\\b");

  static final PlanningHeap SHARED = new PlanningHeap(Runtime.getRuntime().maxMemory() / 4);

  private final int maxCharacterCount;
  private final Semaphore characters;
  private final Semaphore rowChangeCharacters;

  PlanningHeap(long budgetBytes) {
    maxCharacterCount = Math.clamp(budgetBytes / HEAP_BYTES_PER_CHARACTER, 1, Integer.MAX_VALUE);
    characters = new Semaphore(maxCharacterCount, /* fair= */ true);
    rowChangeCharacters = new Semaphore(maxCharacterCount, /* fair= */ true);
  }

  /**
   * Like {@link #callWithinBudget}, for planning a job. A row change keeps its plan while its file
   * query runs, which can take hours, so row changes have a budget of their own.
   */
  <T> T callPlanner(String sql, Supplier<T> planner) {
    return sql.length() >= MIN_BUDGETED_CHARACTERS && ROW_CHANGE.matcher(sql).find()
        ? callWithPermits(rowChangeCharacters, sql, planner)
        : callWithinBudget(sql, planner);
  }

  /** Runs {@code work} on {@code sql} once the budget allows it. A longer statement runs alone. */
  <T> T callWithinBudget(String sql, Supplier<T> work) {
    return callWithPermits(characters, sql, work);
  }

  private <T> T callWithPermits(Semaphore budget, String sql, Supplier<T> work) {
    if (sql.length() < MIN_BUDGETED_CHARACTERS) {
      return work.get();
    }
    int characterCount = Math.min(sql.length(), maxCharacterCount);
    budget.acquireUninterruptibly(characterCount);
    try {
      return work.get();
    } finally {
      budget.release(characterCount);
    }
  }
}
