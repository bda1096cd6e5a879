package io.willow.exec.window;

import io.willow.columnar.row.PagedLongs;
import io.willow.columnar.row.RowBuffer;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.OperatorContext;
import io.willow.exec.sort.ExternalSorter;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Owns the pages of a window operator. Buffers are unpinned, and every reader and writer pins one
 * page within the minimum reservation, so there is never anything to revoke.
 */
final class WindowStorage implements AutoCloseable {
  private static final int SAFE_POINT_ROWS = 4096;

  private final OperatorContext context;
  private final TaskContext task;
  private final Reservation reservation;
  private final List<SpillableRowBuffer> spillableBuffers = new ArrayList<>();
  private final List<RowBufferReader> readers = new ArrayList<>();
  private final List<PagedLongs> arrays = new ArrayList<>();
  private final List<RowBuffer> buffers = new ArrayList<>();

  WindowStorage(OperatorContext context, long minimumBytes) {
    this.context = context;
    this.task = context.task();
    this.reservation = task.newReservation("window", minimumBytes);
  }

  TaskContext getTask() {
    return task;
  }

  Scratch getScratch() {
    return task.scratch();
  }

  SpillableRowBuffer createBuffer(RowLayout layout) {
    spillableBuffers.add(SpillableRowBuffer.createUnpinned(layout, reservation, task.pageBytes()));
    return spillableBuffers.getLast();
  }

  RowBufferReader openReader(SpillableRowBuffer buffer) {
    readers.add(buffer.openReader());
    return readers.getLast();
  }

  /**
   * Opens a sorter by all columns. It has its own reservation: see {@link
   * WindowMinimums#getSeparateBytes}.
   */
  ExternalSorter openSorter(RowLayout layout) {
    return new ExternalSorter(
        layout.isFixedWidth() ? new OperatorContext(task) : context,
        layout,
        List.of(SortColumn.ascending(0)));
  }

  /** Passes a safe point at every few thousandth row of a long loop. */
  void passSafePointAt(long rowIndex) {
    if (rowIndex % SAFE_POINT_ROWS == 0) {
      task.safePoint();
    }
  }

  /** The array has its own reservation: see {@link WindowMinimums#getSeparateBytes}. */
  PagedLongs createArray() {
    arrays.add(new PagedLongs(task, "window index"));
    return arrays.getLast();
  }

  RowBuffer createBuffer() {
    buffers.add(new RowBuffer(reservation));
    return buffers.getLast();
  }

  /** Unpins the pages being written, so that readers can use their reservation. */
  void finishWriting() {
    spillableBuffers.forEach(SpillableRowBuffer::unpinAll);
  }

  /** Unpins the pages being read, so that writers can use their reservation. */
  void finishReading() {
    readers.forEach(RowBufferReader::close);
  }

  /** Empties every buffer and array, and rewinds every reader. */
  void clearBuffers() {
    for (RowBufferReader reader : readers) {
      reader.close();
      reader.setPosition(0);
    }
    spillableBuffers.forEach(SpillableRowBuffer::close);
    arrays.forEach(PagedLongs::clear);
  }

  @Override
  public void close() {
    clearBuffers();
    buffers.forEach(RowBuffer::close);
    arrays.forEach(PagedLongs::close);
    reservation.close();
  }
}
