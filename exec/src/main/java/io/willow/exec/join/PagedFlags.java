package io.willow.exec.join;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A byte array of any length, initially zero, of which one page at a time is pinned. */
final class PagedFlags implements AutoCloseable {
  private final Reservation reservation;
  private final int pageBytes;
  private final List<Page> pages = new ArrayList<>();
  private @Nullable Page pinnedPage;

  PagedFlags(Reservation reservation, int pageBytes) {
    this.reservation = reservation;
    this.pageBytes = pageBytes;
  }

  void read(long position, int count, long target) {
    transfer(position, count, target, false);
  }

  void write(long position, int count, long source) {
    transfer(position, count, source, true);
  }

  private void transfer(long position, int count, long buffer, boolean isWrite) {
    for (int done = 0; done < count; ) {
      int offset = (int) ((position + done) % pageBytes);
      int bytes = Math.min(count - done, pageBytes - offset);
      long stored = pinPage((int) ((position + done) / pageBytes)).address() + offset;
      NativeMemory.copy(isWrite ? buffer + done : stored, isWrite ? stored : buffer + done, bytes);
      done += bytes;
    }
  }

  private Page pinPage(int index) {
    while (pages.size() <= index) {
      unpin();
      Page page = reservation.allocate(pageBytes);
      NativeMemory.fill(page.address(), pageBytes, (byte) 0);
      pages.add(page);
      pinnedPage = page;
    }
    Page page = pages.get(index);
    if (!page.equals(pinnedPage)) {
      unpin();
      reservation.pin(page);
      pinnedPage = page;
    }
    return page;
  }

  void unpin() {
    if (pinnedPage != null) {
      reservation.unpin(pinnedPage);
      pinnedPage = null;
    }
  }

  @Override
  public void close() {
    pages.forEach(reservation::free);
  }
}
