package io.willow.exec.aggregate;

/**
 * Decides whether rows are worth inserting into a table that cannot hold all groups.
 *
 * <p>When a table is flushed without having reduced its rows, the following rows bypass it. Hot
 * keys are still combined: each period starts by inserting a sample, which almost surely contains
 * them, and the rest of the period is only looked up in that small table. Inserting is tried again
 * after a number of rows that doubles each time, so a change in the data is noticed at a bounded
 * cost.
 */
final class BypassPolicy {
  /** A table pays for itself if it has at most this many groups per row that it absorbed. */
  private static final double MAX_GROUPS_PER_ROW = 0.8;

  /** A table that holds nearly one group per row is flushed before it outgrows the cache. */
  private static final int EARLY_CHECK_GROUP_COUNT = 1 << 16;

  private static final double EARLY_MAX_GROUPS_PER_ROW = 0.95;
  private static final int SAMPLE_ROW_COUNT = 2048;
  private static final int PERIOD_ROW_COUNT = 64 * SAMPLE_ROW_COUNT;

  private long rowCount;
  private long remainingBypassRows;
  private long bypassFactor = 8;

  boolean mayInsert() {
    return remainingBypassRows <= 0 || rowCount < SAMPLE_ROW_COUNT;
  }

  void recordRows(int count) {
    rowCount += count;
  }

  /** Returns whether to flush a table of {@code groupCount} groups that is not full. */
  boolean shouldFlush(int groupCount) {
    if (remainingBypassRows > 0) {
      return rowCount >= PERIOD_ROW_COUNT;
    }
    return groupCount >= EARLY_CHECK_GROUP_COUNT
        && groupCount > EARLY_MAX_GROUPS_PER_ROW * (double) rowCount;
  }

  void recordFlush(int groupCount) {
    if (remainingBypassRows > 0) {
      remainingBypassRows -= rowCount;
    } else if (groupCount > MAX_GROUPS_PER_ROW * (double) rowCount) {
      remainingBypassRows = bypassFactor * rowCount;
      bypassFactor = Math.min(2 * bypassFactor, 1024);
    }
    rowCount = 0;
  }
}
