package io.willow.exec.sort;

import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBuffer;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.sort.RowOrder;
import io.willow.columnar.sort.SortColumn;
import io.willow.memory.NativeMemory;
import io.willow.memory.Reservation;
import java.util.List;

/**
 * Applies a {@link RankLimit} to a sorted sequence of rows. A row's rank in a subset is never above
 * its rank in the whole input, so every run and every merge may be filtered.
 */
final class RankFilter implements AutoCloseable {
  private final RankLimit rankLimit;
  private final RowOrder partitionOrder;
  private final RowOrder peerOrder;
  private final Reservation reservation;
  private final RowBuffer previousRowBuffer;
  private long previousRow;
  private long rowNumber;
  private long rank;
  private long denseRank;

  /** Takes ownership of {@code reservation}, which must cover one row. */
  RankFilter(
      RowLayout layout, List<SortColumn> keys, RankLimit rankLimit, Reservation reservation) {
    int partitionKeyCount = rankLimit.partitionKeyCount();
    this.rankLimit = rankLimit;
    this.partitionOrder = RowOrder.createKeyOrder(layout, keys.subList(0, partitionKeyCount));
    this.peerOrder = RowOrder.createKeyOrder(layout, keys.subList(partitionKeyCount, keys.size()));
    this.reservation = reservation;
    this.previousRowBuffer = new RowBuffer(reservation);
  }

  /** Starts a new sequence. */
  void reset() {
    previousRow = 0;
  }

  /** Keeps, in place, the rows within the limit, and returns their count. */
  int selectRanked(long rows, int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      long row = LongArrays.get(rows, index);
      advanceTo(row);
      LongArrays.set(rows, selectedCount, row);
      selectedCount += isWithinLimit() && !isDuplicate() ? 1 : 0;
    }
    retainPreviousRow();
    return selectedCount;
  }

  /**
   * Keeps, in place, each partition's cutoff: the row that reaches the limit, so that any row with
   * greater keys is beyond it. Returns their count.
   */
  int selectCutoffs(long rows, int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      long row = LongArrays.get(rows, index);
      advanceTo(row);
      if (isCutoff()) {
        LongArrays.set(rows, selectedCount++, row);
      }
    }
    return selectedCount;
  }

  /** Returns whether no later row of the sequence is within the limit. */
  boolean isFinished() {
    return rankLimit.partitionKeyCount() == 0 && previousRow != 0 && !isWithinLimit();
  }

  @Override
  public void close() {
    previousRowBuffer.close();
    reservation.close();
  }

  private void advanceTo(long row) {
    if (previousRow == 0 || partitionOrder.compare(previousRow, row) != 0) {
      rowNumber = 1;
      rank = 1;
      denseRank = 1;
    } else if (isWithinLimit()) {
      rowNumber++;
      if (rankLimit.kind() == RankLimit.Kind.ROW_NUMBER
          || peerOrder.compare(previousRow, row) != 0) {
        rank = rowNumber;
        denseRank++;
      }
    }
    previousRow = row;
  }

  private boolean isDense() {
    return rankLimit.kind() == RankLimit.Kind.DENSE_RANK
        || rankLimit.kind() == RankLimit.Kind.DISTINCT;
  }

  private boolean isWithinLimit() {
    return (isDense() ? denseRank : rank) <= rankLimit.limit();
  }

  private boolean isDuplicate() {
    return rankLimit.kind() == RankLimit.Kind.DISTINCT && rank != rowNumber;
  }

  private boolean isCutoff() {
    return isDense()
        ? denseRank == rankLimit.limit() && rank == rowNumber
        : rowNumber == rankLimit.limit();
  }

  private void retainPreviousRow() {
    int bytes =
        Math.max(
            partitionOrder.getComparedBytes(previousRow), peerOrder.getComparedBytes(previousRow));
    long copy = previousRowBuffer.allocate(bytes);
    NativeMemory.copy(previousRow, copy, bytes);
    previousRow = copy;
  }
}
