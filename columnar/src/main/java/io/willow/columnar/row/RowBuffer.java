package io.willow.columnar.row;

import io.willow.columnar.Batch;
import io.willow.memory.MinimumTooSmallException;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import org.jspecify.annotations.Nullable;

/** Pinned memory for one row that must outlive its batch. It never grows the reservation. */
public final class RowBuffer implements AutoCloseable {
  private final Reservation reservation;
  private @Nullable Page page;

  public RowBuffer(Reservation reservation) {
    this.reservation = reservation;
  }

  /**
   * Discards the content and returns the address of {@code rowBytes} bytes.
   *
   * @throws MinimumTooSmallException if the reservation does not cover them
   */
  public long allocate(int rowBytes) {
    if (page == null || page.sizeBytes() < rowBytes) {
      close();
      if (reservation.availableBytes() < Page.roundUpSize(rowBytes)) {
        throw new MinimumTooSmallException(rowBytes);
      }
      page = reservation.allocate(rowBytes);
    }
    return page.address();
  }

  /** Replaces the content by the first selected row of {@code batch}, and returns its address. */
  public long storeFirstRow(RowLayout layout, Batch batch, Scratch scratch) {
    long row = allocate(RowScatter.computeFirstRowBytes(layout, batch, scratch));
    long mark = scratch.mark();
    long rows = LongArrays.allocate(1, scratch);
    LongArrays.set(rows, 0, row);
    RowScatter.scatter(layout, batch.slice(0, 1), rows, scratch);
    scratch.release(mark);
    return row;
  }

  @Override
  public void close() {
    if (page != null) {
      reservation.free(page);
      page = null;
    }
  }
}
