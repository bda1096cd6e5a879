package io.willow.memory.spill;

import io.willow.memory.NativeMemory;
import io.willow.memory.SpillCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** One disk's read queue. Pins go before prefetches, and adjacent pages share one read. */
final class DiskReader {
  private final SpillFile file;
  private final int bufferBytes;
  private final @Nullable SpillCodec codec;
  private final SequencedMap<Long, PageRead> urgentReadsByOffset = new LinkedHashMap<>();
  private final SequencedMap<Long, PageRead> prefetchesByOffset = new LinkedHashMap<>();

  DiskReader(SpillFile file, int bufferBytes, @Nullable SpillCodec codec) {
    this.file = file;
    this.bufferBytes = bufferBytes;
    this.codec = codec;
  }

  /** Returns the number of queued prefetches. */
  synchronized int enqueue(PageRead read, boolean urgent) {
    (urgent ? urgentReadsByOffset : prefetchesByOffset).put(read.copy().offset(), read);
    return prefetchesByOffset.size();
  }

  /** Performs one read, and returns false if the queue was empty. */
  boolean readBatch(long bufferAddress) {
    List<PageRead> batch = takeAdjacentReads();
    if (batch.isEmpty()) {
      return false;
    }
    PageRead first = batch.getFirst();
    long startOffset = first.copy().offset();
    long target = batch.size() == 1 && !first.isCompressed() ? first.address() : bufferAddress;
    try {
      file.read(target, (int) (batch.getLast().copy().endOffset() - startOffset), startOffset);
    } catch (IOException | RuntimeException e) {
      batch.forEach(read -> read.callback().finishRead(e));
      return true;
    }
    for (PageRead read : batch) {
      Throwable failure = null;
      try {
        decodePage(read, target + read.copy().offset() - startOffset);
      } catch (IOException | RuntimeException e) {
        failure = e;
      }
      read.callback().finishRead(failure);
    }
    return true;
  }

  private synchronized List<PageRead> takeAdjacentReads() {
    List<PageRead> batch = new ArrayList<>();
    Map.Entry<Long, PageRead> first =
        (urgentReadsByOffset.isEmpty() ? prefetchesByOffset : urgentReadsByOffset).pollFirstEntry();
    if (first == null) {
      return batch;
    }
    PageRead next = first.getValue();
    do {
      batch.add(next);
      prefetchesByOffset.remove(next.copy().offset());
      next = prefetchesByOffset.get(next.copy().endOffset());
    } while (next != null && next.copy().endOffset() - first.getKey() <= bufferBytes);
    return batch;
  }

  private void decodePage(PageRead read, long storedAddress) throws IOException {
    DiskCopy copy = read.copy();
    if (DiskCopy.computeChecksum(storedAddress, copy.storedBytes()) != copy.checksum()) {
      throw new IOException(
          "checksum mismatch in %s at offset %d".formatted(file.path(), copy.offset()));
    }
    if (read.isCompressed()) {
      Objects.requireNonNull(codec)
          .decompress(
              NativeMemory.asSegment(storedAddress, copy.storedBytes()),
              NativeMemory.asSegment(read.address(), read.usedBytes()));
    } else if (storedAddress != read.address()) {
      NativeMemory.copy(storedAddress, read.address(), read.usedBytes());
    }
  }
}
