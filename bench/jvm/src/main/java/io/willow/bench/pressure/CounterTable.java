package io.willow.bench.pressure;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import java.util.ArrayList;
import java.util.List;

/** Revocable state of a chosen size that is updated continuously, and grows back after a shrink. */
final class CounterTable implements AutoCloseable {
  private final TaskContext task;
  private final Reservation memory;
  private final List<Page> pages = new ArrayList<>();
  private long updateCount;

  /** The length of the pinned prefix. Other pages are pinned one at a time, within the minimum. */
  private int pinnedCount;

  CounterTable(TaskContext task) {
    this.task = task;
    memory = task.newReservation("counters", 0);
    memory.setRevocable(this::unpinPages);
  }

  /** Adds zeroed pages as fast as they can be allocated. */
  void addPages(int pageCount) {
    for (int index = 0; index < pageCount; index++) {
      try (Reservation buffer = task.newReservation("buffer", task.pageBytes())) {
        Page page = buffer.allocate(task.pageBytes());
        NativeMemory.fill(page.address(), page.sizeBytes(), (byte) 0);
        pages.add(page);
        tryPinNextPage();
      }
      task.safePoint();
    }
  }

  /** Increments every counter of the next page. */
  void updateNextPage() {
    int index = (int) (updateCount++ % pages.size());
    if (index == pinnedCount) {
      tryPinNextPage();
    }
    addToPage(index, 1);
    task.safePoint();
  }

  void verifyCounters() {
    long sum = 0;
    for (int index = 0; index < pages.size(); index++) {
      sum += addToPage(index, 0);
      task.safePoint();
    }
    if (sum != updateCount * (task.pageBytes() / Long.BYTES)) {
      throw new IllegalStateException(
          "Wrong sum=%d for updateCount=%d".formatted(sum, updateCount));
    }
  }

  private long addToPage(int index, long increment) {
    Page page = pages.get(index);
    if (index < pinnedCount) {
      return addToCounters(page, increment);
    }
    try (Reservation buffer = task.newReservation("buffer", task.pageBytes())) {
      buffer.pin(page);
      return addToCounters(page, increment);
    }
  }

  private static long addToCounters(Page page, long increment) {
    long sum = 0;
    long endAddress = page.address() + page.sizeBytes();
    for (long address = page.address(); address < endAddress; address += Long.BYTES) {
      long value = NativeMemory.getLong(address) + increment;
      NativeMemory.putLong(address, value);
      sum += value;
    }
    return sum;
  }

  private void tryPinNextPage() {
    if (memory.tryPin(pages.get(pinnedCount))) {
      pinnedCount++;
    }
  }

  private void unpinPages(long targetBytes) {
    for (long bytes = 0; bytes < targetBytes && pinnedCount > 0; bytes += task.pageBytes()) {
      memory.unpin(pages.get(--pinnedCount));
    }
  }

  @Override
  public void close() {
    pages.forEach(memory::free);
    memory.close();
  }
}
