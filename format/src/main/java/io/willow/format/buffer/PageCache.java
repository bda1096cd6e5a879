package io.willow.format.buffer;

import io.willow.memory.Page;
import io.willow.plan.DataFile;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A worker's decompressed Parquet pages, shared between jobs. The pages are discardable, so the
 * pool frees them before it spills anything; this class only bounds their total. Thread-safe.
 */
public final class PageCache implements AutoCloseable {
  /** Smaller pages are not worth the heap for their entry. */
  public static final int MIN_PAGE_BYTES = 128 << 10;

  /** A page, by the offset at which it ends in one version of a file. */
  public record Key(DataFile file, long endOffset) {}

  private final long capacityBytes;
  private final LinkedHashMap<Key, Page> pages = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long usedBytes;

  public PageCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns a page that the pool may have discarded since. */
  synchronized @Nullable Page findPage(Key key) {
    return pages.get(key);
  }

  synchronized void addPage(Key key, Page page) {
    usedBytes += page.sizeBytes();
    Page replaced = pages.put(key, page);
    if (replaced != null) {
      freePage(replaced);
    }
    while (usedBytes > capacityBytes) {
      freePage(pages.pollFirstEntry().getValue());
    }
  }

  @Override public synchronized void close() { pages.values().forEach(this::freePage); pages.clear(); }

private void freePage(Page page) {
    usedBytes -= page.sizeBytes();
    page.free();
  }
}
