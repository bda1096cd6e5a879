package io.willow.exec.join;

import io.willow.columnar.Batch;
import io.willow.exec.accumulator.Arguments;
import io.willow.exec.hash.HashSlots;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link KeyBitmap} for each of a table's key columns that has one, while memory allows. */
final class ColumnBitmaps implements AutoCloseable {
  private final Reservation reservation;
  private final List<Page> pages = new ArrayList<>();
  private final @Nullable KeyBitmap[] bitmaps;

  ColumnBitmaps(int keyCount, Reservation reservation) {
    this.reservation = reservation;
    this.bitmaps = new KeyBitmap[keyCount];
  }

  /** Creates an empty bitmap, unless it exceeds {@code maxBytes} or its memory is refused. */
  void tryCreate(int key, long minKey, long maxKey, long maxBytes, TaskContext task) {
    if (Long.compareUnsigned(maxKey - minKey, Byte.SIZE * maxBytes) >= 0) {
      return;
    }
    long keyCount = maxKey - minKey + 1;
    Page page = reservation.tryAllocate(KeyBitmap.getBytes(keyCount));
    if (page != null) {
      pages.add(page);
      page.setUsedBytes((int) KeyBitmap.getBytes(keyCount));
      HashSlots.clearPage(page, task, () -> false);
      bitmaps[key] = new KeyBitmap(page.address(), minKey, keyCount);
    }
  }

  /** {@code keys} has all key columns. */
  void addKeys(Batch keys, Scratch scratch) {
    for (int key = 0; key < bitmaps.length; key++) {
      if (bitmaps[key] instanceof KeyBitmap bitmap) {
        long mark = scratch.mark();
        bitmap.addKeys(Arguments.toLongs(keys, key, scratch), keys.rowCount());
        scratch.release(mark);
      }
    }
  }

  @Nullable KeyBitmap find(int key) {
    return bitmaps[key];
  }

  /** Drops all bitmaps. New ones may be created afterwards. */
  @Override
  public void close() {
    Arrays.fill(bitmaps, null);
    pages.forEach(reservation::free);
    pages.clear();
  }
}
