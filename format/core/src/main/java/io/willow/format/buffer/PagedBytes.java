package io.willow.format.buffer;

import static java.util.Objects.requireNonNull;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sparse byte array in unpinned pages. An access pins one page at a time. */
public final class PagedBytes implements AutoCloseable {
  private static final int PREFETCH_PAGE_COUNT = 4;

  private final Reservation reservation;
  private final int pageBytes;
  private final List<@Nullable Page> pages = new ArrayList<>();
  private long length;

  /** Creates an empty array. {@code reservation} must have one page available at each access. */
  public PagedBytes(Reservation reservation, int pageBytes) {
    this.reservation = reservation;
    this.pageBytes = pageBytes;
  }

  public long getLength() {
    return length;
  }

  /** Adds {@code bytes} undefined bytes and returns their offset. */
  public long extend(long bytes) {
    length += bytes;
    return length - bytes;
  }

  public void append(long source, long bytes) {
    write(extend(bytes), source, bytes);
  }

  /** Returns the number of bytes appended. */
  public int append(byte[] source) {
    writeRange(
        extend(source.length),
        source.length,
        (done, target, count) ->
            NativeMemory.copyFromArray(source, (int) done, target, (int) count));
    return source.length;
  }

  public void write(long offset, long source, long bytes) {
    writeRange(
        offset, bytes, (done, target, count) -> NativeMemory.copy(source + done, target, count));
  }

  private void writeRange(long offset, long bytes, RangeCopier source) {
    for (long done = 0; done < bytes; ) {
      int index = (int) ((offset + done) / pageBytes);
      long pageOffset = (offset + done) % pageBytes;
      long count = Math.min(bytes - done, pageBytes - pageOffset);
      while (pages.size() <= index) {
        pages.add(null);
      }
      Page page = pages.get(index);
      if (page == null) {
        page = reservation.allocate(pageBytes);
        pages.set(index, page);
      } else {
        reservation.pin(page);
      }
      source.copyRange(done, page.address() + pageOffset, count);
      reservation.unpin(page);
      done += count;
    }
  }

  /** Copies bytes that were written before to {@code target}. */
  public void read(long offset, long target, long bytes) {
    readRange(
        offset, bytes, (done, source, count) -> NativeMemory.copy(source, target + done, count));
  }

  public byte[] toByteArray() {
    byte[] target = new byte[Math.toIntExact(length)];
    readRange(
        0,
        length,
        (done, source, count) -> NativeMemory.copyToArray(source, target, (int) done, (int) count));
    return target;
  }

  private void readRange(long offset, long bytes, RangeCopier target) {
    for (long done = 0; done < bytes; ) {
      int index = (int) ((offset + done) / pageBytes);
      long pageOffset = (offset + done) % pageBytes;
      long count = Math.min(bytes - done, pageBytes - pageOffset);
      Page page = requireNonNull(pages.get(index));
      if (pageOffset == 0) {
        prefetchPages(index);
      }
      reservation.pinReadOnly(page);
      target.copyRange(done, page.address() + pageOffset, count);
      reservation.unpin(page);
      done += count;
    }
  }

  private void prefetchPages(int firstIndex) {
    int endIndex = Math.min(pages.size(), firstIndex + PREFETCH_PAGE_COUNT);
    List<Page> written = new ArrayList<>();
    for (Page page : pages.subList(firstIndex, endIndex)) {
      if (page != null) {
        written.add(page);
      }
    }
    Page.prefetchAll(written);
  }

  /** Frees the pages. The array is empty afterwards, and can be used again. */
  @Override
  public void close() {
    for (Page page : pages) {
      if (page != null) {
        page.free();
      }
    }
    pages.clear();
    length = 0;
  }
}
