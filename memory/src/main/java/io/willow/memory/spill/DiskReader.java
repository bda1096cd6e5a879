package io.willow.memory.spill;

import io.willow.memory.NativeMemory;
import io.willow.memory.SpillCodec;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One disk's read queue. Pins go before prefetches, and queued reads are submitted together. */
final class DiskReader {
  /** A batch completes as a whole, so a larger one would delay its first page. */
  private static final int MAX_BATCH_BYTES = 512 << 10;

  /** A read and the address of its stored bytes, which is not its page if they are compressed. */
  private record StagedRead(DiskRead read, long storedAddress) {}

  private final SpillFile file;
  private final int bufferBytes;
  private final @Nullable SpillCodec codec;
  private final ArrayDeque<DiskRead> urgentReads = new ArrayDeque<>();
  private final ArrayDeque<DiskRead> prefetches = new ArrayDeque<>();

  DiskReader(SpillFile file, int bufferBytes, @Nullable SpillCodec codec) {
    this.file = file;
    this.bufferBytes = bufferBytes;
    this.codec = codec;
  }

  /** Returns the number of queued prefetches. */
  synchronized int enqueue(DiskRead read, boolean urgent) {
    (urgent ? urgentReads : prefetches).add(read);
    return prefetches.size();
  }

  /** Performs one batch of reads, and returns false if the queue was empty. */
  boolean readBatch(long bufferAddress) {
    List<SpillFile.Transfer> transfers = new ArrayList<>();
    List<StagedRead> batch = takeBatch(bufferAddress, transfers);
    if (batch.isEmpty()) {
      return false;
    }
    try {
      file.readExtents(transfers);
    } catch (IOException | RuntimeException e) {
      batch.forEach(staged -> staged.read.callback().finishRead(e));
      return true;
    }
    for (StagedRead staged : batch) {
      Throwable failure = null;
      try {
        if (staged.read instanceof DiskRead.WholePage page) {
          decodePage(page, staged.storedAddress);
        }
      } catch (IOException | RuntimeException e) {
        failure = e;
      }
      staged.read.callback().finishRead(failure);
    }
    return true;
  }

  /** Dequeues reads of one urgency, and adds their extents to {@code transfers}. */
  private synchronized List<StagedRead> takeBatch(
      long bufferAddress, List<SpillFile.Transfer> transfers) {
    ArrayDeque<DiskRead> queue = urgentReads.isEmpty() ? prefetches : urgentReads;
    List<StagedRead> batch = new ArrayList<>();
    long batchBytes = 0;
    long bufferedBytes = 0;
    while (!queue.isEmpty() && batchBytes < MAX_BATCH_BYTES) {
      DiskRead read = queue.getFirst();
      List<Extent> extents = read.extents();
      long address = read.address();
      if (read instanceof DiskRead.WholePage page && page.isCompressed()) {
        address = bufferAddress + bufferedBytes;
        bufferedBytes += page.copy().extentBytes();
      }
      if (!batch.isEmpty()
          && (bufferedBytes > bufferBytes
              || transfers.size() + extents.size() > AsyncReadContext.MAX_READ_COUNT)) {
        break;
      }
      batch.add(new StagedRead(queue.remove(), address));
      for (Extent extent : extents) {
        transfers.add(new SpillFile.Transfer(extent, address));
        address += extent.bytes();
        batchBytes += extent.bytes();
      }
    }
    return batch;
  }

  private void decodePage(DiskRead.WholePage read, long storedAddress) throws IOException {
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
    }
  }
}
