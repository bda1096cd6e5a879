package io.willow.format.scan;

import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileOpener;
import io.willow.filesystem.FileStores;
import io.willow.filesystem.InputFile;
import io.willow.format.Formats;
import io.willow.format.RemoteReads;
import io.willow.format.SelfDescribingFormat;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.ScanSplit;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The footers of the remote columnar files with which this process's tasks start. They are
 * requested while a task is still queued, so that it holds its memory for one round trip less.
 * Thread-safe.
 */
public final class FooterCache {
  private static final int MAX_FOOTER_BYTES = 64 << 10;

  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** The key and the objects around a footer. */
  private static final int ENTRY_BYTES = 512;

  /** A task requests further footers while it reads these files. */
  private static final int FILES_PER_SCAN = 2;

  public static final FooterCache SHARED = new FooterCache();

  private final Map<DataFile, CompletableFuture<?>> requests = new HashMap<>();

  /** With their trailers, least recently used first. */
  private final LinkedHashMap<DataFile, byte[]> footers = new LinkedHashMap<>(16, 0.75f, true);

  private long heapBytes;

  /** Starts requests for the first files of {@code splits}. A scan repeats one that has failed. */
  public synchronized void requestFooters(FileOpener opener, List<ScanSplit> splits) {
    for (ScanSplit split : splits.subList(0, Math.min(FILES_PER_SCAN, splits.size()))) {
      DataFile file = split.file();
      if (FileStores.isRemote(file.location())
          && Formats.getFormat(split.format()) instanceof SelfDescribingFormat format
          && format.isColumnar()
          && file.length() > RemoteReads.WHOLE_FILE_BYTES
          && findFooter(file) == null
          && !requests.containsKey(file)
          && (long) requests.size() * MAX_FOOTER_BYTES < MAX_HEAP_BYTES) {
        requests.put(
            file,
            ConcurrentIo.startCall(() -> readFooter(opener, file, format))
                .handleAsync((footer, _) -> endRequest(file, footer), Thread::startVirtualThread));
      }
    }
  }

  /** Returns no bytes if the footer is too large, or invalid. */
  private static byte[] readFooter(FileOpener opener, DataFile file, SelfDescribingFormat format)
      throws IOException {
    ByteBuffer tail = ByteBuffer.allocate(MAX_FOOTER_BYTES);
    try (InputFile input = opener.open(file)) {
      input.read(file.length() - MAX_FOOTER_BYTES, tail);
    }
    int start = MAX_FOOTER_BYTES - format.findFooterBytes(tail.array());
    return Arrays.copyOfRange(tail.array(), start, MAX_FOOTER_BYTES);
  }

  private synchronized boolean endRequest(DataFile file, byte @Nullable [] footer) {
    requests.remove(file);
    if (footer != null && footer.length > 0) {
      footers.put(file, footer);
      heapBytes += footer.length + ENTRY_BYTES;
    }
    while (heapBytes > MAX_HEAP_BYTES) {
      heapBytes -= footers.pollFirstEntry().getValue().length + ENTRY_BYTES;
    }
    return true;
  }

  /** The result completes normally. */
  synchronized @Nullable CompletableFuture<?> findRequest(DataFile file) {
    return requests.get(file);
  }

  /** Returns the last bytes of {@code file}, which are its footer and trailer, or null. */
  synchronized byte @Nullable [] findFooter(DataFile file) {
    return footers.get(file);
  }
}
