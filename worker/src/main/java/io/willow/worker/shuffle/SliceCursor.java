package io.willow.worker.shuffle;

import static java.util.Objects.requireNonNull;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.PageLostException;
import io.willow.rpc.data.DataRequest;
import io.willow.worker.shuffle.chunk.StageKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the page slices of a partition range in several task outputs, in an order that is
 * the same for every request, and prefetches the pages ahead of its position.
 */
public final class SliceCursor {
  private static final int MAX_LOOKAHEAD_SLICES = 64;
  private static final int MIN_LOOKAHEAD_BYTES = 512 << 10;
  private static final int MAX_LOOKAHEAD_BYTES = 1 << 20;

  /** The lookaheads of twelve cursors fit the part of the pool that prefetches may use. */
  private static final int LOOKAHEADS_PER_POOL = 96;

  /** A merge costs as much as a fetch of all partitions, so only many fetches repay it. */
  private static final int MIN_READERS_FOR_MERGING = 64;

  /** A slice of the runs {@code [firstRun, endRun)}, which are several if they were merged. */
  private record Entry(PageSlice slice, boolean isWholePage, int firstRun, int endRun) {}

  private final ShuffleStore store;
  private final DataRequest.FetchShuffle request;
  private final PagePinner pinner;
  private final Consumer<CompletableFuture<?>> waiter;
  private final List<TaskOutput> outputs;
  private final List<ShuffleRun> runs = new ArrayList<>();
  private final double runWeight;
  private final boolean isMerging;
  private final SlicePrefetcher prefetcher;
  private final ArrayDeque<Entry> lookahead = new ArrayDeque<>();
  private final int maxLookaheadBytes;
  private int lookaheadBytes;
  private long skipBytes;
  private double windowScale;

  // The end of the lookahead: the rest of the current segment is [position, end) of currentRun.
  private @Nullable ShuffleRun currentRun;
  private int firstRun;
  private int endRun;
  private int start;
  private int position;
  private int end;

  /**
   * Throws {@link InputLostException} if any requested output is missing.
   *
   * @param waiter waits for a merge; a task gives up its core meanwhile
   */
  public SliceCursor(
      ShuffleStore store,
      DataRequest.FetchShuffle request,
      PagePinner pinner,
      Consumer<CompletableFuture<?>> waiter) {
    this(store, request, store.getOutputs(request), pinner, waiter);
  }

  SliceCursor(
      ShuffleStore store,
      DataRequest.FetchShuffle request,
      List<TaskOutput> outputs,
      PagePinner pinner,
      Consumer<CompletableFuture<?>> waiter) {
    this.store = store;
    this.maxLookaheadBytes =
        Math.clamp(
            store.getPoolBytes() / LOOKAHEADS_PER_POOL, MIN_LOOKAHEAD_BYTES, MAX_LOOKAHEAD_BYTES);
    this.request = request;
    this.pinner = pinner;
    this.waiter = waiter;
    this.skipBytes = request.skipBytes();
    this.outputs = outputs;
    // A query result, which is one partition, has no chunk checksums.
    this.prefetcher =
        new SlicePrefetcher(store, !outputs.isEmpty() && outputs.getFirst().partitionCount() > 1);
    long estimatedBytes = 0;
    double weight = 0;
    for (TaskOutput output : outputs) {
      for (ShuffleRun run : output.runs()) {
        runs.add(run);
        weight += RunReadAhead.getWeight(run);
        estimatedBytes +=
            (long) run.getDataBytes()
                * (request.endPartition() - request.firstPartition())
                / output.partitionCount();
      }
    }
    this.runWeight = weight;
    this.isMerging =
        request.hasAllMaps()
            && outputs.stream().allMatch(TaskOutput::isMergeable)
            && store
                .getMergedRuns()
                .shouldMerge(runs.size(), estimatedBytes / Math.max(1, runs.size()))
            && request.endPartition() - request.firstPartition()
                < outputs.getFirst().partitionCount() / MIN_READERS_FOR_MERGING;
  }

  /** Extends the lookahead, and returns its size in bytes, which is 0 only at the end. */
  public int fillLookahead() {
    if (position == end && endRun == runs.size()) {
      return lookaheadBytes;
    }
    // Refilling in bursts lets the pool combine the reads of adjacent pages.
    if (lookaheadBytes > maxLookaheadBytes / 2 || lookahead.size() > MAX_LOOKAHEAD_SLICES / 2) {
      return lookaheadBytes;
    }
    windowScale =
        store
            .getReadAhead()
            .chooseWindowScale(new StageKey(request.jobId(), request.stageId()), runWeight);
    while (lookaheadBytes < maxLookaheadBytes
        && lookahead.size() < MAX_LOOKAHEAD_SLICES
        && findNextSegment()) {
      ShuffleRun run = requireNonNull(currentRun);
      if (windowScale > 0) {
        store.getReadAhead().loadWindows(run, position, position == start, windowScale);
      }
      PageSlice slice = run.getSlice(position, end);
      position += slice.length();
      // All readers of a single partition may need the same pages.
      boolean isWholePage =
          slice.length() == run.getPageBytes() && outputs.getFirst().partitionCount() > 1;
      lookahead.add(new Entry(prefetcher.addSlice(slice), isWholePage, firstRun, endRun));
      lookaheadBytes += slice.length();
    }
    prefetcher.startReads();
    return lookaheadBytes;
  }

