package io.willow.worker.shuffle;

import io.willow.memory.PageLostException;
import io.willow.rpc.data.DataRequest;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Iterates over the page slices of a partition range in several task outputs, in an order that is
 * the same for every request, and prefetches the pages ahead of its position.
 */
final class SliceCursor {
  private static final int MAX_LOOKAHEAD_SLICES = 64;
  private static final int MAX_LOOKAHEAD_BYTES = 512 << 10;

  private record Entry(PageSlice slice, int outputIndex) {}

  private final ShuffleStore store;
  private final DataRequest.FetchShuffle request;
  private final PagePinner pinner;
  private final ArrayDeque<Entry> lookahead = new ArrayDeque<>();
  private int lookaheadBytes;
  private long skipBytes;

  // The end of the lookahead: the rest of the current segment is [position, end).
  private int outputIndex = -1;
  private List<Run> runs = List.of();
  private int runIndex;
  private int position;
  private int end;

  /** Throws {@link InputLostException} if any requested output is missing. */
  SliceCursor(ShuffleStore store, DataRequest.FetchShuffle request, PagePinner pinner) {
    store.checkOutputsExist(request);
    this.store = store;
    this.request = request;
    this.pinner = pinner;
    this.skipBytes = request.skipBytes();
  }

  /** Extends the lookahead, and returns its size in bytes, which is 0 only at the end. */
  int fillLookahead() {
    // Refilling in bursts lets the pool combine the reads of adjacent pages.
    if (lookaheadBytes > MAX_LOOKAHEAD_BYTES / 2 || lookahead.size() > MAX_LOOKAHEAD_SLICES / 2) {
      return lookaheadBytes;
    }
    while (lookaheadBytes < MAX_LOOKAHEAD_BYTES
        && lookahead.size() < MAX_LOOKAHEAD_SLICES
        && findNextSegment()) {
      PageSlice slice = runs.get(runIndex).getSlice(position, end);
      position += slice.length();
      slice.page().prefetch();
      lookahead.add(new Entry(slice, outputIndex));
      lookaheadBytes += slice.length();
    }
    return lookaheadBytes;
  }

  private boolean findNextSegment() {
    while (position == end) {
      if (runIndex + 1 < runs.size()) {
        openSegment(runs.get(++runIndex));
      } else if (outputIndex + 1 < request.outputCount()) {
        runs = store.getOutput(request.getAttemptId(++outputIndex)).runs();
        runIndex = -1;
      } else {
        return false;
      }
    }
    return true;
  }

  private void openSegment(Run run) {
    try {
      position = run.readStartOffset(request.firstPartition(), pinner);
      end = run.readStartOffset(request.endPartition(), pinner);
    } catch (PageLostException | IllegalStateException e) {
      throw store.discardOutputs(List.of(request.getAttemptId(outputIndex)), e);
    }
    int skipped = (int) Math.min(skipBytes, end - position);
    position += skipped;
    skipBytes -= skipped;
  }

  /** Consumes a prefix of a pinned range. It must not wait for the network. */
  @FunctionalInterface
  interface SliceConsumer<E extends Exception> {
    /** Returns the number of bytes consumed. */
    int consume(long address, int length) throws E;
  }

  /** Offers the first slice of the lookahead to {@code consumer}; returns the bytes consumed. */
  <E extends Exception> int consumeSlice(SliceConsumer<E> consumer) throws E {
    Entry entry = lookahead.remove();
    PageSlice slice = entry.slice;
    long address;
    try {
      address = pinner.pin(slice.page());
    } catch (PageLostException | IllegalStateException e) {
      // The page failed its checksum, or the output was released during the read.
      throw store.discardOutputs(List.of(request.getAttemptId(entry.outputIndex)), e);
    }
    int consumed;
    try {
      consumed = consumer.consume(address + slice.offset(), slice.length());
    } finally {
      pinner.unpin(slice.page());
    }
    if (consumed < slice.length()) {
      lookahead.addFirst(new Entry(slice.skip(consumed), entry.outputIndex));
    }
    lookaheadBytes -= consumed;
    return consumed;
  }
}
