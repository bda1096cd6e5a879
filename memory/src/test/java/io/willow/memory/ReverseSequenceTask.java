package io.willow.memory;

import java.util.ArrayList;
import java.util.List;

/** The example of docs/memory.md: buffers the numbers 0 to n - 1 and sums them, last page first. */
final class ReverseSequenceTask implements TaskBody<Long> {
  private final int pageCount;
  private final List<Page> pages = new ArrayList<>();
  private int firstPinnedIndex;

  ReverseSequenceTask(int pageCount) {
    this.pageCount = pageCount;
  }

  static long computeExpectedSum(int pageCount, int pageBytes) {
    long valueCount = (long) pageCount * pageBytes / Long.BYTES;
    return valueCount * (valueCount - 1) / 2;
  }

  @Override
  public Long run(TaskContext task) {
    try (Reservation memory = task.newReservation("buffer", task.pageBytes())) {
      memory.setRevocable(_ -> unpinAll(memory));
      long nextValue = 0;
      while (pages.size() < pageCount) {
        if (!memory.tryEnsureAvailable(task.pageBytes())) {
          unpinAll(memory); // Refused: continue within the minimum.
        }
        Page page = memory.allocate(task.pageBytes());
        pages.add(page);
        for (int offset = 0; offset < page.sizeBytes(); offset += Long.BYTES) {
          NativeMemory.putLong(page.address() + offset, nextValue++);
        }
        task.safePoint(); // May revoke, yield the core, pause, or throw on cancellation.
      }
      unpinAll(memory);
      long sum = 0;
      for (Page page : pages.reversed()) {
        memory.pinReadOnly(page); // Reads the page back if it was evicted.
        for (int offset = 0; offset < page.sizeBytes(); offset += Long.BYTES) {
          sum += NativeMemory.getLong(page.address() + offset);
        }
        memory.free(page);
        task.safePoint();
      }
      return sum;
    } finally {
      pages.forEach(Page::free);
    }
  }

  private void unpinAll(Reservation memory) {
    while (firstPinnedIndex < pages.size()) {
      memory.unpin(pages.get(firstPinnedIndex++));
    }
  }
}