  /** Returns whether the response ends after {@code bytes} of the lookahead. */
  boolean endsAfter(int bytes) {
    return position == end && endRun == runs.size() && lookaheadBytes == bytes;
  }

  private boolean findNextSegment() {
    while (position == end && endRun < runs.size()) {
      firstRun = endRun;
      endRun = isMerging ? MergedRuns.findGroupEnd(runs, firstRun) : firstRun + 1;
      try {
        openSegment(endRun - firstRun == 1 ? runs.get(firstRun) : awaitMergedRun());
      } catch (PageLostException | IllegalStateException e) {
        throw discardRuns(firstRun, endRun, e);
      }
    }
    return position < end;
  }

  private ShuffleRun awaitMergedRun() {
    CompletableFuture<ShuffleRun> merged =
        store
            .getMergedRuns()
            .getOrStartMerge(runs.subList(firstRun, endRun), outputs.getFirst().partitionCount());
    if (!merged.isDone()) {
      waiter.accept(merged.handle((_, _) -> true));
    }
    if (merged.isCompletedExceptionally()
        && merged.exceptionNow() instanceof RuntimeException failure) {
      throw failure;
    }
    return merged.join();
  }

  /**
   * Frees the outputs that have the runs {@code [first, last)}, and returns the report of their
   * loss.
   */
  private InputLostException discardRuns(int first, int last, RuntimeException cause) {
    List<ShuffleRun> lostRuns = runs.subList(first, last);
    return store.discardOutputs(
        IntStream.range(0, outputs.size())
            .filter(index -> !Collections.disjoint(outputs.get(index).runs(), lostRuns))
            .mapToObj(request::getAttemptId)
            .toList(),
        cause);
  }

  private void openSegment(ShuffleRun run) {
    currentRun = run;
    position = run.readStartOffset(request.firstPartition(), pinner);
    end = run.readStartOffset(request.endPartition(), pinner);
    int skipped = (int) Math.min(skipBytes, end - position);
    position += skipped;
    start = position;
    skipBytes -= skipped;
  }

  /** Consumes a prefix of a pinned range. It must not wait for the network. */
  @FunctionalInterface
  public interface SliceConsumer<E extends Exception> {
    /** Returns the number of bytes consumed. */
    int consume(long address, int length) throws E;
  }

  /** Offers the first slice of the lookahead to {@code consumer}; returns the bytes consumed. */
  public <E extends Exception> int consumeSlice(SliceConsumer<E> consumer) throws E {
    Entry entry = lookahead.remove();
    PageSlice slice = entry.slice;
    long address;
    try {
      address = pinner.pin(slice.page());
    } catch (PageLostException | IllegalStateException e) {
      // The page failed its checksum, or the output was released during the read.
      throw discardRuns(entry.firstRun, entry.endRun, e);
    }
    int consumed;
    try {
      consumed = consumer.consume(address + slice.offset(), slice.length());
    } finally {
      pinner.unpin(slice.page());
    }
    return advance(entry, consumed);
  }

  /** Copies up to {@code maxBytes} of the first slice, and returns their count. Only for tasks. */
  public int copySlice(long target, int maxBytes) {
    PageSlice slice = lookahead.getFirst().slice;
    int count = Math.min(slice.length(), maxBytes);
    if (slice.page().tryCopyUnpinned(slice.offset(), target, count)) {
      return advance(lookahead.remove(), count);
    }
    return consumeSlice(
        (address, _) -> {
          NativeMemory.copy(address, target, count);
          return count;
        });
  }

  /** Moves past {@code consumed} bytes of {@code entry}, which has left the lookahead. */
  private int advance(Entry entry, int consumed) {
    PageSlice slice = entry.slice;
    if (consumed < slice.length()) {
      lookahead.addFirst(
          new Entry(slice.skip(consumed), entry.isWholePage, entry.firstRun, entry.endRun));
    } else {
      prefetcher.releaseSlice(slice);
      if (windowScale > 0 && entry.isWholePage) {
        // Otherwise it would displace the pages whose rest the next readers need.
        Page.evictFirst(List.of(slice.page()));
      }
    }
    lookaheadBytes -= consumed;
    return consumed;
  }
}
