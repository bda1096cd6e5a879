package io.willow.memory.spill;

import io.willow.memory.NativeMemory;
import io.willow.memory.SpillCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Packs a batch of pages, from any number of tasks, into one sequential write. Thread-safe. */
final class DiskWriter {
  /** A page in its stored form. A batch's staged pages are adjacent in memory. */
  private record StagedPage(long address, int storedBytes, int checksum) {
    StagedPage(long address, int storedBytes) {
      this(address, storedBytes, DiskCopy.computeChecksum(address, storedBytes));
    }

    long endAddress() {
      return address + DiskCopy.alignToBlock(storedBytes);
    }
  }

  private final int diskIndex;
  private final SpillFile file;
  private final SpillBuffers buffers;
  private final @Nullable SpillCodec codec;
  private final CompressionPolicy compressionPolicy = new CompressionPolicy();
  private final AtomicInteger activeWriteCount = new AtomicInteger();

  DiskWriter(int diskIndex, SpillFile file, SpillBuffers buffers, @Nullable SpillCodec codec) {
    this.diskIndex = diskIndex;
    this.file = file;
    this.buffers = buffers;
    this.codec = codec;
  }

  long getBytesPerSecond() {
    return compressionPolicy.getDiskBytesPerSecond();
  }

  /** Writes {@code batch} in order, adding to {@code copies}; after a failure that is a prefix. */
  void writeBatch(
      List<? extends PageWrite<?>> batch,
      long bufferAddress,
      boolean callersWaiting,
      List<DiskCopy> copies)
      throws IOException {
    PageWrite<?> first = batch.getFirst();
    if (first.usedBytes() > buffers.writeBytes()) {
      writePages(List.of(new StagedPage(first.address(), first.usedBytes())), copies);
      return;
    }
    boolean compress = codec != null && compressionPolicy.shouldCompress(callersWaiting);
    long startNanos = System.nanoTime();
    List<StagedPage> pages = new ArrayList<>(batch.size());
    long target = bufferAddress;
    long inputBytes = 0;
    for (PageWrite<?> write : batch) {
      long capacityBytes = bufferAddress + buffers.writeBytes() - target;
      int storedBytes = compress ? compressPage(write, target, capacityBytes) : write.usedBytes();
      if (storedBytes == write.usedBytes()) {
        NativeMemory.copy(write.address(), target, storedBytes);
      }
      pages.add(new StagedPage(target, storedBytes));
      target = pages.getLast().endAddress();
      inputBytes += DiskCopy.alignToBlock(write.usedBytes());
    }
    if (compress) {
      compressionPolicy.recordCompression(
          inputBytes, target - bufferAddress, System.nanoTime() - startNanos);
    }
    writePages(pages, copies);
  }

  /** Returns the compressed length, or the page's used bytes if it is to be stored as is. */
  private int compressPage(PageWrite<?> write, long target, long capacityBytes) {
    int usedBytes = write.usedBytes();
    if (codec == null
        || !write.isCompressible()
        || usedBytes == 0
        || usedBytes > buffers.readBytes()
        || codec.getMaxCompressedBytes(usedBytes) > capacityBytes) {
      return usedBytes;
    }
    return Math.min(
        usedBytes,
        codec.compress(
            NativeMemory.asSegment(write.address(), usedBytes),
            NativeMemory.asSegment(target, capacityBytes)));
  }

  private void writePages(List<StagedPage> pages, List<DiskCopy> copies) throws IOException {
    long address = pages.getFirst().address();
    int bytes = (int) (pages.getLast().endAddress() - address);
    long offset = file.allocate(bytes);
    if (offset != SpillFile.NO_SPACE) {
      writeExtent(address, bytes, offset);
      for (StagedPage page : pages) {
        copies.add(
            new DiskCopy(
                diskIndex, offset + page.address() - address, page.storedBytes(), page.checksum()));
      }
    } else if (pages.size() > 1) {
      // A file at its budget may still have smaller holes.
      writePages(pages.subList(0, pages.size() / 2), copies);
      writePages(pages.subList(pages.size() / 2, pages.size()), copies);
    } else {
      throw new IOException(
          "%s is full: usedBytes=%d, budgetBytes=%d"
              .formatted(file.getPath(), file.getUsedBytes(), file.getBudgetBytes()));
    }
  }

  private void writeExtent(long address, int bytes, long offset) throws IOException {
    long startNanos = System.nanoTime();
    int concurrentWriteCount = activeWriteCount.incrementAndGet();
    try {
      file.write(address, bytes, offset);
    } catch (IOException e) {
      file.free(offset, bytes);
      throw e;
    } finally {
      activeWriteCount.decrementAndGet();
    }
    compressionPolicy.recordWrite(bytes, (System.nanoTime() - startNanos) / concurrentWriteCount);
  }
}
