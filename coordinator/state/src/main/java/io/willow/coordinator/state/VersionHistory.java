package io.willow.coordinator.state;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An immutable {@link TableVersion#history}. Consecutive versions have overlapping ranges of one
 * array, so a table's heap is linear in its retained versions. An array element is written once,
 * before any range includes it.
 */
final class VersionHistory extends AbstractList<Long> implements RandomAccess {
  private final @Nullable Long[] ids;
  private final int start;
  private final int end;

  private VersionHistory(@Nullable Long[] ids, int start, int end) {
    this.ids = ids;
    this.start = start;
    this.end = end;
  }

  /**
   * Returns a list that equals {@code history}, and shares memory with {@code previous}, the
   * history of the preceding version. Call on the thread that owns the versions.
   */
  static List<Long> shareIds(List<Long> history, List<Long> previous) {
    if (history.isEmpty()) {
      return List.of();
    }
    int keptCount = history.size() - 1;
    if (previous instanceof VersionHistory earlier
        && earlier.end < earlier.ids.length
        && earlier.ids[earlier.end] == null
        && keptCount <= earlier.size()
        && earlier
            .subList(earlier.size() - keptCount, earlier.size())
            .equals(history.subList(0, keptCount))) {
      earlier.ids[earlier.end] = history.getLast();
      return new VersionHistory(earlier.ids, earlier.end - keptCount, earlier.end + 1);
    }
    return new VersionHistory(history.toArray(new Long[2 * history.size()]), 0, history.size());
  }

  @Override
  public Long get(int index) {
    return Objects.requireNonNull(ids[start + Objects.checkIndex(index, size())]);
  }

  @Override
  public int size() {
    return end - start;
  }
}
