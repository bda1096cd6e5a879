package io.willow.exec.hash;

import io.willow.columnar.Batch;
import io.willow.columnar.Selection;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.plan.sizing.HashMinimums;
import java.util.Arrays;
import java.util.Comparator;

/**
 * Rows divided by key hash into unpinned buffers. Only the page that each partition is writing is
 * pinned, within the operator's minimum, so spilling needs no grant.
 *
 * <p>Those pages are small, but each page costs a handle on the heap. So partitions that grow large
 * switch to standard pages: the largest within the minimum, and the others as far as memory is
 * granted.
 */
public final class SpillPartitions implements AutoCloseable {
  public static final int COUNT = HashMinimums.PARTITION_COUNT;

  private static final int LARGE_PARTITION_PAGE_COUNT = 8;
  private static final int RESIZE_INTERVAL = 32;

  private final RowLayout layout;
  private final int level;
  private final HashMemory memory;
  private final Scratch scratch;
  private final SpillableRowBuffer[] buffers = new SpillableRowBuffer[COUNT];
  private final int smallPageBytes;
  private int appendCount;
  private boolean expectsLargeInput;

  /** Creates empty partitions for partitioning pass {@code level}, counted from 0. */
  public SpillPartitions(RowLayout layout, int level, HashMemory memory) {
    this.layout = layout;
    this.level = level;
    this.memory = memory;
    this.scratch = memory.context().getScratch();
    this.smallPageBytes = HashMemory.getMinimums(memory.context()).getPartitionPageBytes();
    Arrays.setAll(buffers, _ -> createBuffer());
  }

  /** Appends the selected rows of {@code batch}, whose {@link KeyHashes} are {@code hashes}. */
  public void append(
      Batch batch, long hashes) { // An operator writes to one set of partitions at a time.
    memory.writer().setRevocable(_ -> shrinkPages());
    if (++appendCount % RESIZE_INTERVAL == 0) {
      resizePages();
    }
    long mark = scratch.mark();
    int count = batch.rowCount();
    long selections = scratch.allocate(4L * count * COUNT);
    int[] counts = distribute(Selection.toArray(batch.selection()), hashes, count, selections);
    long rows = LongArrays.allocate(count, scratch);
    for (int partition = 0; partition < COUNT; partition++) {
      if (counts[partition] > 0) {
        long selection = selections + 4L * count * partition;
        appendTo(buffers[partition], batch.withSelection(selection, counts[partition]), rows);
      }
    }
    scratch.release(mark);
  }

  /**
   * Starts all partitions with standard pages, if that is granted. A revocation cannot get the
   * grant later, and gigabytes of small pages fragment the pool; see journal/revocation-latency.md.
   */
  public void expectLargeInput() {
    if (!expectsLargeInput) {
      expectsLargeInput = true;
      resizePages();
    }
  }

  /** Ends {@link #expectLargeInput}, and returns its grant. */
  public void finishInput() {
    unpinAll();
    if (expectsLargeInput) {
      expectsLargeInput = false;
      Arrays.stream(buffers).forEach(buffer -> buffer.setPageBytes(smallPageBytes));
      memory.writer().releaseUnused();
    }
  }

  private SpillableRowBuffer createBuffer() {
    SpillableRowBuffer buffer = memory.createBuffer(layout);
    buffer.setPageBytes(smallPageBytes);
    return buffer;
  }

  private void resizePages() {
    Reservation writer = memory.writer();

    int pageBytes = memory.context().getPageBytes();
    SpillableRowBuffer[] largestFirst = buffers.clone();
    Arrays.sort(
        largestFirst, Comparator.comparingLong(SpillableRowBuffer::getAllocatedBytes).reversed());
    long neededBytes = (long) COUNT * smallPageBytes;
    boolean isGranted = true;
    for (SpillableRowBuffer buffer : largestFirst) {
      neededBytes += pageBytes - smallPageBytes;
      isGranted =
          isGranted
              && (expectsLargeInput
                  || buffer.getAllocatedBytes() >= (long) LARGE_PARTITION_PAGE_COUNT * pageBytes)
              && writer.tryEnsureAvailable(neededBytes - writer.pinnedBytes());
      buffer.setPageBytes(isGranted ? pageBytes : smallPageBytes);
    }
  }

  private void shrinkPages() {
    if (memory.writer().reservedBytes() > memory.writer().minimumBytes()) {
      unpinAll();
      Arrays.stream(buffers).forEach(buffer -> buffer.setPageBytes(smallPageBytes));
    }
  }

  private int[] distribute(long selection, long hashes, int count, long selections) {
    int[] counts = new int[COUNT];
    for (int i = 0; i < count; i++) {
      int partition = KeyHashes.getPartition(Selection.get(hashes, i), level);
      Selection.set(
          selections, count * partition + counts[partition]++, Selection.get(selection, i));
    }
    return counts;
  }

  private void appendTo(SpillableRowBuffer buffer, Batch batch, long rows) {
    int start = buffer.tryAppend(batch, rows, scratch);
    while (start < batch.rowCount()) {
      // A wide row takes the memory of all partitions.
      unpinAll();
      buffer.append(batch.slice(start++, 1), scratch);
      start += buffer.tryAppend(batch.slice(start, batch.rowCount() - start), rows, scratch);
    }
  }

  /** Unpins the pages being written, so that the reservation is free for others. */
  public void unpinAll() {
    for (SpillableRowBuffer buffer : buffers) {
      buffer.unpinAll();
    }
  }

  public SpillableRowBuffer get(int partition) {
    return buffers[partition];
  }

  /** Returns a partition, unpinned, for the caller to close, and replaces it by an empty one. */
  public SpillableRowBuffer remove(int partition) {
    SpillableRowBuffer removed = buffers[partition];
    removed.unpinAll();
    buffers[partition] = createBuffer();
    return removed;
  }

  /** Returns a mask whose bit {@code p} is set if partition {@code p} has rows. */
  public int getNonEmptyMask() {
    int mask = 0;
    for (int partition = 0; partition < COUNT; partition++) {
      mask |= Long.signum(buffers[partition].getRowCount()) << partition;
    }
    return mask;
  }

  public long getRowCount() {
    return Arrays.stream(buffers).mapToLong(SpillableRowBuffer::getRowCount).sum();
  }

  @Override
  public void close() {
    for (SpillableRowBuffer buffer : buffers) {
      buffer.close();
    }
  }
}
