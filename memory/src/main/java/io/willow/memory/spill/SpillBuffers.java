package io.willow.memory.spill;

/**
 * Each disk's I/O threads and their buffers. The buffers are allocated at startup, so spilling
 * allocates no pool memory.
 *
 * @param writerCount the most concurrent writes
 * @param writeBytes the size of each writer's buffer, and so of a batch
 * @param readerCount the most concurrent reads
 * @param readBytes the size of each reader's buffer, and so of the largest compressible page
 */
public record SpillBuffers(int writerCount, int writeBytes, int readerCount, int readBytes) {
  /** Returns buffers that take at most 4% of a pool of 16 MB or more. */
  public static SpillBuffers forPool(long poolBytes) {
    int writeBytes = Math.clamp(Long.highestOneBit(poolBytes / 128), 128 << 10, 4 << 20);
    return new SpillBuffers(3, writeBytes, 8, writeBytes / 4);
  }

  public long getBytesPerDisk() {
    return (long) writerCount * writeBytes + (long) readerCount * readBytes;
  }
}
